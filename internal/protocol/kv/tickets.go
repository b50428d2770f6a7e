package kv

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Tickets is the attempts at requests across slots that may yet commit in one leadership. It is only in the leader's
// memory, and dropping a ticket is always safe: its attempt is then aborted. Transactions only read it.
//
// A ticket locks its request's key, which is absent, and the keys of its LockedParts. Nobody can read or write those until the
// ticket is dropped or spent, and no read can pass the write that spends it.
type Tickets struct {
	// Bytes, unless nil, counts the memory of all the node's tickets.
	Bytes *atomic.Int64
	// Last is the number of the last ticket. It must start at random, since two leaders' epochs can have the same number.
	Last uint64
	// Tell, unless nil, hears of each lock that begins, and of how it ends.
	Tell func(key string, news LockNews)

	// A coordinator has at most one ticket, and so has a key. Every ticket in locks is in byRequest too.
	byRequest map[uint64]*ticket
	locks     map[string]*ticket
	// crowded is set if the maps have had many since they were made.
	crowded bool
	// lastRefusal is the last write that has saved one.
	lastRefusal table.Seq
}

// LockNews is what has become of a lock.
type LockNews uint8

const (
	Locked LockNews = iota
	// Unlocked means that no reply is saved, or that the last write has saved one with its commit.
	Unlocked
	// Refused means that the last write has saved a refusal, which was found at some time since the lock began.
	Refused
)

// An Attempt is one of the tries that a coordinator makes, which it numbers in order.
type Attempt struct{ Request, Try uint64 }

// precedes allows for numbers that start anywhere.
func (a Attempt) precedes(later Attempt) bool { return int64(later.Try-a.Try) > 0 }

type ticket struct {
	Attempt
	number   uint64
	openedAt elapsed.Time
	// after was the last write then.
	after table.Seq
	// key is the request's, if locks is set.
	key   string
	locks bool
	// spentAt is the write that has stored its decision, or zero.
	spentAt table.Seq
	parts   []*LockedPart
	lapse
}

// TicketLife is for how many microseconds a ticket can be renewed, and its attempt may commit.
const TicketLife = 10_000_000

// Beyond mostTicketBytes, attempts must wait.
const mostTicketBytes, bytesPerTicket = 32 << 20, 200

func (t *ticket) bytes() int64 { return int64(bytesPerTicket + len(t.key)) }

// isOver reports whether it is spent, and no read can pass that write any more.
func (t *ticket) isOver(committed table.Seq) bool { return t.spentAt != 0 && t.spentAt <= committed }

// IsEmpty reports whether there are none.
func (ts *Tickets) IsEmpty() bool { return len(ts.byRequest) == 0 }

// Locks reports whether a key is locked, for one who sees the writes up to a seq. The Tickets may be nil.
func (ts *Tickets) Locks(key []byte, seen table.Seq) bool {
	if ts == nil || len(ts.locks) == 0 {
		return false
	}
	t := ts.locks[string(key)]
	return t != nil && !t.isOver(seen)
}

// Undecided yields the requests' keys whose replies may yet be saved.
func (ts *Tickets) Undecided() iter.Seq[string] {
	return func(yield func(string) bool) {
		for key, t := range ts.locks {
			if t.spentAt == 0 && t.locks && t.key == key && !yield(key) {
				return
			}
		}
	}
}

// frozen returns a copy that has only the locks of undecided attempts, or nil.
func (ts *Tickets) frozen() *Tickets {
	if ts == nil || len(ts.locks) == 0 {
		return nil
	}
	copied, undecided := &Tickets{locks: map[string]*ticket{}}, new(ticket)
	for key, t := range ts.locks {
		if t.spentAt == 0 {
			copied.locks[key] = undecided
		}
	}
	return copied
}

// ticketing is the part of a Txn's findings that Tickets.Note goes by.
type ticketing struct {
	passesLocks bool
	// passes is the one ticket whose locks are passed otherwise, or nil. RanLate is set by RunLate.
	passes  *ticket
	ranLate bool
	act     ticketAct
	attempt Attempt
	// lock is the key that a new ticket is to lock, if locks is set.
	lock  []byte
	locks bool
	// part is the one to be locked or unlocked.
	part *LockedPart
}

type ticketAct uint8

const (
	_ ticketAct = iota
	opensTicket
	keepsTicket
	dropsTicket
	locksPart
	unlocksPart
	spendsOnCommit
	spendsOnRefusal
)

