package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// refoundRequest is the operator's part of a root.Refounding.
type refoundRequest struct {
	KeepPasswords bool `json:"keep_passwords,omitzero"`
}

// refoundRoot founds the root again if it has lost most of its disks, and otherwise does nothing.
// Two refoundings would be two roots. So every node that is not lost must answer, and each
// passes the request to the same one of them.
func (s *Server) refoundRoot(ctx context.Context, req refoundRequest) (done struct{}, err error) {
	if err := s.confirmCaller(ctx); err != nil {
		return done, err
	}
	s.refounding.Lock()
	defer s.refounding.Unlock()
	n := s.node.Load()
	reports := s.gather(ctx, n.Meta().Nodes())
	a := assess(n.Meta(), reports)
	members, err := a.refounders()
	switch {
	case len(members) == 0:
		return done, err
	case members[0] != n.Self():
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		return done, passOn(ctx, s.peers(), n.Meta().Node(members[0]).PeerAddr, peerRefoundPath, req, nil)
	}
	if err := checkDeadline(ctx); err != nil {
		return done, err
	}
	s.cfg.Log.Warn("founding the root again, at an operator's command", "members", names(n.Meta(), members))
	return done, n.RefoundRoot(ctx, root.Refounding{Members: members, Held: heldIn(reports), KeepPasswords: req.KeepPasswords})
}

// heldIn returns the views that peers hold, and their nodes' metadata does not.
func heldIn(reports map[quorum.NodeID]*report) root.Held {
	held := root.Held{}
	for _, r := range reports {
		addViews(held, r.Ahead)
	}
	return held
}

func addViews(held root.Held, records [][]byte) {
	for _, encoded := range records {
		r := codec.NewReader(encoded)
		if e, ok := meta.ReadRecord(&r).(*meta.Ensemble); ok && r.Finish() == nil {
			held.Add(e)
		}
	}
}

// survivors returns the nodes that have answered, ordered by id. It fails unless all others are lost, and each of these
// has reached a revision and knows no more than this one. A lost node that runs is among them, since it may have the last copy of a write.
func (a *assessment) survivors(least meta.Revision) (left quorum.List, err error) {
	for _, n := range a.state.Nodes() {
		switch r := a.reports[n.ID]; {
		case a.cutOff(n.ID):
			return nil, fmt.Errorf("node %s is running, but cut off from this one: mend the network first", n.Name)
		case a.lost[n.ID] && r == nil:
		case r == nil:
			err = fmt.Errorf("node %s does not answer, and may hold views or writes that no other does: start it, or mend the network. "+
				"Only if its machine is off and its disk is gone for good: tutti recover --lost %[1]s", n.Name)
			if a.state.AwaitsCensus() {
				// The new root admits the nodes that have been waiting to join, and they answer only once they have started.
				return nil, err
			}
			return nil, asRefusal(err)
		case r.Revision < least || r.Revision > a.state.Revision:
			return nil, fmt.Errorf("gossip has not yet settled between this node and %s", n.Name)
		case !a.knowsEveryLoss(r):
			// As the root's leader it might grow the root onto a lost node, which cannot be undone.
			return nil, fmt.Errorf("node %s has not yet heard of every lost node", n.Name)
		default:
			left = append(left, n.ID)
		}
	}
	return left, nil
}

// refounders returns the peers of the new root, ordered by id, if there must be one: the old
// root's survivors or, if it has none, the first node that is left.
func (a *assessment) refounders() (quorum.List, error) {
	if !a.rootIsLost() {
		return nil, nil
	}
	left, err := a.survivors(a.state.Revision)
	if err != nil {
		return nil, err
	}
	if sound := only(left, func(id quorum.NodeID) bool { return !a.lost[id] }); len(sound) > 0 {
		left = sound
	}
	if peers := only(left, a.state.Ensemble(quorum.Root).View.Has); len(peers) > 0 {
		return peers[:min(len(peers), a.Peers)], nil
	}
	return left[:1], nil
}

// knowsEveryLoss reports whether a node has heard of the losses that the root has not recorded.
func (a *assessment) knowsEveryLoss(r *report) bool {
	return !slices.ContainsFunc(a.state.Nodes(), func(n *meta.Node) bool {
		return a.lost[n.ID] && n.State < meta.Lost && !r.Lost.Has(n.ID)
	})
}

// census is a root.Census on its way to the root's leader.
type census struct {
	Era       quorum.Era
	Survivors quorum.List
	// Ahead is as in a report.
	Ahead [][]byte
}

func (c census) forRoot(oldDisks quorum.List) root.Census {
	held := root.Held{}
	addViews(held, c.Ahead)
	return root.Census{Era: c.Era, Survivors: c.Survivors, Held: held, OldDisks: oldDisks}
}

// takeCensus returns an empty one unless the root awaits it.
func (s *Server) takeCensus(ctx context.Context) (c census, err error) {
	n := s.node.Load()
	if !n.Meta().AwaitsCensus() {
		return c, nil
	}
	// The first round shows that every node is in the era. Only what they say after that is final.
	var a *assessment
	for range 2 {
		reports := s.gather(ctx, n.Meta().Nodes())
		a = assess(n.Meta(), reports)
		if c.Survivors, err = a.survivors(meta.FirstRevision(a.state.Era())); err != nil {
			return c, err
		}
	}
	c.Era = a.state.Era()
	for id, v := range heldIn(a.reports) {
		c.Ahead = append(c.Ahead, meta.AppendRecord(nil, &meta.Ensemble{ID: id, View: v}, 0))
	}
	return c, nil
}

// latest returns the record by which an ensemble is to be judged, or nil. While the old root's decisions may be lost, it is
// the one that a census would find. The root must be judged first.
func (a *assessment) latest(id quorum.EnsembleID) *meta.Ensemble {
	if id == quorum.Root && (a.state.AwaitsCensus() || a.rootIsLost()) {
		a.held = heldIn(a.reports)
	}
	if a.held == nil {
		return a.state.Ensemble(id)
	}
	return a.held.Record(a.state, id)
}

// rootIsLost reports whether the root must be founded again.
func (a *assessment) rootIsLost() bool {
	e := heldIn(a.reports).Record(a.state, quorum.Root)
	if era := e.View.Version.Era(); era > a.state.Era() {
		// Its peers can do nothing unless the records of their era have survived too.
		return !slices.ContainsFunc(slices.Collect(maps.Values(a.reports)), func(r *report) bool { return r.Revision >= meta.FirstRevision(era) })
	}
	_, led := a.leads[quorum.Root]
	reason, _ := a.diagnose(e)
	return !led && reason == DataLost
}

// inDoubt reports whether the loss of the root leaves an ensemble to be given up, and names the nodes that are gone. That holds of the
// root itself until the recovery is finished.
func (a *assessment) inDoubt(e *meta.Ensemble) (gone quorum.List, doubted bool) {
	if a.held == nil {
		return nil, false
	}
	survives := func(m quorum.NodeID) bool {
		if r := a.reports[m]; r != nil {
			return !r.OldDisk
		}
		return !a.lost[m] && a.state.Node(m) != nil
	}
	members := e.View.Members()
	if e.ID == quorum.Root || e.View.Founding() {
		members = nil
		for _, n := range a.state.Nodes() {
			if n.State != meta.Removed {
				members = append(members, n.ID)
			}
		}
	}
	return members.Without(only(members, survives)...), e.ID == quorum.Root || root.InDoubt(e.View, survives)
}
