package backup

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// LoadFeed gives one of the Feeds, which has been added under a new ID, its entries and its groups,
// in a cluster with the backup's number of ensembles. Room is for one copy of the entries.
// It reports whether the oldest were left out, and tells progress how many ensembles are left.
func (b *Backup) LoadFeed(ctx context.Context, f meta.Feed, newID uint64, room int64, target Target, progress func(left int)) (trimmed bool, _ error) {
	plan := b.feeds.Plan(f, newID, room)
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(Parallel)
	for i, file := range b.Files {
		progress(b.Ensembles - file.Ensemble)
		group.Go(func() error {
			var stored []table.Entry
			if err := b.reread(loading, i, func(e table.Entry) {
				if e.OfFeeds() {
					e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
					stored = append(stored, e)
				}
			}); err != nil {
				return err
			}
			return sendInOrder(loading, target, file.Ensemble, plan.Entries(file.Ensemble, stored))
		})
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	return plan.Trims(), sendInOrder(ctx, target, slot.Ensemble(feed.Home(f.Name), b.Ensembles), plan.Groups(b.Settings.Generation))
}

// StartFeeds follows the last LoadFeed. Every ensemble then records the feeds, which have their new IDs.
func StartFeeds(ctx context.Context, feeds []meta.Feed, ensembles int, target Target) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatches)
	for ensemble := 0; ensemble < ensembles && len(feeds) > 0; ensemble++ {
		group.Go(func() error { return target(ctx, ensemble, recorder.Catalog(feeds).Append(nil)) })
	}
	return group.Wait()
}

func sendInOrder(ctx context.Context, target Target, ensemble int, entries []table.Entry) error {
	var batch []byte
	for i, e := range entries {
		if batch = e.Append(batch); len(batch) >= batchBytes || i == len(entries)-1 {
			if err := target(ctx, ensemble, batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	return nil
}

// Restore writes an entry that Load, LoadFeed or StartFeeds has sent.
func Restore(tx *kv.Txn, e table.Entry) {
	if e.OfFeeds() {
		recorder.Restore(tx, e)
	} else {
		tx.Restore(e)
	}
}
