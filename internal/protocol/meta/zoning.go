package meta

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Zoning is the operator's choice of zones for peers and leaders. The zero value leaves both to the cluster.
type Zoning struct {
	PeersIn Quotas `json:"peers_in,omitzero"`
	// LeadersIn is the zone whose members lead whenever one of them is fit to.
	LeadersIn string `json:"leaders_in,omitzero"`
}

// Quotas says how many of each ensemble's peers are in which zone, as in "east=3,west=2". It is text so that records can be compared.
type Quotas string

// ParseQuotas checks the form of a text, and puts its zones in order.
func ParseQuotas(text string) (Quotas, error) {
	counts, err := countsOf(text)
	var parts []string
	for _, zone := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(zone, "=", counts[zone]))
	}
	return Quotas(strings.Join(parts, ",")), err
}

// Counts returns the peers by zone, or nil if there are no quotas.
func (q Quotas) Counts() map[string]int {
	counts, _ := countsOf(string(q))
	return counts
}

func countsOf(text string) (map[string]int, error) {
	if text == "" {
		return nil, nil
	}
	counts := map[string]int{}
	for part := range strings.SplitSeq(text, ",") {
		zone, digits, _ := strings.Cut(strings.TrimSpace(part), "=")
		count, err := strconv.Atoi(digits)
		if zone == "" || err != nil || count < 1 || count > quorum.MaxPeers {
			return nil, fmt.Errorf("%q is not a zone with from 1 to %d peers; write the setting as east=3,west=2", part, quorum.MaxPeers)
		}
		if counts[zone] != 0 {
			return nil, fmt.Errorf("zone %q is named twice", zone)
		}
		counts[zone] = count
	}
	return counts, nil
}

// Majority returns the zone that has most of the peers, or "".
func (q Quotas) Majority() string {
	counts, total := q.Counts(), 0
	for _, count := range counts {
		total += count
	}
	for zone, count := range counts {
		if 2*count > total {
			return zone
		}
	}
	return ""
}

// InLeadersZone reports whether a zone has been chosen for leaders, and has the node.
func (s *State) InLeadersZone(id quorum.NodeID) bool {
	if s.Cluster.LeadersIn == "" {
		return false
	}
	n := s.Node(id)
	return n != nil && n.Zone == s.Cluster.LeadersIn
}

// Misplaced reports whether a list is at odds with the Zoning.
func (s *State) Misplaced(list quorum.List) bool {
	if s.Cluster.LeadersIn != "" && !slices.ContainsFunc(list, s.InLeadersZone) {
		return true
	}
	left := s.Cluster.PeersIn.Counts()
	return left != nil && slices.ContainsFunc(list, func(id quorum.NodeID) bool {
		n := s.Node(id)
		if n == nil {
			return true
		}
		left[n.Zone]--
		return left[n.Zone] < 0
	})
}
