// Package store is a node's disk: an ordered map of bytes, read once at start and from then
// on only written, in atomic, synced batches.
//
// A commit is one write to a log and one sync. There are two logs: while one fills, the other
// is checkpointed into Pebble, which keeps the data in the long run. No write ever touches a
// block that holds the only copy of a commit, and a want of room is never a failure.
package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/codec"
)

var (
	// ErrInUse means that another store has the directory open.
	ErrInUse = errors.New("data directory is in use")
	// ErrCorrupt means that the directory no longer holds everything that was committed to it.
	ErrCorrupt = errors.New("data directory is corrupt")
	// ErrNoRoom means that a commit may be tried again, and will succeed once the disk has room.
	ErrNoRoom = errors.New("the disk is full")

	errTooLarge = errors.New("the batch, or a key or value in it, is too large to store")
)

// Options are the surroundings of a Store. The zero value means the real disk and no log.
type Options struct {
	FS  vfs.FS
	Log *slog.Logger
	// KeepFree raises the free space below which Room says that the disk is full.
	KeepFree int64
	// MaxOpenFiles is roughly the most descriptors that the store will hold. Zero means 1,000.
	MaxOpenFiles int
}

// Store is an open data directory. After its first failure it does nothing more: see fuse.
type Store struct {
	dir     string
	fs      vfs.FS
	log     *slog.Logger
	fuse    *fuse
	lock    *pebble.Lock
	salt    uint64
	space   space
	ballast ballast

	maxOpenFiles int

	// work is held for each piece of background work, and by Scan. It is taken before mu.
	work sync.Mutex
	db   *pebble.DB
	// writable is false while db is open only for reading.
	writable bool
	// other is the log that is not being written. It is empty unless it awaits its checkpoint.
	other      *logFile
	garbage    garbage
	compaction *compaction // nil unless one is under way
	stepBytes  int64       // a unit, except in tests
	pacer      pacer

	// mu is held for each commit.
	mu        sync.Mutex
	current   *logFile
	commits   uint64
	witness   vfs.File
	testimony [16]byte

	witnessUnsynced atomic.Bool
	opened          atomic.Bool
	started, closed sync.Once
	background      sync.WaitGroup
	// wake tells the background of work, and progress tells a commit that some has been done.
	wake, progress chan struct{}
	closing        chan struct{}
}

// Open opens the store in dir, or creates one if there has never been one.
func Open(dir string, o Options) (*Store, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	s := &Store{dir: dir, fs: o.FS, log: o.Log, fuse: newFuse(o.Log),
		wake: make(chan struct{}, 1), progress: make(chan struct{}, 1), closing: make(chan struct{})}
	s.maxOpenFiles = cmp.Or(o.MaxOpenFiles, 1000)
	s.pacer.space = &s.space
	s.pacer.hurry.Store(true)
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
	s.space.unit = unitFor(s.fs, dir)
	s.stepBytes = s.space.unit
	s.ballast = ballast{fs: o.FS, dir: dir, pieceBytes: min(s.space.unit, maxPieceBytes)}
	s.space.keepFree = o.KeepFree
	if err := s.fuse.run(s.load); err != nil {
		return nil, errors.Join(s.unreadable(err), s.lock.Close())
	}
	s.takeStock()
	s.opened.Store(true)
	return s, nil
}

