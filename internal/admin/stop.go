package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const okToStopPath = "/v1/ok-to-stop"

// StopRequest asks whether the cluster can spare some nodes, and all those of some zones, at once.
type StopRequest struct {
	Nodes []string `json:"nodes"`
	Zones []string `json:"zones"`
}

// StopVerdict answers a StopRequest. It reserves nothing.
type StopVerdict struct {
	Nodes []string `json:"nodes"`
	// Objections is empty if they may stop.
	Objections []string `json:"objections"`
}

// OKToStop makes one attempt to get a verdict.
func (c *Client) OKToStop(ctx context.Context, req StopRequest) (verdict StopVerdict, err error) {
	err = c.call(ctx, okToStopPath, req, &verdict)
	if len(verdict.Objections) > 0 {
		c.passOver() // The node that has answered may itself be cut off.
	}
	return verdict, err
}

func (s *Server) okToStop(ctx context.Context, req StopRequest) (StopVerdict, error) {
	a, err := s.examine(ctx, nil, func(a *assessment) bool { return a.Available })
	if err != nil {
		return StopVerdict{}, err
	}
	return a.judgeStop(req)
}

func (a *assessment) judgeStop(req StopRequest) (StopVerdict, error) {
	if !a.Confirmed {
		return StopVerdict{Objections: []string{"the root has not confirmed the metadata of the node that answered"}}, nil
	}
	c, err := a.current()
	if err != nil {
		return StopVerdict{Objections: []string{err.Error()}}, nil
	}
	return c.weighStop(req)
}

func (c current) weighStop(req StopRequest) (StopVerdict, error) {
	stopping, err := req.resolve(c.state)
	if err != nil {
		return StopVerdict{}, err
	}
	verdict := StopVerdict{Nodes: slices.Sorted(slices.Values(names(c.state, stopping)))}
	object := func(format string, args ...any) {
		verdict.Objections = append(verdict.Objections, fmt.Sprintf(format, args...))
	}
	if !c.Available {
		object("not every ensemble is serving in full even now")
		return verdict, nil
	}
	broken, divided, unsure, unsound := 0, 0, 0, map[string]bool{}
	for e := range c.state.Ensembles() {
		l := c.leads[e.ID]
		if !slices.ContainsFunc(slices.Concat(e.View.Members(), e.Target), stopping.Has) {
			continue
		}
		// An ensemble that refuses growth already loses nothing by relying on full nodes, and only restarts can raise their limits.
		counts := c.working
		if c.refusesGrowth(e.View) {
			counts = c.workingButForGrowth
		}
		sound := only(e.View.Members(), func(m quorum.NodeID) bool { return counts(m) && c.caughtUp(e.ID, l, m) })
		// A list that is being filled will have caught up by the time that it counts.
		outvoted := func(next quorum.List) bool {
			return len(next) > 0 && !links(c.mayHearEachOther).canElect(quorum.View{Old: next}, only(next.Without(stopping...), c.working))
		}
		switch {
		case !majorityOfEach(e.View, sound.Without(stopping...)):
			broken++
			for _, m := range e.View.Members().Without(sound...).Without(stopping...) {
				unsound[name(c.state, m)] = true
			}
		case !links(c.hearEachOther).canElect(e.View, sound.Without(stopping...)):
			divided++
		case l.View != e.View.Version || outvoted(e.View.New) || outvoted(e.Target) || !c.outlastsSteps(e, stopping):
			unsure++
		}
	}
	if broken > 0 {
		object("%d of %d ensembles, counting the root, would have no majority", broken, c.Ensembles.Total+1)
	}
	if len(unsound) > 0 {
		object("they cannot count on %s, which are down, stopping, set aside, full or not caught up", strings.Join(slices.Sorted(maps.Keys(unsound)), ", "))
	}
	if divided > 0 {
		object("in %d ensembles, too few of the peers that would remain hear each other", divided)
	}
	if unsure > 0 {
		object("%d ensembles are changing their members, and may come to have no majority", unsure)
	}
	clocks := only(stopping, func(id quorum.NodeID) bool { return c.reports[id] != nil && !c.lost[id] })
	if len(clocks) > c.Survives.ClockNodes {
		object("fewer than half of the nodes would be left to tell the time of day, so dates would be refused")
	}
	return verdict, nil
}

// outlastsSteps reports whether every list between an ensemble's present ones and its target could elect a leader.
// The root replaces one member at a time, in any order, and may begin a step before the nodes have stopped.
func (c current) outlastsSteps(e *meta.Ensemble, stopping quorum.List) bool {
	remaining := func(list quorum.List) quorum.List { return only(list.Without(stopping...), c.working) }
	for _, from := range []quorum.List{e.View.Old, e.View.New} {
		ins, outs := e.Target.Without(from...), from.Without(e.Target...)
		if len(from) == 0 || len(ins) < 2 {
			continue
		}
		if !links(c.mayHearEachOther).whole(remaining(slices.Concat(from, ins))) {
			return false
		}
		// The worst order adds first those that will be missing, and drops first those that remain.
		missingIns, growth := len(ins)-len(remaining(ins)), max(len(e.Target)-len(from), 0)
		for added := 1; added < len(ins); added++ {
			for dropped := max(added-growth, 0); dropped <= min(added, len(outs)); dropped++ {
				left := len(remaining(from)) + max(added-missingIns, 0) - min(dropped, len(remaining(outs)))
				if 2*left <= len(from)+added-dropped {
					return false
				}
			}
		}
	}
	return true
}

// working reports whether a node can take any write in good time, and means to go on. It asks what makes a node
// fit to lead, since every write waits for each member of a bare majority. Having caught up shows none of that.
func (a *assessment) working(id quorum.NodeID) bool {
	return a.workingButForGrowth(id) && !a.reports[id].Full
}

func (a *assessment) workingButForGrowth(id quorum.NodeID) bool {
	r := a.reports[id]
	return r != nil && !a.lost[id] && !r.Leaving && r.Arriving == "" &&
		!r.DiskStalled && !r.Exhausted && r.Aside == "" && !a.aside[id]
}

func (req StopRequest) resolve(state *meta.State) (stopping quorum.List, err error) {
	nodes, zones := map[string]bool{}, map[string]bool{}
	for _, n := range state.Nodes() {
		if n.State == meta.Removed {
			continue
		}
		nodes[n.Name], zones[n.Zone] = true, true
		if slices.Contains(req.Nodes, n.Name) || slices.Contains(req.Zones, n.Zone) {
			stopping = append(stopping, n.ID)
		}
	}
	for _, node := range req.Nodes {
		if !nodes[node] {
			return nil, rpc.Refuse("no node is named %q; `tutti status --details` lists them", node)
		}
	}
	for _, zone := range req.Zones {
		if !zones[zone] {
			return nil, rpc.Refuse("no node is in zone %q; the zones are %q", zone, slices.Sorted(maps.Keys(zones)))
		}
	}
	if len(stopping) == 0 {
		return nil, rpc.Refuse("name the nodes that are to stop, or give --zone")
	}
	return stopping, nil
}
