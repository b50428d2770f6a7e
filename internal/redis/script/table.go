package script

import (
	"sort"

	lua "github.com/yuin/gopher-lua"
)

var tableLibrary = library{
	"concat": tableConcat,
	"getn":   func(c call) int { return c.results(lua.LNumber(c.table(1).Len())) },
	"insert": tableInsert,
	"maxn":   tableMaxN,
	"remove": tableRemove,
	"sort":   tableSort,
}

func tableConcat(c call) int {
	table, separator := c.table(1), ""
	if c.given(2) {
		separator = c.text(2)
	}
	result := builder{machine: c.machine}
	last := c.integerOr(4, table.Len())
	for i := c.integerOr(3, 1); i <= last; i++ {
		c.spend(1)
		text, isText := c.toString(element(table, i))
		if !isText {
			c.fail("invalid value (at index %d) in table for 'concat'", i)
		}
		result.add(text)
		if i < last {
			result.add(separator)
		}
	}
	return c.results(lua.LString(result.finish()))
}

func tableInsert(c call) int {
	table := c.changeable(1)
	end := table.Len() + 1
	if c.count() == 2 {
		c.store(table, lua.LNumber(end), c.arg(2))
		return 0
	}
	if c.count() != 3 {
		c.fail("wrong number of arguments to 'insert'")
	}
	place := c.integer(2)
	if place < 1 || place >= end {
		c.store(table, lua.LNumber(place), c.arg(3))
		return 0
	}
	c.spend((end - place) / 4)
	c.store(table, lua.LNumber(end), element(table, end-1))
	for i := end - 1; i > place; i-- {
		table.RawSetInt(i, table.RawGetInt(i-1))
	}
	table.RawSetInt(place, c.arg(3))
	return 0
}

func tableRemove(c call) int {
	table := c.changeable(1)
	length := table.Len()
	place := c.integerOr(2, length)
	if place < 1 || place > length {
		return 0
	}
	c.spend((length - place) / 8)
	return c.results(table.Remove(place))
}

func tableMaxN(c call) int {
	var largest lua.LNumber
	c.table(1).ForEach(func(key, _ lua.LValue) {
		c.spend(1)
		if n, isNumber := key.(lua.LNumber); isNumber {
			largest = max(largest, n)
		}
	})
	return c.results(largest)
}

// tableSort sorts a copy, so that a comparison may do what it likes to the table.
func tableSort(c call) int {
	table, before := c.changeable(1), c.arg(2)
	if c.given(2) && before.Type() != lua.LTFunction {
		c.failType(2, "function")
	}
	length := table.Len()
	c.allocate(elementBytes * length)
	values := make([]lua.LValue, length)
	for i := range values {
		values[i] = table.RawGetInt(i + 1)
	}
	sort.Slice(values, func(i, j int) bool {
		if before != lua.LNil {
			return lua.LVAsBool(c.invoke(before, values[i], values[j]))
		}
		c.spend(1)
		return c.thread.LessThan(values[i], values[j])
	})
	for i, value := range values {
		table.RawSetInt(i+1, value)
	}
	return 0
}
