package kv

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// commit does a leader's part.
func commit(b *Basis, tx *Txn) {
	for _, change := range tx.Changes() {
		if b.Keys.Apply(change); change.Deletes() {
			*b.Erasures.Of(change.Key) = b.Next
		}
	}
	b.Next++
	b.Horizon = b.Keys.Horizon()
	b.CommittedHorizon = b.Horizon
}

func newBasis(entries ...table.Entry) Basis {
	b := Basis{Keys: new(table.Table), Erasures: new(table.Erasures), Next: 100, Now: table.Times{Wall: 1}}
	for _, e := range entries {
		b.Keys.Apply(e)
	}
	return b
}

func TestTransactionsMatchAMap(t *testing.T) {
	const keys = 3 * searchLimit
	rapid.Check(t, func(t *rapid.T) {
		var tx Txn
		b, want, written := newBasis(), map[int]string{}, map[int]table.Seq{}
		stamps := func() (all [keys]table.Seq) {
			for n := range all {
				tx.Begin(b)
				if all[n] = tx.ValueStamp(nameOf(n)); tx.Depends() < written[n] || tx.Depends() >= b.Next {
					t.Fatalf("key %d was written at %d, but a read depends on %d", n, written[n], tx.Depends())
				}
			}
			return all
		}
		for range 5 {
			before, digest, draft, touched := stamps(), b.Keys.Digest(), maps.Clone(want), map[int]bool{}
			tx.Begin(b)
			for range rapid.SampledFrom([]int{1, 5, 80}).Draw(t, "steps") {
				n := rapid.IntRange(0, keys-1).Draw(t, "key")
				value, present := draft[n]
				if e, ok := tx.Get(nameOf(n)); ok != present || string(e.Value) != value {
					t.Fatalf("key %d is %q, %v; want %q, %v", n, e.Value, ok, value, present)
				}
				if value = rapid.StringN(0, 2, -1).Draw(t, "value, or delete"); value != "" {
					tx.Set(nameOf(n), []byte(value), 0)
					draft[n], touched[n] = value, true
				} else if tx.Delete(nameOf(n)) != present {
					t.Fatalf("Delete of key %d is not %v", n, present)
				} else if present {
					delete(draft, n)
					touched[n] = true
				}
			}
			if len(tx.Changes()) != len(touched) || b.Keys.Digest() != digest {
				t.Fatalf("%d changes for %d keys, or the table changed early", len(tx.Changes()), len(touched))
			}
			for n := range touched {
				written[n] = tx.Version()
			}
			commit(&b, &tx)
			want = draft
			for n, stamp := range stamps() {
				if _, present := want[n]; touched[n] && stamp == before[n] || !touched[n] && present && stamp != before[n] {
					t.Fatalf("key %d, written: %v, went from stamp %d to %d", n, touched[n], before[n], stamp)
				}
			}
		}
	})
}

// A hint spares hashing its own key, and must not be taken for any other.
func TestHintsChangeNoAnswer(t *testing.T) {
	hasher := table.NewHasher([32]byte{1})
	keys, stored := table.NewTable(hasher), map[string]table.Entry{}
	for n := range 4 {
		stored[string(nameOf(n))] = table.Entry{Key: nameOf(n), Value: []byte{byte(n)}, Version: table.Seq(n + 1)}
		keys.Apply(stored[string(nameOf(n))])
	}
	change := table.Entry{Key: nameOf(3)}
	names := []byte("123456789")
	tx := Txn{Hints: []table.Hint{hasher.Hint(0, names[:2], false), hasher.Hint(0, names[:1], false), hasher.Hint(0, names[8:], false)}}
	tx.Begin(Basis{Keys: &keys, Settled: true})
	for n := range 10 {
		want, present := stored[string(nameOf(n))]
		if got, ok := tx.Get(names[max(n-1, 0):n]); ok != present || !got.Equal(want) {
			t.Errorf("key %d is %+v, want %+v", n, got, want)
		}
	}
	var old table.Entry
	if keys.Before(&change, &old); !old.Equal(stored["3"]) {
		t.Errorf("the change would replace %+v", old)
	}
	digest := keys.Digest()
	if keys.Apply(change); keys.Len() != 3 || keys.Digest() != digest-hasher.Digest(stored["3"]) {
		t.Errorf("the delete has left %d keys, or the wrong ones", keys.Len())
	}
}

// nameOf returns an empty name for zero.
func nameOf(n int) []byte { return bytes.TrimPrefix(fmt.Append(nil, n), []byte("0")) }
