package watch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// maxInboxBytes bounds what may wait for the hub. Beyond it, feeds are closed.
const maxInboxBytes = 64 << 20

// Hub passes the news of one node's feeds to its subscribers. Deliver, Mark and Active must not
// overlap, and are called without any lock of the node's.
type Hub struct {
	// wake is told when the inbox ceases to be empty. It must not block.
	wake func()

	mu         sync.Mutex
	inbox      []record
	inboxBytes int
	streams    map[*Subscriber]struct{} // the subscribers that get marks

	spare []record
	// watched is the feeds that have a topic.
	watched map[*Feed]struct{}
	// withRecent is the topics that keep a snapshot.
	withRecent []*topic
	// touched is the topics that the write in hand has changed.
	touched []*topic
	// withheldBytes is the sum over all feeds.
	withheldBytes int
}

// audience is who listens to a feed.
type audience struct {
	topics map[string]*topic
	// lengths lists the length of each topic's prefix, once, so that a key is matched by a few lookups.
	lengths  []int
	waits    map[string]map[*Query]struct{} // by key
	searched kv.Searched
	// pinning is the watches whose snapshots may not have been sent yet.
	pinning []*Query
	// delivered is the last write that the topics have been sent.
	delivered kv.Seq
	withheld  withheld
	// vouchedAt is up to when the feed was complete at the last mark, or zero.
	vouchedAt mono.Time
}

// topic is the watches of one prefix in one feed.
type topic struct {
	watches []*Query
	// recent is its last snapshot, until the next mark. Subscribers tend to come together.
	recent *snapshot
	// entries collects the topic's part of the write in hand.
	entries []byte
	// size is for a large write: how long those entries will be. Unwanted is set if nobody has room for them.
	size     int
	unwanted bool
}

// NewHub returns a hub that calls wake whenever Deliver has new work.
func NewHub(wake func()) *Hub {
	return &Hub{wake: wake, streams: make(map[*Subscriber]struct{}), watched: make(map[*Feed]struct{})}
}

// offer posts records, unless too much is waiting.
func (h *Hub) offer(records []record) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.inboxBytes > maxInboxBytes {
		return false
	}
	for i := range records {
		h.add(&records[i])
	}
	return true
}

// post is for the ends of queries and feeds, which are never refused.
func (h *Hub) post(r record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.add(&r)
}

func (h *Hub) add(r *record) {
	if len(h.inbox) == 0 {
		h.wake()
	}
	h.inbox = append(h.inbox, *r)
	h.inboxBytes += r.size()
}

// Active reports whether Mark has work to do.
func (h *Hub) Active() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.streams) > 0 || len(h.withRecent) > 0
}

// Deliver queues for the subscribers all that has been posted.
func (h *Hub) Deliver() {
	h.mu.Lock()
	records := h.inbox
	h.inbox = h.spare
	h.inboxBytes = 0
	h.mu.Unlock()

	for i := range records {
		switch r := &records[i]; r.kind {
		case written:
			h.deliverWrite(r)
		case queryStarts:
			h.start(r)
		case queryEnds:
			h.cancel(r.query)
		case feedEnds:
			h.endFeed(r.feed)
		}
	}
	const keptRecords = 4096
	h.spare = nil
	if cap(records) <= keptRecords {
		clear(records)
		h.spare = records[:0]
	}
}

// Mark tells subscribers that they have been sent every write that was acknowledged before now.
// That is so if each of their feeds still had its lease at some later instant, and if all that was posted by that
// instant goes first. Current returns that instant, or zero. While a watched key is marked, the mark names
// the time when that began.
func (h *Hub) Mark(now mono.Time, current func(*Feed) mono.Time) {
	h.Deliver()
	for f := range h.watched {
		f.vouchedAt = min(now, current(f))
	}
	h.Deliver()

	for _, t := range h.withRecent {
		t.recent = nil
	}
	h.withRecent = nil

	behind := make(map[*Subscriber]time.Duration)
	for f := range h.watched {
		if since := f.withheld.since; since != 0 {
			f.vouchedAt = min(f.vouchedAt, since)
		}
		if f.vouchedAt == now {
			continue
		}
		for _, t := range f.topics {
			for _, q := range t.watches {
				behind[q.subscriber] = max(behind[q.subscriber], now.Sub(f.vouchedAt))
			}
		}
	}
	h.mu.Lock()
	streams := slices.Collect(maps.Keys(h.streams))
	h.mu.Unlock()
	for _, s := range streams {
		s.mark(now.Add(-behind[s]))
	}
}

func (h *Hub) deliverWrite(r *record) {
	for changes := codec.NewReader(r.changes); changes.More(); {
		r.feed.endWaits(h, kv.ReadEntry(&changes).Key)
	}
	f, changes := r.feed, slices.Clip(r.changes)
	r.ending.Visit(&f.searched, func(key []byte) {
		f.endWaits(h, key)
		if len(f.topics) > 0 {
			changes = kv.Entry{Key: key}.Append(changes)
		}
	})
	f.pinning = slices.DeleteFunc(f.pinning, func(q *Query) bool { return !q.subscriber.grow(q.pin, r.retires) })
	if r.markedAt != 0 && f.watchesMarks(r) {
		h.withhold(f, changes, r.markedAt)
		return
	}
	changes, f.delivered = h.release(f, changes), r.seq
	// A change is copied for each prefix that it has, and subscribers choose how many those are.
	if len(changes)*len(f.lengths) > chunkBytes {
		h.makeRoom(f, changes)
	}
	f.match(changes, func(t *topic, entry []byte) {
		if t.unwanted {
			return
		}
		if t.size == 0 && len(t.entries) == 0 {
			h.touched = append(h.touched, t)
		}
		t.entries = append(t.entries, entry...)
	})
	for _, t := range h.touched {
		if !t.unwanted {
			changes := frame.Frame{Kind: frame.Changes, ID: uint64(f.Ensemble), Number: uint64(r.seq), Entries: t.entries}
			encoded := changes.Append(make([]byte, 0, len(t.entries)+frame.Overhead))
			for _, q := range t.watches {
				q.subscriber.push(item{frame: encoded})
			}
		}
		const keptBytes = 512
		t.entries, t.size, t.unwanted = t.entries[:0], 0, false
		if cap(t.entries) > keptBytes {
			t.entries = nil
		}
	}
	clear(h.touched)
	h.touched = h.touched[:0]
}

