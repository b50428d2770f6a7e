package auth

import (
	"strings"
	"testing"
	"time"
)

func TestAWildcardNeedsTwoLabels(t *testing.T) {
	dir := t.TempDir()
	for _, generate := range []func(string, []string, time.Duration) error{Generate, GenerateGateway} {
		had := InUse(dir)
		if err := generate(dir, []string{"n1", "*.tutti"}, time.Hour); err == nil || !strings.Contains(err.Error(), "two labels") || InUse(dir) != had {
			t.Fatalf("*.tutti: %v", err)
		}
		if err := generate(dir, []string{"n1", "*.tutti.test"}, time.Hour); err != nil {
			t.Fatal(err)
		}
	}
}