// takeStock works out what the last process knew of the disk.
func (s *Store) takeStock() {
	compacted := s.measureTables()
	s.space.fresh.Store(max(s.space.tables.Load()-compacted, 0))
	s.garbage.checkpoints = int(s.db.Metrics().Levels[0].TablesCount)
	s.publishLog()
	s.space.otherUsed.Store(int64(s.other.used))
	// A table that was never finished is of no use.
	_ = s.fs.Remove(s.tablePath())
	s.ballast.load()
	s.measureFree()
	s.holdRoom(0)
	s.space.starved.Store(s.space.free.Load() < s.space.unit)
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
		FS:                          &pebbleFS{FS: s.fs, persist: s.persist},
		Lock:                        s.lock,
		Logger:                      s.fuse,
		EventListener:               s.fuse.listener(),
		MaxOpenFiles:                s.maxOpenFiles / 2, // see readers
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   1 << 20,
		MemTableSize:                64 << 10, // nothing is ever put in one
		DisableAutomaticCompactions: true,     // see compact.go
		DisableTableStats:           true,
		MaxManifestFileSize:         64 << 10, // since each change rewrites it
		L0StopWritesThreshold:       1 << 20,
		LBaseMaxBytes:               1 << 50,
	}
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
	if errors.Is(err, ErrFormat) || errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("open data directory %s: %w", s.dir, err)
	}
	return fmt.Errorf("%w: %s: %v", ErrCorrupt, s.dir, err)
}

// Scan visits everything, until visit fails. The slices are valid during the call. It must not
// overlap with a Commit.
//
// The splits, which must ascend, divide the keys into ranges. Each is visited in key order: the
// first alone, and then the others at the same time, on all cores if there are files enough.
func (s *Store) Scan(visit func(key, value []byte) error, splits ...[]byte) error {
	if err := s.fuse.check(); err != nil {
		return err
	}
	defer s.startBackground()
	s.pacer.hurry.Store(true)
	if err := s.fuse.run(func() error { s.work.Lock(); return nil }); err != nil {
		return err
	}
	defer s.work.Unlock()

	// The logs are laid over Pebble's tables in memory, so that reading needs no room on the disk.
	logged := s.db.NewIndexedBatch()
	defer logged.Close()
	if err := errors.Join(replay(s.other.changes, logged), replay(s.current.changes, logged)); err != nil {
		return s.unreadable(err)
	}
	readers := s.readers()
	if readers == 1 {
		// Pebble closes files in the background, so each range could open the checkpoints while they are still open from the last.
		splits = nil
	}
	bounds := [][]byte{{dataPrefix}}
	for _, split := range splits {
		bounds = append(bounds, storedKey(split))
	}
	bounds = append(bounds, []byte{dataPrefix + 1})

	var opening sync.Mutex
	var keys atomic.Int64
	scanRange := func(i int) error {
		opening.Lock()
		it, err := logged.NewIter(&pebble.IterOptions{LowerBound: bounds[i], UpperBound: bounds[i+1]})
		opening.Unlock()
		if err != nil {
			return s.unreadable(err)
		}
		visited, err := s.visitAll(it, visit)
		keys.Add(visited)
		return err
	}
	if err := scanRange(0); err != nil {
		return err
	}
	var others errgroup.Group
	others.SetLimit(readers)
	for i := range splits {
		others.Go(func() error { return scanRange(i + 1) })
	}
	err := others.Wait()
	s.garbage.keys = keys.Load()
	return err
}

// readers returns how many ranges may be read at once. Half of the store's files are for Pebble's cache.
// Each reader holds every checkpoint open, and opens for itself any that have dropped out of the cache.
func (s *Store) readers() int {
	metrics, cores := s.db.Metrics(), runtime.GOMAXPROCS(0)
	const notForTables = 10 // of the files that Pebble is allowed
	if int(metrics.Total().TablesCount) <= s.maxOpenFiles/2-notForTables {
		return cores
	}
	return min(max(s.maxOpenFiles/2/(int(metrics.Levels[0].TablesCount)+1), 1), cores)
}

func replay(changes []byte, onto *pebble.Batch) (err error) {
	r := codec.NewReader(changes)
	key := []byte{dataPrefix}
	for r.More() && err == nil {
		c := readChange(&r)
		key = append(key[:1], c.key...)
		switch {
		case c.kind == set:
			err = onto.Set(key, c.value, nil)
		case c.kind == remove:
			err = onto.Delete(key, nil)
		case bytes.Compare(c.key, c.value) < 0:
			err = onto.DeleteRange(key, storedKey(c.value), nil)
		}
	}
	return errors.Join(err, r.Err())
}

