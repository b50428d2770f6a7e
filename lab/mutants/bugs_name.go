package main

// Names, and closed ensembles.
var nameBugs = []mutant{
	{"loss-leaves-open", "an ensemble whose data was given up serves clients at once",
		[]edit{{"protocol/root", "e.Closed = e.Closed || generation > e.View.Generation", ""}}},
	{"old-name-after-loss", "a client with the name from before a loss uses the slots that were given up",
		[]edit{{"protocol/core", "case !pass.Covers(generation):", "case false:"}}},
	{"closed-reads", "a closed ensemble answers reads on the fast path",
		[]edit{{"protocol/core", "h.refusal(&tx.Pass) == kv.Done && ", ""}}},
	{"late-open", "a late copy of an open opens a later loss",
		[]edit{{"protocol/root", "e.View.Generation <= max(seen, s.Cluster.Generation) && ", ""}}},
}
