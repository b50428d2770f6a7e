package main

// Bugs that show that each check of the simulator's shoppers can fail.
var marketBugs = []mutant{
	{"resend-forgets-refusal", "a refusal across slots is not saved, so the same request may later succeed",
		[]edit{{"protocol/basket", "case d.Keep == 0 && !result.Applied():", "case !result.Applied():"}}},

	{"pool-oversells-by-one", "a take succeeds if one too few are left",
		[]edit{{"protocol/kv", "- amount; left < 0 {", "- amount; left == -1 { left = 0 } else if left < 0 {"}}},
	{"pool-refuses-undecided", `a take is told "too few" because of one that may be undone`,
		[]edit{{"protocol/kv", "if left+p.mayReturn() >= 0 {", "if false {"}}},
	{"pool-leaks-deleted", "a deleted claim does not give its amount back",
		[]edit{{"protocol/kv", "case e.Deletes(): Pools{tx}.replace(old, e)", "case e.Deletes(): tx.change(e)"}}},
	{"pool-returns-late", "a pool goes on counting a claim that has been seen to end",
		[]edit{{"protocol/kv", "l.sumAfter(reached)", "l.next = neverDue"}}},
	{"pool-sums-pass-marks", "POOL.GET leaves out the claims that are being confirmed",
		[]edit{{"protocol/kv", "ps.block(key, anyMark) } return Sums{", "}; return Sums{"}}},

	{"basket-checks-unmarked", "a key that is only checked gets no mark",
		[]edit{{"protocol/participant", "keysOf(make([][]byte, 0, 16), clauses)", "func() [][]byte { keys := keysOf(nil, clauses); for i := range clauses { if !clauses[i].Verb.Writes() { keys[i] = p.Name() } }; return keys }()"},
			{"protocol/marks", "ps.Refuse(errOtherPart)", ""}}},
	{"basket-commit-unheard", "the home has the marks of a committed request released",
		[]edit{{"protocol/participant", "case m.Kind == Ask && listed >= 0:", "case false:"}}},
	{"basket-forgets-early", "the home forgets a commit once any of its parts is applied",
		[]edit{{"protocol/participant", "case listed >= 0 && len(commit.Parts) == 1:", "case listed >= 0:"}}},
	{"basket-doubt-denied", "a request whose decision went unanswered is said not to have applied",
		[]edit{{"protocol/basket", "case fate != Answered && c.doubted,", "case false,"}}},
	{"basket-gives-way", "a request that meets a mark is refused, so a stampede may have no winner",
		[]edit{{"protocol/participant", "vote := b.wait(",
			"if c := clauses[0]; tx.Blocked() && c.Verb == basket.IfVersion && c.Number == 0 { b.ShowNothing(); return basket.Vote{Result: basket.Result{Failed: 1}} }; vote := b.wait("}}},
	{"basket-never-settled", "nobody sees to the marks of a coordinator that has died",
		[]edit{{"protocol/ensemble", "p.env.Notify(p.id, Overdue)", ""}}},
	{"basket-needs-direct-link", "followers do not pass on the messages that settle marks",
		[]edit{{"protocol/core", "s.sendTo(next, &m)", ""}}},
	{"basket-watch-sees-intent", "watchers are shown a write that is undecided",
		[]edit{{"protocol/table", "return ReadMark(e).Base.Shown()", "if m := ReadMark(e); m.IsWritten() && !m.Intent.Deletes() { return m.Intent.Shown() }; return ReadMark(e).Base.Shown()"}}},
	{"basket-restore-commits-all", "a restore applies the marks of undecided requests",
		[]edit{{"protocol/table", "m.IsWritten() && committed(m.Writer)", "m.IsWritten() && (committed(m.Writer) || true)"}}},
}
