package main

// Readings of the clock.
var readingBugs = []mutant{
	{"read-clock-before-lock", "a read checks the lease as of before it waited for the ensemble's lock",
		[]edit{{"protocol/core", "h.mu.Lock() defer h.mu.Unlock() return h.refusal(&tx.Pass) == kv.Done && h.Read(c.instant(),", "at := c.instant(); h.mu.Lock(); defer h.mu.Unlock(); return h.refusal(&tx.Pass) == kv.Done && h.Read(at,"}}},
	{"deadline-by-old-reading", "a write's deadline is checked as of before readers were excluded",
		[]edit{{"protocol/ensemble", "env.Clock() >= w.StartBy", "env.Now >= w.StartBy"}}},
	{"suspend-not-counted", "the monotonic clock stands still while the machine is suspended",
		[]edit{{"node", "raise(&c.slept, slept)", ""}}},
}
