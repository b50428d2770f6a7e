package marks

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Decisions is a transaction's view of the fates of attempts at requests that span slots.
//
// An attempt begins with a Ticket, which costs no write. A commit is stored until all its parts are settled. An abort
// is stored only until the ticket lapses, since after that the attempt cannot commit anyway.
type Decisions struct{ kv.Raw }

// DecisionsOf returns that view.
func DecisionsOf(tx *kv.Txn) Decisions { return Decisions{kv.Raw{Txn: tx}} }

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
	return Ticket{d.Basis().Generation, d.Basis().Epoch, d.Pools().Present() + ticketLife}
}

// Elapsed reads the clock that tickets go by.
func (d Decisions) Elapsed() elapsed.Time { return d.Basis().Now.Elapsed }

// Fate returns that of an attempt, and the note of its commit.
func (d Decisions) Fate(id []byte, t Ticket) (_ Fate, note []byte) {
	switch e, stored := d.Load(table.HiddenName(table.CommitForm, id)); {
	case !stored && t.Generation < d.Basis().Generation, e.IsDoubtfulCommit(d.Basis().Generation):
		return Lost, nil
	case e.Form() == table.CommitForm:
		return Committed, e.Value[1:]
	case stored || t.Epoch != d.Basis().Epoch || d.Ended(table.Entry{Expiry: t.timer()}):
		return Aborted, nil
	}
	return Open, nil
}

func (t Ticket) timer() table.Timer { return table.Duration(t.Until).Unreserved() }

// Commit stores the commit of an Open attempt, or changes its note.
func (d Decisions) Commit(id, note []byte) {
	d.Change(table.Entry{Key: table.HiddenName(table.CommitForm, id), Value: append([]byte{byte(table.CommitForm)}, note...), Version: d.Basis().Next, Kind: table.Marked})
}

// Abort keeps an Open attempt from committing.
func (d Decisions) Abort(id []byte, t Ticket) {
	t.Until = min(t.Until, d.Ticket().Until+ticketLife) // Only a forged ticket lasts longer.
	d.abortUntil(id, t)
}

// Dismiss makes a Lost attempt Aborted for 30 days, so that parts whose ensembles are down hear the same as the others.
func (d Decisions) Dismiss(id []byte) {
	const month elapsed.Time = 30 * 24 * 3600 * 1_000_000
	d.abortUntil(id, Ticket{Until: d.Pools().Present() + month})
}

func (d Decisions) abortUntil(id []byte, t Ticket) {
	d.SetUrgency(kv.Settling)
	d.Change(table.Entry{Key: table.HiddenName(table.CommitForm, id), Value: []byte{byte(table.AbortForm)}, Version: d.Basis().Next, Expiry: t.timer(), Kind: table.Saved})
}

// Forget deletes the commit of an attempt, all of whose parts must be settled.
func (d Decisions) Forget(id []byte) {
	if e, _ := d.Load(table.HiddenName(table.CommitForm, id)); e.Form() == table.CommitForm {
		d.Change(table.Entry{Key: e.Key})
	}
}

// noteClosing makes a part Closing if its intent entitles the request to room for its reply. The request's home cannot tell
// the end of a hold from another delete, so this is where a client that has spent its share is held to the former.
func (ps Parts) noteClosing(base, intent *table.Entry) {
	if table.Closes(base, intent) && (base.IsHold() || ps.Pass.Standing == room.WithinShare) {
		ps.Urge(kv.Closing)
	}
}
