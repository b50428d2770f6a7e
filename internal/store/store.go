// Package store is a node's disk: a log of records, read at start and from then on written
// in atomic, synced batches. It is read again only to look for damage.
//
// A commit is one write and one sync, and its echo. Nothing is ever sorted or read back to reclaim space. Instead the
// caller adds a slice of a rolling snapshot to its batches, from its memory, and the segments of the log
// that the snapshot has lapped are written over. No write ever touches a block that holds the only copy
// of a commit, and a want of room is never a failure. journal/rolling-snapshot.md has the argument.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/store/legacy"
	"github.com/brightgate/tutti/internal/store/witness"
)

var (
	// ErrInUse means that another store has the directory open.
	ErrInUse = errors.New("data directory is in use")
	// ErrCorrupt means that the directory no longer holds everything that was committed to it.
	ErrCorrupt = errors.New("data directory is corrupt")
	// ErrFormat means that the store is whole, but in a format that this release cannot read.
	ErrFormat = legacy.ErrFormat
	// ErrNoRoom means that a commit may be tried again, and will succeed once the disk has room.
	ErrNoRoom = errors.New("the disk is full")
)

// Options are the surroundings of a Store. The zero value means the real disk and no log.
type Options struct {
	FS  vfs.FS
	Log *slog.Logger
	// KeepFree raises the free space below which Room says that the disk is full.
	KeepFree int64
	// Convert is needed to open a store of format 2.
	Convert Converter
	// Converted, unless nil, is called once the converted store is whole, and before the old one is taken away.
	Converted func() error
	// Check, unless nil, is called every second. Its error fails the store.
	Check func() error
}

// Store is an open data directory. After its first failure it does nothing more: see fuse.
//
// Replay, Snapshot, CatchUpIn, Commit and Close must not overlap. Any goroutine may call the rest.
type Store struct {
	dir    directory
	logger *slog.Logger
	fuse   fuse
	lock   io.Closer
	check  func() error

	log     log
	witness witness.Witness
	// found is the frames that Open found in the log, in order, until the first commit.
	found []located

	space   space
	ballast ballast
	pacer   pacer
	keeper  keeper
	commits metric.Durations
}

// Open opens the store in path, or creates one if there has never been one.
func Open(path string, o Options) (*Store, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	dir := directory{o.FS, path}
	if err := dir.make(); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := o.FS.Lock(dir.join(lockName))
	if IsHeld(err) {
		return nil, fmt.Errorf("%w: %s: stop the node that is running there, or give this one a directory of its own (%v)",
			ErrInUse, path, err)
	} else if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	s := newStore(dir, o)
	if err = migrate(dir, o); err == nil {
		err = s.load()
	}
	if err == errMended {
		mended := s
		s = newStore(dir, o)
		err = errors.Join(mended.closeFiles(), s.load())
	}
	s.lock = lock
	if err != nil {
		return nil, errors.Join(s.unreadable(err), s.closeFiles(), lock.Close())
	}
	return s, nil
}

// IsHeld reports whether an error of vfs.FS.Lock means that somebody else has the lock.
func IsHeld(err error) bool {
	errno, ofSystem := errors.AsType[syscall.Errno](err)
	return err != nil && !errors.As(err, new(*fs.PathError)) && (!ofSystem || errno == syscall.EAGAIN || errno == syscall.EACCES)
}

func newStore(dir directory, o Options) *Store {
	s := &Store{dir: dir, logger: o.Log, check: o.Check}
	s.space.unit, s.space.keepFree = unitFor(dir), o.KeepFree
	s.ballast.dir, s.ballast.space = dir, &s.space
	s.log = log{dir: dir, ballast: &s.ballast, start: 1, head: head{progressed: func() {}}}
	s.log.publish(&s.space)
	s.keeper = keeper{store: s, moved: make(chan struct{}, 1), closing: make(chan struct{})}
	return s
}

// unreadable explains a failure to read the store. Whatever the operating system is not to blame for is damage, and so
// are blocks that the disk cannot read.
func (s *Store) unreadable(err error) error {
	if rejected, ok := errors.AsType[rejection](err); ok {
		return rejected.error
	}
	failed, _ := errors.AsType[*fs.PathError](err)
	badBlock := failed != nil && failed.Op == "read" && (errors.Is(failed, syscall.EIO) || errors.Is(failed, syscall.EBADMSG))
	if errors.Is(err, ErrFormat) || errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) && !badBlock {
		return fmt.Errorf("open data directory %s: %w", s.dir.path, err)
	}
	return fmt.Errorf("%w: %s: %v", ErrCorrupt, s.dir.path, err)
}

