// Package lua is the language Lua 5.1, without its libraries, for programs that nobody trusts.
//
// Compile turns a text into a tree (lexer.go, parser.go, scope.go), whose nodes evaluate themselves
// on a Machine (expression.go, statement.go). Two rules hold throughout:
//
//   - All work is paid for, in steps and in bytes, so that the host can pause or stop any program.
//   - Where the manual leaves something open and a program can see it, such as the order of a
//     table's fields, this package does what the reference implementation in Redis does.
package lua

import (
	"fmt"
	"math"
)

const (
	// MaxString bounds the bytes of a string, and MaxList the elements of a table's array.
	MaxString, MaxList = 2 << 20, 1 << 15
	// MaxCallDepth bounds the calls that are under way. Tail calls do not count.
	MaxCallDepth = 256
	// handlerDepth is how much deeper the handler of an error may go, since that may be a stack overflow.
	handlerDepth = 16

	// bytesPerStep is how much can be allocated, copied or compared in the time of one step.
	bytesPerStep = 64
	// valuesPerStep is how many values can be copied or skipped in that time.
	valuesPerStep = 4

	// keptValues is the size of the stack with which every run begins.
	keptValues = 128
	// firstSerial is above the serial number of all that a host makes before its first run.
	firstSerial = 1 << 16
)

// Excess is what a machine panics with when a program passes MaxString or MaxList. Like any other
// panic that is not an error of Lua's, it ends the run, and the program cannot catch it.
type Excess string

// Usage is an amount of work. Memory counts all that is allocated, whether or not it is still in use.
type Usage struct{ Steps, Memory int }

// Machine runs programs, one at a time. Its tables and functions must not be given to another.
type Machine struct {
	Globals *Table
	// StringMetatable is the metatable of every string.
	StringMetatable *Table
	// RoundsLikeRedis takes away the exception in AppendNumber, for tests that compare the two.
	// It gains them an exact comparison with Redis, and nothing that was measured. It is off because rounded versions let
	// an expired holder buy another's seats, so only those tests may turn it on. See journal/w10-versions-in-scripts.md.
	RoundsLikeRedis bool

	// Check is called whenever a part of Used has passed that of CheckAt, as a rule before the work is
	// done. It must move CheckAt on, or panic to end the run.
	Used, CheckAt Usage
	Check         func()

	// stack holds the variables of every call under way, and the arguments and results of calls.
	// It may move whenever something is pushed.
	stack     []Value
	keptStack [keptValues]Value
	// frames[depth] is the innermost call, and frames[0] stands for the host.
	frames     [1 + MaxCallDepth + handlerDepth]Frame
	depth      int
	protection protection
	// mostLevels is how much of Go's stack has been paid for. See Frame.levels.
	mostLevels int
	// serial numbers tables and functions, in place of addresses that would differ from run to run.
	serial uint32
	// thrown is the error on its way to a call of Try, if throwing is set.
	thrown   Error
	throwing bool
}

// NewMachine returns a machine with no global variables, and no limits until CheckAt is set.
func NewMachine() *Machine {
	m := new(Machine)
	m.Reset()
	m.serial = 0
	m.Globals = m.NewTable(0, 0)
	return m
}

// Reset forgets a run, however it ended, and its limits. If the run could reach only frozen tables from before it,
// the next one cannot tell that there was any.
func (m *Machine) Reset() {
	m.Used = Usage{}
	m.CheckAt = Usage{math.MaxInt, math.MaxInt}
	clear(m.keptStack[:])
	m.stack = m.keptStack[:0]
	clear(m.frames[:m.depth+1])
	m.depth = 0
	m.protection = protection{maxDepth: MaxCallDepth}
	m.mostLevels = freeLevels
	m.serial = firstSerial
	m.thrown = Error{}
	m.throwing = false
}

// SetGlobal sets a global variable, even if the globals are frozen.
func (m *Machine) SetGlobal(name, value Value) { *m.Globals.slot(name) = value }

// Spend pays for work. A step is about one operator or statement.
func (m *Machine) Spend(steps int) {
	m.Used.Steps += steps
	if m.Used.Steps > m.CheckAt.Steps {
		m.Check()
	}
}

// Scan pays for copying, comparing or searching bytes.
func (m *Machine) Scan(bytes int) { m.Spend(1 + bytes/bytesPerStep) }

// Allocate pays for memory.
func (m *Machine) Allocate(bytes int) {
	m.Used.Memory += bytes
	if m.Used.Memory > m.CheckAt.Memory {
		m.Check()
	}
	m.Scan(bytes)
}

// AllocateString pays for a new string.
func (m *Machine) AllocateString(length int) {
	const rounding = 16
	checkLength(length)
	m.Allocate(length + rounding)
}

func checkLength(length int) {
	if length > MaxString {
		panic(Excess(fmt.Sprintf("made a string of more than %d bytes", MaxString)))
	}
}

func (m *Machine) nextSerial() uint32 {
	m.serial++
	return m.serial
}

// Top returns how many values are on the stack, which is the position of the next.
func (m *Machine) Top() int { return len(m.stack) }

// Push puts a value on the stack.
func (m *Machine) Push(v Value) {
	if len(m.stack) == cap(m.stack) {
		m.growStack(len(m.stack) + 1)
	}
	m.stack = append(m.stack, v)
}

// Take removes the values from a position on, and returns the first of them, or nil.
func (m *Machine) Take(at int) Value {
	first := Nil
	if at < len(m.stack) {
		first = m.stack[at]
	}
	m.stack = m.stack[:at]
	return first
}

// setTop drops values, or adds nils.
func (m *Machine) setTop(top int) {
	if top > cap(m.stack) {
		m.growStack(top)
	}
	old := len(m.stack)
	m.stack = m.stack[:top]
	if top > old {
		m.Spend((top - old) / valuesPerStep)
		clear(m.stack[old:])
	}
}

// moveDown moves the values from one position on to a lower one, and drops those in between.
func (m *Machine) moveDown(from, to int) {
	m.Spend((len(m.stack) - from) / valuesPerStep)
	moved := copy(m.stack[to:], m.stack[from:])
	m.stack = m.stack[:to+moved]
}

func (m *Machine) growStack(needed int) {
	size := max(needed, 2*cap(m.stack))
	m.Allocate(size * valueBytes)
	m.stack = append(make([]Value, 0, size), m.stack...)
}
