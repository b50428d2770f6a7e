package sim

import (
	"io"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Both simulated releases run today's code, and the old one's gate keeps it from the newest version. A cluster begins on the
// next release unless its run is about upgrades. The checkers follow where the newest formats could have got to:
// a node makes them whenever its gate allows, and passes them on in all that it sends or saves once it has read any.

var (
	nextRelease = compat.Release
	nextVersion = nextRelease.Newest
	oldRelease  = compat.Range{Oldest: nextRelease.Oldest, Newest: nextVersion - 1}
)

// RunUpgrades is Run with an operator who restarts nodes on either release, and keeps trying to finalize.
func RunUpgrades(seed uint64, trace io.Writer) Result {
	w := newSeededWorld(seed, trace)
	w.upgrading = true
	return w.try(func() {
		w.found()
		w.after(w.calmFirst+1, func() {
			w.every(w.storm/time.Duration(2*w.founders), w.changeRelease)
			w.every(w.lease/4, func() { w.command(root.Finalize(nextVersion), func(error) {}) })
		})
		w.suffer()
		w.upgrading = false
		for _, n := range w.nodesWhere((*node).hasOldRelease) {
			n.restartOn(nextRelease)
		}
		w.persist(func() bool { return w.latest.Cluster.Version == nextVersion }, func() { w.command(root.Finalize(nextVersion), func(error) {}) })
		w.recoverAndAudit()
		if w.disaster {
			w.market = nil
			w.loseMajority()
			w.recoverAndAudit()
		}
	})
}

// newNodesRelease returns the release with which a new node comes.
func (w *world) newNodesRelease() compat.Range {
	if w.upgrading {
		return oldRelease
	}
	return nextRelease
}

func (n *node) hasOldRelease() bool { return n.release == oldRelease }

func (w *world) changeRelease() {
	if n := w.anyNode((*node).hasOldRelease); n != nil && w.chance(0.9) {
		n.restartOn(nextRelease)
		return
	}
	n := pick(w.rand, w.nodes...)
	if n.up() && w.chance(0.5) {
		n.restartFromBackup()
	}
	n.restartOn(oldRelease)
}

func (n *node) restartOn(release compat.Range) {
	n.w.say(n, "gets a release that knows %v", release)
	n.crash()
	n.release = release
	n.boot()
}

// refuseToRun is a process that ends because its release is too old. Its operator then installs the next.
func (n *node) refuseToRun(when string) {
	n.w.note(n, "old release refuses "+when)
	n.crash()
	n.release = nextRelease
	n.w.after(n.w.while(), n.boot)
}

// openGate is the start of a process, and returns nil if that is refused.
func (n *node) openGate() *compat.Gate {
	if n.release.Check(n.disk.stamp) != nil {
		n.refuseToRun("its disk")
		return nil
	}
	return compat.NewGate(n.release, n.disk.stamp, func(stamp compat.Version) error {
		n.disk.stamp, n.highestStamp = stamp, stamp
		return nil
	})
}

// formats returns the newest version whose formats may be in what the node sends or saves.
func (n *node) formats() compat.Version { return max(n.hasRead, n.gate.InUse()) }

func (n *node) mayRead(p *packet) bool {
	n.w.require(p.formats <= p.version, "%v sends formats of version %d in a frame of version %d", p.from, p.formats, p.version)
	n.w.require(p.version < nextVersion || n.w.finalized, "%v uses the next version before the root has said so", p.from)
	stamp := n.disk.stamp
	if n.gate.Use(p.version) != nil {
		n.refuseToRun("a frame")
		return false
	}
	if n.disk.stamp != stamp {
		n.w.note(n, "frame brings a stamp")
	}
	n.hasRead = max(n.hasRead, p.formats)
	n.w.require(n.hasRead <= n.disk.stamp, "%v reads formats of version %d from %v, and its disk admits version %d", n, n.hasRead, p.from, n.disk.stamp)
	return true
}

// followVersions does, with the same delay, what a real node does when its metadata has changed.
func (n *node) followVersions() {
	c := n.meta.Cluster
	n.w.require(n.gate.InUse() >= min(c.Version, n.disk.stamp), "%v shows version %d, and its frames do not", n, c.Version)
	if c.Required > n.disk.stamp || c.Version > n.gate.InUse() {
		n.later(n.w.upTo(time.Second), func() {
			if c.Apply(n.gate) != nil {
				n.refuseToRun("the metadata")
			}
		})
	}
}

// checkVersions checks a record that the root has just decided.
func (w *world) checkVersions(state *meta.State) {
	before, c := w.latest.Cluster, state.Cluster
	if before == nil || c.Revision < before.Revision {
		return
	}
	w.require(c.Version >= before.Version && c.Required >= before.Required, "the cluster's version goes back: %+v after %+v", c, before)
	if c.Version > before.Version {
		w.note(nil, "upgrade finalized")
		w.finalized = true
		for _, rec := range root.Upgradable(state) {
			n := w.node(rec.ID)
			w.require(n.highestStamp == 0 || n.highestStamp >= c.Version, "the upgrade is finalized before %v has its stamp", n)
		}
	}
}
