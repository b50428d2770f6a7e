package sim

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func TestUpgradeSeeds(t *testing.T) {
	t.Parallel()
	playSeeds(t, RunUpgrades, "TraceUpgrades", 200, []string{"upgrade finalized", "refound root", "frame brings a stamp",
		"old release refuses its disk", "old release refuses a frame", "old release refuses the metadata"})
}

func TestTraceUpgrades(t *testing.T) { replay(t, RunUpgrades) }

func upgrading(p params) params {
	p.upgrading = true
	return p
}

func (s *story) rollForward(nodes ...*node) {
	for _, n := range nodes {
		s.settle()
		n.restartOn(nextRelease)
	}
	s.settle()
}

func (s *story) refused(cmd root.Command, phrase string) {
	answered := false
	s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
	s.leader(quorum.Root).submit(cmd, func(err error) {
		answered = true
		s.require(err != nil && strings.Contains(err.Error(), phrase), "want a refusal that says %q, got: %v", phrase, err)
	})
	s.await("the root has refused", func() bool { return answered })
}

func (s *story) followerOfTheRoot() *node {
	return s.anyNode(func(n *node) bool { return !n.serves(quorum.Root) })
}

func TestTheRootFinalizesOnlyAmongNodesThatRunTheNewRelease(t *testing.T) {
	t.Parallel()
	tell(t, upgrading(calm(5, 5)), func(s *story) {
		s.rollForward(s.nodes...)
		finalize, n := root.Finalize(nextVersion), s.followerOfTheRoot()
		n.restartOn(oldRelease)
		s.await("the node that has gone back is ready", n.core.Confirmed)
		s.require(s.latest.Node(n.id).Versions.Range == oldRelease, "a node is ready on a release that the root does not know of")
		s.refused(finalize, "the release of node "+n.name)

		s.rollForward(n)
		n.crash()
		s.await("it is recorded as down", func() bool { return s.latest.Node(n.id).Down })
		s.refused(finalize, n.name+" does not answer")

		n.boot()
		s.settle()
		n = s.followerOfTheRoot()
		n.crash() // It goes back just as the root decides.
		s.order(finalize)
		n.restartOn(oldRelease)
		s.await("it has stopped", func() bool {
			s.require(!n.up() || !n.core.Confirmed(), "a node is ready on a release that is too old")
			return !n.up()
		})
		s.refused(root.Join(*s.newNode("late").record()), "no way back")
		s.await("the upgrade has ended", func() bool { return s.latest.Cluster.Version == nextVersion })
		s.recoverAndAudit()
	})
}

// The survivor is back on an old disk, and gets frames but no gossip.
func TestARootThatIsFoundedAgainKeepsAVersionThatOnlyAStampShows(t *testing.T) {
	t.Parallel()
	tell(t, upgrading(calm(4, 3)), func(s *story) {
		s.rollForward(s.nodes...)
		survivor := s.anyNode(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
		doomed := s.nodesWhere(func(n *node) bool { return n != survivor })
		restore := s.backup(survivor)
		s.order(root.Finalize(nextVersion))
		s.await("the new formats are in use", func() bool { return survivor.formats() == nextVersion })
		s.drop(all(news, to(survivor)))
		restore()
		s.await("a frame has brought the stamp", func() bool { return survivor.disk.stamp == nextVersion })

		s.giveUpOn(doomed...)
		saved := 0
		for _, n := range doomed {
			survivor.step(func() { survivor.core.MarkLost(n.id, func() { saved++ }) })
		}
		s.await("the losses are on its disk", func() bool { return saved == len(doomed) })
		s.await("its disk may hold the new formats", func() bool {
			return survivor.disk.synced[len(survivor.disk.synced)-1].formats == nextVersion
		})
		survivor.restartOn(nextRelease)
		s.require(survivor.gate.InUse() == nextVersion, "a node has forgotten which formats its disk may hold")
		// The checkers would hold the new root to all that the old one decided.
		s.latest, s.wishes = survivor.meta, map[string]*wishes{}
		s.require(s.latest.Cluster.Required < nextVersion, "the survivor has heard after all")
		survivor.step(func() { _ = survivor.core.RefoundRoot(root.Refounding{Members: ids(survivor)}, func() {}) })
		s.await("the new root has the version", func() bool { return survivor.meta.Cluster.Version == nextVersion })
	})
}
