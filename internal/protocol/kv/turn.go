package kv

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is a transaction's side of the Queue.

// queuing is the part of a Txn's findings that Queue.Note goes by.
type queuing struct {
	// If blocked is set, obstacle is the key that block was first given.
	blocked bool
	errand  errand
	// isStep is set if the request spans slots, and step is then its order.
	isStep bool
	step   order
	// age is how long ago a step's request began, at least.
	age      elapsed.Time
	obstacle []byte
	needs    []need
	// awaits is for how long the step would rather be kept than answered.
	awaits time.Duration
	// refills is for Refills, and foundTooFew for FoundTooFew.
	refills, foundTooFew bool
	// behindAt is the first key at which another is ahead of the step.
	behindAt []byte
	// keysInLine are those that the run has used, and that others wait for.
	keysInLine [][]byte
}

// An errand is what is to become of a request's place. Without one, it has a place exactly if it is blocked.
type errand uint8

const (
	_ errand = iota
	// peeks is that of a run which only reads for a Draft, and runsAgain that of one whose Draft no longer holds.
	peeks
	runsAgain
	leaves
	renews
	stays
)

// mostNeeds bounds those that a blocked run notes. It is enough for any request across slots.
const mostNeeds = 4096

// block notes that the run cannot go on while others do something to a key, which is nil if it is not known.
func (tx *queuing) block(key []byte, shuns use) {
	if !tx.blocked {
		tx.blocked, tx.obstacle = true, key
	}
	if key != nil && len(tx.needs) < mostNeeds {
		tx.needs = append(tx.needs, need{key: key, shuns: shuns})
	}
}

// blockTake is block for a take that may or may not find enough in its pool.
func (tx *queuing) blockTake(pool []byte, amount int64) {
	if tx.block(pool, depleting); len(tx.needs) < mostNeeds {
		tx.needs[len(tx.needs)-1].amount = amount
	}
}

// noteTake is told what a take leaves in its pool.
func (q *Queue) noteTake(tx *Txn, pool []byte, amount, left int64) {
	if tx.isStep && q.lineAt(pool) != nil {
		tx.needs = append(tx.needs, need{key: pool, does: depleting, amount: amount, left: left})
	}
}

// Blocked reports whether the run has met an undecided request, or one that is ahead of it. Its result and its changes must then be thrown away.
func (tx *queuing) Blocked() bool { return tx.blocked }

// Obstacle returns the key that must change before a Blocked run can get further, or nil if it is not known.
func (tx *queuing) Obstacle() []byte { return tx.obstacle }

// Queues reports whether the run has business with its leader's Queue. It must then have seen the uncommitted writes too.
func (tx *queuing) Queues() bool { return tx.blocked || tx.errand > runsAgain }

func (q *Queue) orderOf(tx *Txn) order {
	o := tx.step
	if !tx.isStep {
		o = order{noRank, tx.Pass.waiter()}
	}
	if o.rank == noRank && !q.isEmpty() && q.places[o.waiterID] != nil {
		return q.places[o.waiterID].order
	}
	return o
}

// waitsForMarks reports whether a run's request has a place at a key that is still undecided.
func (q *Queue) waitsForMarks(tx *Txn) bool {
	if !q.isEmpty() && q.places[tx.Pass.waiter()] != nil {
		for key := range q.places[tx.Pass.waiter()].shuns {
			var p pool
			e, _ := tx.basis.Keys.Get([]byte(key))
			if e.IsPool() {
				p.readSums(e)
			}
			if e.IsMark() || p.isUndecided() || tx.basis.Tickets.Locks([]byte(key), tx.basis.Committed) {
				return true
			}
		}
	}
	return false
}

// noteUse is told of each key that a run reads or writes. It reports whether anybody waits for that.
func (q *Queue) noteUse(tx *Txn, key []byte) bool {
	inLine := q.lineAt(key) != nil
	if inLine && !tx.isStep {
		tx.keysInLine = append(tx.keysInLine, key)
	}
	return inLine
}

// mayChange reports whether the run may change a key. If that is locked, or a read across slots is ahead of it there, it is blocked.
func (tx *Txn) mayChange(key []byte) bool {
	if tx.meetsLock(key) {
		return false
	}
	q := tx.basis.Queue
	if !q.noteUse(tx, key) {
		return true
	}
	o := q.orderOf(tx)
	if p := q.places[tx.Pass.unnamedAt(key)]; p != nil && o.rank == noRank && !tx.isStep {
		o = p.order
	}
	isBehind := q.ahead(o, key, changing) > 0
	if isBehind {
		tx.block(key, marking)
	}
	return !isBehind
}

