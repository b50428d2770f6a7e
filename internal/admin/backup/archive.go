package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/base/durable"
)

// lockName is the file that a follower keeps locked. It has the secret from which its series comes.
const lockName = "follower.lock"

// A Step is a cut, as the changes since an earlier one.
type Step struct {
	// ID is what the nodes know the cut by. It is not zero.
	ID uint64
	// At is its instant, by the cluster's clocks.
	At time.Time
	// Export gives keep the streams of WriteChanges that together have every ensemble, several at once.
	Export func(ctx context.Context, keep func(io.Reader) error) error
}

// An Archive is the directory of a backup that follows a cluster: see journal/following.md. It is not safe for concurrent use.
type Archive struct {
	dir    string
	lock   *os.File
	series uint64
	// last is zero until there is a cut. Its id is base, which is zero if the next cut must be whole.
	last cutFile
	base uint64
	// growth is that of the last cut's chain. A fold that is under way counts as done.
	growth
	keep time.Duration
	// tried is the time of the latest cut that did not fit, or zero. Such cuts have made last older by unsaved.
	tried   time.Time
	unsaved time.Duration
	warn    func(error)
	// reread is nil unless a fold or a check is under way, or its result has yet to be read.
	reread chan rereading
	// unchecked counts the cuts since one of those last began.
	unchecked int64
}

// OpenArchive takes a directory that is new, empty or a follower's. Cuts are kept for at least keep.
// Warn is told of the faults that do not stop cuts from being added.
func OpenArchive(ctx context.Context, dir string, keep time.Duration, warn func(error)) (*Archive, error) {
	lock, err := lockArchive(dir)
	if err != nil {
		return nil, err
	}
	a := &Archive{dir: dir, lock: lock, keep: keep, warn: warn}
	if err := cmp.Or(syncParents(dir), a.findSeries(), a.resume(ctx)); err != nil {
		lock.Close()
		return nil, err
	}
	return a, nil
}

// lockArchive also deletes what a follower that was killed had not finished.
func lockArchive(dir string) (*os.File, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	all, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(e os.DirEntry) bool { return e.Name() == "lost+found" })
	isOurs := func(e os.DirEntry) bool { return e.Name() == lockName || cutFileName.MatchString(e.Name()) }
	if len(all) > 0 && !slices.ContainsFunc(all, isOurs) {
		return nil, fmt.Errorf("%s is not empty, and was not made by backup --follow: give it a directory of its own", dir)
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("another backup --follow is using it, so give this one a directory of its own")
	}
	for _, e := range all {
		if name, unfinished := strings.CutSuffix(e.Name(), unfinishedSuffix); err == nil && unfinished && cutFileName.MatchString(name) {
			err = os.RemoveAll(filepath.Join(dir, e.Name()))
		}
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("cannot take over %s: %w", dir, err)
	}
	return lock, nil
}

// findSeries mixes in the lock's inode, so that the followers of a directory and of its copy do not drop each other's cuts.
func (a *Archive) findSeries() error {
	var secret [8]byte
	_, err := a.lock.ReadAt(secret[:], 0)
	if err == io.EOF {
		rand.Read(secret[:])
		_, err = a.lock.WriteAt(secret[:], 0)
	}
	var lock syscall.Stat_t
	err = cmp.Or(err, syscall.Fstat(int(a.lock.Fd()), &lock))
	a.series = (binary.BigEndian.Uint64(secret[:])^lock.Ino)<<1 | 1
	return err
}

// Series is a secret by which the nodes know this directory's cuts, even after its follower has restarted. It is not zero.
func (a *Archive) Series() uint64 { return a.series }

// resume builds on the last cut only if that could be restored.
func (a *Archive) resume(ctx context.Context) error {
	files, err := listCuts(a.dir)
	if err != nil || len(files) == 0 {
		return err
	}
	a.last = files[len(files)-1]
	c, err := openChain(ctx, a.dir, files)
	if errors.Is(err, errDamaged) {
		a.beginAfresh(err)
		return nil
	} else if err != nil {
		return err
	}
	defer c.close()
	a.base, a.growth = c.Cut, c.growth
	return nil
}

func (a *Archive) beginAfresh(damage error) {
	a.base = 0
	a.warn(fmt.Errorf("the next cut will be a whole copy, since the last cannot be restored: %w", damage))
}

// Close waits for a fold or a check that is under way, which ends with the context that Add was given.
func (a *Archive) Close() {
	if a.reread != nil {
		<-a.reread
	}
	a.lock.Close()
}

// Latest returns the time of the last cut, or zero.
func (a *Archive) Latest() time.Time { return a.last.at }

// Base returns the id of the cut from which the next Step must lead, or zero if that must have every key.
func (a *Archive) Base() uint64 { return a.base }

// Accepts fails if no cut of the cluster with this full name can ever be added.
func (a *Archive) Accepts(cluster string) error {
	if a.last.cluster != "" && a.last.cluster != cluster {
		return fmt.Errorf("%s has the cuts of cluster %s, and this is cluster %s: check --addr, or give it a new directory", a.dir, a.last.cluster, cluster)
	}
	if err := stillOwn(a.lock); err != nil {
		return fmt.Errorf("%s is no longer this backup's: %w", a.dir, err)
	}
	return nil
}

// Add saves a step from Base, of the cluster that m describes. If it fails, the last cut stays as it was.
func (a *Archive) Add(ctx context.Context, cluster string, m Manifest, step Step) error {
	if err := a.Accepts(cluster); err != nil {
		return err
	}
	// Rounding up keeps out of a cut all that was written after its time.
	at := step.At.UTC().Add(time.Millisecond - 1).Truncate(time.Millisecond)
	m.Started, m.Finished = at, at
	file := cutFile{number: a.last.number + 1, at: at, cluster: cluster, whole: a.base == 0}
	size, err := file.write(a.dir, trailer{Manifest: m, Cut: step.ID, Base: a.base}, func(w io.Writer) error {
		return step.Export(ctx, func(stream io.Reader) error {
			_, err := readPieces(bufio.NewReaderSize(stream, chunkBytes), func(p piece) error {
				_, err := w.Write(p)
				return err
			})
			return err
		})
	})
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		a.makeRoom(ctx, at)
	}
	if local, ok := errors.AsType[*os.PathError](err); ok {
		// Each try has a file of another name, and one fault should read as one.
		return &os.PathError{Op: local.Op, Path: a.dir, Err: local.Err}
	} else if err != nil {
		return err
	}
	if at.Before(a.last.at) {
		a.warn(fmt.Errorf("the cluster's clocks have gone back from %s to %s, so some cuts have wrong times", Stamp(a.last.at), Stamp(at)))
	}
	a.last, a.base, a.tried, a.unsaved = file, step.ID, time.Time{}, 0
	a.growth.add(file, size)
	a.tidy(ctx)
	return nil
}
