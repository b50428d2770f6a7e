package kv

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func lookUp(b *Basis, committed table.Seq, key []byte) (table.Sought, bool) {
	l := table.Lookup{Keys: []table.Sought{{Key: key}}}
	l.Hash(new(b.Keys.Hasher()))
	if b.Keys.Approach(&l, false) {
		b.Keys.Approach(&l, true)
	}
	b.Keys.Find(&l, table.Warrant{LeasedUntil: mono.Never, Committed: committed, Erasures: b.Erasures, Horizon: b.Horizon})
	l.Finish(1, elapsed.Mileage(b.Now.Elapsed), b.Now.Wall)
	return l.Keys[0], l.Done
}

// The clocks jump both ways, and the time of day is often unknown.
func TestALookupAnswersAsATransactionWouldOrNotAtAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tx Txn
		b, keys, times := newBasis(), rapid.IntRange(0, 5), rapid.SampledFrom([]int64{0, 1000, 2000, 3000})
		for range 30 {
			b.Now = table.Times{Wall: table.Wall(times.Draw(t, "wall")), Elapsed: elapsed.Time(times.Draw(t, "elapsed"))}
			tx.Begin(b)
			if key := nameOf(keys.Draw(t, "written")); rapid.Bool().Draw(t, "deletes") {
				tx.Delete(key)
			} else {
				value := bytes.Repeat([]byte{byte(b.Next)}, int(times.Draw(t, "length")/2))
				tx.Set(key, value, rapid.SampledFrom([]table.Timer{0, table.Date(1500), table.Duration(1500)}).Draw(t, "timer"))
			}
			commit(&b, &tx)

			b.Now = table.Times{Wall: table.Wall(times.Draw(t, "wall")), Elapsed: elapsed.Time(times.Draw(t, "elapsed"))}
			key, committed := nameOf(keys.Draw(t, "read")), b.Next-table.Seq(rapid.IntRange(1, 3).Draw(t, "behind"))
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
