package script

import (
	"math"
	"reflect"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// guards are what the rewriter has scripts call. A script that finds them in _G gains nothing.
var guards = library{concatGuard: concat, assignGuard: assign, builtGuard: built, boundGuard: loopBound,
	reserveGuard: reserve, keyGuard: constructorKey}

// concat works from the right, as Lua does, and joins each run of strings and numbers at once.
func concat(c call) int {
	result := c.arg(c.count())
	for next := c.count() - 1; next >= 1; {
		if !lua.LVCanConvToString(result) || !lua.LVCanConvToString(c.arg(next)) {
			result = c.concatObjects(c.arg(next), result)
			next--
			continue
		}
		last, _ := c.toString(result)
		parts := append(make([]string, 0, 8), last)
		length := len(last)
		for ; next >= 1 && lua.LVCanConvToString(c.arg(next)); next-- {
			part := c.text(next)
			parts = append(parts, part)
			length += len(part)
		}
		c.allocateString(length)
		slices.Reverse(parts)
		result = lua.LString(strings.Join(parts, ""))
	}
	return c.results(result)
}

func (c call) concatObjects(left, right lua.LValue) lua.LValue {
	handler := c.metamethod("__concat", left, right)
	if handler == lua.LNil {
		culprit := left
		if lua.LVCanConvToString(left) {
			culprit = right
		}
		c.fail("attempt to concatenate a %s value", culprit.Type())
	}
	return c.invoke(handler, left, right)
}

// metamethod returns the handler of the first table among the values that has one, or nil.
func (c call) metamethod(event string, values ...lua.LValue) lua.LValue {
	for _, value := range values {
		if value.Type() != lua.LTTable {
			continue
		}
		if handler := c.thread.GetMetaField(value, event); handler != lua.LNil {
			return handler
		}
	}
	return lua.LNil
}

// assign follows __newindex by itself, since that may lead to a frozen table.
func assign(c call) int {
	target, key, value := c.arg(1), c.arg(2), c.arg(3)
	for range lua.MaxTableGetLoop {
		table, isTable := target.(*lua.LTable)
		if !isTable {
			return c.fail("attempt to index a %s value", target.Type())
		}
		handler := c.metamethod("__newindex", table)
		if handler == lua.LNil || table.RawGet(key) != lua.LNil {
			c.store(table, key, value)
			return 0
		}
		if handler.Type() == lua.LTFunction {
			c.invoke(handler, table, key, value)
			return 0
		}
		c.spend(2)
		target = handler
	}
	return c.fail("loop in settable")
}

// store sets a field without metamethods. It pays afterwards, which is safe because no one field
// can make a table grow by more than maxList elements.
func (c call) store(table *lua.LTable, key, value lua.LValue) {
	if c.isFrozen(table) {
		c.failFrozen()
	}
	// Elements beyond the array would not count towards the list's length.
	if index, _ := key.(lua.LNumber); index == maxList+1 && table.RawGetInt(maxList) != lua.LNil {
		c.stop(errLongList)
	}
	before := tableBytes(table)
	c.thread.RawSet(table, key, value)
	if grown := tableBytes(table) - before; grown > 0 {
		c.noteList(arrayLength(table))
		c.allocate(grown)
	}
}

// reserve pays for the fields of a constructor that is about to run, and returns the amount for built.
func reserve(c call) int {
	c.paidElements = 0
	c.allocate(max(c.integer(1), 0))
	return 1
}

// constructorKey pays for the array that an integer key is about to need.
func constructorKey(c call) int {
	key := c.arg(1)
	index, isNumber := key.(lua.LNumber)
	if isNumber && isArrayIndex(index) && int(index) > c.paidElements {
		c.allocate(elementBytes * (int(index) - c.paidElements))
		c.paidElements = int(index)
		c.noteList(int(index))
	}
	return c.results(key)
}

// built pays for a new table, which is its last argument, less what reserve has taken.
func built(c call) int {
	table, reserved := c.table(c.count()), 0
	if c.count() > 1 {
		reserved = c.integer(1)
	}
	c.allocate(max(tableBytes(table)-reserved, 0))
	return c.results(table)
}

func loopBound(c call) int {
	n, isNumber := c.toNumber(c.arg(1))
	if !isNumber {
		c.fail("'for' needs a number, not a %s value", c.arg(1).Type())
	}
	return c.results(lua.LNumber(n))
}

// gopher-lua does not tell how large a table is, but its fields can be measured.
var arrayField, keysField = tableField("array"), tableField("keys")

func tableField(name string) int {
	field, _ := reflect.TypeFor[lua.LTable]().FieldByName(name)
	return field.Index[0]
}

// These include what a table throws away as it grows.
const emptyTableBytes, elementBytes, hashBytes, fieldBytes = 96, 64, 1024, 320

// tableBytes returns about how much memory a table takes. That never falls when a field is set.
func tableBytes(table *lua.LTable) int {
	fields := reflect.ValueOf(table).Elem()
	bytes := emptyTableBytes + elementBytes*fields.Field(arrayField).Cap()
	if keys := fields.Field(keysField).Len(); keys > 0 {
		bytes += hashBytes + fieldBytes*keys
	}
	return bytes
}

// arrayLength returns how many elements a table's array has, counting those that are nil.
func arrayLength(table *lua.LTable) int { return reflect.ValueOf(table).Elem().Field(arrayField).Len() }

// newList returns a table that has room for some elements, which are paid for.
func (m *machine) newList(elements int) *lua.LTable {
	m.allocate(emptyTableBytes + elementBytes*elements)
	return m.threads[0].CreateTable(elements, 0)
}

// newRecord returns a table with one field.
func (m *machine) newRecord(name, value string) *lua.LTable {
	m.allocate(emptyTableBytes + 3*fieldBytes)
	m.allocateString(len(value))
	record := m.threads[0].CreateTable(0, 1)
	record.RawSetString(name, lua.LString(value))
	return record
}

// stringArithmetic is the metamethods of strings. Without them gopher-lua would convert strings
// itself, and take "010" for 8.
var stringArithmetic = library{
	"__add": arithmetic("__add", func(a, b float64) float64 { return a + b }),
	"__sub": arithmetic("__sub", func(a, b float64) float64 { return a - b }),
	"__mul": arithmetic("__mul", func(a, b float64) float64 { return a * b }),
	"__div": arithmetic("__div", func(a, b float64) float64 { return a / b }),
	"__mod": arithmetic("__mod", func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }),
	"__pow": arithmetic("__pow", math.Pow),
	"__unm": func(c call) int { return c.results(lua.LNumber(-c.number(1))) },
}

func arithmetic(event string, operate func(a, b float64) float64) func(call) int {
	return func(c call) int {
		a, aIsNumber := c.toNumber(c.arg(1))
		b, bIsNumber := c.toNumber(c.arg(2))
		if aIsNumber && bIsNumber {
			return c.results(lua.LNumber(operate(a, b)))
		}
		if handler := c.metamethod(event, c.arg(2)); handler != lua.LNil {
			return c.results(c.invoke(handler, c.arg(1), c.arg(2)))
		}
		culprit := c.arg(1)
		if aIsNumber {
			culprit = c.arg(2)
		}
		return c.fail("attempt to perform arithmetic on a %s value", culprit.Type())
	}
}
