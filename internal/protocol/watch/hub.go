package watch

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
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
	// withheldBytes is the sum over all backlogs, and backlogs their number.
	withheldBytes, backlogs int
}

// audience is who listens to a feed.
type audience struct {
	// sole is the topic if there is just one, which spares fetching the map.
	solePrefix string
	sole       *topic
	topics     map[string]*topic
	// lengths lists the length of each topic's prefix, once, so that a key is matched by a few lookups.
	lengths  []int
	waits    map[string]map[*Query]struct{} // by key
	searched table.Searched
	// pinning is the watches whose snapshots may not have been sent yet.
	pinning []*Query
	// delivered is the last write that the topics have been given, and backlogs counts those that have one.
	delivered table.Seq
	backlogs  int
	// vouchedAt is up to when the feed was complete at the last mark, or zero. Vouched is what it had posted by then.
	vouchedAt mono.Time
	vouched   table.Seq
}

// topic is the watches of one prefix in one feed.
type topic struct {
	watches []*Query
	// recent is its last snapshot, until the next mark. Subscribers tend to come together.
	recent *snapshot
	// backlog is nil unless some of its keys are in doubt. Unfinished has the snapshots that wait for it, oldest first.
	backlog    *backlog
	unfinished []*snapshot
	// touched is set if the write in hand concerns it, and entries and doubts collect its part of that.
	touched bool
	entries []byte
	doubts  []marks.PartEvent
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
// instant goes first. Current returns that instant, or zero. While writes are held back, the mark names
// the time of the first.
func (h *Hub) Mark(now mono.Time, current func(*Feed) mono.Time) {
	h.Deliver()
	for f := range h.watched {
		f.vouchedAt = min(now, current(f))
		f.vouched = table.Seq(f.posted.Load())
	}
	h.Deliver()

	for _, t := range h.withRecent {
		t.recent = nil
	}
	h.withRecent = nil

	behind := make(map[*Subscriber]time.Duration)
	for f := range h.watched {
		h.endStuckWatches(f, now)
		if f.vouchedAt == now && f.backlogs == 0 {
			continue
		}
		for _, t := range f.topics {
			completeAt := f.vouchedAt
			if t.backlog != nil {
				completeAt = min(completeAt, t.backlog.writes[0].madeAt)
			}
			for _, q := range t.watches {
				if q.awaited != nil {
					q.answer(item{}) // Its doubts may last, and must not hold up the subscriber's other watches.
				} else {
					behind[q.subscriber] = max(behind[q.subscriber], now.Sub(completeAt))
				}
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
	for changes := codec.NewReader(r.changes); r.feed.waits != nil && changes.More(); {
		r.feed.endWaits(h, table.ReadEntry(&changes).Key)
	}
	f, changes := r.feed, slices.Clip(r.changes)
	r.ending.Visit(&f.searched, func(key []byte) {
		f.endWaits(h, key)
		if len(f.topics) > 0 {
			changes = table.Entry{Key: key}.Append(changes)
		}
	})
	f.unpin(func(q *Query) bool { return !q.subscriber.grow(q.pin, r.retires) })
	f.delivered = r.seq
	// A change is copied for each prefix that it has, and subscribers choose how many those are.
	if len(changes)*len(f.lengths) > chunkBytes {
		h.makeRoom(f, changes)
	}
	f.match(changes, func(t *topic, entry []byte) {
		if h.touch(t); !t.unwanted {
			t.entries = append(t.entries, entry...)
		}
	})
	for _, event := range r.doubts {
		for _, key := range event.Keys {
			topicsOf(&f.audience, key, func(t *topic) {
				if h.touch(t); len(t.doubts) == 0 || t.doubts[len(t.doubts)-1] != event {
					t.doubts = append(t.doubts, event)
				}
			})
		}
	}
	for _, t := range h.touched {
		if t.backlog != nil || len(t.doubts) > 0 {
			h.withhold(t, r, t.doubts)
		} else if !t.unwanted {
			t.send(f, r.seq, t.entries)
		}
		const keptBytes = 512
		t.touched, t.entries, t.doubts, t.size, t.unwanted = false, t.entries[:0], nil, 0, false
		if cap(t.entries) > keptBytes {
			t.entries = nil
		}
	}
	clear(h.touched)
	h.touched = h.touched[:0]
}

// unpin takes some watches off those that are pinning.
func (f *Feed) unpin(done func(*Query) bool) {
	if before := len(f.pinning); before > 0 {
		f.pinning = slices.DeleteFunc(f.pinning, done)
		f.unfiltered.Add(int32(len(f.pinning) - before))
	}
}

func (h *Hub) touch(t *topic) {
	if !t.touched {
		t.touched, h.touched = true, append(h.touched, t)
	}
}

// send queues one message for the watches that have had their snapshots.
func (t *topic) send(f *Feed, seq table.Seq, entries []byte) {
	changes := frame.Frame{Kind: frame.Changes, ID: uint64(f.Ensemble), Number: uint64(seq), Entries: entries}
	encoded := changes.Append(make([]byte, 0, len(entries)+frame.Overhead))
	for _, q := range t.watches {
		if q.awaited == nil {
			q.subscriber.push(item{frame: encoded})
		}
	}
}

// makeRoom charges subscribers for their parts of a write before those are copied.
func (h *Hub) makeRoom(f *Feed, changes []byte) {
	f.match(changes, func(t *topic, entry []byte) {
		h.touch(t)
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
		key, _ := frame.Subject(table.ReadEntry(&r).Key)
		end := len(changes) - r.Len()
		topicsOf(a, key, func(t *topic) { visit(t, changes[start:end]) })
		start = end
	}
}

func topicsOf[Key string | []byte](a *audience, key Key, visit func(*topic)) {
	if n := len(a.solePrefix); a.sole != nil {
		if n <= len(key) && string(key[:n]) == a.solePrefix {
			visit(a.sole)
		}
		return
	}
	for _, length := range a.lengths {
		if length > len(key) {
			continue
		}
		if t := a.topics[string(key[:length])]; t != nil {
			visit(t)
		}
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
	if !q.IsWait() {
		defer f.starting.Add(-1)
	}
	if r.differs || !q.current() {
		f.queries.Add(-1)
		f.unfiltered.Add(-1)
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
	doubts := slices.DeleteFunc(r.doubts, func(e marks.PartEvent) bool {
		return t.backlog != nil || !slices.ContainsFunc(e.Keys, func(key string) bool { return strings.HasPrefix(key, q.prefix) })
	})
	waits := t.backlog != nil || len(doubts) > 0
	// A ticket begins a backlog without a write, so a snapshot of the same write may have been finished before that.
	if t.recent == nil || t.recent.seq != r.seq || waits && !slices.Contains(t.unfinished, t.recent) {
		t.recent = &snapshot{ensemble: f.Ensemble, seq: r.seq, prefix: q.prefix, keys: r.snapshot, takenAt: r.takenAt, small: r.small}
		if waits {
			t.unfinished = append(t.unfinished, t.recent)
		}
		if t.backlog != nil {
			t.recent.amend(t.backlog.pools.asSent(maps.Keys(t.backlog.pools)))
		}
	}
	q.pin = &pin{most: r.pin.bytes + r.pin.most}
	f.pinning = append(f.pinning, q)
	q.subscriber.grow(q.pin, r.pin.bytes)
	if waits {
		q.awaited = t.recent
		h.withhold(t, r, doubts)
	} else {
		q.answer(item{snapshot: t.recent, pin: q.pin})
	}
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
		f.unfiltered.Add(-1)
	} else {
		h.leave(f, q)
		f.removeWatch(q)
		f.unpin(func(other *Query) bool { return other == q })
	}
	if len(f.topics) == 0 {
		delete(h.watched, f)
	}
	f.queries.Add(-1)
}

func (h *Hub) endFeed(f *Feed) {
	var queries []*Query
	for _, t := range f.topics {
		queries = append(queries, t.watches...)
		h.dropBacklog(f, t)
	}
	for _, waits := range f.waits {
		queries = slices.AppendSeq(queries, maps.Keys(waits))
	}
	for _, q := range queries {
		q.feed = nil
		q.end()
	}
	f.topicsMu.Lock()
	f.audience = audience{}
	f.topicsMu.Unlock()
	delete(h.watched, f)
}

func (f *Feed) addWatch(q *Query) *topic {
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	if f.topics == nil {
		f.topics = make(map[string]*topic)
	}
	t := f.topics[q.prefix]
	if t == nil {
		t = new(topic)
		f.topics[q.prefix] = t
		f.findSole()
	}
	t.watches = append(t.watches, q)
	if !slices.Contains(f.lengths, len(q.prefix)) {
		f.lengths = append(f.lengths, len(q.prefix))
	}
	return t
}

func (f *Feed) removeWatch(q *Query) {
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	t := f.topics[q.prefix]
	t.watches = slices.DeleteFunc(t.watches, func(other *Query) bool { return other == q })
	if len(t.watches) > 0 {
		return
	}
	delete(f.topics, q.prefix)
	f.findSole()
	for prefix := range f.topics {
		if len(prefix) == len(q.prefix) {
			return
		}
	}
	f.lengths = slices.DeleteFunc(f.lengths, func(length int) bool { return length == len(q.prefix) })
}

func (a *audience) findSole() {
	if a.solePrefix, a.sole = "", nil; len(a.topics) == 1 {
		for a.solePrefix, a.sole = range a.topics {
		}
	}
}

func (f *Feed) addWait(q *Query) {
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	if f.waits == nil {
		f.waits = make(map[string]map[*Query]struct{})
	}
	for _, seen := range q.seen {
		if f.waits[seen.Key] == nil {
			f.waits[seen.Key] = make(map[*Query]struct{})
		}
		f.waits[seen.Key][q] = struct{}{}
	}
}

func (f *Feed) removeWait(q *Query) {
	f.topicsMu.Lock()
	defer f.topicsMu.Unlock()
	for _, seen := range q.seen {
		delete(f.waits[seen.Key], q)
		if len(f.waits[seen.Key]) == 0 {
			delete(f.waits, seen.Key)
		}
	}
	if len(f.waits) == 0 {
		f.waits = nil // A map never shrinks.
	}
}
