package backup

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func change(keys *table.Table, run func(*kv.Txn)) {
	var tx kv.Txn
	tx.Begin(kv.Basis{Keys: keys, Settled: true, Next: 1})
	run(&tx)
	for _, change := range tx.Changes() {
		keys.Apply(change)
	}
}

// decide stores the commit of part 1 of the attempt whose ID is zero.
func decide(keys *table.Table, request []byte, d basket.Decision) {
	var tickets kv.Tickets
	var tx kv.Txn
	basis := kv.Basis{Keys: keys, Settled: true, Next: 1, Tickets: &tickets}
	tx.Begin(basis)
	d.Ticket = participant.Open(&tx, request, &basket.Opening{Saving: d.Saving}).Ticket
	tickets.Note(&tx)
	tx.Begin(basis)
	d.Parts = []basket.CommittedPart{{PartID: basket.PartID{Number: 1}}}
	participant.Decide(&tx, request, &d)
	for _, e := range tx.Changes() {
		keys.Apply(e)
	}
}

// restored backs tables up, and returns the entries that a restore sends.
func restored(t *testing.T, tables []table.Table, settings *Settings) (got []table.Entry) {
	dir := t.TempDir()
	must(t, Save(t.Context(), dir, &Manifest{Ensembles: len(tables), Settings: settings}, time.Now, cutOf(func(_ context.Context, ensemble int, keep func(io.Reader) error) error {
		var stream bytes.Buffer
		if err := Write(&stream, tables[ensemble].Snapshot()); err != nil {
			return err
		}
		return keep(&stream)
	}), func(int) {}))
	b, err := Open(t.Context(), dir)
	must(t, err)
	var mu sync.Mutex
	must(t, b.Load(t.Context(), 3, func(_ context.Context, _ int, entries []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return Entries(entries, func(e table.Entry) error {
			got = append(got, e)
			return nil
		})
	}, func(int) {}))
	return got
}

func TestMarksAreSettledByTheCommitsInOtherFiles(t *testing.T) {
	tables := make([]table.Table, 2)
	large := func(b byte) []byte { return bytes.Repeat([]byte{b}, table.MaxValueBytes) }
	for id, key := range []string{"committed", "undecided"} {
		change(&tables[0], func(tx *kv.Txn) { tx.Set([]byte(key), large('o'), 0) })
		change(&tables[0], func(tx *kv.Txn) {
			part := basket.Part{Attempt: basket.Attempt{ID: [16]byte{byte(id)}}, PartID: basket.PartID{Number: 1}}
			participant.Prepare(tx, basket.Ballot{Part: part}, []basket.Clause{{Verb: basket.Set, Key: []byte(key), Value: large('n')}})
		})
	}
	decide(&tables[1], nil, basket.Decision{})
	got := map[string]byte{}
	for _, e := range restored(t, tables, nil) {
		got[string(e.Key)] = e.Value[0]
	}
	if !maps.Equal(got, map[string]byte{"committed": 'n', "undecided": 'o'}) {
		t.Errorf("the restore gives %q", got)
	}
}

func TestAReplyThatIsStillMarkedIsRestoredWithItsVersions(t *testing.T) {
	tables, request, saving := make([]table.Table, 2), []byte("order"), basket.Saving{Keep: time.Hour}
	var tickets kv.Tickets
	var tx kv.Txn
	basis := kv.Basis{Keys: &tables[0], Settled: true, Next: 1, Tickets: &tickets, InUse: compat.V4}
	tx.Begin(basis)
	participant.Open(&tx, request, &basket.Opening{Saving: saving})
	tickets.Note(&tx)
	tx.Begin(basis)
	participant.Prepare(&tx, basket.Ballot{Part: basket.Part{PartID: basket.PartID{Number: 1}}, RequestKey: request, Saving: saving}, nil)
	for _, e := range tx.Changes() {
		tables[0].Apply(e)
	}
	decide(&tables[1], nil, basket.Decision{Commit: basket.Commit{Reply: []uint64{7, 8}}})
	change(new(table.Table), func(tx *kv.Txn) {
		for _, e := range restored(t, tables, new(Settings)) {
			tx.Restore(e)
		}
		if e, _ := tx.Get(request); (time.Duration(tx.Left(e.Expiry))*time.Microsecond - saving.Keep).Abs() > time.Minute {
			t.Errorf("the reply is kept for %d microseconds", tx.Left(e.Expiry))
		}
		if got := participant.Open(tx, request, &basket.Opening{Saving: saving}); got.Standing != basket.Superseded || !slices.Equal(got.Result.Versions, []uint64{7, 8}) {
			t.Errorf("a resend is told %+v", got)
		}
	})
}

func TestAReplyFromBeforeALossStaysOutdatedThroughRestores(t *testing.T) {
	const loss = 7
	for named, want := range map[uint32]basket.Standing{0: basket.Outdated, loss - 1: basket.Outdated, loss: basket.Superseded} {
		tables, request := make([]table.Table, 1), []byte("order")
		decide(&tables[0], request, basket.Decision{Saving: basket.Saving{Keep: time.Hour, NamedLoss: named}, Result: basket.Result{Versions: []uint64{1}}})
		for _, generation := range []uint32{loss, 0} {
			entries := restored(t, tables, &Settings{Generation: generation})
			tables = make([]table.Table, 1)
			change(&tables[0], func(tx *kv.Txn) {
				for _, e := range entries {
					tx.Restore(e)
				}
				if got := participant.Open(tx, request, &basket.Opening{Saving: basket.Saving{Keep: time.Hour}}); got.Standing != want || len(got.Result.Versions) != 1 {
					t.Errorf("a request of generation %d is told %+v, after a restore from generation %d", named, got, generation)
				}
			})
		}
	}
}
