package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/meta"
)

func TestEveryClusterGetsASecretOfItsOwn(t *testing.T) {
	seen := map[meta.Secret]bool{{}: true}
	for range 2 {
		cluster, err := InitRequest{Lease: time.Second}.Settings(1)
		if err != nil || seen[cluster.Secret] {
			t.Fatalf("the secret is empty or repeated; error: %v", err)
		}
		seen[cluster.Secret] = true
		if printed := fmt.Sprint(cluster); !strings.Contains(printed, "(secret)") {
			t.Errorf("printing the settings shows the secret: %s", printed)
		}
	}
}
