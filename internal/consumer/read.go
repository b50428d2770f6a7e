package consumer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

// A Request is for entries that the group has not had yet.
type Request struct {
	Consumer string
	// Count is from 1 to feed.MaxCount.
	Count int
	// Block is how long to wait for any.
	Block time.Duration
	// Wanted, unless nil, is asked before entries are made pending. It is false if nobody would get them.
	Wanted func() bool
}

// errAgain ends a try that has given nothing, but has corrected the view.
var errAgain = errors.New("the feed or the group has changed meanwhile")

// Read returns some entries in the order of their ids, and has made them pending. It returns none only if every
// ensemble has been heard from since it began, and has none that may be delivered.
func (g *Group) Read(ctx context.Context, r Request) ([]*feed.Entry, error) {
	if g.pages.forget(r.Consumer); r.Block == 0 {
		g.cluster.AwaitSpans(ctx)
	}
	began := time.Now()
	// Only the last look of a reader that has found nothing needs to be sure.
	for end, last := began.Add(r.Block), false; ; {
		now, v := time.Now(), g.view.Load()
		if v == nil {
			life, err := g.life(ctx)
			if err != nil {
				return nil, err
			}
			v = g.viewOf(life)
		}
		// Readers that wait, or have enough to get on with, make do with what the nodes have lately said.
		since, short := now.Add(-pollEvery), v.backlog(nil) < uint64(r.Count)
		if r.Block == 0 && short && since.Before(began) {
			since = began
		}
		if last {
			v.refresh(ctx, began, true)()
		}
		if await := v.refresh(ctx, since, false); short && !last {
			await()
		}
		sure := v.isSure(began)
		entries, err := g.repay(ctx, v, r)
		if err == nil && len(entries) == 0 {
			entries, err = g.take(ctx, v, r)
		}
		switch {
		case err == errCrowded && now.Before(end) && ctx.Err() == nil:
			continue
		case err != errAgain && err != nil || len(entries) > 0:
			return entries, err
		case err == nil && !now.Before(end) && sure && v.isSure(began):
			return nil, nil
		case now.Sub(end) > patience:
			return nil, v.silence()
		case err == errAgain && ctx.Err() == nil:
			continue
		}
		pause := pollEvery - time.Since(now)
		if !last {
			pause = min(pause, time.Until(end))
		}
		if !wait.For(ctx, pause) {
			return nil, ctx.Err()
		}
		last = !time.Now().Before(end)
	}
}

// IDs returns those of some entries.
func IDs(entries []*feed.Entry) []feed.ID {
	ids := make([]feed.ID, len(entries))
	for i := range entries {
		ids[i] = entries[i].ID
	}
	return ids
}

// ReadAhead is Read for entries that have been fetched already, and returns none if there are none. They are from other ensembles
// than the last ones, so they need not wait until those are acknowledged.
func (g *Group) ReadAhead(ctx context.Context, r Request) (entries []*feed.Entry, err error) {
	if v := g.view.Load(); v != nil {
		if o := v.ahead.take(r.Count); o != nil {
			v.refresh(ctx, time.Now().Add(-pollEvery), false)
			entries, err = g.deliver(ctx, v, r, o)
		}
	}
	if err == errAgain {
		err = nil
	}
	return entries, err
}

// take makes one offer, if there are entries for one.
func (g *Group) take(ctx context.Context, v *view, r Request) (_ []*feed.Entry, err error) {
	o := v.ahead.take(r.Count)
	if o == nil {
		var l loan
		if l, err = g.borrow(ctx, int(min(v.backlog(nil), uint64(r.Count)))); err != nil {
			return nil, err
		}
		defer l.repay()
		o, err = g.prepare(ctx, v, r.Count, nil, l)
	}
	if o == nil {
		v.ahead.clear() // No entry may follow the error of a gap.
		return nil, err
	}
	return g.deliver(ctx, v, r, o)
}

// prepare goes through the ensembles that seem to have news, a few at a time, until some have entries to fetch. It leaves out those of some spans.
func (g *Group) prepare(ctx context.Context, v *view, count int, except []feed.Span, l loan) (*offer, error) {
	for candidates, first := v.candidates(count, except), true; first || len(candidates) > 0; first = false {
		chosen, firsts := v.choose(candidates, count)
		result, err := g.order(ctx, feed.Order{Verb: feed.Look, Cursors: chosen, Generation: v.latestGeneration()})
		if err != nil {
			return nil, err
		}
		if g.viewOf(result.Life) != v {
			return nil, errAgain
		}
		v.noteDelivered(result.Cursors)
		for i, c := range result.Cursors {
			if c.Unacknowledged < firsts[i] {
				return nil, feed.Trimmed
			}
		}
		if spans := v.plan(result.Cursors, count); len(spans) > 0 {
			if o := newOffer(spans, v.fetch(ctx, spans, l)); len(o.entries) > 0 {
				return o, nil
			}
			return nil, errAgain // Their ensembles have turned out to be silent, or to have trimmed them.
		}
		candidates = candidates[len(chosen):]
	}
	return nil, nil
}

// deliver returns those of an offer's entries that the home gives to the consumer. If that is behind, its next are fetched meanwhile.
func (g *Group) deliver(ctx context.Context, v *view, r Request, o *offer) ([]*feed.Entry, error) {
	if ctx.Err() != nil || r.Wanted != nil && !r.Wanted() {
		return nil, context.Canceled
	}
	if o.isFull(r.Count) && v.backlog(o.spans) >= uint64(r.Count) {
		v.ahead.start(r.Count, func() *offer {
			next, _ := g.prepare(context.WithoutCancel(ctx), v, r.Count, o.spans, loan{g, feed.MaxBytes / 2}) // Its reader will meet any error itself.
			return next
		})
	}
	result, err := g.order(ctx, feed.Order{Verb: feed.Deliver, Consumer: r.Consumer, Life: v.life, Generation: v.latestGeneration(), Entries: o.pending})
	if err == feed.Outdated {
		return nil, errAgain
	} else if err != nil {
		return nil, err
	}
	if len(result.Entries) == 0 {
		// The group had room, so other consumers have had them, or they wait for entries of their own ensembles.
		v.noteBlocked(o.spans, result.Cursors)
		return nil, errAgain
	}
	if v.noteDelivered(result.Cursors); len(result.Entries) == len(o.entries) {
		return o.entries, nil
	}
	given := make(map[feed.ID]bool, len(result.Entries))
	for _, p := range result.Entries {
		given[p.ID] = true
	}
	return slices.DeleteFunc(o.entries, func(e *feed.Entry) bool { return !given[e.ID] }), nil
}
