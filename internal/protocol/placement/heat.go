package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Heat is how busy a leader is, in reads a second.
type Heat uint64

const (
	// WriteHeat is how many reads cost a leader as much as one write.
	WriteHeat = 16
	// A Gauge remembers GaugeWindows, each of GaugeWindow.
	GaugeWindows, GaugeWindow = 3, time.Second

	// A node under leastHeat uses about a hundredth of a core, and is left alone.
	leastHeat = 5000
	// LeastHeatToCopy is the same for giving an ensemble to a node that must first copy it.
	LeastHeatToCopy = 10 * leastHeat
	// An ensemble is hot if it has one part in hotShare of its node's heat. Moving cooler ones would take many handovers for little gain.
	hotShare = 32
	// A move must leave the taker cooler than the giver was, by one part in marginShare. So the move back never qualifies.
	marginShare = 8
)

// Gauge has the heat of the last few windows.
type Gauge [GaugeWindows]Heat

// Push ends a window.
func (g *Gauge) Push(h Heat) {
	copy(g[1:], g[:])
	g[0] = h
}

// Steady is what a giver goes by, so that a burst moves nothing.
func (g *Gauge) Steady() Heat { return slices.Min(g[:]) }

// Peak is what a taker says of itself, so that a lull attracts nothing.
func (g *Gauge) Peak() Heat { return slices.Max(g[:]) }

// IsHot reports whether an ensemble is worth moving off a node with the given heat.
func IsHot(ensemble, node Heat) bool { return node >= leastHeat && ensemble >= node/hotShare }

// Hot is a hot ensemble, and the nodes that could lead it instead. Takers are members, and Outsiders are not.
type Hot struct {
	ID                quorum.EnsembleID
	Heat              Heat
	Takers, Outsiders quorum.List
}

// Shed calls give for each hot ensemble that a node should hand over, and to whom. It lowers the greater heat of the two with every move.
func Shed(own Heat, hot []Hot, heatOf func(quorum.NodeID) Heat, give func(quorum.EnsembleID, quorum.NodeID)) {
	given := map[quorum.NodeID]Heat{}
	for _, e := range slices.SortedStableFunc(slices.Values(hot), func(a, b Hot) int { return cmp.Compare(b.Heat, a.Heat) }) {
		planned := func(id quorum.NodeID) Heat {
			if e.Outsiders.Has(id) {
				return heatOf(id) + given[id] + own/marginShare // The copy must be worth its cost too.
			}
			return heatOf(id) + given[id]
		}
		candidates := slices.Concat(e.Takers, e.Outsiders)
		if len(candidates) == 0 {
			continue
		}
		coolest := slices.MinFunc(candidates, func(a, b quorum.NodeID) int { return cmp.Compare(planned(a), planned(b)) })
		if planned(coolest)+e.Heat < own-own/marginShare {
			own -= e.Heat
			given[coolest] += e.Heat
			give(e.ID, coolest)
		}
	}
}
