package participant

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file answers the steps of a basket.Coordinator that have no clauses.

// homeOf has the transaction drop the attempt's ticket, unless it goes on to do something else with that.
func homeOf(tx *kv.Txn, a basket.Attempt) kv.Home {
	return tx.HomeOf(marks.AttemptOf(a))
}

// Open returns a ticket for a new attempt, or the request's result if it has one.
func Open(tx *kv.Txn, request []byte, o *basket.Opening) basket.Ruling {
	home := homeOf(tx, o.Attempt)
	if saved, found := savedResult(tx, request, &o.Saving); found {
		return saved
	}
	if mayBeResent(tx, o.Keep) {
		return basket.Ruling{Standing: basket.Outdated, Result: basket.Result{Error: replyLost}}
	}
	number, opened := home.Open(request, o.Keep > 0)
	if !opened {
		return basket.Ruling{Standing: basket.Deferred}
	}
	standing := basket.Begun
	if o.Late && !home.MayRunLate() {
		standing = basket.Unwilling
	}
	return basket.Ruling{Standing: standing, Generation: home.Generation(), LastLoss: kv.Replies{Txn: tx}.LastLoss(),
		Ticket: basket.Ticket{Epoch: tx.Epoch(), Number: number}}
}

// Keep renews an attempt's ticket.
func Keep(tx *kv.Txn, a basket.Attempt) { homeOf(tx, a).Keep() }

// Close drops it.
func Close(tx *kv.Txn, a basket.Attempt) { homeOf(tx, a) }

// Decide stores a decision, its reply and its locked and late parts, if the attempt still has its ticket and the request has no reply yet.
// It may be repeated. An attempt that it turns down loses its ticket, so no earlier copy can commit afterwards.
func Decide(tx *kv.Txn, request []byte, d *basket.Decision, late ...basket.Clause) basket.Ruling {
	home, decisions, commits := homeOf(tx, d.Attempt), marks.DecisionsOf(tx), d.Commits()
	switch fate, note := decisions.Fate(d.ID[:], d.Generation); {
	case fate == marks.Committed:
		return basket.Ruling{Standing: basket.Accepted, DecidedAt: basket.ReadCommitNote(note).DecidedAt}
	case commits && d.Generation < home.Generation():
		return basket.Ruling{Standing: basket.Lost}
	}
	if ruling, turnedDown := turnDown(home, request, d); turnedDown {
		if commits {
			marks.NeedQuorum(tx)
		}
		return ruling
	}
	if len(late) > 0 {
		if ruling, applied := runLate(home, request, d, late); !applied {
			return ruling
		}
	}
	home.Spend(commits)
	for _, number := range d.Locked {
		home.Apply(number)
	}
	if d.Resolve(uint64(tx.Version())); len(d.Parts) > 0 {
		if len(late) > 0 && d.Keep == 0 {
			d.Reply = d.Result.Versions
		}
		var note [128]byte
		decisions.Commit(d.ID[:], d.AppendNote(note[:0]))
	}
	tx.NoteEffect(d.Effect)
	if tx.ChargeTo(d.Caller); d.Closes {
		tx.Urge(kv.Closing)
	}
	saveResult(tx, request, &d.Saving, &d.Result)
	return basket.Ruling{Standing: basket.Accepted, DecidedAt: d.DecidedAt}
}

func turnDown(home kv.Home, request []byte, d *basket.Decision) (_ basket.Ruling, turnedDown bool) {
	if saved, found := savedResult(home.Txn, request, &d.Saving); found {
		return saved, true
	}
	openedAt, held := home.Holds(d.Ticket.Number)
	hasLostPart := func(number uint64) bool { return !home.IsIntact(number) }
	return basket.Ruling{Standing: basket.Aborted},
		!held || d.Ticket.Epoch != home.Epoch() || isTooLate(home, request, d, openedAt) || slices.ContainsFunc(d.Locked, hasLostPart)
}

