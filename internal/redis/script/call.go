package script

import (
	"fmt"
	"math"

	lua "github.com/yuin/gopher-lua"
)

// call is one call of a library function. Arguments are numbered from 1.
type call struct {
	*machine
	thread *lua.LState
}

func (c call) count() int { return c.thread.GetTop() }

// arg returns an argument, or nil if there are fewer.
func (c call) arg(n int) lua.LValue { return c.thread.Get(n) }

func (c call) given(n int) bool { return c.arg(n) != lua.LNil }

func (c call) value(n int) lua.LValue {
	if n > c.count() {
		c.fail("bad argument #%d (value expected)", n)
	}
	return c.arg(n)
}

func (c call) text(n int) string {
	s, ok := c.toString(c.arg(n))
	if !ok {
		c.failType(n, "string")
	}
	return s
}

func (c call) number(n int) float64 {
	number, ok := c.toNumber(c.arg(n))
	if !ok {
		c.failType(n, "number")
	}
	return number
}

// integer returns an argument that is a position or a count. It is small enough for any sum or
// product of two not to overflow.
func (c call) integer(n int) int {
	return int(min(max(truncate(c.number(n)), -math.MaxInt32), math.MaxInt32))
}

func (c call) integerOr(n, otherwise int) int {
	if !c.given(n) {
		return otherwise
	}
	return c.integer(n)
}

func (c call) table(n int) *lua.LTable {
	table, ok := c.arg(n).(*lua.LTable)
	if !ok {
		c.failType(n, "table")
	}
	return table
}

// changeable is table for a function that changes its argument.
func (c call) changeable(n int) *lua.LTable {
	table := c.table(n)
	if c.isFrozen(table) {
		c.failFrozen()
	}
	return table
}

func (c call) results(values ...lua.LValue) int {
	for _, value := range values {
		c.thread.Push(value)
	}
	return len(values)
}

// invoke calls a function of the script's, and returns its first result.
func (c call) invoke(function lua.LValue, arguments ...lua.LValue) lua.LValue {
	c.spend(2)
	c.thread.Push(function)
	c.thread.Call(c.results(arguments...), 1)
	result := c.thread.Get(-1)
	c.thread.Pop(1)
	return result
}

// throw raises an error that the script may catch. Like the methods below, it never returns.
func (c call) throw(value lua.LValue) int {
	c.thread.Error(value, 0)
	return 0
}

func (c call) fail(format string, args ...any) int {
	return c.throw(lua.LString(position(c.thread, 1) + fmt.Sprintf(format, args...)))
}

func (c call) failType(n int, expected string) {
	got := c.arg(n).Type().String()
	if n > c.count() {
		got = "no value"
	}
	c.fail("bad argument #%d (%s expected, got %s)", n, expected, got)
}

func (c call) failFrozen() int { return c.fail("Attempt to modify a readonly table") }

// stringField returns a field of a value, if that is a table and the field a string.
func stringField(value lua.LValue, name string) (string, bool) {
	table, isTable := value.(*lua.LTable)
	if !isTable {
		return "", false
	}
	text, isText := table.RawGetString(name).(lua.LString)
	return string(text), isText
}
