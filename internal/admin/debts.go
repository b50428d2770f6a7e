package admin

import (
	"context"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Under load some follower always lacks the very last write, so one look cannot show that all are caught up.
// A cluster is healthy only once each has acknowledged all that its leader had committed at the first look.

// debtPauses come before the further looks. An idle cluster needs none, and a busy one seldom more than the first.
var debtPauses = []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond}

// collectDebts asks the leaders that are owed writes again, and reports whether all came to be paid.
// If not, the reports now have the debtors as behind, and must be assessed again.
func (a *assessment) collectDebts(ctx context.Context, gather func(context.Context, []*meta.Node) map[quorum.NodeID]*report) bool {
	owed := map[peer]*lead{}
	for node, r := range a.reports {
		for i, l := range r.Leads {
			if latest := a.leads[l.ID]; len(l.Debts) > 0 && latest.node == node && latest.Epoch == l.Epoch {
				owed[peer{l.ID, node}] = &r.Leads[i]
			}
		}
	}
	for look := 0; look < len(debtPauses) && len(owed) > 0 && wait.For(ctx, debtPauses[look]); look++ {
		asked := map[quorum.NodeID]bool{}
		for leader := range owed {
			asked[leader.node] = true
		}
		leaders := slices.DeleteFunc(slices.Clone(a.state.Nodes()), func(n *meta.Node) bool { return !asked[n.ID] })
		for node, r := range gather(ctx, leaders) {
			for _, later := range r.Leads {
				l := owed[peer{later.ID, node}]
				if l == nil || l.Epoch != later.Epoch || l.View != later.View {
					continue
				}
				if l.Debts = l.Debts.Unpaid(later.Behind, later.Debts); len(l.Debts) == 0 {
					delete(owed, peer{later.ID, node})
				}
			}
		}
	}
	for _, l := range owed {
		for _, debt := range l.Debts {
			l.Behind = append(l.Behind, debt.Member)
		}
	}
	return len(owed) == 0
}
