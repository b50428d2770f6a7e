package main

// Scripts.
var scriptBugs = []mutant{
	{"script-writes-unchecked", "a script's result counts although its keys have changed since it read them",
		[]edit{{"redis/resp", "if !holds {", "if !holds && false {"}}},
	{"script-overtakes-pipeline", "a script runs before the writes that were sent ahead of it",
		[]edit{{"redis/resp", "case len(l.unsent) > 0 || l.heldBack >= mostSubmitted: l.submitUnsent()", "default: later := l.unsent; l.unsent = nil; defer func() { l.unsent = append(l.unsent, later...) }()"}}},
	{"script-ignores-role", "read-only credentials can write through a script",
		[]edit{{"redis/resp", "MayWrite: c.role >= auth.Write", "MayWrite: c.role >= auth.Read"}}},
	{"frozen-script-writes-unchecked", "a script that read a frozen copy is answered although its write was never made",
		[]edit{{"redis/resp", "if !changes && s.frozen != nil && a.draft.Valid() {", "if s.frozen != nil && a.draft.Valid() {"}}},
	{"frozen-script-reads-live-keys", "a script goes unchecked although it did not read the frozen copy",
		[]edit{{"redis/resp", "if s.frozen != nil { tx.Begin(*s.frozen)", "if false { tx.Begin(*s.frozen)"}}},
	{"refused-watch-forgotten", "EXEC applies although its connection has been refused a WATCH",
		[]edit{{"redis/resp", "case c.refusedWatch:", "case false:"}}},
}
