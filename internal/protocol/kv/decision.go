package kv

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Decisions is a transaction's view of the fates of attempts at requests that span slots.
//
// An attempt begins with a Ticket, which costs no write. A commit is stored until all its parts are settled. An abort
// is stored only until the ticket lapses, since after that the attempt cannot commit anyway.
type Decisions struct{ Raw }

// DecisionsOf returns that view.
func DecisionsOf(tx *Txn) Decisions { return Decisions{Raw{Txn: tx}} }

// A Ticket lets an attempt commit in one epoch of its ensemble, until the horizon reaches a time.
type Ticket struct {
	Generation uint32
	Epoch      uint64
	Until      elapsed.Time
}

const ticketLife elapsed.Time = 10_000_000

// Fate is what has become of an attempt.
type Fate uint8

const (
	// Open means that it may yet commit.
	Open Fate = iota
	Committed
	// Aborted is also the fate of a commit that has been forgotten, once its ticket has lapsed.
	Aborted
	// Lost means that the ensemble's data has been given up since the ticket, so that only an operator can tell.
	Lost
)

// Ticket returns a new one.
func (d Decisions) Ticket() Ticket {
	return Ticket{d.Basis().Generation, d.Basis().Epoch, d.Pools().present() + ticketLife}
}

// Elapsed reads the clock that tickets go by.
func (d Decisions) Elapsed() elapsed.Time { return d.Basis().Now.Elapsed }

// Fate returns that of an attempt, and the note of its commit.
func (d Decisions) Fate(id []byte, t Ticket) (_ Fate, note []byte) {
	switch e, stored := d.Load(hiddenName(commitForm, id)); {
	case !stored && t.Generation < d.Basis().Generation, e.IsDoubtfulCommit(d.Basis().Generation):
		return Lost, nil
	case e.form() == commitForm:
		return Committed, e.Value[1:]
	case stored || t.Epoch != d.Basis().Epoch || d.Ended(Entry{Expiry: t.timer()}):
		return Aborted, nil
	}
	return Open, nil
}

func (t Ticket) timer() Timer { return Duration(t.Until).unreserved() }

// Commit stores the commit of an Open attempt, or changes its note.
func (d Decisions) Commit(id, note []byte) {
	d.Change(Entry{Key: hiddenName(commitForm, id), Value: append([]byte{byte(commitForm)}, note...), Version: d.Basis().Next, Kind: Marked})
}

// Abort keeps an Open attempt from committing.
func (d Decisions) Abort(id []byte, t Ticket) {
	t.Until = min(t.Until, d.Ticket().Until+ticketLife) // Only a forged ticket lasts longer.
	d.abortUntil(id, t)
}

// Dismiss makes a Lost attempt Aborted for 30 days, so that parts whose ensembles are down hear the same as the others.
func (d Decisions) Dismiss(id []byte) {
	const month elapsed.Time = 30 * 24 * 3600 * 1_000_000
	d.abortUntil(id, Ticket{Until: d.Pools().present() + month})
}

func (d Decisions) abortUntil(id []byte, t Ticket) {
	d.SetUrgency(Settling)
	d.Change(Entry{Key: hiddenName(commitForm, id), Value: []byte{byte(abortForm)}, Version: d.Basis().Next, Expiry: t.timer(), Kind: Saved})
}

// Forget deletes the commit of an attempt, all of whose parts must be settled.
func (d Decisions) Forget(id []byte) {
	if e, _ := d.Load(hiddenName(commitForm, id)); e.form() == commitForm {
		d.Change(Entry{Key: e.Key})
	}
}

// CommitNote returns the note of a commit's entry, or false for any other entry.
func (e *Entry) CommitNote() ([]byte, bool) {
	r := e.fields()
	return r.Rest(), e.form() == commitForm
}

// IsDoubtfulCommit reports whether e is a commit from before the ensemble's generation. The survivor that had it may have been
// the only one, and the lost peers may have gone on to abort the attempt.
func (e *Entry) IsDoubtfulCommit(generation uint32) bool {
	return e.form() == commitForm && e.Version < FirstSeq(generation)
}

// Urgency says which part of the budget for saved replies and marks a write may use.
type Urgency uint8

const (
	Ordinary Urgency = iota
	// Closing is that of a request that confirms or releases something, in this slot or another.
	Closing
	// Restoring is that of a restore, which the budget does not bind.
	Restoring
	// Settling is that of a write that carries out a decision. No limit may refuse it.
	Settling
)

// Urge raises the urgency of the transaction's write.
func (tx *Txn) Urge(u Urgency) { tx.urgency = max(tx.urgency, u) }

// Urgency returns that of the transaction's write.
func (tx *Txn) Urgency() Urgency { return tx.urgency }

// Closes reports whether a change deletes a stored key, or takes its timer away.
func Closes(old, change *Entry) bool {
	return !old.Deletes() && (change.Deletes() || old.Expiry != 0 && change.Expiry == 0)
}

// noteClosing makes a part Closing if its intent entitles the request to room for its reply. The request's home cannot tell
// the end of a hold from another delete, so this is where a client that has spent its share is held to the former.
func (ps Parts) noteClosing(base, intent *Entry) {
	if Closes(base, intent) && (base.IsHold() || ps.Pass.Standing == room.WithinShare) {
		ps.Urge(Closing)
	}
}

// ChargeTo names the caller for whom a gateway has asked for the transaction's write.
func (tx *Txn) ChargeTo(caller uint32) { tx.caller = caller }

// Caller returns what ChargeTo was given, or zero.
func (tx *Txn) Caller() uint32 { return tx.caller }
