package admin

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Node 1 hears a bare majority of three ensembles. In the first two the others are dead, and in the third they run.
func TestKnownR51ReadinessMissesACutThatOnlyAFifthNeighbourKnowsOf(t *testing.T) {
	var status core.Status
	for _, n := range []quorum.NodeID{2, 6, 10} {
		status.Peers = append(status.Peers, ensemble.Status{View: quorum.View{Old: quorum.List{1, n, n + 1, n + 2, n + 3}}})
		status.Heard, status.Silent = append(status.Heard, n, n+1), append(status.Silent, n+2, n+3)
	}
	ask := func(id quorum.NodeID) *report {
		if id >= 10 {
			return &report{Heard: quorum.List{1, 10, 11, 12, 13}.Without(id)}
		}
		return &report{Heard: quorum.List{1}}
	}
	var failure error
	if checkLinks(1, status, ask) == nil {
		failure = errors.New("the node is ready")
	}
	if status.Peers = status.Peers[2:]; checkLinks(1, status, ask) == nil {
		t.Fatal("the cut is missed even in a node's only ensemble")
	}
	knownbug.Expect(t, "R51", failure)
}
