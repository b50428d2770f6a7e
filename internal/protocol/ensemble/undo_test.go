package ensemble

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestReadsPassOnlyWritesThatAreAllRecordedAndInTime(t *testing.T) {
	var keys table.Table
	var u undo
	write := func(seq table.Seq, count int, passable mono.Time) {
		var changes []table.Entry
		for i := range count {
			changes = append(changes, table.Entry{Key: fmt.Append(nil, i), Version: seq})
		}
		u.record(&keys, seq, changes, passable)
		for _, change := range changes {
			keys.Apply(change)
		}
	}
	// see returns the version of the first key, and the seq that must commit before it is shown.
	see := func(now mono.Time, committed table.Seq) [2]table.Seq {
		var tx kv.Txn
		u.forget(committed)
		tx.Begin(kv.Basis{Keys: &keys, Erasures: new(table.Erasures), Replaced: u.passable(now, committed)})
		e, _ := tx.Get([]byte("0"))
		return [2]table.Seq{e.Version, tx.Depends()}
	}
	expect := func(when string, got [2]table.Seq, version table.Seq) {
		t.Helper()
		if got != [2]table.Seq{version, version} {
			t.Errorf("%s: version and dependency are %v, want %d", when, got, version)
		}
	}
	write(1, 1, 100)
	write(2, 1, 200)
	expect("nothing committed", see(99, 0), 0)
	expect("the first may have timed out", see(100, 0), 2)
	expect("the first is committed", see(100, 1), 1)
	write(3, maxUndoKeys+1, 300)
	expect("a write was too large to record", see(100, 1), 3)
	write(4, 1, 300)
	expect("that one is committed", see(250, 3), 3)
}

// A watch that was stamped with an uncommitted delete would miss that very delete.
func TestAStampWaitsForTheDeleteThatItNames(t *testing.T) {
	key, erasures := []byte("seat"), new(table.Erasures)
	*erasures.Of(key) = 7
	var tx kv.Txn
	tx.Begin(kv.Basis{Keys: new(table.Table), Erasures: erasures, Replaced: []table.Entry{{Key: key}, {Key: key, Version: 6}}})
	if tx.ValueStamp(key); tx.Depends() != 7 {
		t.Errorf("the stamp depends on %d", tx.Depends())
	}
}

func TestAnAbsentKeyWaitsOnlyForItsOwnDelete(t *testing.T) {
	for _, deleted := range []int{maxUndoKeys, 20 * maxUndoKeys} {
		var keys table.Table
		var u undo
		erasures := new(table.Erasures)
		for i := range deleted {
			keys.Apply(table.Entry{Key: fmt.Append(nil, i), Version: 1})
		}
		for i := range deleted {
			change, seq := table.Entry{Key: fmt.Append(nil, i)}, table.Seq(2+i)
			u.record(&keys, seq, []table.Entry{change}, 0)
			keys.Apply(change)
			*erasures.Of(change.Key) = seq
		}
		for _, committed := range []table.Seq{1, table.Seq(deleted / 2)} {
			u.forget(committed)
			for i := range 2 * deleted {
				var tx kv.Txn
				tx.Begin(kv.Basis{Keys: &keys, Erasures: erasures, Uncommitted: &u, Committed: committed})
				tx.Get(fmt.Append(nil, i))
				seq := table.Seq(2 + i)
				if changing := i < deleted && seq > committed; changing && tx.Depends() < seq || !changing && tx.Depends() > committed {
					t.Fatalf("with %d deletes and %d committed, key %d waits for %d", deleted, committed, i, tx.Depends())
				}
			}
		}
	}
}
