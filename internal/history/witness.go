package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// A failover can leave a dozen unanswered writes on one row, among dozens of overlapping reads, and
// Porcupine then tries every subset of both. This file looks for an order much faster, by guessing
// well. It can only ever show that a history is sound: an order that it finds is checked by isWitness,
// and if it finds none, Porcupine decides.

// guess is a depth-first search for an order. It takes a read as soon as that fits, and a doubtful
// write only when it is stuck.
type guess struct {
	rules rules
	// certain is the answered requests, and the unanswered writes whose values were seen. Doubtful is
	// the other unanswered writes. Both are in order of Start.
	certain, doubtful []*Op
	// doubts is how many doubtful writes of about the same time may be taken to have applied.
	doubts int
	giveUp time.Time

	order  []*Op
	taken  map[*Op]bool
	failed map[string][]state
}

// findWitness reports whether it found an order that explains the group before the given time.
func findWitness(group []*Op, o Options, giveUp time.Time) bool {
	g := guess{rules: newRules(group, o), giveUp: giveUp}
	seen := valuesSeen(group)
	for _, op := range slices.SortedStableFunc(slices.Values(group), func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }) {
		wasSeen := slices.ContainsFunc(op.Keys, func(a Access) bool { return a.sets() && seen[a.Value] })
		if op.Answered() || wasSeen {
			g.certain = append(g.certain, op)
		} else {
			g.doubtful = append(g.doubtful, op)
		}
	}
	for ; g.doubts <= len(g.doubtful) && time.Now().Before(giveUp); g.doubts++ {
		g.order = nil
		g.taken = make(map[*Op]bool)
		g.failed = make(map[string][]state)
		if g.extend(position{state: make(state, g.rules.cells+1)}) {
			return isWitness(g.order, group, g.rules)
		}
	}
	return false
}

// valuesSeen returns the values that some answer showed, and that only one request tried to write.
func valuesSeen(group []*Op) map[string]bool {
	seen := make(map[string]bool)
	writer := make(map[string]*Op)
	for _, op := range group {
		for _, a := range op.Keys {
			if a.Saw.Present && a.Saw.Shows&Value != 0 {
				seen[a.Saw.Value] = true
			}
		}
	}
	for _, op := range group {
		for _, a := range op.Keys {
			if !a.sets() {
				continue
			}
			if other := writer[a.Value]; other != nil && other != op {
				delete(seen, a.Value)
			}
			writer[a.Value] = op
		}
	}
	return seen
}

// position is how far an order has come.
type position struct {
	state state
	// first is the index of the first certain request that is not in the order yet.
	first int
	// lastStart is the latest Start in the order. Whatever had to end before that is too late.
	lastStart time.Duration
}

// choices is the requests that may come next.
type choices struct {
	certain, doubtful []*Op
	// doubted counts the recent doubtful writes that are in the order already.
	doubted int
	// name differs whenever any of the above does.
	name string
}

func (g *guess) extend(at position) bool {
	for at.first < len(g.certain) && g.taken[g.certain[at.first]] {
		at.first++
	}
	if at.first == len(g.certain) {
		return true
	}
	c := g.choicesAt(at)
	beenHere := slices.ContainsFunc(g.failed[c.name], func(s state) bool { return slices.Equal(s, at.state) })
	if beenHere || time.Now().After(g.giveUp) {
		return false
	}
	g.failed[c.name] = append(g.failed[c.name], at.state)

	if read, next := g.harmlessRead(at, c); read != nil {
		return g.take(at, read, next)
	}
	c.doubtful = g.worthTrying(c)
	for _, op := range slices.Concat(c.certain, c.doubtful) {
		states := g.rules.step(at.state, op)
		if !op.Answered() {
			states = states[1:] // The first is the one in which it did not apply.
		}
		for _, next := range states {
			if g.take(at, op, next.(state)) {
				return true
			}
		}
	}
	return false
}

// worthTrying returns the doubtful writes that may come next. Increments are not rationed, because a
// counter's value says how many applied. But it cannot say which, so of equal ones only the first is tried.
func (g *guess) worthTrying(c choices) (writes []*Op) {
	for _, op := range c.doubtful {
		equal := func(other *Op) bool { return slices.Equal(other.Keys, op.Keys) }
		allowed := increments(op) || c.doubted < g.doubts
		if allowed && !slices.ContainsFunc(writes, equal) {
			writes = append(writes, op)
		}
	}
	return writes
}

func increments(op *Op) bool { return len(op.Keys) == 1 && op.Keys[0].Then == Add }

// harmlessRead returns a request that fits now, changes no key and shuts out no doubtful write.
func (g *guess) harmlessRead(at position, c choices) (*Op, state) {
	keys := len(g.rules.index)
	for _, op := range c.certain {
		mayChange := op.Writes() && op.mayApply()
		shutsOut := slices.ContainsFunc(c.doubtful, func(write *Op) bool { return write.latest() < op.Start })
		if mayChange || shutsOut {
			continue
		}
		for _, next := range g.rules.step(at.state, op) {
			if slices.Equal(at.state[:keys], next.(state)[:keys]) {
				return op, next.(state)
			}
		}
	}
	return nil, nil
}

func (g *guess) choicesAt(at position) (c choices) {
	const recently = 100 * time.Millisecond
	var name []byte
	firstEnd := forever
	for i := at.first; i < len(g.certain) && g.certain[i].Start <= firstEnd; i++ {
		if op := g.certain[i]; !g.taken[op] {
			c.certain = append(c.certain, op)
			firstEnd = min(firstEnd, op.latest())
			name = binary.AppendUvarint(name, uint64(i))
		}
	}
	slices.SortStableFunc(c.certain, func(a, b *Op) int { return cmp.Compare(a.latest(), b.latest()) })
	for i, op := range g.doubtful {
		switch {
		case op.Start > firstEnd:
		case g.taken[op] && !increments(op) && op.End+recently >= at.lastStart:
			c.doubted++
		case !g.taken[op] && op.latest() >= at.lastStart:
			c.doubtful = append(c.doubtful, op)
			name = binary.AppendUvarint(name, uint64(len(g.certain)+i))
		}
	}
	c.name = string(binary.AppendUvarint(name, uint64(c.doubted)))
	return c
}

func (g *guess) take(at position, op *Op, next state) bool {
	at.state = next
	at.lastStart = max(at.lastStart, op.Start)
	g.order = append(g.order, op)
	g.taken[op] = true
	if g.extend(at) {
		return true
	}
	g.order = g.order[:len(g.order)-1]
	delete(g.taken, op)
	return false
}

// isWitness reports whether an order holds every answered request of the group once, puts none after
// one that began when it had ended, and fits the rules. Unanswered writes that it lacks did not apply.
func isWitness(order, group []*Op, r rules) bool {
	states := []state{make(state, r.cells+1)}
	seen := make(map[*Op]bool)
	var lastStart time.Duration
	for i, op := range order {
		if seen[op] || i > 0 && op.latest() < lastStart {
			return false
		}
		seen[op] = true
		lastStart = max(lastStart, op.Start)
		var after []state
		for _, s := range states {
			for _, next := range r.step(s, op) {
				if !slices.ContainsFunc(after, func(known state) bool { return slices.Equal(known, next.(state)) }) {
					after = append(after, next.(state))
				}
			}
		}
		states = after
	}
	missing := func(op *Op) bool { return op.Answered() && !seen[op] }
	return len(states) > 0 && !slices.ContainsFunc(group, missing)
}
