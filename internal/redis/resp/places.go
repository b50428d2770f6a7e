package resp

import (
	"net/netip"
)

// places counts who holds a server's connections. The server's lock covers it.
type places struct {
	most      int // Config.MaxConnections
	conns     map[*conn]struct{}
	evicted   map[*conn]struct{} // those of conns that have lost their places, and are about to end
	byAddress map[netip.Addr]held
	tunnelled int // the sum of that part of byAddress
	tunnels   int // open or being opened
}

func newPlaces(most int) places {
	return places{most: most, conns: make(map[*conn]struct{}), evicted: make(map[*conn]struct{}), byAddress: make(map[netip.Addr]held)}
}

// held counts the places of one address: for its own connections and the tunnels that they have opened,
// and for connections that come from it through tunnels.
type held struct{ direct, tunnelled int }

// hold changes what an address holds.
func (p *places) hold(address netip.Addr, more held) {
	h := p.byAddress[address]
	h.direct += more.direct
	h.tunnelled += more.tunnelled
	p.tunnelled += more.tunnelled
	p.byAddress[address] = h
	if h == (held{}) {
		delete(p.byAddress, address)
	}
}

// count adds to what a connection's address holds, unless it has lost its place.
func (p *places) count(c *conn, places int) {
	switch _, gone := p.evicted[c]; {
	case gone:
	case c.tunnelled.Load():
		p.hold(c.address, held{tunnelled: places})
	default:
		p.hold(c.address, held{direct: places})
	}
}

// takePlace frees the place of a connection that is about to be ended. Its address must not pay for it
// again meanwhile.
func (p *places) takePlace(c *conn) {
	if _, open := p.conns[c]; open {
		p.count(c, -1)
		p.evicted[c] = struct{}{}
	}
}

// hoardedPlace returns a connection of another client that may have most of the places, or nil. A newcomer
// has shown no password yet, so here a client is just an address. Tunnelled connections may all be the busiest
// address's too, so they count with it, and the larger of those two parts pays.
func (p *places) hoardedPlace(newcomer netip.Addr) *conn {
	var busiest netip.Addr
	direct := 0
	for address, h := range p.byAddress {
		if address != newcomer && h.direct > direct {
			busiest, direct = address, h.direct
		}
	}
	own := p.byAddress[newcomer]
	tunnelled := p.tunnelled - own.tunnelled
	// The payer must be left with no less than the newcomer, or two would keep pushing each other out.
	if direct+tunnelled <= p.most/2 || max(direct, tunnelled)-1 <= own.direct+own.tunnelled {
		return nil
	}
	pays := func(c *conn) bool { return !c.tunnelled.Load() && c.address == busiest }
	if tunnelled > direct {
		pays = func(c *conn) bool { return c.tunnelled.Load() && c.address != newcomer }
	}
	for c := range p.conns {
		if _, gone := p.evicted[c]; pays(c) && !gone {
			return c
		}
	}
	return nil
}

// placesTaken counts what MaxConnections bounds.
func (p *places) placesTaken() int { return len(p.conns) - len(p.evicted) + p.tunnels }
