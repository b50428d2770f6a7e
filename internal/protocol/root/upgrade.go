package root

import (
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Finalize ends the way back from a version. Each node that hears of it stamps its data directory, and when all have,
// the root makes it the cluster's version. It refuses while a node is down, since the new release may be the cause.
func Finalize(v compat.Version) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if v <= s.Cluster.Required {
			return nil, nil
		}
		for _, n := range Upgradable(s) {
			if n.Down {
				return nil, SilentInUpgrade(n.Name)
			}
			if n.Versions.Newest < v {
				return nil, fmt.Errorf("nothing has changed, because the release of node %s knows %v, and not %d: upgrade every node first; see `tutti upgrade status`", n.Name, n.Versions.Range, v)
			}
		}
		c := clone(s.Cluster)
		c.Required = v
		return []meta.Record{c}, nil
	}
}

// SilentInUpgrade refuses to finalize without a node.
func SilentInUpgrade(name string) error {
	return fmt.Errorf("nothing has changed, because node %s does not answer: start it with the new release, or take it out with `tutti remove %[1]s`", name)
}

// Upgradable returns the nodes that an upgrade waits for: all but those that are removed, or both lost and down.
func Upgradable(s *meta.State) []*meta.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes()), func(n *meta.Node) bool {
		return n.State == meta.Removed || n.State == meta.Lost && n.Down
	})
}

// foundingVersion returns the newest version that all the founders know, which may not be below c.Required.
// For a restore it is the oldest such, since only the operator may end the way back.
func foundingVersion(c meta.Cluster, founders []*meta.Node) (compat.Version, error) {
	least := c.Required
	oldest := slices.MinFunc(founders, func(a, b *meta.Node) int { return int(a.Versions.Newest) - int(b.Versions.Newest) })
	v := oldest.Versions.Newest
	if v < least {
		return 0, fmt.Errorf("the backup needs cluster version %d, and the release of node %s knows %v: upgrade it", least, oldest.Name, oldest.Versions.Range)
	}
	for _, n := range founders {
		if v < n.Versions.Oldest {
			return 0, fmt.Errorf("the release of node %s knows %v, and that of %s knows %v: run the same one on both", oldest.Name, oldest.Versions.Range, n.Name, n.Versions.Range)
		}
		least = max(least, n.Versions.Oldest)
	}
	if c.Restoring != 0 {
		return least, nil
	}
	return v, nil
}

// recordVersions records the releases and stamps that nodes have reported.
func (r *Root) recordVersions(d *draft) {
	var changed []meta.Record
	c := clone(d.Cluster)
	for _, id := range sortedKeys(r.versions) {
		if n := d.Node(id); n != nil && n.Versions != r.versions[id] {
			n = clone(n)
			n.Versions = r.versions[id]
			changed = append(changed, n)
			// A stamp shows that a root has decided so, even if this one was founded again from nodes that never heard.
			c.Required = max(c.Required, n.Versions.Stamp)
		}
	}
	if c.Required > d.Cluster.Required {
		changed = append(changed, c)
	}
	clear(r.versions)
	d.put(changed...)
}

// finishUpgrade lets the nodes use the required version once none has to wait for its disk in order to read it.
func finishUpgrade(d *draft) {
	unstamped := func(n *meta.Node) bool { return n.Versions.Stamp < d.Cluster.Required }
	if d.Cluster.Version < d.Cluster.Required && !slices.ContainsFunc(Upgradable(d.State), unstamped) {
		c := clone(d.Cluster)
		c.Version = c.Required
		d.put(c)
	}
}
