package kv

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

func lookUp(b *Basis, committed Seq, key []byte) (Sought, bool) {
	l := Lookup{Keys: []Sought{{Key: key}}}
	l.Hash(new(b.Keys.Hasher()))
	if b.Keys.Approach(&l, false) {
		b.Keys.Approach(&l, true)
	}
	b.Keys.Find(&l, Warrant{LeasedUntil: mono.Never, Committed: committed, Erasures: b.Erasures, Horizon: b.Horizon})
	l.Finish(1, elapsed.Mileage(b.Now.Elapsed), b.Now.Wall)
	return l.Keys[0], l.Done
}

// The clocks jump both ways, and the time of day is often unknown.
func TestALookupAnswersAsATransactionWouldOrNotAtAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tx Txn
		b, keys, times := newBasis(), rapid.IntRange(0, 5), rapid.SampledFrom([]int64{0, 1000, 2000, 3000})
		for range 30 {
			b.Now = Times{Wall(times.Draw(t, "wall")), elapsed.Time(times.Draw(t, "elapsed"))}
			tx.Begin(b)
			if key := nameOf(keys.Draw(t, "written")); rapid.Bool().Draw(t, "deletes") {
				tx.Delete(key)
			} else {
				value := bytes.Repeat([]byte{byte(b.Next)}, int(times.Draw(t, "length")/2))
				tx.Set(key, value, rapid.SampledFrom([]Timer{0, Date(1500), Duration(1500)}).Draw(t, "timer"))
			}
			commit(&b, &tx)

			b.Now = Times{Wall(times.Draw(t, "wall")), elapsed.Time(times.Draw(t, "elapsed"))}
			key, committed := nameOf(keys.Draw(t, "read")), b.Next-Seq(rapid.IntRange(1, 3).Draw(t, "behind"))
			found, done := lookUp(&b, committed, key)
			tx.Begin(b)
			want, _ := tx.Get(key)
			settled := tx.Valid() && len(tx.Changes()) == 0 && tx.Depends() <= committed
			stored, _ := b.Keys.Get(key)
			if done && (!settled || found.Version != want.Version || !bytes.Equal(found.Value, want.Value)) || !done && settled && stored.Expiry == 0 {
				t.Fatalf("a lookup gives version %d (done: %t), and a transaction %d (settled: %t)", found.Version, done, want.Version, settled)
			}
		}
	})
}

func TestALookupNeverTakesOneKeyForAnotherWithItsTag(t *testing.T) {
	var first, second []byte
	for n, byTag := 0, map[tag][]byte{}; first == nil; n++ {
		second = fmt.Append(nil, n)
		at := tagOf(Hasher{}.Hash(second))
		first, byTag[at] = byTag[at], second
	}
	for _, size := range []int{1, 2 * largeBytes} {
		var keys Table
		keys.Apply(Entry{Key: first, Value: make([]byte, size), Version: 1})
		if found, done := findCommitted(&keys, first); !done || len(found.Value) != size {
			t.Errorf("the stored key has %d bytes of %d, and done is %t", len(found.Value), size, done)
		}
		if found, done := findCommitted(&keys, second); done && found.Version != 0 {
			t.Errorf("an absent key has %d bytes", len(found.Value))
		}
	}
}

func findCommitted(keys *Table, key []byte) (Sought, bool) {
	l := Lookup{Keys: []Sought{{Key: key}}}
	l.Hash(&keys.hasher)
	keys.Find(&l, Warrant{LeasedUntil: mono.Never, Committed: math.MaxUint64})
	l.Finish(1, 0, 1)
	return l.Keys[0], l.Done
}