// A Turn is the view that a step of a request across slots has of the Queue.
type Turn struct{ *Txn }

// TurnOf says whose the step is, and must come first. The rank is zero if the request has none. Unless told
// otherwise, the request then leaves its place in the slot.
func (tx *Txn) TurnOf(request uint64, slot int, rank uint64) Turn {
	tx.isStep, tx.step = true, order{noRank, waiterID{id: request, slot: slot}}
	if rank != 0 {
		tx.step.rank = RankAfter(rank - 1)
	}
	return Turn{tx}
}

// IsAlone reports whether nobody waits in the ensemble, so that the step need not tell its needs unless it is to wait too.
func (t Turn) IsAlone() bool { return t.basis.Queue.isEmpty() }

// NeedMark tells of a clause whose key the request is to mark.
func (t Turn) NeedMark(c *basket.Clause) {
	stored, _ := t.basis.get(c.Key, 0)
	takesFrom, claimOf := c.Pool, table.ReadClaim(stored.Unmarked()).Pool
	if c.Verb == basket.Resize {
		takesFrom = claimOf
	}
	t.needs = appendNeeds(t.needs, c.Key, c.Verb.Writes(), takesFrom, claimOf)
}

// NeedStill tells of a key that must not change while the request reads its others.
func (t Turn) NeedStill(key []byte) {
	t.needs = append(t.needs, need{key: key, shuns: writing | changing})
}

// Standing is for a step that has told its needs. It returns about how many are ahead of it, the last rank at its keys, and
// whether it is stalled: it may then have no place here, and should have none elsewhere.
func (t Turn) Standing() (ahead int, lastRank uint64, stalled bool) {
	q, o := t.basis.Queue, t.basis.Queue.orderOf(t.Txn)
	for i, n := range t.needs {
		if n.does != depleting {
			// A take that has found too few is behind all that did so before.
			ahead = max(ahead, q.ahead(o, n.key, n.does|n.shuns&depleting))
		} else if takers := q.takersAhead(o, n.key, n.left); takers > 0 {
			ahead, t.needs[i].shuns = max(ahead, takers), depleting
		}
		if ahead > 0 && t.behindAt == nil {
			t.behindAt = n.key
		}
	}
	return ahead, q.lastRank(t.needs), t.blocked && t.obstacle == nil || q.stalls(t.Txn, t.needs)
}

// ShowNothing is for a step whose answer tells nothing of the keys. It is then not Blocked, has no changes, and waits for no commit.
func (t Turn) ShowNothing() {
	t.Discard()
	t.blocked, t.refusal, t.depends = false, nil, 0
}

// Stay takes or keeps a place for the needs that have been told. Without a rank, it gets the next one here.
func (t Turn) Stay() { t.errand = stays }

// Await asks the leader to keep a step that Stays for at most so long, and to run it again when it may get further.
func (t Turn) Await(most time.Duration) {
	if t.awaits = most; t.obstacle == nil {
		t.obstacle = t.behindAt
	}
}

// A Wait is what a step waits for. While one is kept, so are all of a later Place that wait for the same.
type Wait struct {
	// Key is empty if it is not known.
	Key         string
	does, shuns use
	amount      int64
}

// Awaits returns what the run has given Turn.Await, or zero.
func (tx *queuing) Awaits() time.Duration { return tx.awaits }

// A Place is where a step stands among those that wait.
type Place struct{ order }

// Compare is negative if p comes first.
func (p Place) Compare(q Place) int { return p.compare(q.order) }

// Wait returns that of a run which Awaits, and its Place.
func (tx *queuing) Wait() (Wait, Place) {
	w := Wait{Key: string(tx.obstacle)}
	for _, n := range tx.needs {
		if string(n.key) == w.Key {
			w.does, w.shuns, w.amount = w.does|n.does, w.shuns|n.shuns, max(w.amount, n.amount)
		}
	}
	return w, Place{tx.step}
}

// Leave is for a step that does nothing else.
func (t Turn) Leave() { t.errand = leaves }

// Renew says that the request's coordinator still runs. That keeps its place, and the part with that id, if they exist.
// It reports whether that part has yet to be committed.
func (t Turn) Renew(id []byte) (committing bool) {
	part, exists := t.basis.Keys.Get(table.HiddenName(table.PartForm, id))
	if t.errand = renews; exists {
		t.needs = append(t.needs, need{key: part.Key})
	}
	return exists && part.Version > t.basis.Committed
}
