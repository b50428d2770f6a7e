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
	// A key with a timer may end from mayEnd on, and must be gone after mustEnd.
	timer           bool
	mayEnd, mustEnd time.Duration
}

// state has a cell for each key of a group, and then one for each connection with overlapping
// requests, whose version counts those that have taken effect. The last cell is for reached.
type state []cell

// reached is a time that must have come, since a timer has fired. Without it, a slow request could
// fire a timer for the benefit of another that ended before the timer was due.
func (s state) reached() *time.Duration { return &s[len(s)-1].mayEnd }

// rules is the sequential specification of a group of keys. It is nondeterministic: timers
// may or may not have fired, and unanswered writes may or may not have applied.
type rules struct {
	index map[string]int
	turns map[*Op]turn
	cells int
	// A key ends no more than early before its time, and no more than late after.
	early, late time.Duration
}

// turn is a request's place among those of its connection.
type turn struct {
	cell   int
	number uint64
}

func newRules(group []*Op, o Options) rules {
	r := rules{index: make(map[string]int), turns: make(map[*Op]turn), early: o.Early, late: o.Late}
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
			next = append(next, s)
		}
	}
	return next
}

// expiries returns a copy of s for each way that the timers of op's keys can stand.
func (r rules) expiries(s state, op *Op) []state {
	states := []state{slices.Clone(s)}
	if op.Start >= *s.reached() {
		*states[0].reached() = 0 // It says nothing any more, and would keep equal states apart.
	}
	for _, a := range op.Keys {
		i := r.index[a.Key]
		if !s[i].timer || op.latest() < s[i].mayEnd {
			continue
		}
		for _, ended := range states {
			if op.Start <= s[i].mustEnd {
				states = append(states, slices.Clone(ended))
			}
			if ended[i] = (cell{version: s[i].version}); s[i].mayEnd > op.Start {
				*ended.reached() = max(*ended.reached(), s[i].mayEnd)
			}
		}
	}
	return states
}

// run changes s as op would, and reports whether op's answer fits. An unanswered op is taken
// to have applied.
func (r rules) run(s state, op *Op) bool {
	canFail, found := false, 0
	for i := range op.Keys {
		a := &op.Keys[i]
		c := &s[r.index[a.Key]]
		if !c.show(a.Saw) {
			return false
		}
		if c.present {
			found++
		}
		if op.Outcome == Refused {
			canFail = canFail || c.canFail(a)
		} else if !c.satisfy(a) || !r.change(c, a, op) {
			return false
		}
	}
	return (op.Outcome != Refused || canFail) && (op.Found == nil || *op.Found == found)
}

func (c *cell) show(s Sight) bool {
	if s.Shows == 0 {
		return true
	}
	if !s.Present || !c.present {
		return s.Present == c.present
	}
	return (s.Shows&Value == 0 || s.Value == c.value) &&
		(s.Shows&Timer == 0 || s.Timer == c.timer) &&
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

func (r rules) change(c *cell, a *Access, op *Op) bool {
	switch a.Then {
	case Nothing:
		return true
	case Delete:
		*c = cell{version: c.version}
		return true
	case Expire:
		if c.present {
			c.exact = false
			r.setTimer(c, a, op)
		}
		return true
	case Add:
		n, err := strconv.ParseInt(c.value, 10, 64)
		c.value = strconv.FormatInt(n+a.Delta, 10)
		if c.present && err != nil || op.Outcome == Done && a.Value != c.value {
			return false
		}
	case Set:
		r.setTimer(c, a, op)
		fallthrough
	case Replace:
		c.value = a.Value
	}
	c.present, c.version, c.exact = true, c.version+1, false
	return op.Version == 0 || c.learn(op.Version)
}

func (r rules) setTimer(c *cell, a *Access, op *Op) {
	c.timer, c.mayEnd, c.mustEnd = a.TTL != 0, 0, 0
	if c.timer {
		soonest, latest := a.timer(op)
		c.mayEnd, c.mustEnd = soonest-r.early, forever
		if op.latest() != forever && r.late != forever {
			c.mustEnd = latest + r.late
		}
	}
}
