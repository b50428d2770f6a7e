package placement

import (
	"math"
	"slices"
)

// overshoot is how much more than it lacks a host may be given, so that a seat can move
// whole. It bounds a rebalance at that multiple of the fewest moves that would even it out.
const overshoot = 1.15

// even moves peers until every open host is within its band, or nothing more can move.
func (p *planner) even() {
	ceilings := make([]int, len(p.hosts))
	for _, h := range p.open {
		_, share := band(h.share, 0)
		ceilings[h.index] = min(h.high, max(share, h.load+int(overshoot*(h.share-float64(h.load)))))
	}
	room := func(h *host) int { return ceilings[h.index] - h.load }
	stock := func(h *host) int { return h.load - h.low }
	// A host with slack in its band, once it must give or take, goes on to its share or its
	// ceiling: a few large moves make fewer neighbours than many small ones.
	excess := func(h *host) int {
		if h.load > h.high && h.hasSlack() {
			return int(float64(h.load) - h.share)
		}
		return h.load - h.high
	}
	need := func(h *host) int {
		if h.load < h.low && h.hasSlack() {
			return room(h)
		}
		return h.low - h.load
	}
	// A host without slack is served first, or it would have to be topped up by extra moves.
	exactNeed := func(h *host) int {
		if h.hasSlack() {
			return 0
		}
		return need(h)
	}
	for moved := true; moved; {
		p.shed(excess, exactNeed)
		if p.relay(excess, exactNeed, 1) {
			continue
		}
		p.shed(excess, room)
		for p.relay(stock, exactNeed, 0) { // These cost no further move.
		}
		p.gather(stock, need)
		moved = p.relay(excess, room, math.MaxInt) || p.relay(stock, need, math.MaxInt)
	}
}

// hasSlack reports whether the band is wide enough that rounding to whole peers is no matter.
func (h *host) hasSlack() bool { return h.high-h.low > 5 }

// quota says how many peers a host may give, or take, in one move; none if not positive.
type quota func(*host) int

func (p *planner) having(q quota) []*host {
	var hosts []*host
	for _, h := range p.open {
		if q(h) > 0 {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// shed lets the givers take turns to make their cheapest move, until none has one.
func (p *planner) shed(give, take quota) {
	for moved := true; moved; {
		moved = false
		takers := p.having(take)
		for _, h := range p.having(give) {
			giver := []*host{h}
			if p.transfer(giver, p.shortlist(takers, giver), give, take) || p.transfer(giver, takers, give, take) {
				moved = true
			}
		}
	}
}

// gather lets each taker make its cheapest moves until it has enough.
func (p *planner) gather(give, take quota) {
	for _, h := range p.having(take) {
		givers, taker := p.having(give), []*host{h}
		for moved := true; moved && take(h) > 0; {
			moved = p.transfer(p.shortlist(givers, taker), taker, give, take) || p.transfer(givers, taker, give, take)
		}
	}
}

func (p *planner) transfer(givers, takers []*host, give, take quota) bool {
	best := p.cheapest(givers, takers, give, take)
	if best.count > 0 {
		p.apply(best)
	}
	return best.count > 0
}

func (p *planner) cheapest(givers, takers []*host, give, take quota) move {
	var best choice
	for _, from := range givers {
		offered := min(give(from), p.setSize)
		for _, set := range from.sets {
			size := min(offered, len(set.ensembles))
			if size <= 0 {
				continue
			}
			for _, to := range takers {
				if wanted := take(to); wanted > 0 && !p.awaited(to) && p.fits(set, from, to) {
					best.offer(move{set, from, to, min(size, wanted)})
				}
			}
		}
	}
	return best.move
}

// chain is a sequence of moves, each from the host that the one before it gave to. It holds
// the last move, whose count is the most that all of them can carry.
type chain struct {
	move
	before *chain
	// price is how many more peers end up away from where they began, for each one carried.
	// Passing on a peer that the plan has already moved is free, and returning one is a gain.
	price int
}

// crosses reports whether the chain already involves the copyset or the host.
func (c *chain) crosses(set *copyset, h *host) bool {
	return c != nil && (c.set == set || c.to == h || c.before.crosses(set, h))
}

// relay moves peers along the cheapest chain from a giver to a taker, among those whose price
// never passes limit. Earlier moves may have used up the only seats in which a taker fits, so a
// chain may revise them, like an augmenting path in a minimum-cost flow.
func (p *planner) relay(give, take quota, limit int) bool {
	queue := p.having(give)
	if len(queue) == 0 || len(p.having(take)) == 0 {
		return false
	}
	chains := make([]*chain, len(p.hosts)) // the cheapest so far to each host
	for _, h := range queue {
		chains[h.index] = &chain{move: move{to: h, count: min(give(h), p.setSize)}}
	}
	var best *chain
	// A chain that costs no more than a direct move is good enough.
	for ; len(queue) > 0 && (best == nil || best.price > 1); queue = queue[1:] {
		from, c := queue[0], chains[queue[0].index]
		for _, set := range from.sets {
			origin, count := p.lastArrivals(set, c.count)
			if count == 0 {
				continue
			}
			hosts, away := p.open, c.price+origin.holds(from)
			if away > limit {
				hosts = origin.members // only a return can bring the price within the limit
			}
			for _, to := range hosts {
				price, old := away-origin.holds(to), chains[to.index]
				if price > limit || old != nil && old.price <= price || to.Role != Open || p.awaited(to) || !p.fits(set, from, to) || c.crosses(set, to) {
					continue
				}
				chains[to.index], queue = &chain{move{set, from, to, count}, c, price}, append(queue, to)
				if take(to) > 0 && (best == nil || price < best.price) {
					best = chains[to.index]
				}
			}
		}
	}
	if best == nil {
		return false
	}
	count := min(best.count, take(best.to))
	for c := best; c.before != nil; c = c.before {
		p.apply(move{c.set, c.from, c.to, count})
	}
	return true
}

// lastArrivals returns the copyset in which the next ensembles to leave set began the plan, and
// how many in a row began there, up to most.
func (p *planner) lastArrivals(set *copyset, most int) (origin *copyset, count int) {
	for _, e := range slices.Backward(set.ensembles) {
		if count == most || count > 0 && p.origins[e] != origin {
			break
		}
		origin, count = p.origins[e], count+1
	}
	return origin, count
}

// holds is 1 if h is a member, and otherwise 0.
func (s *copyset) holds(h *host) int {
	if slices.Contains(s.members, h) {
		return 1
	}
	return 0
}
