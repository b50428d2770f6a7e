package placement

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestASlowNodeIsTheLastResortOfARepair(t *testing.T) {
	members := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c", Role: Gone}}
	slow := Node{ID: 4, Zone: "c", Slow: true}
	for name, c := range map[string]struct {
		spares []Node
		want   quorum.NodeID
	}{
		"a sound node is free":              {[]Node{slow, {ID: 5, Zone: "c"}}, 5},
		"there is no other node":            {[]Node{slow}, 4},
		"the sound node would crowd a zone": {[]Node{slow, {ID: 5, Zone: "a"}}, 4},
	} {
		lists := make([]quorum.List, 20)
		for i := range lists {
			lists[i] = quorum.List{1, 2, 3}
		}
		for _, list := range (Fleet{Nodes: append(members, c.spares...), Peers: 3}).Repair(lists) {
			if !list.Same(quorum.List{1, 2, c.want}) {
				t.Fatalf("%s, and a list becomes %v", name, list)
			}
		}
	}
}
