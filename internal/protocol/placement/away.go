package placement

import "slices"

// replaceAway gives the seats of hosts that are away to others, as far as those fit and have room. The rest stay as they are, until
// their hosts return. Lists that lack the most go first.
func (p *planner) replaceAway() {
	for lacking := p.peers; lacking > 0; lacking-- {
		for i := 0; i < len(p.sets); i++ {
			set := p.sets[i]
			away := slices.DeleteFunc(slices.Clone(set.members), func(h *host) bool { return h.Role != Away })
			if len(away) < lacking {
				continue
			}
			slices.SortStableFunc(away, func(a, b *host) int { return b.load - a.load })
			for _, h := range away {
				p.replace(set, h)
			}
		}
	}
}

// replace moves one seat of as many of a copyset's ensembles as it can.
func (p *planner) replace(set *copyset, from *host) {
	for len(set.ensembles) > 0 {
		best := p.cheapestFiller(set, from)
		if best.count == 0 {
			to := p.emptiest(set, from)
			if to == nil || !p.fits(set, from, to) || to.load >= to.most {
				return
			}
			best = move{set, from, to, min(len(set.ensembles), ceilDiv(p.setSize, 4), to.most-to.load)}
		}
		p.apply(best)
	}
}