// HandlesTicket reports whether the run has business with its leader's Tickets. It must then have seen the uncommitted writes too.
func (tx *ticketing) HandlesTicket() bool { return tx.act != 0 }

// Decides reports whether the run stores the decision of a request across slots.
func (tx *ticketing) Decides() bool { return tx.act == spendsOnCommit || tx.act == spendsOnRefusal }

// meetsLock blocks the transaction if a key is locked, by a ticket that it does not drop.
func (tx *Txn) meetsLock(key []byte) bool {
	if tx.basis.Closed != nil {
		tx.meetsClosure(key)
	}
	ts, seen := tx.basis.Tickets, tx.basis.Next-1
	if len(tx.basis.Replaced) > 0 {
		seen = tx.basis.Committed
	}
	if tx.passesLocks || !ts.Locks(key, seen) {
		return false
	}
	// The mark of a reply keeps others out by itself, and whoever settles that must get at it.
	stored, _ := tx.basis.get(key, 0)
	if t := ts.locks[string(key)]; t == tx.passes || tx.act == dropsTicket && t.Attempt == tx.attempt || stored.IsMark() {
		return false
	}
	tx.block(key, writing)
	return true
}

// Home is the view that one attempt has of the Tickets. What it asks for happens only once the run is accepted.
type Home struct{ *Txn }

// HomeOf says whose the transaction is. It then passes every lock, and drops the attempt's ticket unless told otherwise.
func (tx *Txn) HomeOf(a Attempt) Home {
	tx.ticketing = ticketing{passesLocks: true, act: dropsTicket, attempt: a}
	return Home{tx}
}

// revokeTicket aborts the attempt that has locked a key, if there is one, and lets the transaction use that key. It does
// so for only one key, and any other lock blocks it.
func (tx *Txn) revokeTicket(key []byte) {
	if d := tx.draft; d != nil {
		d.revokes = append(d.revokes, len(d.reads))
		d.fetch(key)
	} else if ts := tx.basis.Tickets; !tx.HandlesTicket() && ts.Locks(key, tx.basis.Committed) {
		tx.ticketing = ticketing{act: dropsTicket, attempt: ts.locks[string(key)].Attempt}
	}
}

// Open returns the number of the attempt's ticket, which replaces that of any earlier try. If it is to lock a key, the
// transaction must have found that absent. There is none while anybody else has the key or waits for it.
func (h Home) Open(key []byte, locks bool) (number uint64, opened bool) {
	ts := h.basis.Tickets
	own := ts.byRequest[h.attempt.Request]
	if locks && h.IsWatched(key) {
		// A subscriber gets a refusal after the writes that were under way before its ticket. So no read may pass those once it has that.
		h.depends = h.basis.Next - 1
	}
	switch {
	case own != nil && own.Attempt == h.attempt && own.spentAt == 0:
		h.act = keepsTicket
		return own.number, true
	case own != nil && (own.spentAt != 0 || !own.precedes(h.attempt)):
		return 0, false
	case locks && (ts.Locks(key, h.basis.Committed) && ts.locks[string(key)] != own || h.basis.Queue.lineAt(key) != nil):
		return 0, false
	case ts.Bytes != nil && ts.Bytes.Load() >= mostTicketBytes:
		return 0, false
	case h.Pass.OnlyReads:
		return 0, true // It gets a number of no ticket, and is refused at its first write.
	}
	h.act, h.lock, h.locks = opensTicket, key, locks
	return ts.Last + 1, true
}

// Generation returns the ensemble's.
func (h Home) Generation() uint32 { return h.basis.Generation }

// IsWatched is Audience.Watches.
func (h Home) IsWatched(key []byte) bool {
	return h.basis.Audience != nil && h.basis.Audience.Watches(key)
}

// Elapsed reads the clock that tickets go by.
func (h Home) Elapsed() elapsed.Time { return h.basis.Now.Elapsed }

// Keep says that the attempt's coordinator still runs.
func (h Home) Keep() { h.act = keepsTicket }

// Holds reports whether the attempt still has the ticket of that number, and returns when it got that.
func (h Home) Holds(number uint64) (openedAt elapsed.Time, held bool) {
	t := h.basis.Tickets.ticketOf(h.attempt)
	if t == nil || t.number != number {
		return 0, false
	}
	return t.openedAt, true
}

