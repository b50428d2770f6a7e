package main

// Frames between Tutti's own processes.
var frameBugs = []mutant{
	{"waiter-loses-its-turn", "a request that has waited until its deadline goes to the back of the queue",
		[]edit{{"protocol/ensemble", "if w.Pass.Place == 0 { // Any other comes again.", "if true {"}}},
	{"chain-goes-on", "a request runs although an earlier one of its chain was turned down",
		[]edit{{"protocol/mux", "return l.firstRefused != nil && l.firstRefused.Load() < l.position", "return false"}}},
	{"frame-without-deadline", "a node ignores the deadline in a frame",
		[]edit{{"redis/resp", "c.startBy, pass.Caller = r.StartBy, r.Caller", "pass.Caller = r.Caller"}}},
	{"goodbye-too-early", "a node says goodbye before it has answered what it runs, which is then sent again",
		[]edit{{"redis/resp", "if c.frames != nil { c.endFrames() }", ""}}},
	{"worker-has-all-rights", "a costly request is not held to its user's prefixes",
		[]edit{{"redis/resp", "w.local = newLocal(w, 0)", "w.local, w.identity = newLocal(w, 0), identity{}"}}},
	{"frame-changes-its-connection", "one caller's command logs a shared connection out, or begins a transaction on it",
		[]edit{{"redis/resp", "case c.frames != nil && h.flags&stateful != 0:", "case false:"}}},
}
