package operate

import (
	"fmt"
	"strings"

	"github.com/brightgate/tutti/internal/admin"
)

// survival is the part of the summary that says what failure the cluster would serve through.
func (p printer) survival(status *admin.Status) {
	s := status.Survives
	if s == nil {
		return
	}
	nodes := "the loss of any " + count(s.Nodes, "node")
	switch {
	case s.Nodes == 0 && s.Divided > 0:
		p.say("  survives   NO further failure: some ensemble depends on one node")
	case s.Nodes == 0:
		p.say("  survives   NO further failure: some ensemble needs every peer that it has left")
	case s.Zones <= 1:
		p.say("  survives   %s, but not of a zone, since all are in one", nodes)
	case len(s.Vital) == 0 && len(s.ClockZones) > 0:
		p.say("  survives   %s; the loss of a zone stops no ensemble, but may stop dates", nodes)
	case len(s.Vital) == 0:
		p.say("  survives   %s, or of any one zone", nodes)
	default:
		p.say("  survives   %s, but NOT of %s", nodes, zones(s.Vital))
	}
	if s.Zones > 1 && len(s.ClockZones) > 0 {
		var names []string
		for _, zone := range s.ClockZones {
			names = append(names, zoneName(zone))
		}
		p.say("             Dates (EXAT, PXAT) would be refused without %s: half of all nodes must be running to tell the time.", strings.Join(names, " or "))
	}
	if s.ClockNodes < s.Nodes {
		p.say("             Dates (EXAT, PXAT) would be refused without %s more: start or remove the nodes that are down.", count(s.ClockNodes+1, "node"))
	}
	if s.Zones > 1 && len(s.Crowded) > 0 {
		p.say("             %s", crowding(status))
	}
	if s.Misplaced > 0 && status.Ensembles.Moving+status.Ensembles.Queued == 0 && status.LostZone == "" {
		p.say("             The peers of %s are not in the zones that were chosen. Start any nodes that those lack, and then: tutti rebalance", count(s.Misplaced, "ensemble"))
	}
	if s.Divided > 0 {
		p.say("             Some peers of %s do not hear each other.", count(s.Divided, "ensemble"))
	}
	if s.Short > 0 && status.Ensembles.Moving+status.Ensembles.Queued > 0 {
		p.say("             Fewer than %s in %s, while moves are under way.", count(status.Peers, "peer"), count(s.Short, "ensemble"))
	} else if s.Short > 0 {
		p.say("             Fewer than %s in %s. Start more nodes: they are given peers as they join.", count(status.Peers, "peer"), count(s.Short, "ensemble"))
	}
}

// crowding says which zones have too many of an ensemble's peers, and what would cure that.
func crowding(status *admin.Status) string {
	s := status.Survives
	if status.PeersIn != "" {
		return fmt.Sprintf("Too few peers are outside %s. --peers-in is %s.", zones(s.Crowded), status.PeersIn)
	}
	return fmt.Sprintf("Too few peers are outside %s. It takes three zones or more, with enough nodes in each that none has half of an ensemble; "+
		"start any that are missing, and then: tutti rebalance", zones(s.Crowded))
}

func zones(vital []admin.VitalZone) string {
	var names []string
	for _, v := range vital {
		names = append(names, fmt.Sprintf("%s (%s)", zoneName(v.Zone), count(v.Ensembles, "ensemble")))
	}
	return strings.Join(names, " or ")
}

func zoneName(zone string) string {
	if zone == "" {
		return "the nodes without a zone"
	}
	return "zone " + zone
}
