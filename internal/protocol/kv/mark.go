package kv

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A mark stands in for a key that undecided requests depend on. It has no timer, so the key does not end meanwhile.
// It has either guards or a writer.
type mark struct {
	// base is what the key held, with its version and its timer, or else a delete.
	base Entry
	// guards counts the parts that need the key to stay as it is.
	guards int
	// writer is the id of the part that will replace base with intent.
	writer []byte
	intent Entry
	markNotes
}

// markNotes are stored in forms of their own, and so may be set only once compat.Second is in use.
type markNotes struct {
	// decidedBy is when none of its requests can still take effect. It is zero unless the key has a date.
	decidedBy elapsed.Time
	// retakes is set if the intent is a new claim, although it has the same value as base.
	retakes bool
}

// readMark decodes an entry that IsMark.
func readMark(e Entry) (m mark) {
	r := e.fields()
	m.base, m.guards, m.writer, m.intent = ReadEntry(&r), int(r.Uint()), r.Bytes(), ReadEntry(&r)
	m.base.Key, m.intent.Key = e.Key, e.Key
	if e.form() == notedMarkForm || e.form() == notedAbsentMarkForm {
		m.markNotes = markNotes{elapsed.Time(r.Int()), r.Bool()}
	}
	return m
}

// entry encodes m.
func (m mark) entry(version Seq) Entry {
	key, f, noted := m.base.Key, markForm, notedMarkForm
	if _, shown := m.base.Shown(); !shown {
		f, noted = absentMarkForm, notedAbsentMarkForm
	}
	m.base.Key, m.intent.Key = nil, nil
	value := append(make([]byte, 0, 48+len(m.base.Value)+len(m.writer)+len(m.intent.Value)), byte(f))
	value = m.intent.Append(codec.AppendBytes(codec.AppendUint(m.base.Append(value), m.guards), m.writer))
	if m.markNotes != (markNotes{}) {
		value[0] = byte(noted)
		value = codec.AppendBool(codec.AppendInt(value, m.decidedBy), m.retakes)
	}
	return Entry{Key: key, Value: value, Version: version, Kind: Marked}
}

// isWritten reports whether a part is to change the key.
func (m mark) isWritten() bool { return len(m.writer) > 0 }

// Parts is a transaction's view of the parts of undecided requests. A part is the marks that one request has put on
// keys of one slot, and a hidden entry that lists them.
type Parts struct{ Raw }

// PartsOf returns that view.
func PartsOf(tx *Txn) Parts { return Parts{Raw{Txn: tx}} }

var (
	errPartExists = errors.New("that part has been prepared already")
	errOtherPart  = errors.New("the key is not one of that part's")
)

// usualKeys is how many keys a part can have before its lists must grow.
const usualKeys = 6

// timeToCommit is how many microseconds a request has even if it sets a shorter timer. Each attempt starts that
// afresh, so one that is shorter than two commits would otherwise fail every time. It has twice its age besides,
// so each attempt has longer than the last took.
const timeToCommit = 100_000

// Mark turns the changes since a savepoint into a part. Each of the keys that has been changed gets the change as its
// intent, and each other one gets a guard. The note is for whoever must find out the request's fate. Mark sorts the keys.
// Given the request's age, it returns for how long that may take effect, or zero if no timer limits it. Both are in microseconds.
func (ps Parts) Mark(since Savepoint, id, note []byte, keys [][]byte, age int64) (lasts int64) {
	marks := ps.plan(make([]mark, 0, usualKeys), since, id, keys)
	name := hiddenName(partForm, id)
	if _, exists := ps.Load(name); exists {
		ps.Refuse(errPartExists)
	}
	if ps.Blocked() {
		return 0
	}
	for i := range marks {
		if marks[i].isWritten() {
			ps.noteClosing(&marks[i].base, &marks[i].intent)
		}
		if !ps.SpendOnRecord(len(marks[i].base.Value) + len(marks[i].intent.Value)) {
			ps.Refuse(ErrOverspent)
			return 0
		}
	}
	limit := func(timer Timer, least int64) {
		if left := max(timer.left(ps.Basis().Now), least); timer != 0 {
			lasts = min(cmp.Or(lasts, left), left)
		}
	}
	for i := range marks {
		limit(marks[i].base.Expiry, 1)
		limit(ps.Pools().reliedOn(marks[i]), 1)
		limit(marks[i].intent.Expiry, timeToCommit+2*age)
	}
	value := codec.AppendBytes(append(make([]byte, 0, 4+len(note)+len(keys)*(2+len(keys[0]))), byte(partForm)), note)
	for i := range marks {
		key := marks[i].base.Key
		if changed := ps.Changed(key); changed != nil {
			marks[i].base = *changed // It is the pool of one of the claims.
		}
		ps.Change(marks[i].entry(ps.Basis().Next))
		value = codec.AppendBytes(value, key)
	}
	ps.Change(Entry{Key: name, Value: value, Version: ps.Basis().Next, Kind: Marked})
	return lasts
}

// TryMark blocks the transaction if Mark would. Its changes must then be dropped.
func (ps Parts) TryMark(since Savepoint, id []byte, keys [][]byte) {
	ps.plan(make([]mark, 0, usualKeys), since, id, keys)
}

