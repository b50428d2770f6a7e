package sim

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// orderBook is a shop's record of the requests across slots that it sends during a disaster. Each has seats of its own.
type orderBook struct {
	w      *world
	orders []*purchase
}

type purchase struct {
	seats []string
	// generations has those of the seats' ensembles when it was sent.
	generations   []uint32
	sold, refused bool
}

// place sends one more. Some also ask for a seat that is sold, and many coordinators die.
func (b *orderBook) place() {
	w, p, words := b.w, new(purchase), []string{"MSETNX"}
	for i := range 3 {
		seat := fmt.Sprintf("order%d:%d", len(b.orders), i)
		p.seats, p.generations = append(p.seats, seat), append(p.generations, b.generationOf(seat))
		words = append(words, seat, "sold")
	}
	if len(b.orders) > 0 && w.chance(0.3) {
		words = append(words, fmt.Sprint("contested", len(b.orders)/4), "sold")
	}
	b.orders = append(b.orders, p)
	c := &caller{w: w, pass: replaying, mishap: func() mishap {
		if w.chance(0.05) {
			return dies
		}
		return noMishap
	}}
	c.do(words, w.leases(2)+w.roundTrips(8), func(reply any, err error) {
		p.sold, p.refused = reply == int64(1), reply == int64(0) || err == client.ErrNotApplied
	})
}

func (b *orderBook) generationOf(seat string) uint32 {
	if e := b.w.latest.Ensemble(b.w.ensembleOf([]byte(seat))); e != nil {
		return e.View.Generation
	}
	return 0
}

// taken counts the seats of an order whose data has not been given up since, and those of them that it has got.
func (b *orderBook) taken(p *purchase) (intact, taken int) {
	for i, seat := range p.seats {
		if id := b.w.ensembleOf([]byte(seat)); b.generationOf(seat) == p.generations[i] {
			intact++
			e, _ := b.w.awaitLeader(id).peer(id).Keys.Get([]byte(seat))
			if _, present := e.Shown(); present {
				taken++
			}
		}
	}
	return intact, taken
}

// resolve gives the verdicts that `tutti resolve` advises, if the shop knows of the request's success or refusal. Otherwise it guesses.
func (b *orderBook) resolve() {
	for _, d := range b.w.doubts() {
		i := slices.IndexFunc(b.orders, func(p *purchase) bool {
			return slices.ContainsFunc(d.Changes, func(c participant.Change) bool {
				key, _ := strconv.Unquote(c.Key)
				return slices.Contains(p.seats, key)
			})
		})
		apply := d.HasRemnant
		if i >= 0 {
			apply = b.orders[i].sold || !b.orders[i].refused && b.w.chance(0.5)
			if _, err := d.Verdict(apply); err != nil {
				b.w.reach(fmt.Sprint("refused verdict to apply: ", apply))
				apply = !apply
			}
			b.w.reach(fmt.Sprint("verdict to apply: ", apply))
		}
		b.w.rule(d, apply)
	}
}

// audit checks the seats that have lost no data, once nothing is marked.
func (b *orderBook) audit() {
	w := b.w
	for start := w.now; !w.unmarked() || w.hasRemnants(); w.pass(w.leases(2)) {
		w.require(w.now-start < w.patience(), "no recovery: marks or remnants are left")
		b.resolve()
	}
	for _, p := range b.orders {
		switch intact, taken := b.taken(p); {
		case p.refused && taken > 0:
			w.fail("a refused request was applied: %v", p.seats)
		case (p.sold || taken > 0) && taken < intact:
			w.fail("a request was applied in part, or lost, where no data was given up: %v", p.seats)
		}
	}
}

// awaitLeader returns the node that serves an ensemble in its present generation.
func (w *world) awaitLeader(id quorum.EnsembleID) (leader *node) {
	w.require(w.within(w.patience(), func() bool {
		leader = w.leader(id)
		return leader != nil && leader.peer(id).View.Generation == w.latest.Ensemble(id).View.Generation
	}), "no recovery: ensemble %d is not served", id)
	return leader
}

// doubts asks the nodes until every ensemble has answered.
func (w *world) doubts() (all []participant.Orphan) {
	for start := w.now; ; w.pass(w.lease) {
		heard := map[quorum.EnsembleID]bool{}
		all = nil
		for _, n := range w.nodesWhere(func(n *node) bool { return n.awake() && n.meta.Generation() == w.latest.Generation() }) {
			n.step(func() {
				served, doubts := n.core.Doubts()
				for _, id := range served {
					heard[id] = true
				}
				all = append(all, doubts...)
			})
		}
		if len(heard) == w.ensembles {
			return participant.Gather(all)
		}
		w.require(w.now-start < w.patience(), "no recovery: not every ensemble has a leader")
	}
}

// rule takes a verdict to its home, and reports whether it stands.
func (w *world) rule(d participant.Orphan, apply bool) bool {
	verdict, err := d.Verdict(apply)
	if err != nil {
		return false
	}
	id := quorum.EnsembleID(slot.Ensemble(d.Home, w.ensembles))
	n, v, stored := w.awaitLeader(id), &verdict, false
	n.step(func() {
		n.takeOn(id, &kv.Request{Op: v, Pass: replaying, Finish: func(outcome kv.Outcome, _ quorum.NodeID) { stored = outcome == kv.Done }})
	})
	return w.within(w.leases(8), func() bool { return stored }) && !v.Contradicted
}
