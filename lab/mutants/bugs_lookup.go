package main

// The short path of plain reads.
var lookupBugs = []mutant{
	{"lookup-after-the-lease", "a lookup checks the lease only as of its arrival",
		[]edit{{"protocol/table", "l.Done = l.Done && now < w.LeasedUntil", ""}}},
	{"lookup-uncommitted", "a lookup shows a write that is not committed",
		[]edit{{"protocol/table", "|| s.Version > w.Committed", ""}}},
	{"lookup-uncommitted-delete", "a lookup shows a delete that is not committed",
		[]edit{{"protocol/ensemble", "warrant.Erasures = l.erasures", ""}}},
	{"lookup-ignores-timers", "a lookup shows a key whose time is up",
		[]edit{{"protocol/table", "!latest(now, h.Reach()).Reaches(t.Due())", "!h.Reach().Reaches(t.Due())"}}},
	{"lookup-in-closed-ensemble", "a closed ensemble answers lookups",
		[]edit{{"protocol/core", "if h.refusal(&pass) == kv.Done {", "if true {"}}},
	{"lookup-before-own-write", "a read is looked up before an earlier write of its pipeline",
		[]edit{{"redis/resp", "awaited.add(p.slot)", ""}}},
	{"lookup-before-unsent-write", "a read is looked up before a write of its pipeline that has yet to be submitted",
		[]edit{{"redis/resp", "awaited.add(req.Slot)", "_ = req"}}},
	{"lookup-older-than-earlier-read", "a read shows less than the one before it in its pipeline",
		[]edit{{"redis/resp", "a.outdated.add(p.slot)", ""}}},
	{"lookup-before-session-changes", "a read is looked up before an earlier MULTI or RESET of its pipeline",
		[]edit{{"redis/resp", "plainSoFar = plainSoFar && (p.plain() || c.frames != nil)", ""}}},
	{"lookup-outside-prefixes", "a lookup shows another user's key",
		[]edit{{"redis/resp", "&& c.mayName(p)", ""}}},
	{"lookup-without-greeting", "a node answers the plain reads of a caller that has named no cluster",
		[]edit{{"redis/resp", "return c.greeted && c.role != auth.None", "return c.role != auth.None"}}},
}
