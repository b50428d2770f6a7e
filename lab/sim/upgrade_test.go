package sim

import (
	"slices"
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
	tell(t, calm(5, 5), func(s *story) {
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

// Gossip never tells the survivor, but it takes writes from a node that has its stamp.
func TestARootThatIsFoundedAgainKeepsAVersionThatOnlyAStampShows(t *testing.T) {
	t.Parallel()
	tell(t, calm(4, 3), func(s *story) {
		s.rollForward(s.nodes...)
		survivor := s.anyNode(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
		doomed := s.nodesWhere(func(n *node) bool { return n != survivor })
		s.drop(all(news, to(survivor)))
		s.order(root.Finalize(nextVersion))
		s.await("the others have their stamps", func() bool {
			return !slices.ContainsFunc(doomed, func(n *node) bool { return n.disk.stamp < nextVersion })
		})
		s.never(20, "the new formats are used before every node has its stamp", func() bool { return doomed[0].formats() == nextVersion })
		doomed[0].restartOn(nextRelease)
		s.await("a frame has brought the stamp", func() bool { return survivor.disk.stamp == nextVersion })

		s.giveUpOn(doomed...)
		for _, n := range doomed {
			survivor.step(func() { survivor.core.MarkLost(n.id, func() {}) })
		}
		// The checkers would hold the new root to all that the old one decided.
		s.latest, s.wishes = survivor.meta, map[string]*wishes{}
		s.require(s.latest.Cluster.Required < nextVersion, "the survivor has heard after all")
		survivor.step(func() { _ = survivor.core.RefoundRoot(ids(survivor), func() {}) })
		s.await("the new root has the version", func() bool { return survivor.meta.Cluster.Version == nextVersion })
	})
}
