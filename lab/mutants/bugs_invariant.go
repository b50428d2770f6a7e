package main

// Invariants that the seeds check at every step. No script is needed to catch these.
var invariantBugs = []mutant{
	{"quiet-for-a-short-term", "a node that has started waits out only the shortest term of its old support",
		[]edit{{"protocol/lease", "v.started.Add(v.period) }", "v.started.Add(v.period * usualTermBeats / beatsPerPeriod) }"}}},
	{"resigning-withdraws-support", "support that has been promised to a node is taken back when it resigns",
		[]edit{{"protocol/lease", "Supported: now < l.supportUntil,", "Supported: now < l.supportUntil && !l.last.Health.Resigning,"}}},
	{"aside-frees-at-once", "the followers of a node that is set aside promise before its term is over",
		[]edit{{"protocol/ensemble", "relied && n.Supported", "relied && !n.Aside && n.Supported"}}},
	{"aside-frees-voters", "the same, though the followers know that they are bound",
		[]edit{{"protocol/ensemble", "candidate && p.Bound()", "candidate && p.Bound() && !env.neighbour(p.leader.Node).Aside"}}},
	{"pause-revives-support", "a node's own pause revives support that had ended (F5)",
		[]edit{{"protocol/lease", "if l.belief.Supported {", "if now.Add(-t.period) < l.supportUntil {"}}},
	{"late-promiser-is-proven", "a seal proves a boot whose promise no round has confirmed (F1)",
		[]edit{{"protocol/ensemble", "return b.firstRound > c.closed", "return false"}}},
	{"fetch-proves-late-promiser", "the same, for a promise that arrives during a fetch (F1)",
		[]edit{{"protocol/ensemble", "c.dropLatePromises() c.win(m.Mark)", "c.win(m.Mark)"}}},
	{"sitting-out-proves", "an overfull peer is proven by a seal that it sits out",
		[]edit{{"protocol/ensemble", "if p.sitsOutSeal(m) {", "if p.sitsOutSeal(m) { p.setProven(p.proven || m.Vouch == p.env.Boot && !p.Mark.IsZero());"}}},
	{"sweep-trusts-uncommitted-horizon", "a read sees keys gone by a horizon that is not committed",
		[]edit{{"protocol/ensemble", "if x.committedHorizon.Ends(e) {", "if x.horizon.Ends(e) {"}}},
	{"time-never-runs-out", "a node that was paused tells the time by bounds that have run out",
		[]edit{{"protocol/wallclock", "if refuted || offset == 0 || int64(now) >= goodUntil {", "if _ = goodUntil; refuted || offset == 0 {"}}},
}