// isTooLate is for a decision whose ticket was given at some time.
//
// A subscriber of a request's key gets all the writes between its ticket and its refusal in one message. So that those spans
// do not overlap for ever, none that overlaps an earlier one may cross from one period into the next.
func isTooLate(home kv.Home, request []byte, d *basket.Decision, openedAt elapsed.Time) bool {
	if d.Commits() {
		return int64(home.Elapsed()-openedAt) >= min(cmp.Or(d.Within, kv.TicketLife), kv.TicketLife)
	}
	return openedAt>>d.PeriodBits != home.Elapsed()>>d.PeriodBits && home.OverlapsRefusal() && home.IsWatched(request)
}

// Forget has a commit deleted.
func Forget(tx *kv.Txn, a basket.Attempt) { marks.DecisionsOf(tx).Discharge(a.ID[:], a.Generation) }

// Position returns the last write that has taken effect. Any later one has not been acknowledged or read yet.
func Position(tx *kv.Txn) uint64 { return uint64(marks.PartsOf(tx).Basis().Committed) }

// Renew keeps a part's marks and its place, and reports whether its prepare waits to commit.
func Renew(tx *kv.Txn, p basket.Part) (committing bool) {
	return tx.TurnOf(p.Request(), p.Slot, 0).Renew(p.Name())
}

// Leave gives up a part's place.
func Leave(tx *kv.Txn, p basket.Part) { tx.TurnOf(p.Request(), p.Slot, 0).Leave() }

// MayHaveLostItsHome reports whether data has been given up since an attempt's ticket. Its coordinator may then settle no part, since
// an operator may be judging them as they stand. They ask the home, which answers as usual if it is sound.
func MayHaveLostItsHome(tx *kv.Txn, a basket.Attempt) bool {
	return a.LastLoss < (kv.Replies{Txn: tx}).LastLoss()
}

// ReleasePart takes a part's locks or marks away, and puts back what they held.
func ReleasePart(tx *kv.Txn, p basket.Part) {
	tx.Unlock(marks.AttemptOf(p.Attempt), p.Number)
	if marks.PartsOf(tx).Settle(p.Name(), false, 0); MayHaveLostItsHome(tx, p.Attempt) {
		keepReply(tx, nil) // The late part may have survived there, so a cancel must not say that nothing has applied.
	}
}

// ApplyPart replaces a part's marks by their intents. It applies the other parts of its commit in the same write, if they are in this
// ensemble, so that whoever reads or watches the whole of that sees no half of the request. It returns how many of those it has
// left, at the end, because they are huge.
func ApplyPart(tx *kv.Txn, s basket.Settlement) (left int) {
	applied, inAll := 0, 0
	apply := func(p basket.Part) {
		if note, found := marks.PartsOf(tx).Settle(p.Name(), true, table.Seq(s.Position)); found {
			part := basket.ReadPartNote(note)
			if applied, inAll = applied+1, len(part.Slots); len(s.Reply) > 0 {
				tx.DropTicket(lockOf(part.Part))
			}
		}
	}
	apply(s.Part)
	for other := s.Part; len(s.With) > 0 && tx.Work()+table.MaxKeyBytes*len(tx.Changes()) < table.MaxWriteBytes; s.With = s.With[1:] {
		other.Number = s.With[0]
		apply(other)
	}
	if len(s.Reply) > 0 || MayHaveLostItsHome(tx, s.Attempt) {
		keepReply(tx, s.Reply)
	}
	if applied != inAll {
		var note [64]byte
		marks.RemnantsOf(tx).Leave(s.ID[:], basket.PartNote{Part: s.Part}.Append(note[:0]))
	}
	marks.NeedQuorum(tx)
	return len(s.With)
}

// DischargePart has the remnant deleted that a part has left.
func DischargePart(tx *kv.Txn, p basket.Part) { marks.RemnantsOf(tx).Discharge(p.ID[:]) }
