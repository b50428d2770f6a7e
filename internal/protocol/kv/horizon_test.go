package kv

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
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

// Leaders come and go. The elapsed clock loses time, and the time of day does anything at all.
func TestHoldsEndWholeAndOnTimeUnderAnyLeaders(t *testing.T) {
	type hold struct {
		keys  [2][]byte
		timer table.Timer
		// ended is set once a key has been seen absent, and wasDue once the clocks have been at its time.
		ended, wasDue bool
	}
	rapid.Check(t, func(t *rapid.T) {
		b := newBasis()
		b.Now = table.Times{Wall: 1e15, Elapsed: 1e9}
		var holds []*hold
		steps := func(t *rapid.T, from, to int64) int64 { return 50_000 * rapid.Int64Range(from, to).Draw(t, "steps") }
		anyKey := func(t *rapid.T) (*hold, []byte) {
			if len(holds) == 0 {
				t.Skip("there is no hold yet")
			}
			h := holds[max(0, len(holds)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
			return h, h.keys[rapid.IntRange(0, 1).Draw(t, "seat")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) {
				wait := steps(t, 1, 8)
				b.Now = table.Times{Wall: b.Now.Wall + table.Wall(wait), Elapsed: b.Now.Elapsed + elapsed.Time(wait)}
			},
			"change of leader": func(t *rapid.T) {
				b.Now = table.Times{Wall: b.Now.Wall + table.Wall(steps(t, -20, 20)), Elapsed: b.Now.Elapsed - elapsed.Time(steps(t, 0, 4))}
			},
			"hold": func(t *rapid.T) {
				ttl := steps(t, 1, 12)
				h := &hold{keys: [2][]byte{fmt.Append(nil, "a", len(holds)), fmt.Append(nil, "b", len(holds))}}
				holds = append(holds, h)
				run(&b, func(tx *Txn) {
					end := tx.Now() + table.Wall(ttl)
					h.timer = rapid.SampledFrom([]table.Timer{tx.After(ttl), table.Date(end), table.Timer(end)}).Draw(t, "timer")
					for _, key := range h.keys {
						tx.Set(key, nil, h.timer)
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
				switch found := present(&b, key); {
				case found && h.ended:
					t.Fatalf("%s outlives the end of its hold", key)
				case found && b.Now.Reaches(h.timer.Due()):
					t.Fatalf("%s is late", key)
				case !found && !h.wasDue:
					t.Fatalf("%s ends early", key)
				case !found:
					h.ended = true
				}
			},
			"": func(*rapid.T) {
				for _, h := range holds {
					h.wasDue = h.wasDue || b.Now.Reaches(h.timer.Due())
				}
			},
		})
	})
}

// The backup is restored in two writes, on a clock that runs meanwhile.
func TestARestoredHoldHasItsTimeLeftAndEndsWhole(t *testing.T) {
	const left = 10_000_000
	a, c := []byte("a"), []byte("c")
	old := newBasis()
	old.Now.Elapsed = 1e12
	run(&old, func(tx *Txn) {
		tx.Set(a, nil, tx.After(3*left))
		tx.Set(c, nil, tx.After(3*left))
		tx.Set([]byte("over"), nil, tx.After(left))
	})
	old.Now.Elapsed += 2 * left
	var saved []table.Entry
	snapshot := old.Snapshot()
	for e := range snapshot.All() {
		if e, live := snapshot.Portable(e); live {
			saved = append(saved, e)
		}
	}
	if len(saved) != 2 {
		t.Fatalf("the backup has %v", saved)
	}
	for _, between := range []elapsed.Time{left, left + elapsed.Grain} {
		b := newBasis()
		run(&b, func(tx *Txn) { tx.Restore(saved[0]) })
		b.Now.Elapsed = between
		lives := present(&b, saved[0].Key)
		b.Now.Elapsed = left / 2 // under another leader
		run(&b, func(tx *Txn) { tx.Restore(saved[1]) })
		if lives != (between == left) || present(&b, a) != lives || present(&b, c) != lives {
			t.Errorf("after %d µs the keys end apart, or at the wrong time", between)
		}
	}
}

func TestTheStampOfAnEndedKey(t *testing.T) {
	key := []byte("seat")
	b := newBasis(table.Entry{Key: key, Version: 10, Expiry: table.Date(1000)})
	stamp := func() (s table.Seq) {
		run(&b, func(tx *Txn) { s = tx.ValueStamp(key) })
		return s
	}
	b.Now.Wall = 1000
	present(&b, key)
	ended := stamp()
	if _, stored := b.Keys.Get(key); stored || stamp() != ended {
		t.Error("the key is left for a sweep, or its stamp changes by itself")
	}
	run(&b, func(tx *Txn) { tx.Set(key, nil, table.Date(2000)) })
	b.Now.Wall = 2000
	if stamp() == ended {
		t.Error("a hold came and went without changing the stamp")
	}
}
