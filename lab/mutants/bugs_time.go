package main

// The time of day.
var timeBugs = []mutant{
	{"outvoted-clocks-prevail", "wrong clocks are followed as soon as those that had outvoted them are lost",
		[]edit{{"protocol/wallclock", "|| !c.precedent.allows(news.interval)", ""}}},
	{"trust-own-clock", "a node that knows the fleet's time tells its own system clock's",
		[]edit{{"protocol/wallclock", "if truth.holds(system) && nearlyAsSafe {", "if nearlyAsSafe || true {"}, {"protocol/wallclock", "if !c.knows || !goodEnough && slack(told, truth) < 2*leastSlack {", "if !c.knows {"}, {"protocol/wallclock", "lasts := slack(told, truth) *", "lasts := leastSlack *"}}},
	{"time-from-those-heard", "most of the clocks that a node can hear are taken for most of the fleet",
		[]edit{{"protocol/wallclock", "half := Half(len(samples))", "half := max(2, (len(earliest) + 1) / 2); if len(samples) < 3 { half = 1 }"}}},
	{"time-from-too-few", "one clock less than half of the fleet is enough",
		[]edit{{"protocol/wallclock", "half := Half(len(samples))", "half := max(1, (len(samples)-1) / 2)"}}},
	{"time-from-scattered-clocks", "the middle clock is believed, though no other is near it",
		[]edit{{"protocol/wallclock", "return truth, agreeing >= half", "return truth, agreeing >= 0"}}},
	{"census-of-any-instant", "clocks that were wrong at different times are counted together",
		[]edit{{"protocol/wallclock", "s.from+doubt <= instant && instant <= s.to-doubt", "s.from+doubt <= instant"}}},
	{"time-ignores-delay", "an answer that was held up is taken to tell the present time",
		[]edit{{"protocol/wallclock", "i.latest + roundTrip}", "i.latest}"}}},
	{"time-ignores-drift", "the time is carried for ever, as if oscillators were perfect",
		[]edit{{"protocol/wallclock", "k.widened(drift(max(steady-k.asOf, 0)))", "k.widened(0)"}}},
	{"time-from-an-old-roster", "a node with an old disk goes on trusting the small fleet that it remembers",
		[]edit{{"protocol/wallclock", "if version <= c.rosterVersion.Load() {", "if true {"}}},
	{"time-outlives-an-old-roster", "what such a node has learned is kept when its metadata catches up",
		[]edit{{"protocol/wallclock", "c.known.countedAt = longAgo if !confirmed {", "c.known.countedAt = longAgo; if false {"}}},
	{"lost-clocks-count", "the clocks of lost nodes still count, so the survivors of a disaster never find the time",
		[]edit{{"protocol/wallclock", "case n.State == meta.Lost || lost.Has(n.ID):", "case false:"}}},
	{"correction-never-followed", "a node keeps to its old time after most clocks have been set",
		[]edit{{"protocol/wallclock", "case news.countedAt > c.known.countedAt:", "case false:"}}},
}
