// Package operate is the operator's side of the command line: it makes a request, follows it
// to its end, and says what happened.
package operate

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	// patience is how long a request may find no node, or no root, before it fails.
	patience = 20 * time.Second
	// foundingTimeout is how long init waits for one more of the new ensembles to serve, or to get its peers.
	foundingTimeout = 2 * time.Minute
	// recoveryTimeout is how long recover waits to be able to report that it helped.
	recoveryTimeout = 10 * time.Second
	// probationTimeout is long enough for a node that was set aside once, and is well again, to return.
	probationTimeout = 30 * time.Second
	// hearingTimeout is long enough for gossip to reach every node that is running.
	hearingTimeout = 10 * time.Second
	// lastHeartbeats is long enough for the neighbours of a dead node to miss it.
	lastHeartbeats = 3 * time.Second
)

// Operator runs commands against one cluster.
type Operator struct {
	// Reread, unless it is nil, returns the credentials that the files of Client have now.
	Reread func() (auth.Client, error)
	Client *admin.Client
	Out    io.Writer
}

func (o Operator) print() printer { return printer{o.Out} }

func (o Operator) say(format string, args ...any) { o.print().say(format, args...) }

func (o Operator) do(ctx context.Context, c admin.Command) (*admin.Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return o.Client.Do(ctx, c)
}

// Init creates a cluster, and returns when it is serving.
func (o Operator) Init(ctx context.Context, req admin.InitRequest) error {
	if err := o.create(ctx, req); err != nil {
		return err
	}
	_, err := o.awaitFounding(ctx)
	if err == nil {
		o.say("Every ensemble is serving.")
	}
	return err
}

func (o Operator) create(ctx context.Context, req admin.InitRequest) error {
	result, err := o.Client.Init(ctx, req)
	if err != nil {
		return err
	}
	o.say("Created cluster %s: %s, %s of %s.", result.Cluster, count(result.Nodes, "node"),
		count(req.Ensembles, "ensemble"), count(req.Peers, "peer"))
	o.print().address(result.Address)
	for _, at := range result.Absent {
		o.say("Left out %s, which did not answer. It can join later; then run `tutti rebalance`.", at)
	}
	return nil
}

// awaitFounding returns when every ensemble of a new cluster has a leader and all its peers, and says what the cluster is good for.
func (o Operator) awaitFounding(ctx context.Context) (*admin.Status, error) {
	status, err := o.followFounding(ctx, foundingTimeout)
	if err != nil {
		if status != nil {
			o.print().outages(status)
		}
		return nil, fmt.Errorf("the cluster exists, so do not create it again, but: %w", err)
	}
	// Peers may still be catching up, so this says only what will last.
	if s := status.Survives; s != nil && s.Zones > 1 && len(s.Crowded) > 0 {
		o.say("WARNING: the cluster does not survive the loss of a zone. %s", crowding(status))
	}
	o.print().warnOfMajority(status.PeersIn)
	o.say("After a power cut, an ensemble %s.%s", resuming(status), otherChoice(status))
	return status, nil
}

// followFounding takes as long as the founding does, unless that stands still for giveUp. Only a new best counts
// as progress, so ensembles that come and go cannot keep it waiting for ever.
func (o Operator) followFounding(ctx context.Context, giveUp time.Duration) (*admin.Status, error) {
	best, gained := 0, time.Now()
	for {
		status, err := o.await(ctx, StatusOptions{Wait: giveUp / 20, orClosed: true, whole: true})
		if steps := foundingSteps(status); steps > best {
			best, gained = steps, time.Now()
		}
		if err == nil || rpc.Refused(err) || ctx.Err() != nil || time.Since(gained) > giveUp {
			return status, err
		}
	}
}

// foundingSteps counts one for each ensemble that has a leader, and one more if it is known to have all its peers.
func foundingSteps(s *admin.Status) int {
	if s == nil {
		return 0
	}
	led := s.Ensembles.Serving
	for _, outage := range s.Unavailable {
		if isClosed(outage) {
			led += len(outage.Ensembles)
		}
	}
	if s.Survives == nil {
		return led
	}
	return 2*led - s.Survives.Short
}

