package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// A store needs room even to delete: for the record that says so, and for the round of the snapshot that
// gives the space back. So it asks its caller to stop growing while that much is still free. In case
// another program takes it, the store also holds it in advance, as ballast.
//
// All of these are measured in units. A unit is the size of the largest segment.
const (
	maxUnitBytes = 8 << 20
	minUnitBytes = 64 << 10
	// unitsPerDisk makes the unit smaller on a disk of under 1 GiB.
	unitsPerDisk = 128

	// reserveUnits is the least that must be free for the data to grow.
	reserveUnits = 32
	// backlogUnits is how much a caller should let wait for a commit.
	backlogUnits = 8
	// leastSegmentBytes is for a small store, so that a thousand idle nodes fit on one disk.
	leastSegmentBytes = 256 << 10
)

// extent is the size and the shape of the log.
type extent struct {
	// snapshot is how many of the bytes are slices of the snapshot.
	bytes, snapshot int64
	// grain is the size of the segments at its ends, which are freed whole or not at all.
	grain int64
	// hump is the most by which saving its slices again makes the log grow, before that frees them.
	hump int64
	// closed and head are its segments. The writes from moving on are in a frame that the next commits may move.
	closed []span
	head   span
	moving uint64
}

func (e *extent) spans() []span {
	if e.head.of == nil {
		return e.closed
	}
	return append(slices.Clip(e.closed), e.head)
}

// changes returns what the log has beside the snapshot.
func (e *extent) changes() int64 { return e.bytes - e.snapshot }

// space is what the store knows of its disk. Any goroutine may read it.
type space struct {
	unit int64
	// keepFree is Options.KeepFree.
	keepFree int64
	// all is what the store has or could take, and unclaimed the part that any program could.
	all, unclaimed atomic.Int64
	// held and expected are what Expect was last told.
	held, expected atomic.Int64
	log            atomic.Pointer[extent]
	// starved is set while a commit is waiting for room.
	starved atomic.Bool
	// misfit is the size of a slice of the snapshot for which there was no room, until something is deleted.
	misfit atomic.Int64
	// slice is the size of the largest slice of this round and the last. One is at least a whole value.
	slice atomic.Int64
	// wanted is the credit that the caller is waiting for.
	wanted atomic.Int64
}

// needed returns the free space that the store needs to keep up with overwrites. It grows with the
// data, because the snapshot writes all of that for each time that overwrites use this up.
func (s *space) needed() int64 { return max(reserveUnits*s.unit, s.expected.Load()/4) }

func (s *space) reserve() int64 { return max(s.needed(), s.keepFree) }

// outlook returns what will be free once the data takes what is expected, and the garbage is gone.
func (s *space) outlook() int64 { return s.forData() - s.expected.Load() }

// forData leaves out the room for a backlog, which has to be written whatever the level is by then.
func (s *space) forData() int64 { return s.all.Load() - backlogUnits*s.unit }

// garbage returns what the log has beyond one copy of the data, once the snapshot has made that.
func (s *space) garbage() int64 {
	log := s.log.Load()
	return log.changes() + max(log.snapshot-s.held.Load(), 0)
}

// slack returns the room that there is for garbage.
func (s *space) slack() int64 { return s.all.Load() - s.held.Load() }

// unused returns the room that the log has not taken.
func (s *space) unused() int64 { return s.all.Load() - s.log.Load().bytes }

// stuck reports whether the snapshot has no room to go on. Then only deletes, or more room, can help.
func (s *space) stuck() bool {
	return s.sliceRoom(blockBytes) < max(2*leastSliceBytes, s.misfit.Load())
}

// urgency returns the level that the garbage alone calls for.
func (s *space) urgency() room.Level {
	slack := s.slack()
	switch left, usual := slack-s.garbage(), min(slack, reserveUnits*s.unit); {
	case s.starved.Load():
		return room.None
	case s.stuck() && s.unused() > s.log.Load().grain*3/2:
		return room.Exhausted
	case left <= usual/4:
		return room.None // The rest is for the snapshot, and for elections, without which there are no reads.
	case left < usual/2 || s.stuck():
		return room.Exhausted
	}
	return room.Plenty
}

func (s *space) brim() int64 { return s.forData() - s.needed()*3/4 }

func (s *space) level() room.Level {
	switch urgency, free := s.urgency(), s.outlook(); {
	case urgency > room.Plenty:
		return urgency
	case s.expected.Load() > s.brim():
		return room.Overfull
	case free < s.reserve() || s.slack()-s.garbage() < s.reserve() && s.behind():
		return room.Full
	}
	return room.Plenty
}

// segmentBytes returns the capacity for a new segment, given how many bytes are waiting to be written.
func (s *space) segmentBytes(waiting int) int {
	bytes := int64(leastSegmentBytes)
	for 8*bytes < max(s.log.Load().bytes, s.held.Load(), 8*int64(waiting)) {
		bytes *= 2
	}
	return int(min(bytes, s.unit))
}

// Room says which writes the store has room for. It does no I/O, and is at most a second old.
func (s *Store) Room() room.Level { return s.space.level() }

// Capacity returns how large the data can be before there is no room to grow, and before repairs must give
// way to each other. By then little more than half of the room that the store needs is left, or the credit is about to run out.
func (s *Store) Capacity() (full, cramped int64) {
	all, needed := s.space.forData(), s.space.needed()
	return all - s.space.reserve(), max(all-needed, min(all-needed*9/16, s.space.mostForRepairs()))
}

// Brim returns how large the data can be without making the store overfull.
func (s *Store) Brim() int64 { return s.space.brim() }

// Expect says the most that a round of the snapshot would take now, and how large that may get by writes
// that the caller does not count as growth. The room for those must be there beforehand. The store paces
// the snapshot by these figures, so they should be given before each commit.
func (s *Store) Expect(held, mayGrowTo int64) {
	if held < s.space.held.Swap(held) {
		s.space.misfit.Store(0)
	}
	s.space.expected.Store(max(held, mayGrowTo))
	s.keeper.start()
}

// FreeBytes returns the room left for the store, which includes its ballast. Like Room, it does no I/O.
func (s *Store) FreeBytes() (free uint64, known bool) {
	all := s.space.all.Load()
	return uint64(max(all-s.space.log.Load().bytes, 0)), all < unlimited
}

// DiskBytes returns the size of the log.
func (s *Store) DiskBytes() uint64 { return uint64(s.space.log.Load().bytes) }

// ReserveBytes returns the FreeBytes below which there is no room to grow.
func (s *Store) ReserveBytes() uint64 {
	space := &s.space
	return uint64(max(space.reserve()+backlogUnits*space.unit+space.expected.Load()-space.log.Load().bytes, 0))
}

// BacklogBytes returns how much a caller should let wait for a commit: 64 MiB, or less on a small disk.
func (s *Store) BacklogBytes() int { return int(backlogUnits * s.space.unit) }

func unitFor(d directory) int64 {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil || usage.TotalBytes == 0 {
		return maxUnitBytes
	}
	return int64(wholeBlocks(int(min(max(usage.TotalBytes/unitsPerDisk, minUnitBytes), maxUnitBytes))))
}

func isNoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func unlessNoRoom(err error) error {
	if isNoRoom(err) {
		return nil
	}
	return err
}
