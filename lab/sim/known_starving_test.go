package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts in which a request runs out of time on a healthy cluster.

func TestKnownR24ALargeDeleteAcrossSlotsNeverSucceeds(t *testing.T) {
	t.Parallel()
	p := calm(1, 1)
	p.memoryLimit = 128 << 20
	deleteValuesOf := func(bytes int) (failure error) {
		tell(t, p, func(s *story) {
			s.settle()
			words := []string{"DEL"}
			for i := range 40 {
				words = append(words, fmt.Sprint("k", i))
				set := append(wordsOf("SET "+words[i+1]), make([]byte, bytes))
				s.require(s.hear(s.utter(kv.Pass{}, set)).outcome == kv.Done, "the story needs room for its values")
			}
			answered := false
			(&caller{w: s.world}).do(words, gatewaysPatience, func(_ any, err error) { answered, failure = true, err })
			s.await("the delete is answered", func() bool { return answered })
		})
		return failure
	}
	if err := deleteValuesOf(5000); err != nil {
		t.Fatalf("even with small values: %v", err)
	}
	knownbug.Expect(t, "R24", deleteValuesOf(500_000))
}

// Each draft stands for a run of a script that takes a place, and then works for 5 ms. Nobody else writes meanwhile.
func TestKnownS44AScriptNeverCommitsWhileClaimsOfItsPoolEnd(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.exchange("POOL.SET {b} 1000")
		firstEnds := s.now + time.Second
		for i := range 200 {
			take := fmt.Sprintf("POOL.TAKE {b} {b}%d 1 PX %d", i, int((firstEnds-s.now)/ms)+i)
			s.require(s.exchange(take).outcome == kv.Done, "the story needs its claims")
		}
		peek := func(op kv.Op) { s.nodes[0].core.Read(0, new(kv.Txn), op) }
		holds := func() (accepted bool) {
			var draft kv.Draft
			s.require(draft.Start(peek), "the story needs a leader")
			(&commandOp{call: callOf(wordsOf("POOL.TAKE {b} {b}mine 1"))}).Run(&draft.Txn)
			s.pass(5 * ms)
			peek(opFunc(func(tx *kv.Txn) { accepted = draft.ApplyTo(tx) }))
			return accepted
		}
		s.require(holds(), "the script fails even before any claim ends")
		s.pass(firstEnds - s.now)
		for range 30 {
			if holds() {
				return
			}
		}
		failure = errors.New("none of 30 runs can commit")
	})
	knownbug.Expect(t, "S44", failure)
}
