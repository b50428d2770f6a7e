package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// firstPause is how long the ballast is left alone after some was given up in vain.
const firstPause = 100 * time.Millisecond

// unlimited is the room on a disk that cannot be measured.
const unlimited = math.MaxInt64 / 8

var errNoSegment = errors.New("cannot add a file to the log")

// ballast is the segments that hold nothing. The log grows into them without asking the filesystem
// for anything, so a program that fills the disk cannot take their room.
type ballast struct {
	dir   directory
	space *space

	// sizing is held while a file is made or removed, so that the disk is not measured halfway.
	sizing sync.Mutex
	// allocated is the capacity of all segments, in the log or not, and numbered their highest number.
	allocated int64
	numbered  int
	// refused is set if the last segment found no room although the filesystem showed some, as it does under a quota.
	// The store then counts only on what it has, and gives none of that back.
	refused bool

	// returned is how many written bytes of a surplus have been removed in this turn of the keeper.
	returned atomic.Int64

	// mu is never held during I/O, since commits take it.
	mu sync.Mutex
	// spare ends with the segment that is best to use next.
	spare []*segment
	bytes int64
	// Nothing is spent before pausedUntil. The pause doubles each time that spending does not help,
	// until spending helps or the ballast grows again.
	pause       time.Duration
	pausedUntil time.Time
}

// byUse prefers a file that has been written all through, since its syncs are cheaper, and then a large one.
func byUse(a, b *segment) int {
	return cmp.Or(cmp.Compare(a.size/a.capacity, b.size/b.capacity), cmp.Compare(a.capacity, b.capacity))
}

func (b *ballast) size() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes
}

func (b *ballast) put(s *segment) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.snapshotBytes = 0
	at, _ := slices.BinarySearchFunc(b.spare, s, byUse)
	b.spare = slices.Insert(b.spare, at, s)
	b.bytes += int64(s.capacity)
}

// pick takes out the segment at the index that choose returns. If there is no such index it returns nil.
func (b *ballast) pick(choose func(spare []*segment) int) *segment {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := choose(b.spare)
	if i < 0 || i >= len(b.spare) {
		return nil
	}
	s := b.spare[i]
	b.spare = slices.Delete(b.spare, i, i+1)
	b.bytes -= int64(s.capacity)
	return s
}

// take returns the best segment with at least the given capacity. If it has to make one, it does so for the
// bytes that are waiting.
func (b *ballast) take(capacity, waiting int) (*segment, error) {
	for {
		if s := b.pick(func(spare []*segment) int {
			i := len(spare) - 1
			for i >= 0 && spare[i].capacity < capacity {
				i--
			}
			return i
		}); s != nil {
			return s, nil
		}
		if err := b.add(1, max(b.space.segmentBytes(waiting), capacity), true); err != nil {
			return nil, err
		}
	}
}

// provide makes sure that the ballast has room for frames with the given number of bytes, and reports whether it had to make any.
func (b *ballast) provide(bytes int) (made bool, err error) {
	lacking := int64(bytes+bytes/(minUnitBytes/headerBytes)+headerBytes) - b.size()
	if lacking <= 0 {
		return false, nil
	}
	capacity := b.space.segmentBytes(bytes)
	return true, b.add(int((lacking-1)/int64(capacity))+1, capacity, true)
}

// grow adds as many whole segments as the size allows.
func (b *ballast) grow(bytes int64) error {
	capacity := b.space.segmentBytes(0)
	return b.add(int((bytes-b.size())/int64(capacity)), capacity, false)
}

// retry returns an error if the filesystem still refuses segments.
func (b *ballast) retry() error {
	b.sizing.Lock()
	refused := b.refused
	b.sizing.Unlock()
	if !refused {
		return nil
	}
	return b.add(1, b.space.segmentBytes(0), false)
}

// add makes segments, and keeps those that it has made if it fails. Some filesystems cannot allocate ahead.
// There a store has no ballast but what its log has given back, and makes a segment only when that is needed.
func (b *ballast) add(count, capacity int, needed bool) (err error) {
	var made []*segment
	for len(made) < count && err == nil {
		var s *segment
		if s, err = b.make(capacity, needed); s == nil {
			break
		}
		made = append(made, s)
	}
	if len(made) == 0 {
		return err
	}
	// A commit must not be in a file whose name a power cut can take.
	if err := b.dir.sync(); err != nil {
		for _, s := range made {
			b.remove(s)
		}
		return err
	}
	for _, s := range made {
		b.put(s)
	}
	// There was room for a segment, so nobody is taking every free byte any more.
	b.noteOutcome(false)
	return err
}

