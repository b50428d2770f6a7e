// Package marks is one ensemble's side of requests across slots: it marks their keys, records their fates and settles them.
package marks

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Parts is a transaction's view of the parts of undecided requests. A part is the marks that one request has put on
// keys of one slot, and a hidden entry that lists them.
type Parts struct{ kv.Raw }

// PartsOf returns that view.
func PartsOf(tx *kv.Txn) Parts { return Parts{kv.Raw{Txn: tx}} }

var (
	errPartExists = errors.New("that part has been prepared already")
	errOtherPart  = errors.New("the key is not one of that part's")
)

// timeToCommit is how many microseconds a request has even if it sets a shorter timer. Each attempt starts that
// afresh, so one that is shorter than two commits would otherwise fail every time. It has twice its age besides,
// so each attempt has longer than the last took.
const timeToCommit = 100_000

// A Proposal is what a prepare knows of its part.
type Proposal struct {
	// Note is for whoever must find out the request's fate.
	ID, Note []byte
	// Keys has those of its clauses, and gets sorted.
	Keys [][]byte
	// Age is the request's, in microseconds.
	Age int64
	// Lockable names the part, unless it cannot do with locks.
	Lockable *basket.Part
}

// Mark turns the changes since a savepoint into a part. Each of the keys that has been changed gets the change as its
// intent, and each other one gets a check. If locks will do, the part gets those instead, and nothing is written.
// Mark returns for how many microseconds the request may take effect, or zero if no timer limits it.
func (ps Parts) Mark(since kv.Savepoint, p Proposal) (lasts int64, locked bool) {
	marks := ps.plan(make([]table.Mark, 0, table.UsualKeys), since, p.ID, p.Keys)
	name := table.HiddenName(table.PartForm, p.ID)
	if _, exists := ps.Load(name); exists {
		ps.Refuse(errPartExists)
	}
	if ps.Blocked() {
		return 0, false
	}
	limit := func(timer table.Timer, least int64) {
		if left := max(timer.Left(ps.Basis().Now), least); timer != 0 {
			lasts = min(cmp.Or(lasts, left), left)
		}
	}
	var effects table.Effects
	for i := range marks {
		if marks[i].IsWritten() && !marks[i].HoldsReply() {
			ps.noteClosing(&marks[i].Base, &marks[i].Intent)
			effects.Add(&marks[i].Base, &marks[i].Intent)
		}
		if !ps.SpendOnRecord(len(marks[i].Base.Value) + len(marks[i].Intent.Value)) {
			ps.Refuse(kv.ErrOverspent)
			return 0, false
		}
		limit(marks[i].Base.Expiry, 1)
		limit(ps.Pools().ReliedOn(marks[i]), 1)
		limit(marks[i].Intent.Expiry, timeToCommit+2*p.Age)
	}
	if ps.NoteEffect(effects.Sum()); p.Lockable != nil && ps.lock(*p.Lockable, marks) {
		return lasts, true
	}
	value := codec.AppendBytes(append(make([]byte, 0, 4+len(p.Note)+len(marks)*(2+len(p.Keys[0]))), byte(table.PartForm)), p.Note)
	for i := range marks {
		key := marks[i].Base.Key
		if changed := ps.Changed(key); changed != nil {
			marks[i].Base = *changed // It is the pool of one of the claims.
		}
		ps.Change(marks[i].Entry(ps.Basis().Next))
		value = codec.AppendBytes(value, key)
	}
	ps.Change(table.Entry{Key: name, Value: value, Version: ps.Basis().Next, Kind: table.Marked})
	return lasts, false
}

// TryMark blocks the transaction if Mark would. Its changes must then be dropped.
func (ps Parts) TryMark(since kv.Savepoint, id []byte, keys [][]byte) {
	ps.plan(make([]table.Mark, 0, table.UsualKeys), since, id, keys)
}

// plan rolls the changes back, and returns the marks that stand for them. It has counted those in their pools.
func (ps Parts) plan(room []table.Mark, since kv.Savepoint, id []byte, keys [][]byte) []table.Mark {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	marks := slices.Grow(room, len(keys))[:len(keys)]
	for i, key := range keys {
		// A pool's sums follow from its claims' marks.
		if changed := ps.Changed(key); changed != nil && !changed.IsPool() {
			marks[i] = table.Mark{Writer: id, Intent: *changed}
			marks[i].Retakes = ps.Retakes(key)
		}
	}
	ps.RollBack(since)
	for i, key := range keys {
		ps.join(&marks[i], key)
	}
	ps.Pools().CountMarks(marks)
	return marks
}

