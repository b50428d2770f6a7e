package lua

// statement is a node of a program's tree that is run for its effect. Before and after it, the top of
// the stack is just above the running function's variables, unless the function is returning.
type statement interface {
	run(f *Frame) outcome
}

// outcome is how a statement has ended.
type outcome uint8

const (
	finished outcome = iota
	breaking
	// returning leaves the results on the stack, and tailCalling a function in Lua with its arguments.
	returning
	tailCalling
)

// afterLoop returns the outcome of a loop whose body has not finished.
func (o outcome) afterLoop() outcome {
	if o == breaking {
		return finished
	}
	return o
}

type block []statement

func (b block) run(f *Frame) outcome {
	for _, s := range b {
		f.m.Spend(1)
		if how := s.run(f); how != finished {
			return how
		}
	}
	return finished
}

func (e *call) run(f *Frame) outcome {
	e.eval(f)
	return finished
}

// declaration is "local", for variables in consecutive slots.
type declaration struct {
	slot, count int
	values      list
}

func (s *declaration) run(f *Frame) outcome {
	at := s.values.pushExactly(f, s.count)
	copy(f.m.stack[f.base+s.slot:], f.m.stack[at:])
	f.m.setTop(at)
	return finished
}

// localFunction declares its variable first, so that the function can call itself.
type localFunction struct {
	variable *local
	code     *code
}

func (s *localFunction) run(f *Frame) outcome {
	f.declare(s.variable.slot, Nil)
	s.variable.store(f, Nil, Nil, s.code.eval(f))
	return finished
}

// target is an expression that can be assigned to. An assignment first locates each of its targets,
// then evaluates its values, and then stores them from right to left.
type target interface {
	// locate returns the object and key, if there are any, for store.
	locate(f *Frame) (object, key Value)
	store(f *Frame, object, key, value Value)
}

func (*local) locate(*Frame) (_, _ Value)   { return Nil, Nil }
func (*upvalue) locate(*Frame) (_, _ Value) { return Nil, Nil }

func (e *global) locate(f *Frame) (object, key Value) { return f.m.Globals.Value(), e.name }
func (e *index) locate(f *Frame) (object, key Value)  { return e.object.eval(f), e.key.eval(f) }

func (e *local) store(f *Frame, _, _, value Value) {
	slot := &f.m.stack[f.base+e.slot]
	if cell := slot.cell(); cell != nil {
		slot = cell
	}
	*slot = value
}

func (e *upvalue) store(f *Frame, _, _, value Value) { *f.function.upvalues[e.index] = value }

func (*global) store(f *Frame, object, key, value Value) { f.m.setIndex(object, key, value, nil) }

func (e *index) store(f *Frame, object, key, value Value) {
	f.m.setIndex(f.latest(e.object, object), f.latest(e.key, key), value, e.object)
}

// savedLocal is the i of "t[i], i = 1, 2". It is stored first, so the other target uses a copy.
type savedLocal struct {
	*local
	copySlot int
}

func (e *savedLocal) locate(f *Frame) (_, _ Value) {
	f.declare(e.copySlot, e.eval(f))
	return Nil, Nil
}

type assignment struct {
	target target
	value  expression
	line   int
}

func (s *assignment) run(f *Frame) outcome {
	object, key := s.target.locate(f)
	value := s.value.eval(f)
	f.line = s.line
	s.target.store(f, object, key, value)
	return finished
}

type multipleAssignment struct {
	targets []target
	values  list
	line    int
}

func (s *multipleAssignment) run(f *Frame) outcome {
	m := f.m
	m.Spend(len(s.targets))
	places := m.Top()
	for _, t := range s.targets {
		object, key := t.locate(f)
		m.Push(object)
		m.Push(key)
	}
	values := s.values.pushExactly(f, len(s.targets))
	f.line = s.line
	for i := len(s.targets) - 1; i >= 0; i-- {
		s.targets[i].store(f, m.stack[places+2*i], m.stack[places+2*i+1], m.stack[values+i])
	}
	m.setTop(places)
	return finished
}

// choice is "if", with its "elseif" and "else".
type choice struct {
	branches  []branch
	otherwise block
}

type branch struct {
	condition expression
	body      block
}

func (s *choice) run(f *Frame) outcome {
	for i, b := range s.branches {
		f.m.Spend(min(i, 1))
		if b.condition.eval(f).IsTrue() {
			return b.body.run(f)
		}
	}
	return s.otherwise.run(f)
}

type whileLoop branch

func (s *whileLoop) run(f *Frame) outcome {
	for s.condition.eval(f).IsTrue() {
		f.m.Spend(1)
		if how := s.body.run(f); how != finished {
			return how.afterLoop()
		}
	}
	return finished
}

type repeatLoop branch

func (s *repeatLoop) run(f *Frame) outcome {
	for {
		f.m.Spend(1)
		if how := s.body.run(f); how != finished {
			return how.afterLoop()
		}
		if s.condition.eval(f).IsTrue() {
			return finished
		}
	}
}

type numericFor struct {
	slot               int
	start, limit, step expression
	body               block
	line               int
}

func (s *numericFor) run(f *Frame) outcome {
	a, b, c := s.start.eval(f), s.limit.eval(f), s.step.eval(f)
	f.line = s.line
	start, limit, step := f.m.loopBound(a, "initial value"), f.m.loopBound(b, "limit"), f.m.loopBound(c, "step")
	// The reference implementation starts one step early, and rounding can show that.
	for i := start - step; ; {
		f.m.Spend(1)
		i += step
		goesOn := limit <= i
		if step > 0 {
			goesOn = i <= limit
		}
		if !goesOn {
			return finished
		}
		f.declare(s.slot, Number(i))
		if how := s.body.run(f); how != finished {
			return how.afterLoop()
		}
	}
}

func (m *Machine) loopBound(v Value, what string) float64 {
	n, isNumber := m.ToNumber(v)
	if !isNumber {
		m.fail("'for' %s must be a number", what)
	}
	return n
}

// genericFor is "for ... in", whose variables are in consecutive slots.
type genericFor struct {
	slot, count int
	values      list
	body        block
	line        int
}

// generator stands for the function that a genericFor calls, so that errors can name it.
var generator = &constant{}

func (s *genericFor) run(f *Frame) outcome {
	m := f.m
	at := s.values.pushExactly(f, 3)
	next, state, control := m.stack[at], m.stack[at+1], m.stack[at+2]
	m.setTop(at)
	for {
		m.Spend(1)
		m.Push(next)
		m.Push(state)
		m.Push(control)
		f.line = s.line
		m.call(at, generator)
		m.setTop(at + s.count)
		copy(m.stack[f.base+s.slot:], m.stack[at:])
		control = m.Take(at)
		if control.IsNil() {
			return finished
		}
		if how := s.body.run(f); how != finished {
			return how.afterLoop()
		}
	}
}

type breakStatement struct{}

func (breakStatement) run(*Frame) outcome { return breaking }

type returnStatement struct{ values list }

func (s *returnStatement) run(f *Frame) outcome {
	s.values.push(f)
	return returning
}

// tailCall is "return f()". A function in Lua then takes over the frame.
type tailCall struct{ *call }

func (s tailCall) run(f *Frame) outcome {
	at := s.prepare(f)
	if f.m.callable(at, s.callee).native == nil {
		return tailCalling
	}
	f.m.call(at, s.callee)
	return returning
}
