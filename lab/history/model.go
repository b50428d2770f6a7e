package history

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

// cell is what the model knows of one key.
type cell struct {
	present bool
	value   string
	// version is the key's, or the one it last had. Not every answer tells it, so unless exact
	// it is only a lower bound, until a read shows it.
	version uint64
	exact   bool
	timer   timer
	// pool is set on a claim, and transient on a pool that ends with its last claim.
	pool      string
	transient bool
	// guarded is set from a write that Guards until the key is gone.
	guarded bool
}

// A timer may fire from mayEnd on, and must have fired after mustEnd. Keys that got the same timer
// in one write have equal timers, and end together. The zero timer is none.
type timer struct {
	setBy           *Op
	ttl, endsAt     time.Duration
	mayEnd, mustEnd time.Duration
	// key is empty unless the keys of a hold are allowed to end apart.
	key string
}

// state has a cell for each key of a group, and then one for each connection with overlapping
// requests, whose version counts those that have taken effect. The last cell is for reached
// and stampedFrom.
type state []cell

// reached is a time that must have come, since a timer has fired. Without it, a slow request could
// fire a timer for the benefit of another that ended before the timer was due.
func (s state) reached() *time.Duration { return &s[len(s)-1].timer.mayEnd }

// stampedFrom is a time before which no later write can have started its timer. Without it, a write
// that was slow or never answered could count its timer from when it was sent, however long after
// that the keys were seen without it.
func (s state) stampedFrom() *time.Duration { return &s[len(s)-1].timer.mustEnd }

// rules is the sequential specification of a group of keys. It is nondeterministic: timers
// may or may not have fired, and unanswered writes may or may not have applied.
type rules struct {
	index map[string]int
	turns map[*Op]turn
	cells int
	// spans is set if the keys are in several slots.
	spans bool
	Options
}

// turn is a request's place among those of its connection.
type turn struct {
	cell   int
	number uint64
}

func newRules(group []*Op, o Options) rules {
	r := rules{index: make(map[string]int), turns: make(map[*Op]turn), Options: o}
	if r.spans = slices.ContainsFunc(group, func(op *Op) bool { return op.Spans }); r.spans {
		r.Options = o.acrossSlots()
	}
	for _, op := range group {
		for _, a := range op.Keys {
			if _, ok := r.index[a.Key]; !ok {
				r.index[a.Key] = len(r.index)
			}
		}
	}
	r.cells = len(r.index)
	// Besides being a promise, this spares the search every subset of a pipeline's reads.
	last, next := make(map[int]*Op), make(map[int]turn)
	number := func(op *Op) {
		t, ok := next[op.Client]
		if !ok {
			t.cell, r.cells = r.cells, r.cells+1
		}
		if _, done := r.turns[op]; !done {
			r.turns[op], next[op.Client] = t, turn{t.cell, t.number + 1}
		}
	}
	for _, op := range slices.SortedStableFunc(slices.Values(group), func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }) {
		if !op.InOrder || !op.Answered() {
			continue
		}
		if before := last[op.Client]; before != nil && before.End >= op.Start {
			number(before)
			number(op)
		}
		last[op.Client] = op
	}
	return r
}

func (r rules) model() porcupine.Model {
	m := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{make(state, r.cells+1)} },
		Step:  func(s, op, _ any) []any { return r.step(s.(state), op.(*Op)) },
		Equal: func(a, b any) bool { return slices.Equal(a.(state), b.(state)) },
	}
	return m.ToModel()
}

func (r rules) step(s state, op *Op) (next []any) {
	if t, ok := r.turns[op]; ok {
		if s[t.cell].version != t.number {
			return nil
		}
		s = slices.Clone(s)
		s[t.cell].version++
	}
	if !op.Answered() {
		next = append(next, s)
	}
	if op.latest() < *s.reached() {
		return next
	}
	for _, s := range r.expiries(s, op) {
		if r.run(s, op) {
			*s.stampedFrom() = max(*s.stampedFrom(), r.precedesStampsFrom(op))
			next = append(next, s)
		}
	}
	return next
}

