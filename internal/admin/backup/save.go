package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/durable"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Parallel is how many ensembles are read at once.
const Parallel = 8

// mostCuts is how often a backup begins, if nodes keep failing under it.
const mostCuts = 8

// ErrCutLost means that a part of a cut can no longer be read.
var ErrCutLost = errors.New("a node has failed during the backup")

// A Cut is the keys of every ensemble at one instant.
type Cut interface {
	// At returns that instant, by the cluster's clocks.
	At() time.Time
	// Export gives keep the stream of an ensemble's keys. If that fails, it may call keep again
	// with a new stream, which replaces the last.
	Export(ctx context.Context, ensemble int, keep func(io.Reader) error) error
	Release()
}

// A Source makes a cut, at an instant during the call.
type Source func(context.Context) (Cut, error)

// Save copies one cut of the cluster that m describes to a new or empty directory, and completes m.
// It tells progress how many ensembles are left, one call at a time. A restore refuses to begin
// before the time that now last gave, so that should be the cluster's.
func Save(ctx context.Context, dir string, m *Manifest, now func() time.Time, source Source, progress func(left int)) error {
	manifest, err := claim(dir)
	if err != nil {
		return err
	}
	defer manifest.Close()
	for cuts := 1; ; cuts++ {
		err = m.saveCut(ctx, dir, source, progress)
		if !errors.Is(err, ErrCutLost) || cuts == mostCuts || ctx.Err() != nil {
			break
		}
		// Files of two cuts would be two instants.
		if err = m.removeFiles(dir, manifest); err != nil {
			break
		}
	}
	if err == nil {
		m.Finished = now().UTC()
		err = m.write(dir, manifest)
	}
	if err == nil {
		err = readBack(ctx, dir, m)
	}
	if err != nil {
		return fmt.Errorf("the backup in %s is incomplete, and cannot be restored: %w", dir, err)
	}
	return nil
}

// saveCut lists the files that it has written in m, even if it fails.
func (m *Manifest) saveCut(ctx context.Context, dir string, source Source, progress func(left int)) error {
	cut, err := source(ctx)
	if err != nil {
		return err
	}
	defer cut.Release()
	m.Started, m.Files = cut.At().UTC(), nil
	var mu sync.Mutex
	left := m.Ensembles
	group, copying := errgroup.WithContext(ctx)
	group.SetLimit(Parallel)
	for ensemble := 0; ensemble < m.Ensembles && copying.Err() == nil; ensemble++ {
		group.Go(func() error {
			return cut.Export(copying, ensemble, func(stream io.Reader) error {
				file, err := saveFile(dir, ensemble, stream)
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				if !file.isEmpty() {
					m.Files = append(m.Files, file)
				}
				left--
				progress(left)
				return nil
			})
		})
	}
	err = group.Wait()
	slices.SortFunc(m.Files, func(a, b File) int { return a.Ensemble - b.Ensemble })
	return cmp.Or(err, ctx.Err())
}

func (m *Manifest) removeFiles(dir string, claim *os.File) error {
	err := stillOwn(claim)
	for i := 0; i < len(m.Files) && err == nil; i++ {
		err = os.Remove(m.Files[i].path(dir))
	}
	return err
}

// claim makes an empty directory this backup's own, by creating the file that will become its manifest.
func claim(dir string) (*os.File, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	taken := fmt.Errorf("%s is not empty: give each backup a directory of its own", dir)
	f, err := createNew(filepath.Join(dir, claimName))
	if errors.Is(err, os.ErrExist) {
		return nil, taken
	} else if err != nil {
		return nil, err
	}
	all, err := os.ReadDir(dir)
	if err == nil && len(all) > 1 {
		err = taken
	}
	if err != nil {
		return nil, errors.Join(err, discard(f))
	}
	return f, nil
}

// readBack checks that a directory holds the given backup. A claim does not keep out other programs.
func readBack(ctx context.Context, dir string, m *Manifest) error {
	b, err := Open(ctx, dir)
	if err == nil && b.SHA256 != m.SHA256 {
		return errors.New("another backup has taken its place")
	}
	return err
}

// createNew never opens a file that exists, which may be another backup's.
func createNew(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// stillOwn fails if an open file's name has gone, or has passed to another backup's file, as when a
// job begins by deleting the directory.
func stillOwn(f *os.File) error {
	own, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Lstat(f.Name())
	if err == nil && !os.SameFile(own, named) {
		return &os.PathError{Op: "write", Path: f.Name(), Err: errors.New("another program has replaced it")}
	}
	return err
}

// discard closes a file, and removes it unless it is no longer this backup's.
func discard(f *os.File) error {
	if err := errors.Join(stillOwn(f), f.Close()); err != nil {
		return err
	}
	return os.Remove(f.Name())
}

// saveFile leaves no file if it fails, or if the ensemble has nothing.
func saveFile(dir string, ensemble int, stream io.Reader) (File, error) {
	file := File{Ensemble: ensemble}
	f, err := createNew(file.path(dir))
	if err != nil {
		return file, err
	}
	err = file.describe(io.TeeReader(stream, f), func(table.Entry) error { return nil })
	if err != nil || file.isEmpty() {
		return file, errors.Join(err, discard(f))
	}
	return file, errors.Join(f.Sync(), f.Close())
}

// describe fills f in from a stream, and visits its entries.
func (f *File) describe(stream io.Reader, visit func(table.Entry) error) error {
	sum := sha256.New()
	err := read(io.TeeReader(stream, sum), func(e table.Entry) error {
		f.add(e)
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
