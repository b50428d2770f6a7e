package script

import (
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// baseLibrary leaves out all that loads code, reaches an environment, prints or collects garbage.
var baseLibrary = library{
	"assert":       assert,
	"error":        raise,
	"getmetatable": getMetatable,
	"next":         next,
	"pcall":        protectedCall,
	"rawequal":     func(c call) int { return c.results(lua.LBool(c.value(1) == c.value(2))) },
	"rawget":       func(c call) int { return c.results(c.table(1).RawGet(c.value(2))) },
	"rawset":       rawSet,
	"select":       selectArguments,
	"setmetatable": setMetatable,
	"tonumber":     toNumber,
	"tostring":     toString,
	"type":         func(c call) int { return c.results(lua.LString(c.value(1).Type().String())) },
	"unpack":       unpack,
	"xpcall":       protectedCallWithHandler,
}

func missingGlobal(c call) int {
	return c.fail("Script attempted to access nonexistent global variable '%.100s'", c.text(2))
}

func assert(c call) int {
	if lua.LVAsBool(c.value(1)) {
		return c.count()
	}
	if c.given(2) {
		return c.fail("%s", c.text(2))
	}
	return c.fail("assertion failed!")
}

func raise(c call) int {
	level := c.integerOr(2, 1)
	if text, isText := c.toString(c.arg(1)); isText && level > 0 {
		return c.throw(lua.LString(position(c.thread, level) + text))
	}
	return c.throw(c.arg(1))
}

// try calls argument 1 with the next few arguments, on a thread of its own. It pushes true and the
// results and returns how many those are, or else returns what was thrown.
func (c call) try(arguments int) (pushed int, thrown lua.LValue) {
	const threadBytes = 64 << 10
	if c.protected == maxProtected {
		c.fail("calls of pcall are nested too deeply")
	}
	function := c.value(1)
	if c.protected+1 == len(c.threads) {
		c.allocate(threadBytes)
		c.addThread()
	}
	inner := c.threads[c.protected+1]
	defer inner.SetTop(0)
	c.limitResults(arguments)
	inner.Push(c.entry)
	inner.Push(function)
	for i := range arguments {
		inner.Push(c.arg(2 + i))
	}
	c.protected++
	thrown = c.protect(inner)
	c.protected--
	if thrown != nil {
		return 0, thrown
	}
	c.limitResults(inner.GetTop())
	c.thread.Push(lua.LTrue)
	for i := range inner.GetTop() {
		c.thread.Push(inner.Get(1 + i))
	}
	return 1 + inner.GetTop(), nil
}

func protectedCall(c call) int {
	pushed, thrown := c.try(c.count() - 1)
	if thrown == nil {
		return pushed
	}
	// As in Redis, the error of a command is caught as a string.
	if text, isReply := stringField(thrown, "err"); isReply {
		thrown = lua.LString(text)
	}
	return c.results(lua.LFalse, thrown)
}

func protectedCallWithHandler(c call) int {
	handler := c.value(2)
	pushed, thrown := c.try(0)
	if thrown == nil {
		return pushed
	}
	c.thread.SetTop(0)
	c.results(handler, thrown)
	if _, again := c.try(1); again != nil {
		return c.results(lua.LFalse, lua.LString("error in error handling"))
	}
	return c.results(lua.LFalse, c.arg(4)) // after the handler, its argument and true
}

// limitResults pays for values that are about to be pushed.
func (c call) limitResults(n int) {
	if n > maxResults {
		c.fail("too many results to unpack")
	}
	c.spend(n / 2)
}

func getMetatable(c call) int {
	table, isTable := c.value(1).(*lua.LTable)
	if isTable && c.isFrozen(table) {
		return c.results(lua.LNil)
	}
	return c.results(c.thread.GetMetatable(c.arg(1)))
}

func setMetatable(c call) int {
	table := c.changeable(1)
	if c.value(2) != lua.LNil && c.arg(2).Type() != lua.LTTable {
		c.failType(2, "nil or table")
	}
	if c.metamethod("__metatable", table) != lua.LNil {
		c.fail("cannot change a protected metatable")
	}
	table.Metatable = c.arg(2)
	c.noteMetatable()
	return c.results(table)
}

func rawSet(c call) int {
	c.store(c.table(1), c.value(2), c.value(3))
	return c.results(c.arg(1))
}

// iterate makes pairs and ipairs.
func iterate(step *lua.LFunction, start lua.LValue) func(call) int {
	return func(c call) int { return c.results(step, c.table(1), start) }
}

func next(c call) int {
	c.spend(2)
	table, last := c.table(1), c.arg(2)
	// If table.remove has shortened the array to before the last key, gopher-lua would skip a field.
	if index, isNumber := last.(lua.LNumber); isNumber && isArrayIndex(index) && int(index) > arrayLength(table) {
		last = lua.LNil
		if length := arrayLength(table); length > 0 {
			last = lua.LNumber(length)
		}
	}
	key, value := table.Next(last)
	if key == lua.LNil {
		return c.results(lua.LNil)
	}
	return c.results(key, value)
}

func isArrayIndex(n lua.LNumber) bool {
	return n >= 1 && n < lua.LNumber(lua.MaxArrayIndex) && n == lua.LNumber(int(n))
}

func nextIndex(c call) int {
	index := c.integer(2) + 1
	value := element(c.table(1), index)
	if value == lua.LNil {
		return 0
	}
	return c.results(lua.LNumber(index), value)
}

// element returns table[index], without metamethods.
func element(table *lua.LTable, index int) lua.LValue {
	if index >= 1 && index < lua.MaxArrayIndex {
		return table.RawGetInt(index)
	}
	return table.RawGet(lua.LNumber(index))
}

func selectArguments(c call) int {
	others := c.count() - 1
	if c.arg(1) == lua.LString("#") {
		return c.results(lua.LNumber(others))
	}
	first := c.integer(1)
	if first < 0 {
		first += others + 1
	}
	if first < 1 {
		c.fail("bad argument #1 (index out of range)")
	}
	return max(others-first+1, 0)
}

func unpack(c call) int {
	table := c.table(1)
	first, last := c.integerOr(2, 1), c.integerOr(3, table.Len())
	n := max(last-first+1, 0)
	c.limitResults(n)
	for i := range n {
		c.thread.Push(element(table, first+i))
	}
	return n
}

func toNumber(c call) int {
	base := c.integerOr(2, 10)
	if base == 10 {
		if n, ok := c.toNumber(c.value(1)); ok {
			return c.results(lua.LNumber(n))
		}
		return c.results(lua.LNil)
	}
	if base < 2 || base > 36 {
		c.fail("bad argument #2 (base out of range)")
	}
	digits := c.text(1)
	if len(digits) > maxNumeral {
		return c.results(lua.LNil)
	}
	digits = strings.ToLower(strings.Trim(digits, spaces))
	if base == 16 {
		digits = strings.TrimPrefix(digits, "0x")
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if err != nil {
		return c.results(lua.LNil)
	}
	return c.results(lua.LNumber(n))
}

func toString(c call) int {
	value := c.value(1)
	if handler := c.metamethod("__tostring", value); handler != lua.LNil {
		return c.results(c.invoke(handler, value))
	}
	text, isText := c.toString(value)
	if !isText {
		c.spend(conversionSteps)
		text = value.String()
	}
	return c.results(lua.LString(text))
}
