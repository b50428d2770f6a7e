package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
	"github.com/brightgate/tutti/internal/root"
	"github.com/brightgate/tutti/internal/rpc"
	"github.com/brightgate/tutti/internal/wait"
)

// lostRequest names a node whose disk is gone for good.
type lostRequest struct {
	Node string `json:"node"`
}

func (s *Server) markLost(ctx context.Context, req lostRequest) (struct{}, error) {
	n := s.node.Load()
	state := n.Meta()
	owner := Owner(state, req.Node)
	if owner == nil {
		// A name that is already lost or removed is as good as done.
		if slices.ContainsFunc(state.Nodes(), func(n *meta.Node) bool { return n.Name == req.Node }) {
			return struct{}{}, nil
		}
		return struct{}{}, rpc.Refuse("%s: %v", req.Node, root.ErrNoSuchNode)
	}
	if s.ask(ctx, owner, reportTimeout) != nil {
		return struct{}{}, rpc.Refuse("node %s is running, so it is not lost; to take it out of the cluster: tutti remove %[1]s", owner.Name)
	}
	s.cfg.Log.Warn("an operator has declared a node lost", "name", owner.Name, "id", owner.ID)
	return struct{}{}, n.MarkLost(ctx, owner.ID)
}

// awaitLostRecorded returns when the root has recorded every loss that any node knows of, as those
// are the losses that the operator was shown.
func (s *Server) awaitLostRecorded(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	n := s.node.Load()
	lost := assess(n.Meta(), s.gather(ctx, n.Meta().Nodes())).lost
	unrecorded := func(record *meta.Node) bool { return lost[record.ID] && record.State < meta.Lost }
	for slices.ContainsFunc(n.Meta().Nodes(), unrecorded) {
		if !wait.For(ctx, 50*time.Millisecond) {
			return errors.New("the root has not yet recorded every lost node")
		}
	}
	return nil
}

// refoundRoot founds the root again if it has lost most of its disks, and otherwise does nothing.
// Two refoundings would be two roots. So every node that is not lost must answer, and each
// passes the request to the same one of them.
func (s *Server) refoundRoot(ctx context.Context, _ struct{}) (done struct{}, err error) {
	s.refounding.Lock()
	defer s.refounding.Unlock()
	n := s.node.Load()
	reports := s.gather(ctx, n.Meta().Nodes())
	members, err := assess(n.Meta(), reports).refounders()
	switch {
	case len(members) == 0:
		return done, err
	case members[0] != n.Self():
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		return done, s.peers().Call(ctx, n.Meta().Node(members[0]).PeerAddr, peerRefoundPath, done, nil)
	}
	// The survivors count their clocks afresh after each loss, which takes a moment.
	if _, err := n.UnixSecond(); err != nil {
		return done, err
	}
	s.cfg.Log.Warn("founding the root again, at an operator's command", "members", names(n.Meta(), members))
	return done, n.RefoundRoot(ctx, members)
}

// refounders returns the peers of the new root, ordered by id, if there must be one: the old
// root's survivors or, if it has none, the first node that is left.
func (a *assessment) refounders() (quorum.List, error) {
	e := a.state.Ensemble(quorum.Root)
	if reason, _ := a.diagnose(e); reason != DataLost || a.RootLeader != "" {
		return nil, nil
	}
	var left quorum.List
	for _, n := range a.state.Nodes() {
		switch r := a.reports[n.ID]; {
		case a.lost[n.ID] && r != nil:
			return nil, rpc.Refuse("node %s is lost, but it is running: stop it first", n.Name)
		case a.lost[n.ID]:
		case r == nil:
			return nil, rpc.Refuse("node %s does not answer, and may know of views that no other does: start it, or run `tutti recover --lost %[1]s`", n.Name)
		case r.Revision != a.state.Revision:
			return nil, fmt.Errorf("gossip has not yet settled between this node and %s", n.Name)
		case !a.knowsEveryLoss(r):
			// As the root's leader it might grow the root onto a lost node, which cannot be undone.
			return nil, fmt.Errorf("node %s has not yet heard of every lost node", n.Name)
		default:
			left = append(left, n.ID)
		}
	}
	if survivors := only(left, e.View.Has); len(survivors) > 0 {
		return survivors[:min(len(survivors), a.Peers)], nil
	}
	return left[:1], nil
}

// knowsEveryLoss reports whether a node has heard of the losses that the root has not recorded.
func (a *assessment) knowsEveryLoss(r *report) bool {
	return !slices.ContainsFunc(a.state.Nodes(), func(n *meta.Node) bool {
		return a.lost[n.ID] && n.State < meta.Lost && !r.Lost.Has(n.ID)
	})
}
