package participant

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file answers the steps of a basket.Coordinator that have clauses. A check or a look may wait at its leader, with a
// place in the kv.Queue. A prepare never does, since its request may have marks elsewhere.

// ballot is one such step.
type ballot struct {
	kv.Turn
	queuing basket.Queuing
	mayWait time.Duration
	clauses []basket.Clause
	// toldNeeds is set once the Turn has those of the clauses.
	toldNeeds bool
}

func newBallot(tx *kv.Txn, p *basket.Ballot, clauses []basket.Clause) ballot {
	turn := tx.TurnOf(p.Request(), p.Slot, p.Rank)
	turn.Began(p.Waited + p.Age)
	return ballot{Turn: turn, queuing: p.Queuing, mayWait: p.Wait, clauses: clauses}
}

// Check votes as Prepare would, as far as that can be told without marking anything. It is Busy only for marks and locks, though.
func Check(tx *kv.Txn, p basket.Ballot, clauses []basket.Clause) basket.Vote {
	b, before := newBallot(tx, &p, clauses), tx.Save()
	result := rehearse(tx, p.Terms, clauses)
	if result.Applied() && b.queuing != basket.Unhindered {
		marks.PartsOf(tx).TryMark(before, p.Name(), keysOf(nil, clauses))
	}
	if tx.RollBack(before); !result.Applied() && !tx.Blocked() {
		return basket.Vote{Result: basket.Result{Failed: result.Failed, Error: result.Error, Left: result.Left, NeedsClaims: result.NeedsClaims}}
	}
	vote := b.wait(basket.Vote{Busy: tx.Blocked(), Result: basket.Result{Left: result.Left}})
	b.await(vote.Turn)
	b.ShowNothing()
	return vote
}

// Prepare marks or locks the keys of some clauses, if they would all apply, and it is the request's turn.
func Prepare(tx *kv.Txn, p basket.Ballot, clauses []basket.Clause) basket.Vote {
	b, parts, before := newBallot(tx, &p, clauses), marks.PartsOf(tx), tx.Save()
	own := ownTerms(tx, p.Terms, clauses)
	vote := basket.Vote{Result: rehearse(tx, own, clauses), Conditional: own.Conditional}
	if !vote.Applied() && own != p.Terms {
		vote.IfBlind, vote.Result = vote.Result, rehearse(tx, p.Terms, clauses)
	}
	passes := vote.Applied() && !tx.Blocked()
	hasReply := p.Saving.Keep > 0
	isBehind := passes && (b.turn().Ahead > 0 || hasReply && !draftReply(tx, &p))
	if passes && !isBehind {
		var note [64]byte
		part := marks.Proposal{ID: p.Name(), Note: noteOf(&p, parts.Basis()).Append(note[:0]),
			Keys: keysOf(make([][]byte, 0, 16), clauses), Age: p.Age.Microseconds()}
		if hasReply {
			part.Keys = append(part.Keys, p.RequestKey)
		}
		if p.Credit == 0 {
			part.Lockable = &p.Part
		}
		vote.Lasts, vote.Locked = parts.Mark(before, part)
	}
	if isBehind || tx.Blocked() {
		vote = b.wait(basket.Vote{Busy: true})
		b.ShowNothing()
		return vote
	}
	vote.Closes, vote.Watched = tx.Urgency() == kv.Closing, len(vote.Versions) > 0 && isWatched(parts.Basis(), clauses)
	if audience := parts.Basis().Audience; hasReply && audience != nil && !vote.Watched {
		vote.Watched = audience.Watches(p.RequestKey) || isWatched(parts.Basis(), clauses)
	}
	vote.EndsClaim = passes && endsClaim(parts.Basis(), clauses)
	for i := range tx.Changes() {
		vote.Copied += len(tx.Changes()[i].Value)
	}
	if vote.Effect = tx.NotedEffect(); parts.Basis().InUse < compat.V4 {
		vote.Effect = vote.Effect.BeforeV4()
	}
	if p.Terms.Conditional {
		tx.NoteEffect(table.EndsAHold) // It may, in another slot.
	}
	vote.Spare = int64(tx.SettleUp(p.Credit))
	// Without a position, the writes from here to the apply make one message. Such messages end unless their spans overlap.
	vote.Watched = vote.Watched && (parts.Basis().Audience.InDoubt() || parts.Basis().InUse < compat.V4)
	if p.HasLate && vote.Watched { // A position would cost such a request its late part, so spans may overlap for a while.
		vote.Watched = parts.Basis().Audience.IsChained(parts.Basis().Now)
	}
	return vote
}