// Rebalance plans the moves that even out the cluster and, unless it is a dry run, starts them.
func (o Operator) Rebalance(ctx context.Context, maxMoves int, dryRun, follow bool) error {
	var away []string
	if follow && !dryRun {
		away = o.silentNodes(ctx)
	}
	plan, err := o.do(ctx, admin.Command{Verb: admin.Rebalance, Count: maxMoves, DryRun: dryRun})
	if err != nil {
		return err
	}
	if plan.Done && plan.Handovers == 0 && !slices.ContainsFunc(plan.Nodes, spared) {
		if err := heldBack(plan); err != nil {
			return err
		}
		o.say("The cluster is already even.")
		return nil
	}
	o.print().plan(plan)
	o.print().mentionSpared(plan)
	switch {
	case dryRun:
		o.say("This was a dry run: nothing has changed.")
	case !follow:
		o.say("Started. To follow it: tutti rebalance --wait")
	default:
		return o.followRebalance(ctx, plan, away)
	}
	return nil
}

// CancelMoves abandons a rebalance.
func (o Operator) CancelMoves(ctx context.Context, follow bool) error {
	plan, err := o.do(ctx, admin.Command{Verb: admin.CancelMoves})
	if err != nil {
		return err
	}
	o.say("Cancelled. Finished moves stay; those that a drain or a lost node needs go on.")
	if !follow {
		return nil
	}
	return o.finish(ctx, plan)
}

func (o Operator) finish(ctx context.Context, plan *admin.Plan) error {
	plan, err := o.follow(ctx, plan, "moves", 0, movesLeft)
	if err == nil {
		_, err = o.followHandovers(ctx, plan)
	}
	if err == nil {
		o.say("Done.")
	}
	return err
}

func movesLeft(p *admin.Plan) (int, error) {
	if p.Done {
		return 0, nil
	}
	return max(p.Moves, 1), nil
}

// followHandovers gives up when they stop, since a preferred leader may be down.
func (o Operator) followHandovers(ctx context.Context, plan *admin.Plan) (*admin.Plan, error) {
	left := func(p *admin.Plan) (int, error) { return p.Handovers, nil }
	// A node that returns during the first wait is not handed its leaderships at once.
	wasAside := plan.Handovers > 0 && o.mentionNodesSetAside(ctx)
	plan, err := o.follow(ctx, plan, "handovers", 10*time.Second, left)
	if err == nil && plan.Handovers > 0 && (wasAside || o.mentionNodesSetAside(ctx)) {
		plan, err = o.follow(ctx, plan, "handovers", probationTimeout, left)
	}
	if err == nil && plan.Handovers > 0 {
		o.say("%s will follow when the new leaders are up and caught up.", count(plan.Handovers, "handover"))
	}
	return plan, err
}

// mentionNodesSetAside names them, and reports whether there are any.
func (o Operator) mentionNodesSetAside(ctx context.Context) (found bool) {
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		return false
	}
	for _, n := range status.Nodes {
		if n.SetAside {
			o.say("%s is set aside, and leads nothing until it has been well for a while; tutti status says why.", n.Name)
			found = true
		}
	}
	return found
}

// Drain returns when a node holds nothing.
func (o Operator) Drain(ctx context.Context, node string) error {
	if err := o.empty(ctx, admin.Command{Verb: admin.Drain, Node: node}, node); err != nil {
		return err
	}
	o.say("%s is drained. Keep it running, since its clock still counts. To take it out for good: tutti remove %[1]s. To use it again: tutti drain --undo %[1]s", node)
	return nil
}

// Remove returns when some nodes are out of the cluster.
func (o Operator) Remove(ctx context.Context, nodes []string) error {
	if err := o.empty(ctx, admin.Command{Verb: admin.Remove, Nodes: nodes}, nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		o.say("%s is removed. Its process stops by itself, and its data directory can be deleted.", node)
	}
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		o.say("`tutti status` shows the cluster's address, which may have changed.")
		return nil
	}
	o.say("Running gateways and Go clients follow the cluster by themselves. Put its present address in their settings, for their next start.")
	o.print().address(status.Address)
	return nil
}

