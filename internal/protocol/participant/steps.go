package participant

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// This file answers the steps of a basket.Coordinator.

// Open returns a ticket for a new attempt, or the request's result if it has one.
func Open(tx *kv.Txn, request []byte, d *basket.Decision) basket.Ruling {
	if saved, found := savedResult(tx, request, d); found {
		return saved
	}
	decisions := kv.Decisions{Txn: tx}
	t := decisions.Ticket()
	return basket.Ruling{Standing: basket.Begun, Generation: t.Generation, Epoch: t.Epoch, Until: int64(t.Until), Now: int64(decisions.Elapsed()),
		Result: basket.Result{Failed: basket.TakesReservations}}
}

func ticketOf(a basket.Attempt) kv.Ticket {
	return kv.Ticket{Generation: a.Generation, Epoch: a.Epoch, Until: elapsed.Time(a.Until)}
}

// rehearse is run for a caller that will roll the changes back.
func rehearse(tx *kv.Txn, clauses []basket.Clause) basket.Result {
	if len(clauses) == 1 {
		kv.Pools{Txn: tx}.SkipSums()
	}
	return run(tx, clauses)
}

// Check votes as Prepare would, as far as that can be told without marking anything.
func Check(tx *kv.Txn, p basket.Part, clauses []basket.Clause) basket.Vote {
	before, turns := tx.Save(), turnsOf(tx, p)
	result := rehearse(tx, clauses)
	if tx.RollBack(before); tx.Blocked() {
		tx.Unblock()
		return basket.Vote{Busy: true, Next: p.Turn > 0 && queueAt(tx.Obstacle(), turns, p, clauses)}
	}
	for i := 0; i < len(clauses) && p.Turn > 0; i++ {
		turns.Leave(clauses[i].Key)
	}
	return basket.Vote{Result: basket.Result{Failed: result.Failed, Error: result.Error}}
}

// Prepare marks the keys of some clauses, if they would all apply. It never waits for other marks: replies come in
// order, so that could hold up the very step that would take those away.
func Prepare(tx *kv.Txn, p basket.Part, clauses []basket.Clause) basket.Vote {
	before, turns := tx.Save(), turnsOf(tx, p)
	for i := range clauses {
		turns.GiveWay(clauses[i].Key, clauses[i].Verb.Writes())
	}
	try := rehearse
	if p.Number == basket.Reservation {
		try = reserve
	}
	vote := fitted(basket.Vote{Result: try(tx, clauses)}, p.Room)
	if vote.Applied() && !vote.Busy && !tx.Blocked() {
		keys := make([][]byte, 0, 16)
		for i := range clauses {
			keys = append(keys, clauses[i].Key)
		}
		var note [64]byte
		vote.Lasts = kv.Parts{Txn: tx}.Mark(before, p.Name(), p.Append(note[:0]), keys)
		if !tx.Blocked() && (kv.Parts{Txn: tx}).WritesWatched(keys) {
			vote.AskForPlace()
		}
	}
	if tx.Blocked() && p.Turn > 0 {
		tx.Unblock()
		return basket.Vote{Busy: true, Next: queueAt(tx.Obstacle(), turns, p, clauses), Size: vote.Size}
	}
	for i := range clauses {
		turns.Leave(clauses[i].Key)
	}
	if vote.Busy || tx.Blocked() {
		tx.Unblock()
		return basket.Vote{Busy: true, Size: vote.Size}
	}
	vote.Closes = tx.Urgency() == kv.Closing
	return vote
}

// reserve is rehearse for a reservation, which is one DEL of a key that must be absent.
func reserve(tx *kv.Txn, clauses []basket.Clause) basket.Result {
	if _, present := tx.Get(clauses[0].Key); present || len(clauses) > 1 || clauses[0].Verb != basket.Delete {
		return basket.Result{Failed: 1}
	}
	kv.Parts{Txn: tx}.Reserve(clauses[0].Key)
	return basket.Result{}
}

