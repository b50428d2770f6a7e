package history

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"math/big"
	"slices"
	"time"
)

// A failover can leave a dozen unanswered writes on one row, among dozens of overlapping reads, and
// Porcupine then tries every subset of both. This file looks for an order much faster, by guessing
// well. It can only ever show that a history is sound: an order that it finds is checked by isWitness,
// and if it finds none, Porcupine decides.
//
// A wrong guess may show only hundreds of requests later. A search that went back one step at a time
// would first try every subset of the unanswered writes at every step between. So this one sweeps over
// the history again and again, and at each point tries the likeliest move that it has not tried there.

// guess is a search for an order.
type guess struct {
	rules rules
	// certain is the answered requests, and the unanswered writes whose values were seen. Doubtful is
	// the other unanswered writes. Both are in order of Start.
	certain, doubtful []*Op
	// readers has the certain requests that must come while a key has a value that it gets only once.
	readers map[keyValue][]int

	// untried[n] has the moves from the positions in which n certain requests are placed.
	untried []moves
	offered int
	// spent has, for each situation that was reached, the doubtful writes that each way there used up.
	spent map[uint64][]*big.Int
	seed  maphash.Seed
}

type keyValue struct {
	key   int
	value string
}

// position is the beginning of an order: that of before, and then last.
type position struct {
	before *position
	last   *Op
	state  state
	// placed has a bit for each certain request in the order, and used one for each doubtful write.
	placed, used *big.Int
	// count is how many certain requests are placed, and first is the index of the first that is not.
	count, first int
	// doubts counts the doubtful writes in the order. Increments are free, because a counter's value
	// says how many applied.
	doubts int
	// lastStart is the latest Start in the order. Whatever had to end before that is too late.
	lastStart time.Duration
}

// findWitness reports whether it found an order that explains the group before the given time.
func findWitness(group []*Op, o Options, giveUp time.Time) bool {
	g := newGuess(group, o)
	if len(g.certain) == 0 {
		return true
	}
	g.offer(&position{state: make(state, g.rules.cells+1), placed: new(big.Int), used: new(big.Int)})
	for time.Now().Before(giveUp) && slices.ContainsFunc(g.untried, func(m moves) bool { return len(m) > 0 }) {
		if end := g.sweep(); end != nil {
			return isWitness(end.order(), group, g.rules)
		}
	}
	return false
}

func newGuess(group []*Op, o Options) *guess {
	g := &guess{
		rules: newRules(group, o), readers: make(map[keyValue][]int),
		spent: make(map[uint64][]*big.Int), seed: maphash.MakeSeed(),
	}
	seen := valuesSeen(group)
	computed := make(map[string]bool)
	for _, op := range slices.SortedStableFunc(slices.Values(group), func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }) {
		wasSeen := slices.ContainsFunc(op.Keys, func(a Access) bool { return a.sets() && seen[a.Value] })
		if op.Answered() || wasSeen {
			g.certain = append(g.certain, op)
		} else {
			g.doubtful = append(g.doubtful, op)
		}
		for _, a := range op.Keys {
			computed[a.Key] = computed[a.Key] || a.computes()
		}
	}
	for i, op := range g.certain {
		for _, a := range op.Keys {
			if a.Saw.Present && a.Saw.Shows&Value != 0 && seen[a.Saw.Value] && !computed[a.Key] {
				read := keyValue{g.rules.index[a.Key], a.Saw.Value}
				g.readers[read] = append(g.readers[read], i)
			}
		}
	}
	g.untried = make([]moves, len(g.certain))
	return g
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

// sweep goes over the history once. It returns a position that places every certain request, or nil.
func (g *guess) sweep() *position {
	const triesAtOnePoint = 32
	for n := range g.untried {
		advanced := false
		for tries := 0; !advanced && tries < triesAtOnePoint && len(g.untried[n]) > 0; tries++ {
			for _, to := range g.follow(heap.Pop(&g.untried[n]).(move)) {
				if to.count == len(g.certain) {
					return to
				}
				if !g.losesAValue(to) && g.isNew(to) {
					g.offer(to)
					advanced = to.count > n
				}
			}
		}
	}
	return nil
}

// follow returns the positions to which a move can lead.
func (g *guess) follow(m move) (positions []*position) {
	to := *m.from
	to.before, to.doubts = m.from, m.doubts
	if m.doubtful {
		to.last = g.doubtful[m.index]
		to.used = new(big.Int).SetBit(to.used, m.index, 1)
	} else {
		to.last = g.certain[m.index]
		to.placed = new(big.Int).SetBit(to.placed, m.index, 1)
		to.count++
		for to.placed.Bit(to.first) == 1 {
			to.first++
		}
	}
	to.lastStart = max(to.lastStart, to.last.Start)
	states := g.rules.step(to.state, to.last)
	if !to.last.Answered() {
		states = states[1:] // The first is the one in which it did not apply.
	}
	for _, s := range states {
		next := to
		next.state = s.(state)
		positions = append(positions, &next)
	}
	return positions
}

