// Package consumer reads a feed for one of its groups. A gateway and the Go client share it.
//
// It keeps nothing that matters. It finds the ensembles that have news (view.go), fetches entries from their leaders, and
// offers them to the feed's home. Only those that the home has made pending are handed out.
package consumer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

// Cluster is the way to the nodes, with one user's credentials.
type Cluster interface {
	Ensembles() int
	// LeaderNumber tells apart the nodes that are thought to lead slots.
	LeaderNumber(slot int) int
	// Ask sends a command to a slot's leader, as often as that takes, and returns its reply.
	Ask(ctx context.Context, slot int, command string, message []byte) ([]byte, error)
	// AwaitSpans waits until the requests across slots that this process has answered are applied.
	AwaitSpans(ctx context.Context)
}

// patience is how long a step may take. It outlasts a failover.
const patience = 1400 * time.Millisecond

var (
	// ErrUnknown wraps the cause when an order that changes the group got no answer.
	ErrUnknown = errors.New("an ensemble did not answer, so the group may or may not have changed; a consumer should read its pending entries again")
	// ErrSilent keeps a reader that gets nothing from taking itself for up to date.
	ErrSilent = errors.New("some ensembles do not answer for the feed, and may have entries; see tutti status")
)

// Groups has those that one client has lately read. The zero Groups is ready.
type Groups struct {
	mu   sync.Mutex
	read map[[2]string]*Group
}

// Get returns a group, which need not exist.
func (gs *Groups) Get(cluster Cluster, feedName, name string) *Group {
	const mostKept = 128
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.read[[2]string{feedName, name}]
	if g == nil {
		if gs.read == nil || len(gs.read) == mostKept {
			gs.read = map[[2]string]*Group{}
		}
		g = &Group{memory: semaphore.NewWeighted(fetchedAtOnce), cluster: cluster, feed: feedName, name: name}
		gs.read[[2]string{feedName, name}] = g
	}
	return g
}

// A Group may be used by many consumers at once. A feed.Fault is among the errors of every method.
type Group struct {
	cluster    Cluster
	feed, name string
	// view is nil until the first read. It is replaced whenever the group's feed.Life is found to have changed.
	view   atomic.Pointer[view]
	pages  pages
	memory *semaphore.Weighted
	gauge  gauge
}

func newToken() uint64 { return rand.Uint64() | 1 }

// order sends one to the feed's home. It outlasts ctx, since an order that was given up could leave entries pending unseen.
func (g *Group) order(ctx context.Context, o feed.Order) (feed.Result, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	o.Feed, o.Group, o.Token = g.feed, g.name, cmp.Or(o.Token, newToken())
	reply, err := g.cluster.Ask(ctx, feed.Home(g.feed), feed.OrderCommand, o.Append(nil))
	if err != nil && o.Verb.Writes() {
		err = errors.Join(ErrUnknown, err)
	}
	if err != nil {
		return feed.Result{}, err
	}
	r := codec.NewReader(reply)
	result := feed.ReadResult(&r)
	if result.Fault != 0 {
		return result, result.Fault
	}
	return result, r.Finish()
}

// life returns the group's. If there is no such group, it still has the feed's ID.
func (g *Group) life(ctx context.Context) (feed.Life, error) {
	result, err := g.order(ctx, feed.Order{Verb: feed.Look})
	if err == feed.Lost {
		err = nil
	}
	return result.Life, err
}

// Create makes the group. It starts at the oldest entries that are kept, or else after the newest.
func (g *Group) Create(ctx context.Context, fromOldest bool) error {
	switch life, err := g.life(ctx); err {
	case nil, feed.NotOwner:
		return feed.GroupExists
	case feed.NoGroup:
		return g.place(ctx, feed.Create, life, fromOldest)
	default:
		return err
	}
}

// Move puts the group where Create would, and forgets its pending entries.
func (g *Group) Move(ctx context.Context, fromOldest bool) error {
	life, err := g.life(ctx)
	if err != nil {
		return err
	}
	return g.place(ctx, feed.Move, life, fromOldest)
}

func (g *Group) place(ctx context.Context, verb feed.Verb, life feed.Life, fromOldest bool) error {
	g.cluster.AwaitSpans(ctx)
	v, began := newView(g.cluster, life), time.Now()
	for v.refresh(ctx, began, true)(); !v.isSure(began); v.refresh(ctx, began, true)() {
		if time.Since(began) > patience || !wait.For(ctx, pollEvery) {
			return v.silence()
		}
	}
	o := feed.Order{Verb: verb, Life: life}
	o.Cursors, o.Generation = v.ends(fromOldest)
	_, err := g.order(ctx, o)
	return err
}

// Destroy deletes the group, if it exists.
func (g *Group) Destroy(ctx context.Context) (existed bool, _ error) {
	life, err := g.life(ctx)
	if existed = err == nil; existed {
		_, err = g.order(ctx, feed.Order{Verb: feed.Destroy, Life: life})
	}
	if err == feed.NoGroup {
		err = nil // So a repeated copy of the order succeeds too.
	}
	return existed, err
}

// Acknowledge ends the pending entries that have some ids, and returns those ids. After a failover, some may be missing.
func (g *Group) Acknowledge(ctx context.Context, ids []feed.ID) (ended []feed.ID, _ error) {
	for some := range slices.Chunk(ids, feed.MaxCount) {
		result, err := g.order(ctx, feed.Order{Verb: feed.Acknowledge, Entries: named(some)})
		if err != nil {
			return nil, err
		}
		for _, p := range result.Entries {
			ended = append(ended, p.ID)
		}
	}
	return ended, nil
}

func named(ids []feed.ID) []feed.Pending {
	ids, entries := slices.Clone(ids), make([]feed.Pending, len(ids))
	slices.SortFunc(ids, feed.ByEnsemble)
	for i, id := range ids {
		entries[i].ID = id
	}
	return entries
}

// Holders sums up the pending entries by consumer, in the order of their names.
func (g *Group) Holders(ctx context.Context) ([]feed.Holder, error) {
	result, err := g.order(ctx, feed.Order{Verb: feed.Sum})
	return result.Holders, err
}

// Pending lists some pending entries. Now is by the clock of their deliveries.
func (g *Group) Pending(ctx context.Context, s feed.Selection) (_ []feed.Pending, now int64, _ error) {
	result, err := g.order(ctx, feed.Order{Verb: feed.List, Selection: s})
	return result.Entries, result.Now, err
}

func (g *Group) viewOf(life feed.Life) *view {
	v := g.view.Load()
	if v == nil || v.life != life {
		v = newView(g.cluster, life)
		g.view.Store(v)
	}
	return v
}