// visitAll closes the iterator.
func (s *Store) visitAll(it *pebble.Iterator, visit func(key, value []byte) error) (visited int64, err error) {
	var stopped error
	for ok := it.First(); ok && stopped == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err != nil {
			break
		}
		stopped = visit(it.Key()[1:], value)
		visited++
	}
	if err = errors.Join(err, it.Close()); err != nil {
		return visited, s.unreadable(err)
	}
	return visited, stopped
}

// Commit makes a batch durable, and uses it up. Only one call may run at a time. After an error
// the batch may or may not be on disk. After ErrNoRoom the next call must be for the same batch,
// and after any other error every later call fails too.
func (s *Store) Commit(b *Batch) error {
	s.startBackground()
	err := s.commit(b)
	if errors.Is(err, ErrNoRoom) {
		return err
	}
	b.recycle()
	if err != nil {
		s.fuse.blow(err)
		return fmt.Errorf("write to %s: %w; check the disk, then restart the node", s.dir, err)
	}
	return nil
}

func (s *Store) commit(b *Batch) error {
	if b.oversized || b.Len() > maxBatchBytes {
		return errTooLarge
	}
	b.join()
	if err := s.awaitLog(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.current
	sizeBefore, usedBefore := l.size, l.used
	err := s.withRoom(int64(b.Len())+maxGrowth+2*blockBytes, func() error { return l.append(s.commits+1, b.bytes) })
	if isNoRoom(err) {
		l.removesSince = time.Now().Add(-removalDelay) // A checkpoint would free a log.
		return fmt.Errorf("%w: %v", ErrNoRoom, err)
	} else if err != nil {
		return err
	}
	s.commits++
	if b.removes && l.removesSince.IsZero() {
		l.removesSince = time.Now()
	}
	s.allocateAhead(l)
	s.publishLog()
	// The background looks only between its pieces of work, and another program may fill the disk meanwhile.
	if step := int(s.space.unit / 4); l.size > sizeBefore || l.used/step > usedBefore/step {
		s.measureFree()
	}
	if int64(l.used) >= s.space.unit && !s.space.starved.Load() {
		s.wakeBackground()
	}
	return s.testify()
}

// awaitLog waits while the current log is as long as it may be.
func (s *Store) awaitLog(b *Batch) error {
	for s.space.logUsed.Load() >= s.space.logLimit() && s.fuse.check() == nil {
		// With no checkpoint to wait for, small commits may use what is allocated, so that elections go on.
		if s.space.starved.Load() {
			small := int64(b.Len()) <= s.space.unit/4
			if small && s.space.logUsed.Load() < (maxLogUnits+aheadLogUnits)*s.space.unit {
				break
			}
			return ErrNoRoom
		}
		s.wakeBackground()
		select {
		case <-s.progress:
		case <-time.After(lookEvery):
		}
	}
	return s.fuse.check()
}

// Lags reports whether commits are outrunning the checkpoints. If that goes on they will have to
// wait, so writes that can be put off should be. It may be called on any goroutine.
func (s *Store) Lags() bool { return s.space.logUsed.Load() > 2*s.space.unit }

// publishLog tells other goroutines about the current log. The caller holds mu.
func (s *Store) publishLog() {
	s.space.logUsed.Store(int64(s.current.used))
	s.space.logReserved.Store(int64(s.current.reserved))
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
	s.closed.Do(func() { close(s.closing) })
	s.pacer.hurry.Store(true)
	s.background.Wait()
	err := s.fuse.run(func() error {
		return errors.Join(s.syncWitness(), s.closeFiles(), s.lock.Close())
	})
	s.fuse.blow(fs.ErrClosed)
	return err
}

func (s *Store) closeFiles() error {
	err := s.db.Close()
	for _, l := range []*logFile{s.current, s.other} {
		if l != nil {
			err = errors.Join(err, l.file.Close())
		}
	}
	if s.witness != nil {
		err = errors.Join(err, s.witness.Close())
	}
	return err
}