// OverlapsRefusal is for an attempt that Holds its ticket. It reports whether another's refusal has been saved since just before it got that.
func (h Home) OverlapsRefusal() bool {
	ts := h.basis.Tickets
	return ts.lastRefusal != 0 && ts.lastRefusal >= ts.byRequest[h.attempt.Request].after
}

// Spend is for the write that stores the decision of an attempt which Holds its ticket.
func (h Home) Spend(commits bool) {
	if h.act = spendsOnRefusal; commits {
		h.act = spendsOnCommit
	}
}

// Note follows a run that HandlesTicket, once its write has started, if it has one. It reports whether
// a part's keys have been unlocked.
func (ts *Tickets) Note(tx *Txn) (unlocked bool) {
	t, last := ts.byRequest[tx.attempt.Request], tx.basis.Next-1
	unlocked = t != nil && len(t.parts) > 0 && tx.act != keepsTicket && tx.act != locksPart
	if tx.act >= spendsOnCommit && len(tx.changes) == 0 {
		tx.act = dropsTicket // Its write has been discarded.
	}
	switch tx.act {
	case opensTicket:
		ts.drop(t)
		ts.open(tx)
	case keepsTicket:
		if t != nil && tx.basis.Now.Elapsed-t.openedAt < TicketLife {
			t.renew(last)
		}
	case dropsTicket:
		if t != nil && t.spentAt == 0 && !tx.attempt.precedes(t.Attempt) {
			ts.drop(t)
		}
	case locksPart:
		ts.lockPart(t, tx.part)
	case unlocksPart:
		ts.unlockPart(t, tx.part)
	case spendsOnCommit, spendsOnRefusal:
		invariant.Check(t != nil && t.Attempt == tx.attempt && t.spentAt == 0, "a decision is stored only with its ticket")
		if t.spentAt = tx.basis.Next; tx.act == spendsOnCommit {
			ts.tell(t, Unlocked)
		} else {
			ts.lastRefusal = t.spentAt
			ts.tell(t, Refused)
		}
	}
	return unlocked
}

func (ts *Tickets) tell(t *ticket, news LockNews) {
	if t.locks && ts.Tell != nil {
		ts.Tell(t.key, news)
	}
}

func (ts *Tickets) open(tx *Txn) {
	if ts.byRequest == nil {
		ts.byRequest, ts.locks = map[uint64]*ticket{}, map[string]*ticket{}
	}
	ts.Last++
	t := &ticket{Attempt: tx.attempt, number: ts.Last, openedAt: tx.basis.Now.Elapsed, after: tx.basis.Next - 1, locks: tx.locks}
	t.renew(t.after)
	if ts.byRequest[t.Request] = t; t.locks {
		t.key = string(tx.lock)
		earlier := ts.locks[t.key]
		invariant.Check(earlier == nil || earlier.isOver(tx.basis.Committed), "a key has one ticket at a time")
		ts.drop(earlier)
		ts.locks[t.key] = t
	}
	ts.tell(t, Locked)
	ts.count(t.bytes())
}

// drop may be given nil.
func (ts *Tickets) drop(t *ticket) {
	if t == nil {
		return
	}
	for len(t.parts) > 0 {
		ts.unlockPart(t, t.parts[0])
	}
	ts.count(-t.bytes())
	if delete(ts.byRequest, t.Request); t.locks && ts.locks[t.key] == t {
		delete(ts.locks, t.key)
	}
	if t.spentAt == 0 {
		ts.tell(t, Unlocked)
	}
}

func (ts *Tickets) count(bytes int64) {
	if ts.Bytes != nil {
		ts.Bytes.Add(bytes)
	}
}

// Review drops the tickets that are over, and those whose coordinators have not been heard from for so long.
func (ts *Tickets) Review(now mono.Time, patience time.Duration, committed table.Seq) {
	had := len(ts.byRequest)
	for _, t := range ts.byRequest {
		if t.isOver(committed) || t.spentAt == 0 && t.hasLapsed(now, patience, committed) {
			ts.drop(t)
		}
	}
	const few = 8
	if ts.crowded = ts.crowded || had > few; ts.crowded && ts.IsEmpty() {
		ts.byRequest, ts.locks, ts.crowded = nil, nil, false // A map never shrinks.
	}
}

// Dismiss drops them all, when the leadership has ended.
func (ts *Tickets) Dismiss() {
	for _, t := range ts.byRequest {
		ts.drop(t)
	}
}
