// Package watch tells subscribers what an ensemble's leader has committed. It decides what is sent
// to whom, and does no I/O: a node drives it with goroutines and sockets, the simulator with events.
//
// News passes through three stages, so that a write never waits for a subscriber:
//
//   - A Feed belongs to one leadership of one ensemble, and exists only while somebody listens. Under
//     the leader's locks it copies each write, and posts the copy once the write is committed.
//   - The node's Hub takes what was posted, outside those locks. It works out which keys have expired,
//     encodes each write once for each prefix that it touches, and queues it for the subscribers.
//   - A Subscriber's queue is drained by its connection. If the queue outgrows its limit, the
//     subscriber is cut off, and starts again from snapshots.
//
// Nothing is kept once it has been sent, so there is no log to resume from.
package watch

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Feed is the writes of one leadership, from when the first subscriber came. The leader calls its
// methods with the ensemble's lock held.
type Feed struct {
	Ensemble quorum.EnsembleID
	hub      *Hub
	// queries counts those that Admit has taken and the hub has not dropped. Only Admit raises it.
	queries atomic.Int32
	// starting counts the watches among those that the hub has yet to give a topic.
	starting atomic.Int32
	// uncommitted is in the order of seqs.
	uncommitted []record

	// doubts is nil until the first watch, and making is the write between Write and Applied, made at now.
	doubts *marks.OpenParts
	making []table.Entry
	now    table.Times
	sums   summing

	// audience belongs to the hub. That takes topicsMu to add or remove a topic or a wait, for the sake of Watches and HearsOfEnd.
	audience
	topicsMu sync.Mutex
}

// record is one piece of news for the hub: a write or news of a lock, a query that starts or ends, or the end of a feed.
type record struct {
	kind recordKind
	feed *Feed
	// seq must be committed before the record is posted.
	seq table.Seq

	// changes holds a write's entries, encoded, and ending the keys that it made expire.
	changes []byte
	ending  *table.Ending
	// retires is about how much memory the write leaves to the snapshots that were taken before it.
	retires int
	// madeAt is when the write was made.
	madeAt mono.Time
	// doubts has the events of a write. For a watch that starts, it has the beginnings of all that are open.
	doubts []marks.PartEvent

	query    *Query
	snapshot *table.Snapshot // for a watch that starts
	takenAt  table.Times     // of that snapshot
	small    bool            // of that snapshot
	pin      pin             // of that snapshot
	differs  bool            // for a wait that starts: it is over already
}

type recordKind uint8

const (
	written recordKind = iota
	queryStarts
	queryEnds
	feedEnds
)

// A snapshot copies a few words for each page of the table. A change then copies its page's index, and
// in time the short entries that are packed around it.
const snapshotBytesPerKey, copiedPerChange, longestPacked = 1, 4000, 1 << 10

// size is about how much memory the record keeps alive.
func (r *record) size() int { return 96 + len(r.changes) + r.ending.Size() + 32*len(r.doubts) }

// NewFeed returns a feed that nobody wants yet.
func (h *Hub) NewFeed(id quorum.EnsembleID) *Feed { return &Feed{Ensemble: id, hub: h} }

// Wanted reports whether anybody listens. If not, the leader may forget the feed.
func (f *Feed) Wanted() bool { return f != nil && f.queries.Load() > 0 }

// Watches implements kv.Audience.
func (f *Feed) Watches(key []byte) (watched bool) {
	if f.starting.Load() > 0 {
		return true
	}
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	topicsOf(&f.audience, key, func(*topic) { watched = true })
	return watched
}

// Reaches is true if any subscriber follows some of a job's keys, and may be otherwise too.
func (f *Feed) Reaches(job kv.Job) bool {
	if f.starting.Load() > 0 {
		return true
	}
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	for prefix := range f.topics {
		if job.Overlaps(prefix) {
			return true
		}
	}
	return false
}

// HearsOfEnd reports whether anybody is to be told when an entry's timer runs out.
func (f *Feed) HearsOfEnd(e table.Entry) bool {
	if pool := table.ReadClaim(e).Pool; pool != nil && f.Watches(pool) || f.Watches(e.Key) {
		return true
	}
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	return f.waits[string(e.Key)] != nil
}

// Settles implements kv.Audience.
func (f *Feed) Settles(part []byte, committed bool, position table.Seq) {
	f.doubts.Settles(part, committed, position)
}

// FollowsParts reports whether the feed is Wanted, and has been since a FollowParts. Only then may it be a kv.Audience, or be
// given a watch while there are parts or locks.
func (f *Feed) FollowsParts() bool { return f.Wanted() && f.doubts != nil }

// FollowParts is given entries that include all the table's parts, and the keys of undecided requests.
func (f *Feed) FollowParts(seq table.Seq, keys *table.Table, horizon *table.Horizon, unsettled []table.Entry, locked iter.Seq[string]) {
	f.doubts = marks.OpenPartsOf(seq, keys, horizon, unsettled)
	for key := range locked {
		f.doubts.FollowLock(key, kv.Locked)
	}
}

// NoteLock takes in news of a request's key, given the last write. It waits in line with the writes.
func (f *Feed) NoteLock(seq table.Seq, key string, news kv.LockNews, now mono.Time) {
	event := f.doubts.FollowLock(key, news)
	f.uncommitted = append(f.uncommitted, record{kind: written, feed: f, seq: seq, madeAt: now, doubts: []marks.PartEvent{event}})
}

