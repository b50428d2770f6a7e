package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// fewestNeighbours is enough to scatter a failed node's leaderships, and to find a slow one.
	fewestNeighbours = 4
	// usualNeighbours is about what a fleet comes to as it changes, if few peers are to move.
	usualNeighbours = 16
	// smallFleet is the size up to which every node may as well neighbour every other, so
	// that copysets can be split freely and peers evened out exactly.
	smallFleet = 25
	// peerSlack is how far from its share a node of a larger fleet is left. The slack is
	// what lets seats move whole.
	peerSlack = 0.08
)

// host is a node and what the plan has given it so far.
type host struct {
	Node
	index, zone int
	// zoneLimit is how many members of a list its zone may hold.
	zoneLimit     int
	inLeadersZone bool
	// most is the peers that it has room for.
	most int
	// share is its even part of all peers; it is in balance from low to high.
	share           float64
	low, high, load int
	// shared counts, by the other's index, the ensembles that it has with each other host.
	shared     []uint16
	neighbours int
	sets       []*copyset
}

// copyset is the ensembles that have the same members.
type copyset struct {
	members   []*host // ordered by index
	ensembles []int
}

type copysetKey [quorum.MaxPeers]uint16

// move gives one seat of count ensembles of a copyset to another host. With no from it
// fills a vacant seat, and with no to it vacates one.
type move struct {
	set      *copyset
	from, to *host
	count    int
}

type planner struct {
	hosts, open      []*host
	sets             []*copyset // in order of creation; some may have no ensembles left
	origins          []*copyset // by ensemble: where it was before the plan
	byMembers        map[copysetKey]*copyset
	peers            int
	rule             zoneRule
	ensembles, moves int
	// setCount copysets of setSize ensembles give every node the usual number of neighbours.
	setCount, setSize int
	// short is shortlist's buffer, and turn where its strangers start.
	short []*host
	turn  int
	// sparesSlow is set if slow hosts get only the seats in which no other host fits.
	sparesSlow bool
	// awaitsSlow is set if no seat is emptied for their sake either.
	awaitsSlow bool
}

