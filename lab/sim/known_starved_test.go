package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Every node runs for about 40 ms at a time, and then waits ten times as long for a processor.
func TestKnownT4ServiceGoesOnWhenEveryProcessIsStarved(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.lease = admin.DefaultLease
	tell(t, p, func(s *story) {
		s.settle()
		for _, n := range s.nodes {
			n.stutter(400*time.Millisecond, 40*time.Millisecond)
		}
		var failure error
		var writes []*request
		for began, served := s.now, s.now; s.now-began < time.Minute && failure == nil; s.pass(100 * time.Millisecond) {
			if slices.ContainsFunc(writes, (*request).done) {
				served, writes = s.now, slices.DeleteFunc(writes, (*request).done)
			} else if s.now-served > 4*time.Second {
				failure = fmt.Errorf("an ensemble took no write for %v", s.now-served)
			}
			for _, n := range s.nodes {
				writes = append(writes, s.start(n, set, 0))
			}
		}
		knownbug.Expect(t, "T4", failure)
	})
}
