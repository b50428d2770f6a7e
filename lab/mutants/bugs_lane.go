package main

// Lanes, which take steady writes side by side.
var laneBugs = []mutant{
	{"lane-outruns-the-cut", "a lane writes again once the window has closed, though its keys have not been pinned yet",
		[]edit{{"protocol/core", "l.core.ledger.open(&l.own)",
			"l.core.ledger.open(&l.own); if r := l.core.Cuts.current; r != nil && r.pinned == nil && l.own.Now >= r.window.Until { l.env.Still.From = 0 }"}}},
	{"lane-waits-for-another", "an acknowledgement waits for the saves of the root's lane, and not for those of its own",
		[]edit{{"protocol/core", "if b := e.unsynced(); b != nil {", "if b := e.core.home.unsynced(); b != nil {"}}},
	{"lane-hands-over", "a lane ends a handover by itself, while others may be at work",
		[]edit{{"protocol/core", "l.alone() && h.NeedsCommonsForAck()", "false"}}},
	{"lane-ticks-any-leader", "a lane seals followers that have come back, with a throttle that others may be using",
		[]edit{{"protocol/ensemble", "|| l.where(l.needsAttention) != 0", ""}}},
	{"lane-keeps-its-news", "the root never hears of an election that a lane has completed",
		[]edit{{"protocol/core", "e.leftovers = append(e.leftovers, func() { e.Notify(id, event) })", ""}}},
	{"write-saved-without-its-mark", "a start takes a write's keys from its record, but not its seq and digest",
		[]edit{{"protocol/core", "case writeTag:\n\t\tp.loadProgress(r)", "case writeTag:\n\t\tnew(peerImage).loadProgress(r)"}}},
	{"follower-overwrites-lent-values", "a peer that has stopped leading writes over values that its clients have yet to be sent",
		[]edit{{"protocol/ensemble", "p.Keys.Lend()", ""}}},
	{"leader-overwrites-lent-values", "a leader writes over values that its clients have yet to be sent",
		[]edit{{"protocol/table", "t.put(records[at:], hash, false)", "t.put(records[at:], hash, true)"}}},
	{"follower-trusts-a-wrong-tag", "a follower files keys in the wrong places, under the digest that its leader has",
		[]edit{{"protocol/table", "p, at, found := t.locate(tag, r.key())", "tag++; p, at, found := t.locate(tag, r.key())"}}},
	{"lane-forgets-its-load", "the requests that a lane holds do not count in the next step",
		[]edit{{"protocol/core", "g.load.Add(&s.before.load, &s.Load)", ""}}},
}