// Admit starts a query at the leader's present state, which is that after write seq. The state may
// not be committed yet, so the query waits in line with the writes. Now is as for dated.
func (f *Feed) Admit(q *Query, keys *table.Table, horizon *table.Horizon, seq table.Seq, now table.Times) {
	f.queries.Add(1)
	r := record{kind: queryStarts, feed: f, seq: seq, query: q}
	if q.IsWait() {
		r.differs = q.differs(keys, horizon)
	} else {
		if f.doubts == nil {
			f.doubts = marks.OpenPartsOf(seq, keys, horizon, nil)
		}
		f.starting.Add(1)
		snapshot := keys.Snapshot()
		r.snapshot, r.takenAt, r.doubts = &snapshot, now, f.doubts.Open()
		r.small = keys.Bytes() <= chunkBytes
		r.pin = pin{bytes: keys.Len() * snapshotBytesPerKey, most: keys.Footprint()}
	}
	f.uncommitted = append(f.uncommitted, r)
}

// Write notes a write that is about to be applied to keys, whose horizon is given. Now is as for dated.
func (f *Feed) Write(seq table.Seq, changes []table.Entry, keys *table.Table, horizon *table.Horizon, now table.Times) {
	const perEntry = 24
	// Applied takes off what the table then holds, which leaves the entries that were replaced.
	size, retires := 0, keys.Bytes()
	for _, change := range changes {
		n := len(change.Key) + len(change.Value)
		size += n + perEntry
		retires += n + copiedPerChange + 2*min(n, longestPacked)
	}
	encoded := make([]byte, 0, size)
	r := record{kind: written, feed: f, seq: seq, retires: retires}
	for _, change := range changes {
		if shown, visible := asSeen(change, keys, horizon); visible {
			encoded = dated(shown, now).Append(encoded)
		}
		if f.doubts != nil && (change.Kind != table.Plain || keys.HasRecords()) {
			f.sums.expect(change, keys, horizon, f)
		}
	}
	r.changes, f.making, f.now = encoded, changes, now
	f.uncommitted = append(f.uncommitted, r)
}

// dated returns an entry as a frame has it, with a time of day for its timer. Now must have one, if only a guess.
func dated(e table.Entry, now table.Times) table.Entry {
	e.Expiry = table.Timer(e.Expiry.EndsAt(now))
	e.Kind, e.Guarded = table.Plain, false
	return e
}

// dateAll does the same for the entries that new events carry.
func dateAll(events []marks.PartEvent, now table.Times) {
	for _, e := range events {
		if e.Pool != nil {
			e.Pool.Shown = dated(e.Pool.Shown, now)
		}
		for i := 0; e.Hindsight != nil && i < len(e.Marked); i++ {
			e.Marked[i].Intent.Shown = dated(e.Marked[i].Intent.Shown, now)
		}
	}
}

// asSeen returns a change as clients see it, or false if they could not tell that it was made. They cannot see
// the horizon, a mark that comes or is released, a guard that comes, or a sweep of a key that has ended already.
func asSeen(change table.Entry, keys *table.Table, horizon *table.Horizon) (table.Entry, bool) {
	shown, present := change.Shown()
	if present && change.Kind == table.Plain && !change.Guarded && keys.Records().Marked == 0 {
		return shown, true
	}
	if !present {
		shown = table.Entry{Key: change.Key}
	}
	return shown, shown.Version != seenVersion(change.Key, keys, horizon)
}

func seenVersion(key []byte, keys *table.Table, horizon *table.Horizon) table.Seq {
	stored, _ := keys.Get(key)
	if shown, present := stored.Shown(); present && !horizon.Ends(stored) {
		return shown.Version
	}
	return 0
}

// Applied follows Write, once keys has the write. The horizons are those before and after it.
func (f *Feed) Applied(keys *table.Table, before, after *table.Horizon, now mono.Time) {
	r := &f.uncommitted[len(f.uncommitted)-1]
	r.retires -= keys.Bytes()
	if before != after {
		r.ending = keys.Ending(before, after)
	}
	if f.doubts != nil {
		r.doubts = f.doubts.Follow(r.seq, f.making, keys, after)
		dateAll(r.doubts, f.now)
		r.changes = f.sums.appendNews(r.changes, r.seq, keys, after)
	}
	r.madeAt, f.making = now, nil
}

// UncommittedSince returns when the first write was made that is not committed yet, or else now. Its client may have been told
// that its outcome is unknown, so no subscriber may be told that it is current after that.
func (f *Feed) UncommittedSince(now mono.Time) mono.Time {
	if at := slices.IndexFunc(f.uncommitted, func(r record) bool { return r.kind == written }); at >= 0 {
		return min(now, f.uncommitted[at].madeAt)
	}
	return now
}

// Commit posts all that is committed. It reports false if the hub is too far behind to take it.
// The leader must then Close the feed.
func (f *Feed) Commit(committed table.Seq) bool {
	ready := 0
	for ready < len(f.uncommitted) && f.uncommitted[ready].seq <= committed {
		ready++
	}
	if ready == 0 {
		return true
	}
	if !f.hub.offer(f.uncommitted[:ready]) {
		return false
	}
	f.uncommitted = slices.Delete(f.uncommitted, 0, ready)
	return true
}

// Close ends the feed, and has every query told. What is uncommitted is never sent.
func (f *Feed) Close() {
	for _, r := range f.uncommitted {
		if r.kind == queryStarts {
			r.query.Refuse()
		}
	}
	f.uncommitted = nil
	f.hub.post(record{kind: feedEnds, feed: f})
}
