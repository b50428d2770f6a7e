package root

import (
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Patrol keeps watch for nodes that fall silent together with all their neighbours. In each round the root's leader
// hails the spokesmen. If one does not answer, the next round hails all its neighbours too, and those that are then
// silent are suspects like any that a neighbour reports. The zero value is ready for its first round.
type Patrol struct {
	// neighbours and spokesmen were worked out from state.
	state      *meta.State
	neighbours map[quorum.NodeID][]quorum.NodeID
	spokesmen  quorum.List
	// awaited has the nodes that have yet to answer this round, and whether each is already in doubt.
	awaited map[quorum.NodeID]bool
}

// Answered takes in a node's answer.
func (p *Patrol) Answered(id quorum.NodeID) { delete(p.awaited, id) }

// NextRound returns the suspects of the round that ends, and the nodes to hail in the next.
func (p *Patrol) NextRound(s *meta.State) (suspects, hail quorum.List) {
	if p.state != s {
		p.state, p.neighbours = s, neighbourhoods(s)
		p.spokesmen = spokesmen(s, p.neighbours)
	}
	for _, id := range sortedKeys(p.awaited) {
		if p.awaited[id] {
			suspects = append(suspects, id)
		}
	}
	next := map[quorum.NodeID]bool{}
	for _, spokesman := range p.spokesmen {
		next[spokesman] = false // No spokesman is another's neighbour.
		if _, silent := p.awaited[spokesman]; silent {
			for _, id := range p.neighbours[spokesman] {
				next[id] = true
			}
		}
	}
	p.awaited = next
	return suspects, sortedKeys(next)
}
