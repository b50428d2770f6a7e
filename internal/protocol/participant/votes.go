package participant

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
)

// This file answers the steps of a basket.Coordinator that have clauses. None waits for marks: replies come in order, so
// that could hold up the very step that would take those away. A request waits by asking again, with a place in the kv.Queue.

// ballot is one such step.
type ballot struct {
	kv.Turn
	part    *basket.Part
	errand  basket.Errand
	clauses []basket.Clause
	// toldNeeds is set once the Turn has those of the clauses.
	toldNeeds bool
	// isOldest is set if its coordinator is of release 0.3, and may have the place that it asks for.
	isOldest bool
}

func newBallot(tx *kv.Txn, p *basket.Part, clauses []basket.Clause) ballot {
	errand, rank := p.Errand()
	return ballot{Turn: tx.TurnOf(p.Request(), p.Slot, rank), part: p, errand: errand, clauses: clauses}
}

// Check votes as Prepare would, as far as that can be told without marking anything. It is Busy only for marks, though.
func Check(tx *kv.Txn, p basket.Part, clauses []basket.Clause) basket.Vote {
	b, before := newBallot(tx, &p, clauses), tx.Save()
	switch b.errand {
	case basket.Renew:
		return basket.Vote{Busy: b.Renew(p.Name())}
	case basket.Leave:
		b.Leave()
		return basket.Vote{}
	}
	result := rehearse(tx, p.Terms, clauses)
	if result.Applied() && b.errand != basket.NoErrand {
		marks.PartsOf(tx).TryMark(before, p.Name(), keysOf(nil, clauses))
	}
	if tx.RollBack(before); !result.Applied() && !tx.Blocked() {
		return basket.Vote{Result: basket.Result{Failed: result.Failed, Error: result.Error}}
	}
	vote := b.wait(basket.Vote{Busy: tx.Blocked()})
	b.ShowNothing()
	return vote
}

// Prepare marks the keys of some clauses, if they would all apply, and it is the request's turn.
func Prepare(tx *kv.Txn, p basket.Part, clauses []basket.Clause) basket.Vote {
	b, before := newBallot(tx, &p, clauses), tx.Save()
	try := rehearse
	if p.Number == basket.Reservation {
		try = reserve
	}
	vote := fitted(basket.Vote{Result: try(tx, p.Terms, clauses)}, p.Room)
	passes := vote.Applied() && !vote.Busy && !tx.Blocked()
	isBehind := passes && b.position().Ahead > 0
	if passes && !isBehind {
		var note [64]byte
		stored, keys := basket.Part{Attempt: p.Attempt, PartID: p.PartID}, keysOf(make([][]byte, 0, 16), clauses)
		vote.Lasts = marks.PartsOf(tx).Mark(before, p.Name(), stored.AppendNote(note[:0]), keys, p.Age.Microseconds())
		if !tx.Blocked() && (marks.PartsOf(tx)).WritesWatched(keys) {
			vote.AskForPlace(b.SyncTime())
		}
	}
	switch {
	case isBehind || tx.Blocked():
		vote = b.wait(basket.Vote{Busy: true, Size: vote.Size})
	case vote.Busy:
		vote = basket.Vote{Busy: true, Size: vote.Size}
	default:
		vote.Closes = tx.Urgency() == kv.Closing
		for i := 0; i < len(tx.Changes()) && p.Insists; i++ {
			vote.Size += len(tx.Changes()[i].Value)
		}
		return vote
	}
	b.ShowNothing()
	return vote
}

// Look reads the keys of some clauses, with their stamps.
func Look(tx *kv.Txn, p basket.Part, clauses []basket.Clause) (v basket.Vote) {
	b := newBallot(tx, &p, clauses)
	for i := range clauses {
		v.Stamps = codec.AppendFixed(v.Stamps, tx.ValueStamp(clauses[i].Key))
		v.Found = append(v.Found, find(tx, &clauses[i]))
	}
	if p.Insists && b.errand == basket.NoErrand { // So asks a coordinator of release 0.3.
		b.StayBriefly()
	}
	for i := 0; i < len(clauses) && (p.Insists || b.hasCompany()); i++ {
		b.NeedStill(clauses[i].Key)
	}
	b.toldNeeds = true
	if v = b.wait(fitted(v, p.Room)); tx.Blocked() {
		v.Busy, v.Stamps, v.Found = true, nil, nil
		b.ShowNothing()
	}
	return v
}

// hasCompany is false for nearly every step, which then has nothing to do with the queue.
func (b *ballot) hasCompany() bool {
	return !b.IsAlone() || b.Blocked() || b.errand != basket.NoErrand
}

func (b *ballot) position() (at basket.Position) {
	if !b.hasCompany() {
		return at
	}
	if !b.toldNeeds {
		for i := range b.clauses {
			b.NeedMark(b.clauses[i].Key, b.clauses[i].Verb.Writes(), b.clauses[i].Pool)
		}
		b.toldNeeds = true
		b.isOldest = b.errand == basket.NoErrand && b.HasOnlyAge(b.part.Age) && b.part.Turn > 0
	}
	at.Ahead, at.LastRank, at.Stalled = b.Standing()
	at.SyncTime = b.SyncTime()
	return at
}

// wait completes a vote that has marked nothing, and gives the request a place if it wants one.
func (b *ballot) wait(v basket.Vote) basket.Vote {
	if v.SetPosition(b.position()); b.errand == basket.Stay || b.isOldest && v.Busy {
		b.Stay()
	}
	return v
}

// rehearse is run for a caller that will roll the changes back.
func rehearse(tx *kv.Txn, terms basket.Terms, clauses []basket.Clause) basket.Result {
	if len(clauses) == 1 {
		kv.Pools{Txn: tx}.SkipSums()
	}
	before := tx.Save()
	result := run(tx, terms, clauses)
	if at := deleteOfOwnClaim(clauses); at > 0 && (result.Applied() || result.Failed > at) {
		tx.RollBack(before)
		return basket.Result{Failed: at, Error: errOwnClaim}
	}
	return result
}

// Only a claim's mark keeps its amount free until the decision, and such a request would leave none.
const errOwnClaim = "a request across slots cannot delete a claim that it takes; give the claim a short PX, or delete it afterwards"

// deleteOfOwnClaim returns the first clause, from 1, that deletes what an earlier one takes, or zero.
func deleteOfOwnClaim(clauses []basket.Clause) int {
	taken := map[string]bool{}
	for i := range clauses {
		switch c := &clauses[i]; {
		case c.Verb == basket.Delete && taken[string(c.Key)]:
			return i + 1
		case c.Verb == basket.Take && i+1 < len(clauses):
			taken[string(c.Key)] = true
		}
	}
	return 0
}

// reserve is rehearse for a reservation, which is one DEL of a key that must be absent.
func reserve(tx *kv.Txn, _ basket.Terms, clauses []basket.Clause) basket.Result {
	if _, present := tx.Get(clauses[0].Key); present || len(clauses) > 1 || clauses[0].Verb != basket.Delete {
		return basket.Result{Failed: 1}
	}
	marks.PartsOf(tx).Reserve(clauses[0].Key)
	return basket.Result{}
}

func keysOf(keys [][]byte, clauses []basket.Clause) [][]byte {
	for i := range clauses {
		keys = append(keys, clauses[i].Key)
	}
	return keys
}

func fitted(v basket.Vote, room int) basket.Vote {
	if v.Size = v.FoundBytes(); v.Size > room {
		v.Busy, v.Found = true, nil
	}
	return v
}