// precedesStampsFrom returns a time before which no write that comes after op can have started its
// timer. Writes start in order, but a read may come before a write that is already under way.
func (r rules) precedesStampsFrom(op *Op) time.Duration {
	if r.spans {
		return 0 // A request's timers start with its marks, and its decision may come much later.
	}
	certainlyWrote := op.Outcome != Refused && slices.ContainsFunc(op.Keys, func(a Access) bool {
		// A write that names a time that has passed may store nothing.
		return a.sets() && a.EndsAt == 0
	})
	if certainlyWrote {
		return op.Start
	}
	return op.Start - r.UnderWay
}

// expiries returns a copy of s for each way that the timers of op's keys can stand.
func (r rules) expiries(s state, op *Op) []state {
	states := []state{slices.Clone(s)}
	if op.Start >= *s.reached() {
		*states[0].reached() = 0 // It says nothing any more, and would keep equal states apart.
	}
	var tried []timer
	for _, t := range r.timersFor(s, op) {
		if t.setBy == nil || op.latest() < t.mayEnd || slices.Contains(tried, t) {
			continue
		}
		tried = append(tried, t)
		for _, fired := range states {
			if op.Start <= t.mustEnd {
				states = append(states, slices.Clone(fired))
			}
			fired.fire(t)
			if t.mayEnd > op.Start {
				*fired.reached() = max(*fired.reached(), t.mayEnd)
			}
		}
	}
	return states
}

// timersFor returns the timers of op's keys, and those of the claims on its pools.
func (r rules) timersFor(s state, op *Op) (timers []timer) {
	for _, a := range op.Keys {
		own := r.index[a.Key]
		for i := range len(r.index) {
			if c := &s[i]; c.timer.setBy != nil && (i == own || c.pool == a.Key) {
				timers = append(timers, c.timer)
			}
		}
	}
	return timers
}

// fire ends every key that has the timer, whether or not anybody is looking at it.
func (s state) fire(t timer) {
	for i, c := range s {
		if c.timer == t {
			s[i] = cell{version: c.version}
		}
	}
}

// run changes s as op would, and reports whether op's answer fits. An unanswered op is taken
// to have applied.
func (r rules) run(s state, op *Op) bool {
	r.endEmptyPools(s, op)
	canFail, found := false, 0
	blames := slices.ContainsFunc(op.Keys, func(a Access) bool { return a.Blamed })
	for i := range op.Keys {
		a := &op.Keys[i]
		c := &s[r.index[a.Key]]
		if !c.show(a.Saw) || !s.showsSums(a) {
			return false
		}
		if c.present {
			found++
		}
		if op.Outcome == Refused {
			canFail = canFail || a.Blamed == blames && (c.canFail(a) || r.canLack(s, a, op))
		} else if !c.satisfy(a) || c.needsCondition(a) && !r.blindWritesPass && !op.unlocks(*a, c.pool != "") || !r.change(s, c, a, op) {
			return false
		} else if op.Guards && a.Then != Nothing && c.present {
			c.guarded = true
		}
	}
	return (op.Outcome != Refused || canFail) && (op.Found == nil || *op.Found == found)
}

// needsCondition reports whether an access would change a guarded key. A claim may lose its timer on any terms.
func (c *cell) needsCondition(a *Access) bool {
	switch a.Then {
	case Nothing, Claim, Stock:
		return false
	case Expire:
		return c.guarded && (a.TTL != 0 || c.timer.setBy != nil && c.pool == "")
	}
	return c.guarded
}

func (c *cell) show(s Sight) bool {
	if s.Shows == 0 {
		return true
	}
	if !s.Present || !c.present {
		return s.Present == c.present
	}
	return (s.Shows&Value == 0 || s.Value == c.value) &&
		(s.Shows&Timer == 0 || s.Timer == (c.timer.setBy != nil)) &&
		(s.Shows&Version == 0 || c.learn(s.Version))
}

// learn reports whether the key can have a version, which it has from then on.
func (c *cell) learn(version uint64) bool {
	ok := version == c.version || !c.exact && version > c.version
	c.version, c.exact = version, true
	return ok
}

