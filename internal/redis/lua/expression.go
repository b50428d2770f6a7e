package lua

import "math/bits"

// expression is a node of a program's tree that has a value. Nodes never change once they are
// compiled, so any number of machines may share them.
//
// An operator pays a step. A constant or a variable is paid for by the node that it is in.
type expression interface {
	eval(f *Frame) Value
}

// multiple is an expression that gives any number of values at the end of a list.
type multiple interface {
	expression
	pushAll(f *Frame)
}

// list is expressions with commas between them.
type list struct {
	singles []expression
	// last may be nil.
	last multiple
}

func (l *list) push(f *Frame) {
	f.m.Spend(len(l.singles) / 2)
	for _, e := range l.singles {
		f.m.Push(e.eval(f))
	}
	if l.last != nil {
		l.last.pushAll(f)
	}
}

// pushExactly drops values or adds nils as needed, and returns the position of the first.
func (l *list) pushExactly(f *Frame, count int) (at int) {
	at = f.m.Top()
	l.push(f)
	f.m.setTop(at + count)
	return at
}

// operands evaluates two expressions in order, except that a local variable is read last. The
// reference implementation leaves it in its register, so in x + f() the call can still change x.
func (f *Frame) operands(left, right expression) (a, b Value) {
	a, b = left.eval(f), right.eval(f)
	return f.latest(left, a), b
}

// latest returns the value of an expression that has been evaluated, but reads a local variable again.
func (f *Frame) latest(e expression, earlier Value) Value {
	if variable := registerOf(e); variable != nil {
		return variable.eval(f)
	}
	return earlier
}

// registerOf returns the local variable that an expression comes down to, or nil.
func registerOf(e expression) *local {
	switch e := e.(type) {
	case *local:
		return e
	case *logical:
		if e.isAlwaysRight {
			return registerOf(e.right)
		}
	}
	return nil
}

type constant struct{ value Value }

func (e *constant) eval(*Frame) Value { return e.value }

// local is a variable of the running function. Its value is in a slot of the stack until some function
// captures it. From then on it is in a cell, to which the slot leads. A declaration overwrites the
// slot, so each turn of a loop has variables of its own.
type local struct {
	name string
	slot int
}

func (e *local) eval(f *Frame) Value {
	value := f.m.stack[f.base+e.slot]
	if cell := value.cell(); cell != nil {
		return *cell
	}
	return value
}

func (f *Frame) declare(slot int, value Value) { f.m.stack[f.base+slot] = value }

func (f *Frame) capture(slot int) *Value {
	value := f.m.stack[f.base+slot]
	if cell := value.cell(); cell != nil {
		return cell
	}
	f.m.Allocate(valueBytes)
	cell := new(value)
	f.declare(slot, cellValue(cell))
	return cell
}

// upvalue is a variable that the running function has captured.
type upvalue struct {
	name  string
	index int
}

func (e *upvalue) eval(f *Frame) Value { return *f.function.upvalues[e.index] }

type global struct {
	name Value
	line int
}

func (e *global) eval(f *Frame) Value {
	f.line = e.line
	return f.m.index(f.m.Globals.Value(), e.name, nil)
}

// index is object[key], object.key, or the object:key of a call.
type index struct {
	object, key expression
	line        int
	isMethod    bool
}

func (e *index) eval(f *Frame) Value {
	object, key := f.operands(e.object, e.key)
	f.line = e.line
	return f.m.index(object, key, e.object)
}

func (e *index) describe() (role, name string) {
	role, name = "field", "?"
	if e.isMethod {
		role = "method"
	}
	if key, isConstant := e.key.(*constant); isConstant && key.value.kind == StringKind {
		name = CString(key.value.Text())
	}
	return role, name
}

// varargs is "...".
type varargs struct{}

func (varargs) eval(f *Frame) Value {
	if f.arguments == 0 {
		return Nil
	}
	return f.m.stack[f.base-f.arguments]
}

func (varargs) pushAll(f *Frame) {
	at := f.m.Top()
	f.m.setTop(at + f.arguments)
	copy(f.m.stack[at:], f.m.stack[f.base-f.arguments:f.base])
}

// firstOnly is a multiple in parentheses.
type firstOnly struct{ of multiple }

func (e *firstOnly) eval(f *Frame) Value { return e.of.eval(f) }

type call struct {
	callee    expression
	arguments list
	line      int
}

// prepare pushes the function and its arguments, and returns the position of the function.
func (e *call) prepare(f *Frame) (at int) {
	m := f.m
	at = m.Top()
	if method, isIndex := e.callee.(*index); isIndex && method.isMethod {
		object := method.object.eval(f)
		f.line = method.line
		m.Push(m.index(object, method.key.eval(f), method.object))
		m.Push(object)
	} else {
		m.Push(e.callee.eval(f))
	}
	e.arguments.push(f)
	f.line = e.line
	return at
}

func (e *call) pushAll(f *Frame) { f.m.call(e.prepare(f), e.callee) }

func (e *call) eval(f *Frame) Value {
	at := e.prepare(f)
	f.m.call(at, e.callee)
	return f.m.Take(at)
}

// code is the text of a function. Evaluating it makes a function, which captures variables.
type code struct {
	body block
	// slots is how many variables it can have at once. The first are its parameters.
	slots, parameters int
	isVariadic        bool
	// needsArg is set for a variadic function that never says "...". As in Lua 5.0, it finds those
	// arguments in a table, in a variable called arg that follows its parameters.
	needsArg bool
	// captures says where each upvalue comes from: a *local or an *upvalue of the function around it.
	captures []expression
	// height is how deep its tree is.
	height int
}

