package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Scripts in which a request that has no rival must not run out of time.

func TestALargeDeleteAcrossSlotsFitsTheBudgetForMarks(t *testing.T) {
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
	if err := deleteValuesOf(500_000); err != nil {
		t.Fatal(err)
	}
}

// Each draft stands for a run of a script that takes a place, and then works for 25 ms. Meanwhile the pool is read, and swept.
func TestAScriptCommitsWhileClaimsOfItsPoolEnd(t *testing.T) {
	t.Parallel()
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
			gate := make(chan struct{})
			s.require(draft.StartBehind(gate, peek), "the story needs a leader")
			(&commandOp{call: callOf(wordsOf("POOL.TAKE {b} {b}mine 1"))}).Run(&draft.Txn)
			s.pass(5 * ms)
			read, due := s.utter(kv.Pass{Waits: true}, wordsOf("POOL.GET {b}")), max(int((s.now-firstEnds)/ms)-1, 0)
			s.pass(20 * ms)
			peek(opFunc(func(tx *kv.Txn) { accepted = draft.ApplyTo(tx) && !tx.Blocked() }))
			close(gate)
			var held int
			s.require(s.within(20*ms, func() bool { return read.over }), "the read waits although the gate is open")
			fmt.Sscanf(read.reply, "*3\r\n:1000\r\n:%d", &held)
			s.require(held > 0 && held <= 200-due, "%d claims were due, but the read gives %q", due, read.reply)
			return accepted
		}
		s.require(holds(), "the script fails even before any claim ends")
		s.pass(firstEnds - s.now)
		for run := range 4 {
			s.require(holds(), "run %d cannot commit", run)
		}
	})
}

// Its gate has opened, and a read has seen the key end.
func TestAGatedScriptDoesNotFindAKeyThatHasBeenSeenToEnd(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.exchange("POOL.TAKE {b} {b}c 1 OF 1 PX 20")
		var draft kv.Draft
		gate, peek := make(chan struct{}), func(op kv.Op) { s.nodes[0].core.Read(0, new(kv.Txn), op) }
		draft.StartBehind(gate, peek)
		(&commandOp{call: callOf(wordsOf("PERSIST {b}c"))}).Run(&draft.Txn)
		close(gate)
		s.pass(30 * ms)
		s.require(len(draft.Changes()) > 0 && s.exchange("EXISTS {b}c").reply == ":0\r\n", "the story needs the claim to end")
		peek(opFunc(func(tx *kv.Txn) { s.require(!draft.ApplyTo(tx), "the script confirms it") }))
	})
}
