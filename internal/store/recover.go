package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/store/witness"
)

// Damage must not pass for a write that a crash cut short. Writes are numbered, and every whole frame is
// found wherever it lies, so none can go missing before a later one. The newest says where the log starts,
// so none can go missing from the start. And the echo and the witness keep any from going missing from the end.

// mostReaders bounds the goroutines, and so the files and the buffers, that a start uses at once.
const mostReaders = 16

func readers() int { return min(runtime.GOMAXPROCS(0), mostReaders) }

// located is a frame and its place.
type located struct {
	header
	segment *segment
	at      int
}

// errMended means that load has given the log the frame that only its echo had, and must begin again.
var errMended = errors.New("its last write does not stay in its log")

// load opens everything. Unless the store is new, that needs no space but what it has set aside (see
// writeAgain), and changes nothing that a damaged store might still hold.
func (s *Store) load() error {
	// The last process may have died between making a file and syncing the directory.
	if err := s.dir.sync(); err != nil {
		return err
	}
	if isNew, err := s.isNew(); err != nil {
		return err
	} else if isNew {
		if err := s.create(); err != nil {
			return err
		}
	}
	var err error
	if s.log.head.salt, err = s.dir.readFormat(); err != nil {
		return err
	}
	segments, frames, err := s.survey()
	if err != nil {
		return err
	}
	if s.witness.File, err = s.dir.openForWrites(witness.Name); err != nil {
		return err
	}
	witnessed, err := witness.Read(s.witness.File)
	if err != nil {
		return err
	}
	echo, err := s.log.head.echo.open(s.dir, s.log.head.salt)
	if err != nil {
		return err
	}
	witnessed = max(witnessed, echo.durable())
	if err := s.chain(frames, witnessed); err != nil {
		return err
	}
	if err := s.resume(segments, frames, witnessed); err != nil {
		return err
	}
	if echo.last > s.log.last {
		return cmp.Or(s.writeCopy(echo.header, echo.records), errMended)
	}
	// A copy of a directory has no blocks allocated ahead. A failure means little, since some filesystems
	// refuse this when they are full, even for a file that has them all.
	for _, segment := range slices.Backward(append(slices.Clone(s.ballast.spare), s.log.head.segment)) {
		if segment != nil {
			_ = s.ballast.allocate(segment)
		}
	}
	if echo := s.log.head.echo.file; echo != nil {
		_ = echo.Preallocate(0, 2*echoBytes)
	}
	s.log.publish(&s.space)
	_ = s.ballast.measure(true)
	// The ballast for the data comes when its size is known.
	if err := s.ballast.grow(min(ballastSegments*min(leastSegmentBytes, s.space.unit), s.space.unclaimed.Load())); unlessNoRoom(err) != nil {
		return err
	}
	_ = s.ballast.measure(true)
	return s.dir.sync()
}

// isNew reports whether nothing has ever been written to the store.
func (s *Store) isNew() (bool, error) {
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil || slices.Contains(names, formatName) {
		return false, err
	}
	for _, name := range names {
		info, err := s.dir.fs.Stat(s.dir.join(name))
		if err != nil {
			return false, err
		}
		if !info.IsDir() && info.Size() > 0 && name != temporaryName {
			return false, errors.New("it has data, but no file " + formatName)
		}
	}
	return true, nil
}

func (s *Store) create() error {
	b := &ballast{dir: s.dir, space: &s.space}
	if err := b.add(1, s.space.segmentBytes(0), true); err != nil {
		return err
	}
	return s.dir.writeFormat(newSalt())
}

func newSalt() uint64 { return rand.Uint64() | 1 }

// survey returns every segment, and every whole frame in them.
func (s *Store) survey() (segments []*segment, frames []located, err error) {
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if segment := segmentNamed(name); segment != nil {
			segments = append(segments, segment)
			s.ballast.allocated += int64(segment.capacity)
			s.ballast.numbered = max(s.ballast.numbered, segment.number)
		}
	}
	if len(segments) == 0 {
		return nil, nil, errors.New("its log is missing")
	}
	found, step := make([][]located, len(segments)), readers()
	var group errgroup.Group
	for first := range step {
		group.Go(func() (err error) {
			var contents []byte
			for i := first; i < len(segments) && err == nil; i += step {
				contents, err = segments[i].read(s.dir, contents)
				segments[i].size = len(contents)
				found[i] = framesIn(contents, s.log.head.salt, segments[i])
			}
			return err
		})
	}
	err = group.Wait()
	return segments, slices.Concat(found...), err
}

func framesIn(contents []byte, salt uint64, of *segment) (frames []located) {
	for at := 0; at < len(contents); at += blockBytes {
		if h, _, whole := readFrame(contents[at:], salt); whole {
			frames = append(frames, located{h, of, at})
		}
	}
	return frames
}

func inOrder(a, b located) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last))
}

