//go:build audit

package main

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// punctual reads long holds just after the latest end that is promised: under one leader, and then after that has been
// killed. A busy machine only makes the reads later, so it may hide a fault, but cannot make one up.
func punctual(s *story) {
	const hold = 6 * time.Second
	const always = hold/2500 + 150*time.Microsecond
	s.open(scenario{nodes: 5, ens: 16})
	changes := func() float64 { return s.total("tutti_elections_total", "tutti_handovers_total") }
	// outlasted reports whether any hold is still there. The fault returns how much it may have delayed them.
	outlasted := func(name string, fault func() time.Duration) bool {
		key := func(e int) string { return "{" + s.tagIn(name, e) + "}" }
		granted, shown := make([]time.Duration, s.ens), make([]any, s.ens)
		parallel(s.ens, s.ens, func(e int) {
			need(codeOf(ask(5*time.Second, s.gates[0], "SET", key(e), "hold", "PX", itoa(int(hold.Milliseconds())))) == "", "a hold was refused")
			granted[e] = oscillator()
		})
		delay := fault()
		parallel(s.ens, s.ens, func(e int) {
			for due := granted[e] + hold + always + delay; oscillator() <= due; {
				time.Sleep(due - oscillator())
			}
			shown[e] = ask(5*time.Second, s.gates[0], "GET", key(e))
			need(codeOf(shown[e]) == "", "a hold could not be read: %v", shown[e])
		})
		return slices.Contains(shown, "hold")
	}
	for round := 0; ; round++ {
		need(round < 4, "leaders kept changing")
		time.Sleep(2 * time.Second)
		before := changes()
		if late := outlasted("steady"+itoa(round), func() time.Duration { return 0 }); changes() == before {
			checked("P9", "long holds read 0.04% after their time, under one leader", s.ens)
			expect("P9", !late, "in %s, a hold of %v was over %v late under one leader", s.name, hold, always)
			break
		}
	}
	var failover time.Duration
	late := outlasted("failover", func() time.Duration {
		const lease = 350 * time.Millisecond // A leader's last heartbeat is no older.
		time.Sleep(hold / 2)
		from := oscillator()
		kill(s.nodes[:2]...)
		parallel(s.ens, s.ens, func(e int) {
			need(codeOf(ask(patience, s.gates[0], "SET", "{"+s.tagIn("probe", e)+"}", "x")) == "", "no leader was elected")
		})
		failover = oscillator() - from + lease
		return failover
	})
	checked("P9", "long holds read one failover after their time", s.ens)
	expect("P9", !late, "in %s, a failover of at most %v made a hold later than that", s.name, failover)
}

// oscillator reads the clock that nodes time durations by. Go's own may be slewed by more than 0.04%.
func oscillator() time.Duration {
	var t unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t))
	return time.Duration(t.Nano())
}
