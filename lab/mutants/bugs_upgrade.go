package main

// Rolling upgrades.
var upgradeBugs = []mutant{
	{"upgrade-past-an-old-node", "the root finalizes while a node runs the old release",
		[]edit{{"protocol/root", "if n.Versions.Newest < v {", "if false {"}}},
	{"upgrade-past-a-down-node", "the root finalizes while a node is down",
		[]edit{{"protocol/root", "return nil, SilentInUpgrade(n.Name)", ""}}},
	{"upgrade-before-the-stamps", "the root lets nodes use new formats before all have stamped their directories",
		[]edit{{"protocol/root", "return n.Versions.Stamp < d.Cluster.Required", "return false"}}},
	{"upgrade-admits-an-old-node", "an old release may join a cluster that has been finalized",
		[]edit{{"protocol/root", "n.Versions.Check(s.Cluster.Required)", "n.Versions.Check(n.Versions.Newest)"}}},
	{"upgrade-undone-by-a-new-root", "a root that is founded again ignores the nodes' stamps",
		[]edit{{"protocol/root", "c.Required = max(c.Required, n.Versions.Stamp)", ""}}},
	{"upgrade-ready-unrecorded", "a node that has gone back is ready before the root knows of that",
		[]edit{{"protocol/core", "self.Versions.Range == release", "true"}}},
	{"upgrade-ready-too-old", "a node is ready although it is about to stop for its release",
		[]edit{{"protocol/core", "state.Cluster.Required <= release.Newest &&", ""}}},
	{"upgrade-frame-without-stamp", "a node reads new formats before it has stamped its directory",
		[]edit{{"protocol/compat", "if uint32(v) > g.stamp.Load() {", "if level == &g.stamp {"}}},
	{"upgrade-restart-forgets-version", "a node that has restarted passes new formats on in frames of the old version",
		[]edit{{"protocol/core", "max(image.inUse, state.Cluster.Version)", "state.Cluster.Version"}}},
	{"upgrade-restart-uses-its-stamp", "a node that has restarted uses new formats while others still lack their stamps",
		[]edit{{"protocol/compat", "g.inUse.Store(uint32(release.Oldest))", "g.inUse.Store(uint32(stamp))"}}},
}