func (c *code) eval(f *Frame) Value {
	const pointerBytes = 8
	f.m.Spend(2 + len(c.captures)/valuesPerStep)
	f.m.Allocate(functionBytes + pointerBytes*(1+len(c.captures)))
	made := &function{code: c, upvalues: make([]*Value, len(c.captures))}
	for i, source := range c.captures {
		switch source := source.(type) {
		case *local:
			made.upvalues[i] = f.capture(source.slot)
		case *upvalue:
			made.upvalues[i] = f.function.upvalues[source.index]
		}
	}
	return made.value(f.m.nextSerial())
}

type arithmetic struct {
	operator    arithmeticOperator
	left, right expression
	line        int
}

func (e *arithmetic) eval(f *Frame) Value {
	f.m.Spend(e.operator.steps())
	a, b := f.operands(e.left, e.right)
	if a.kind == NumberKind && b.kind == NumberKind {
		return Number(e.operator.apply(a.Float(), b.Float()))
	}
	f.line = e.line
	return f.m.calculate(e.operator, a, b, e.left, e.right)
}

type negation struct {
	operand expression
	line    int
}

func (e *negation) eval(f *Frame) Value {
	f.m.Spend(1)
	v := e.operand.eval(f)
	f.line = e.line
	return f.m.calculate(negate, v, v, e.operand, e.operand)
}

// length is the operator #. In Lua 5.1, tables have no metamethod for it.
type length struct {
	operand expression
	line    int
}

func (e *length) eval(f *Frame) Value {
	f.m.Spend(1)
	v := e.operand.eval(f)
	if table := v.Table(); table != nil {
		return Number(table.Length())
	}
	if v.kind != StringKind {
		f.line = e.line
		f.m.failOperand("get length of", v, e.operand)
	}
	return Number(len(v.Text()))
}

type not struct{ operand expression }

func (e *not) eval(f *Frame) Value {
	f.m.Spend(1)
	return Boolean(!e.operand.eval(f).IsTrue())
}

// logical is "and" or "or".
type logical struct {
	isOr        bool
	left, right expression
	// isAlwaysRight is set if the left operand plainly never decides, as in (x and nil) or y.
	isAlwaysRight bool
}

func (e *logical) eval(f *Frame) Value {
	f.m.Spend(1)
	if left := e.left.eval(f); left.IsTrue() == e.isOr {
		return left
	}
	return e.right.eval(f)
}

type comparison struct {
	holds       func(m *Machine, a, b Value) bool
	left, right expression
	line        int
}

func (e *comparison) eval(f *Frame) Value {
	f.m.Spend(1)
	a, b := f.operands(e.left, e.right)
	f.line = e.line
	return Boolean(e.holds(f.m, a, b))
}

// concatenation is the operator "..". It groups to the right, and a whole chain is evaluated at once.
type concatenation struct {
	left, right expression
	line        int
}

func (e *concatenation) eval(f *Frame) Value {
	at, last := f.m.Top(), e
	for link, goesOn := e, true; goesOn; link, goesOn = link.right.(*concatenation) {
		f.m.Spend(1)
		f.m.Push(link.left.eval(f))
		last = link
	}
	f.m.Push(last.right.eval(f))
	f.line = e.line
	return f.m.concatenate(at, e)
}

// part returns an operand of the chain, counting from zero.
func (e *concatenation) part(n int) expression {
	if n == 0 {
		return e.left
	}
	if rest, goesOn := e.right.(*concatenation); goesOn {
		return rest.part(n - 1)
	}
	return e.right
}

// constructor makes a table.
type constructor struct {
	fields []field
	// last may be nil.
	last multiple
	// elements counts the fields that have no key.
	elements int
}

type field struct {
	// key is nil for an element of the list.
	key, value expression
	line       int
}

func (e *constructor) eval(f *Frame) Value {
	// Elements wait on the stack, and are stored this many at a time. That decides which of two
	// values for one index wins.
	const batch = 50
	m := f.m
	m.Spend(2 + len(e.fields))
	table := m.NewTable(roundedSize(e.elements), roundedSize(len(e.fields)-e.elements))
	at, stored := m.Top(), 0
	for i := range e.fields {
		if field := &e.fields[i]; field.key != nil {
			key, value := f.operands(field.key, field.value)
			f.line = field.line
			table.Set(key, value)
		} else {
			m.Push(field.value.eval(f))
		}
		if m.Top()-at == batch {
			stored += copy(table.arrayOf(stored + batch)[stored:], m.stack[at:])
			m.setTop(at)
		}
	}
	if e.last != nil {
		e.last.pushAll(f)
	}
	if waiting := m.Top() - at; waiting > 0 {
		copy(table.arrayOf(stored + waiting)[stored:], m.stack[at:])
		m.setTop(at)
	}
	return table.Value()
}

// arrayOf returns the table's array, which it first makes at least that long.
func (t *Table) arrayOf(elements int) []Value {
	if elements > len(t.array) {
		t.resize(elements, len(t.nodes))
	}
	return t.array
}

// roundedSize rounds up to four significant bits, which is all that the reference implementation's
// instruction for a new table has room for.
func roundedSize(size int) int {
	dropped := max(bits.Len(uint(size))-4, 0)
	return (size + 1<<dropped - 1) >> dropped << dropped
}
