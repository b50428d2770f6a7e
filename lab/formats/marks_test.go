package formats

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func marksPath(v compat.Version) string { return fmt.Sprintf("testdata/marks-%d.txt", v) }

// storedMarks returns what a leader stores for some requests across slots, with a line for each entry.
// All writes have one version, so placing a part must leave its entries as they are.
func storedMarks() []byte {
	var keys table.Table
	var lines []string
	write := func(what string, run func(*kv.Txn)) {
		var tx kv.Txn
		tx.Begin(kv.Basis{Keys: &keys, Settled: true, Next: 7, Now: table.Times{Wall: 1000e6, Elapsed: 20e6}})
		run(&tx)
		for _, e := range tx.Changes() {
			lines = append(lines, fmt.Sprintf("%s: %q = %x.\n", what, e.Key, e.Value))
			keys.Apply(e)
		}
	}
	write("at first", func(tx *kv.Txn) {
		tx.Set([]byte("dated"), []byte("ann"), table.Date(1002e6))
		kv.Pools{Txn: tx}.SetCapacity([]byte("pool"), 5)
	})
	write("a new date", func(tx *kv.Txn) {
		tx.Set([]byte("absent"), []byte("bob"), table.Date(1003e6))
		marks.PartsOf(tx).Mark(kv.Savepoint{}, []byte("id"), nil, [][]byte{[]byte("absent")}, 0)
	})
	for _, clauses := range []string{"SET seat ann", "IFEQ dated ann DEL seat", "PERSIST dated", "TAKE pool claim 2", "DEL claim TAKE pool claim 2"} {
		r, _, err := basket.ParseAny(bytes.Fields([]byte("CAS.DO request " + clauses)))
		if err != nil {
			panic(err)
		}
		part := basket.Part{PartID: basket.PartID{Number: 1}, Terms: basket.Terms{Conditional: true, Guards: true}}
		write(clauses+", marked", func(tx *kv.Txn) { participant.Prepare(tx, part, r.Clauses) })
		write(clauses+", marked", func(tx *kv.Txn) { participant.Place(tx, part) })
		write(clauses+", settled", func(tx *kv.Txn) { participant.Settle(tx, part, true) })
	}
	slices.Sort(lines)
	return []byte(strings.Join(slices.Compact(lines), ""))
}

func TestMarksAndClaimsAreStoredInTheFormsOfTheClustersVersion(t *testing.T) {
	path := marksPath(compat.Release.Newest)
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := storedMarks(); !bytes.Equal(got, want) {
		t.Errorf("%s has changed; see \"Change a format\" in CONTRIBUTING.md\nwas\n%s\nis\n%s", path, want, got)
	}
}
