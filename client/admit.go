package client

// writeLimit refuses writes early when a node cannot keep up. Otherwise they would queue until
// they were too late to start, and the node would spend itself on refusing them.
//
// A burst is let through. Only once the node's answers have stayed slow is the queue limited, to
// as many writes as the node served in half the time that a write has to start.
type writeLimit struct {
	since            instant // the start of the current period
	current, earlier int     // writes served in this period and the last
	latest           instant // the last answer
	slowSince        instant // the start of an unbroken run of slow answers, or zero
	slow             bool
}

// leastWriteLimit keeps a hiccup from being taken for overload.
const leastWriteLimit = 256

// answered notes a reply. A refusal is no sign of what the node can do, since it is cheap.
func (l *writeLimit) answered(now, waited, startWithin instant, served bool) {
	if now-l.since >= startWithin/2 {
		l.since, l.current, l.earlier = now, 0, l.current
	}
	if served {
		l.current++
	}
	// What piled up in a pause is answered late too, but all at once. So a gap starts the count
	// again, although it does not end an overload: a swamped node answers in bursts.
	long := startWithin / 4
	switch {
	case waited < long:
		l.slowSince, l.slow = 0, l.slow && !served
	case l.slowSince == 0 || now-l.latest >= long:
		l.slowSince = now
	case now-l.slowSince >= long:
		l.slow = true
	}
	l.latest = now
}

func (l *writeLimit) exceeded(pending int) bool {
	return l.slow && pending >= max(l.current, l.earlier, leastWriteLimit)
}
