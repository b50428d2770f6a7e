package sim

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// majorityHolds reports whether most members of a stable view were last seen with more than a node's mark. Node numbers break ties.
func (w *world) majorityHolds(n *node, l *ledger, view quorum.View, mark ensemble.Mark) bool {
	holders := 0
	for _, id := range view.Old {
		if other := w.node(id).peers[l.id+1].mark; mark.Less(other) || mark == other && n.id < id {
			holders++
		}
	}
	return !view.Changing() && 2*holders > len(view.Old)
}
