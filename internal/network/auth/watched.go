package auth

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// lookEvery is how often credentials are looked at for changes. Files are read whole and by name, so
// it does not matter how they are replaced: in place, by a rename, or by swapping a symbolic link above them.
const lookEvery = 500 * time.Millisecond

// Watched is a value that is made from files, and can follow them. Any goroutine may Get it, and one may Follow.
type Watched[T any] struct {
	what    string
	paths   []string
	parse   func(files) (*T, error)
	current atomic.Pointer[T]

	// used is what current was made from, and last what the last look found.
	used, last files
	// complained is set once last has been logged as unusable.
	complained bool
}

func watch[T any](what string, parse func(files) (*T, error), paths ...string) (*Watched[T], error) {
	w := &Watched[T]{what: what, paths: paths, parse: parse, used: readFiles(paths...)}
	value, err := parse(w.used)
	if err != nil {
		return nil, err
	}
	w.current.Store(value)
	return w, nil
}

// Get returns the last value that was usable.
func (w *Watched[T]) Get() *T { return w.current.Load() }

// Follow keeps the value up to date until ctx ends.
func (w *Watched[T]) Follow(ctx context.Context, log *slog.Logger) {
	w.follow(ctx, log, func(*T) error { return nil })
}

// follow uses a new value only if adopt accepts it.
func (w *Watched[T]) follow(ctx context.Context, log *slog.Logger, adopt func(*T) error) {
	for wait.For(ctx, lookEvery) {
		found := readFiles(w.paths...)
		if !maps.Equal(found, w.last) {
			// A file that is half written, or is read in the midst of a rename, must not revoke a password.
			w.last, w.complained = found, false
			continue
		}
		if maps.Equal(found, w.used) {
			continue
		}
		value, err := w.parse(found)
		if err == nil {
			err = adopt(value)
		}
		if err == nil {
			w.used = found
			w.current.Store(value)
			log.Info("reloaded " + w.what)
		} else if !w.complained {
			w.complained = true
			log.Error("cannot reload "+w.what+", so nothing has changed; mend the files before any restart", "error", err)
		}
	}
}
