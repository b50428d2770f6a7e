package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// gossipTimeout is how long a node waits for metadata that the others' reports show it to lack.
const gossipTimeout = time.Second

var (
	errBehind    = errors.New("the node that answered has older metadata than others")
	errUnvouched = errors.New("the node that answered may have old metadata, since neither the root nor enough peers of every ensemble have answered it")
)

// current is an assessment whose reports show that its metadata is not old. Only such metadata can say what a node
// does not hold: a node that was once confirmed may since have missed any number of moves. So whatever gives leave to
// stop, empty or give up a node is a method of this type, and only assessment.current makes one.
// See journal/current-evidence.md.
type current struct{ *assessment }

// current returns errBehind if a report shows later metadata, and errUnvouched if those who would know are silent.
func (a *assessment) current() (current, error) {
	if isBehind(a.state, a.reports) {
		return current{}, errBehind
	}
	if a.rootHasAnswered() {
		return current{a}, nil
	}
	for e := range a.state.Ensembles() {
		if !a.witnessed(e) {
			return current{}, errUnvouched
		}
	}
	return current{a}, nil
}

func (a *assessment) rootHasAnswered() bool {
	l, led := a.leads[quorum.Root]
	return led && a.reports[l.node].Confirmed
}

// witnessed reports whether the peers that have answered must, between them, have seen every write of an ensemble
// and every change of its view. That is just what an election asks of them.
func (a *assessment) witnessed(e *meta.Ensemble) bool {
	votes := a.votes(e)
	if e.View.Founding() && a.rootHasAnswered() {
		votes.Proven = votes.Given // It has yet to take a write.
	}
	return e.View.Rule().Elects(votes) && !root.Salvaging(a.state, e)
}

// votes returns what the reports say of an ensemble's peers, as if all that have answered had voted.
func (a *assessment) votes(e *meta.Ensemble) (v quorum.Votes) {
	where := func(test func(*report, unsettled) bool) quorum.Set {
		return e.View.Among(only(e.View.Members(), func(m quorum.NodeID) bool {
			return a.reports[m] != nil && test(a.reports[m], a.unsettled[peer{e.ID, m}])
		}))

	}
	v.Given = where(func(*report, unsettled) bool { return true })
	// A node that has restarted with older metadata may have no such peer, and so nothing to report of it.
	v.Proven = where(func(r *report, u unsettled) bool {
		return !u.Unproven && !u.Empty && (r.Confirmed || r.Revision >= e.Revision)
	})
	v.Marked = where(func(_ *report, u unsettled) bool { return !u.Empty })
	v.Old = where(func(r *report, u unsettled) bool { return r.OldDisk && !u.Renewed }) &^ v.Proven
	v.Lost = e.View.Among(only(e.View.Members(), func(m quorum.NodeID) bool { return a.lost[m] }))
	return v
}

// isBehind reports whether any node has a later revision than state, or any peer a later view.
func isBehind(state *meta.State, reports map[quorum.NodeID]*report) bool {
	later := func(id quorum.EnsembleID, v quorum.Version) bool {
		e := state.Ensemble(id)
		return e == nil || v > e.View.Version
	}
	for _, r := range reports {
		if r.Revision > state.Revision {
			return true
		}
		for _, l := range r.Leads {
			if later(l.ID, l.View) {
				return true
			}
		}
	}
	for id, v := range heldIn(reports) {
		if later(id, v.Version) {
			return true
		}
	}
	return false
}

// awaitGossip gives this node a moment to learn what the others knew when they reported.
func (s *Server) awaitGossip(ctx context.Context, reports map[quorum.NodeID]*report) {
	if reports[s.cfg.Self.ID].DiskStalled {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	for isBehind(s.node.Load().Meta(), reports) && wait.For(ctx, 10*time.Millisecond) {
	}
}

// findDispensable returns the nodes that can be declared lost without giving up data. The others, for all
// that this side can tell, are serving beyond a cut, or hold the last copy of a write.
func (c current) findDispensable() map[quorum.NodeID]bool {
	dispensable := map[quorum.NodeID]bool{}
	for _, n := range c.state.Nodes() {
		dispensable[n.ID] = true
	}
	for e := range c.state.Ensembles() {
		silent := only(e.View.Members(), func(m quorum.NodeID) bool { return c.reports[m] == nil && !c.lost[m] })
		if len(silent) > 0 && !c.witnessed(e) {
			for _, m := range silent {
				delete(dispensable, m)
			}
		}
	}
	return dispensable
}

// MayOust returns nil if a newcomer at another address may take the name of a node, which is then lost.
func (s *Server) MayOust(ctx context.Context, id quorum.NodeID) error {
	c, err := s.assess(s.gather(ctx, s.node.Load().Meta().Nodes())).current()
	if err != nil {
		return fmt.Errorf("%w; if this lasts, see tutti recover --lost %s", err, name(s.node.Load().Meta(), id))
	}
	return c.mayOust(c.state.Node(id))
}

func (c current) mayOust(n *meta.Node) error {
	switch {
	case c.reports[n.ID] != nil || c.cutOff(n.ID):
		return errors.New("it is still running")
	case !c.dispensable[n.ID]:
		return fmt.Errorf("data may depend on it; see tutti recover --lost %s", n.Name)
	case c.RootLeader != "" && !n.Down && HoldsPeers(c.state, n.ID):
		// One without peers is nobody's neighbour, so it is never recorded as down.
		return errors.New("the cluster does not yet count it as down")
	}
	return nil
}
