package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/lab/knownbug"
)

// chargeForSending makes a node pause for the processor time that its messages have cost.
func (n *node) chargeForSending(each time.Duration) {
	var owed time.Duration
	n.onSend = func() {
		if owed += each; owed == each {
			n.w.after(0, func() { n.pause(owed); owed = 0 })
		}
	}
}

// The nodes have time enough to keep their leaders, until a pause of most of them costs every ensemble its own.
func TestKnownS19AStormOfElectionsOnTooLittleCPUEnds(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.lease, p.ensembles = admin.DefaultLease, 100
	tell(t, p, func(s *story) {
		s.settle()
		whole := func() bool {
			return !slices.ContainsFunc(s.ledgers, func(l *ledger) bool { return s.leader(l.id) == nil })
		}
		for _, n := range s.nodes {
			n.chargeForSending(4 * time.Millisecond)
		}
		s.never(10, "an ensemble loses its leader before the pause", func() bool { return !whole() })
		for _, n := range s.nodes[:3] {
			s.await("the node runs", n.awake)
			n.pause(2 * time.Second)
		}
		s.pass(2 * time.Second)
		var failure error
		if !s.within(20*time.Second, whole) {
			failure = errors.New("all nodes have run for 20 s, and not every ensemble serves")
		}
		knownbug.Expect(t, "S19", failure)
	})
}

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
