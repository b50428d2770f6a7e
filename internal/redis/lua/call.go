package lua

import (
	"fmt"
	"strings"
	"unsafe"
)

// function is either native, or code together with the variables that it has captured.
type function struct {
	native   Native
	code     *code
	upvalues []*Value
}

const functionBytes = int(unsafe.Sizeof(function{}))

// Native is a function written in Go. It pushes its results, and returns how many there are.
type Native func(*Frame) int

// NewFunction makes a value of a native function.
func (m *Machine) NewFunction(native Native) Value {
	m.Allocate(functionBytes)
	return (&function{native: native}).value(m.nextSerial())
}

// Load returns the function that runs a program.
func (m *Machine) Load(p *Program) Value { return p.main.value(m.nextSerial()) }

// Frame is a call that is under way.
type Frame struct {
	m        *Machine
	function *function
	// callee is the expression that gave the function, for errors to name. It may be nil.
	callee expression
	// base is the position on the stack of the first variable, or of a native function's first argument.
	base int
	// arguments is how many a native function has. In Lua it is how many "..." has, just below base.
	arguments int
	// line is where in the program the call is. It is set before anything that can fail or call.
	line int
	// tailCalls is how many calls this one has replaced.
	tailCalls int
	// levels bounds how deeply evaluation has recursed in Go, in this call and those around it.
	levels int
}

const (
	// levelBytes is what a level takes of Go's stack, which grows by doubling.
	levelBytes = 512
	// A call takes callLevels by itself. Any goroutine has room for freeLevels.
	callLevels, freeLevels = 4, 48
)

// setLevels pays for Go's stack, if the run has not been this deep before.
func (f *Frame) setLevels(levels int) {
	m := f.m
	f.levels = levels
	if f.levels > m.mostLevels {
		m.Allocate((f.levels - m.mostLevels) * levelBytes)
		m.mostLevels = f.levels
	}
}

// Recurse pays for the depth that the running native function has reached in Go. That adds to the depth
// of all that it calls, such as the handler of an error, and to the price of catching the error.
func (f *Frame) Recurse(depth int) {
	caller := &f.m.frames[f.m.depth-1]
	f.setLevels(caller.levels + callLevels + depth)
}

// Count returns how many arguments a native function was given.
func (f *Frame) Count() int { return f.arguments }

// Arg returns an argument of a native function, counting from 1, or nil if there are fewer.
func (f *Frame) Arg(n int) Value {
	if n > f.arguments {
		return Nil
	}
	return f.m.stack[f.base+n-1]
}

// Name returns what the caller called the function, and whether it was as a method.
func (f *Frame) Name() (name string, isMethod bool) {
	role, name := describe(f.callee)
	return name, role == "method"
}

// Invoke calls a function, and returns its first result.
func (m *Machine) Invoke(callee Value, arguments ...Value) Value {
	at := len(m.stack)
	m.Push(callee)
	for _, argument := range arguments {
		m.Push(argument)
	}
	m.Call(at)
	return m.Take(at)
}

// Call calls the value at a position of the stack with those above it, and replaces them all with the results.
func (m *Machine) Call(at int) { m.call(at, nil) }

func (m *Machine) call(at int, callee expression) {
	target := m.callable(at, callee)
	if m.depth >= m.protection.maxDepth {
		m.fail("stack overflow")
	}
	outerLevels := m.frames[m.depth].levels + callLevels
	m.depth++
	f := &m.frames[m.depth]
	*f = Frame{m: m, function: target, callee: callee, base: at + 1, levels: outerLevels}
	if target.native != nil {
		f.arguments = len(m.stack) - f.base
		m.Spend(1 + f.arguments/valuesPerStep)
		results := target.native(f)
		m.moveDown(len(m.stack)-results, at)
	} else {
		for f.run(at, outerLevels) == tailCalling {
			f.function = m.stack[at].function()
			f.tailCalls++
		}
	}
	f.function, f.callee = nil, nil // so that an idle machine keeps no program alive
	m.depth--
}

// callable returns the function to be called. If the value at the position has the metamethod __call,
// that takes its place, and the value becomes the first argument.
func (m *Machine) callable(at int, callee expression) *function {
	value := m.stack[at]
	if value.kind == FunctionKind {
		return value.function()
	}
	handler := m.Metamethod(value, callEvent)
	if handler.kind != FunctionKind {
		m.failOperand("call", value, callee)
	}
	m.Spend((len(m.stack) - at) / valuesPerStep)
	m.Push(Nil)
	copy(m.stack[at+1:], m.stack[at:])
	m.stack[at] = handler
	return handler.function()
}

