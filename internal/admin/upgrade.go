package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

const peerReserveStampPath = "/member/v2/reserve-stamp"

// Stage is how far an upgrade of the cluster's version has got.
type Stage string

// The stages, in order. Nodes can go back to their earlier release during the first two.
const (
	// Rolling means that only some nodes know the target.
	Rolling Stage = "rolling"
	// Rolled means that all do.
	Rolled Stage = "rolled"
	// Finalizing means that the root requires it, and waits for the nodes' stamps.
	Finalizing Stage = "finalizing"
	// Finalized means that the cluster has the newest version that any node knows.
	Finalized Stage = "finalized"
)

// Upgrade says where a cluster is between two releases.
type Upgrade struct {
	Stage   Stage          `json:"stage"`
	Version compat.Version `json:"cluster_version"`
	Target  compat.Version `json:"target_version"`
	// WaitingFor names the nodes that do not know the target or, while it is being finalized, lack its stamp.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Releases lists those of the nodes that are up. Two may well know the same versions.
	Releases []string `json:"releases"`
}

// Unfinished reports whether an operator has something left to do.
func (u Upgrade) Unfinished() bool { return u.Version < u.Target || len(u.Releases) > 1 }

func upgradeOf(state *meta.State, nodes map[quorum.NodeID]*NodeStatus) Upgrade {
	c, members := state.Cluster, root.Upgradable(state)
	u, required := Upgrade{Stage: Finalized, Version: c.Version, Target: c.Required}, c.Required
	for _, m := range members {
		n := nodes[m.ID]
		// The answering node may be the last to hear, and must not offer a way back that another's stamp has closed.
		u.Target, required = max(u.Target, n.ClusterVersions.Newest), max(required, n.ClusterVersions.Stamp)
		if n.Up && !slices.Contains(u.Releases, n.Version) {
			u.Releases = append(u.Releases, n.Version)
		}
	}
	if required > u.Version {
		u.Stage, u.Target = Finalizing, required
	} else if u.Target > u.Version {
		u.Stage = Rolled
	}
	for _, m := range members {
		if has := nodes[m.ID].ClusterVersions; has.Newest < u.Target || u.Stage == Finalizing && has.Stamp < u.Target {
			u.WaitingFor = append(u.WaitingFor, m.Name)
		}
	}
	if u.Stage == Rolled && len(u.WaitingFor) > 0 {
		u.Stage = Rolling
	}
	slices.Sort(u.Releases)
	slices.Sort(u.WaitingFor)
	return u
}

// mayFinalize comes before the root is asked to finalize a version. The root takes a while to count a node as down, and
// never does if that has no peers.
func (s *Server) mayFinalize(ctx context.Context, v compat.Version) error {
	// Otherwise a copy of a command that has taken effect could be told that nothing has changed.
	state, err := s.askRoot(ctx, rootRequest{Command: Command{Verb: catchUp}})
	if err != nil || v <= state.Cluster.Required {
		return err
	}
	members := root.Upgradable(state)
	reports := s.gather(ctx, members)
	for _, n := range members {
		if err := confirmRecord(n, reports[n.ID]); err != nil {
			return err
		}
	}
	return cmp.Or(s.pins.checkFollowers(v), s.reserveStamps(ctx, members, v))
}

// finalizing has the version that is about to be finalized.
type finalizing struct{ Version compat.Version }

// prepareToFinalize is another member's part in reserveStamps.
func (s *Server) prepareToFinalize(_ context.Context, f finalizing) (done struct{}, err error) {
	return done, cmp.Or(s.pins.checkFollowers(f.Version), s.cfg.ReserveStamp())
}

// reserveStamps finds a disk that is full or stalled while there is still a way back. It also asks every
// member about backups that follow, since a node that has just restarted knows of none.
func (s *Server) reserveStamps(ctx context.Context, members []*meta.Node, v compat.Version) error {
	var first sync.Once
	var refusal error
	s.askOthers(members, func(n *meta.Node, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, 2*timeout)
		defer cancel()
		if err := s.peers().Call(ctx, n.PeerAddr, peerReserveStampPath, finalizing{v}, nil); rpc.Refused(err) {
			first.Do(func() { refusal = err })
		} else if err != nil {
			first.Do(func() { refusal = refuseDisk(n, err) })
		}
	})
	if err := s.cfg.ReserveStamp(); err != nil {
		return refuseDisk(s.cfg.Self, err)
	}
	return refusal
}

func refuseDisk(n *meta.Node, cause error) error {
	return rpc.Refuse("nothing has changed, because node %s could not write to its data directory; check that its disk works and has room: %v", n.Name, cause)
}

// checkFollowers refuses a version that would end a backup that follows. Every node keeps the last cut of each.
func (p *pins) checkFollowers(v compat.Version) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.cuts {
		if c.Series != 0 && c.Knows < v {
			return rpc.Refuse("nothing has changed, because the `tutti backup --follow` at %s does not know cluster version %d, and would stop: "+
				"restart it with the new release, wait %v, and run this again", c.Caller, v, pinLife)
		}
	}
	return nil
}

func confirmRecord(n *meta.Node, r *report) error {
	switch {
	case r == nil && n.State == meta.Lost:
		// Advice to remove it would hit its replacement, which has the same name.
		return fmt.Errorf("the root has not yet found that the lost node %s is down", n.Name)
	case r == nil:
		return asRefusal(root.SilentInUpgrade(n.Name))
	case n.Down || r.Versions.Range != n.Versions.Range:
		return fmt.Errorf("nothing has changed, because the root has not yet heard that node %s is up, and with which release", n.Name)
	}
	return nil
}
