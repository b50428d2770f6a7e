package backup

import (
	"bytes"
	"context"
	"io"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
)

func TestMarksAreSettledByTheCommitsInOtherFiles(t *testing.T) {
	tables := make([]kv.Table, 2)
	write := func(table *kv.Table, run func(*kv.Txn)) {
		var tx kv.Txn
		tx.Begin(kv.Basis{Keys: table, Settled: true, Next: 1})
		run(&tx)
		for _, change := range tx.Changes() {
			table.Apply(change)
		}
	}
	large := func(b byte) []byte { return bytes.Repeat([]byte{b}, kv.MaxValueBytes) }
	for id, key := range []string{"committed", "undecided"} {
		write(&tables[0], func(tx *kv.Txn) { tx.Set([]byte(key), large('o'), 0) })
		write(&tables[0], func(tx *kv.Txn) {
			part := basket.Part{Attempt: basket.Attempt{ID: [16]byte{byte(id)}}, Place: basket.Place{Number: 1}}
			participant.Prepare(tx, part, []basket.Clause{{Verb: basket.Set, Key: []byte(key), Value: large('n')}})
		})
	}
	write(&tables[1], func(tx *kv.Txn) {
		participant.Decide(tx, nil, &basket.Decision{Commit: basket.Commit{Places: []basket.Place{{Number: 1}}}, By: 1})
	})
	dir := t.TempDir()
	must(t, Save(t.Context(), dir, &Manifest{Ensembles: 2}, time.Now, cutOf(func(_ context.Context, ensemble int, keep func(io.Reader) error) error {
		var stream bytes.Buffer
		if err := Write(&stream, tables[ensemble].Snapshot()); err != nil {
			return err
		}
		return keep(&stream)
	}), func(int) {}))
	b, err := Open(t.Context(), dir)
	must(t, err)
	var mu sync.Mutex
	got := map[string]byte{}
	must(t, b.Load(t.Context(), 3, func(_ context.Context, _ int, entries []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return Entries(entries, func(e kv.Entry) error {
			got[string(e.Key)] = e.Value[0]
			return nil
		})
	}, func(int) {}))
	if !maps.Equal(got, map[string]byte{"committed": 'n', "undecided": 'o'}) {
		t.Errorf("the restore gives %q", got)
	}
}
