package admin

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// At the first look 10 writes are committed, of which n4 holds 9 and n5 holds 3. By the next, n4 holds 19 of 20.
func TestHealthyWaitsForTheWritesThatWereCommittedAtTheFirstLook(t *testing.T) {
	later := func(epoch uint64, n5Holds table.Seq, behind ...quorum.NodeID) []lead {
		debts := ensemble.Debts{{Member: 4, Holds: 19, Owes: 20}}
		if len(behind) == 0 {
			debts = append(debts, ensemble.Debt{Member: 5, Holds: n5Holds, Owes: 20})
		}
		return []lead{{Epoch: epoch, View: 2, Behind: behind, Debts: debts}}
	}
	for name, c := range map[string]struct {
		later  []lead
		behind []string
	}{
		"both keep up":            {later(1, 10), nil},
		"one stays a write short": {later(1, 9), []string{"n5"}},
		"one falls behind":        {later(1, 0, 5), []string{"n5"}},
		"the epoch changes":       {later(2, 10), []string{"n4", "n5"}},
		"the leader stops":        {nil, []string{"n4", "n5"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := assess(stage(func(s scene) {
				s.reports[1].Leads[0].Debts = ensemble.Debts{{Member: 4, Holds: 9, Owes: 10}, {Member: 5, Holds: 3, Owes: 10}}
			}))
			paid := a.collectDebts(t.Context(), func(_ context.Context, nodes []*meta.Node) map[quorum.NodeID]*report {
				if len(nodes) != 1 || nodes[0].ID != 1 {
					t.Errorf("the nodes that are asked again are %v", nodes)
				}
				r := new(report)
				sent, _ := json.Marshal(report{ID: 1, Leads: c.later})
				if err := json.Unmarshal(sent, r); err != nil {
					t.Error(err)
				}
				return map[quorum.NodeID]*report{1: r}
			})
			s := assess(a.state, a.reports)
			if paid != s.Healthy || s.Healthy != (c.behind == nil) || !slices.Equal(s.Details[1].Behind, c.behind) {
				t.Errorf("paid %v, healthy %v, behind %v", paid, s.Healthy, s.Details[1].Behind)
			}
		})
	}
}
