package table

import (
	"iter"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Unmarked returns what a key holds under its mark, if it has one.
func (e Entry) Unmarked() Entry {
	if e.IsMark() {
		return ReadMark(e).Base
	}
	return e
}

// CommitNote returns the note of a commit's entry, or false for any other entry.
func (e *Entry) CommitNote() ([]byte, bool) {
	r := e.Fields()
	return r.Rest(), e.Form() == CommitForm
}

// IsDoubtfulCommit reports whether e is a commit from before the ensemble's generation. The survivor that had it may have been
// the only one, and the lost peers may have gone on to abort the attempt.
func (e *Entry) IsDoubtfulCommit(generation uint32) bool {
	return e.Form() == CommitForm && e.Version < FirstSeq(generation)
}

// A Mark stands in for a key that undecided requests depend on. It has no timer, so the key does not end meanwhile.
// It has either checks or a writer.
type Mark struct {
	// Base is what the key held, with its version and its timer, or else a delete.
	Base Entry
	// Checks counts the parts that need the key to stay as it is.
	Checks int
	// Writer is the id of the part that will replace base with intent.
	Writer []byte
	Intent Entry
	MarkNotes
}

// MarkNotes are stored in forms of their own.
type MarkNotes struct {
	// DecidedBy is when none of its requests can still take effect. It is zero unless the key has a date.
	DecidedBy elapsed.Time
	// Retakes is set if the intent is a new claim, although it has the same value as base.
	Retakes bool
}

// ReadMark decodes an entry that IsMark.
func ReadMark(e Entry) (m Mark) {
	r := e.Fields()
	m.Base, m.Checks, m.Writer, m.Intent = ReadEntry(&r), int(r.Uint()), r.Bytes(), ReadEntry(&r)
	m.Base.Key, m.Intent.Key = e.Key, e.Key
	if e.Form() == notedMarkForm || e.Form() == notedAbsentMarkForm {
		m.MarkNotes = MarkNotes{elapsed.Time(r.Int()), r.Bool()}
	}
	return m
}

// Entry encodes m.
func (m Mark) Entry(version Seq) Entry {
	key, f, noted := m.Base.Key, markForm, notedMarkForm
	if _, shown := m.Base.Shown(); !shown {
		f, noted = absentMarkForm, notedAbsentMarkForm
	}
	m.Base.Key, m.Intent.Key = nil, nil
	value := append(make([]byte, 0, 48+len(m.Base.Value)+len(m.Writer)+len(m.Intent.Value)), byte(f))
	value = m.Intent.Append(codec.AppendBytes(codec.AppendUint(m.Base.Append(value), m.Checks), m.Writer))
	if m.MarkNotes != (MarkNotes{}) {
		value[0] = byte(noted)
		value = codec.AppendBool(codec.AppendInt(value, m.DecidedBy), m.Retakes)
	}
	return Entry{Key: key, Value: value, Version: version, Kind: Marked}
}

// IsWritten reports whether a part is to change the key.
func (m Mark) IsWritten() bool { return len(m.Writer) > 0 }

// HoldsReply reports whether the key is a request's, and is to get its saved reply.
func (m Mark) HoldsReply() bool { return m.Intent.Kind == Saved }

// UsualKeys is how many keys a part can have before its lists must grow.
const UsualKeys = 6

// KeysOfPart yields the keys that a part's entry lists.
func KeysOfPart(e Entry) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r := e.Fields()
		for r.Bytes(); r.More() && yield(r.Bytes()); {
		}
	}
}

// PartNote returns the note of a part's entry, or false for any other entry.
func (e *Entry) PartNote() ([]byte, bool) {
	r := e.Fields()
	return r.Bytes(), e.Form() == PartForm
}

// RemnantNote returns the note of a remnant's entry, or false for any other entry.
func (e *Entry) RemnantNote() ([]byte, bool) {
	r := e.Fields()
	return r.Rest(), e.Form() == RemnantForm
}

// IsUnsettled reports whether the entry is a part, a commit or a remnant. Its leader must see to it if it stays for long.
func (e *Entry) IsUnsettled() bool {
	return e.Form() == PartForm || e.Form() == CommitForm || e.Form() == RemnantForm
}
