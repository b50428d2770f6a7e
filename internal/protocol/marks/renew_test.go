package marks

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestARenewalChangesEveryVersionThatClientsSeeAndNothingElse(t *testing.T) {
	b := kv.Basis{Keys: new(table.Table), Next: 1, Settled: true, Now: table.Times{Elapsed: 1}}
	run := func(op func(*kv.Txn)) {
		var tx kv.Txn
		tx.Begin(b)
		op(&tx)
		for _, change := range tx.Changes() {
			b.Keys.Apply(change)
		}
		b.Next++
	}
	value, pool, part := []byte("ann"), []byte("pool"), []byte("part")
	run(func(tx *kv.Txn) {
		tx.Set([]byte("ended"), value, tx.After(1000))
		tx.Set([]byte("held"), value, tx.After(1e9))
		tx.Set([]byte("checked"), value, 0)
		kv.Pools{Txn: tx}.SetCapacity(pool, 10)
		kv.Pools{Txn: tx}.Take(pool, []byte("claim"), 3, basket.Limit{Capacity: basket.NoCapacity}, tx.After(1e9))
		DecisionsOf(tx).Commit([]byte("attempt"), nil)
	})
	run(func(tx *kv.Txn) {
		since := tx.Save()
		tx.Set([]byte("undecided"), value, 0)
		PartsOf(tx).Mark(since, Proposal{ID: part, Keys: [][]byte{[]byte("checked"), []byte("undecided")}})
	})
	b.Now.Elapsed += 1e6
	b.Keys.Apply(b.Advance())
	b.Horizon = b.Keys.Horizon()
	b.CommittedHorizon, b.Generation, b.Next = b.Horizon, 7, table.FirstSeq(7)+1

	for e := range b.Snapshot().All() {
		e, _ = b.Horizon.Renewed(e, table.FirstSeq(7))
		b.Keys.Apply(e)
	}
	run(func(tx *kv.Txn) { PartsOf(tx).Settle(part, true, 0) })
	run(func(tx *kv.Txn) {
		for _, key := range []string{"held", "checked", "undecided", "pool", "claim"} {
			if e, _ := tx.Get([]byte(key)); e.Version != table.FirstSeq(7) {
				t.Errorf("%s has version %d", key, e.Version)
			}
		}
		if _, present := tx.Get([]byte("ended")); present {
			t.Error("a key that had ended is back")
		}
		if sums, _ := (kv.Pools{Txn: tx}).Sums(pool); sums != (kv.Sums{Capacity: 10, Held: 3}) {
			t.Errorf("the pool has %+v", sums)
		}
		if fate, _ := (DecisionsOf(tx)).Fate([]byte("attempt"), 0); fate != Lost {
			t.Errorf("a commit from before the loss has the fate %d", fate)
		}
	})
}
