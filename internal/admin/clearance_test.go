package admin

import (
	"testing"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestACutIsTriedAgainUnlessItsKeysWereSearchedSinceTheLoss(t *testing.T) {
	both := []quorum.EnsembleID{0, 1}
	for name, c := range map[string]struct {
		said  clearance
		again bool
	}{
		"has searched all":          {clearance{Generation: 7, Searched: both}, false},
		"has not heard of the loss": {clearance{Generation: 6, Searched: both}, true},
		"has been elected since":    {clearance{Generation: 7, Searched: both[:1]}, true},
	} {
		p := cutPart{Node: &meta.Node{Name: "n0"}, cutResult: cutResult{Pinned: both, Clearance: c.said}}
		if err := p.checkResolved(7); (err != nil) != c.again || rpc.Refused(err) {
			t.Errorf("a node that %s gives %v", name, err)
		}
	}
}
