package operate

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// cutEvery leaves time for one cut to fail, within the five seconds that are promised.
const cutEvery = 2 * time.Second

// FollowOptions are the flags of tutti backup --follow.
type FollowOptions struct {
	// Keep is how far back from the last cut a restore can go.
	Keep time.Duration
	// Metrics, unless it is empty, is the address at which to serve them.
	Metrics string
}

// follower adds cuts to an archive.
type follower struct {
	Operator
	link    admin.Follower
	archive *backup.Archive
	// failures counts those since the last cut, and complaint is the last that was printed.
	failures  int
	complaint string
	// unreadable is set while the files of the credentials cannot be read.
	unreadable bool

	// fresh is when the last cut was made, by this machine's clock; or when the follower began, if there is none.
	fresh atomic.Pointer[time.Time]
	cuts  atomic.Uint64
}

// Follow saves cuts of a live cluster to a directory until ctx ends. It returns sooner only if trying again cannot help.
func (o Operator) Follow(ctx context.Context, dir string, options FollowOptions) (err error) {
	f := &follower{Operator: o}
	if f.archive, err = backup.OpenArchive(ctx, dir, options.Keep, func(err error) { f.note("Warning: %v.", err) }); err != nil {
		return err
	}
	defer f.archive.Close()
	f.link = admin.NewFollower(o.Client, f.archive.Series())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	age := max(time.Since(cmp.Or(f.archive.Latest(), time.Now())), 0)
	f.fresh.Store(new(time.Now().Add(-age)))
	if options.Metrics != "" {
		listener, err := net.Listen("tcp", options.Metrics)
		if err != nil {
			return fmt.Errorf("--metrics needs a free address of this machine, such as 127.0.0.1:9390: %w", err)
		}
		server := &http.Server{Handler: metric.Handler(f.report), ReadTimeout: patience, WriteTimeout: patience}
		defer server.Close()
		go server.Serve(listener)
		f.note("Metrics are at http://%s/metrics", listener.Addr())
	}
	for next := time.Now(); wait.For(ctx, time.Until(next)); {
		next = time.Now().Add(cutEvery)
		f.renew()
		err := f.step(ctx)
		if ctx.Err() != nil {
			break
		} else if rpc.Refused(err) && !f.renew() {
			return err
		}
		f.tell(err)
	}
	if latest := f.archive.Latest(); !latest.IsZero() {
		f.note("Stopped. The last cut is at %s.", backup.Stamp(latest))
		return nil
	}
	return fmt.Errorf("stopped before the first cut, so %s cannot be restored", dir)
}

// renew reads the credentials again, and reports whether they have changed.
func (f *follower) renew() bool {
	if f.Reread == nil {
		return false
	}
	fresh, err := f.Reread()
	if err != nil && !f.unreadable {
		f.note("Warning: going on with the credentials that were read before: %v.", err)
	}
	f.unreadable = err != nil
	return err == nil && f.link.Renew(fresh)
}

func (f *follower) step(ctx context.Context) error {
	cluster, m, err := f.describeCluster(ctx)
	if err != nil {
		return err
	}
	name := meta.Name{Cluster: cluster.Cluster, Generation: cluster.Generation}.String()
	if err := f.archive.Accepts(name); err != nil {
		return rpc.Refuse("%v", err)
	}
	return cluster.Step(ctx, f.archive.Base(), f.failures, func(step backup.Step) error {
		made := time.Now()
		refreshSettings(m, cluster)
		err := f.archive.Add(ctx, name, *m, step)
		if err == nil {
			f.fresh.Store(&made)
			f.cuts.Add(1)
		}
		return err
	})
}

// tell prints how a step has ended, unless the last ended in the same way.
func (f *follower) tell(err error) {
	if err == nil {
		if f.failures > 0 || f.cuts.Load() == 1 {
			f.note("Following. Saved the cut at %s, and will save one every %v.", backup.Stamp(f.archive.Latest()), cutEvery)
		}
		f.failures, f.complaint = 0, ""
	} else if f.failures++; err.Error() != f.complaint {
		f.complaint = err.Error()
		f.note("No cut was saved; trying again: %v", err)
	}
}

func (f *follower) note(format string, args ...any) {
	f.say("%s %s", time.Now().UTC().Format(time.RFC3339), fmt.Sprintf(format, args...))
}

func (f *follower) report(m metric.Sink) {
	m.Gauge("backup_lag_seconds", "Age of the last cut that can be restored.", time.Since(*f.fresh.Load()).Seconds())
	m.Counter("backup_cuts_total", "Cuts that this process has saved.", f.cuts.Load())
}
