package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Checkpoints and compactions need a few percent of a core on average, but left alone they take
// a whole one in bursts, and on a small machine clients queue behind them. So they work in
// slices, and rest between them unless they are falling behind.
const (
	workSlice = 200 * time.Microsecond
	rest      = 800 * time.Microsecond
)

type pacer struct {
	hurry  atomic.Bool
	restAt atomic.Int64 // since epoch
}

var epoch = time.Now()

// breathe is called often by paced work.
func (p *pacer) breathe() {
	if !p.hurry.Load() && int64(time.Since(epoch)) >= p.restAt.Load() {
		time.Sleep(rest)
		p.restAt.Store(int64(time.Since(epoch) + workSlice))
	}
}

// Pebble compacts eagerly, to keep reads fast. This store is not read while it runs, so it
// compacts only to reclaim space and bound the next start: everything at once, when the
// checkpoints since the last time add up to half of the rest.
const (
	minCompactionBytes = 96 << 20
	maxCheckpoints     = 200
)

type compactor struct {
	pacer
	running, closing atomic.Bool
	done             chan struct{} // closed when the last one started has ended
}

var errAbandoned = errors.New("the compaction was abandoned, since the store is closing")

// compactIfDue is called after each checkpoint.
func (s *Store) compactIfDue() {
	levels := s.db.Metrics().Levels
	fresh, old := levels[0], levels[len(levels)-1]
	due := max(float64(fresh.TablesSize)/float64(max(old.TablesSize/2, minCompactionBytes)), float64(fresh.TablesCount)/maxCheckpoints)
	s.compactor.hurry.Store(due >= 1.75)
	if due >= 1 {
		s.compact()
	}
}

// compact starts a compaction, unless one is running.
func (s *Store) compact() {
	c := &s.compactor
	if !c.running.CompareAndSwap(false, true) {
		return
	}
	done := make(chan struct{})
	c.done = done
	go func() {
		defer close(done)
		defer c.running.Store(false)
		// A failure blows the fuse, which fails the next commit.
		_ = s.fuse.run(func() error {
			if err := s.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false); !errors.Is(err, errAbandoned) {
				return err
			}
			return nil
		})
	}()
}

// abandon ends any compaction. No checkpoint may be running.
func (c *compactor) abandon() {
	if c.closing.Store(true); c.done != nil {
		<-c.done
	}
}

// pacedFS slows a compaction down, or stops it, by way of its reads.
type pacedFS struct {
	vfs.FS
	compactor *compactor
}

func (fs pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return pacedFile{file, fs.compactor}, nil
}

type pacedFile struct {
	vfs.File
	compactor *compactor
}

func (f pacedFile) ReadAt(b []byte, at int64) (int, error) {
	if c := f.compactor; c.running.Load() {
		if c.closing.Load() {
			return 0, errAbandoned
		}
		c.breathe()
	}
	return f.File.ReadAt(b, at)
}