func noteOf(p *basket.Ballot, b *kv.Basis) basket.PartNote {
	note := basket.PartNote{Part: p.Part, Slots: p.Slots}
	if b.Keys.Records().Feeds > 0 && len(p.RequestKey) <= table.MaxKeyBytes {
		note.RequestKey = p.RequestKey
	}
	return note
}

func endsClaim(b *kv.Basis, clauses []basket.Clause) bool {
	for i := range clauses {
		if c := &clauses[i]; c.Verb == basket.Delete {
			if stored, _ := b.Keys.Get(c.Key); table.ReadClaim(stored.Unmarked()).Amount != 0 {
				return true
			}
		}
	}
	return false
}

// isWatched reports whether a subscriber may follow any key of some clauses, or the pool of one.
func isWatched(b *kv.Basis, clauses []basket.Clause) bool {
	for i := 0; i < len(clauses) && b.Audience != nil; i++ {
		c := &clauses[i]
		if b.Audience.Watches(c.Key) || c.Verb == basket.Take && b.Audience.Watches(c.Pool) {
			return true
		}
		stored, _ := b.Keys.Get(c.Key)
		if claim := table.ReadClaim(stored.Unmarked()); claim.Amount != 0 && b.Audience.Watches(claim.Pool) {
			return true
		}
	}
	return false
}

// Look reads the keys of some clauses, with their stamps.
func Look(tx *kv.Txn, p basket.Ballot, clauses []basket.Clause) (v basket.Vote) {
	b := newBallot(tx, &p, clauses)
	for i := range clauses {
		v.Stamps = codec.AppendFixed(v.Stamps, tx.ValueStamp(clauses[i].Key))
		v.Found = append(v.Found, find(tx, &clauses[i]))
	}
	for i := 0; i < len(clauses) && b.hasCompany(); i++ {
		b.NeedStill(clauses[i].Key)
	}
	b.toldNeeds = true
	if v.Size = v.FoundBytes(); v.Size > p.Room {
		v.Busy, v.Found = true, nil
	}
	if v = b.wait(v); tx.Blocked() {
		v.Busy, v.Stamps, v.Found = true, nil, nil
		b.await(v.Turn)
		b.ShowNothing()
	}
	return v
}

// hasCompany is false for nearly every step, which then has nothing to do with the queue.
func (b *ballot) hasCompany() bool {
	return !b.IsAlone() || b.Blocked() || b.queuing != basket.Unhindered
}

func (b *ballot) turn() (at basket.Turn) {
	if !b.hasCompany() {
		return at
	}
	for i := 0; i < len(b.clauses) && !b.toldNeeds; i++ {
		b.NeedMark(&b.clauses[i])
	}
	b.toldNeeds = true
	at.Ahead, at.LastRank, at.Stalled = b.Standing()
	return at
}

// wait completes a vote that has marked nothing, and gives the request a place if it wants one.
func (b *ballot) wait(v basket.Vote) basket.Vote {
	if v.Turn = b.turn(); b.queuing == basket.Stay {
		b.Stay()
	}
	return v
}

// await follows wait, and has the leader keep a step that is held up.
func (b *ballot) await(at basket.Turn) {
	if b.queuing == basket.Stay && !at.Stalled && (b.Blocked() || at.Ahead > 0) {
		b.Await(b.mayWait)
	}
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

func keysOf(keys [][]byte, clauses []basket.Clause) [][]byte {
	for i := range clauses {
		keys = append(keys, clauses[i].Key)
	}
	return keys
}
