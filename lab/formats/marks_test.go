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
		marks.PartsOf(tx).Mark(kv.Savepoint{}, marks.Proposal{ID: []byte("id"), Keys: [][]byte{[]byte("absent")}})
	})
	for _, clauses := range []string{"SET seat ann", "IFEQ dated ann DEL seat", "PERSIST dated", "TAKE pool claim 2", "DEL claim TAKE pool claim 2"} {
		checked := strings.Replace(clauses, "DEL seat", "IFEQ seat ann DEL seat", 1) // The samples are named by the other clauses.
		r, _, err := basket.ParseAny(bytes.Fields([]byte("CAS.DO request " + checked)))
		if err != nil {
			panic(err)
		}
		part := basket.Part{PartID: basket.PartID{Number: 1}}
		write(clauses+", marked", func(tx *kv.Txn) {
			participant.Prepare(tx, basket.Ballot{Part: part, Terms: basket.Terms{Conditional: true, Guards: true}}, r.Clauses)
		})
		write(clauses+", settled", func(tx *kv.Txn) { participant.ApplyPart(tx, basket.Settlement{Part: part}) })
	}
	write("a commit", func(tx *kv.Txn) {
		commit := basket.Commit{Attempt: basket.Attempt{Home: 1, Generation: 2}, DecidedAt: 7}
		commit.Parts = []basket.CommittedPart{{PartID: basket.PartID{Slot: 3, Number: 4}, Position: 5}}
		marks.DecisionsOf(tx).Commit(commit.ID[:], commit.AppendNote(nil))
	})
	slices.Sort(lines)
	return []byte(strings.Join(slices.Compact(lines), ""))
}

func TestMarksAndClaimsAreStoredInTheFormsOfTheClustersVersion(t *testing.T) {
	path := marksPath(compat.Release.Oldest)
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := storedMarks(); !bytes.Equal(got, want) {
		t.Errorf("%s has changed; see \"Change a format\" in CONTRIBUTING.md\nwas\n%s\nis\n%s", path, want, got)
	}
}