func (b *ballast) make(capacity int, needed bool) (*segment, error) {
	b.sizing.Lock()
	defer b.sizing.Unlock()
	b.numbered++
	s := &segment{number: b.numbered, capacity: capacity}
	err := b.allocate(s)
	b.refused = false
	if unsupported := errors.Is(err, errors.ErrUnsupported); err != nil && !(unsupported && needed) {
		_ = b.dir.fs.Remove(b.dir.join(s.name()))
		if unsupported {
			return nil, nil
		}
		free, _ := b.free()
		b.refused = isNoRoom(err) && free >= int64(capacity)
		return nil, fmt.Errorf("%w: %w", errNoSegment, err)
	}
	b.allocated += int64(capacity)
	return s, nil
}

func (b *ballast) allocate(s *segment) error {
	file, err := b.dir.openForWrites(s.name())
	if err != nil {
		return err
	}
	return errors.Join(uninterrupted(func() error { return b.dir.preallocate(runtime.GOOS, file, s.capacity) }), file.Close())
}

// preallocate does not believe the real filesystem of any system but Linux, for which vfs reports success and does nothing.
func (d directory) preallocate(system string, file vfs.File, bytes int) error {
	if system != "linux" && vfs.Root(d.fs) == vfs.Default {
		return errors.ErrUnsupported
	}
	return file.Preallocate(0, int64(bytes))
}

func (b *ballast) remove(s *segment) {
	b.sizing.Lock()
	defer b.sizing.Unlock()
	_ = b.dir.fs.Remove(b.dir.join(s.name()))
	b.allocated -= int64(s.capacity)
}

// removeEach removes segments for as long as choose returns the index of one.
func (b *ballast) removeEach(choose func(spare []*segment) int) {
	for s := b.pick(choose); s != nil; s = b.pick(choose) {
		b.remove(s)
	}
}

// shrink gives the worst segments back to the filesystem.
func (b *ballast) shrink(bytes int64) {
	b.removeEach(func([]*segment) int {
		if b.bytes <= bytes {
			return -1
		}
		return 0
	})
}

// spend is for a write that finds no room although its blocks were allocated, as happens where the filesystem
// copies on write. What is given up goes to whichever program writes next, and the one that has filled the
// disk may still be writing. So it gives up no more than the write needs, and reports whether it did.
func (b *ballast) spend(bytes int64) bool {
	b.mu.Lock()
	has, paused := b.bytes, time.Now().Before(b.pausedUntil)
	b.mu.Unlock()
	if has == 0 || paused {
		return false
	}
	b.shrink(has - bytes)
	return true
}

// noteOutcome is told whether the write for which bytes were spent still found no room.
func (b *ballast) noteOutcome(inVain bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if inVain {
		b.pause = max(2*b.pause, firstPause)
	} else {
		b.pause = 0
	}
	b.pausedUntil = time.Now().Add(b.pause)
}

// measure finds out how much room the store has. A commit does not wait for a file that is being made, since
// whoever makes it measures afterwards.
func (b *ballast) measure(wait bool) error {
	if wait {
		b.sizing.Lock()
	} else if !b.sizing.TryLock() {
		return nil
	}
	defer b.sizing.Unlock()
	unclaimed, err := b.free()
	if b.refused {
		unclaimed = 0
	}
	b.space.unclaimed.Store(unclaimed)
	b.space.all.Store(unclaimed + b.allocated)
	return err
}

// free returns the room that the filesystem shows for more segments.
func (b *ballast) free() (int64, error) {
	usage, err := b.dir.fs.GetDiskUsage(b.dir.path)
	if err != nil {
		return unlimited, err // A disk that cannot say is taken to have room until it refuses.
	}
	return int64(min(usage.AvailBytes, min(b.dir.freeFiles(), math.MaxInt32)*uint64(b.space.unit))), nil
}
