package client

// writeLimit refuses writes early when a node cannot keep up. Otherwise they would queue until
// they were too late to start, and the node would spend itself on refusing them.
//
// A burst is let through. Only once the node's answers have stayed slow is the queue limited, to
// as many writes as the node answered in half the time that a write has to start.
type writeLimit struct {
	since            instant // the start of the current period
	current, earlier int     // answers in this period and the last
	latest           instant // the last answer
	slowSince        instant // the start of an unbroken run of slow answers, or zero
	slow             bool
}

// leastWriteLimit keeps a hiccup from being taken for overload.
const leastWriteLimit = 256

func (l *writeLimit) answered(now, waited, startWithin instant) {
	if now-l.since >= startWithin/2 {
		l.since, l.current, l.earlier = now, 0, l.current
	}
	l.current++
	// What piled up in a pause is answered late too, but all at once.
	long := startWithin / 4
	if waited < long {
		l.slowSince = 0
	} else if l.slowSince == 0 || now-l.latest >= long {
		l.slowSince = now
	}
	l.latest, l.slow = now, l.slowSince != 0 && now-l.slowSince >= long
}

func (l *writeLimit) exceeded(pending int) bool {
	return l.slow && pending >= max(l.current, l.earlier, leastWriteLimit)
}
