package watch

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// maxWithheldBytes is the limit for one backlog, and maxInboxBytes that for all. Beyond that, those above the average
// are given up too. Their topics' watches start again from snapshots.
const maxWithheldBytes = table.MaxWriteBytes

// withhold passes a record through a topic's backlog, and sends all that no longer has to wait.
func (h *Hub) withhold(t *topic, r *record, doubts []marks.PartEvent) {
	f := r.feed
	if t.backlog == nil {
		t.backlog = newBacklog(t.watches[0].prefix)
		f.backlogs++
		h.backlogs++
	}
	for i := 0; i < len(t.watches) && t.size > 0; i++ {
		t.watches[i].subscriber.expect(0)
	}
	b, before := t.backlog, t.backlog.bytes
	b.add(r.seq, r.madeAt, t.entries, doubts)
	for w := b.next(); w != nil && !t.unwanted; w = b.next() {
		if len(w.entries) > 0 {
			t.send(f, w.seq, w.entries)
		}
		t.finishSnapshots(w)
	}
	h.withheldBytes += b.bytes - before
	switch {
	case len(b.writes) == 0 && !t.unwanted:
		h.dropBacklog(f, t)
	case t.unwanted || b.bytes > maxWithheldBytes || h.withheldBytes > maxInboxBytes && b.bytes*h.backlogs >= h.withheldBytes:
		for _, q := range slices.Clone(t.watches) {
			h.cancel(q)
		}
	}
}

// longestWithheld is longer than a request can take, unless its home is down.
const longestWithheld = 2 * time.Second

// endStuckWatches has them wait for new snapshots instead. A mark covers all of a subscriber's watches on the node, so
// the others would not be known to be fresh for as long as the doubt lasts.
func (h *Hub) endStuckWatches(f *Feed, now mono.Time) {
	if f.backlogs == 0 {
		return
	}
	for _, t := range f.topics {
		if t.backlog == nil || now.Sub(t.backlog.writes[0].madeAt) <= longestWithheld {
			continue
		}
		for _, q := range slices.Clone(t.watches) {
			if q.awaited == nil {
				h.cancel(q)
			}
		}
	}
}

// finishSnapshots adds a message to the snapshots that wait. Each is sent once it has reached the write at which it was taken.
func (t *topic) finishSnapshots(w *heldWrite) {
	t.unfinished = slices.DeleteFunc(t.unfinished, func(s *snapshot) bool {
		s.amend(w.asSent)
		if s.amend(w.entries); w.seq < s.seq {
			return false
		}
		s.seq = w.seq
		for _, q := range t.watches {
			if q.awaited == s {
				q.awaited = nil
				q.answer(item{snapshot: s, pin: q.pin})
			}
		}
		return true
	})
}

// leave lets go of what was kept only for a watch that is about to be removed.
func (h *Hub) leave(f *Feed, q *Query) {
	t := f.topics[q.prefix]
	if q.awaited != nil && !slices.ContainsFunc(t.watches, func(other *Query) bool { return other != q && other.awaited == q.awaited }) {
		t.unfinished = slices.DeleteFunc(t.unfinished, func(s *snapshot) bool { return s == q.awaited })
		if t.recent == q.awaited {
			t.recent = nil
		}
	}
	if len(t.watches) == 1 {
		h.dropBacklog(f, t)
	}
}

func (h *Hub) dropBacklog(f *Feed, t *topic) {
	if t.backlog != nil {
		h.withheldBytes -= t.backlog.bytes
		t.backlog = nil
		f.backlogs--
		h.backlogs--
	}
}

// position returns the last write up to which a watch has been sent everything.
func (q *Query) position() table.Seq {
	if b := q.feed.topics[q.prefix].backlog; b != nil {
		return b.writes[0].first - 1
	}
	return max(q.feed.delivered, q.feed.vouched)
}

// Withholds reports whether any topic has a backlog. It must not overlap with the hub's work.
func (f *Feed) Withholds() bool { return f.backlogs > 0 }
