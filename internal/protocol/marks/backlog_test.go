package marks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A backlog has parts in which payments have marked claims, whose timers have run out meanwhile, and parts that have marked seats.
type backlog struct {
	kv.Basis
	open []int
	// searches counts the times that its parts have been gone through, and searched those parts.
	searches, searched int
}

var poolKey = []byte("pool")

func nameOf(part int) []byte { return fmt.Append(nil, "key", part) }

func newBacklog(claims, seats int) *backlog {
	b := &backlog{Basis: kv.Basis{Keys: new(table.Table), Next: 1, Settled: true, Now: table.Times{Elapsed: 1}}}
	b.Basis = commit(b.Basis, func(tx *kv.Txn) { kv.Pools{Txn: tx}.SetCapacity(poolKey, int64(claims)) })
	for i := range claims + seats {
		if i < claims {
			b.Basis = commit(b.Basis, func(tx *kv.Txn) {
				kv.Pools{Txn: tx}.Take(poolKey, nameOf(i), 1, basket.Limit{Capacity: basket.NoCapacity}, tx.After(1000))
			})
		}
		b.Basis = commit(b.Basis, func(tx *kv.Txn) {
			since := tx.Save()
			tx.On(kv.Conditional).Set(nameOf(i), []byte("1"), 0)
			PartsOf(tx).Mark(since, Proposal{ID: nameOf(i), Keys: [][]byte{nameOf(i)}})
		})
		b.open = append(b.open, i)
	}
	b.Now.Elapsed += 1e6
	b.Queue = &kv.Queue{Parts: func(yield func(table.Entry) bool) {
		b.searches++
		for _, i := range b.open {
			part, _ := b.Keys.Get(table.HiddenName(table.PartForm, nameOf(i)))
			if b.searched++; !yield(part) {
				return
			}
		}
	}}
	return b
}

func (b *backlog) settle(part int) {
	b.Basis = commit(b.Basis, func(tx *kv.Txn) { PartsOf(tx).Settle(nameOf(part), true, 0) })
	b.open = slices.DeleteFunc(b.open, func(i int) bool { return i == part })
}

func TestABacklogOfOverdueClaimsIsSettledInLinearTime(t *testing.T) {
	const claims = 500
	b := newBacklog(claims, 0)
	for i := range claims {
		b.settle(i)
	}
	if b.searches < 10 || b.searched > 20*claims {
		t.Errorf("settling %d parts has gone through %d, in %d searches", claims, b.searched, b.searches)
	}
	commit(b.Basis, func(tx *kv.Txn) {
		if sums, _ := (kv.Pools{Txn: tx}).Sums(poolKey); sums != (kv.Sums{Capacity: claims, Sold: claims}) {
			t.Errorf("the pool has %+v", sums)
		}
	})
}

func TestAQuietPoolDoesNotPayAloneForSearchingOtherKeysParts(t *testing.T) {
	const claims, seats = 3, 400
	b := newBacklog(claims, seats)
	b.settle(0)
	for i := range seats / 4 {
		b.settle(claims + i)
	}
	if b.settle(1); b.searches != 2 {
		t.Errorf("two payments have made %d searches", b.searches)
	}
}
