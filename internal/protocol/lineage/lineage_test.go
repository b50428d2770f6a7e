package lineage

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func nobody(quorum.NodeID) bool { return false }

// run has a node count, and hear neighbour 2, which has seen a position. It returns its disk, and what it tells that neighbour.
func run(disk Record, boot quorum.Boot, seen Position) (Record, Note) {
	book, voice := Open(disk, boot, 0), new(Voice)
	heard := Note{Own: Position{7, uint64(boot)}, Seen: seen}
	book.Hear(2, heard)
	book.Count()
	book.Advance()
	notes := book.Take(nobody)
	voice.Hear(notes, 2, heard)
	return notes.Record, voice.Tell(notes, 2)
}

func TestADiskIsOldOnlyByAPositionThatItHasNotReached(t *testing.T) {
	var disk Record
	seen := []Position{{}}
	for boot := range quorum.Boot(3 * keptRuns) {
		for _, p := range seen {
			if after, _ := run(disk, 1000, p); after.old {
				t.Fatalf("after %d runs, a disk that has been at %+v is found old", boot, p)
			}
		}
		var told Note
		disk, told = run(disk, boot+1, seen[boot])
		seen = append(seen, told.Own)
		codectest.RoundTrip(t, disk, Record.Append, ReadRecord)
		codectest.RoundTrip(t, told, Note.Append, ReadNote)
	}
	last := seen[len(seen)-1]
	if after, _ := run(disk, 1000, Position{last.Boot, last.Step + 1}); !after.old {
		t.Error("a disk that lacks one step is not found old")
	}
	if after, _ := run(disk, 1000, Position{999, last.Step + 1}); !after.old {
		t.Error("a disk that lacks a run is not found old")
	}
}

func TestADiskThatCannotTellIsOld(t *testing.T) {
	ofRelease05 := Record{runs: []Position{{1, 500}}, neighbours: map[quorum.NodeID]neighbour{2: {named: 1, heardIn: 1}}}
	if after, _ := run(ofRelease05, 3, Position{2, 4}); !after.old {
		t.Error("a run that counted from zero is taken for an earlier one")
	}
	if after, _ := run(Record{Finalized: true}, 3, Position{2, 4}); after.old {
		t.Error("a former neighbour condemns a disk by a run from before the upgrade")
	}
}

// The clock is wrong, so only the neighbour's evidence puts the two histories in order.
func TestADiskThatIsPutBackAfterItsCopyHasCountedIsOld(t *testing.T) {
	copied, told := run(Record{}, 1, Position{})
	original := copied
	for boot := range quorum.Boot(5) {
		original, told = run(original, boot+2, told.Own)
	}
	_, told = run(copied, 100, told.Own)
	if after, _ := run(original, 101, told.Own); !after.old {
		t.Error("it is not found old")
	}
}

// The neighbour has saved a run, but its notes go on naming the one before, and it then stays away.
func TestARunIsKeptForANeighbourWhoseNotesLag(t *testing.T) {
	disk, first := run(Record{}, 1, Position{})
	disk, second := run(disk, 2, first.Own)
	disk, _ = run(disk, 3, first.Own)
	for boot := range quorum.Boot(3 * keptRuns) {
		disk = Open(disk, boot+10, 0).Take(nobody).Record
	}
	if after, _ := run(disk, 1000, second.Own); after.old {
		t.Error("a good disk is found old")
	}
}