// plan rolls the changes back, and returns the marks that stand for them. It has counted those in their pools.
func (ps Parts) plan(room []mark, since Savepoint, id []byte, keys [][]byte) []mark {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	marks := slices.Grow(room, len(keys))[:len(keys)]
	for i, key := range keys {
		// A pool's sums follow from its claims' marks.
		if changed := ps.Changed(key); changed != nil && !changed.isPool() {
			marks[i] = mark{writer: id, intent: *changed}
			marks[i].retakes = ps.Retakes(key)
		}
	}
	ps.RollBack(since)
	for i, key := range keys {
		ps.join(&marks[i], key)
	}
	ps.Pools().countMarks(marks)
	return marks
}

// join completes a new mark with what its key holds, or blocks the transaction.
func (ps Parts) join(m *mark, key []byte) {
	m.base, _ = ps.Load(key)
	if m.base.Key = key; m.base.isMark() {
		others := readMark(m.base)
		if m.base, m.guards, m.decidedBy = others.base, others.guards, others.decidedBy; others.isWritten() || m.isWritten() {
			ps.WaitToMark(key, m.isWritten())
		}
	}
	if m.base.isPool() {
		// Settling a claim must be able to change its pool, so only the claim's own part may have marked that.
		ps.WaitForClaims(m.base)
	}
	if !m.isWritten() {
		m.guards++
	}
	holdDate(m, ps.Basis())
}

// CheckKey refuses if a part exists, and the key is not one of its own.
func (ps Parts) CheckKey(id, key []byte) {
	if e, exists := ps.Load(hiddenName(partForm, id)); exists && !slices.ContainsFunc(keysOfPart(e), func(k []byte) bool { return bytes.Equal(k, key) }) {
		ps.Refuse(errOtherPart)
	}
}

// keysOfPart returns the keys that a part's entry lists.
func keysOfPart(e Entry) [][]byte {
	keys, r := make([][]byte, 0, usualKeys), e.fields()
	for r.Bytes(); r.More(); {
		keys = append(keys, r.Bytes())
	}
	return keys
}

// An Intent is what a part would make of one key. Either entry Deletes if clients would see none.
type Intent struct{ Old, New Entry }

// IntentsOf returns those of a part's entry, which must be in the table.
func IntentsOf(part Entry, keys *Table) (intents []Intent) {
	for _, key := range keysOfPart(part) {
		seen := func(e Entry) Entry {
			if shown, present := e.Shown(); present {
				return shown
			}
			return Entry{Key: key}
		}
		marked, _ := keys.Get(key)
		if m := readMark(marked); m.isWritten() {
			intents = append(intents, Intent{seen(m.base), seen(m.intent)})
		}
	}
	return intents
}

// Settle takes a part's marks away, if it has any, and makes its changes if its request is committed.
//
// The keys get the versions of earlier writes, so a read need not wait for this one to commit. That is safe, since the
// request's fate is final: were this write lost, the marks would be settled in the same way again.
func (ps Parts) Settle(id []byte, committed bool) {
	ps.SetUrgency(Settling)
	part, exists := ps.Load(hiddenName(partForm, id))
	if !exists {
		return
	}
	ps.Change(Entry{Key: part.Key})
	placed := ps.announce(part.Key, committed)
	keys := keysOfPart(part)
	marked := slices.Grow(make([]Entry, 0, usualKeys), len(keys))[:len(keys)]
	for i, key := range keys {
		marked[i], _ = ps.Load(key)
		// Pools must be out of their marks before any claim is counted.
		if m := readMark(marked[i]); m.base.isPool() {
			ps.Change(m.base)
		}
	}
	var replacingPools []Entry
	for _, old := range marked {
		m := readMark(old)
		e, applies := m.base, committed && m.isWritten()
		if m.guards--; m.guards > 0 {
			ps.Change(m.entry(ps.Basis().Next))
			continue
		}
		if applies {
			e = m.intent
			ps.Pools().noteTake(m, placed && m.takesAt(part.Version))
		}
		if ps.endedWhileMarked(e) {
			e = Entry{Key: e.Key}
		}
		ps.Pools().recount(old, e)
		if !m.base.isPool() {
			ps.Change(e)
		} else if !e.isPool() {
			replacingPools = append(replacingPools, e)
		}
	}
	for _, e := range replacingPools {
		ps.Change(e)
	}
}

// endedWhileMarked never needs the time of day, since settling must work without.
func (ps Parts) endedWhileMarked(e Entry) bool {
	return e.Expiry != 0 && (e.Expiry.IsDuration() || ps.Basis().Horizon.Ends(e)) && ps.Ended(e)
}

// PartNote returns the note of a part's entry, or false for any other entry.
func (e *Entry) PartNote() ([]byte, bool) {
	r := e.fields()
	return r.Bytes(), e.form() == partForm
}

// IsUnsettled reports whether the entry is a part or a commit. Its leader must see to it if it stays for long.
func (e *Entry) IsUnsettled() bool { return e.form() == partForm || e.form() == commitForm }
