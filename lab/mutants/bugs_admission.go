package main

// When a gateway sends a command, and sends it again.
var admissionBugs = []mutant{
	{"fence-open-to-reads", "a read passes a write that the gateway has taken in",
		[]edit{{"protocol/admission", "if !writes && !f.visit(a) {", "if !writes && (f.visit(a) || true) {"}}},
	{"fence-open-to-writes", "a write passes one that is on its way",
		[]edit{{"protocol/admission", "max(q.lastCleared, t.entered.Add(-Grace))", "t.entered.Add(-Grace)"}}},
	{"fence-without-grace", "a write goes beside one that has waited for longer than the grace",
		[]edit{{"protocol/admission", "max(q.lastCleared, t.entered.Add(-Grace))", "q.lastCleared"}}},
	{"fence-hidden-by-own-write", "a connection's own write hides those of others before it",
		[]edit{{"protocol/admission", "upTo = min(upTo, q.soleSince)", "upTo = 0"}}},
	{"fence-ignores-age", "a write that has lain unread is sent after another connection's read",
		[]edit{{"protocol/admission", "case writes && f.passedUnread(a):", "case false:"}}},
	{"fence-passes-a-launched-write", "a command that insists passes a write that is on its way",
		[]edit{{"protocol/admission", "if w.ticket.move(Clear, Passed) {", "if w.ticket.move(Clear, Passed) || w.ticket.move(Launched, Passed) {"}}},
	{"fence-without-request-key", "a read of a basket's own key passes it",
		[]edit{{"protocol/admission", "f.Add(Sets, r.Key)", "f.Add(Reads, r.Key)"}}},
	{"fence-without-releases", "a take passes the release of a claim",
		[]edit{{"protocol/admission", "[]class{writesOfKey, releasesInSlot, scriptsInSlot}", "[]class{writesOfKey, scriptsInSlot}"}}},
	{"order-without-guards", "a request across slots takes no turn where it only reads",
		[]edit{{"protocol/admission", "slots[i] = int(u.slot)", "if slots[i] = int(u.slot); !u.writes() { slots[i] = slots[0] }"}}},
	{"order-lost-in-a-resend", "a named write is sent again although a later one may have applied",
		[]edit{{"protocol/admission", "if last := over - 1; last >= 0 && run[last].Fate == Unknown && run[last].Doubt.Keep > 0 {", "for last := over - 1; last >= 0 && run[last].Fate == Unknown && run[last].Doubt.Keep > 0; last-- {"}}},
	{"doubt-outlasts-keep", "a gateway sends a write again when its reply may have ended",
		[]edit{{"protocol/admission", "return min(left, d.Keep/2-now.Sub(d.sent))", "return left"}}},
	{"doubt-forgotten", "the refusal of a second copy is passed on as that of the write",
		[]edit{{"protocol/admission", "if d.raised && last != Answered {", "if false {"}}},
}
