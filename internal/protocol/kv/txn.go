// Package kv runs transactions on an ensemble's table: on strings, pools and saved replies.
package kv

import (
	"bytes"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Basis is what a leader lends to a transaction.
type Basis struct {
	// Keys includes writes that are not committed yet.
	Keys *table.Table
	// Erasures dates the absence of keys.
	Erasures *table.Erasures
	// Uncommitted, unless nil, spares a key the wait for the deletes of others in its class of Erasures.
	Uncommitted Uncommitted
	Deletes     *Deletes
	// LastResize is at or after the last write that Resizes any pool, or zero if that is not known.
	LastResize table.Seq
	// Epoch is the number of the leader's epoch.
	Epoch uint64
	// Generation is the ensemble's. A write of an earlier one may be missing.
	Generation uint32
	// Led is for how long this leader has had its view, and so at most the generation's age. It is zero in generation zero.
	Led time.Duration
	// LastLoss is the generation in which, as far as the node knows, any ensemble last gave up data, or zero.
	LastLoss uint32
	// InUse is the cluster's version.
	InUse compat.Version
	// Settled is set if every write so far is committed.
	Settled bool
	// ErasuresSettled is set if every delete is.
	ErasuresSettled bool
	// Replaced, unless empty, is what every uncommitted write replaced, oldest first. The
	// transaction then sees the committed state, and its changes must not be applied.
	Replaced []table.Entry
	// Next is the seq that the transaction's write will get.
	Next table.Seq
	// Committed is the last seq that is.
	Committed table.Seq
	// Now is what the leader's clocks show.
	Now table.Times
	// Horizon is the one in Keys, and CommittedHorizon the last that is committed.
	Horizon, CommittedHorizon *table.Horizon
	Standstill                *Standstill
	// Queue is nil unless the keys have lately had marks.
	Queue *Queue
	// SoldOut is set if a take has lately found too few in one of the ensemble's pools.
	SoldOut bool
	// Cramped is set if the node, or a neighbour, has no room to grow.
	Cramped bool
	// Tickets may be nil if no key is locked, and the transaction handles none.
	Tickets *Tickets
	// Audience is nil unless somebody watches a prefix.
	Audience Audience
	// Closed is nil unless a prefix is closed to clients.
	Closed *Closures
}

// A detached Basis has these, which nothing changes.
var (
	noKeys     table.Table
	noErasures table.Erasures
)

// detached returns a copy that may be used without a lock. It keeps every fact, and lets go of the memory that the leader goes on changing.
func (b Basis) detached() Basis {
	b.Keys, b.Erasures = &noKeys, &noErasures
	b.Uncommitted, b.Deletes, b.Replaced, b.Standstill, b.Queue, b.Tickets, b.Audience = nil, nil, nil, nil, nil, nil, nil
	return b
}

// Uncommitted is a leader's writes that are not committed yet.
type Uncommitted interface {
	// MayHaveDeleted is true if any of them has deleted a key that had not ended, and may be for other keys too.
	MayHaveDeleted(b *Basis, key []byte) bool
}

// absentSince returns what must be committed before a key that is not stored may be shown absent.
func (b *Basis) absentSince(key []byte) table.Seq {
	erased := *b.Erasures.Of(key)
	if erased > b.Committed && b.Uncommitted != nil && !b.Uncommitted.MayHaveDeleted(b, key) {
		return b.Committed
	}
	return erased
}

func (b *Basis) get(key []byte, hash uint64) (e table.Entry, stored bool) {
	stored = b.read(key, hash, &e)
	return e, stored
}

// read is get in place, which spares copying the entry.
func (b *Basis) read(key []byte, hash uint64, into *table.Entry) bool {
	return b.Keys.Read(key, hash, b.Replaced, into)
}

// Txn collects what an Op reads and writes. It changes nothing itself: the leader applies
// its changes as one write, and shows its result once everything it read is committed.
// A Txn is reused through Begin.
type Txn struct {
	// MayPass lets the op take effect before writes that are under way. It is for a caller who
	// has no request outstanding on the same keys, and Begin leaves it alone.
	MayPass bool
	// Pass is that of the op's client, and outlasts Begin as well.
	Pass Pass
	// Hints spares hashing the keys that it has again, and outlasts Begin too. They must be from the table's Hasher.
	Hints []table.Hint

	basis   Basis
	changes []table.Entry
	findings
}

// findings is the part of a Txn that Begin zeroes.
type findings struct {
	index           map[string]int // of changes, once there are too many to search
	depends         table.Seq
	needsWall       bool
	advances        bool
	readsEverything bool
	passedMark      table.Seq
	// showedClock is set if the result may tell when the transaction began.
	showedClock bool
	// madeRecords is set once a change has been of another kind than Plain.
	madeRecords bool
	urgency     Urgency
	skipsSums   bool
	refusal     error
	overwritten []overwrite
	caller      uint32
	bytesSet    int
	work        int
	forgone     int
	// prepaid is the part of work that is for records which have not been set yet.
	prepaid int
	// workWithheld is the part of MaxWorkBytes that LimitWork has taken away.
	workWithheld int
	// isPaidFor is set if holds in other slots have reserved the room for what the write adds.
	isPaidFor bool
	effect    table.Effect
	poolNotes
	// leftover is for Raw.DeleteLater.
	leftover []byte
	// applied is for Raw.Applied, and request for Raw.NamedRequest.
	applied []AppliedPart
	request []byte
	// draftKeep is for ReplyLasts.
	draftKeep time.Duration
	// These are for ClosedBy and SetsClosures.
	closedBy     *Job
	setsClosures bool
	// draft is nil unless this is the Txn of a Draft.
	draft *Draft
	queuing
	ticketing
}

const searchLimit = 16

// Begin empties tx and points it at a leader's state.
func (tx *Txn) Begin(b Basis) {
	clear(tx.changes)
	tx.basis, tx.changes, tx.findings = b, tx.changes[:0], findings{}
}

// Get returns a key's entry, as this transaction has left it so far. A key whose time is up is
// absent. The entry's slices stay valid for ever.
func (tx *Txn) Get(key []byte) (e table.Entry, present bool) {
	if present = tx.read(key, &e); e.Kind != table.Plain {
		return tx.show(e, true)
	}
	return e, present
}

// load is Get for the entry as it is stored, and not as it is Shown.
func (tx *Txn) load(key []byte) (e table.Entry, present bool) {
	present = tx.read(key, &e)
	return e, present
}

// loadUntimed is load for a hidden entry that changes only along with another, which has been loaded. It may have ended.
func (tx *Txn) loadUntimed(name []byte) (e table.Entry) {
	if tx.draft != nil || tx.find(name) >= 0 {
		e, _ = tx.load(name)
	} else {
		tx.basis.read(name, 0, &e)
	}
	return e
}

// read is load into an entry that is zero.
func (tx *Txn) read(key []byte, e *table.Entry) (present bool) {
	if i := tx.find(key); i >= 0 {
		tx.noteVersion()
		*e = tx.changes[i]
		return !e.Deletes()
	}
	if tx.draft != nil {
		*e, present = tx.draft.fetch(key)
		return present
	}
	return tx.use(key, e, tx.basis.read(key, table.HashAmong(tx.Hints, key), e))
}

// use is the rest of read, given what the basis has for the key.
func (tx *Txn) use(key []byte, e *table.Entry, stored bool) (present bool) {
	if q := tx.basis.Queue; !q.isEmpty() {
		q.noteUse(tx, key)
	}
	if stored {
		tx.depends = max(tx.depends, e.Version)
		present = e.Expiry == 0 || tx.surelyRuns(e.Expiry) || !tx.ended(*e)
	} else if !tx.basis.Settled && !tx.basis.ErasuresSettled && len(tx.basis.Replaced) == 0 {
		tx.depends = max(tx.depends, tx.basis.absentSince(key))
	}
	if !present {
		*e = table.Entry{}
	}
	tx.meetsLock(key)
	return present
}

// surelyRuns is a quick way to know that most timers have not ended.
func (tx *Txn) surelyRuns(t table.Timer) bool {
	b := &tx.basis
	return t.IsDuration() && b.Horizon == b.CommittedHorizon && t.SurelyRuns(b.Now, b.Horizon)
}

// ended reports whether the timer of a stored key has run out. Nobody may see that before a
// horizon that says so is committed, or the next leader could show the key again.
func (tx *Txn) ended(e table.Entry) bool {
	b := &tx.basis
	switch {
	case b.CommittedHorizon.Ends(e):
	case b.Horizon.Ends(e):
		tx.depends = max(tx.depends, b.Horizon.Seq)
	case b.holdsBack(e.Expiry):
		tx.block(nil, 0)
		return false
	case b.Now.Reaches(e.Expiry.Due()):
		tx.advance()
	default:
		if tx.needsWall = tx.needsWall || !e.Expiry.IsDuration(); tx.draft != nil {
			tx.draft.running = append(tx.draft.running, e)
		}
		return false
	}
	return true
}

// advance makes the transaction's write end every key whose time is up.
func (tx *Txn) advance() {
	if tx.basis.Standstill.Holds(tx.basis.Now) {
		tx.block(nil, 0)
		return
	}
	if !tx.advances && tx.draft == nil { // A draft leaves that to ApplyTo.
		tx.change(tx.basis.Advance())
	}
	tx.advances = true
}

// stamp is ValueStamp for a key without a value, and may differ needlessly. The key's line, unless nil, leaves out checks, and the deletes of other keys.
func (tx *Txn) stamp(key []byte, l *line) table.Seq {
	if e, ok := tx.Get(key); e.Kind == table.Pooled {
		return Pools{tx}.stamp(e)
	} else if ok {
		return e.Version
	}
	// A key that has ended is deleted now, or the sweep that deletes it would change its stamp.
	const absent = 1 << 63
	if e, stored := tx.basis.get(key, table.HashAmong(tx.Hints, key)); stored && tx.find(key) < 0 {
		if e.Expiry != 0 {
			tx.change(table.Entry{Key: key})
		} else if l == nil {
			return absent | e.Version // It is a mark, which may have taken the place of such a key.
		}
	}
	if tx.find(key) >= 0 {
		return absent | tx.basis.Next
	}
	erased := *tx.basis.Erasures.Of(key)
	if l != nil {
		erased = l.made
	}
	tx.depends = max(tx.depends, erased)
	return absent | erased
}

// Set is Writer.Set on Blind terms.
func (tx *Txn) Set(key, value []byte, expiry table.Timer) { tx.On(Blind).Set(key, value, expiry) }

// Replace is Writer.Replace on Blind terms.
func (tx *Txn) Replace(key, value []byte, old table.Entry) { tx.On(Blind).Replace(key, value, old) }

// Delete is Writer.Delete on Blind terms.
func (tx *Txn) Delete(key []byte) bool { return tx.On(Blind).Delete(key) }

// Epoch returns the number of the epoch in which the op is running.
func (tx *Txn) Epoch() uint64 { return tx.basis.Epoch }

// MaxWorkBytes bounds the bytes of values that one transaction copies or searches.
const MaxWorkBytes = 16 << 20

// Spend counts bytes that are about to be copied or searched, and reports whether the transaction is
// still within its limit, which is at most MaxWorkBytes.
func (tx *Txn) Spend(bytes int) bool {
	tx.work += bytes
	if d := tx.draft; d != nil && d.Borrow != nil && !tx.Overspent() && !d.Borrow(tx.work) {
		tx.LimitWork(0)
	}
	return !tx.Overspent()
}

// ErrOverspent is the reason to give when Spend has refused.
var ErrOverspent = fmt.Errorf("one request may copy or search at most %d bytes of values; nothing was changed", MaxWorkBytes)

// SpendOnRecord is Spend for bytes that are about to be copied into a mark or a saved reply. They do not count again when it is set.
func (tx *Txn) SpendOnRecord(bytes int) bool {
	tx.prepaid += costOfRecord(bytes)
	return tx.Spend(costOfRecord(bytes))
}

// costOfRecord charges a client nothing for the small records that its request leads to.
func costOfRecord(bytes int) int {
	const smallRecord = 512
	return max(bytes-smallRecord, 0)
}

// LimitWork lowers the limit of Spend until the next Begin.
func (tx *Txn) LimitWork(bytes int) { tx.workWithheld = max(MaxWorkBytes-bytes, 0) }

// Forgo counts the bytes of a stored value that would have been set, had a condition held. The next run
// of the same op may find that it does, so this one must not make the op look cheap.
func (tx *Txn) Forgo(bytes int) { tx.forgone += bytes }

// Work returns the bytes of values that have been set or forgone, or paid for with Spend.
func (tx *Txn) Work() int { return tx.work + tx.bytesSet + tx.forgone }

// Overspent reports whether Spend has refused.
func (tx *Txn) Overspent() bool { return tx.work > MaxWorkBytes-tx.workWithheld }

// Discard drops the transaction's write, or the locks that stand for one. Its result must then show nothing that it read.
func (tx *Txn) Discard() {
	clear(tx.changes)
	tx.changes = tx.changes[:0]
	tx.index, tx.overwritten = nil, nil
	if tx.advances = false; tx.act == locksPart {
		tx.ticketing = ticketing{}
	}
}

// Version returns the version that the keys set by this transaction will have.
func (tx *Txn) Version() table.Seq {
	tx.noteVersion()
	return tx.basis.Next
}

// Now returns the time of day. Call it only when the result matters: on a node that does not
// know the time it returns zero, and the run is thrown away.
func (tx *Txn) Now() table.Wall {
	tx.needsWall, tx.showedClock = true, true
	return tx.basis.Now.Wall
}

// Changes returns the transaction's write, at most one change for each key.
func (tx *Txn) Changes() []table.Entry { return tx.changes }

// Depends returns the seq that must be committed before the result may be shown.
func (tx *Txn) Depends() table.Seq { return tx.depends }

// Advances reports whether the transaction's write advances the horizon.
func (tx *Txn) Advances() bool { return tx.advances }

// Valid reports whether the run had everything that it asked for.
func (tx *Txn) Valid() bool {
	return !tx.blocked && tx.closedBy == nil && (!tx.needsWall || tx.basis.Now.Wall != 0)
}

// ReadsEverything reports whether the run has looked at all the keys. It has then taken marked ones as they were.
func (tx *Txn) ReadsEverything() bool { return tx.readsEverything }

func (tx *Txn) find(key []byte) int {
	if tx.index != nil {
		if i, ok := tx.index[string(key)]; ok {
			return i
		}
		return -1
	}
	for i := range tx.changes {
		if bytes.Equal(tx.changes[i].Key, key) {
			return i
		}
	}
	return -1
}

func (tx *Txn) change(e table.Entry) {
	if e.Kind == table.Plain {
		tx.bytesSet += len(e.Value)
	} else {
		owed := costOfRecord(len(e.Value)) - tx.prepaid
		tx.bytesSet, tx.prepaid, tx.madeRecords = tx.bytesSet+max(owed, 0), max(-owed, 0), true
	}
	if i := tx.find(e.Key); i >= 0 {
		tx.overwritten = append(tx.overwritten, overwrite{i, tx.changes[i]})
		tx.changes[i] = e
		return
	}
	tx.changes = append(tx.changes, e)
	if tx.index == nil && len(tx.changes) > searchLimit {
		tx.index = make(map[string]int)
	}
	if tx.index != nil {
		for i := len(tx.index); i < len(tx.changes); i++ {
			tx.index[string(tx.changes[i].Key)] = i
		}
	}
}

// Audience is an ensemble's subscribers.
type Audience interface {
	// Watches is true if any of them follows a key, and may be for other keys too.
	Watches(key []byte) bool
	// InDoubt is true if any of them waits for the fate of a part or of a ticket, and may be otherwise too.
	InDoubt() bool
	// IsChained is true if parts without a position have kept one of their messages from ending for long.
	IsChained(now table.Times) bool
	// Settles is told the fate of a part, which the changes do not show if its keys have ended, and its position or zero.
	// The write may yet be dropped.
	Settles(part []byte, committed bool, position table.Seq)
}
