package server

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/store"
)

// A directory of a release before 0.5 becomes this one's in one step, which is the saving of its stamp. Until then that
// release can still run on it, and afterwards it refuses to. Nothing in the store has to change, since every old form is still read.
//
// Nodes on the two sides of that step exchange nothing. So an old node that is still running is to the others
// what one beyond a cut in the network is, and no promise depends on finding it. See journal/planned-stop.md.

// olderHelloPath is where the releases before 0.5 answer a hello.
const olderHelloPath = "/cluster/v1/hello"

var errOlderRelease = errors.New("it runs a release before 0.5, which cannot talk to this one: upgrade it as CHANGELOG.md says")

// migration returns node.Config.Migrate. The caller holds mu, or is still alone.
func (s *server) migration() func(*meta.State) error {
	if s.dir.Stamp >= compat.Base {
		return nil
	}
	return func(state *meta.State) error {
		if err := s.checkOlderReleaseHasStopped(state); err != nil {
			return err
		}
		// Like a commit, this waits for room.
		for warned := false; ; warned = true {
			err := s.store.WriteBeside(s.shutOutOlderReleases)
			if !errors.Is(err, store.ErrNoRoom) || !wait.For(s.ctx, askUnansweredEvery) {
				return err
			}
			if !warned {
				s.Log.Warn("the disk has no room at all; free some, and the node will go on by itself", "dir", s.Data, "err", err)
			}
		}
	}
}

// permitConversion comes before a store of release 0.1 or 0.2 is converted. Those reserved no room for the confirms of holds.
func (s *server) permitConversion(state *meta.State, memory int64) error {
	if s.MemoryLimit != 0 && core.Overfills(memory, s.MemoryLimit) {
		return fmt.Errorf("the keys take %[1]d MiB in this release, which reserves room for the confirms of holds, and so confirms would be refused. "+
			"Data directory %[2]s has not been upgraded. Start again with --memory-limit %[1]dMiB or more, or run the earlier release, which still can", memory>>20+1, s.Data)
	}
	return s.checkOlderReleaseHasStopped(state)
}

func (s *server) shutOutOlderReleases() error {
	err := s.dir.saveStamp(compat.Base)
	if err == nil {
		s.Log.Info("releases before 0.5 can no longer use this data directory")
	}
	return err
}

// checkOlderReleaseHasStopped spares an operator who upgrades node by node, since each node would be cut off from the
// others with no way back. Its error is no Refusal, because starting again cures it once they have stopped.
func (s *server) checkOlderReleaseHasStopped(state *meta.State) error {
	ctx, cancel := context.WithTimeout(s.ctx, helloTimeout)
	defer cancel()
	var asking errgroup.Group
	for _, n := range s.successors(state) {
		asking.Go(func() error {
			var g struct{ Cluster meta.ClusterID }
			if err := s.caller.Call(ctx, n.PeerAddr, olderHelloPath, struct{}{}, &g); err != nil || g.Cluster != state.Cluster.ID {
				return s.ctx.Err()
			}
			return fmt.Errorf("node %s still runs a release before 0.5, which cannot talk to this one, so data directory %s has not been upgraded. "+
				"Go back to that release here, or stop every node before you start any with this one", n.Name, s.Data)
		})
	}
	return asking.Wait()
}
