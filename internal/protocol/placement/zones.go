package placement

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// zoneRule says how the members of a list may be divided among zones.
type zoneRule struct {
	// A zone may hold as many as its quota, or limit if it has none.
	quotas map[string]int
	limit  int
	// leaders, unless it is empty, is a zone that must hold one.
	leaders string
}

func (r zoneRule) limitOf(zone string) int { return cmp.Or(r.quotas[zone], r.limit) }

// zoneRule follows the operator's quotas or, without any, zoneLimit.
func (f Fleet) zoneRule(tight bool) zoneRule {
	r := zoneRule{quotas: f.PeersIn.Counts()}
	if slices.ContainsFunc(f.Nodes, func(n Node) bool { return n.Zone == f.LeadersIn && n.Role == Open }) {
		r.leaders = f.LeadersIn
	}
	switch {
	case r.quotas == nil:
		r.limit = f.zoneLimit(tight)
	case r.quotas[f.LostZone] > 0:
		// The others stand in for it, but none gains a majority that the operator has not given it.
		r.limit = f.minority()
		for zone, quota := range r.quotas {
			if r.quotas[zone] = max(quota, r.limit); 2*quota > f.Peers {
				r.quotas[zone] = f.Peers
			}
		}
	}
	return r
}

// bound is what no move may take a zone beyond. Without quotas that is half, unless the nodes are in so few zones that some must have more.
func (r zoneRule) bound(zone string, peers int) int {
	switch {
	case r.quotas != nil:
		return r.limitOf(zone)
	case r.limit <= peers/2:
		return peers / 2
	}
	return quorum.MaxPeers
}

// MostInZone returns each zone's bound.
func (f Fleet) MostInZone() func(zone string) int {
	r := f.zoneRule(false)
	return func(zone string) int { return r.bound(zone, f.Peers) }
}

func (f Fleet) minority() int { return max(1, (f.Peers-1)/2) }

// zoneLimit returns how many members of a list one zone may hold: a minority or, if tight, one; or else the least that
// the sizes of the zones allow. Nodes that are away, or leave and still have peers, count towards a minority. So no zone gains
// a majority because another is down or lost, and a commit goes on reaching two zones.
func (f Fleet) zoneLimit(tight bool) int {
	limit := f.leastLimit(f.minority(), func(n Node) bool { return !n.leaves() || n.Holds })
	if tight {
		limit = min(limit, f.leastLimit(1, func(n Node) bool { return n.Role < Leaving }))
	}
	return limit
}

// leastLimit returns the least limit, from the given one up, at which the nodes that count can fill a list. With fewer
// than three zones, one holds a majority of an odd list whatever is done, so there is no limit.
func (f Fleet) leastLimit(limit int, counts func(Node) bool) int {
	sizes := map[string]int{}
	for _, n := range f.Nodes {
		if counts(n) {
			sizes[n.Zone]++
		}
	}
	if len(sizes) < 3 && f.Peers%2 == 1 {
		return f.Peers
	}
	for ; limit < f.Peers; limit++ {
		seats := 0
		for _, size := range sizes {
			seats += min(size, limit)
		}
		if seats >= f.Peers {
			break
		}
	}
	return limit
}

// inZone counts the members in a zone, leaving one out.
func (s *copyset) inZone(zone int, except *host) int {
	n := 0
	for _, h := range s.members {
		if h.zone == zone && h != except {
			n++
		}
	}
	return n
}

// fits reports whether to may take from's seat in a copyset.
func (p *planner) fits(set *copyset, from, to *host) bool {
	return !slices.Contains(set.members, to) && set.inZone(to.zone, from) < to.zoneLimit &&
		(to.inLeadersZone || !p.owesLeadersZone(set, from))
}

// owesLeadersZone reports whether a seat is the last that a copyset could give to the leaders' zone.
func (p *planner) owesLeadersZone(set *copyset, seat *host) bool {
	if p.rule.leaders == "" {
		return false
	}
	others := 0
	for _, h := range set.members {
		if h == seat {
			continue
		}
		if h.inLeadersZone {
			return false
		}
		others++
	}
	return others >= p.peers-1
}

// misplaced reports whether the rule calls for a member's seat to go to another zone.
func (p *planner) misplaced(set *copyset, h *host) bool {
	return set.inZone(h.zone, nil) > h.zoneLimit || !h.inLeadersZone && p.owesLeadersZone(set, h)
}
