package placement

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
		p.shed(excess, room)
		p.gather(stock, need)
		moved = p.relay(excess, room) || p.relay(stock, need)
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
				if wanted := take(to); wanted > 0 && p.fits(set, from, to) {
					best.offer(move{set, from, to, min(size, wanted)})
				}
			}
		}
	}
	return best.move
}

// relay moves peers through a third host, for when the zone limit keeps the takers out
// of all the givers' copysets.
func (p *planner) relay(give, take quota) bool {
	givers, takers := p.having(give), p.having(take)
	if len(givers) == 0 || len(takers) == 0 {
		return false
	}
	plenty := func(*host) int { return p.setSize }
	for _, via := range p.open {
		second := p.cheapest([]*host{via}, takers, plenty, take)
		if second.count == 0 {
			continue
		}
		first := p.cheapest(givers, []*host{via}, give, func(*host) int { return second.count })
		if second.count = first.count; first.count > 0 {
			p.apply(first)
			p.apply(second)
			return true
		}
	}
	return false
}
