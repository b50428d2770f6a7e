// Package store is a node's disk: an ordered map of bytes, read once at start and from then
// on only written, in atomic, synced batches.
//
// A commit is one write to a log and one sync. There are two logs: while one fills, the other
// is checkpointed into Pebble, which keeps the data in the long run and reclaims its space.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

var (
	// ErrInUse means that another store has the directory open.
	ErrInUse = errors.New("data directory is in use")
	// ErrCorrupt means that the directory no longer holds everything that was committed to it.
	ErrCorrupt = errors.New("data directory is corrupt")
)

// logBytes is how full a log gets before the other takes over. If that one's checkpoint is
// late, it goes on to maxLogBytes, and then commits wait.
const (
	logBytes    = 8 << 20
	maxLogBytes = 8 * logBytes
)

// Options are the surroundings of a Store. The zero value means the real disk and no log.
type Options struct {
	FS  vfs.FS
	Log *slog.Logger
}

// Store is an open data directory. After its first failure it does nothing more: see fuse.
type Store struct {
	dir     string
	fs      vfs.FS
	fuse    *fuse
	lock    *pebble.Lock
	options *pebble.Options
	db      *pebble.DB

	logs    [2]*logFile // the one being written, then the other
	salt    uint32
	commits uint64
	// spare holds a token unless the other log is being checkpointed.
	spare       chan struct{}
	checkpoints pacer
	compactor   compactor

	witness   vfs.File
	testimony [16]byte
}

// Open opens the store in dir, or creates one if there has never been one.
func Open(dir string, o Options) (*Store, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	s := &Store{dir: dir, fs: o.FS, fuse: newFuse(o.Log), spare: make(chan struct{}, 1)}
	s.spare <- struct{}{}
	s.checkpoints.hurry.Store(true)
	if err := makeDir(s.fs, dir); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	var err error
	if s.lock, err = pebble.LockDirectory(dir, s.fs); err != nil {
		if errors.As(err, new(*fs.PathError)) {
			return nil, fmt.Errorf("lock data directory: %w", err)
		}
		return nil, fmt.Errorf("%w: %s: stop the node that is running there, or give this one a directory of its own (%v)",
			ErrInUse, dir, err)
	}
	if err := s.fuse.run(s.load); err != nil {
		return nil, errors.Join(s.unreadable(err), s.lock.Close())
	}
	return s, nil
}

// makeDir syncs every parent, or a power cut could take the new directory and all that is in it.
func makeDir(disk vfs.FS, dir string) error {
	parent := disk.PathDir(dir)
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(disk, parent)
}

func syncDir(disk vfs.FS, dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// tuning suits a store that is never read while it runs: no filters, next to no cache, and
// only two levels, the checkpoints and the rest.
func (s *Store) tuning() *pebble.Options {
	o := &pebble.Options{
		// Naming a filesystem also turns off Pebble's disk-health tickers.
		FS:                          pacedFS{fusedFS{s.fs, s.fuse}, &s.compactor},
		Lock:                        s.lock,
		Logger:                      s.fuse,
		EventListener:               s.fuse.listener(),
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   1 << 20,
		MemTableSize:                64 << 10, // nothing is ever put in one
		DisableAutomaticCompactions: true,     // see compactIfDue
		L0StopWritesThreshold:       1 << 20,
		LBaseMaxBytes:               1 << 50,
	}
	o.TargetFileSizes[0] = 16 << 20
	o.Levels[0].BlockSize = 32 << 10
	o.Experimental.FileCacheShards = 1
	// The default scheduler wakes ten times a second in case the number of compactions
	// allowed has changed. Here it is always one. This is the same scheduler without the ticker.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return o
}

// unreadable explains a failure to read the store. Pebble does not mark every kind of damage
// as such, so whatever the operating system is not to blame for counts.
func (s *Store) unreadable(err error) error {
	if errors.Is(err, errFormat) || errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("open data directory %s: %w", s.dir, err)
	}
	return fmt.Errorf("%w: %s: %v", ErrCorrupt, s.dir, err)
}