// rejection is an error of the caller's own, about what it was given to read.
type rejection struct{ error }

// Commit makes a batch durable, and uses it up. After an error the batch may or may not be on disk. After
// ErrNoRoom the next call must be for the same batch, and after any other error every later call fails too.
func (s *Store) Commit(b *Batch) error {
	err := s.commit(b)
	if errors.Is(err, ErrNoRoom) {
		return err
	}
	b.recycle()
	if err != nil {
		s.fuse.blow(err)
		return fmt.Errorf("write to %s: %w; check the disk, then restart the node", s.dir.path, err)
	}
	return nil
}

func (s *Store) commit(b *Batch) error {
	if err := s.fuse.check(); err != nil {
		return err
	}
	s.found = nil
	began, head, from := time.Now(), s.log.head.segment, s.log.travelled()
	err := s.withRoom(b.Len()-b.written+maxGrowth+2*blockBytes, func() error {
		if err := s.log.head.echo.make(s.dir); err != nil {
			return err
		}
		return s.log.append(b, s.space.packed())
	})
	s.log.publish(&s.space)
	if starved := isNoRoom(err); s.space.starved.Swap(starved) != starved && starved {
		s.logger.Warn("the disk has no room at all; free some, and the node will go on by itself", "dir", s.dir.path, "err", err)
	}
	if isNoRoom(err) {
		return fmt.Errorf("%w: %v", ErrNoRoom, err)
	} else if err != nil {
		return err
	}
	if s.log.head.segment != head {
		// The keeper may be busy, and another program may have filled the disk meanwhile.
		_ = s.ballast.measure(false)
		s.keeper.wake()
	}
	s.pacer.committed(b, s.log.travelled()-from, &s.space, began)
	err = unlessNoRoom(s.witness.Testify(s.log.last))
	s.commits.Observe(1, time.Since(began))
	return err
}

// Err returns the store's failure, if it has failed. It can do so between commits, by finding damage.
func (s *Store) Err() error { return s.fuse.check() }

// OnProgress has Commit call f whenever one of its syncs has ended, and another will follow. It must not overlap with a Commit.
func (s *Store) OnProgress(f func()) { s.log.head.progressed = f }

// Commits returns how long the commits so far have taken.
func (s *Store) Commits() (h metric.Histogram) {
	s.commits.AddTo(&h)
	return h
}

// WriteBeside runs a write of one small file on the store's disk, and gives up ballast for it if need be. It returns
// ErrNoRoom if it may be tried again. It must not overlap with a Commit.
func (s *Store) WriteBeside(write func() error) error {
	err := s.withRoom(blockBytes, write)
	if isNoRoom(err) {
		return fmt.Errorf("%w: %v", ErrNoRoom, err)
	}
	return err
}

// withRoom tries a write of at most the given size. If a segment had no room for it, it gives up that much
// ballast and tries once more. The write must start its frame from scratch each time, because a failed sync may
// have dropped what came before it.
func (s *Store) withRoom(bytes int, write func() error) error {
	err := write()
	if !isNoRoom(err) {
		return err
	}
	// Giving up segments does not help to make one.
	spent := !errors.Is(err, errNoSegment) && s.ballast.spend(int64(bytes))
	err = write()
	if spent {
		s.ballast.noteOutcome(isNoRoom(err))
	}
	_ = s.ballast.measure(true)
	return err
}

func (s *Store) syncWitness() error { return unlessNoRoom(uninterrupted(s.witness.Sync)) }

// Close releases the directory. A store that has failed returns its failure.
func (s *Store) Close() error {
	s.keeper.stop()
	failure := s.fuse.check()
	if s.lock == nil {
		return failure
	}
	if failure == nil {
		failure = s.syncWitness()
	}
	err := errors.Join(failure, s.closeFiles(), s.lock.Close())
	s.lock = nil
	s.fuse.blow(fs.ErrClosed)
	return err
}

func (s *Store) closeFiles() error {
	err := errors.Join(s.log.head.close(), s.log.head.echo.close(), s.log.head.queue.close())
	if s.witness.File == nil {
		return err
	}
	return errors.Join(err, s.witness.File.Close())
}
