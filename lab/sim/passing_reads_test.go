package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestOnlyTheReadsOfDeletedKeysWaitForTheDeletes(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{40, 300} { // A leader remembers the old entries of the first, and not all of the second.
		onStage(t, 3, 3, func(s *story, cast []*node) {
			for i := range keys {
				s.exchange(fmt.Sprintf("SET {b}seat%d held", i))
			}
			stall := s.hold(all(messages, from(cast[0])))
			var reads []*utterance
			for i := range keys {
				s.utter(kv.Pass{}, wordsOf(fmt.Sprintf("DEL {b}seat%d", i)))
				reads = append(reads, s.utter(kv.Pass{}, wordsOf(fmt.Sprintf("GET {b}seat%d", i))))
			}
			for i := range keys {
				s.require(s.hear(s.utter(kv.Pass{}, wordsOf(fmt.Sprintf("GET {b}free%d", i)))).outcome == kv.Done, "a read waits for the deletes of other keys")
				s.require(!reads[i].over, "a delete is shown before it is committed")
			}
			s.mend(stall)
			s.require(s.hear(reads[keys-1]).outcome == kv.Done, "the deletes are not committed")
		})
	}
}

func TestAReadPassesTheWritesThatAHandoverHoldsBack(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		leader := cast[0]
		s.hold(all(messages, from(leader)))
		s.utter(kv.Pass{}, wordsOf("SET {b}first 1"))
		leader.step(leader.core.Leave)
		s.await("the handover has begun", func() bool { return leader.peer(0).NeedsCommonsForAck() })
		before := leader.peer(0).Mark
		heldBack := s.utter(kv.Pass{}, wordsOf("SET b 1"))
		s.require(!heldBack.over && leader.peer(0).Mark == before, "the story needs a write that is held back")
		read := &utterance{call: callOf(wordsOf("GET b"))}
		s.require(leader.core.Read(0, &kv.Txn{MayPass: true}, read), "another caller's read waits for the handover")
		s.require(!leader.core.Read(0, &kv.Txn{}, read), "a read overtakes its own caller's write")
		leader.crash()
	})
}
