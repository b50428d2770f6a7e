package table

import (
	"github.com/brightgate/tutti/internal/base/codec"
)

// A Form is the first byte of the value of an entry that is not Plain, and says how to read the rest.
type Form byte

const (
	noForm Form = iota
	ReplyForm
	PoolForm
	ClaimForm
	markForm
	// reservedReplyForm is a reply that counts against the room that is kept for confirms and releases.
	reservedReplyForm
	// These are the same two with the client that they count against.
	ownedReplyForm
	ownedReservedReplyForm
	notedMarkForm
	// ReservingForm is a client's string together with the bytes that it reserves. It is guarded, and has a timer.
	ReservingForm
)

// Clients see no key where an entry has one of these forms.
const (
	Unseen Form = 0x80 + iota
	// UnbornPoolForm is a pool that only undecided takes have made.
	UnbornPoolForm
	absentMarkForm
	NodeForm
	PartForm
	CommitForm
	AbortForm
	notedAbsentMarkForm
	// RemnantForm shows that a request across slots has been applied here, for as long as it may not have been elsewhere.
	RemnantForm
	// FeedForm is what an ensemble has recorded for feeds, and GroupForm how far their readers have got.
	FeedForm
	GroupForm
	// ClosuresForm lists the prefixes that are closed to clients. JobsForm is the same entry from cluster version 4 on.
	ClosuresForm
	JobsForm
)

func (k Kind) formOf(value []byte) Form {
	if k == Plain || len(value) == 0 {
		return noForm
	}
	return Form(value[0])
}

// Form returns that of the entry's value, or zero if it is Plain.
func (e *Entry) Form() Form { return e.Kind.formOf(e.Value) }

// IsPool reports whether e is a pool, even one that clients cannot see yet.
func (e *Entry) IsPool() bool { return e.Form() == PoolForm || e.Form() == UnbornPoolForm }

// OfFeeds reports whether e is part of a feed or of its groups.
func (e *Entry) OfFeeds() bool { return e.Form() == FeedForm || e.Form() == GroupForm }

// OfJobs reports whether e is an ensemble's list of imports and deletes.
func (e *Entry) OfJobs() bool { return e.Form() == ClosuresForm || e.Form() == JobsForm }

// IsMark reports whether ReadMark can read e.
func (e *Entry) IsMark() bool {
	return e.Form() == markForm || e.Form() == notedMarkForm || e.IsAbsentMark()
}

// IsAbsentMark reports whether e is a mark on a key that clients see as absent.
func (e *Entry) IsAbsentMark() bool {
	return e.Form() == absentMarkForm || e.Form() == notedAbsentMarkForm
}

// Fields reads what follows the form.
func (e *Entry) Fields() codec.Reader { return codec.NewReader(e.Value[min(len(e.Value), 1):]) }

// hiddenPrefix begins the names of the entries that are under no client's key.
const hiddenPrefix = "\x00tutti\x01"

// HiddenName returns the name of an entry that is under no client's key.
func HiddenName(of Form, id []byte) []byte {
	name := make([]byte, 0, len(hiddenPrefix)+1+len(id)+wordBytes)
	return append(append(append(name, hiddenPrefix...), byte(of)), id...)
}

// HiddenID returns the id that HiddenName was given.
func HiddenID(name []byte) []byte { return name[len(hiddenPrefix)+1:] }

// IsReserved reports whether clients may not use a name.
func IsReserved(key []byte) bool {
	return len(key) > len(hiddenPrefix) && key[0] == 0 && (string(key[:len(hiddenPrefix)]) == hiddenPrefix || IsHorizon(key))
}

// Fits reports whether a Txn could have made an entry of this size.
func (e *Entry) Fits() bool { return e.Kind.fits(e.Deletes(), len(e.Key), uint64(len(e.Value))) }

func (k Kind) fits(deletes bool, keyBytes int, valueBytes uint64) bool {
	if k == Plain && !deletes {
		return keyBytes <= MaxKeyBytes && valueBytes <= MaxValueBytes
	}
	return keyBytes <= len(hiddenPrefix)+1+MaxKeyBytes+wordBytes && valueBytes <= MaxWriteBytes
}