// makeRoom charges subscribers for their parts of a write before those are copied.
func (h *Hub) makeRoom(f *Feed, changes []byte) {
	f.match(changes, func(t *topic, entry []byte) {
		if t.size == 0 {
			h.touched = append(h.touched, t)
		}
		t.size += len(entry)
	})
	for _, t := range h.touched {
		t.unwanted = true
		for _, q := range t.watches {
			if q.subscriber.expect(t.size) {
				t.unwanted = false
			}
		}
		if !t.unwanted {
			t.entries = slices.Grow(t.entries, t.size)
		}
	}
}

// match visits each of some encoded changes with each topic that it belongs to.
func (a *audience) match(changes []byte, visit func(t *topic, entry []byte)) {
	if len(a.lengths) == 0 {
		return
	}
	for r, start := codec.NewReader(changes), 0; r.More(); {
		key := kv.ReadEntry(&r).Key
		end := len(changes) - r.Len()
		for _, length := range a.lengths {
			if length > len(key) {
				continue
			}
			if t := a.topics[string(key[:length])]; t != nil {
				visit(t, changes[start:end])
			}
		}
		start = end
	}
}

func (a *audience) endWaits(h *Hub, key []byte) {
	for q := range a.waits[string(key)] {
		h.drop(q)
		q.end()
	}
}

func (h *Hub) start(r *record) {
	q, f := r.query, r.feed
	if r.differs || !q.current() {
		f.queries.Add(-1)
		q.Refuse()
		return
	}
	q.feed = f
	if q.IsWait() {
		f.addWait(q)
		return
	}
	f.delivered = r.seq
	t := f.addWatch(q)
	h.watched[f] = struct{}{}
	if t.recent == nil {
		h.withRecent = append(h.withRecent, t)
	}
	if t.recent == nil || t.recent.seq != r.seq {
		t.recent = &snapshot{ensemble: f.Ensemble, seq: r.seq, prefix: q.prefix, keys: r.snapshot, takenAt: r.takenAt, small: r.small}
	}
	q.pin = &pin{most: r.pin.bytes + r.pin.most}
	f.pinning = append(f.pinning, q)
	q.subscriber.grow(q.pin, r.pin.bytes)
	q.subscriber.push(item{answers: true, snapshot: t.recent, pin: q.pin})
}

// cancel ends a query that its subscriber has given up or replaced.
func (h *Hub) cancel(q *Query) {
	if q.feed != nil {
		h.drop(q)
		q.end()
	}
}

// drop takes a query out of its feed.
func (h *Hub) drop(q *Query) {
	f := q.feed
	q.feed = nil
	if q.IsWait() {
		f.removeWait(q)
	} else {
		f.removeWatch(q)
		f.pinning = slices.DeleteFunc(f.pinning, func(other *Query) bool { return other == q })
	}
	if len(f.topics) == 0 {
		h.release(f, nil)
		delete(h.watched, f)
	}
	f.queries.Add(-1)
}

func (h *Hub) endFeed(f *Feed) {
	var queries []*Query
	for _, t := range f.topics {
		queries = append(queries, t.watches...)
	}
	for _, waits := range f.waits {
		queries = slices.AppendSeq(queries, maps.Keys(waits))
	}
	for _, q := range queries {
		q.feed = nil
		q.end()
	}
	h.release(f, nil)
	f.audience = audience{}
	delete(h.watched, f)
}

func (a *audience) addWatch(q *Query) *topic {
	if a.topics == nil {
		a.topics = make(map[string]*topic)
	}
	t := a.topics[q.prefix]
	if t == nil {
		t = new(topic)
		a.topics[q.prefix] = t
	}
	t.watches = append(t.watches, q)
	if !slices.Contains(a.lengths, len(q.prefix)) {
		a.lengths = append(a.lengths, len(q.prefix))
	}
	return t
}

func (a *audience) removeWatch(q *Query) {
	t := a.topics[q.prefix]
	t.watches = slices.DeleteFunc(t.watches, func(other *Query) bool { return other == q })
	if len(t.watches) > 0 {
		return
	}
	delete(a.topics, q.prefix)
	for prefix := range a.topics {
		if len(prefix) == len(q.prefix) {
			return
		}
	}
	a.lengths = slices.DeleteFunc(a.lengths, func(length int) bool { return length == len(q.prefix) })
}

func (a *audience) addWait(q *Query) {
	if a.waits == nil {
		a.waits = make(map[string]map[*Query]struct{})
	}
	for _, seen := range q.seen {
		if a.waits[seen.Key] == nil {
			a.waits[seen.Key] = make(map[*Query]struct{})
		}
		a.waits[seen.Key][q] = struct{}{}
	}
}

func (a *audience) removeWait(q *Query) {
	for _, seen := range q.seen {
		delete(a.waits[seen.Key], q)
		if len(a.waits[seen.Key]) == 0 {
			delete(a.waits, seen.Key)
		}
	}
	if len(a.waits) == 0 {
		a.waits = nil // A map never shrinks.
	}
}