// Scan visits everything, until visit fails. The slices are valid during the call. It must not
// overlap with a Commit.
//
// The splits, which must ascend, divide the keys into ranges. Each is visited in key order: the
// first alone, and then the others at the same time, on all cores.
func (s *Store) Scan(visit func(key, value []byte) error, splits ...[]byte) error {
	if len(s.logs[0].image) > 0 {
		if err := s.switchLogs(); err != nil {
			return err
		}
	}
	if err := s.awaitSpare(); err != nil {
		return err
	}
	s.spare <- struct{}{}

	bounds := [][]byte{{dataPrefix}}
	for _, split := range splits {
		bounds = append(bounds, append([]byte{dataPrefix}, split...))
	}
	bounds = append(bounds, []byte{dataPrefix + 1})
	if err := s.scanRange(bounds[0], bounds[1], visit); err != nil {
		return err
	}
	var others errgroup.Group
	others.SetLimit(runtime.GOMAXPROCS(0))
	for i := range splits {
		others.Go(func() error { return s.scanRange(bounds[i+1], bounds[i+2], visit) })
	}
	return others.Wait()
}

func (s *Store) scanRange(from, to []byte, visit func(key, value []byte) error) error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return s.unreadable(err)
	}
	var stopped error
	for ok := it.First(); ok; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err != nil {
			break
		}
		if stopped = visit(it.Key()[1:], value); stopped != nil {
			break
		}
	}
	if err = errors.Join(err, it.Close()); err != nil {
		return s.unreadable(err)
	}
	return stopped
}

// Commit makes a batch durable, and uses it up. Only one call may run at a time. After an
// error the batch may or may not be on disk, and every later call fails too.
func (s *Store) Commit(b *Batch) error {
	defer b.recycle()
	if err := s.commit(b.bytes); err != nil {
		s.fuse.blow(err)
		return fmt.Errorf("write to %s: %w; check the disk and its free space, then restart the node", s.dir, err)
	}
	return nil
}

func (s *Store) commit(batch []byte) error {
	if err := s.fuse.check(); err != nil {
		return err
	}
	if n := len(s.logs[0].image); n >= maxLogBytes || n >= logBytes && len(s.spare) > 0 {
		if err := s.switchLogs(); err != nil {
			return err
		}
	}
	if len(s.logs[0].image) >= logBytes*3/4 { // If the other log's checkpoint is not done, it will be late.
		s.checkpoints.hurry.Store(true)
	}
	s.commits++
	if err := s.logs[0].append(s.commits, batch); err != nil {
		return err
	}
	return s.testify()
}

// switchLogs goes on in the other log, and starts a checkpoint of this one.
func (s *Store) switchLogs() error {
	if err := s.awaitSpare(); err != nil {
		return err
	}
	full, commits := s.logs[0], s.commits
	s.logs[0], s.logs[1] = s.logs[1], full
	s.checkpoints.hurry.Store(false)
	// A failure blows the fuse, which fails the next commit.
	go s.fuse.run(func() error {
		if err := s.checkpoint(full.image, commits); err != nil {
			return err
		}
		full.rewind()
		s.compactIfDue()
		s.spare <- struct{}{}
		return nil
	})
	return nil
}

// awaitSpare takes the token.
func (s *Store) awaitSpare() error {
	s.checkpoints.hurry.Store(true)
	select {
	case <-s.spare:
		return nil
	case <-s.fuse.blown:
		return s.fuse.err
	}
}

// FreeBytes returns the room left on the store's filesystem.
func (s *Store) FreeBytes() (uint64, error) {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return usage.AvailBytes, err
}

// DiskBytes returns the size of the store's files. It takes none of Pebble's locks, which
// a failed store holds for ever.
func (s *Store) DiskBytes() uint64 {
	var total uint64
	names, _ := s.fs.List(s.dir)
	for _, name := range names {
		if info, err := s.fs.Stat(s.fs.PathJoin(s.dir, name)); err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}

// Close releases the directory. A store that has failed returns its failure instead, and
// keeps the directory locked until the process ends.
func (s *Store) Close() error {
	err := s.fuse.run(func() error {
		if err := s.awaitSpare(); err != nil {
			return err
		}
		s.compactor.abandon()
		return errors.Join(s.witness.Sync(), s.closeFiles(), s.lock.Close())
	})
	s.fuse.blow(fs.ErrClosed)
	return err
}

func (s *Store) closeFiles() error {
	err := s.db.Close()
	for _, l := range s.logs {
		if l != nil {
			err = errors.Join(err, l.file.Close())
		}
	}
	if s.witness != nil {
		err = errors.Join(err, s.witness.Close())
	}
	return err
}
