package kv

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A Queue is the one order in which requests wait for an ensemble's marked keys. Without it
// a key would go to whoever happened to run first, and checks and takes, which share keys, might never all be gone.
//
// A request that waits has a place, with a rank, at every key that it needs. Nobody behind it may do there what it
// shuns, and whoever comes later is ranked behind it. So it waits only for marks that exist, and for those ahead. A
// request across slots has one rank in all of them, and waits without marks, so no two wait for each other.
//
// It is only in a leader's memory, and no promise but progress rests on it. Transactions only read it.
type Queue struct {
	// Bytes, unless nil, counts the memory of all the node's queues.
	Bytes *atomic.Int64
	// SyncTime is how long the node's syncs have lately taken.
	SyncTime time.Duration
	// Departures counts the places that have ended.
	Departures uint64
	// Parts yields the entries of the ensemble's undecided parts. A new leader may not have found them all yet.
	Parts iter.Seq[table.Entry]
	// searched counts those that pool.redate has gone through, and not yet paid for.
	searched int

	places map[waiterID]*waiter
	lines  map[string]*line
	// takers counts the places that want something.
	takers int
	upkeep
}

// mostQueuedBytes bounds Queue.Bytes. Beyond it, requests ask without a place. Those who may only read get half.
const mostQueuedBytes, bytesPerPlace, bytesPerKey = 32 << 20, 400, 250

// A use is a set of things that a request may do to a key.
type use uint8

const (
	writing   use = 1 << iota // marking it for a change
	checking                  // marking it to stay as it is
	taking                    // marking a new claim, of which the key is the pool
	claiming                  // marking one of that pool's claims, as a confirm or a release does
	depleting                 // taking what another is waiting for
	changing                  // changing it, with a mark or without
	uses      = iota

	marking = writing | checking
	inPool  = taking | claiming
	anyMark = marking | inPool
)

// A need is what a request would do to a key, and what others must not be doing there.
type need struct {
	key         []byte
	does, shuns use
	// amount is what it would take from a pool. Left is what would then remain, if it does depleting.
	amount, left int64
}

// needFor returns that of a mark. Only checks can share a key, and only claims a pool.
func needFor(key []byte, does use) need {
	n := need{key: key, does: does, shuns: anyMark &^ (does & checking)}
	if does&inPool != 0 {
		n.shuns = marking
	}
	return n
}

// A waiterID tells a request from all others, each time that it comes.
type waiterID struct {
	id uint64
	// slot is that of a request across slots. For any other it is one of the constants below.
	slot int
	// key is set only for one that is unnamed.
	key string
}

const (
	// A request on a shared connection is told to come again, and then has a Pass.Place.
	named = -1 - iota
	// Until it has, or if its client gives none, all on its connection that wait for one key count as one.
	unnamed
	// Any other waits at the node, and its connection with it.
	alone
)

func (p *Pass) waiter() waiterID {
	if p.Place != 0 {
		return waiterID{id: uint64(p.Place), slot: named}
	}
	return waiterID{id: uint64(p.Connection), slot: alone}
}

func (p *Pass) unnamedAt(key []byte) waiterID {
	return waiterID{uint64(p.Connection), unnamed, string(key)}
}

// An order is a waiter with its rank. That is noRank if it has no place.
type order struct {
	rank uint64
	waiterID
}

func (o order) compare(other order) int {
	return cmp.Or(cmp.Compare(o.rank, other.rank), cmp.Compare(o.id, other.id), cmp.Compare(o.slot, other.slot))
}

const noRank = math.MaxUint64

// RankAfter returns the rank of a request that is to wait behind another.
func RankAfter(rank uint64) uint64 { return min(rank, noRank-2) + 1 }

type waiter struct {
	order
	shuns map[string]use
	// wants is the most that it has had to wait for at a pool.
	wants int64
	// since is when it took the place.
	since elapsed.Time
	// onlyReads is set if its user may not write.
	onlyReads bool
	// brief is set if its request might get through without the queue's knowing.
	brief bool
	lapse
	// age counts the time of the reviews that it has seen, and until excusedUntil it is taken to be waiting for a mark.
	age, excusedUntil time.Duration
}