// chain finds the frames that make up the log. They overlap: a short one may have a longer copy.
func (s *Store) chain(frames []located, witnessed uint64) error {
	l, newest := &s.log, witnessed
	for _, f := range frames {
		l.start = max(l.start, f.start)
		newest = max(newest, f.last)
	}
	slices.SortStableFunc(frames, inOrder)
	l.last = l.start - 1
	l.needed.Store(l.start)
	for _, f := range frames {
		if f.first != l.last+1 {
			continue
		}
		s.found = append(s.found, f)
		l.last = f.last
		f.segment.snapshotBytes += f.snapshotBytes
		if f.part&hasLater == 0 {
			l.cursor = f.cursor
		}
	}
	if l.last < newest {
		return fmt.Errorf("its log should go from write %d to %d, and write %d is missing", l.start, newest, l.last+1)
	}
	return nil
}

// resume tells the log from the ballast, and goes on in the segment that has the last frame.
func (s *Store) resume(segments []*segment, frames []located, witnessed uint64) error {
	l := &s.log
	used, first := map[*segment]int{}, map[*segment]uint64{}
	// If the last write is not on the disk after all, the log starts at earlierStart.
	var earlierStart uint64
	for _, f := range frames {
		if f.last > f.segment.last {
			f.segment.last, f.segment.cursor = f.last, f.cursor
		}
		if f.last >= l.start {
			used[f.segment] = max(used[f.segment], f.at+f.blocks())
			first[f.segment] = min(cmp.Or(first[f.segment], f.first), f.first)
		}
		if f.last < l.last {
			earlierStart = max(earlierStart, f.start)
		}
	}
	// A segment that has only a copy of another's last frame comes after that one.
	slices.SortStableFunc(segments, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(first[a], first[b]))
	})
	var lastFreed []*segment
	for i, segment := range segments {
		switch {
		case segment.last < max(earlierStart, 1):
			s.ballast.put(segment)
		case segment.last < l.start:
			lastFreed = append(lastFreed, segment)
		case i < len(segments)-1:
			l.close(segment)
		default:
			if err := l.moveTo(segment, used[segment]); err != nil {
				return err
			}
		}
	}
	// Without room for the file, it is the first commit that waits.
	if err := s.withRoom(2*echoBytes, func() error { return l.head.echo.make(s.dir) }); unlessNoRoom(err) != nil {
		return err
	}
	if len(s.found) > 0 && witnessed < l.last {
		if err := s.writeAgain(s.found[len(s.found)-1]); err != nil {
			return err
		}
	}
	for _, segment := range lastFreed {
		s.ballast.put(segment)
	}
	return nil
}

// writeAgain makes sure of the last frame, when nothing shows that its sync succeeded. If that failed,
// the frame may have been read from a cache that no later sync will write out. But it may as well be
// the only copy of an acknowledged commit, so it is never written over, even if there is no room for another.
func (s *Store) writeAgain(f located) error {
	contents, err := f.segment.read(s.dir, nil)
	if err != nil {
		return err
	}
	records, err := f.recordsIn(contents, s.log.head.salt)
	if err != nil {
		return err
	}
	return s.writeCopy(f.header, records)
}

// writeCopy adds a frame to the log under the numbers that it has.
func (s *Store) writeCopy(f header, records []byte) error {
	h := &s.log.head
	write := func() error {
		if h.room() < f.length {
			next, err := s.ballast.take(f.blocks(), 0)
			if err != nil {
				return err
			}
			if err := s.log.moveTo(next, 0); err != nil {
				return err
			}
		}
		// Room that an earlier process set aside may be all there is, so no zeroes are written ahead.
		buffer := h.bufferOf(f.blocks())
		copy(buffer[headerBytes:], records)
		return h.write(f, buffer, h.used)
	}
	var err error = syscall.ENOSPC
	if h.echo.file != nil {
		err = s.withRoom(f.blocks(), write)
	}
	if isNoRoom(err) {
		// It may be only the echo that lacks room. The witness has its block, and once synced is as good as a receipt.
		if err = h.echo.without(write); err == nil {
			err = cmp.Or(s.witness.Testify(f.last), uninterrupted(s.witness.Sync))
		}
	}
	if isNoRoom(err) {
		return fmt.Errorf("its last commit must be copied, and the disk is full; free %d KiB outside this directory, and start again: %w",
			max(f.blocks(), s.space.segmentBytes(0))>>10, err)
	} else if err != nil {
		return err
	}
	return unlessNoRoom(s.witness.Testify(f.last))
}

// recordsIn returns the frame's records, from a second reading of its segment.
func (f located) recordsIn(contents []byte, salt uint64) ([]byte, error) {
	h, records, whole := readFrame(contents[min(f.at, len(contents)):], salt)
	if !whole || h != f.header {
		return nil, fmt.Errorf("write %d has changed in %s while it was being read", f.last, f.segment.name())
	}
	return records, nil
}
