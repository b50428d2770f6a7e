package basket

import "github.com/brightgate/tutti/internal/base/codec"

// A note is what is stored with a part or a commit, on disks and in backups.

// noteTag begins a note. Those of releases before 0.5 have no tag, and begin with 16, the length of an ID.
const noteTag = 1

// AppendNote encodes the part's.
func (p Part) AppendNote(b []byte) []byte { return p.Append(append(b, noteTag)) }

// ReadPartNote decodes that of any release.
func ReadPartNote(note []byte) Part {
	r := codec.NewReader(note)
	if r.Skip(noteTag) {
		return ReadPart(&r)
	}
	return Part{readUntaggedAttempt(&r), readPartID(&r)}
}

// AppendNote encodes the commit's.
func (c Commit) AppendNote(b []byte) []byte { return c.Append(append(b, noteTag)) }

// ReadCommitNote decodes that of any release.
func ReadCommitNote(note []byte) Commit {
	r := codec.NewReader(note)
	if r.Skip(noteTag) {
		return ReadCommit(&r)
	}
	c := Commit{Attempt: readUntaggedAttempt(&r), Parts: make([]CommittedPart, r.UintUpTo(MaxSlots))}
	for i := range c.Parts {
		c.Parts[i].PartID = readPartID(&r)
	}
	return c
}

// readUntaggedAttempt passes over the epoch and the end of its ticket, which went with the process that gave it.
func readUntaggedAttempt(r *codec.Reader) Attempt {
	a := ReadAttempt(r)
	r.Uint()
	r.Int()
	return a
}
