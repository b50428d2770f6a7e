package main

// Names, and closed ensembles.
var nameBugs = []mutant{
	{"loss-leaves-open", "an ensemble whose data was given up serves clients at once",
		[]edit{{"protocol/root", "e.Closed = e.Closed || generation > e.View.Generation", ""}}},
	{"old-name-after-loss", "a client with the name from before a loss uses the slots that were given up",
		[]edit{{"protocol/core", "case !pass.Covers(generation):", "case false:"}}},
	{"closed-reads", "a closed ensemble answers reads on the fast path",
		[]edit{{"protocol/core", "h.refusal(&tx.Pass) == kv.Done && ", ""}}},
	{"parked-across-a-loss", "a request that was let in before a loss runs after it",
		[]edit{{"protocol/ensemble", "if refounded {", "if false {"}}},
	{"open-by-the-view", "a peer takes its own view to be open until the metadata says otherwise",
		[]edit{{"protocol/core", "case generation > h.opened && !pass.Early:", "case generation > h.opened && generation == h.known && !pass.Early:"},
			{"protocol/core", "opened uint32", "opened, known uint32"},
			{"protocol/core", "if rec := state.Ensemble(h.id); rec != nil && !state.Closed(rec) {", "h.known = state.Generation(); if rec := state.Ensemble(h.id); rec != nil && !state.Closed(rec) {"}}},
	{"late-open", "a late copy of an open opens a later loss",
		[]edit{{"protocol/root", "e.View.Generation <= max(seen, s.Cluster.Generation) && ", ""}}},
	{"keys-without-greeting", "a node serves keys to a caller that has named no cluster",
		[]edit{{"redis/resp", "|| !c.greeted && h.flags&greetless == 0", ""}}},
	{"greeting-without-name", "any node takes a greeting that names no cluster",
		[]edit{{"redis/resp", "case len(given) == 0 && dev:", "case len(given) == 0:"}}},
}