// A line is the places at one key.
type line struct {
	// shunning has, for each use, those that shun it, in order. All shun writing, which is the first.
	shunning [uses][]*waiter
	// made is at or after the last write that may have made the key present.
	made table.Seq
}

func (l *line) of(shunned use) []*waiter { return l.shunning[bits.TrailingZeros8(uint8(shunned))] }

func search(places []*waiter, o order) int {
	at, _ := slices.BinarySearchFunc(places, o, func(p *waiter, o order) int { return p.compare(o) })
	return at
}

func (q *Queue) isEmpty() bool { return q == nil || len(q.places) == 0 }

func (q *Queue) lineAt(key []byte) *line {
	if q.isEmpty() {
		return nil
	}
	return q.lines[string(key)]
}

// ahead returns about how many places keep a request from doing something to a key. It is zero only if none does.
func (q *Queue) ahead(o order, key []byte, does use) (n int) {
	if l := q.lineAt(key); l != nil {
		for i, places := range l.shunning {
			if does&(1<<i) != 0 {
				n = max(n, search(places, o))
			}
		}
	}
	return n
}

// takersAhead is ahead for a take that would leave so much in its pool. It gives way only if that is too little for the takes
// that wait ahead of it. Those can wait for as long as the pool is sold out, so they in turn give way to every plain
// command that needs the pool's sums. Otherwise that would wait with them, and all confirms behind it.
func (q *Queue) takersAhead(o order, pool []byte, left int64) (n int) {
	l := q.lineAt(pool)
	takers := l.of(depleting)
	takers = takers[:search(takers, o)]
	for i, p := range takers {
		if left -= p.wants; left < 0 {
			return len(takers) - i
		}
	}
	if p := q.places[o.waiterID]; p != nil && p.wants > 0 && slices.ContainsFunc(l.of(taking), func(p *waiter) bool { return p.slot < 0 }) {
		return 1
	}
	return 0
}

// lastRank returns that of the last place at any of some keys, or zero.
func (q *Queue) lastRank(needs []need) (rank uint64) {
	for _, n := range needs {
		if l := q.lineAt(n.key); l != nil {
			rank = max(rank, l.shunning[0][len(l.shunning[0])-1].rank)
		}
	}
	return rank
}

// borrow counts memory, unless there is too little.
func (q *Queue) borrow(bytes int, onlyReads bool) bool {
	most := int64(mostQueuedBytes)
	if onlyReads {
		most /= 2
	}
	if q.Bytes != nil && q.Bytes.Add(int64(bytes)) > most {
		q.repay(bytes)
		return false
	}
	return true
}

func (q *Queue) repay(bytes int) {
	if q.Bytes != nil {
		q.Bytes.Add(-int64(bytes))
	}
}

// stay gives a transaction's request a place, or keeps the one that it has, and adds to its needs. It gets the next rank unless it has one.
func (q *Queue) stay(tx *Txn, o order, needs []need, brief bool) {
	p := q.places[o.waiterID]
	if q.stalls(tx, needs) {
		q.leave(o.waiterID)
		return
	}
	if p == nil || o.rank != noRank && o.rank != p.rank {
		q.leave(o.waiterID)
		if len(needs) == 0 || !q.borrow(bytesPerPlace, tx.Pass.OnlyReads) {
			return
		}
		if o.rank == noRank {
			o.rank = RankAfter(q.lastRank(needs))
		}
		if q.places == nil {
			q.places, q.lines = map[waiterID]*waiter{}, map[string]*line{}
		}
		p = &waiter{order: o, since: tx.basis.Now.Elapsed, shuns: map[string]use{}, onlyReads: tx.Pass.OnlyReads}
		q.places[o.waiterID] = p
	}
	p.renew(tx.basis.Next - 1)
	if p.brief = brief; tx.obstacle != nil {
		p.excusedUntil = p.age + 2*ReviewEvery
	}
	for _, n := range needs {
		q.addNeed(p, n, &tx.basis)
	}
}

