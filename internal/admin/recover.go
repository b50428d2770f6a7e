package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// lostRequest names nodes whose disks are gone for good.
type lostRequest struct {
	Nodes []string `json:"nodes"`
	// IDs, unless it is empty, has every holder of those names that the operator has seen. A late copy of the request marks no other.
	IDs []string `json:"ids,omitzero"`
	// Sure says that the operator has made sure of what errUnsure asks.
	Sure bool `json:"sure,omitzero"`
}

func refuseRunning(name string) error {
	return rpc.Refuse("node %s is running, so it is not lost; if other nodes cannot reach it, mend the network; to take it out of the cluster: tutti remove %[1]s", name)
}

// errStillHeard is no refusal, because a node that has just died is heard for a lease more.
func errStillHeard(name string) error {
	return fmt.Errorf("node %s is running, so it is not lost: other nodes still hear it", name)
}

func errUnsure(names []string) error {
	return rpc.Refuse("nothing has changed, because this would give up data that %s may still hold. A node that does not answer may only be paused, "+
		"or be selling seats beyond a firewall or a cut in the network, and going on without it would then sell them twice. First make sure, at the machines "+
		"themselves, that each is switched off and that its disk is gone for good, and that no other disk has gone back to a snapshot. Only then run the command again with --yes", strings.Join(names, ", "))
}

// markLost marks all of the nodes, or none.
func (s *Server) markLost(ctx context.Context, req lostRequest) (done struct{}, err error) {
	if err := s.confirmCaller(ctx); err != nil {
		return done, err
	}
	n := s.node.Load()
	state := n.Meta()
	// The named nodes get longer to answer than a gathering gives one that is recorded as down.
	asked := slices.Clone(state.Nodes())
	for i, record := range asked {
		if slices.Contains(req.Nodes, record.Name) {
			asked[i] = new(*record)
			asked[i].Down = false
		}
	}
	owners, err := s.assess(s.gather(ctx, asked)).judgeLoss(req)
	if err != nil {
		return done, err
	}
	for _, owner := range owners {
		if state.Node(owner.ID) == nil {
			return done, fmt.Errorf("nothing has changed, because node %s has only just joined", owner.Name)
		}
	}
	for _, owner := range owners {
		if err := checkDeadline(ctx); err != nil {
			return done, err
		}
		s.cfg.Log.Warn("an operator has declared a node lost", "name", owner.Name, "id", owner.ID)
		if err := n.MarkLost(ctx, owner.ID); err != nil {
			return done, err
		}
	}
	return done, nil
}

// judgeLoss returns the nodes that are to be marked, or why none may be.
func (a *assessment) judgeLoss(req lostRequest) (owners []*meta.Node, err error) {
	_, outdated := a.current()
	if errors.Is(outdated, errBehind) && a.mayCatchUp() {
		// Even the names may have passed to other nodes. This is no refusal, so the client asks elsewhere.
		return nil, fmt.Errorf("nothing has changed, because %w", outdated)
	}
	var unsure []string
	for _, name := range req.Nodes {
		switch owner := Owner(a.state, name); {
		case !slices.ContainsFunc(a.state.Nodes(), func(n *meta.Node) bool { return n.Name == name }):
			return nil, rpc.Refuse("%s: %v", name, root.ErrNoSuchNode)
		case owner == nil:
			// A name that is already lost or removed is as good as done, unless a new node may have it.
			if outdated != nil {
				unsure = append(unsure, name)
			}
		case a.reports[owner.ID] != nil:
			return nil, refuseRunning(name)
		case a.cutOff(owner.ID):
			return nil, errStillHeard(name)
		case len(req.IDs) > 0 && !slices.Contains(req.IDs, owner.ID.String()):
			return nil, rpc.Refuse("nothing has changed, because another node has taken the name %s; see `tutti status`", name)
		default:
			if owners = append(owners, owner); !a.dispensable[owner.ID] {
				unsure = append(unsure, name)
			}
		}
	}
	if len(unsure) > 0 && !req.Sure {
		return nil, errUnsure(unsure)
	}
	return owners, nil
}

// mayCatchUp reports whether gossip can still bring this node news. It never brings a view that only peers have had from a root that is gone.
func (a *assessment) mayCatchUp() bool {
	for _, r := range a.reports {
		if r.Revision > a.state.Revision {
			return true
		}
	}
	_, led := a.leads[quorum.Root]
	return led && !a.state.AwaitsCensus()
}

// Spared returns the nodes whose data is not to be given up: those that are not lost, or are running.
func (s *Status) Spared() (spared quorum.List) {
	for _, n := range s.Nodes {
		if id, err := strconv.ParseUint(n.ID, 16, 64); err == nil && (n.State != meta.Lost.String() || n.Up || n.CutOff) {
			spared = append(spared, quorum.NodeID(id))
		}
	}
	return spared
}

// awaitLostRecorded returns when the root has recorded every loss that any node knows of, as those
// are the losses that the operator was shown. It returns the assessment that showed them.
func (s *Server) awaitLostRecorded(ctx context.Context) (*assessment, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	n := s.node.Load()
	a := assess(n.Meta(), s.gather(ctx, n.Meta().Nodes()))
	unrecorded := func(record *meta.Node) bool { return a.lost[record.ID] && record.State < meta.Lost }
	for slices.ContainsFunc(n.Meta().Nodes(), unrecorded) {
		if !wait.For(ctx, 50*time.Millisecond) {
			return nil, errors.New("the root has not yet recorded every lost node")
		}
	}
	return a, nil
}

// oldDisks returns the nodes whose disks are known to be old.
func (a *assessment) oldDisks() (old quorum.List) {
	for _, n := range a.state.Nodes() {
		if r := a.reports[n.ID]; r != nil && r.OldDisk {
			old = append(old, n.ID)
		}
	}
	return old
}
