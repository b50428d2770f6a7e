package lineage

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func nobody(quorum.NodeID) bool { return false }

func TestADiskIsOldOnlyByAPositionThatItDoesNotRemember(t *testing.T) {
	var disk Record
	var seen []Position
	for boot := range quorum.Boot(3 * keptRuns) {
		book := Open(disk, boot+1)
		for _, p := range seen[max(0, len(seen)-keptRuns+1):] {
			if book.Hear(2, Note{Own: Position{7, uint64(boot)}, Seen: p}) {
				t.Fatalf("in run %d, a disk that has been at %+v is found old", boot+1, p)
			}
		}
		book.Advance()
		notes := book.Take(nobody)
		codectest.RoundTrip(t, notes.Record, Record.Append, ReadRecord)
		codectest.RoundTrip(t, notes.For(2), Note.Append, ReadNote)
		disk, seen = notes.Record, append(seen, notes.For(2).Own)
	}
	further := seen[len(seen)-1]
	further.Step++
	if !Open(disk, 1000).Hear(2, Note{Seen: further}) {
		t.Error("a disk that lacks one step is not found old")
	}
	if !Open(disk, 1000).Hear(2, Note{Seen: seen[0]}) {
		t.Error("a disk that cannot tell is not found old")
	}
}
