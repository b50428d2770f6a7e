package participant

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file answers the steps of a basket.Coordinator that have no clauses.

// Open returns a ticket for a new attempt, or the request's result if it has one.
func Open(tx *kv.Txn, request []byte, d *basket.Decision) basket.Ruling {
	if saved, found := savedResult(tx, request, d); found {
		return saved
	}
	if mayBeResent(tx, d.Keep) {
		return basket.Ruling{Standing: basket.Outdated, Result: basket.Result{Error: replyLost}}
	}
	decisions := marks.DecisionsOf(tx)
	t := decisions.Ticket()
	return basket.Ruling{Standing: basket.Begun, Generation: t.Generation, Epoch: t.Epoch, Until: int64(t.Until), Now: int64(decisions.Elapsed()),
		Result: basket.Result{Failed: basket.TakesReservations}}
}

func ticketOf(a basket.Attempt) marks.Ticket {
	return marks.Ticket{Generation: a.Generation, Epoch: a.Epoch, Until: elapsed.Time(a.Until)}
}

// redeem takes an attempt's reservation away, and reports whether it had one.
func redeem(tx *kv.Txn, a basket.Attempt) bool {
	return marks.PartsOf(tx).Redeem(basket.Part{Attempt: a, PartID: basket.PartID{Number: basket.Reservation}}.Name())
}

// Decide stores a decision and its reply, unless the attempt is aborted or the request has a reply already.
// It may be repeated. An attempt that it has once turned down never commits.
func Decide(tx *kv.Txn, request []byte, d *basket.Decision) basket.Ruling {
	decisions, commits := marks.DecisionsOf(tx), len(d.Places) > 0
	fate, _ := decisions.Fate(d.ID[:], ticketOf(d.Attempt))
	if fate == marks.Committed {
		return basket.Ruling{Standing: basket.Accepted}
	}
	if commits && fate == marks.Lost {
		return basket.Ruling{Standing: basket.Lost}
	}
	reserved := redeem(tx, d.Attempt) && !commits
	if saved, found := savedResult(tx, request, d); found {
		if commits && fate == marks.Open {
			decisions.Abort(d.ID[:], ticketOf(d.Attempt))
		}
		return saved
	}
	if fate == marks.Aborted && !reserved {
		return basket.Ruling{Standing: basket.Aborted}
	}
	if commits {
		if int64(decisions.Elapsed()) >= d.By {
			decisions.Abort(d.ID[:], ticketOf(d.Attempt))
			return basket.Ruling{Standing: basket.Aborted}
		}
		var note [128]byte
		decisions.Commit(d.ID[:], d.Commit.Append(note[:0]))
	}
	if tx.ChargeTo(d.Caller); d.Closes {
		tx.Urge(kv.Closing)
	}
	saveResult(tx, request, d)
	return basket.Ruling{Standing: basket.Accepted}
}

// Forget deletes a commit.
func Forget(tx *kv.Txn, _ []byte, d *basket.Decision) basket.Ruling {
	marks.DecisionsOf(tx).Forget(d.ID[:])
	return basket.Ruling{Standing: basket.Accepted}
}

// Settle takes a part's marks away. It applies the other parts of a commit in the same write, if they are in this
// ensemble, so that whoever reads or watches the whole of that sees no half of the request. Only huge ones are left.
func Settle(tx *kv.Txn, p basket.Part, committed bool) {
	parts, own := marks.PartsOf(tx), p.Number
	if p.Turn > 0 && !committed {
		turn := tx.TurnOf(p.Request(), p.Slot, 0)
		if turn.NeedPart(p.Name()); turn.HasOnlyAge(p.Age) {
			turn.Stay()
		}
	}
	parts.Settle(p.Name(), committed)
	for _, p.Number = range p.With {
		if committed && p.Number != own && tx.Work()+table.MaxKeyBytes*len(tx.Changes()) < table.MaxWriteBytes {
			parts.Settle(p.Name(), true)
		}
	}
}
