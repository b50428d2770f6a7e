package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A load keeps a batch for each ensemble, and sends them all when they hold pendingBytes.
const (
	batchBytes   = 256 << 10
	pendingBytes = 8 << 20
	// parallelBatches is how many batches are on their way at once.
	parallelBatches = 32
)

// Backup is one cut that has been read in full and found whole.
type Backup struct {
	*Manifest
	// Close lets go of its files.
	Close func()
	// OneOfMany is set for a follower's cut, which only its exact time is sure to choose again.
	OneOfMany bool
	// Skipped has the damaged files that the cut was put together without.
	Skipped []string
	// Jobs lists the imports and deletes that a restore closes again, and remembers those that were over.
	Jobs kv.Closures
	// reread visits the entries of one of the Files, and none that has changed since it was checked.
	reread func(ctx context.Context, file int, visit func(table.Entry)) error
	// committed has the parts of requests across slots that had taken effect, though their keys may still have been marked.
	// Each has its commit's Reply.
	committed sync.Map
	// noting guards feeds, and closures, which has one for each ensemble, while the files are checked.
	noting   sync.Mutex
	feeds    recorder.Inventory
	closures []kv.Closures
}

// Open checks every byte of a backup, or of the last cut that a follower has saved.
func Open(ctx context.Context, dir string) (*Backup, error) { return OpenAt(ctx, dir, time.Time{}) }

// OpenAt is Open for the last cut at or before a time, unless that is zero.
func OpenAt(ctx context.Context, dir string, at time.Time) (*Backup, error) {
	files, err := listCuts(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if len(files) == 0 {
		return openPlain(ctx, dir, at)
	}
	if files, err = until(files, at); err != nil {
		return nil, err
	}
	return openCut(ctx, dir, files)
}

func openPlain(ctx context.Context, dir string, at time.Time) (*Backup, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	if !at.IsZero() && m.Started.Truncate(time.Millisecond).After(at) {
		return nil, errTooEarly(at, m.Started)
	}
	b, sums := &Backup{Manifest: m, Close: func() {}, closures: make([]kv.Closures, m.Ensembles)}, make([][]blockSum, len(m.Files))
	b.reread = func(ctx context.Context, i int, visit func(table.Entry)) error {
		unchanged := func(block int, sum blockSum) error {
			if block >= len(sums[i]) || sum != sums[i][block] {
				return errChanged
			}
			return nil
		}
		return scan(ctx, dir, m.Files[i], unchanged, visit)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Parallel)
	for i, f := range m.Files {
		note := func(_ int, sum blockSum) error {
			sums[i] = append(sums[i], sum)
			return nil
		}
		group.Go(func() error { return scan(ctx, dir, f, note, func(e table.Entry) { b.noteFate(f.Ensemble, e) }) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.findUnfinished()
	return b, nil
}

// findUnfinished follows noteFate. The ensembles that waited to be opened may have lost their closures.
func (b *Backup) findUnfinished() {
	restarted := make([]bool, b.Ensembles)
	for ensemble := range restarted {
		first, _ := slot.Range(ensemble, b.Ensembles)
		restarted[ensemble] = b.Closed.Has(first)
	}
	b.Jobs = bulk.Saved(b.closures, restarted, cmp.Or(b.Settings, new(Settings)).Generation)
}

// noteFate takes in what an entry says of work that spans ensembles.
func (b *Backup) noteFate(ensemble int, e table.Entry) {
	if e.OfFeeds() || e.OfJobs() {
		b.noting.Lock()
		defer b.noting.Unlock()
		if e.OfFeeds() {
			b.feeds.Note(ensemble, e)
		} else {
			b.closures[ensemble] = kv.ReadClosures(e)
		}
	}
	for _, part := range participant.CommittedParts(e) {
		b.committed.Store(string(part.Name()), part.Reply)
	}
}

// settled returns an entry as it is to be restored, or false if it is not.
func (b *Backup) settled(e table.Entry) (_ table.Entry, restored bool) {
	var reply []uint64
	_, isDraft := e.MarkedReply()
	e, restored = e.Settled(func(part []byte) bool {
		noted, found := b.committed.Load(string(part))
		reply, _ = noted.([]uint64)
		return found
	})
	if isDraft && restored { // A backup's durations are counted from zero.
		e = participant.CompleteReply(e, reply, func(keep int64) table.Timer { return table.Duration(elapsed.Time(keep)) })
	}
	return e, restored
}

func scan(ctx context.Context, dir string, want File, check func(int, blockSum) error, visit func(table.Entry)) error {
	path := want.path(dir)
	f, err := os.Open(path)
	if err != nil {
		return damaged(path, err)
	}
	defer f.Close()
	got := File{Ensemble: want.Ensemble}
	switch err := got.describe(&blockReader{file: f, check: check}, func(e table.Entry) error { visit(e); return ctx.Err() }); {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !errors.Is(err, errMismatch):
		// The digest was checked when the file was saved, and earlier releases had another kind.
		// The SHA-256 covers every byte.
		return damaged(path, err)
	case got != want:
		return damaged(path, errChecksum)
	}
	return nil
}

// LeastGeneration returns the earliest generation in which the backup can be restored. The
// versions of an earlier one could repeat some that its cluster has used.
func (b *Backup) LeastGeneration() uint32 {
	afterVersions := uint32(b.Total().Newest/table.FirstSeq(1)) + 1
	return max(uint32(b.Finished.Unix()), afterVersions)
}

// Target writes a run of encoded entries to the ensemble that owns them.
type Target func(ctx context.Context, ensemble int, entries []byte) error

// Load writes the backup's keys to a cluster with any number of ensembles. It calls progress as it
// goes, with the number of keys that it has yet to read. It sends nothing but what Open checked.
func (b *Backup) Load(ctx context.Context, ensembles int, target Target, progress func(left int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatches)
	batches, pending, left := map[int][]byte{}, 0, b.Total().Keys
	send := func(ensemble int) {
		batch := batches[ensemble]
		delete(batches, ensemble)
		pending -= len(batch)
		progress(left)
		group.Go(func() error { return target(ctx, ensemble, batch) })
	}
	sendAll := func() {
		for ensemble := range batches {
			send(ensemble)
		}
	}
	add := func(e table.Entry) {
		if e.OfFeeds() || e.Form() == table.JobsForm {
			return
		}
		left--
		e, restored := b.settled(e)
		if !restored {
			return
		}
		if b.Settings != nil {
			e = participant.CarryLoss(e, b.Settings.Generation)
		}
		ensemble := slot.Ensemble(slot.Of(e.Key), ensembles)
		batch := e.Append(batches[ensemble])
		pending += len(batch) - len(batches[ensemble])
		if batches[ensemble] = batch; len(batch) >= batchBytes {
			send(ensemble)
		} else if pending >= pendingBytes {
			sendAll()
		}
	}
	for ensemble := 0; ensemble < ensembles && len(b.Jobs.List)+len(b.Jobs.Past) > 0; ensemble++ {
		batches[ensemble] = bulk.ShareOf(b.Jobs, ensemble, ensembles).Entry(1).Append(nil)
		pending += len(batches[ensemble])
	}
	for i := range b.Files {
		if err := b.reread(ctx, i, add); err != nil {
			return cmp.Or(group.Wait(), err)
		}
	}
	sendAll()
	return group.Wait()
}
