package kv

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// upkeep keeps a Queue from waiting for those who cannot or will not use their turn. It never changes the order of the others.
type upkeep struct {
	// stuck is what overdue parts do to each key. A request that needs one of those gone may have to wait until an outage
	// elsewhere has ended, so it has no place meanwhile, and its other keys stay in use.
	stuck map[string]use
	// renewed has the names of the parts whose coordinators have been heard from since the last review.
	renewed map[string]bool
	// Those who may only read could keep writers waiting for ever. They owe a rest for the time in which they have, without
	// waiting for a mark themselves, and have no places while they take it.
	readersOwe  time.Duration
	readersRest bool
	freedWrites bool
}

const (
	// ReviewEvery is how often Queue.Review must be called. It is longer than a client pauses between two tries.
	ReviewEvery = 50 * time.Millisecond
	restPerWait = 5
	// A reader may be waiting for a request or two in its other slots.
	syncsOfGrace = 6
)

// Review ends the places of requests that have not asked for so long, counted from when the writes that might have held
// up their answers were committed. It is given the entries of all the parts that are overdue.
func (q *Queue) Review(now mono.Time, patience time.Duration, committed table.Seq, keys *table.Table, overdue []table.Entry) {
	q.stuck, q.renewed = nil, nil
	for _, part := range overdue {
		for _, n := range needsOfPart(part, keys) {
			if q.stuck == nil {
				q.stuck = map[string]use{}
			}
			if n.does&inPool != 0 {
				n.does |= depleting
			}
			q.stuck[string(n.key)] |= n.does
		}
	}
	if q.idleReaderIsAhead(min(syncsOfGrace*q.SyncTime, patience)) {
		q.readersOwe += restPerWait * ReviewEvery
	} else {
		q.readersOwe = max(q.readersOwe-ReviewEvery, 0)
	}
	q.readersRest = q.readersOwe >= 2*patience || q.readersRest && q.readersOwe > 0
	for w, p := range q.places {
		if p.age += ReviewEvery; p.brief && p.lapses != 0 || p.onlyReads && q.readersRest || p.hasLapsed(now, patience, committed) {
			q.leave(w)
		}
	}
}

// A lapse ends a place or a ticket whose request is no longer heard from.
type lapse struct {
	// askedAt was the last write when it was last heard from. Lapses is zero until that is committed, since its answer may wait for it.
	askedAt table.Seq
	lapses  mono.Time
}

func (l *lapse) renew(last table.Seq) { *l = lapse{askedAt: last} }

// hasLapsed must be called at every review.
func (l *lapse) hasLapsed(now mono.Time, patience time.Duration, committed table.Seq) bool {
	if l.lapses == 0 && l.askedAt <= committed {
		l.lapses = now.Add(patience)
	}
	return l.lapses != 0 && now >= l.lapses
}

// idleReaderIsAhead reports whether a writer that has waited for longer than the grace is behind a reader that meets no mark.
func (q *Queue) idleReaderIsAhead(grace time.Duration) bool {
	for _, l := range q.lines {
		all := l.shunning[0]
		at := slices.IndexFunc(all, func(p *waiter) bool { return p.onlyReads && p.age >= p.excusedUntil })
		if at >= 0 && slices.ContainsFunc(all[at:], func(p *waiter) bool { return !p.onlyReads && p.age > grace }) {
			return true
		}
	}
	return false
}

// stalls reports whether a transaction's request may have no place for now.
func (q *Queue) stalls(tx *Txn, needs []need) bool {
	isStuck := func(n need) bool { return q.stuck[string(n.key)]&n.shuns != 0 }
	return q != nil && (tx.Pass.OnlyReads && q.readersRest || len(q.stuck) > 0 && slices.ContainsFunc(needs, isStuck) || q.isCrowdedOut(tx, needs))
}

func (q *Queue) renew(tx *Txn, w waiterID) {
	if p := q.places[w]; p != nil {
		p.renew(tx.basis.Next - 1)
	}
	for _, part := range tx.needs {
		if q.renewed == nil {
			q.renewed = map[string]bool{}
		}
		q.renewed[string(part.key)] = true
	}
}

// IsRenewed reports whether the coordinator of the part with that entry's key has been heard from since the last Review.
func (q *Queue) IsRenewed(name []byte) bool { return q.renewed[string(name)] }

// IsOver reports whether the queue may be forgotten, once no key is marked.
func (q *Queue) IsOver() bool { return q.isEmpty() && q.readersOwe == 0 }

// needsOfPart returns those of the marks that a part's entry lists.
func needsOfPart(part table.Entry, keys *table.Table) (needs []need) {
	for key := range table.KeysOfPart(part) {
		marked, _ := keys.Get(key)
		m := table.ReadMark(marked)
		var takesFrom []byte
		if m.Takes() {
			takesFrom = table.ReadClaim(m.Intent).Pool
		}
		needs = appendNeeds(needs, key, m.IsWritten(), takesFrom, table.ReadClaim(m.Base).Pool)
	}
	return needs
}

// appendNeeds appends those of a mark. It takes from one pool, and its key is a claim of another. Either may be nil.
func appendNeeds(needs []need, key []byte, writes bool, takesFrom, claimOf []byte) []need {
	if takesFrom != nil {
		needs = append(needs, needFor(takesFrom, taking))
	}
	if claimOf != nil {
		needs = append(needs, needFor(claimOf, claiming))
	}
	if writes {
		return append(needs, needFor(key, writing))
	}
	return append(needs, needFor(key, checking))
}