// redeem takes an attempt's reservation away, and reports whether it had one.
func redeem(tx *kv.Txn, a basket.Attempt) bool {
	return kv.Parts{Txn: tx}.Redeem(basket.Part{Attempt: a, Place: basket.Place{Number: basket.Reservation}}.Name())
}

func turnsOf(tx *kv.Txn, p basket.Part) kv.Turns {
	// Without a head start, each leader would rank requests that began together by their time on the way, and they
	// would keep taking each other's turns.
	headStart := elapsed.Time(p.Request() % 32_000)
	return kv.Turns{Txn: tx, Request: p.Request(), Age: elapsed.Time(p.Age.Microseconds()) + headStart}
}

// queueAt claims the turn at a key, unless that is only the pool of a claim, which takes share.
func queueAt(key []byte, turns kv.Turns, p basket.Part, clauses []basket.Clause) (next bool) {
	named, writes := false, false
	for i := range clauses {
		if bytes.Equal(clauses[i].Key, key) {
			named, writes = true, writes || clauses[i].Verb.Writes()
		}
	}
	return !named || turns.Claim(key, writes, elapsed.Time(p.Turn.Microseconds()))
}

func fitted(v basket.Vote, room int) basket.Vote {
	for _, f := range v.Found {
		v.Size += len(f.Value)
	}
	if v.Size > room {
		v.Busy, v.Found = true, nil
	}
	return v
}

// Decide stores a decision and its reply, unless the attempt is aborted or the request has a reply already.
// It may be repeated. An attempt that it has once turned down never commits.
func Decide(tx *kv.Txn, request []byte, d *basket.Decision) basket.Ruling {
	decisions, commits := kv.Decisions{Txn: tx}, len(d.Places) > 0
	fate, _ := decisions.Fate(d.ID[:], ticketOf(d.Attempt))
	if fate == kv.Committed {
		return basket.Ruling{Standing: basket.Accepted}
	}
	if commits && fate == kv.Lost {
		return basket.Ruling{Standing: basket.Lost}
	}
	reserved := redeem(tx, d.Attempt) && !commits
	if saved, found := savedResult(tx, request, d); found {
		if commits && fate == kv.Open {
			decisions.Abort(d.ID[:], ticketOf(d.Attempt))
		}
		return saved
	}
	if fate == kv.Aborted && !reserved {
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

// Look reads the keys of some clauses, with their stamps.
func Look(tx *kv.Txn, p basket.Part, clauses []basket.Clause) (v basket.Vote) {
	for i := range clauses {
		if p.Insists {
			tx.AskForStillness(clauses[i].Key)
		}
		v.Stamps = codec.AppendFixed(v.Stamps, tx.ValueStamp(clauses[i].Key))
		v.Found = append(v.Found, find(tx, &clauses[i]))
	}
	return fitted(v, p.Room)
}

// Forget deletes a commit.
func Forget(tx *kv.Txn, _ []byte, d *basket.Decision) basket.Ruling {
	kv.Decisions{Txn: tx}.Forget(d.ID[:])
	return basket.Ruling{Standing: basket.Accepted}
}

// Settle takes a part's marks away. It applies the other parts of a commit in the same write, if they are in this
// ensemble, so that whoever reads or watches the whole of that sees no half of the request. Only huge ones are left.
func Settle(tx *kv.Txn, p basket.Part, committed bool) {
	parts, own := kv.Parts{Txn: tx}, p.Number
	if p.Turn > 0 {
		turnsOf(tx, p).ClaimPart(p.Name(), elapsed.Time(p.Turn.Microseconds()))
	}
	parts.Settle(p.Name(), committed)
	for _, p.Number = range p.With {
		if committed && p.Number != own && tx.Work()+kv.MaxKeyBytes*len(tx.Changes()) < kv.MaxWriteBytes {
			parts.Settle(p.Name(), true)
		}
	}
}
