package store

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
)

// The snapshot goes round once for each allowance of changes, a little with every batch. So the log holds
// one copy of the data and one allowance, which bounds the disk's size and the time of a start. With room,
// the allowance is as large as the data, and each byte of changes costs one byte of snapshot.
const (
	// leastAllowanceUnits keeps a small store from saving all that it has over and over.
	leastAllowanceUnits = 4
	// leastSliceBytes spares most small commits a slice, and mostSliceBytes bounds the time for which the
	// caller holds its lock for one.
	leastSliceBytes = 4 << 10
	mostSliceBytes  = 64 << 10
	// mostCatchUpBytes is what one commit adds for a snapshot that is behind, unless that is urgent.
	mostCatchUpBytes = 1 << 20
	// restFactor is how many times as long as such a commit took the snapshot then rests, if there is room.
	restFactor = 8
)

// allowance returns how many bytes of changes may pile up during a round. Three times as much must fit: the
// changes, the copies of what they added, and what the next round adds before these are freed.
func (s *space) allowance() int64 {
	affordable := max((s.outlook()-s.reserve())/3, min(s.slack(), s.needed())/4, blockBytes)
	return min(max(s.held.Load(), leastAllowanceUnits*s.unit), affordable)
}

// tolerated returns how much removable garbage the log may have before the snapshot is behind.
func (s *space) tolerated() int64 { return s.allowance() * 5 / 4 }

// leeway returns how much the log can grow before the snapshot is behind: by more garbage, and by a copy of the data.
func (s *space) leeway() int64 { return max(s.tolerated()-s.removable(), 0) + s.held.Load() }

// packed reports whether the log cannot afford to leave the ends of segments unused.
func (s *space) packed() bool { return s.allowance() < s.held.Load()/2 || s.pressed() }

// catchUpBytes is smaller where the log can afford the padding, since writes wait for it.
func (s *space) catchUpBytes() int64 {
	if s.packed() {
		return min(2*s.unit, mostCatchUpBytes)
	}
	return min(2*s.unit, mostCatchUpBytes/4)
}

// behind reports whether the snapshot must go on even without changes: after deletes, after a burst, or
// because the room has shrunk. The padding of frames is garbage that no round would remove.
func (s *space) behind() bool {
	removable := s.removable()
	padding := s.held.Load() / s.catchUpBytes() * 2 * blockBytes
	return removable > padding && (removable > s.tolerated() || s.urgency() > room.Plenty) || s.pressed()
}

// sliceRoom returns the most snapshot that may go with a batch. It must be written before it frees anything, and
// may never get that far. So it leaves three segments, half for deletes and half for elections, unless deletes have
// left so little that a round is sure to fit.
func (s *space) sliceRoom(batchBytes int) int64 {
	grain := s.log.Load().grain
	kept := keptGrains * grain
	if s.held.Load() < grain*3/4 {
		kept = grain / 2
	}
	return s.unused() - int64(batchBytes) - kept
}

// pacer is the committing goroutine's account of the snapshot.
type pacer struct {
	// debt is what earlier commits have left unsaved. It is negative if they saved too much.
	debt int64
	// No commit catches up before restUntil.
	restUntil time.Time
	// slices is the size of the largest slice in the round that ends at roundEnd, and in the one before.
	slices   [2]int64
	roundEnd snapshot.Cursor
}

// sliced is told of a slice that starts at a cursor.
func (p *pacer) sliced(at snapshot.Cursor, bytes int, s *space) {
	if at.NextRound() != p.roundEnd {
		p.roundEnd, p.slices = at.NextRound(), [2]int64{0, p.slices[0]}
	}
	p.slices[0] = max(p.slices[0], int64(bytes))
	s.slice.Store(max(p.slices[0], p.slices[1]))
}

// debtWith returns the debt once some more bytes of changes are counted.
func (p *pacer) debtWith(changes int64, s *space) int64 {
	held := s.held.Load()
	due := float64(changes) * float64(held) / float64(s.allowance())
	return min(p.debt+int64(min(due, float64(held))), held)
}

// committed is told how much of the log a batch took. Padding counts as changes, since it is most of a small commit.
func (p *pacer) committed(b *Batch, took int64, s *space, began time.Time) {
	p.debt = p.debtWith(took-int64(b.snapshotBytes), s) - int64(b.snapshotBytes)
	if b.catchesUp {
		p.debt = max(p.debt, 0)
		p.restUntil = time.Now()
		if s.level() == room.Plenty {
			p.restUntil = p.restUntil.Add(restFactor * p.restUntil.Sub(began))
		}
	}
}

// Snapshot adds to a batch the next slice of the snapshot that is due with it, and reports whether it should be
// called again. The source must save to that batch, which must be the next to be committed. What it saves must
// be the state that all records so far have made. Records may be added between two calls.
func (s *Store) Snapshot(b *Batch, source Source) (more bool) {
	space := &s.space
	if b.advance == 0 {
		if 4*int64(b.expectedLen()) > s.ballast.size() {
			// The room beyond the ballast may have gone since it was measured.
			_ = s.ballast.measure(false)
		}
		owed := s.pacer.debtWith(int64(b.expectedLen()), space)
		wait, behind := s.CatchUpIn()
		if b.catchesUp = behind && wait <= 0; b.catchesUp {
			owed = max(owed, 0) + space.catchUpBytes()
			if space.urgency() > room.Plenty || space.pressed() {
				owed += 2 * space.unit
			}
		}
		// A large debt is spread over several commits, so that none takes much longer than its own changes would.
		b.owed = int(min(owed, space.sliceRoom(b.expectedLen())/2, 4*space.unit+2*int64(b.expectedLen()), space.pieceBytes()))
	}
	if b.owed < leastSliceBytes || space.sliceRoom(b.expectedLen()) < space.misfit.Load() {
		return false
	}
	// A slice ends only between two keys, and a value may be large. No commit must wait for room because of that.
	before := *b
	b.addSlice(source, s.log.cursor, min(b.owed-b.snapshotBytes, mostSliceBytes))
	if space.sliceRoom(b.expectedLen()) < 0 {
		space.misfit.Store(int64(b.Len() - before.Len()))
		*b = before
		return false
	}
	space.misfit.Store(0)
	s.pacer.sliced(s.log.cursor+before.advance, b.Len()-before.Len(), space)
	return b.snapshotBytes < b.owed && !b.advance.Laps(0)
}

// CatchUpIn says whether, and how soon, a batch should be committed for the sake of the snapshot alone. It must not
// overlap with a Commit.
func (s *Store) CatchUpIn() (wait time.Duration, behind bool) {
	if !s.space.behind() || s.space.stuck() {
		return 0, false
	}
	if s.space.pressed() {
		return 0, true
	}
	return time.Until(s.pacer.restUntil), true
}

// Lags reports whether commits are outrunning the snapshot on a disk that cannot afford it. If that goes on writes
// will be refused, so those that can be put off should be. It may be called on any goroutine.
func (s *Store) Lags() bool {
	space := &s.space
	return space.slack()-space.garbage() < space.needed() && space.behind()
}
