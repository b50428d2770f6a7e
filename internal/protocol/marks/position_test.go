package marks

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

var seat, part = []byte("seat"), []byte("part")

// commit runs a write, and returns the basis of the next.
func commit(b kv.Basis, run func(*kv.Txn)) kv.Basis {
	var tx kv.Txn
	tx.Begin(b)
	run(&tx)
	for _, e := range tx.Changes() {
		b.Keys.Apply(e)
	}
	b.Horizon, b.Next = b.Keys.Horizon(), b.Next+1
	b.CommittedHorizon = b.Horizon
	return b
}

// markedSeat has a mark of write 10, whose intent lasts for a millisecond.
func markedSeat() kv.Basis {
	return commit(kv.Basis{Keys: new(table.Table), Settled: true, Next: 10}, func(tx *kv.Txn) {
		tx.Set(seat, []byte("ann"), tx.After(1000))
		PartsOf(tx).Mark(kv.Savepoint{}, Proposal{ID: part, Keys: [][]byte{seat}})
	})
}

func TestAKeyGetsNoVersionFromAPositionThatCannotBeItsOwn(t *testing.T) {
	for _, each := range []struct {
		generation           uint32
		next, position, want table.Seq
	}{{0, 20, 15, 15}, {0, 20, 9, 10}, {0, 20, 20, 10}, {1, table.FirstSeq(1) + 1, 15, 10}} {
		b := markedSeat()
		b.Generation, b.Next = each.generation, each.next
		commit(b, func(tx *kv.Txn) { PartsOf(tx).Settle(part, true, each.position) })
		if e, _ := b.Keys.Get(seat); e.Version != each.want {
			t.Errorf("%+v gives version %d", each, e.Version)
		}
	}
}

// The leader that applies it has a slower clock than the one that has ended it.
func TestAKeyThatHasEndedUnderItsMarkIsNotRevivedByItsPosition(t *testing.T) {
	b := markedSeat()
	b.Now.Elapsed = 2000
	b = commit(b, func(tx *kv.Txn) { PartsOf(tx).Change(b.Advance()) })
	b.Now.Elapsed = 0
	commit(b, func(tx *kv.Txn) { PartsOf(tx).Settle(part, true, b.Next-1) })
	if e, stored := b.Keys.Get(seat); stored {
		t.Errorf("the table has %+v", e)
	}
}
