package consumer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

// mostConsumers bounds those of which a group remembers anything. The others' entries wait to be claimed.
const mostConsumers = 4096

// A Claim is for pending entries, which the Consumer may have already.
type Claim struct {
	Consumer string
	feed.Selection
	// Only, unless empty, has the ids of all that it may take.
	Only []feed.ID
	// Uncounted leaves their counts of deliveries as they are.
	Uncounted bool
}

// Own returns the Claim for a consumer's first pending entries.
func Own(consumer string, count int) Claim {
	return Claim{Consumer: consumer, Selection: feed.Selection{To: feed.LastID, Count: count, Holder: consumer}}
}

// Claim hands the entries over. Rest is where to go on, or zero at the end.
//
// It waits out a failover, and passes over ensembles that are down for longer. A consumer that asks for its own entries takes
// the end for all of them, so a Read gives it its pending entries again once those ensembles are back.
func (g *Group) Claim(ctx context.Context, s Claim) (entries []*feed.Entry, rest feed.ID, _ error) {
	// Each try but the last finds more ensembles down.
	const tries = 3
	v := g.view.Load()
	if v != nil && len(v.down()) > 0 {
		v.refresh(ctx, time.Now().Add(-pollEvery), false)()
		s.Except = v.down()
	}
	o := feed.Order{Verb: feed.Claim, Consumer: s.Consumer, Token: g.pages.tokenFor(s.Selection), Entries: named(s.Only)}
	if s.Uncounted {
		o.Token--
	}
	for range tries {
		o.Selection = s.Selection
		o.Count = g.gauge.fitting(s.Count)
		result, err := g.order(ctx, o)
		if err != nil {
			return nil, rest, err
		}
		v = g.viewOf(result.Life)
		loan, err := g.borrow(ctx, len(result.Entries))
		if err != nil {
			return nil, rest, errors.Join(ErrUnknown, err)
		}
		entries, rest, err = v.fetchPending(ctx, result.Entries, loan)
		loan.repay()
		down := v.down()
		switch {
		case s.Holder == "":
		case len(s.Except)+len(down) > 0:
			v.owe(s.Consumer)
		case len(entries) > 0 && !result.Passed:
			g.pages.note(s.Selection, entries[len(entries)-1].ID, o.Token)
		}
		if err != nil || len(entries) > 0 || len(result.Entries) == 0 {
			return entries, cmp.Or(rest, result.Rest), err
		}
		s.Except = down
	}
	return nil, rest, v.silence()
}

// repay returns a consumer's pending entries if some may have been passed over, and no ensemble is down now.
func (g *Group) repay(ctx context.Context, v *view, r Request) ([]*feed.Entry, error) {
	if !v.settle(r.Consumer) {
		return nil, nil
	}
	entries, rest, err := g.Claim(ctx, Own(r.Consumer, r.Count))
	if err != nil || rest != (feed.ID{}) {
		v.owe(r.Consumer)
	}
	return entries, err
}

func (v *view) owe(consumer string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.owed) < mostConsumers {
		v.owed[consumer] = true
	}
}

func (v *view) settle(consumer string) (due bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if due = v.owed[consumer] && !slices.ContainsFunc(v.sources, source.isDown); due {
		delete(v.owed, consumer)
	}
	return due
}

// fetchPending returns the first of some entries, as many as come soon and up to about feed.MaxBytes, without those of ensembles that are down. Rest is the next, or zero.
func (v *view) fetchPending(ctx context.Context, missing []feed.Pending, l loan) (entries []*feed.Entry, rest feed.ID, _ error) {
	// A node's answer may be cut short. It has at least the first entry that is missing, if it serves that.
	found := map[feed.ID]*feed.Entry{}
	for bytes, began := 0, time.Now(); len(missing) > 0; {
		if bytes >= feed.MaxBytes || bytes > 0 && time.Since(began) > patience {
			return entries, missing[0].ID, nil
		}
		spans := spansOf(slices.DeleteFunc(slices.Clone(missing), func(p feed.Pending) bool { return found[p.ID] != nil }))
		for _, news := range v.fetch(ctx, spans, l) {
			if news.Ensemble == spans[0].Ensemble && news.First > spans[0].From {
				return nil, rest, feed.Trimmed
			}
			for i := range news.Entries {
				found[news.Entries[i].ID] = &news.Entries[i]
			}
		}
		if found[missing[0].ID] == nil && (time.Since(began) > 2*patience || !wait.For(ctx, pollEvery)) {
			return nil, rest, errors.Join(ErrUnknown, v.silence())
		}
		down := v.down()
		missing = slices.DeleteFunc(missing, func(p feed.Pending) bool {
			_, isDown := slices.BinarySearch(down, p.ID.Ensemble())
			return isDown
		})
		for ; len(missing) > 0 && found[missing[0].ID] != nil && bytes < feed.MaxBytes; missing = missing[1:] {
			entries, bytes = append(entries, found[missing[0].ID]), bytes+found[missing[0].ID].Size()
		}
	}
	return entries, rest, nil
}

// spansOf returns a span for each run of consecutive entries, in the order of their first ones.
func spansOf(pending []feed.Pending) (spans []feed.Span) {
	last := map[int]int{}
	for _, p := range pending {
		if i, has := last[p.ID.Ensemble()]; has && spans[i].From+uint64(spans[i].Count) == p.ID.Number() {
			spans[i].Count++
		} else {
			last[p.ID.Ensemble()] = len(spans)
			spans = append(spans, feed.Span{Ensemble: p.ID.Ensemble(), From: p.ID.Number(), Count: 1})
		}
	}
	return spans
}
