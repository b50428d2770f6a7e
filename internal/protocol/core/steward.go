package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// A handover holds its ensemble's clients up for a few syncs, and sends them to look for the heir. So the next one waits for
	// shortestGap, and gapPerHeat for each read a second that the last one had, up to longestGap.
	shortestGap, longestGap = 7 * time.Millisecond, 250 * time.Millisecond
	gapPerHeat              = 100 * time.Microsecond
	// longestCatchUp is for how many leases a node that has returned may be too busy with its repairs to be given leaderships.
	longestCatchUp = 100
	// mostRelief bounds the heartbeats that a hot node adds.
	mostRelief = 8
)

// steward makes the handovers that nothing forces: it sends leaderships to their rightful heirs, and asks the
// root to choose other leaders for hot ensembles. It goes by the heat of what this node leads.
type steward struct {
	core *Core

	// heat is the whole node's. Its window began at measuredAt.
	heat       placement.Gauge
	measuredAt mono.Time
	// shedAt is when the gauges, here and at the neighbours, will show the last change of leaders.
	shedAt mono.Time

	// queue has the leaders that had a rightful heir at the last look, the coolest first. The first may go at turnAt.
	queue          []*hosted
	lookAt, turnAt mono.Time
	// repairing has the neighbours that were not yet in step in some ensemble at the last check. Repairs stop the whole of
	// such a node for milliseconds at a time, which no client notices until it leads.
	repairing quorum.List

	// relief has some other nodes of the leaders' zone, while this one is very hot there. An ensemble has only one or two members in
	// that zone, so one of these may have to take this node's seat. Heartbeats are exchanged with them, for their heat.
	relief quorum.List
}

// gauging is one peer's part in that.
type gauging struct {
	heat placement.Gauge
	work uint64 // at measuredAt
}

// workSoFar counts what the peer has served, in reads.
func (h *hosted) workSoFar() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	reads, writes := h.Work()
	return reads + placement.WriteHeat*writes
}

func (h *hosted) mayHandOverAt(heir quorum.NodeID) mono.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.MayHandOverAt(heir)
}

func (s *steward) due() mono.Time {
	due := s.lookAt
	if due >= s.measuredAt.Add(placement.GaugeWindow) {
		due = mono.Never // A window can end with the next round of heartbeats.
	}
	if len(s.queue) > 0 {
		due = min(due, s.turnAt)
	}
	return due
}

// lookSoon is for news that may give a leader a rightful heir.
func (s *steward) lookSoon() { s.lookAt = min(s.lookAt, s.core.env.Now.Add(shortestGap)) }

func (s *steward) tick() {
	now := s.core.env.Now
	if now >= s.lookAt {
		measures := now.Sub(s.measuredAt) >= placement.GaugeWindow
		if measures {
			s.measure()
			s.seekRelief()
		}
		if s.look(); measures && now >= s.shedAt {
			s.shed()
		}
	}
	for len(s.queue) > 0 && now >= s.turnAt {
		h := s.queue[0]
		s.queue = s.queue[1:]
		h.mu.Lock()
		if h.HandOver() {
			s.turnAt = now.Add(min(s.core.env.Pace.Stretch(shortestGap)+time.Duration(h.heat.Peak())*gapPerHeat, longestGap))
		}
		s.core.release(h, now)
	}
}

func (s *steward) measure() {
	now := s.core.env.Now
	var total placement.Heat
	for h := range s.core.allHosted() {
		work := h.workSoFar()
		heat := placement.Heat(float64(work-h.work) / now.Sub(s.measuredAt).Seconds())
		h.work, total = work, total+heat
		h.heat.Push(heat)
	}
	s.measuredAt = now
	s.heat.Push(total)
	s.core.monitor.judge.SetHeat(uint64(s.heat.Peak()))
}

