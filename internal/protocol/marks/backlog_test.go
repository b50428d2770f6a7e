package marks

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Payments have marked their claims, and the claims' timers have run out meanwhile.
func TestABacklogOfOverdueClaimsIsSettledInLinearTime(t *testing.T) {
	const parts = 500
	name := func(i int) []byte { return fmt.Append(nil, "claim", i) }
	b := kv.Basis{Keys: new(table.Table), Next: 1, Settled: true, Now: table.Times{Elapsed: 1}}
	pool := []byte("pool")
	b = commit(b, func(tx *kv.Txn) { kv.Pools{Txn: tx}.SetCapacity(pool, parts) })
	for i := range parts {
		b = commit(b, func(tx *kv.Txn) {
			kv.Pools{Txn: tx}.Take(pool, name(i), 1, basket.Limit{Capacity: basket.NoCapacity}, tx.After(1000))
		})
		b = commit(b, func(tx *kv.Txn) {
			since := tx.Save()
			claim, _ := tx.Get(name(i))
			tx.On(kv.Conditional).Set(name(i), claim.Value, 0)
			PartsOf(tx).Mark(since, Proposal{ID: name(i), Keys: [][]byte{name(i)}})
		})
	}
	b.Now.Elapsed += 1e6
	settled, searched := 0, 0
	b.Queue = &kv.Queue{Parts: func(yield func(table.Entry) bool) {
		for i := settled; i < parts; i++ {
			part, _ := b.Keys.Get(table.HiddenName(table.PartForm, name(i)))
			if searched++; !yield(part) {
				return
			}
		}
	}}
	for ; settled < parts; settled++ {
		b = commit(b, func(tx *kv.Txn) { PartsOf(tx).Settle(name(settled), true, 0) })
	}
	if searched == 0 || searched > 20*parts {
		t.Errorf("settling %d parts has gone through %d", parts, searched)
	}
	commit(b, func(tx *kv.Txn) {
		if sums, _ := (kv.Pools{Txn: tx}).Sums(pool); sums != (kv.Sums{Capacity: parts, Sold: parts}) {
			t.Errorf("the pool has %+v", sums)
		}
	})
}