// Shown returns a stored entry as clients see it, apart from its timer's having ended, or false if they see no key.
// A saved reply shows as an empty string, a pool as its capacity, a claim as its amount, and a marked key as it was.
func (e Entry) Shown() (Entry, bool) {
	r := e.Fields()
	switch e.Form() {
	case noForm:
		return e, !e.Deletes() && !IsHorizon(e.Key)
	case ReplyForm, reservedReplyForm, ownedReplyForm, ownedReservedReplyForm:
		e.Value = e.Value[:0:0]
	case ClaimForm:
		e.Value = r.Bytes()
	case ReservingForm:
		r.Uint()
		e.Kind, e.Value = Plain, r.Rest()
	case PoolForm:
		e.Value, e.Version, e.Expiry = r.Bytes(), Seq(r.Uint()), 0
	case markForm, notedMarkForm:
		return ReadMark(e).Base.Shown()
	default:
		return Entry{}, false
	}
	return e, true
}

// Records sums up the entries of a table that are not Plain.
type Records struct {
	entries, unseen int32
	// Remnants counts those, which take no part in any budget. There is one at most for each request that is being applied.
	Remnants int32
	// Saved and Marked are about how much memory the entries of those kinds need. Reserved is a part of Saved.
	Saved, Marked, Reserved int64
	// Feeds is the part of Table.Needs that has FeedForm. It is zero unless the ensemble has a feed.
	Feeds int64
}

// count adds an entry that is not Plain, or takes it off.
func (r *Records) count(sign, keyBytes int, value []byte, kind Kind) {
	r.entries += int32(sign)
	if kind.formOf(value) >= Unseen {
		r.unseen += int32(sign)
	}
	switch {
	case kind.formOf(value) == RemnantForm:
		r.Remnants += int32(sign)
	case kind.formOf(value) == FeedForm:
		r.Feeds += int64(sign * needsOf(keyBytes, len(value)))
	case kind == Saved:
		bytes := int64(sign) * charge(keyBytes, len(value))
		if r.Saved += bytes; kind.formOf(value).usesReserve() {
			r.Reserved += bytes
		}
	case kind == Marked:
		r.Marked += int64(sign) * charge(keyBytes, addedBytes(Entry{Value: value, Kind: kind}))
	}
}

// Charge returns how much of the budget for saved replies and marks an entry takes.
func (e *Entry) Charge() int64 {
	if e.Kind != Saved && e.Kind != Marked || e.Form() == RemnantForm {
		return 0
	}
	return charge(len(e.Key), addedBytes(*e))
}

// addedBytes is the length of a record's value. That of a mark leaves out the old value, which has the room of the key that it replaces.
func addedBytes(e Entry) int {
	if e.IsMark() && len(e.Value) > ShortValueBytes {
		return len(e.Value) - len(ReadMark(e).Base.Value)
	}
	return len(e.Value)
}

func charge(keyBytes, valueBytes int) int64 {
	const numbersAndSlot = 24
	return int64(keyBytes+max(valueBytes, ShortValueBytes)+numbersAndSlot) * 3 / 2
}

// Records returns the sums of the entries that are not Plain.
func (t *Table) Records() Records { return t.records }

// HasRecords reports whether there is any such entry.
func (t *Table) HasRecords() bool { return t.records.entries > 0 }

// Weighed returns what a change does to the room that clients' keys need, as a change from one entry to another,
// or false if it needs none. Room for an undecided write is found when its key is marked, so settling never needs any.
func Weighed(old, change Entry) (from, to Entry, counts bool) {
	switch {
	case change.IsMark():
		m := ReadMark(change)
		return m.Base, m.Intent, m.IsWritten() && !m.HoldsReply()
	case IsReserved(change.Key), change.Kind == Saved, old.IsMark(), old.IsPool() && change.IsPool():
		return old, change, false
	}
	return old, change, true
}

// IsShownPool reports whether a stored entry is a pool that clients can see.
func (e *Entry) IsShownPool() bool { return e.Form() == PoolForm }
