package root

import (
	"fmt"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// SetZoning chooses the zones of peers, of leaders or of both, and starts the moves that this calls for. Nil leaves a choice as it is.
func SetZoning(peersIn *meta.Quotas, leadersIn *string) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		c := clone(s.Cluster)
		if peersIn != nil {
			c.PeersIn = *peersIn
		}
		if leadersIn != nil {
			c.LeadersIn = *leadersIn
		}
		if c.Zoning == s.Cluster.Zoning {
			return nil, nil
		}
		if err := checkZoning(s, c.Zoning); err != nil {
			return nil, err
		}
		if s.Ensemble(0) == nil || anyFounding(s) {
			return nil, errFounding
		}
		if throttleHasLapsed(s) {
			c.MaxMoves = 0
		}
		d := &draft{State: s}
		d.put(c)
		lists := append(destinations(s), destination(s.Ensemble(quorum.Root)))
		if c.PeersIn != s.Cluster.PeersIn || slices.ContainsFunc(lists, d.Misplaced) {
			misplaced := func(list quorum.List) int { return rank(d.Misplaced(list)) }
			if err := lacksRoom(d.State, fleet(d.State, nil), placement.Fleet.Rebalance, misplaced); err != nil {
				return nil, fmt.Errorf("nothing has changed, because %w", err)
			}
			records, err := rebalance(d.State)
			return append(records, c), err
		}
		if anyMoving(s) {
			return []meta.Record{c}, nil // Leaders go to their zone by themselves, and are evened out when the moves end.
		}
		return append(evenLeaders(d.State), c), nil
	}
}

// checkZoning refuses a choice that the active nodes cannot meet.
func checkZoning(s *meta.State, z meta.Zoning) error {
	if _, err := meta.ParseQuotas(string(z.PeersIn)); err != nil {
		return fmt.Errorf("--peers-in: %w", err)
	}
	quotas, total := z.PeersIn.Counts(), 0
	for _, zone := range append(slices.Sorted(maps.Keys(quotas)), z.LeadersIn) {
		if err := checkZone(s, z, zone); err != nil {
			return fmt.Errorf("%w; %s", err, describeZones(s))
		}
	}
	for _, quota := range quotas {
		total += quota
	}
	switch {
	case quotas == nil:
	case total != s.Cluster.Peers:
		return fmt.Errorf("--peers-in %s adds up to %d, and each ensemble has %d peers", z.PeersIn, total, s.Cluster.Peers)
	case z.LeadersIn != "" && quotas[z.LeadersIn] == 0:
		return fmt.Errorf("--leaders-in %s needs a peer in that zone, and --peers-in %s gives it none; give both flags to change them together", z.LeadersIn, z.PeersIn)
	}
	return nil
}

// checkZone fails if one zone has too few active nodes for a choice.
func checkZone(s *meta.State, z meta.Zoning, zone string) error {
	has := activeByZone(s)[zone]
	if quota := z.PeersIn.Counts()[zone]; has < quota {
		return fmt.Errorf("zone %q has too few active nodes for --peers-in %s", zone, z.PeersIn)
	}
	if has == 0 && zone != "" && zone == z.LeadersIn {
		return fmt.Errorf("zone %q has no active node for --leaders-in", zone)
	}
	return nil
}

func activeByZone(s *meta.State) map[string]int {
	nodes := map[string]int{}
	for _, n := range s.Nodes() {
		if n.State == meta.Active && n.Zone != "" {
			nodes[n.Zone]++
		}
	}
	return nodes
}

func describeZones(s *meta.State) string {
	nodes := activeByZone(s)
	if len(nodes) == 0 {
		return "no node was started with --zone"
	}
	text := "the active nodes by zone are"
	for _, zone := range slices.Sorted(maps.Keys(nodes)) {
		text += fmt.Sprintf(" %s=%d", zone, nodes[zone])
	}
	return text
}
