package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// This file is the backup command's side of a cut: it asks for one, keeps it alive, and reads it.

// longestCutPause is the most that passes between two requests for a cut, on average. It adds to a follower's lag.
const longestCutPause = 500 * time.Millisecond

// Cut is a backup.Source.
func (t *Transfer) Cut(ctx context.Context) (backup.Cut, error) {
	made, err := t.makeCut(ctx, cutPath)
	if err != nil {
		return nil, err
	}
	t.cuts++
	return t.hold(ctx, made, stallTimeout, t.cuts-1), nil
}

// errFinalizedMeanwhile keeps a backup from claiming an older version than its keys may need.
var errFinalizedMeanwhile = errors.New("an upgrade of the cluster has been finalized since the backup began, so it must begin again")

// checkUnchanged refuses a cut that the cluster's description no longer fits, since the wait for a cut may be long.
func (t *Transfer) checkUnchanged(made *madeCut) error {
	switch {
	case made.Generation > t.Generation:
		return refuseRenamed(meta.Name{Cluster: t.Cluster, Generation: t.Generation})
	case made.Version > t.Version:
		return errFinalizedMeanwhile
	}
	return nil
}

// makeCut keeps asking, of each node in turn, for as long as an ensemble may go without a leader. It stays with one that has
// only come too soon, since the next may be unable to reach some leader, and would still use up the others' turn.
func (t *Transfer) makeCut(ctx context.Context, path string) (*madeCut, error) {
	giveUp := time.Now().Add(transferPatience)
	for pause := retryEvery; ; pause = min(2*pause, longestCutPause) {
		made := new(madeCut)
		err := t.client.call(ctx, path, struct{}{}, made)
		if err == nil {
			if err := t.checkUnchanged(made); err != nil {
				t.hold(ctx, made, 0, 0).Release()
				return nil, err
			}
			if s := made.Settings; s != nil {
				t.HealAfter, t.ResumeAfter, t.ResumeWithMajority, t.Zoning = s.HealAfter, s.ResumeAfter, s.ResumeWithMajority, s.Zoning
				t.Feeds = s.Feeds
			}
			return made, nil
		}
		// The pause is random, since two backups that ask in step refuse each other.
		if rpc.Refused(err) || time.Now().After(giveUp) || !wait.For(ctx, pause/2+rand.N(pause)) {
			return nil, fmt.Errorf("cannot capture every ensemble at one instant: %w", err)
		}
		if strings.HasSuffix(err.Error(), core.ErrCutTooSoon.Error()) {
			t.client.use(t.client.addrs[len(t.client.addrs)-1])
		}
	}
}

// heldCut implements backup.Cut.
type heldCut struct {
	*madeCut
	at     time.Time
	caller rpc.Caller
	// stall is how long a node may send nothing before it is taken to be frozen.
	stall   time.Duration
	release context.CancelFunc
	keepers sync.WaitGroup
	// spent is the cut that Release has the nodes drop: this one, unless it has taken the place of its base.
	spent cutName
}

func (t *Transfer) hold(ctx context.Context, made *madeCut, stall time.Duration, lost int) *heldCut {
	instant := time.Now().Add(-made.Age)
	held, release := context.WithCancel(context.Background())
	// The node that lost the last cut may only have been slow.
	c := &heldCut{madeCut: made, caller: t.caller, stall: min(stall<<min(lost, 8), exportWriteTimeout), release: release, spent: made.cutName}
	for _, at := range made.Nodes {
		tell := func(ctx context.Context, path string, name cutName, timeout time.Duration) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_ = c.caller.Call(ctx, at.HTTP(), path, name, nil) // an export finds out what is wrong
		}
		c.keepers.Go(func() {
			for wait.For(held, pinLife/5) {
				tell(held, keepCutPath, made.cutName, pinLife/2)
			}
			tell(context.Background(), dropCutPath, c.spent, reportTimeout)
		})
	}
	if c.at = time.UnixMicro(int64(made.Time)); made.Time == 0 {
		c.at = t.Clock(ctx)().Add(-time.Since(instant))
	}
	return c
}

func (c *heldCut) At() time.Time { return c.at }

func (c *heldCut) Release() {
	c.release()
	c.keepers.Wait()
}

func (c *heldCut) Export(ctx context.Context, ensemble int, keep func(io.Reader) error) error {
	return c.read(ctx, c.Nodes[c.Holders[ensemble]], fmt.Sprintf("%s?cut=%d&ensemble=%d", exportPath, c.ID, ensemble), keep)
}

func (c *heldCut) read(ctx context.Context, node address.Address, path string, keep func(io.Reader) error) error {
	stalled, err := c.tryRead(ctx, node.HTTP(), path, keep)
	// A connection that breaks need not cost the whole backup.
	if err != nil && !stalled && !backup.Local(err) && wait.For(ctx, retryEvery) {
		_, err = c.tryRead(ctx, node.HTTP(), path, keep)
	}
	if err == nil || backup.Local(err) {
		return err
	}
	return fmt.Errorf("%w: reading from %s: %v", backup.ErrCutLost, node, err)
}

func (c *heldCut) tryRead(ctx context.Context, at, path string, keep func(io.Reader) error) (stalled bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.stall, cancel)
	defer watchdog.Stop()
	stream, err := c.caller.Open(ctx, at, path, nil)
	if err == nil {
		defer stream.Close()
		watchdog.Stop()
		err = keep(watchedReader{stream, watchdog, c.stall})
	}
	return ctx.Err() != nil, err
}

// watchedReader runs a timer while it waits for the node, and not while its caller waits for the disk.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
	stall    time.Duration
}

func (r watchedReader) Read(b []byte) (int, error) {
	r.watchdog.Reset(r.stall)
	defer r.watchdog.Stop()
	return r.Reader.Read(b)
}
