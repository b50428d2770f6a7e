package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fuse turns the first failure into an error for every call from then on.
//
// Left alone, Pebble answers a failure by exiting, by panicking or by trying again, and a
// second sync can succeed after the kernel has thrown the data away. So the goroutine that
// meets a failure is halted where it stands, and callers wait for Pebble or for the fuse,
// whichever comes first.
type fuse struct {
	log   *slog.Logger
	once  sync.Once
	blown chan struct{}
	err   error // set before blown is closed
}

func newFuse(log *slog.Logger) *fuse { return &fuse{log: log, blown: make(chan struct{})} }

func (f *fuse) blow(err error) {
	f.once.Do(func() {
		f.err = err
		close(f.blown)
	})
}

// halt never returns, unless err is nil.
func (f *fuse) halt(err error) {
	if err != nil {
		f.blow(err)
		select {}
	}
}

func (f *fuse) check() error {
	select {
	case <-f.blown:
		return f.err
	default:
		return nil
	}
}

// run calls work, unless the fuse has blown. If work fails, it blows.
func (f *fuse) run(work func() error) error {
	if err := f.check(); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				f.blow(fmt.Errorf("storage engine: %v", cause))
			}
		}()
		if err := work(); err != nil {
			f.blow(err)
			return
		}
		close(done)
	}()
	select {
	case <-done:
		return nil
	case <-f.blown:
		return f.err
	}
}

func (f *fuse) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, errAbandoned) {
				f.halt(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			f.blow(fmt.Errorf("%w: %s: %v", ErrCorrupt, info.Path, info.Details))
		},
	}
}

// Infof implements pebble.Logger.
func (f *fuse) Infof(format string, args ...any) { f.log.Debug(fmt.Sprintf(format, args...)) }

// Errorf implements pebble.Logger.
func (f *fuse) Errorf(format string, args ...any) { f.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf implements pebble.Logger.
func (f *fuse) Fatalf(format string, args ...any) { f.halt(fmt.Errorf(format, args...)) }

// fusedFS halts at a failed write or sync before Pebble hears of it.
type fusedFS struct {
	vfs.FS
	fuse *fuse
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and then the marker that names it, with no sync of the directory
	// between. A crash that kept only the marker would leave a store that looks corrupt.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		fs.fuse.halt(syncDir(fs.FS, fs.PathDir(name)))
	}
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

func (fs fusedFS) wrap(file vfs.File, err error) (vfs.File, error) {
	fs.fuse.halt(err)
	return fusedFile{file, fs.fuse}, nil
}

type fusedFile struct {
	vfs.File
	fuse *fuse
}

func (f fusedFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	f.fuse.halt(err)
	return n, nil
}

func (f fusedFile) Sync() error {
	f.fuse.halt(f.File.Sync())
	return nil
}

func (f fusedFile) SyncData() error {
	f.fuse.halt(f.File.SyncData())
	return nil
}

func (f fusedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	f.fuse.halt(err)
	return full, nil
}

// Preallocate does nothing, so that an empty store takes next to no disk.
func (fusedFile) Preallocate(_, _ int64) error { return nil }
