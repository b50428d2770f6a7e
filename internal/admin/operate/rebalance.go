package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	// The root calls off the moves onto a node that stays down. A rebalance that is being followed
	// waits returnTimeout for such a node, and is planned up to rebalanceTries times in all.
	returnTimeout  = 30 * time.Second
	rebalanceTries = 3
)

// silentNodes returns the ids of the nodes that do not answer, as far as that can be found out.
func (o Operator) silentNodes(ctx context.Context) (ids []string) {
	if status, err := o.Client.Status(ctx, false); err == nil {
		for _, n := range status.Nodes {
			if !n.Up {
				ids = append(ids, n.ID)
			}
		}
	}
	return ids
}

// followRebalance says "Done." only if the nodes got what was planned. It does not wait for those
// that were away from the start.
func (o Operator) followRebalance(ctx context.Context, plan *admin.Plan, away []string) error {
	first := plan
	for try := 1; ; try++ {
		faltered := map[string]bool{}
		end, err := o.follow(ctx, plan, "moves", 0, func(p *admin.Plan) (int, error) {
			for _, l := range p.Nodes {
				faltered[l.ID] = faltered[l.ID] || l.Down && !slices.Contains(away, l.ID)
			}
			return movesLeft(p)
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(slices.Concat(plan.Nodes, end.Nodes), spared) {
			if end, err = o.awaitSpared(ctx, plan, end); err != nil {
				return err
			}
			if end.Ordered != plan.Ordered {
				o.say("Ended, because another order was given meanwhile. Once all is well, to even it out: tutti rebalance")
				return nil
			}
			// The root plans the rest by itself, unless the first moves took so long that it has stopped waiting.
			if plan, err = o.planAgain(ctx, end); err != nil {
				return err
			}
			continue
		}
		if err := heldBack(end); err != nil && end.Ordered == plan.Ordered {
			return err
		}
		if err := lostMeanwhile(first, end); err != nil {
			return err
		}
		short, why := shortfall(plan, end)
		if len(short) == 0 {
			return o.finish(ctx, end)
		}
		awaited := slices.DeleteFunc(short, func(id string) bool { return !faltered[id] })
		if len(awaited) > 0 && end.Ordered == plan.Ordered {
			o.say("Interrupted by a node that went down: %s.", why)
			if try < rebalanceTries {
				end = o.awaitReturn(ctx, awaited, plan.Ordered)
			}
			if try >= rebalanceTries || end == nil {
				return fmt.Errorf("the cluster is not even: %s; once every node is up, run this again", why)
			}
		}
		// What another operator has cancelled meanwhile must not be planned again.
		if len(awaited) == 0 || end.Ordered != plan.Ordered {
			if _, err = o.followHandovers(ctx, end); err == nil {
				o.say("Ended, but %s. Once all is well, to even it out: tutti rebalance", why)
			}
			return err
		}
		if plan, err = o.planAgain(ctx, end); err != nil {
			return err
		}
	}
}

func (o Operator) planAgain(ctx context.Context, last *admin.Plan) (*admin.Plan, error) {
	plan, err := o.do(ctx, admin.Command{Verb: admin.Rebalance, Count: last.MaxMoves, Since: last.Revision})
	if err == nil {
		o.print().plan(plan)
	}
	return plan, err
}

// spared reports whether a node is to get peers once it is no longer set aside.
func spared(l admin.Load) bool {
	return l.Awaited && l.Aside && !l.Down && l.State == meta.Active.String()
}

func (p printer) mentionSpared(plan *admin.Plan) {
	for _, l := range plan.Nodes {
		if spared(l) {
			p.say("%s is set aside, so it gets its share only if it is well again within ten minutes; tutti status says why.", l.Name)
		}
	}
}

// awaitSpared returns the plan once the nodes that were spared at the start of a rebalance or at its end are back,
// or an operator has given another order.
func (o Operator) awaitSpared(ctx context.Context, start, end *admin.Plan) (*admin.Plan, error) {
	awaited := map[string]bool{}
	for _, l := range slices.Concat(start.Nodes, end.Nodes) {
		awaited[l.ID] = awaited[l.ID] || spared(l)
	}
	var sick []string
	end, err := o.follow(ctx, end, "nodes that are set aside", probationTimeout, func(p *admin.Plan) (int, error) {
		sick = nil
		for _, l := range p.Nodes {
			if awaited[l.ID] && (l.Aside || l.Down) && l.State == meta.Active.String() && p.Ordered == start.Ordered {
				sick = append(sick, l.Name)
			}
		}
		return len(sick), nil
	})
	if err == nil && len(sick) > 0 {
		err = fmt.Errorf("the cluster is not even: no peers move onto %s while set aside or down; mend what \"tutti status\" names, and run this again", someOf(sick))
	}
	return end, err
}

// heldBack fails if the root is keeping moves back from a node that is up. Those are called off even as they are
// planned, so the plan may never show them.
func heldBack(plan *admin.Plan) error {
	awaited := map[string]bool{}
	for _, l := range plan.Nodes {
		awaited[l.Name] = awaited[l.Name] || l.Awaited
	}
	for _, l := range plan.Nodes {
		if awaited[l.Name] && !l.Down && l.State == meta.Active.String() {
			return fmt.Errorf("the cluster is not even: no data gets through to %s, or none did a moment ago, so check its network; "+
				"the cluster tries again by itself until you run: tutti rebalance --cancel", l.Name)
		}
	}
	return nil
}

// lostMeanwhile fails if a node that was to get peers has been declared lost or removed, and its machine has not come back.
func lostMeanwhile(planned, end *admin.Plan) error {
	for _, l := range planned.Nodes {
		wasToGain := l.State == meta.Active.String() && (l.PlannedPeers > l.Peers || l.Awaited)
		if now := end.Load(l.Name); wasToGain && (now == nil || now.State == meta.Lost.String()) {
			return fmt.Errorf("%s was declared lost or removed meanwhile, so it does not have the peers that were planned for it; "+
				"see \"tutti status\", and run this again once it is back or replaced", l.Name)
		}
	}
	return nil
}

// shortfall returns the ids of the active nodes that have ended over a tenth short of their planned
// peers, and says so.
func shortfall(planned, end *admin.Plan) (ids []string, why string) {
	wanted := map[string]int{}
	for _, l := range planned.Nodes {
		// A machine that comes back with an empty disk keeps its name, but not its id.
		wanted[l.Name] += l.PlannedPeers
	}
	var each []string
	for _, l := range end.Nodes {
		if want := wanted[l.Name]; l.State == meta.Active.String() && want-l.Peers > max(1, want/10) {
			ids, each = append(ids, l.ID), append(each, fmt.Sprintf("%s has %d of its %s", l.Name, l.Peers, count(want, "peer")))
		}
	}
	return ids, "moves were called off, so " + strings.Join(each[:min(len(each), screenful)], ", ")
}

// awaitReturn returns the plan once the nodes are all up or an operator has given another order, or
// nil if neither happens in time.
func (o Operator) awaitReturn(ctx context.Context, ids []string, ordered meta.Revision) *admin.Plan {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	awaited := func(l admin.Load) bool { return l.Down && slices.Contains(ids, l.ID) }
	for {
		plan, err := o.Client.Plan(ctx)
		if err == nil && (plan.Ordered != ordered || !slices.ContainsFunc(plan.Nodes, awaited)) {
			return plan
		}
		if !wait.For(ctx, pollEvery) {
			return nil
		}
	}
}
