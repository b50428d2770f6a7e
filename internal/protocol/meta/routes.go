package meta

import (
	"iter"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Succession yields an ensemble's members in the order in which they stand for election:
// the preferred one, then the rest. Every node computes the same order, so candidates do not
// duel and clients can be sent to the next leader before it has won. The rest are rotated
// differently in each ensemble, which scatters a failed node's leaderships.
func Succession(id quorum.EnsembleID, members quorum.List, preferred quorum.NodeID) iter.Seq[quorum.NodeID] {
	return func(yield func(quorum.NodeID) bool) {
		var rest [2 * quorum.MaxPeers]quorum.NodeID
		n := 0
		for _, m := range members {
			if m != preferred {
				rest[n] = m
				n++
			} else if !yield(m) {
				return
			}
		}
		turn := Scatter(uint32(id))
		for i := range n {
			if !yield(rest[(turn+i)%n]) {
				return
			}
		}
	}
}

// Scatter returns 16 bits that look random, even for evenly spaced numbers. One multiplication would not do that.
func Scatter(n uint32) int {
	n *= 0x9e3779b1
	return int((n ^ n>>15) * 0x85ebca6b >> 16)
}

// Order has room for the members of any view. It can lie on the stack, since thousands of elections may need one at once.
type Order [2 * quorum.MaxPeers]quorum.NodeID

// Succession is the function of that name, with the members in the leaders' zone before all others. It fills an Order.
func (s *State) Succession(order *Order, id quorum.EnsembleID, members quorum.List, preferred quorum.NodeID) quorum.List {
	list, inZone := order[:0], 0
	for m := range Succession(id, members, preferred) {
		if list = append(list, m); s.InLeadersZone(m) {
			copy(list[inZone+1:], list[inZone:])
			list[inZone] = m
			inZone++
		}
	}
	return list
}

// Routes is where one node would send clients, at one moment. It is immutable.
type Routes struct {
	State *State
	// Leaders has an entry for each ensemble, and none is zero. It is empty until the
	// ensembles exist.
	Leaders []Route
}

// Route names the node that leads an ensemble or, failing that, is next in succession.
type Route struct {
	Node quorum.NodeID
	// Epoch is the number of the latest epoch known to have led, so that clients can tell
	// the newer of two maps.
	Epoch uint64
}
