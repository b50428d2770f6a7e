// Package workload sends commands to a real cluster and records them as a history: one at a
// time for a scripted test, or as a load of contending clients that covers the whole interface.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/history"
)

// WellFormed is the promise that a Recorder checks by itself.
const WellFormed = "replies are as documented"

// Recorder is a client whose every request goes into a history. It is safe for concurrent use,
// and must be the only writer of the keys that it touches.
type Recorder struct {
	client *client.Client
	name   meta.Name
	began  time.Time
	log    history.Log
	// watched is what watches and backups have shown, in the form of reads. They are no requests, so only the check gets them.
	watched history.Log
	rules   history.Options
	counter atomic.Int64

	mu      sync.Mutex
	replies history.Verdict
	// renewed is the version that a loss has given to the keys that survived it, or zero.
	renewed uint64
	// beforeDial lets a test hold up Connect.
	beforeDial func(network, addr string, c syscall.RawConn) error
}

// clientTimeout is short so that more writes end in doubt, since those are the interesting ones.
const clientTimeout = 2 * time.Second

// NewRecorder connects to a cluster. The history's clock starts now.
func NewRecorder(ctx context.Context, addrs []string) (*Recorder, error) {
	cluster, err := address.ParseCluster(addrs...)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, client.Options{Addrs: addrs, Timeout: clientTimeout})
	if err != nil {
		return nil, err
	}
	return &Recorder{client: c, name: cluster.Name, began: time.Now(), replies: history.Verdict{Promise: WellFormed}}, nil
}

// Redial goes on with the same history under the cluster's present name. No request may be under way.
func (r *Recorder) Redial(ctx context.Context, addrs []string) error {
	fresh, err := NewRecorder(ctx, addrs)
	if err == nil {
		r.Close()
		r.client, r.name = fresh.client, fresh.name
	}
	return err
}

// Renewed says that data has been given up, and which version the surviving keys have got. The audit takes that for the
// version that each was last seen with, so every key must have been read since it was last written.
func (r *Recorder) Renewed(version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewed = version
}

func (r *Recorder) undoRenewal(ops []*history.Op) {
	last := map[string]uint64{}
	for _, op := range slices.SortedFunc(slices.Values(ops), func(a, b *history.Op) int { return cmp.Compare(a.Start, b.Start) }) {
		for i, a := range op.Keys {
			if a.Saw.Version < r.renewed {
				last[a.Key] = max(last[a.Key], a.Saw.Version)
			} else if a.Saw.Version == r.renewed && last[a.Key] != 0 {
				op.Keys[i].Saw.Version = last[a.Key]
			}
		}
	}
}

// Close ends the Recorder's connections.
func (r *Recorder) Close() { _ = r.client.Close() }

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Ops returns the history so far.
func (r *Recorder) Ops() []*history.Op { return r.log.Ops() }

// Unique returns a value that no other write has, so that a read tells which write it saw.
func (r *Recorder) Unique(prefix string) string { return fmt.Sprint(prefix, r.counter.Add(1)) }

// Do runs a command through the Go client, until the client's own timeout.
func (r *Recorder) Do(c Command) *history.Op { return r.do(0, c) }

func (r *Recorder) do(who int, c Command) *history.Op { return r.doThrough(r.client, who, c) }

func (r *Recorder) doThrough(via *client.Client, who int, c Command) *history.Op {
	op := c.Begin(who, r.Now())
	reply, err := via.Do(context.Background(), c.args...)
	return r.finish(op, c, reply, err)
}

// Insist runs commands until one is answered, and returns that one.
func (r *Recorder) Insist(ctx context.Context, next func() Command) (op *history.Op, err error) {
	err = devcluster.Until(ctx, 20*time.Millisecond, func() error {
		if op = r.Do(next()); !op.Answered() {
			return errors.New(op.String())
		}
		return nil
	})
	return op, err
}

func (r *Recorder) finish(op *history.Op, c Command, reply any, err error) *history.Op {
	wellFormed := c.Finish(op, r.Now(), reply, err)
	r.mu.Lock()
	if r.replies.Checked++; !wellFormed {
		r.replies.Fail("%s was answered %s", strings.Join(c.args, " "), op.Error)
	}
	r.mu.Unlock()
	r.log.Add(op)
	return op
}

func (c Command) outcomeOf(err error) (o history.Outcome, expected bool) {
	reply, _ := errors.AsType[client.ServerError](err)
	for start, outcome := range c.expected {
		if strings.HasPrefix(string(reply), start) {
			return outcome, true
		}
	}
	return outcomeOf(err)
}

// outcomeOf holds an error to exactly what the client or the interface says that it means.
func outcomeOf(err error) (o history.Outcome, expected bool) {
	reply, fromServer := errors.AsType[client.ServerError](err)
	expected = !fromServer ||
		slices.Contains([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "NOTAPPLIED", "LOADING", "OOM", "EXECABORT", "GUARDED", "CANCELLED", "TIMEOUT"}, reply.Code())
	switch outcome, fromClient := errors.AsType[client.Outcome](err); {
	case outcome == client.ErrRefused:
		return history.Refused, expected
	case outcome == client.ErrUnknown, !fromClient && reply.Code() == "TIMEOUT":
		return history.TimedOut, expected
	case outcome == client.ErrNotApplied, !fromClient && fromServer:
		return history.NotApplied, expected
	}
	return history.Abandoned, expected
}

// Audit reads back every key of the history, then checks it all. Call it when the faults and all
// other requests have stopped. Keys that cannot be read before ctx ends break a promise.
func (r *Recorder) Audit(ctx context.Context) history.Verdicts { return r.audit(ctx, r.Now()) }

func (r *Recorder) audit(ctx context.Context, since time.Duration) history.Verdicts {
	for _, reads := range LastReads(r.Ops()) {
		inParallel(reads, func(read Command) {
			if ctx.Err() == nil {
				_, _ = r.Insist(ctx, func() Command { return read })
			}
		})
	}
	ops := r.Ops()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.renewed != 0 {
		r.undoRenewal(ops)
	}
	return append(history.Check(append(r.watched.Ops(), ops...), r.rules), r.replies, history.CheckRecovery(ops, since))
}

// LastReads returns the reads that complete a history, in two rounds: every key, and then the sums of every pool.
func LastReads(ops []*history.Op) (rounds [2][]Command) {
	keys, pools := make(map[string]bool), make(map[string]bool)
	for _, op := range ops {
		for _, a := range op.Keys {
			keys[a.Key], pools[a.Taking.Pool] = true, true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if rounds[0] = append(rounds[0], Read(key)); pools[key] {
			rounds[1] = append(rounds[1], Sums(key))
		}
	}
	return rounds
}

func inParallel[T any](keys []T, f func(T)) {
	const workers = 32
	var wg sync.WaitGroup
	for part := range slices.Chunk(keys, len(keys)/workers+1) {
		wg.Go(func() {
			for _, key := range part {
				f(key)
			}
		})
	}
	wg.Wait()
}
