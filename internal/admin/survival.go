package admin

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// zonesToSpareOne is the fewest zones over which peers can be spread so that none has a majority.
const zonesToSpareOne = 3

// Survival says what further failure every ensemble that has a leader would serve through, the root included.
type Survival struct {
	// Nodes is how many may fail, whichever they are. Peers that are down or catching up count as failed already.
	Nodes int `json:"nodes"`
	// Zones is how many zones the active nodes are in. Nodes without one count as a zone together.
	Zones int `json:"zones"`
	// Vital has the zones that may not fail.
	Vital []VitalZone `json:"vital_zones,omitempty"`
	// Crowded has those of them that may not fail even when every peer is well, because of where the peers are.
	Crowded []VitalZone `json:"crowded_zones,omitempty"`
	// ClockNodes is how many nodes may fail before too few are left to find the time of day, without which dates are refused.
	ClockNodes int `json:"clock_nodes"`
	// ClockZones has the zones without which too few are.
	ClockZones []string `json:"clock_zones,omitempty"`
	// Lopsided means that one zone has most of an ensemble's peers, although there are zones enough to avoid that, and no operator has chosen it.
	Lopsided bool `json:"lopsided,omitzero"`
	// Misplaced counts the ensembles whose peers are not where --peers-in and --leaders-in need them.
	Misplaced int `json:"misplaced,omitzero"`
	// Short counts the ensembles, but for the root, that have fewer peers than the cluster's settings ask for.
	Short int `json:"short,omitzero"`
	// Divided counts the ensembles that have two peers which are caught up, and yet do not hear each other.
	Divided int `json:"divided,omitzero"`
}

// VitalZone is a zone without which some ensembles have no majority.
type VitalZone struct {
	Zone      string `json:"zone"`
	Ensembles int    `json:"ensembles"`
}

// survival returns nil if no ensemble has a leader.
func (c current) survival() (s *Survival) {
	for _, detail := range c.Details {
		if detail.Leader == "" {
			continue
		}
		if s == nil {
			s = newSurvival(c.state)
			s.addClocks(c.state.Nodes(), c.lost, c.silentClocks())
		}
		e := c.state.Ensemble(detail.ID)
		s.add(c.state, e.View, c.hearEachOther, only(e.View.Members(), func(m quorum.NodeID) bool { return !c.lost[m] && c.caughtUp(e.ID, c.leads[e.ID], m) }))
		if e.ID != quorum.Root && isShort(c.state, e.View) {
			s.Short++
		}
	}
	return s
}

func newSurvival(state *meta.State) *Survival {
	zones := map[string]bool{}
	for _, n := range state.Nodes() {
		if n.State == meta.Active {
			zones[n.Zone] = true
		}
	}
	return &Survival{Nodes: quorum.MaxPeers, Zones: len(zones)}
}

// addClocks takes account of the time of day, which needs half of the nodes that are not lost, be they peers or not.
func (s *Survival) addClocks(nodes []*meta.Node, lost map[quorum.NodeID]bool, silent quorum.List) {
	fleet, running, inZone := 0, 0, map[string]int{}
	for _, n := range nodes {
		if lost[n.ID] {
			continue
		}
		if fleet++; !silent.Has(n.ID) {
			running++
			inZone[n.Zone]++
		}
	}
	s.ClockNodes = max(running-wallclock.Half(fleet), 0)
	for zone, clocks := range inZone {
		if clocks > s.ClockNodes {
			s.ClockZones = append(s.ClockZones, zone)
		}
	}
	slices.Sort(s.ClockZones)
}

// add takes account of an ensemble, given the members that it can count on.
func (s *Survival) add(state *meta.State, v quorum.View, linked links, sound quorum.List) {
	s.Nodes = min(s.Nodes, toSpare(v, sound))
	if voters := only(sound, v.Votes); !linked.whole(voters) {
		s.Divided++
		for s.Nodes > 0 && !linked.outlast(v, voters, voters, s.Nodes) {
			s.Nodes--
		}
	}
	inZone := map[string]quorum.List{}
	for _, m := range v.Members() {
		if n := state.Node(m); n != nil {
			inZone[n.Zone] = append(inZone[n.Zone], m)
		}
	}
	for zone, members := range inZone {
		if !linked.canElect(v, sound.Without(members...)) {
			s.Vital = countAgainst(s.Vital, zone)
		}
		if !majorityOfEach(v, v.Members().Without(members...)) {
			s.Crowded = countAgainst(s.Crowded, zone)
		}
		hasMost := 2*len(only(v.Old, members.Has)) > len(v.Old)
		s.Lopsided = s.Lopsided || hasMost && s.Zones >= zonesToSpareOne && len(v.Old) > 1 && state.Cluster.PeersIn == ""
	}
	if !v.Founding() && state.Misplaced(v.Old) {
		s.Misplaced++
	}
}

// toSpare returns how many sound members every list that votes has beyond its majority.
func toSpare(v quorum.View, sound quorum.List) int {
	if v.Joint() {
		return min(beyondMajority(v.Old, sound), beyondMajority(v.New, sound))
	}
	return beyondMajority(v.Old, sound)
}

// beyondMajority returns how many sound members a list has beyond its majority.
func beyondMajority(list, sound quorum.List) int {
	return max(len(only(list, sound.Has))-(len(list)/2+1), 0)
}

func isShort(state *meta.State, v quorum.View) bool { return len(v.Old) < state.Cluster.Peers }

// countAgainst adds an ensemble to a zone's count, in a list that is ordered by zone.
func countAgainst(zones []VitalZone, zone string) []VitalZone {
	i, found := slices.BinarySearchFunc(zones, zone, func(v VitalZone, zone string) int { return cmp.Compare(v.Zone, zone) })
	if !found {
		zones = slices.Insert(zones, i, VitalZone{Zone: zone})
	}
	zones[i].Ensembles++
	return zones
}
