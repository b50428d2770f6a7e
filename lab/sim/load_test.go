package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Scripts with more keys and requests than a seed has time for.

// bulk sets a run of keys of its own, apart from those of the recorded clients.
type bulk struct {
	first, count int
	value        []byte
	ttl          time.Duration
}

func (b bulk) Run(tx *kv.Txn) {
	var expiry table.Timer
	if b.ttl != 0 {
		expiry = tx.After(b.ttl.Microseconds())
	}
	for i := range b.count {
		tx.Set(binary.BigEndian.AppendUint32([]byte{'b'}, uint32(b.first+i)), b.value, expiry)
	}
}

// submit sends an op that is not recorded, and counts its outcome.
func submit(n *node, op kv.Op, outcomes map[kv.Outcome]int) {
	n.step(func() {
		n.takeOn(0, &kv.Request{Op: op, Finish: func(outcome kv.Outcome, _ quorum.NodeID) { outcomes[outcome]++ }})
	})
}

func TestOverloadIsRefusedEarly(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const requests = 20_000
		outcomes := map[kv.Outcome]int{}
		slow := s.hold(all(messages, from(cast[0])))
		submit(cast[0], bulk{count: 9, value: make([]byte, table.MaxValueBytes)}, outcomes)
		for i := range requests {
			submit(cast[0], bulk{first: i, count: 1}, outcomes)
		}
		refused := outcomes[kv.Overloaded]
		s.require(refused > 0 && outcomes[kv.TooLarge] == 1, "the outcomes so far are %v", outcomes)
		s.mend(slow)
		s.settle()
		stored := cast[0].peer(0).Keys.ClientKeys() - 2
		s.require(outcomes[kv.Done] == requests-refused && stored == outcomes[kv.Done], "%d keys after outcomes %v", stored, outcomes)
	})
}

func TestSweepFreesHoldsThatNobodyAsksFor(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		before := cast[2].peer(0).Keys.ClientKeys()
		submit(cast[0], bulk{count: 1000, ttl: time.Second}, map[kv.Outcome]int{})
		s.pass(s.lease)
		cast[0].crash()
		s.never(4, "a hold is swept early", func() bool { return cast[2].peer(0).Keys.ClientKeys() != before+1000 })
		s.await("all are swept", func() bool { return cast[2].peer(0).Keys.ClientKeys() == before })
	})
}

func TestPromptSweepsEndNoInheritedHoldEarly(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const ttl, step = 5 * time.Second, 10 * time.Millisecond
		keys := cast[2].peer(0).Keys.ClientKeys
		before := keys()
		submit(cast[0], bulk{first: 1, count: 10, ttl: ttl}, map[kv.Outcome]int{})
		s.pass(step)
		cast[0].crash()
		for waited := step; waited < ttl; waited += step {
			// A read that meets an expired key makes sweeps prompt. Otherwise they would come too late to show anything.
			switch waited {
			case ttl - time.Second:
				submit(s.leader(0), bulk{count: 1, ttl: time.Millisecond}, map[kv.Outcome]int{})
			case ttl - time.Second + step:
				submit(s.leader(0), peek{}, map[kv.Outcome]int{})
			}
			s.require(keys() >= before+10, "a hold of %v is swept after %v", ttl, waited)
			s.pass(step)
		}
	})
}

// peek reads the first of bulk's keys.
type peek struct{}

func (peek) Run(tx *kv.Txn) { tx.Get([]byte("b\x00\x00\x00\x00")) }

func TestSweepsArePromptOnceAReadHasHadToDelete(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const ttl, soon = 100 * time.Millisecond, 250 * time.Millisecond
		keys := cast[0].peer(0).Keys.ClientKeys
		before := keys()
		submit(cast[0], bulk{count: 10, ttl: ttl}, map[kv.Outcome]int{})
		s.pass(soon)
		s.require(keys() == before+10, "keys that nobody asks for were swept without waiting")
		submit(cast[0], peek{}, map[kv.Outcome]int{})
		submit(cast[0], bulk{first: 10, count: 10, ttl: ttl}, map[kv.Outcome]int{})
		s.pass(soon)
		s.require(keys() == before, "%d expired keys are left for reads to delete", keys()-before)
	})
}

func TestLargeCopyOvertakesWrites(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		const keys = 8000
		a, value, outcomes := cast[0], make([]byte, 1000), map[kv.Outcome]int{}
		submit(a, bulk{count: keys / 2, value: value}, outcomes)
		submit(a, bulk{first: keys / 2, count: keys / 2, value: value}, outcomes)
		s.settle()
		s.order(moveTo(0, ids(a, cast[1], cast[3])))
		writes := 2
		for ; s.view().Changing(); writes++ {
			s.require(writes < 20_000, "the copy never catches up")
			submit(a, bulk{first: s.rand.IntN(keys), count: 1, value: value}, outcomes)
			s.pass(50 * time.Microsecond)
		}
		s.pass(s.lease)
		s.require(s.view().Has(cast[3].id) && outcomes[kv.Done] == writes, "view %d, with outcomes %v of %d writes", s.view(), outcomes, writes)
	})
}
