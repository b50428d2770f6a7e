package main

// Bugs in the rules of an order: limits, resizes, counters, reserves and a pool's rough sums.
var orderBugs = []mutant{
	{"max-is-ignored", "a take is judged by its pool's capacity, and not by its own limit",
		[]edit{{"protocol/kv", "if !limit.IsOwn ||", "if true ||"}}},
	{"max-lifts-capacity", "MAX oversells a pool that POOL.SET has made",
		[]edit{{"protocol/kv", "|| p.lasting && p.capacity < limit.Capacity {", "{"}}},
	{"max-forgotten-while-undecided", "a later take pushes an undecided one beyond its limit",
		[]edit{{"protocol/kv", "if p.taking > 0 && p.used()+amount > p.takingUpTo {", "if false {"}}},
	{"resize-grows-unjudged", "a claim grows beyond what is left",
		[]edit{{"protocol/kv", "if amount < c.Amount {", "if true {"}}},
	{"resize-judges-shrinking", "a partial refund is refused if the pool is beyond the request's limit",
		[]edit{{"protocol/kv", "if amount < c.Amount {", "if false {"}}},
	{"counter-takes-position", "in a watched ensemble, a counter's reply is a version",
		[]edit{{"protocol/basket", "&& verb != Increment", ""}}},
	{"counter-is-guarded", "a counter takes only one unconditional request",
		[]edit{{"protocol/participant", "&& c.Verb != basket.Increment {", "{"}}},
	{"reserve-stays-in-its-slot", "a full cluster refuses a payment whose hold has reserved room in another slot",
		[]edit{{"protocol/basket", "credit == 0 && spare > 0:", "credit == 0 && spare > 0 && false:"}}},
	{"reserve-spent-twice", "each part of a payment may use all that its hold has reserved",
		[]edit{{"protocol/basket", "case c.stopped || spare < 0:", "case c.stopped:"}}},
	{"reserve-not-counted", "a full cluster promises room that it does not have",
		[]edit{{"protocol/table", "g.Freed += old.Reserve() - change.Reserve()", "g.Freed += old.Reserve()"}}},
	{"approx-counts-undecided", "POOL.GET APPROX shows a take that may be undone",
		[]edit{{"protocol/kv", "p.held.sum + p.marked, p.sold}", "p.held.sum + p.marked + p.taking, p.sold}"}}},
	{"watched-sums-miss-ends", "a watched pool goes on showing a claim that has ended",
		[]edit{{"protocol/watch", "s.before[string(pool)] = nil", "_ = pool"}}},
}
