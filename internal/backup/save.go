package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/kv"
)

// Parallel is how many ensembles are read at once.
const Parallel = 8

// Source gives keep the stream of an ensemble's keys. If that fails, it may call keep again
// with a new stream, which replaces the last.
type Source func(ctx context.Context, ensemble int, keep func(io.Reader) error) error

// Save copies every ensemble of the cluster that m describes to a new or empty directory, and
// completes m. It calls saved, on any goroutine, after each ensemble.
func Save(ctx context.Context, dir string, m *Manifest, source Source, saved func()) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if others, err := os.ReadDir(dir); err != nil {
		return err
	} else if len(others) > 0 {
		return fmt.Errorf("%s is not empty: give each backup a directory of its own", dir)
	}
	m.Started, m.Files = time.Now().UTC(), make([]File, m.Ensembles)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Parallel)
	for ensemble := range m.Files {
		group.Go(func() error {
			err := source(ctx, ensemble, func(stream io.Reader) (err error) {
				m.Files[ensemble], err = saveFile(dir, ensemble, stream)
				return err
			})
			if err == nil {
				saved()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the backup in %s is incomplete, and cannot be restored: %w", dir, err)
	}
	m.Finished, m.Files = time.Now().UTC(), slices.DeleteFunc(m.Files, func(f File) bool { return f.Keys == 0 })
	return m.write(dir)
}

func saveFile(dir string, ensemble int, stream io.Reader) (File, error) {
	file := File{Ensemble: ensemble}
	err := create(file.path(dir), func(f *os.File) error {
		if err := file.describe(io.TeeReader(stream, f), func(kv.Entry) error { return nil }); err != nil {
			return err
		}
		if file.Keys == 0 {
			return os.Remove(f.Name())
		}
		return f.Sync()
	})
	return file, err
}

// describe fills f in from a stream, and visits its entries.
func (f *File) describe(stream io.Reader, visit func(kv.Entry) error) error {
	sum := sha256.New()
	err := read(io.TeeReader(stream, sum), func(e kv.Entry) error {
		f.add(1, len(e.Key)+len(e.Value), e.Version)
		return visit(e)
	})
	f.SHA256 = hex.EncodeToString(sum.Sum(nil))
	return err
}

// Local reports whether an error is the fault of the backup's own disk.
func Local(err error) bool {
	_, ok := errors.AsType[*os.PathError](err)
	return ok
}
