package server

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// newGate ties a node to its directory's stamp. The caller holds mu, or is still alone.
func (s *server) newGate() *compat.Gate {
	return compat.NewGate(compat.Release, s.dir.stamp(), func(stamp compat.Version) error {
		// The node runs a little before start has checked that the store is its own, and has let go of the directory.
		if s.member.Load() == nil {
			return errors.New("the node is still starting")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		err := s.dir.saveStamp(stamp)
		if err == nil {
			s.Log.Info("earlier releases can no longer use this data directory", "cluster_version", stamp)
		}
		return err
	})
}

func (s *server) reserveStamp() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return errStopping // The directory may be another process's by now.
	}
	return s.dir.draft(s.dir.identity)
}

// stampNewDirectory comes before the store gets a cluster's metadata. It may lower a stamp that an interrupted attempt
// at another cluster has left, since the store is empty. The caller holds mu.
func (s *server) stampNewDirectory(required compat.Version) error {
	if err := compat.Release.Check(required); err != nil {
		s.fail(s.explain(err))
		return err
	}
	return s.dir.saveStamp(required)
}

func (g greeting) isOfUnversionedCluster() bool { return g.Cluster != 0 && g.Node.Versions.Newest == 0 }

// checkEarlierReleaseHasStopped comes before the conversion of a directory from before there were cluster versions.
// A node that was upgraded alone could neither talk to the others nor go back. This is no Refusal, since starting
// again cures it once they have stopped.
func (s *server) checkEarlierReleaseHasStopped(state *meta.State) error {
	var asking errgroup.Group
	for _, n := range s.successors(state) {
		asking.Go(func() error {
			g, err := s.hello(s.ctx, address.Of(n), hello{})
			if err != nil || g.Cluster != state.Cluster.ID || !g.isOfUnversionedCluster() {
				return s.ctx.Err()
			}
			return fmt.Errorf("node %s still runs release 0.2 or earlier, which cannot talk to this one, so data directory %s has not been changed. "+
				"Go back to that release here, or stop every node before you start any with this one", n.Name, s.Data)
		})
	}
	return asking.Wait()
}
