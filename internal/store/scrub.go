package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/store/witness"
)

// Nothing else reads the log while a node runs, so damage would lie unseen until the next start, and could meanwhile spread to most
// disks. So the keeper looks for the store's files every second, and reads the log back from the disk over and over.
const (
	// A pass over the log takes at most longestPass, and the next begins at least shortestPass after it began.
	shortestPass, longestPass = 10 * time.Second, 10 * time.Minute
	// leastScrubBytes is how much is read for each look, unless the log is too long for that.
	leastScrubBytes = 512 << 10
)

// span is what any goroutine may know of a segment in the log.
type span struct {
	// Only the name of the segment may be used.
	of    *segment
	bytes int
	last  uint64
}

// scrubber is the keeper's place in a pass.
type scrubber struct {
	// next is the first write that has not been read back. The pass ends with the write end.
	next, end uint64
	began     time.Time
	// allowed is how many bytes may be read now.
	allowed int64
}

// look checks what is due.
func (c *scrubber) look(s *Store) error {
	if err := s.findFiles(); err != nil {
		return err
	}
	log := s.space.log.Load()
	if c.next == 0 || c.next > c.end && time.Since(c.began) >= shortestPass {
		c.next, c.end, c.began = 1, log.head.last, time.Now()
		if salt, err := s.dir.readFormat(); err != nil || salt != s.log.head.salt {
			return s.unreadable(cmp.Or(err, errors.New("its file "+formatName+" is another store's")))
		}
	}
	c.allowed = min(c.allowed, 0) + max(leastScrubBytes, log.bytes/int64(longestPass/lookEvery))
	for c.next = max(c.next, s.log.needed.Load()); c.next <= c.end && c.allowed > 0; {
		if err := c.step(s); err != nil {
			return s.unreadable(err)
		}
	}
	return nil
}

// step reads back the segment that has the next write.
func (c *scrubber) step(s *Store) (err error) {
	log := s.space.log.Load()
	spans := log.spans()
	spans = spans[slices.IndexFunc(spans, func(in span) bool { return in.last >= c.next }):]
	// A start may have copied a doubtful last frame to another segment. So, as for a start, a write is missing only if none has it.
	for _, in := range spans {
		c.allowed -= int64(in.bytes)
		if err = c.read(s, in); err != nil || c.next > spans[0].last || c.next < s.log.needed.Load() {
			break
		}
	}
	switch needed := s.log.needed.Load(); {
	case c.next > spans[0].last:
	case needed > c.next:
		c.next = needed // The segment has been freed meanwhile.
	case err != nil:
		return err
	case c.next >= log.moving && s.space.log.Load().head.last > log.head.last:
		c.next = log.head.last + 1 // The newest frame has gone to another block meanwhile.
	default:
		return fmt.Errorf("write %d is no longer in %s", c.next, spans[0].of.name())
	}
	return nil
}

// read passes over as many writes in a row as a segment has whole.
func (c *scrubber) read(s *Store, in span) error {
	file, err := s.dir.fs.Open(s.dir.join(in.of.name()))
	if err != nil {
		return err
	}
	defer file.Close()
	// The cache could hide damage. The steps are small, since a commit may have to wait for the one under way.
	bypassCache(file)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	contents := aligned(min(in.bytes, int(info.Size())/blockBytes*blockBytes))
	for at := 0; at < len(contents); at += longestStep {
		if _, err := file.ReadAt(contents[at:min(at+longestStep, len(contents))], int64(at)); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	frames := framesIn(contents, s.log.head.salt, nil)
	slices.SortFunc(frames, inOrder)
	for _, f := range frames {
		if f.first <= c.next {
			c.next = max(c.next, f.last+1)
		}
	}
	return nil
}

// findFiles fails if a file has been removed. The store could go on writing to it, and no start would find that.
func (s *Store) findFiles() error {
	spans := s.space.log.Load().spans()
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil {
		return s.unreadable(err)
	}
	slices.Sort(names)
	for _, in := range spans {
		if _, found := slices.BinarySearch(names, in.of.name()); !found && in.last >= s.log.needed.Load() {
			return s.unreadable(errors.New("its file " + in.of.name() + " has been removed"))
		}
	}
	for _, name := range []string{formatName, echoName, witness.Name} {
		if _, found := slices.BinarySearch(names, name); !found {
			return fmt.Errorf("%s has been removed while the node was running: start it again", s.dir.join(name))
		}
	}
	if s.check != nil {
		return s.check()
	}
	return nil
}
