package operate

import (
	"fmt"
	"strings"

	"github.com/brightgate/tutti/internal/admin"
)

// printSurvival is the part of the summary that says what failure the cluster would serve through.
func (o Operator) printSurvival(status *admin.Status) {
	s := status.Survives
	if s == nil {
		return
	}
	nodes := "the loss of any " + count(s.Nodes, "node")
	switch {
	case s.Nodes == 0:
		o.say("  survives   NO further failure: some ensemble needs every peer that it has left")
	case s.Zones <= 1:
		o.say("  survives   %s, but not of a zone, since all are in one", nodes)
	case len(s.Vital) == 0:
		o.say("  survives   %s, or of any one zone", nodes)
	default:
		o.say("  survives   %s, but NOT of %s", nodes, zones(s.Vital))
	}
	if s.Zones > 1 && len(s.Crowded) > 0 {
		o.say("             %s", crowding(s))
	}
	if s.Short > 0 {
		o.say("             Fewer than %s in %s. Start more nodes: they are given peers as they join.", count(status.Peers, "peer"), count(s.Short, "ensemble"))
	}
}

// crowding says which zones have too many of an ensemble's peers, and what would cure that.
func crowding(s *admin.Survival) string {
	return fmt.Sprintf("Too few peers are outside %s. It takes three zones or more, with enough nodes in each that none has half of an ensemble; "+
		"start any that are missing, and then: tutti rebalance", zones(s.Crowded))
}

func zones(vital []admin.VitalZone) string {
	var names []string
	for _, v := range vital {
		name := "zone " + v.Zone
		if v.Zone == "" {
			name = "the nodes without a zone"
		}
		names = append(names, fmt.Sprintf("%s (%s)", name, count(v.Ensembles, "ensemble")))
	}
	return strings.Join(names, " or ")
}