// run runs the frame's function, whose arguments are above a position of the stack. It leaves there
// the results, or else the function and arguments of a tail call.
func (f *Frame) run(at, outerLevels int) outcome {
	m, c := f.m, f.function.code
	m.Spend(2)
	f.setLevels(outerLevels + c.height)
	f.base = at + 1
	if c.isVariadic {
		f.setAsideVarargs()
	} else {
		m.setTop(min(len(m.stack), f.base+c.parameters))
	}
	end := f.base + c.slots
	m.setTop(end)
	how := c.body.run(f)
	m.moveDown(end, at)
	return how
}

// setAsideVarargs copies the named parameters above the other arguments, which stay where they are.
func (f *Frame) setAsideVarargs() {
	m, c := f.m, f.function.code
	first := f.base
	m.setTop(max(len(m.stack), first+c.parameters))
	f.base = len(m.stack)
	f.arguments = f.base - first - c.parameters
	m.setTop(f.base + c.parameters)
	copy(m.stack[f.base:], m.stack[first:first+c.parameters])
	if c.needsArg {
		arg := m.NewTable(f.arguments, 1)
		copy(arg.array, m.stack[f.base-f.arguments:f.base])
		arg.Set(String("n"), Number(f.arguments))
		m.Push(arg.Value())
	}
}

// Error is something that a program has thrown.
type Error struct {
	Value Value
	// Line is where the innermost function in Lua was.
	Line int
}

// Handler is given an error where it is thrown, and returns what is to be thrown instead. If it throws
// an error itself, it is given that too.
type Handler func(thrown Value) Value

// protection is what holds until the innermost call of Try returns.
type protection struct {
	handler  Handler
	maxDepth int
}

// Throw raises an error that a program can catch. It does not return.
func (m *Machine) Throw(value Value) {
	if handler := m.protection.handler; handler != nil {
		m.protection.maxDepth = MaxCallDepth + handlerDepth
		value = handler(value)
	}
	m.thrown = Error{Value: value}
	for depth := m.depth; depth > 0 && m.thrown.Line == 0; depth-- {
		m.thrown.Line = m.frames[depth].line
	}
	m.throwing = true
	panic("an error in Lua was not caught")
}

// Try is Call, but catches an error. It then leaves nothing in place of the function and its arguments.
// The handler may be nil.
func (m *Machine) Try(at int, handler Handler) (thrown Error, failed bool) {
	const throwSteps, stepsPerLevel = 30, 4
	depth, outer := m.depth, m.protection
	m.protection.handler = handler
	defer func() {
		m.protection = outer
		if !m.throwing {
			return // Any other panic goes on.
		}
		recover()
		thrown, failed = m.thrown, true
		m.throwing = false
		unwound := m.frames[m.depth].levels - m.frames[depth].levels
		clear(m.frames[depth+1 : m.depth+1])
		m.depth = depth
		m.stack = m.stack[:at]
		m.Spend(throwSteps + stepsPerLevel*unwound)
	}()
	m.Call(at)
	return Error{}, false
}

// Where returns the start of an error's message, such as "user_script:3: ". Level 0 is the running
// function, 1 is its caller, and so on. Native functions have no place, nor have those that made a tail call.
func (m *Machine) Where(level int) string {
	depth := m.depth
	for ; level > 0 && depth > 0; depth-- {
		m.Spend(1)
		level -= 1 + m.frames[depth].tailCalls
	}
	f := &m.frames[depth]
	hasPlace := level == 0 && depth > 0 && f.function.code != nil
	if !hasPlace {
		return ""
	}
	return place(f.line)
}

// ChunkName is what Redis calls a program in its errors.
const ChunkName = "user_script"

func place(line int) string { return fmt.Sprintf("%s:%d: ", ChunkName, line) }

// Fail throws a message, with the place of the function at a level. It does not return.
func (m *Machine) Fail(level int, format string, args ...any) {
	const formatSteps = 20
	m.Spend(formatSteps)
	message := m.Where(level) + fmt.Sprintf(format, args...)
	m.AllocateString(len(message))
	m.Allocate(2 * len(message)) // for its drafts
	m.Throw(String(message))
}

func (m *Machine) fail(format string, args ...any) { m.Fail(0, format, args...) }

// failOperand says that something cannot be done to a value, and which variable or field that came from.
func (m *Machine) failOperand(action string, value Value, source expression) {
	if role, name := describe(source); role != "" {
		m.fail("attempt to %s %s '%s' (a %s value)", action, role, name, value.kind)
	}
	m.fail("attempt to %s a %s value", action, value.kind)
}

func describe(e expression) (role, name string) {
	switch e := e.(type) {
	case *local:
		return "local", e.name
	case *upvalue:
		return "upvalue", e.name
	case *global:
		return "global", e.name.Text()
	case *index:
		return e.describe()
	}
	if e == generator {
		return "", "(for generator)"
	}
	return "", "?"
}

// CString returns what C would see of a string, which is all before the first zero byte.
func CString(s string) string {
	before, _, _ := strings.Cut(s, "\x00")
	return before
}
