package root

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Summary is what remains of the plan. The root's own moves count towards the totals, but
// not towards the nodes' loads.
type Summary struct {
	// Moves is the peers still to be added to a list, and Ensembles how many lists that changes.
	Moves, Ensembles int
	// Joint is the ensembles whose views are changing now, founding ones included.
	Joint int
	// Handovers is the ensembles whose recorded leader is not the preferred one.
	Handovers int
	// Nodes has every node that is not removed, ordered by name.
	Nodes []Load
}

// Load is what one node holds now, and will hold when the plan is done.
type Load struct {
	Node                    *meta.Node
	Peers, PlannedPeers     int
	Leaders, PlannedLeaders int
}

// Done reports whether every ensemble is in the stable view that is planned for it.
func (s Summary) Done() bool { return s.Ensembles == 0 && s.Joint == 0 }

// Plan summarises the plan that the metadata holds.
func Plan(s *meta.State) Summary {
	var sum Summary
	if s.Cluster == nil {
		return sum
	}
	for _, n := range s.Nodes() {
		if n.State != meta.Removed {
			sum.Nodes = append(sum.Nodes, Load{Node: n})
		}
	}
	slices.SortStableFunc(sum.Nodes, func(a, b Load) int { return cmp.Compare(a.Node.Name, b.Node.Name) })
	loads := make(map[quorum.NodeID]*Load, len(sum.Nodes))
	for i, l := range sum.Nodes {
		loads[l.Node.ID] = &sum.Nodes[i]
	}
	load := func(id quorum.NodeID) *Load { return cmp.Or(loads[id], new(Load)) }
	var preferred []quorum.NodeID
	for e := range s.Ensembles() {
		sum.Moves += len(e.Target.Without(e.View.Old...))
		sum.Ensembles += rank(len(e.Target) > 0)
		sum.Joint += rank(e.View.Changing())
		sum.Handovers += rank(e.Leader.Node != e.Preferred)
		if e.ID == quorum.Root {
			continue
		}
		load(e.Leader.Node).Leaders++
		for _, id := range e.View.Members() {
			load(id).Peers++
		}
		for _, id := range destination(e) {
			load(id).PlannedPeers++
		}
		preferred = append(preferred, e.Preferred)
	}
	if sum.Ensembles > 0 {
		preferred = fleet(s, nil).Leaders(destinations(s), preferred)
	}
	for _, id := range preferred {
		load(id).PlannedLeaders++
	}
	return sum
}

// DryRun summarises the plan as it would be after a command, without deciding anything.
func DryRun(s *meta.State, cmd Command) (Summary, error) {
	records, err := cmd(s)
	if err != nil {
		return Summary{}, err
	}
	d := &draft{State: s}
	d.put(records...)
	New(0).plan(d)
	return Plan(d.State), nil
}
