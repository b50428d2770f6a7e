package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	// A leader that makes no progress for stallTimeout is taken to be frozen. It doubles with
	// each try, in case the leader is only slow.
	stallTimeout = 3 * time.Second
	// transferPatience is how long an ensemble may go without a leader that answers.
	transferPatience = time.Minute
	// sharedStall is the longest try in which uploads share the link. A node gives a request 30 s,
	// so a longer one would not help them. Until then, each may be slow for a reason of its own.
	sharedStall = 8 * stallTimeout
)

// Transfer moves keys to and from ensembles' leaders, and follows them as they change. It is
// safe for concurrent use, and has its Client to itself meanwhile.
type Transfer struct {
	// Leaders is the cluster as it was at the start, by one node's word. Each cut brings its settings up to date.
	*Leaders
	// Feeds are those of the latest cut.
	Feeds  []meta.Feed
	client *Client
	caller rpc.Caller
	// turn is held by an import that is being sent again after a stall.
	turn sync.Mutex
	// cuts counts those that Cut has returned.
	cuts int

	mu     sync.Mutex
	latest *Leaders
}

// Transfer makes one attempt to reach the cluster.
func (c *Client) Transfer(ctx context.Context) (*Transfer, error) {
	t := &Transfer{Leaders: new(Leaders), client: c, caller: c.caller}
	if err := c.call(ctx, leadersPath, nil, t.Leaders); err != nil {
		return nil, err
	}
	if t.Restoring != 0 {
		// A cluster is restored only once, so any node that has heard of the end knows better.
		askAll(ctx, c.caller, t.Nodes, leadersPath, func(at address.Address, l Leaders) {
			if l.Cluster == t.Cluster && l.Restoring == 0 && t.Restoring != 0 {
				t.Leaders = &l
				c.use(at)
			}
		})
	}
	if err := c.checkUnbroken(meta.Name{Cluster: t.Cluster, Generation: t.Generation}); err != nil {
		return nil, err
	}
	c.keepTo(t.Cluster.String())
	t.latest, t.caller.Cluster = t.Leaders, t.Cluster
	for _, at := range t.Nodes {
		c.learn(at)
	}
	return t, nil
}

// Clock returns a clock that goes by the fleet's time of day. The node that was asked first may not know that, as
// when it has restarted beyond a cut, so all are asked. If none tells it in time, the clock is this machine's.
func (t *Transfer) Clock(ctx context.Context) func() time.Time {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	told := make(chan func() time.Time, len(t.Nodes))
	sideBySide(t.Nodes, gatherFanOut, func(_ int, at address.Address) {
		var l Leaders
		if t.caller.Call(ctx, at.HTTP(), leadersPath, nil, &l) == nil && l.Time != 0 {
			heard := time.Now()
			told <- func() time.Time { return time.UnixMicro(int64(l.Time)).Add(time.Since(heard)) }
			cancel()
		}
	})
	select {
	case clock := <-told:
		return clock
	default:
		return time.Now
	}
}

// Import is a backup.Target, for the backup that the cluster is restoring.
func (t *Transfer) Import(ctx context.Context, ensemble int, entries []byte) error {
	// Many uploads that share a slow link can starve each other, so those that keep stalling take turns.
	return t.withLeader(ctx, ensemble, sharedStall, func(ctx context.Context, leader string) error {
		return t.caller.Call(ctx, leader, importPath, importRequest{t.Restoring, ensemble, entries}, nil)
	})
}

// withLeader repeats a call until it succeeds. The call is cancelled if it stalls, and those
// that have stalled for turnsAfter are repeated one at a time.
func (t *Transfer) withLeader(ctx context.Context, ensemble int, turnsAfter time.Duration, call func(ctx context.Context, leader string) error) error {
	var (
		known  *Leaders
		giveUp time.Time
		stall  = stallTimeout
	)
	for ctx.Err() == nil {
		err := errors.New("it has not been created yet")
		known = t.newerThan(ctx, known)
		inTurn := stall > turnsAfter
		if inTurn {
			queued := time.Now()
			t.turn.Lock()
			giveUp = giveUp.Add(time.Since(queued))
			// Leaders may have changed during the wait.
			known = t.newerThan(ctx, nil)
		}
		if ensemble < len(known.Leaders) {
			try, cancel := context.WithCancel(ctx)
			watchdog, allowed := time.AfterFunc(stall, cancel), stall
			err = call(rpc.WithProgress(try, func() { watchdog.Reset(allowed) }), known.Nodes[known.Leaders[ensemble]].HTTP())
			if watchdog.Stop(); try.Err() != nil {
				stall *= 2
				if inTurn {
					giveUp = time.Now().Add(-time.Second) // The other uploads were not to blame.
				} else {
					giveUp = time.Now().Add(transferPatience) // It must last until its turn.
				}
			}
			cancel()
		}
		if inTurn {
			t.turn.Unlock()
		}
		switch {
		case err == nil:
			return nil
		case giveUp.IsZero():
			giveUp = time.Now().Add(transferPatience)
		}
		if rpc.Refused(err) || time.Now().After(giveUp) {
			return fmt.Errorf("ensemble %d: %w", ensemble, err)
		}
		wait.For(ctx, retryEvery)
	}
	return ctx.Err()
}

// newerThan returns the latest map, after asking for another if that is the one that failed.
func (t *Transfer) newerThan(ctx context.Context, failed *Leaders) *Leaders {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == failed {
		// Nodes take turns, since with the root down only an ensemble's peers know its leader.
		t.client.passOver()
		if fresh := new(Leaders); t.client.call(ctx, leadersPath, nil, fresh) == nil && fresh.Cluster == t.Cluster {
			t.latest = fresh
		}
	}
	return t.latest
}
