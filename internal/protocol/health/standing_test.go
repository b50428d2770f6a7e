package health

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestOnlyARelapseAfterAWholeProbationDoublesIt(t *testing.T) {
	s, now := Standing{Period: time.Second}, mono.Time(1)
	s.StepAside(now, now)
	for _, c := range []struct{ away, next time.Duration }{{2, 10}, {2, 10}, {10, 20}, {2, 20}, {20, 40}} {
		now = now.Add(c.away * time.Second)
		s.Return(now)
		now = now.Add(time.Second)
		if s.StepAside(now, now); s.TestAt().Sub(now) != c.next*time.Second {
			t.Fatalf("after %d s away, the next probation is %v, and not %d s", c.away, s.TestAt().Sub(now), c.next)
		}
	}
}
