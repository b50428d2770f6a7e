package kv

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// run runs a function as one transaction, and commits what it wrote.
func run(b *Basis, f func(*Txn)) {
	var tx Txn
	tx.Begin(*b)
	f(&tx)
	commit(b, &tx)
}

func present(b *Basis, key []byte) (ok bool) {
	run(b, func(tx *Txn) { _, ok = tx.Get(key) })
	return ok
}

// Leaders come and go, with clocks as far apart as trusted ones can be.
func TestHoldsEndWholeAndOnTimeUnderAnyLeaders(t *testing.T) {
	type hold struct {
		keys   [2][]byte
		end    Wall // in true time
		leader int
		ended  bool
	}
	rapid.Check(t, func(t *rapid.T) {
		b := newBasis()
		var holds []*hold
		var leader int
		var offset Wall
		now := Wall(1e15)
		b.Now = now
		anyKey := func(t *rapid.T) (*hold, []byte) {
			if len(holds) == 0 {
				t.Skip("there is no hold yet")
			}
			h := holds[max(0, len(holds)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
			return h, h.keys[rapid.IntRange(0, 1).Draw(t, "seat")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) {
				now += 50_000 * Wall(rapid.IntRange(1, 8).Draw(t, "steps"))
				b.Now = now + offset
			},
			"change of leader": func(t *rapid.T) {
				leader++
				offset = SkewAllowance / 2 * Wall(rapid.IntRange(-1, 1).Draw(t, "offset"))
				b.Now = now + offset
				b.Inherited = b.Next - 1
			},
			"hold": func(t *rapid.T) {
				ttl := 50_000 * Wall(rapid.IntRange(1, 12).Draw(t, "ttl"))
				h := &hold{keys: [2][]byte{fmt.Append(nil, "a", len(holds)), fmt.Append(nil, "b", len(holds))}, end: now + ttl, leader: leader}
				holds = append(holds, h)
				run(&b, func(tx *Txn) {
					for _, key := range h.keys {
						tx.Set(key, nil, tx.Now()+ttl)
					}
				})
			},
			"rewrite": func(t *rapid.T) {
				h, key := anyKey(t)
				run(&b, func(tx *Txn) {
					old, ok := tx.Get(key)
					if ok {
						tx.Replace(key, nil, old)
					}
					h.ended = h.ended || !ok
				})
			},
			"read": func(t *rapid.T) {
				h, key := anyKey(t)
				mustEnd := h.end
				if h.leader != leader {
					mustEnd += 2 * SkewAllowance
				}
				switch found := present(&b, key); {
				case found && h.ended:
					t.Fatalf("%s outlives the end of its hold", key)
				case found && now >= mustEnd:
					t.Fatalf("%s is %d µs late", key, now-h.end)
				case !found && now < h.end:
					t.Fatalf("%s ends %d µs early", key, h.end-now)
				case !found:
					h.ended = true
				}
			},
		})
	})
}

func TestAHorizonForgetsEarlierLeaders(t *testing.T) {
	b := newBasis()
	const term = 100_000
	for b.Now = 1e15; b.Next < 1000; b.Now += term {
		b.Inherited = b.Next - 1
		run(&b, (*Txn).advance)
	}
	if cutoffs := len(b.Horizon.cutoffs); cutoffs > int(SkewAllowance/term)+2 {
		t.Errorf("it has %d cutoffs", cutoffs)
	}
}

func TestAHoldRestoredUnderTwoLeadersEndsWhole(t *testing.T) {
	const end = 10_000_000
	first := Entry{Key: []byte("a"), Version: 1, Expiry: end}
	second := Entry{Key: []byte("b"), Version: 1, Expiry: end}
	for name, firstEnded := range map[string]bool{"both in time": false, "the second too late": true} {
		b := newBasis()
		run(&b, func(tx *Txn) { tx.Restore(first) })
		if firstEnded {
			b.Now = end + SkewAllowance
			present(&b, first.Key)
		}
		b.Inherited = b.Next - 1
		b.Now = end
		run(&b, func(tx *Txn) { tx.Restore(second) })
		if present(&b, first.Key) == firstEnded || present(&b, second.Key) == firstEnded {
			t.Errorf("%s: the keys end apart, or without the allowance for another clock", name)
		}
	}
}

func TestWatchingAnEndedKey(t *testing.T) {
	key := []byte("seat")
	b := newBasis(Entry{Key: key, Version: 10, Expiry: 1000})
	stamp := func() (s Seq) {
		run(&b, func(tx *Txn) { s = tx.Stamp(key) })
		return s
	}
	b.Now = 1000
	present(&b, key)
	ended := stamp()
	if _, stored := b.Keys.Get(key); stored || stamp() != ended {
		t.Error("the key is left for a sweep, or its stamp changes by itself")
	}
	run(&b, func(tx *Txn) { tx.Set(key, nil, 2000) })
	b.Now = 2000
	if stamp() == ended {
		t.Error("a hold came and went without changing the stamp")
	}
}

func TestSweepingATableLeavesItsForkAlone(t *testing.T) {
	table := new(Table)
	table.Apply(Entry{Key: []byte("seat"), Version: 1, Expiry: 2})
	for _, table := range []*Table{table, table.Fork()} {
		found := false
		table.Expired(2, 0, func(Entry) bool {
			found = true
			return true
		})
		if !found {
			t.Error("the expired key is not found")
		}
	}
}
