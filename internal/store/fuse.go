package store

import (
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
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
		BackgroundError: f.halt,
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
