package placement

import (
	"cmp"
	"slices"
)

// found deals the ensembles out to new copysets, in rounds, so that most neighbouring slots land
// on different nodes.
func (p *planner) found() {
	if p.ensembles == 0 {
		return
	}
	unplaced := p.copyset(nil)
	for i := range p.setCount {
		unplaced.ensembles = unplaced.ensembles[:0]
		for from := 0; from+i < p.ensembles; from += p.setCount {
			inRound := min(p.setCount, p.ensembles-from)
			unplaced.ensembles = append(unplaced.ensembles, from+(firstInRound(from/p.setCount, inRound)+i)%inRound)
		}
		set, count := unplaced, len(unplaced.ensembles)
		for range min(p.peers, len(p.open)) {
			set = p.apply(move{set: set, to: p.emptiest(set, nil), count: count})
		}
	}
}

func (p *planner) spared(h *host) bool { return p.sparesSlow && h.Slow }

func (p *planner) awaited(h *host) bool { return p.awaitsSlow && h.Slow }

// emptiest returns the open host outside a copyset that has the least of its share, in whole
// seats, and, of equals, the least in common with the members. It keeps the zone limit if any
// host does, and else the zone's bound, which a zone that has given the seat up may exceed. After that, it spares those that have no room, and then slow ones.
func (p *planner) emptiest(set *copyset, from *host) *host {
	var best *host
	var bestFit int
	var bestFill float64
	var bestCommon int
	const allowed, fits = 1, 2
	origin := p.origins[set.ensembles[len(set.ensembles)-1]]
	// Starting somewhere else each time keeps the same hosts from being left until last together.
	start := int(uint32(p.moves) * 0x9e3779b1 >> 16)
	for i := range p.open {
		h := p.open[(start+i)%len(p.open)]
		fill := float64(ceilDiv(h.load, p.setSize)) / float64(h.high+1)
		if p.spared(h) {
			fill += float64(p.ensembles + 1) // No other host can be as full.
		}
		if h.load >= h.most {
			fill += 2 * float64(p.ensembles+1)
		}
		if bestFit == fits && (fill > bestFill || fill == bestFill && bestCommon == 0) || slices.Contains(set.members, h) {
			continue
		}
		fit, common := 0, 0
		if p.fits(set, from, h) {
			fit = fits
		} else if set.inZone(h.zone, from) < max(origin.inZone(h.zone, nil), p.rule.bound(h.Zone, p.peers)) {
			fit = allowed
		}
		for _, m := range set.members {
			common += int(m.shared[h.index])
		}
		if best == nil || fit > bestFit || fit == bestFit && (fill < bestFill || fill == bestFill && common < bestCommon) {
			best, bestFit, bestFill, bestCommon = h, fit, fill, common
		}
	}
	return best
}

// spare counts the open hosts that are not in a copyset.
func (p *planner) spare(set *copyset) int {
	n := len(p.open)
	for _, h := range set.members {
		if h.Role == Open {
			n--
		}
	}
	return n
}

// hasTaker reports whether the zones' bounds let any open host take a seat.
func (p *planner) hasTaker(set *copyset, seat *host) bool {
	return slices.ContainsFunc(p.open, func(h *host) bool {
		return !slices.Contains(set.members, h) && (h.zone == seat.zone || set.inZone(h.zone, nil) < p.rule.bound(h.Zone, p.peers))
	})
}

// vacateLeavers empties the seats of leaving hosts, as far as they can be filled again.
func (p *planner) vacateLeavers() {
	type group struct {
		set   *copyset
		count int
	}
	// A copyset may be joined by ensembles that have already been dealt with. They are
	// appended, and moves take from the end, so shorter lists go first.
	var groups []group
	for _, set := range p.sets {
		groups = append(groups, group{set, len(set.ensembles)})
	}
	slices.SortStableFunc(groups, func(a, b group) int { return len(a.set.members) - len(b.set.members) })
	for _, g := range groups {
		set := g.set
		for range min(p.spare(set), len(set.members)) {
			leavers := slices.DeleteFunc(slices.Clone(set.members), func(h *host) bool { return !h.leaves() || !p.hasTaker(set, h) })
			if len(leavers) == 0 {
				break
			}
			leaver := slices.MaxFunc(leavers, func(a, b *host) int { return int(a.Role) - int(b.Role) })
			set = p.apply(move{set: set, from: leaver, count: g.count})
		}
	}
}

// vacateExtraSeats empties the seats by which lists are too long: first those of hosts that are not open,
// then those in the most crowded zone, and then those of the fullest host.
func (p *planner) vacateExtraSeats() {
	for i := 0; i < len(p.sets); i++ {
		for long := p.sets[i]; len(long.members) > p.peers && len(long.ensembles) > 0; {
			for set := long; len(set.members) > p.peers; {
				extra := slices.MaxFunc(set.members, func(a, b *host) int {
					return cmp.Or(cmp.Compare(a.Role, b.Role), set.inZone(a.zone, nil)-set.inZone(b.zone, nil), a.load-b.load)
				})
				set = p.apply(move{set: set, from: extra, count: 1})
			}
		}
	}
}

// vacateCrowdedZones empties the seats that are in the wrong zone, fullest host
// first, wherever a host of another zone can take them.
func (p *planner) vacateCrowdedZones() {
	for i := 0; i < len(p.sets); i++ {
		for set := p.sets[i]; len(set.ensembles) > 0; {
			crowder := p.crowder(set)
			if crowder == nil {
				break
			}
			for next := set; crowder != nil; crowder = p.crowder(next) {
				next = p.apply(move{set: next, from: crowder, count: min(p.setSize, len(next.ensembles))})
			}
		}
	}
}

func (p *planner) crowder(set *copyset) *host {
	var worst *host
	for _, h := range set.members {
		takes := func(other *host) bool { return !p.awaited(other) && p.fits(set, h, other) }
		if h.Role == Open && p.misplaced(set, h) && (worst == nil || h.load > worst.load) && slices.ContainsFunc(p.open, takes) {
			worst = h
		}
	}
	return worst
}

// fill gives every vacant seat to an open host. The copysets with the most members have
// the least choice, so they choose first.
func (p *planner) fill() {
	sets := slices.Clone(p.sets)
	slices.SortStableFunc(sets, func(a, b *copyset) int { return len(b.members) - len(a.members) })
	for _, set := range sets {
		p.fillSet(set)
	}
}

func (p *planner) fillSet(set *copyset) {
	for len(set.ensembles) > 0 && len(set.members) < p.peers && p.spare(set) > 0 {
		best := p.cheapestFiller(set, nil)
		if best.count == 0 {
			best = move{set: set, to: p.emptiest(set, nil), count: min(len(set.ensembles), ceilDiv(p.setSize, 4))}
			if room := best.to.most - best.to.load; room > 0 {
				best.count = min(best.count, room)
			}
			if !p.fits(set, nil, best.to) {
				best.count = 1 // The others may have given up seats of other zones.
			}
		}
		p.fillSet(p.apply(best))
	}
}

// cheapestFiller returns the best move of a seat, which may be vacant, to a host that is within its band, if there is one.
func (p *planner) cheapestFiller(set *copyset, from *host) move {
	var best choice
	for _, hosts := range [...][]*host{p.shortlist(p.open, set.members), p.open} {
		for _, h := range hosts {
			if h.load < h.high && !p.spared(h) && p.fits(set, from, h) {
				best.offer(move{set, from, h, min(len(set.ensembles), p.setSize, h.high-h.load)})
			}
		}
		if best.count > 0 {
			break
		}
	}
	return best.move
}