func (q *Queue) addNeed(p *waiter, n need, b *Basis) {
	if n.shuns&depleting != 0 {
		if p.wants == 0 && n.amount > 0 {
			q.takers++
		}
		p.wants = max(p.wants, n.amount)
	}
	had := p.shuns[string(n.key)]
	added := (n.shuns | writing) &^ had
	if added == 0 || had == 0 && !q.borrow(bytesPerKey+len(n.key), p.onlyReads) {
		return
	}
	key := string(n.key)
	l := q.lines[key]
	if l == nil {
		stored, _ := b.Keys.Get(n.key)
		l = &line{made: max(*b.Erasures.Of(n.key), stored.Version)}
		q.lines[key] = l
	}
	p.shuns[key] = had | added
	for i, places := range l.shunning {
		if added&(1<<i) != 0 {
			l.shunning[i] = slices.Insert(places, search(places, p.order), p)
		}
	}
}

// leave ends a request's place, if it has one.
func (q *Queue) leave(w waiterID) {
	p := q.places[w]
	if p == nil {
		return
	}
	delete(q.places, w)
	if q.Departures++; p.wants > 0 {
		q.takers--
	}
	q.repay(bytesPerPlace)
	for key, shuns := range p.shuns {
		l := q.lines[key]
		for i, places := range l.shunning {
			if shuns&(1<<i) != 0 {
				at := search(places, p.order)
				l.shunning[i] = slices.Delete(places, at, at+1)
			}
		}
		if q.repay(bytesPerKey + len(key)); len(l.shunning[0]) == 0 {
			delete(q.lines, key)
		}
		q.freedWrites = q.freedWrites || shuns&changing != 0
	}
}

// Leave ends the place of a request that waits no longer.
func (q *Queue) Leave(pass *Pass) { q.leave(pass.waiter()) }

// Dismiss ends all places, when the leadership has ended.
func (q *Queue) Dismiss() {
	for w := range q.places {
		q.leave(w)
	}
}

// NoteChange follows each that a request has made.
func (q *Queue) NoteChange(change *table.Entry, seq table.Seq) {
	if l := q.lineAt(change.Key); l != nil && !change.Deletes() && (!change.IsAbsentMark() || table.ReadMark(*change).IsWritten()) {
		l.made = seq
	}
}

// Note follows the run of a request that its leader is about to answer, or to make wait. The request takes, keeps or
// leaves its place. Note reports whether plain writes may have been waiting for a place that has gone.
func (q *Queue) Note(tx *Txn) (freedWrites bool) {
	if q == nil || tx.errand == peeks || q.isEmpty() && len(tx.needs) == 0 {
		return false
	}
	isUnnamed := tx.Pass.Place == 0 && !tx.Pass.Waits
	isDone := !tx.blocked && tx.errand != runsAgain
	for i := 0; i < len(tx.keysInLine) && (isDone || !isUnnamed); i++ {
		q.leave(tx.Pass.unnamedAt(tx.keysInLine[i]))
	}
	switch o := q.orderOf(tx); {
	case tx.errand == renews:
		q.renew(tx, o.waiterID)
	case tx.errand == stays:
		q.stay(tx, o, tx.needs, false)
	case isDone:
		q.leave(o.waiterID)
	case !isUnnamed:
		q.stay(tx, o, tx.needs, !tx.blocked)
	default:
		for i, n := range tx.needs {
			// A plain read would get through by a way that passes the queue.
			if n.shuns != writing {
				q.stay(tx, order{noRank, tx.Pass.unnamedAt(n.key)}, tx.needs[i:i+1], true)
			}
		}
	}
	freedWrites, q.freedWrites = q.freedWrites, false
	return freedWrites
}
