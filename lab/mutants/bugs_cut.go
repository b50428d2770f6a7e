package main

// Cuts, by which a backup is one instant.
var cutBugs = []mutant{
	{"cut-without-a-pause", "writes go on during the window of a cut",
		[]edit{{"protocol/ensemble", "return p.env.Still.From != 0 && p.env.Now >= p.env.Still.From && p.id != quorum.Root", "return p == nil"}}},
	{"cut-without-drift", "a window allows nothing for clocks that run at different rates",
		[]edit{{"protocol/cut", "least - least/10 - 1", "least - 1"}, {"protocol/cut", "most + most/9 + 2", "most + 2"}}},
	{"cut-without-round-trip", "a clock is taken to have been read when the answer arrived",
		[]edit{{"protocol/cut", "instant.Sub(p.Asked)", "instant.Sub(p.Answered)"}}},
	{"cut-ordered-late", "a node takes an order whose window has opened already",
		[]edit{{"protocol/core", "case env.Now >= w.From:", "case false:"}}},
	{"cut-without-a-lease", "a leader's pin counts although another may have led meanwhile",
		[]edit{{"protocol/ensemble", "p.lead == pin.lead && p.serving(now) &&", "p.lead == pin.lead &&"}}},
	{"cut-before-commit", "a pin counts before its writes are committed",
		[]edit{{"protocol/ensemble", "&& pin.lead.committed >= pin.seq", ""}}},
	{"cut-changes-by-version", "a backup that follows gets only the keys whose versions have risen",
		[]edit{{"protocol/table", "!own.Equal(others) && !yield", "own.Version > others.Version && !yield"}}},
	{"cut-changes-without-deletions", "a backup that follows keeps the keys that have been deleted",
		[]edit{{"protocol/table", "is.Deletes() && !yield(was, is)", "false && !yield(was, is)"}}},
	{"cut-rests-after-a-freeze", "a node that slept through a cut begins its rest when it wakes",
		[]edit{{"protocol/core", "ended := min(env.Now, s.due)", "ended := env.Now"}}},
	{"cuts-without-rest", "whoever may take backups can pause writes all the time",
		[]edit{{"protocol/core", "restPerPause*r.pause", "0"}}},
	{"cut-overtaken", "a pin counts although a later write was committed before its window closed",
		[]edit{{"protocol/ensemble", "return pin.lead.committed > pin.seq", "return false"}}},
	{"cut-pauses-throughout", "writes wait for the whole of a distant node's window",
		[]edit{{"protocol/core", "min(w.Length(), env.Leases.Period()/2)", "w.Length()"}}},
}
