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
		since, short := now.Add(-pollEvery), v.backlog() < uint64(r.Count)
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

// take goes through the ensembles that seem to have news, a few at a time, until some have entries to fetch.
func (g *Group) take(ctx context.Context, v *view, r Request) ([]*feed.Entry, error) {
	for candidates, first := v.candidates(r.Count), true; first || len(candidates) > 0; first = false {
		chosen, firsts := v.choose(candidates, r.Count)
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
		if spans := v.plan(result.Cursors, r.Count); len(spans) > 0 {
			return g.deliver(ctx, v, r, spans)
		}
		candidates = candidates[len(chosen):]
	}
	return nil, nil
}

// deliver fetches some entries, and returns those that the home gives to the consumer.
func (g *Group) deliver(ctx context.Context, v *view, r Request, spans []feed.Span) ([]*feed.Entry, error) {
	var entries []*feed.Entry
	bytes := 0
	for _, news := range v.fetch(ctx, spans) {
		for i := 0; i < len(news.Entries) && bytes < feed.MaxBytes; i++ {
			entries, bytes = append(entries, &news.Entries[i]), bytes+news.Entries[i].Size()
		}
	}
	if len(entries) == 0 {
		return nil, errAgain // Their ensembles have turned out to be silent, or to have trimmed them.
	}
	if ctx.Err() != nil || r.Wanted != nil && !r.Wanted() {
		return nil, context.Canceled
	}
	offer := feed.Order{Verb: feed.Deliver, Consumer: r.Consumer, Life: v.life, Generation: v.latestGeneration(), Entries: make([]feed.Pending, len(entries))}
	for i, e := range entries {
		offer.Entries[i] = feed.Pending{ID: e.ID, KeyHash: e.KeyHash()}
	}
	result, err := g.order(ctx, offer)
	if err == feed.Outdated {
		return nil, errAgain
	} else if err != nil {
		return nil, err
	}
	if len(result.Entries) == 0 {
		// The group had room, so other consumers have had them, or they wait for entries of their own ensembles.
		v.noteBlocked(spans, result.Cursors)
		return nil, errAgain
	}
	v.noteDelivered(result.Cursors)
	if len(result.Entries) < len(entries) {
		given := make(map[feed.ID]bool, len(result.Entries))
		for _, p := range result.Entries {
			given[p.ID] = true
		}
		entries = slices.DeleteFunc(entries, func(e *feed.Entry) bool { return !given[e.ID] })
	}
	slices.SortFunc(entries, func(a, b *feed.Entry) int { return a.ID.Compare(b.ID) })
	return entries, nil
}
