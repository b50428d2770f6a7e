package main

// Bugs in the order of waiting for marked keys.
var queueBugs = []mutant{
	{"queue-is-ignored", "a busy key goes to whichever request asks first",
		[]edit{{"protocol/kv", "n = max(n, search(places, o))", "_ = places"}}},
	{"queue-leaves-out-plain-requests", "a command of one slot must find a gap between the requests that mark its key",
		[]edit{{"protocol/kv", "case isDone:", "case true:"}}},
	{"queue-newcomers-go-first", "a request across slots is not ranked behind those that wait already",
		[]edit{{"protocol/basket", "Stay, c.lastRank+1", "Stay, 1"}}},
	{"queue-forgets-who-came-again", "the reads of one connection share a place, so new ones use up the turn of the oldest",
		[]edit{{"protocol/kv", "waiter{id: uint64(p.Place), slot: named}", "waiter{slot: named}"}}},
	{"queue-lets-writes-pass-a-read", "a read across slots never finds its keys unchanged",
		[]edit{{"protocol/kv", "shuns: writing | changing", "shuns: writing"}}},
	{"queue-misses-a-delete", "two looks agree although a key has come and gone between them",
		[]edit{{"protocol/kv", "l.erased = seq", ""}}},
	{"queue-waits-for-the-dead", "a key is kept for ever for a coordinator that has died",
		[]edit{{"protocol/kv", "now >= p.lapses || p.brief", "p.brief"}}},
	{"queue-spreads-an-outage", "a request that waits for a stuck mark keeps others from its sound keys",
		[]edit{{"protocol/kv", "q.stuck[string(n.key)] |= n.does", "_ = n"}}},
	{"queue-ignores-renewals", "the cluster gives up every request that has one slow write",
		[]edit{{"protocol/kv", "q.renewed[string(part.key)] = true", "_ = part"}}},
	{"command-waits-with-marks", "a coordinator keeps its marks while it waits for another slot",
		[]edit{{"protocol/basket", "c.letGo(0, false); c.now+", "c.now+"}}},
	{"command-readers-never-rest", "a user who may only read can stop the writes of any key",
		[]edit{{"protocol/kv", "q.readersOwe += restPerWait * ReviewEvery", ""}}},
}