// empty gives a command that takes the peers off some nodes, and follows it.
func (o Operator) empty(ctx context.Context, c admin.Command, nodes ...string) error {
	plan, err := o.do(ctx, c)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(plan.Nodes, func(l admin.Load) bool { return slices.Contains(nodes, l.Name) && l.PlannedPeers > 0 }) {
		if status, err := o.Client.Status(ctx, false); err == nil {
			o.print().mentionZones(status)
		}
	}
	_, err = o.follow(ctx, plan, "peers moved off "+strings.Join(nodes, ", "), 0, departure{c.Verb, nodes}.remaining)
	return err
}

// departure follows a drain or a removal, which has ended when one plan shows that for all of the names. A name may stand
// for several nodes meanwhile, because a machine that is wiped comes back as a new node while its lost former self still has peers.
type departure struct {
	verb  admin.Verb
	names []string
}

func (d departure) remaining(p *admin.Plan) (left int, err error) {
	for _, load := range p.Nodes {
		switch {
		case !slices.Contains(d.names, load.Name):
		case load.State == meta.Active.String():
			return 0, fmt.Errorf("%s is active again, so keep its data directory: the %s has been called off, or a new node has joined under that name", load.Name, d.verb)
		case load.InRoot || d.verb == admin.Remove:
			left += max(load.Peers, 1)
		default:
			left += load.Peers
		}
	}
	return left, nil
}

// Undrain lets a node be given peers again.
func (o Operator) Undrain(ctx context.Context, node string) error {
	_, err := o.do(ctx, admin.Command{Verb: admin.Undrain, Node: node})
	if err == nil {
		o.say("%s is active. To give it peers: tutti rebalance", node)
	}
	return err
}

// Prefer gathers leaders on a node.
func (o Operator) Prefer(ctx context.Context, node string, leaders int) error {
	plan, err := o.do(ctx, admin.Command{Verb: admin.Prefer, Node: node, Count: leaders})
	if err == nil {
		plan, err = o.followHandovers(ctx, plan)
	}
	if err == nil && plan.Load(node) != nil {
		o.say("%s leads %s. To even them out again: tutti rebalance", node, count(plan.Load(node).Leaders, "ensemble"))
	}
	return err
}

// SetHealAfter sets how long a node may be down before its peers are replaced.
func (o Operator) SetHealAfter(ctx context.Context, d time.Duration) error {
	_, err := o.do(ctx, admin.Command{Verb: admin.SetHealAfter, HealAfter: d})
	if err == nil {
		o.say("Healing: %s.", healing(d.String()))
	}
	return err
}

// MarkLost goes on without the named nodes, and says whether that was enough. Sure says that the
// operator has seen to it that their machines are off.
func (o Operator) MarkLost(ctx context.Context, nodes []string, sure bool) error {
	marking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := o.Client.MarkLost(marking, nodes, sure); err != nil {
		return err
	}
	for _, node := range nodes {
		o.say("%s is lost. Its data directory must not be used again.", node)
	}
	o.reportRecovery(ctx)
	return nil
}

func (o Operator) reportRecovery(ctx context.Context) {
	if status, err := o.await(ctx, StatusOptions{Wait: recoveryTimeout}); err == nil {
		o.say("Every ensemble is serving.")
		o.print().mentionZones(status)
	} else if status != nil {
		o.print().outages(status)
	}
}

// undividedStatus fails if some node runs out of sight of the others, where it may be serving what
// they take for lost. It waits a little, because a node that has just died is heard for a lease more.
func (o Operator) undividedStatus(ctx context.Context) (*admin.Status, error) {
	for deadline := time.Now().Add(lastHeartbeats); ; {
		status, err := o.Client.Status(ctx, true)
		if err != nil {
			return nil, err
		}
		cut := slices.IndexFunc(status.Nodes, func(n *admin.NodeStatus) bool { return n.CutOff })
		if cut < 0 || status.Available {
			return status, nil
		}
		if time.Now().After(deadline) || !wait.For(ctx, pollEvery) {
			return nil, fmt.Errorf("nothing has changed, because %s is running but cut off from other nodes, and giving up data now could sell seats twice: mend the network first", status.Nodes[cut].Name)
		}
	}
}