// seekRelief takes the nodes that follow this one in the zone, so that hot nodes do not all ask the same.
func (s *steward) seekRelief() {
	c, state := s.core, s.core.Meta()
	var relief quorum.List
	if s.heat.Peak() >= placement.LeastHeatToCopy && state.InLeadersZone(c.cfg.Self) {
		for _, n := range state.Nodes() {
			if n.ID != c.cfg.Self && n.State == meta.Active && !n.Down && state.InLeadersZone(n.ID) {
				relief = append(relief, n.ID)
			}
		}
		slices.SortFunc(relief, func(a, b quorum.NodeID) int { return cmp.Compare(a-c.cfg.Self, b-c.cfg.Self) })
		relief = relief[:min(len(relief), mostRelief)]
	}
	if !relief.Same(s.relief) {
		s.relief, c.pulse.regroup = relief, true
	}
}

// look finds the leaders that should go.
func (s *steward) look() {
	env := &s.core.env
	s.queue = nil
	s.findRepairs()
	s.lookAt = s.measuredAt.Add(placement.GaugeWindow)
	for h := range s.core.allHosted() {
		if len(s.relief) > 0 && h.Members() != nil && h.View.Changing() {
			s.waitForGauges()
		}
		if h.RightfulHeir() != 0 {
			s.queue = append(s.queue, h)
		}
	}
	if len(s.queue) == 0 {
		return
	}
	s.lookAt = min(s.lookAt, env.Now.Add(env.Leases.Period()/2))
	s.waitForGauges()
	s.queue = slices.DeleteFunc(s.queue, func(h *hosted) bool {
		heir := h.RightfulHeir()
		at := h.mayHandOverAt(heir)
		if env.Now < at {
			s.lookAt = min(s.lookAt, max(at, env.Now.Add(shortestGap)))
		}
		return env.Now < at || s.repairing.Has(heir)
	})
	slices.SortStableFunc(s.queue, func(a, b *hosted) int { return cmp.Compare(a.heat.Peak(), b.heat.Peak()) })
}

func (s *steward) findRepairs() {
	s.repairing = nil
	for h := range s.core.allHosted() {
		h.Repairing(s.noteRepair)
	}
}

func (s *steward) noteRepair(id quorum.NodeID) {
	env := &s.core.env
	if fitSince := env.Leases.FitSince(id); fitSince != mono.Never && env.Now.Sub(fitSince) < longestCatchUp*env.Leases.Period() && !s.repairing.Has(id) {
		s.repairing = append(s.repairing, id)
	}
}

func (s *steward) waitForGauges() {
	s.shedAt = s.core.env.Now.Add(placement.GaugeWindows * placement.GaugeWindow)
}

// shed tells the root of any hot ensembles that a cooler node should lead. If that is lost, it does so again.
func (s *steward) shed() {
	c, own := s.core, s.heat.Steady()
	state := c.Meta()
	if self := state.Node(c.cfg.Self); self == nil || self.Gathers {
		return
	}
	relief := slices.DeleteFunc(slices.Clone(s.relief), func(id quorum.NodeID) bool { return !c.env.Leases.Neighbour(id).Fit })
	var hot []placement.Hot
	for _, h := range c.hosted {
		if heat := h.heat.Steady(); placement.IsHot(heat, own) && h.id != quorum.Root && state.Ensemble(h.id) != nil {
			takers := slices.DeleteFunc(h.Members().Without(c.cfg.Self), func(id quorum.NodeID) bool {
				return s.repairing.Has(id) || c.env.Now < h.mayHandOverAt(id) || state.InLeadersZone(id) != state.InLeadersZone(c.cfg.Self)
			})
			hot = append(hot, placement.Hot{ID: h.id, Heat: heat, Takers: takers, Outsiders: relief.Without(h.Members()...)})
		}
	}
	heatOf := func(id quorum.NodeID) placement.Heat { return placement.Heat(c.monitor.judge.FiguresOf(id).Heat) }
	placement.Shed(own, hot, heatOf, func(id quorum.EnsembleID, to quorum.NodeID) {
		c.cfg.Log.Info("a hot ensemble should be led by a node that is less busy", "ensemble", id, "node", c.nameOf(to))
		c.offer(meta.Offer{Ensemble: id, Seen: state.Ensemble(id).Revision, To: to})
		s.waitForGauges()
	})
}