func (c *cell) satisfy(a *Access) bool {
	switch a.If {
	case Absent:
		return !c.present
	case Present:
		return c.present
	case ValueIs:
		return c.present && c.value == a.IfValue
	case ValueIsNot:
		return !c.present || c.value != a.IfValue
	case VersionIs:
		if !c.present {
			return a.IfVersion == 0
		}
		return c.learn(a.IfVersion)
	}
	return true
}

func (c cell) canFail(a *Access) bool {
	return a.If == VersionIs && c.present && !c.exact || !c.satisfy(a)
}

func (r rules) change(s state, c *cell, a *Access, op *Op) bool {
	stampedFrom := *s.stampedFrom()
	got := cmp.Or(a.Got, op.Version)
	var edited string
	if a.Edit != nil {
		var reply int64
		edited, reply = a.Edit.apply(c.value)
		if op.Outcome == Done && reply != a.Edit.Reply {
			return false
		}
	}
	switch a.Then {
	case Nothing:
		return true
	case Rewrite:
		if edited == c.value && a.Edit.Kind == SetBit {
			return true // It writes nothing.
		}
		c.value = edited
	case Take:
		source := s[r.index[a.From]]
		c.value = source.value
		c.timer = source.timer
		if c.timer.key != "" {
			c.timer.key = a.Key
		}
	case Combine:
		var sources []string
		for _, key := range a.Combination.Sources {
			sources = append(sources, s[r.index[key]].value)
		}
		*c = cell{value: a.Combination.apply(sources), version: c.version}
		if op.Outcome == Done && int64(len(c.value)) != a.Combination.Reply {
			return false
		}
		if c.value == "" {
			return true
		}
	case Stock:
		*c = cell{present: true, value: a.Value, version: c.version}
		return true
	case Claim:
		if c.present {
			return c.value == a.Value && r.leaves(s, a) && (got == 0 || c.learn(got))
		}
		if !r.claim(s, c, a) {
			return false
		}
		c.timer = r.newTimer(a, op, stampedFrom)
	case Delete:
		*c = cell{version: c.version}
		return true
	case Expire:
		if c.present {
			c.exact = false
			c.timer = r.newTimer(a, op, stampedFrom)
		}
		return a.Got == 0 || c.learn(a.Got)
	case Add:
		n, err := strconv.ParseInt(c.value, 10, 64)
		c.value = strconv.FormatInt(n+a.Delta, 10)
		if c.present && err != nil || op.Outcome == Done && a.Value != c.value {
			return false
		}
	case Set:
		c.timer = r.newTimer(a, op, stampedFrom)
		fallthrough
	case Replace:
		c.value = a.Value
	}
	c.present, c.version, c.exact = true, c.version+1, false
	return got == 0 || c.learn(got)
}

// slowestClock is the most that a duration may be stretched: by one part in so many.
const slowestClock = 2500

// afterOutages puts off the end of a duration by every outage of its key that comes while it runs. Outages may overlap.
func (o Options) afterOutages(key string, start, end time.Duration) time.Duration {
	for _, out := range o.Outages {
		if out.From < end && out.To > start && (out.Covers == nil || out.Covers(key)) {
			end += out.To - max(out.From, start)
			start = out.To
		}
	}
	return end
}

func (o Options) newTimer(a *Access, op *Op, stampedFrom time.Duration) timer {
	if a.TTL == 0 {
		return timer{}
	}
	soonest, latest := a.timer(op)
	if a.EndsAt == 0 {
		soonest = max(soonest, stampedFrom+a.TTL)
	}
	t := timer{setBy: op, ttl: a.TTL, endsAt: a.EndsAt, mayEnd: soonest - o.Early, mustEnd: forever}
	if op.latest() != forever && o.Late != forever {
		t.mustEnd = latest + o.Late
		if a.EndsAt == 0 {
			t.mustEnd = o.afterOutages(a.Key, op.Start, t.mustEnd+a.TTL/slowestClock)
		}
	}
	if o.keysEndApart {
		t.key = a.Key
	}
	return t
}
