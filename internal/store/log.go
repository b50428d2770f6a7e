package store

import (
	"slices"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/protocol/snapshot"
)

// log is the segments that hold something, oldest first. It takes them from the ballast, and gives them
// back when the snapshot has lapped them.
type log struct {
	dir     directory
	ballast *ballast
	// closed is the segments before the head. closedBytes and closedSnapshot are their sums.
	closed                      []*segment
	closedBytes, closedSnapshot int64
	head                        head
	// hump and spans are for the extent. The hump is zero if the closed segments have changed since.
	hump  int64
	spans []span
	// released is the capacity of all the segments that have been given back.
	released int64

	// start and last are the numbers of the oldest write that is needed, and of the newest.
	start, last uint64
	// needed is start, for other goroutines. It moves before any segment is freed.
	needed atomic.Uint64
	// cursor is where the snapshot was at the end of the last whole commit.
	cursor snapshot.Cursor
	// failed is set if the last write did. It may be whole on the disk, so its number can only go to the same frame again.
	failed bool
}

// append makes a batch durable. One that does not fit in the head is written in parts, each synced before
// the next is begun. That costs a sync, so unless the log must be packed, a little of a segment is left
// unused instead. After a failure it may be called again for the same batch.
func (l *log) append(b *Batch, packed bool) error {
	h := &l.head
	for {
		rest := b.Len() - b.written
		if room := h.room(); room < rest && !l.failed {
			// A batch that cannot be finished must not use up what a restart would need for elections.
			if made, err := l.ballast.provide(rest - room); err != nil {
				return err
			} else if made {
				h.progressed()
			}
			if room < 0 || !packed && h.used > 0 && room < h.capacity/8 {
				if err := l.advance(rest); err != nil {
					return err
				}
			}
		}
		f := header{length: min(rest, h.room()), first: l.last + 1, last: l.last + 1, start: l.start, cursor: l.cursor + b.advance}
		f.snapshotBytes = int(int64(b.snapshotBytes) * int64(f.length) / int64(max(b.Len(), 1)))
		if b.written > 0 {
			f.part |= hasEarlier
		}
		lapped := 0
		if f.length < rest {
			f.part |= hasLater
		} else if lapped = l.lappedBy(f.cursor); lapped > 0 {
			f.start = l.closed[lapped-1].last + 1
		}
		err := h.append(f, b)
		if l.failed = err != nil; l.failed {
			return err
		}
		l.last = f.last
		b.written += f.length
		if f.part&hasLater == 0 {
			l.start, l.cursor = f.start, f.cursor
			l.needed.Store(l.start)
			l.release(lapped)
			return nil
		}
		h.progressed()
	}
}

// advance closes the head, and goes on in another segment. The given number of bytes are waiting.
func (l *log) advance(waiting int) error {
	next, err := l.ballast.take(0, waiting)
	if err != nil {
		return err
	}
	return l.moveTo(next, 0)
}

func (l *log) moveTo(next *segment, used int) error {
	old := l.head.segment
	if err := l.head.moveTo(l.dir, next, used); err != nil {
		return err
	}
	if old != nil {
		l.close(old)
	}
	return nil
}

func (l *log) close(s *segment) {
	l.closed = append(l.closed, s)
	l.closedBytes += int64(s.capacity)
	l.closedSnapshot += int64(s.snapshotBytes)
	l.hump = 0
}

// lappedBy returns how many of the oldest segments are not needed once the snapshot has reached a cursor.
func (l *log) lappedBy(cursor snapshot.Cursor) (segments int) {
	for segments < len(l.closed) && cursor.Laps(l.closed[segments].cursor) {
		segments++
	}
	return segments
}

// release must wait until a durable frame says that the log starts after these segments.
func (l *log) release(segments int) {
	for _, s := range l.closed[:segments] {
		l.closedBytes -= int64(s.capacity)
		l.closedSnapshot -= int64(s.snapshotBytes)
		l.released += int64(s.capacity)
		l.hump = 0
		l.ballast.put(s)
	}
	l.closed = slices.Delete(l.closed, 0, segments)
}

// travelled returns how far the head has moved, padding included, since the log was opened.
func (l *log) travelled() int64 { return l.released + l.closedBytes + int64(l.head.used) }

// publish tells other goroutines about the log.
func (l *log) publish(to *space) {
	e := &extent{bytes: l.closedBytes, snapshot: l.closedSnapshot, moving: l.last + 1}
	if h := &l.head; h.segment != nil {
		e.bytes, e.snapshot, e.grain = e.bytes+int64(h.used), e.snapshot+int64(h.snapshotBytes), int64(h.capacity)
		if e.head = (span{h.segment, h.used, l.last}); h.tailAt != noBlock {
			e.moving = h.tail.first
		}
	}
	if len(l.closed) > 0 {
		if l.hump == 0 {
			l.hump, l.spans = l.findHump(), make([]span, len(l.closed))
			for i, s := range l.closed {
				l.spans[i] = span{s, s.capacity, s.last}
			}
		}
		e.grain, e.hump, e.closed = max(e.grain, int64(l.closed[0].capacity)), l.hump, l.spans
	}
	to.log.Store(e)
}

// findHump follows a round. A commit's segments share its cursor, so none is freed until all their slices have been saved again.
func (l *log) findHump() int64 {
	var hump, saved, freed, passed int64
	for i, s := range l.closed {
		// The commit that ends the segment before may go on in this one.
		saved += int64(s.snapshotBytes)
		if hump = max(hump, saved-freed); i > 0 && s.cursor != l.closed[i-1].cursor {
			freed = passed
		}
		passed += int64(s.capacity)
	}
	return max(hump, saved+int64(l.head.snapshotBytes)-freed, 1)
}
