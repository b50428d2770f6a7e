package basket

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A note is what is stored with a part, a commit or a remnant, on disks and in backups.

// noteTag begins a note. Those of releases before 0.5 have no tag, and begin with 16, the length of an ID.
// The note of a commit with a Reply has replyTag, from cluster version 4.
const noteTag, replyTag = 1, 2

// A PartNote is that of a part, or of the remnant that it leaves.
type PartNote struct {
	Part
	// Slots has those of all the request's parts. It is empty in a remnant, and in a part of a release before 0.5.
	Slots []uint64
	// RequestKey is that of the Ballot. It is empty unless the ensemble had a feed at the prepare.
	RequestKey []byte
}

// Append encodes n.
func (n PartNote) Append(b []byte) []byte {
	return append(appendNumbers(n.Part.Append(append(b, noteTag)), n.Slots), n.RequestKey...)
}

// ReadPartNote decodes that of any release.
func ReadPartNote(note []byte) PartNote {
	r := codec.NewReader(note)
	if r.Skip(noteTag) {
		return PartNote{ReadPart(&r), readNumbers(&r), r.Rest()}
	}
	return PartNote{Part: Part{readUntaggedAttempt(&r), readPartID(&r)}}
}

// AppendNote encodes the commit's.
func (c Commit) AppendNote(b []byte) []byte {
	if len(c.Reply) > 0 {
		return appendNumbers(c.Append(append(b, replyTag)), c.Reply)
	}
	return c.Append(append(b, noteTag))
}

// ReadCommitNote decodes that of any release.
func ReadCommitNote(note []byte) Commit {
	r := codec.NewReader(note)
	if r.Skip(noteTag) {
		return ReadCommit(&r)
	}
	if r.Skip(replyTag) {
		c := ReadCommit(&r)
		c.Reply = readNumbers(&r)
		return c
	}
	c := Commit{Attempt: readUntaggedAttempt(&r), Parts: make([]CommittedPart, r.UintUpTo(MaxSlots))}
	for i := range c.Parts {
		c.Parts[i].PartID = readPartID(&r)
	}
	return c
}

// readUntaggedAttempt passes over the epoch and the end of its ticket, which went with the process that gave it.
func readUntaggedAttempt(r *codec.Reader) Attempt {
	a := Attempt{ID: readID(r), Home: r.UintUpTo(slot.Count - 1), Generation: uint32(r.Uint())}
	r.Uint()
	r.Int()
	return a
}
