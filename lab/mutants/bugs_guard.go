package main

// Guarded keys.
var guardBugs = []mutant{
	{"guard-not-enforced", "a blind write changes a guarded key",
		[]edit{{"protocol/kv", "case old.Guarded && w.terms < Conditional:", "case false:"}}},
	{"guard-stops-conditional-writes", "a write gets GUARDED although it has checked its key",
		[]edit{{"protocol/kv", "case old.Guarded && w.terms < Conditional:", "case old.Guarded:"}}},
	{"guard-not-on-claims", "a blind write deletes a claim, or gives a sold one a timer",
		[]edit{{"protocol/kv", "case w.terms < Retiming:", "case false:"}}},
	{"guard-dropped-by-ifeq", "a key is no longer guarded after SET with IFEQ",
		[]edit{{"protocol/kv", "e.Guarded = !e.Deletes()", ""}}},
	{"guard-not-set-across-slots", "a basket across slots leaves its keys unguarded",
		[]edit{{"protocol/basket", "b.Terms.Guards)", "false)"}}},
	{"guard-passed-across-slots", "a request across slots counts as conditional although no slot has found it so",
		[]edit{{"protocol/basket", "!p.marked || p.vote.Conditional", "true"}}},
	{"guard-passed-by-amount", "IFEQ on a claim counts as a condition, so a late release undoes its sale",
		[]edit{{"protocol/kv", "e.Form() == table.ClaimForm { return Blind }", "e.Form() == table.ClaimForm { return Conditional }"}}},
	{"guard-lost-in-marks", "the guard is not encoded, so marks, repairs and backups lose it",
		[]edit{{"protocol/table", "codec.AppendUint(b, e.versionAndFlags())", "codec.AppendUint(b, e.versionAndFlags()&^guardedBit)"}}},
	{"command-guard-changes-versions", "tutti guard gives keys new versions, so their holders cannot confirm them",
		[]edit{{"protocol/kv", "e.Guarded = e.Guarded || changed", "if e.Guarded = e.Guarded || changed; changed { e.Version++ }"}}},
	{"command-guard-misses-marks", "tutti guard leaves out a sale that is marked",
		[]edit{{"protocol/kv", "m.Base, base = withGuard(m.Base)", ""}}},
	{"command-script-passes-guard", "a script overwrites a key that has become guarded since it ran",
		[]edit{{"protocol/kv", "if _, found := tx.protected(key); found { return false }", "if e, _ := tx.protected(key); e.Kind != table.Plain { return false }"}}},
	{"guard-stops-only-its-command", "the rest of a transaction applies although one of its commands got GUARDED",
		[]edit{{"redis/command", "refusal != nil && refusal.Code == wire.Guarded", "false"}}},
	{"command-any-check-passes-guard", "a basket counts as conditional for checking a key that it does not write",
		[]edit{{"protocol/basket", "found && clauses[i].Verb.Writes()", "found"}}},
}

// CAS.CANCEL, and replies that a loss of data has taken.
var cancelBugs = []mutant{
	{"cancel-saves-nothing", "a cancel replies null without keeping a copy that is under way from applying",
		[]edit{{"protocol/kv", "r.save(request, nil, nil, keep)", ""}}},
	{"cancel-overlooks-reply", "a cancel replies null although the request has applied",
		[]edit{{"protocol/kv", "case len(body) >= len(of):", "case false:"}}},
	{"cancel-needs-room", "a cancel is refused once its client has no room for replies",
		[]edit{{"protocol/kv", "r.Urge(Cancelling)", ""}}},
	{"cancel-overdraws", "cancels use room without a bound",
		[]edit{{"protocol/kv", "r.Urge(Cancelling)", "r.Urge(Restoring)"}}},
	{"cancel-trusts-lost-slot", "a cancel replies null although the reply may have been given up",
		[]edit{{"protocol/kv", "if r.BeganWithin(basket.MaxKeep) {", "if r.BeganWithin(basket.MaxKeep) && false {"}}},
	{"lost-reply-runs-again", "a request whose reply has been given up runs as a new one",
		[]edit{{"protocol/participant", "return keep > 0 && replies.LastLoss() != 0", "return false && replies.LastLoss() != 0"}}},
}
