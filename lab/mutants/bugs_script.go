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
		[]edit{{"redis/resp", "if s.frozen != nil && a.draft.OnlyRead() {", "if s.frozen != nil && a.draft.Valid() {"}}},
	{"command-blocked-draft-stands", "a transaction with a script is answered although a lock made it skip some of its work",
		[]edit{{"protocol/kv", "if !holds || d.blocked && !tx.blocked {", "if !holds {"}}},
	{"command-draft-keeps-a-checked-hold", "a script sees one seat of a hold that has ended, because a basket has checked it",
		[]edit{{"protocol/kv", "!slices.ContainsFunc(d.running, tx.ended)", "true"}}},
	{"blocked-script-taken-for-a-read", "a script whose write has waited for a mark gives up its place for a frozen copy",
		[]edit{{"redis/resp", "s.turnstile != nil && a.draft.WaitsToWrite()", "false"}}},
	{"drafted-cancel-keeps-the-ticket", "a cancel beside a script waits for a coordinator that has died",
		[]edit{{"protocol/kv", "d.revokes = append(d.revokes, len(d.reads))", ""}}},
	{"command-frozen-copy-forgets-a-loss", "a cancel beside a script that only reads vouches for a sale that was lost",
		[]edit{{"protocol/kv", "frozen.Keys, frozen.Tickets =", "frozen.LastLoss = 0; frozen.Keys, frozen.Tickets ="}}},
	{"frozen-script-reads-live-keys", "a script goes unchecked although it did not read the frozen copy",
		[]edit{{"redis/resp", "if s.frozen != nil { tx.Begin(*s.frozen)", "if false { tx.Begin(*s.frozen)"}}},
	{"refused-watch-forgotten", "EXEC applies although its connection has been refused a WATCH",
		[]edit{{"redis/resp", "case c.refusedWatch:", "case false:"}}},
}
