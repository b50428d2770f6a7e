package marks

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Decisions is a transaction's view of the fates of attempts at requests that span slots.
//
// A commit is stored until all its parts are applied. An abort is not stored: the leader only drops one of its kv.Tickets.
type Decisions struct{ kv.Raw }

// DecisionsOf returns that view.
func DecisionsOf(tx *kv.Txn) Decisions { return Decisions{kv.Raw{Txn: tx}} }

// Fate is what is stored of an attempt.
type Fate uint8

const (
	// Uncommitted is also the fate of a commit that has been forgotten.
	Uncommitted Fate = iota
	Committed
	// Lost means that the ensemble's data has been given up since the ticket, so that only an operator can tell.
	Lost
)

// Fate returns that of an attempt whose ticket is of some generation, and the note of its commit.
func (d Decisions) Fate(id []byte, generation uint32) (_ Fate, note []byte) {
	switch e, stored := d.Load(table.HiddenName(table.CommitForm, id)); {
	case !stored && generation < d.Basis().Generation, e.IsDoubtfulCommit(d.Basis().Generation):
		return Lost, nil
	case e.Form() == table.CommitForm:
		return Committed, e.Value[1:]
	}
	return Uncommitted, nil
}

// Commit stores the commit of an attempt that has its ticket, or changes its note.
func (d Decisions) Commit(id, note []byte) {
	d.Change(table.Entry{Key: table.HiddenName(table.CommitForm, id), Value: append([]byte{byte(table.CommitForm)}, note...), Version: d.Basis().Next, Kind: table.Marked})
}

// Dismiss makes a Lost attempt Uncommitted for 30 days, so that parts whose ensembles are down hear the same as the others.
func (d Decisions) Dismiss(id []byte) {
	const month elapsed.Time = 30 * 24 * 3600 * 1_000_000
	d.Change(table.Entry{Key: table.HiddenName(table.CommitForm, id), Value: []byte{byte(table.AbortForm)}, Version: d.Basis().Next,
		Expiry: table.Duration(d.Pools().Present() + month).Unreserved(), Kind: table.Saved})
}

// NeedQuorum makes the transaction a write, if it is none. It is for an answer on which marks are released or a commit is forgotten. A
// quorum then confirms that this is the leader, so that no acknowledged request depends on the clocks of a lease.
func NeedQuorum(tx *kv.Txn) {
	if tx.Urge(kv.Settling); len(tx.Changes()) == 0 {
		kv.Raw{Txn: tx}.Change(table.Entry{Key: table.HiddenName(table.CommitForm, nil)})
	}
}

// Forget deletes the commit of an attempt, all of whose parts must be settled. One from an earlier generation is dismissed,
// or it would be Lost again, and its remnants would stay.
func (d Decisions) Forget(id []byte, generation uint32) {
	switch e, _ := d.Load(table.HiddenName(table.CommitForm, id)); {
	case e.Form() != table.CommitForm:
	case generation < d.Basis().Generation:
		d.Dismiss(id)
	default:
		d.Change(table.Entry{Key: e.Key})
	}
}

// Discharge is Forget, but leaves the delete to one of the leader's later writes.
func (d Decisions) Discharge(id []byte, generation uint32) {
	if generation < d.Basis().Generation {
		d.Forget(id, generation)
	} else if e, _ := d.Basis().Keys.Get(table.HiddenName(table.CommitForm, id)); e.Form() == table.CommitForm {
		d.DeleteLater(e.Key)
	}
}

// noteClosing makes a part Closing if its intent entitles the request to room for its reply. The request's home cannot tell
// the end of a hold from another delete, so this is where a client that has spent its share is held to the former.
func (ps Parts) noteClosing(base, intent *table.Entry) {
	if table.EndsHold(base, intent) || table.Closes(base, intent) && ps.Pass.Standing == room.WithinShare {
		ps.Urge(kv.Closing)
	}
}
