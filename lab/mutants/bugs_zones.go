package main

// Where peers and leaders go.
var zoneBugs = []mutant{
	{"lost-zone-is-an-outage", "the loss of a zone holds healing back",
		[]edit{{"protocol/root", `lost != "" && n.Zone == lost {`, `lost != "" && n.Zone == lost && false {`}}},
	{"healing-gives-a-zone-a-majority", "a lost zone's peers all go to the other two, so that one of those can commit alone",
		[]edit{{"protocol/placement", "return !n.leaves()", "return n.Role < Leaving"}}},
	{"returned-zone-stays-empty", "a zone that is back does not get its peers again",
		[]edit{{"protocol/root", "|| len(returned) > 0:", ":"}}},
	{"succession-ignores-the-leaders-zone", "a dead leader is followed by one in any zone",
		[]edit{{"protocol/meta", "s.InLeadersZone(m) == inZone &&", "inZone &&"}}},
	{"only-the-preferred-brings-leaders-home", "leaders stay outside their zone until the very node that is preferred is back",
		[]edit{{"protocol/ensemble", "state.InLeadersZone(id) && !state.InLeadersZone(self)", "state.InLeadersZone(id) && false"}}},
	{"plans-ignore-room", "healing fills the other nodes past their limits",
		[]edit{{"protocol/root", "Room: rooms.of(n)", "Room: rooms.of(new(meta.Node))"}}},
	{"hot-leaders-stay", "the root ignores offers of hot ensembles",
		[]edit{{"protocol/root", "r.recordOffers(d)", ""}}},
	{"hot-ensembles-swing", "an ensemble moves to any cooler node, although that is then the hotter",
		[]edit{{"protocol/placement", "planned(coolest)+e.Heat < own-own/marginShare", "planned(coolest) < own"}}},
	{"all-give-to-one", "several busy nodes give to the same idle one at once",
		[]edit{{"protocol/root", "r.now < last.until &&", "false &&"}}},
	{"hottest-returns-first", "a node that wakes gets its hottest leaderships first",
		[]edit{{"protocol/core", "cmp.Compare(a.heat.Peak(), b.heat.Peak())", "cmp.Compare(b.heat.Peak(), a.heat.Peak())"}}},
	{"busy-leaderships-return-at-once", "handovers are no slower for busy ensembles",
		[]edit{{"protocol/core", "time.Duration(h.heat.Peak())*gapPerHeat", "gapPerHeat"}}},
}
