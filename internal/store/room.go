package store

import (
	"errors"
	"io/fs"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// A store needs free space even to delete: for the log, for the checkpoint, and for the
// compaction that gives the space back. So it asks its caller to stop growing while that much
// is still free. In case another program takes it, the store also holds some in advance: the logs
// are allocated ahead, and a write that finds no room is given some from the ballast.
//
// All of these are measured in units. A unit is how full a log gets before its checkpoint, and
// how much one step of a compaction writes.
const (
	maxUnitBytes = 8 << 20
	minUnitBytes = 64 << 10
	// unitsPerDisk makes the unit smaller on a disk of under 1 GiB.
	unitsPerDisk = 128

	// reserveUnits is the least that must be free for the data to grow.
	reserveUnits = 32
	// ballastUnits is enough for the largest checkpoint twice, since another program may take what is
	// given up for the first try, and then for a step of a compaction.
	ballastUnits = 2*(maxLogUnits+1) + 2
	// recoveredUnits is how much must be free before a store that ran out takes all writes again.
	recoveredUnits = 4

	// Each log has reservedLogUnits allocated. When its checkpoint is late it goes on growing,
	// and at maxLogUnits commits wait.
	reservedLogUnits = 4
	maxLogUnits      = 8
	// aheadLogUnits is how far the allocation of a late log stays ahead of its commits.
	aheadLogUnits = 2
)

// space is what the store knows of its disk. Any goroutine may read it.
type space struct {
	unit int64
	// keepFree is Options.KeepFree.
	keepFree int64
	// free includes the ballast.
	free atomic.Int64
	// tables is the size of all tables, and fresh that of the checkpoints not yet compacted.
	tables, fresh atomic.Int64
	// expected is what Expect was last told.
	expected atomic.Int64
	// logUsed and logReserved describe the current log.
	logUsed, logReserved atomic.Int64
	// otherUsed is the length of the log that awaits its checkpoint, or zero.
	otherUsed atomic.Int64
	// starved is set when a write has found no room, even without the ballast.
	starved atomic.Bool
}

// needed returns the free space that the store needs to keep up with overwrites. It grows with the
// data, because a compaction rewrites all of that for each time that overwrites use this up.
func (s *space) needed() int64 { return s.neededFor(s.tables.Load() - s.fresh.Load()) }

func (s *space) neededFor(data int64) int64 { return max(reserveUnits*s.unit, data/4) }

// outlook returns what will be free, and what will be needed, once the data takes what is expected
// and the garbage is gone.
func (s *space) outlook() (free, needed int64) {
	expected := s.expected.Load()
	return s.free.Load() + s.tables.Load() - expected, s.neededFor(expected)
}

func (s *space) reserve() int64 { return max(s.needed(), s.keepFree) }

// unclaimed returns what will be free once both logs have had their checkpoints.
func (s *space) unclaimed() int64 { return s.free.Load() - s.logUsed.Load() - s.otherUsed.Load() }

func (s *space) overfull() bool { return s.unclaimed() < s.needed()*3/4 }

// logLimit returns the length of the log at which commits wait. When room is short, the log stays
// within what is allocated to it, and leaves the rest for its own checkpoint.
func (s *space) logLimit() int64 {
	if s.overfull() {
		return reservedLogUnits * s.unit
	}
	return maxLogUnits * s.unit
}

// level also refuses growth for the sake of what is expected, which is no reason to refuse anything else.
func (s *space) level() room.Level {
	level := s.presentLevel()
	switch free, needed := s.outlook(); {
	case s.expected.Load() == 0:
	case free < needed*3/4:
		return max(level, room.Overfull)
	case free < max(needed, s.keepFree):
		return max(level, room.Full)
	}
	return level
}

func (s *space) presentLevel() room.Level {
	logUsed, logLimit := s.logUsed.Load(), s.logLimit()
	starved := s.starved.Load()
	if starved {
		logLimit = min(logLimit, s.logReserved.Load())
	}
	switch {
	case !starved && s.unclaimed() >= s.reserve():
		return room.Plenty
	case logUsed > logLimit*7/8:
		return room.None // The rest of the log is for elections, without which there are no reads.
	case starved || logUsed > logLimit/2:
		return room.Exhausted
	case s.overfull():
		return room.Overfull
	}
	return room.Full
}

// Room says which writes the store has room for. It does no I/O, and is at most a second old.
func (s *Store) Room() room.Level { return s.space.level() }

// Capacity returns how large the data can be before there is no room to grow, and before little more
// than half of the room that the store needs is left. That is still enough for a full log, its
// checkpoint and their compaction.
func (s *Store) Capacity() (full, cramped int64) {
	space := &s.space
	all, needed := space.free.Load()+space.tables.Load(), space.neededFor(space.expected.Load())
	return all - max(needed, space.keepFree), all - needed*9/16
}

// Expect says how large the data may get by writes that the caller does not count as growth. Those
// can make values longer, or less compressible, so the room for them must be there beforehand.
func (s *Store) Expect(bytes int64) { s.space.expected.Store(bytes) }

// FreeBytes returns the room left for the store, which includes its ballast.
func (s *Store) FreeBytes() (uint64, error) {
	s.ballast.mu.Lock()
	defer s.ballast.mu.Unlock()
	usage, err := s.fs.GetDiskUsage(s.dir)
	return usage.AvailBytes + uint64(s.ballast.bytes.Load()), err
}

// ReserveBytes returns the FreeBytes below which there is no room to grow.
func (s *Store) ReserveBytes() uint64 {
	space := &s.space
	expected := space.expected.Load()
	toCome := expected - space.tables.Load()
	return uint64(max(space.reserve(), toCome+max(space.neededFor(expected), space.keepFree)))
}

// BacklogBytes returns how much a caller should let wait for a commit: 64 MiB, or less on a small disk.
func (s *Store) BacklogBytes() int { return int(maxLogUnits * s.space.unit) }

func unitFor(disk vfs.FS, dir string) int64 {
	usage, err := disk.GetDiskUsage(dir)
	if err != nil || usage.TotalBytes == 0 {
		return maxUnitBytes
	}
	return int64(wholeBlocks(int(min(max(usage.TotalBytes/unitsPerDisk, minUnitBytes), maxUnitBytes))))
}

// measureFree takes a disk that cannot say for one with room.
func (s *Store) measureFree() {
	const unlimited = math.MaxInt64 / 4
	free, err := s.FreeBytes()
	if err != nil {
		free = unlimited
	}
	s.space.free.Store(int64(min(free, unlimited)))
}

// holdRoom sizes the logs' allocations and the ballast, and leaves the given number of bytes
// free. Both stay small while the store is, so that a thousand idle nodes fit on one disk.
func (s *Store) holdRoom(leave int64) {
	space := &s.space
	const least = 1 << 20
	inProportion := int64(least)
	for inProportion < 2*(space.tables.Load()+space.logUsed.Load()) {
		inProportion *= 2
	}

	perLog := min(inProportion, reservedLogUnits*space.unit)
	tooSmall := space.logReserved.Load() < perLog || int64(s.other.reserved) < perLog
	if tooSmall && space.free.Load()-s.ballast.bytes.Load() >= leave {
		s.mu.Lock()
		_ = s.current.reserve(int(perLog))
		_ = s.other.reserve(int(perLog))
		s.publishLog()
		s.mu.Unlock()
		s.measureFree()
	}

	// Until a compaction ends, what it has copied from the checkpoints is on the disk twice.
	wanted := min(2*inProportion, ballastUnits*space.unit) + space.fresh.Load()
	// What is expected has been promised, so no other program may take its room either.
	toCome := max(space.expected.Load()-space.tables.Load(), 0)
	usual := wanted
	wanted += toCome
	if s.ballast.bytes.Load() > wanted+space.unit {
		s.ballast.shrink(wanted)
	}
	// That part may be large, and commits wait while the ballast grows, so it is added in steps.
	step := max(usual, s.ballast.bytes.Load()+reservedLogUnits*space.unit)
	s.ballast.grow(min(wanted, step, space.free.Load()-leave))
}

// allocateAhead leaves a late log room for elections, should another program fill the disk just then.
func (s *Store) allocateAhead(l *logFile) {
	unit := int(s.space.unit)
	late := l.used >= (reservedLogUnits-1)*unit
	if late && l.reserved < l.used+unit && !s.space.starved.Load() {
		// If there is no room, the store now counts as starved, and keeps what the log has left.
		_ = s.withRoom(aheadLogUnits*s.space.unit, func() error { return l.reserve(l.used + aheadLogUnits*unit) })
	}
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

// withRoom tries a write of at most the given size. If there was no room, it gives up that much
// ballast and tries once more. The write must start from scratch each time, because a failed sync may
// have dropped what came before it.
func (s *Store) withRoom(bytes int64, write func() error) error {
	err := write()
	if isNoRoom(err) {
		spent := s.ballast.spend(bytes)
		err = write()
		if spent {
			s.ballast.noteOutcome(isNoRoom(err))
		}
		s.measureFree()
	}
	if isNoRoom(err) && !s.space.starved.Swap(true) {
		s.log.Warn("the disk has no room at all; free some, and the node will go on by itself", "dir", s.dir, "err", err)
	}
	return err
}

// persist makes a write whose failure Pebble must never hear of. It waits for room, except while
// the store opens or closes.
func (s *Store) persist(write func() error) {
	err := s.withRoom(s.space.unit, write)
	for isNoRoom(err) && s.opened.Load() {
		select {
		case <-time.After(100 * time.Millisecond):
			err = s.withRoom(s.space.unit, write)
		case <-s.closing:
			s.fuse.halt(errors.Join(fs.ErrClosed, err))
		}
	}
	s.fuse.halt(err)
}