// join completes a new mark with what its key holds, or blocks the transaction.
func (ps Parts) join(m *table.Mark, key []byte) {
	m.Base, _ = ps.Load(key)
	if m.Base.Key = key; m.Base.IsMark() {
		others := table.ReadMark(m.Base)
		if m.Base, m.Checks, m.DecidedBy = others.Base, others.Checks, others.DecidedBy; others.IsWritten() || m.IsWritten() {
			ps.WaitToMark(key, m.IsWritten())
		}
	}
	if m.Base.IsPool() {
		// Settling a claim must be able to change its pool, so only the claim's own part may have marked that.
		ps.WaitForClaims(m.Base)
	}
	if !m.IsWritten() {
		m.Checks++
	}
	holdDate(m, ps.Basis())
}

// CheckKey refuses if a part exists, and the key is not one of its own.
func (ps Parts) CheckKey(id, key []byte) {
	e, exists := ps.Load(table.HiddenName(table.PartForm, id))
	for own := range table.KeysOfPart(e) {
		exists = exists && !bytes.Equal(own, key)
	}
	if exists {
		ps.Refuse(errOtherPart)
	}
}

// An Intent is what a part would make of one key. Either entry Deletes if clients would see none.
type Intent struct{ Old, New table.Entry }

// IntentsOf returns those of a part's entry, which must be in the table.
func IntentsOf(part table.Entry, keys *table.Table) (intents []Intent) {
	for key := range table.KeysOfPart(part) {
		seen := func(e table.Entry) table.Entry {
			if shown, present := e.Shown(); present {
				return shown
			}
			return table.Entry{Key: key}
		}
		marked, _ := keys.Get(key)
		if m := table.ReadMark(marked); m.IsWritten() {
			intents = append(intents, Intent{seen(m.Base), seen(m.Intent)})
		}
	}
	return intents
}

// Settle takes a part's marks away, if it has any, and makes its changes if its request is committed. The position,
// unless zero, is the write at which that took effect here, and becomes their version. It returns the part's note.
//
// The keys get the versions of earlier writes, so a read need not wait for this one to commit. That is safe, since the
// request's fate is final: were this write lost, the marks would be settled in the same way again.
func (ps Parts) Settle(id []byte, committed bool, position table.Seq) (note []byte, found bool) {
	ps.SetUrgency(kv.Settling)
	part, exists := ps.Load(table.HiddenName(table.PartForm, id))
	if !exists {
		return nil, false
	}
	ps.Change(table.Entry{Key: part.Key})
	b := ps.Basis()
	if position < max(part.Version, table.FirstSeq(b.Generation)) || position >= b.Next {
		position = 0 // It is from before a loss of this ensemble's data, or was never read here.
	}
	if committed {
		ps.NoteApplied(kv.AppliedPart{ID: table.HiddenID(part.Key), Position: position})
	}
	if b.Audience != nil {
		b.Audience.Settles(part.Key, committed, position)
	}
	marked := make([]table.Entry, 0, table.UsualKeys)
	for key := range table.KeysOfPart(part) {
		e, _ := ps.Load(key)
		marked = append(marked, e)
		// Pools must be out of their marks before any claim is counted.
		if m := table.ReadMark(e); m.Base.IsPool() {
			ps.Change(m.Base)
		}
	}
	var replacingPools []table.Entry
	for _, old := range marked {
		m := table.ReadMark(old)
		e, applies := m.Base, committed && m.IsWritten()
		if m.Checks--; m.Checks > 0 {
			ps.Change(m.Entry(ps.Basis().Next))
			continue
		}
		if applies {
			e = m.Intent
			ps.Pools().NoteTake(m, position)
		}
		if ps.endedWhileMarked(e) {
			e = table.Entry{Key: e.Key}
		}
		// This comes afterwards, since a later version would put a key that has ended beyond the horizon again.
		if applies && !e.Deletes() {
			e.Version = max(e.Version, position)
		}
		ps.Pools().Recount(old, e)
		if !m.Base.IsPool() {
			ps.Change(e)
		} else if !e.IsPool() {
			replacingPools = append(replacingPools, e)
		}
	}
	for _, e := range replacingPools {
		ps.Change(e)
	}
	return part.PartNote()
}

// endedWhileMarked never needs the time of day, since settling must work without.
func (ps Parts) endedWhileMarked(e table.Entry) bool {
	return e.Expiry != 0 && (e.Expiry.IsDuration() || ps.Basis().Horizon.Ends(e)) && ps.Ended(e)
}

// longestAttempt is a ticket's life, and a margin for the rates of two clocks.
const longestAttempt = kv.TicketLife + kv.TicketLife/10

// holdDate is for each request that makes a mark, or joins it.
func holdDate(m *table.Mark, b *kv.Basis) {
	if date, now := m.Due().Wall, b.Now; date != table.NoExpiry.Wall {
		m.DecidedBy = max(m.DecidedBy, now.Elapsed+min(elapsed.Time(date-now.Wall), longestAttempt))
	}
}
