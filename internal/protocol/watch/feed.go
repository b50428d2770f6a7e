// Package watch tells subscribers what an ensemble's leader has committed. It decides what is sent
// to whom, and does no I/O: a node drives it with goroutines and sockets, the simulator with events.
//
// News passes through three stages, so that a write never waits for a subscriber:
//
//   - A Feed belongs to one leadership of one ensemble, and exists only while somebody listens. Under
//     the leader's locks it copies what concerns its subscribers, and posts that once the write is committed.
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
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// Feed is the writes of one leadership, from when the first subscriber came. The leader calls its
// methods with the ensemble's lock held.
type Feed struct {
	// Prefetch relies on the order of the fields.
	Ensemble quorum.EnsembleID
	hub      *Hub
	// queries counts those that Admit has taken and the hub has not dropped. Only Admit raises it.
	queries atomic.Int32
	// starting counts the watches among those that the hub has yet to give a topic.
	starting atomic.Int32
	// unfiltered counts those for whose sake the hub must hear of every write: the waits, and the watches until they have no pin.
	unfiltered atomic.Int32
	// posted is the last write that is committed. The hub has all that it needs of those up to it.
	posted atomic.Uint64
	// uncommitted is in the order of seqs.
	uncommitted []record

	// hasWatched is set from the first watch on, and doubts is kept up to date from then.
	hasWatched bool
	doubts     marks.OpenParts
	sums       summing

	// audience belongs to the hub. That takes topicsMu to add or remove a topic or a wait, for the sake of Watches and HearsOfEnd.
	topicsMu sync.Mutex
	audience
}

// Prefetch starts loading what a write will use. The feed may be nil.
func (f *Feed) Prefetch() {
	if f != nil {
		prefetch.ToWrite(&f.Ensemble, &f.sole)
	}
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

// InDoubt implements kv.Audience.
func (f *Feed) InDoubt() bool { return f.doubts.IsOpen() }

// IsChained implements kv.Audience.
func (f *Feed) IsChained(now table.Times) bool { return f.doubts.IsChained(now.Elapsed) }

// Settles implements kv.Audience.
func (f *Feed) Settles(part []byte, committed bool, position table.Seq) {
	f.doubts.Settles(part, committed, position)
}

// FollowsParts reports whether the feed is Wanted, and has been since a FollowParts. Only then may it be a kv.Audience.
func (f *Feed) FollowsParts() bool { return f.Wanted() && f.hasWatched }

// FollowParts must come just before a watch is admitted, unless there are no parts or locks. It is given all the table's parts,
// and the keys of undecided requests.
func (f *Feed) FollowParts(seq table.Seq, keys *table.Table, horizon *table.Horizon, parts []table.Entry, locked iter.Seq[string]) {
	f.doubts.Adopt(seq, keys, horizon, parts, locked)
}

// NoteLock takes in news of a request's key, given the last write. It waits in line with the writes.
func (f *Feed) NoteLock(seq table.Seq, key string, news kv.LockNews, now mono.Time) {
	if news == kv.Locked && !f.Watches([]byte(key)) {
		return
	}
	if event := f.doubts.FollowLock(key, news); event.OpenPart != nil {
		f.uncommitted = append(f.uncommitted, record{kind: written, feed: f, seq: seq, madeAt: now, doubts: []marks.PartEvent{event}})
	}
}

// Admit starts a query at the leader's present state, which is that after write seq. The state may
// not be committed yet, so the query waits in line with the writes. Now is as for dated.
func (f *Feed) Admit(q *Query, keys *table.Table, horizon *table.Horizon, seq table.Seq, now table.Times) {
	f.queries.Add(1)
	f.unfiltered.Add(1)
	r := record{kind: queryStarts, feed: f, seq: seq, query: q}
	if q.IsWait() {
		r.differs = q.differs(keys, horizon)
	} else {
		f.hasWatched = true
		f.starting.Add(1)
		snapshot := keys.Snapshot()
		r.snapshot, r.takenAt, r.doubts = &snapshot, now, f.doubts.Open()
		r.small = keys.Bytes() <= chunkBytes
		r.pin = pin{bytes: keys.Len() * snapshotBytesPerKey, most: keys.Footprint()}
	}
	f.uncommitted = append(f.uncommitted, r)
}

// A Write is one that the leader is making.
type Write struct {
	Seq     table.Seq
	Changes []table.Entry
	Keys    *table.Table
	// Horizon is the one before it, and Now is as for dated.
	Horizon *table.Horizon
	Now     table.Times

	// seen has the changes that the hub is to get, encoded. Retires is as for a record, and zero if the write is filtered.
	seen    []byte
	retires int
}

// Before is called before a write is applied to its keys.
func (f *Feed) Before(w *Write) {
	unfiltered := f.unfiltered.Load() > 0
	if unfiltered {
		// After takes off what the table then holds, which leaves the entries that were replaced.
		w.retires = w.Keys.Bytes()
	}
	for i := range w.Changes {
		change := &w.Changes[i]
		n := len(change.Key) + len(change.Value)
		if unfiltered {
			w.retires += n + copiedPerChange + 2*min(n, longestPacked)
		}
		if table.IsReserved(change.Key) {
			continue
		}
		watched := f.Watches(change.Key)
		if watched || unfiltered {
			if shown, visible := asSeen(*change, w.Keys, w.Horizon); visible {
				w.seen = dated(shown, w.Now).Append(slices.Grow(w.seen, n+frame.Overhead))
			}
		}
		if f.hasWatched && (change.Kind != table.Plain || w.Keys.HasRecords()) {
			f.sums.expect(change, watched, w.Keys, w.Horizon, f)
		}
	}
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

// After follows Before, once the keys have the write. It is given the horizon that this leaves.
func (f *Feed) After(w *Write, horizon *table.Horizon, now mono.Time) {
	r := record{kind: written, feed: f, seq: w.Seq, changes: w.seen, madeAt: now}
	if w.retires > 0 {
		r.retires = w.retires - w.Keys.Bytes()
	}
	if w.Horizon != horizon {
		r.ending = w.Keys.Ending(w.Horizon, horizon)
	}
	if f.hasWatched {
		f.doubts.Now = w.Now.Elapsed
		r.doubts = f.doubts.Follow(w.Seq, w.Changes, w.Keys, horizon, f.Watches)
		dateAll(r.doubts, w.Now)
		r.changes = f.sums.appendNews(r.changes, w.Seq, w.Keys, horizon)
	}
	if w.retires > 0 || r.ending != nil || len(r.changes)+len(r.doubts) > 0 {
		f.uncommitted = append(f.uncommitted, r)
	}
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
	if ready > 0 && !f.hub.offer(f.uncommitted[:ready]) {
		return false
	}
	f.posted.Store(uint64(committed))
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
