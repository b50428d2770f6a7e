package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
)

// feedGroup is consumers that share a run's feed. They take their entries from its journals, and send each order
// again until it is answered. They are slow, sometimes die with their entries, and claim each other's without patience.
type feedGroup struct {
	*fed
	life feed.Life
	// handled has the entries that some consumer has finished with, and acknowledged those of which the home has confirmed that.
	handled, acknowledged map[feed.ID]bool
	// reached is, for each ensemble, how many entries the home is known to have delivered.
	reached []uint64
}

const groupHome quorum.EnsembleID = 0

func newFeedGroup(f *fed) *feedGroup {
	return &feedGroup{fed: f, handled: map[feed.ID]bool{}, acknowledged: map[feed.ID]bool{}, reached: make([]uint64, f.w.ensembles)}
}

// order calls then once, unless the feed is removed first. Copies of the order may still be on their way.
func (g *feedGroup) order(o feed.Order, then func(feed.Result)) {
	w, answered := g.w, false
	o.Feed, o.Group, o.Token = g.Name, "g", cmp.Or(o.Token, w.rand.Uint64()|1)
	var send func()
	send = func() {
		if answered || g.removed {
			return
		}
		w.after(w.lease/2, send)
		if n := w.anyNode(func(n *node) bool { return n.peer(groupHome) != nil && !n.peer(groupHome).Committed().IsZero() }); n != nil {
			step := &recorder.Step{Rights: recorder.Rights{Writes: true}, Order: o, Ensembles: w.ensembles}
			answer := func(outcome kv.Outcome) {
				if outcome == kv.Done && !answered && !g.removed && !(w.stormy && w.chance(0.1)) {
					answered = true
					w.require(step.Result.Fault == 0, "order %d of a group gets %v", o.Verb, step.Result.Fault)
					then(step.Result)
				}
			}
			if !o.Verb.Searches() {
				n.runOp(groupHome, step, w.upTo(w.latency), answer)
				return
			}
			n.runOp(groupHome, opFunc(step.Gather), w.upTo(w.latency), func(outcome kv.Outcome) {
				if outcome == kv.Done && step.Search() {
					n.runOp(groupHome, step, w.upTo(w.latency), answer)
				} else {
					answer(outcome)
				}
			})
		}
	}
	send()
}

func (g *feedGroup) start() {
	g.order(feed.Order{Verb: feed.Create, Life: feed.Life{Feed: g.ID}}, func(r feed.Result) {
		g.life = r.Life
		for _, name := range []string{"ann", "bob", "cat"} {
			g.consume(name)
		}
	})
}

// consume runs one round of a consumer, and then the next.
func (g *feedGroup) consume(name string) {
	w := g.w
	next := func() { w.after(w.upTo(w.lease/4), func() { g.consume(name) }) }
	if w.chance(0.2) {
		some := feed.Selection{To: feed.LastID, Count: pick(w.rand, 1, 2, 1000), MinIdle: w.leases(pick(w.rand, 0, 2.0))}
		g.order(feed.Order{Verb: feed.Claim, Consumer: name, Selection: some}, func(r feed.Result) {
			if len(r.Entries) > 0 {
				w.reach("entries claimed")
			}
			g.handle(r.Entries, next)
		})
		return
	}
	if w.chance(0.1) {
		g.page(feed.Order{Verb: feed.Claim, Consumer: name, Token: w.rand.Uint64() | 1, Selection: feed.Selection{To: feed.LastID, Holder: name}}, nil, next)
		return
	}
	ensemble := w.rand.IntN(w.ensembles)
	known := g.reached[ensemble]
	g.order(feed.Order{Verb: feed.Look, Cursors: []feed.Cursor{{Ensemble: ensemble}}}, func(r feed.Result) {
		from, entries := r.Cursors[0].Next, g.journals[ensemble].entries
		w.require(from >= known && from <= uint64(len(entries)), "a group that had reached entry %d of ensemble %d is at %d, of %d", known, ensemble, from, len(entries))
		offer := feed.Order{Verb: feed.Deliver, Consumer: name, Life: g.life}
		for _, e := range entries[from:min(len(entries), int(from)+pick(w.rand, 1, 3, 20, 1000))] {
			offer.Entries = append(offer.Entries, feed.Pending{ID: e.ID, KeyHash: e.KeyHash()})
		}
		g.order(offer, func(r feed.Result) {
			if len(r.Entries) < len(offer.Entries) {
				w.reach("offer cut short")
			}
			for _, c := range r.Cursors {
				g.reached[c.Ensemble] = max(g.reached[c.Ensemble], c.Next)
			}
			g.handle(r.Entries, next)
		})
	})
}

// page collects a consumer's own pending entries before it handles any, as a gateway lets it. Some begin in the middle.
func (g *feedGroup) page(o feed.Order, got []feed.Pending, then func()) {
	w := g.w
	o.Count = pick(w.rand, 1, 2, 20)
	g.order(o, func(r feed.Result) {
		if len(r.Entries) == 0 || r.Passed || len(got) > 10 {
			g.handle(append(got, r.Entries...), then)
			return
		}
		o.From = r.Entries[len(r.Entries)-1].ID
		if o.From.Place++; w.chance(0.2) && len(got) == 0 {
			o.Token, r.Entries = w.rand.Uint64()|1, nil
		}
		w.reach("next page of pending entries")
		g.page(o, append(got, r.Entries...), then)
	})
}

// handle works through some entries after a while, and acknowledges them.
func (g *feedGroup) handle(given []feed.Pending, then func()) {
	w := g.w
	if len(given) == 0 || w.stormy && w.chance(0.15) {
		then()
		return
	}
	w.after(w.upTo(w.lease/4), func() {
		for _, p := range given {
			entries := g.journals[p.ID.Ensemble()].entries
			e := entries[p.ID.Number()]
			for _, earlier := range slices.Backward(entries[:p.ID.Number()]) {
				if bytes.Equal(earlier.Key, e.Key) {
					w.require(g.handled[earlier.ID], "out of order: %s gets %s before anybody has handled %s", p.Consumer, describe(e), describe(earlier))
					break
				}
			}
			g.handled[p.ID] = true
		}
		slices.SortFunc(given, func(a, b feed.Pending) int { return feed.ByEnsemble(a.ID, b.ID) })
		g.order(feed.Order{Verb: feed.Acknowledge, Entries: given}, func(feed.Result) {
			for _, p := range given {
				g.acknowledged[p.ID] = true
			}
			then()
		})
	})
}

// backlog names an entry that has not been acknowledged, or is "".
func (g *feedGroup) backlog() string {
	for _, j := range g.journals {
		for _, e := range j.entries {
			if !g.acknowledged[e.ID] {
				return fmt.Sprintf("the group never gets %s", describe(e))
			}
		}
	}
	return ""
}