// losesAValue reports whether the last step replaced a value that a later request has yet to see.
func (g *guess) losesAValue(at *position) bool {
	for key, was := range at.before.state[:len(g.rules.index)] {
		replaced := was.present && (!at.state[key].present || at.state[key].value != was.value)
		if replaced && slices.ContainsFunc(g.readers[keyValue{key, was.value}], func(i int) bool { return at.placed.Bit(i) == 0 }) {
			return true
		}
	}
	return false
}

// isNew reports whether no other order has reached the same situation and kept all the doubtful
// writes that this one has left.
func (g *guess) isNew(at *position) bool {
	var h maphash.Hash
	h.SetSeed(g.seed)
	h.Write(at.placed.Bytes())
	for _, c := range at.state {
		if !c.exact {
			c.version = 0 // It is only a lower bound, which a write that nobody saw has raised.
		}
		maphash.WriteComparable(&h, c)
	}
	situation := h.Sum64()
	spent := new(big.Int).Set(at.used)
	for i, op := range g.doubtful {
		if op.latest() < at.lastStart {
			spent.SetBit(spent, i, 1)
		}
	}
	var rest big.Int
	if slices.ContainsFunc(g.spent[situation], func(other *big.Int) bool { return rest.AndNot(other, spent).Sign() == 0 }) {
		return false
	}
	g.spent[situation] = append(g.spent[situation], spent)
	return true
}

// offer notes the moves that are worth trying from a position.
func (g *guess) offer(at *position) {
	var certain, doubtful []int
	firstEnd := forever
	for i := at.first; i < len(g.certain) && g.certain[i].Start <= firstEnd; i++ {
		if at.placed.Bit(i) == 0 {
			certain = append(certain, i)
			firstEnd = min(firstEnd, g.certain[i].latest())
		}
	}
	firstLost := forever
	for i, op := range g.doubtful {
		if op.Start <= firstEnd && op.latest() >= at.lastStart && at.used.Bit(i) == 0 {
			doubtful = append(doubtful, i)
			firstLost = min(firstLost, op.latest())
		}
	}
	push := func(m move) {
		g.offered++
		m.from, m.age = at, g.offered
		heap.Push(&g.untried[at.count], m)
	}
	for _, i := range certain {
		// A read that fits now, and shuts out no doubtful write, cannot be placed better.
		if op := g.certain[i]; op.Start <= firstLost && g.onlyLooks(at.state, op) {
			push(move{index: i, doubts: at.doubts})
			return
		}
	}
	// No answer can say which of two equal writes applied, so only the one that must end first is tried.
	slices.SortStableFunc(doubtful, func(a, b int) int { return cmp.Compare(g.doubtful[a].latest(), g.doubtful[b].latest()) })
	for n, i := range doubtful {
		op := g.doubtful[i]
		if slices.ContainsFunc(doubtful[:n], func(other int) bool { return slices.Equal(g.doubtful[other].Keys, op.Keys) }) {
			continue
		}
		m := move{index: i, doubtful: true, doubts: at.doubts + 1}
		if len(op.Keys) == 1 && op.Keys[0].Then == Add {
			m.doubts = at.doubts
		}
		push(m)
	}
	slices.SortStableFunc(certain, func(a, b int) int { return cmp.Compare(g.certain[b].latest(), g.certain[a].latest()) })
	for _, i := range certain {
		push(move{index: i, doubts: at.doubts})
	}
}

// onlyLooks reports whether a request can come next and change no key.
func (g *guess) onlyLooks(s state, op *Op) bool {
	keys := len(g.rules.index)
	return !(op.Writes() && op.mayApply()) &&
		slices.ContainsFunc(g.rules.step(s, op), func(next any) bool { return slices.Equal(s[:keys], next.(state)[:keys]) })
}

func (at *position) order() (order []*Op) {
	for ; at.before != nil; at = at.before {
		order = append(order, at.last)
	}
	slices.Reverse(order)
	return order
}

// move is a request that may come next after a position.
type move struct {
	from *position
	// index is the request's among the doubtful or the certain ones.
	index    int
	doubtful bool
	// doubts is that of the positions to which the move leads, and age counts the moves offered before it.
	doubts, age int
}

// moves is a heap. On top is the move with the fewest doubts, and of those the one offered last.
type moves []move

func (m moves) Len() int      { return len(m) }
func (m moves) Swap(i, j int) { m[i], m[j] = m[j], m[i] }
func (m *moves) Push(x any)   { *m = append(*m, x.(move)) }

func (m moves) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(m[i].doubts, m[j].doubts), cmp.Compare(m[j].age, m[i].age)) < 0
}

func (m *moves) Pop() any {
	last := (*m)[len(*m)-1]
	*m = (*m)[:len(*m)-1]
	return last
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