func newPlanner(f Fleet, lists []quorum.List, rule zoneRule) *planner {
	p := &planner{byMembers: map[copysetKey]*copyset{}, peers: f.Peers, rule: rule, ensembles: len(lists)}
	n := len(f.Nodes)
	byID, zones, shared := make(map[quorum.NodeID]*host, n), map[string]int{}, make([]uint16, n*n)
	for i, node := range f.Nodes {
		if _, ok := zones[node.Zone]; !ok {
			zones[node.Zone] = len(zones)
		}
		h := &host{Node: node, index: i, zone: zones[node.Zone], shared: shared[i*n : (i+1)*n],
			zoneLimit: rule.limitOf(node.Zone), inLeadersZone: node.Zone == rule.leaders, most: len(lists)}
		if node.Room != nil {
			h.most = *node.Room
		}
		p.hosts, byID[h.ID] = append(p.hosts, h), h
		if h.Role == Open {
			p.open = append(p.open, h)
		}
	}
	p.origins = make([]*copyset, len(lists))
	var members []*host
	for i, list := range lists {
		members = members[:0]
		for _, id := range list {
			members = append(members, byID[id])
		}
		set := p.copyset(members)
		set.ensembles, p.origins[i] = append(set.ensembles, i), set
	}
	for _, set := range p.sets {
		set.account(len(set.ensembles))
	}
	setsPerNode := usualNeighbours / max(1, p.peers-1)
	p.setCount = max(1, min(len(lists), ceilDiv(setsPerNode*len(p.open), p.peers)))
	p.setSize = max(1, ceilDiv(len(lists), p.setCount))
	p.shareOut(len(zones))
	return p
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// shareOut divides the seats among the open hosts: equally, except that a host cannot hold
// an ensemble twice or go beyond its room, nor a zone exceed its limit, which leaves more for the others.
func (p *planner) shareOut(zones int) {
	seats, zoneSeats, zoneHosts := p.ensembles*p.peers, make([]int, zones), make([]int, zones)
	for _, h := range p.hosts {
		switch h.Role {
		case Open:
			zoneHosts[h.zone]++
		case Fixed:
			seats -= h.load
			zoneSeats[h.zone] += h.load
		}
	}
	// What a small host has no room for is left to the rest of its zone.
	for _, h := range slices.SortedStableFunc(slices.Values(p.open), func(a, b *host) int { return a.most - b.most }) {
		free := max(0, h.zoneLimit*p.ensembles-zoneSeats[h.zone])
		h.share = min(float64(p.ensembles), float64(free)/float64(zoneHosts[h.zone]))
		if float64(h.most) < h.share {
			h.share = float64(h.most)
			zoneSeats[h.zone] += h.most
			zoneHosts[h.zone]--
		}
	}
	slack := peerSlack
	if len(p.open) <= smallFleet {
		slack = 0
	}
	left := float64(seats)
	tightestFirst := slices.SortedStableFunc(slices.Values(p.open), func(a, b *host) int { return cmp.Compare(a.share, b.share) })
	for i, h := range tightestFirst {
		h.share = min(h.share, left/float64(len(p.open)-i))
		h.low, h.high = band(h.share, slack)
		// A cell can pass no leaderships on, so its peers must be few or many enough for those to be even too.
		fewest, most := band(h.share/float64(p.peers), slack)
		h.low, h.high = max(h.low, fewest*p.peers), min(h.high, most*p.peers, h.most)
		left -= h.share
	}
}

// band returns the whole numbers within slack of share, and at least the nearest two.
func band(share, slack float64) (low, high int) {
	const rounding = 1e-6
	return int(min(math.Floor(share+rounding), math.Ceil(share*(1-slack)))),
		int(max(math.Ceil(share-rounding), math.Floor(share*(1+slack))))
}

// copyset finds or makes the copyset with the given members, which it sorts.
func (p *planner) copyset(members []*host) *copyset {
	slices.SortFunc(members, func(a, b *host) int { return a.index - b.index })
	var key copysetKey
	for i, h := range members {
		key[i] = uint16(h.index + 1)
	}
	set := p.byMembers[key]
	if set == nil {
		set = &copyset{members: slices.Clone(members)}
		p.byMembers[key], p.sets = set, append(p.sets, set)
		for _, h := range members {
			h.sets = append(h.sets, set)
		}
	}
	return set
}

// account tells the members that the copyset has gained n ensembles, or lost -n.
func (s *copyset) account(n int) {
	for _, h := range s.members {
		h.load += n
		for _, other := range s.members {
			if other == h {
				continue
			}
			before := int(h.shared[other.index])
			h.shared[other.index] = uint16(before + n)
			h.neighbours += min(before+n, 1) - min(before, 1)
		}
	}
}

// apply makes a move, and returns the copyset that the ensembles end up in.
func (p *planner) apply(m move) *copyset {
	members := make([]*host, 0, quorum.MaxPeers)
	for _, h := range m.set.members {
		if h != m.from {
			members = append(members, h)
		}
	}
	if m.to != nil {
		members = append(members, m.to)
	}
	next, keep := p.copyset(members), len(m.set.ensembles)-m.count
	next.ensembles = append(next.ensembles, m.set.ensembles[keep:]...)
	m.set.ensembles = m.set.ensembles[:keep]
	m.set.account(-m.count)
	next.account(m.count)
	p.moves++
	return next
}

// cost is how much further a move takes the hosts from the ideal number of neighbours,
// for each peer that it moves.
func (m move) cost() float64 {
	total, gained, lost := 0, 0, 0
	for _, h := range m.set.members {
		if h == m.from {
			continue
		}
		change := 0
		if m.to.shared[h.index] == 0 {
			change++
			gained++
		}
		if m.from != nil && int(m.from.shared[h.index]) == m.count {
			change--
			lost++
		}
		total += h.strain(change)
	}
	if m.from != nil {
		total += m.from.strain(-lost)
	}
	return float64(total+m.to.strain(gained)) / float64(m.count)
}

// strain is the price of changing a host's number of neighbours. Beyond the usual number it
// rises steeply, so that no host is sacrificed for the average.
func (h *host) strain(change int) int {
	price := func(neighbours int) int {
		over := max(neighbours-usualNeighbours, 0)
		return max(neighbours-fewestNeighbours, fewestNeighbours-neighbours) + over*over*over
	}
	return price(h.neighbours+change) - price(h.neighbours)
}

// shortlist narrows the hosts that a move is sought among, so that planning stays quick in
// a large fleet: it keeps the neighbours of those in near, and the next few strangers in turn.
func (p *planner) shortlist(hosts, near []*host) []*host {
	const strangers = 48
	if len(hosts) <= strangers {
		return hosts
	}
	p.short, p.turn = p.short[:0], (p.turn+strangers)%len(hosts)
	for i := range strangers {
		p.short = append(p.short, hosts[(p.turn+i)%len(hosts)])
	}
	for _, n := range near {
		for _, h := range hosts {
			if n.shared[h.index] > 0 {
				p.short = append(p.short, h)
			}
		}
	}
	return p.short
}

// choice keeps the cheapest of the moves offered to it and, of equals, the largest.
type choice struct {
	move
	cost float64
}

func (c *choice) offer(m move) {
	if cost := m.cost(); c.count == 0 || cost < c.cost || cost == c.cost && m.count > c.count {
		*c = choice{m, cost}
	}
}

// lists returns the planned lists, reusing those of before that have not changed.
func (p *planner) lists(before []quorum.List) []quorum.List {
	after := slices.Clone(before)
	for _, set := range p.sets {
		if len(set.ensembles) == 0 {
			continue
		}
		list := make(quorum.List, len(set.members))
		for i, h := range set.members {
			list[i] = h.ID
		}
		for _, e := range set.ensembles {
			if !list.Same(before[e]) {
				after[e] = list
			}
		}
	}
	return after
}
