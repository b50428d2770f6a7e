package script

import "github.com/brightgate/tutti/internal/redis/lua"

var tableLibrary = library{
	"concat":   tableConcat,
	"foreach":  tableForEach,
	"foreachi": tableForEachIndex,
	"getn":     func(c call) int { return c.results(lua.Number(c.table(1).Length())) },
	"insert":   tableInsert,
	"maxn":     tableMaxN,
	"remove":   tableRemove,
	"sort":     tableSort,
}

func tableConcat(c call) int {
	separator, table := c.textOr(2, ""), c.table(1)
	first, last := c.integerOr(3, 1), c.lastIndex(4, table)
	result := builder{machine: c.machine}
	for i := first; i <= last; i++ {
		c.Spend(1)
		element := table.At(i)
		text, isText := c.ToString(element)
		if !isText {
			c.fail("invalid value (%s) at index %d in table for 'concat'", element.Kind(), i)
		}
		result.add(text)
		if i < last {
			result.add(separator)
		}
	}
	return c.results(result.value())
}

func tableForEach(c call) int {
	table, visit := c.table(1), c.ofKind(2, lua.FunctionKind)
	for key, value := range table.All {
		if result := c.Invoke(visit, key, value); !result.IsNil() {
			return c.results(result)
		}
	}
	return 0
}

func tableForEachIndex(c call) int {
	table, visit := c.table(1), c.ofKind(2, lua.FunctionKind)
	for i := range table.Length() {
		if result := c.Invoke(visit, lua.Number(i+1), table.At(i+1)); !result.IsNil() {
			return c.results(result)
		}
	}
	return 0
}

func tableInsert(c call) int {
	table := c.table(1)
	end := table.Length() + 1
	if c.Count() == 2 {
		table.SetAt(end, c.Arg(2))
		return 0
	}
	if c.Count() != 3 {
		c.fail("wrong number of arguments to 'insert'")
	}
	place := c.integer(2)
	table.Shift(place, end-1, 1)
	table.SetAt(place, c.Arg(3))
	return 0
}

func tableRemove(c call) int {
	table := c.table(1)
	last := table.Length()
	place := c.integerOr(2, last)
	if place < 1 || place > last {
		return 0
	}
	removed := table.At(place)
	table.Shift(place+1, last, -1)
	table.SetAt(last, lua.Nil)
	return c.results(removed)
}

func tableMaxN(c call) int {
	largest := 0.0
	for key := range c.table(1).All {
		if key.Kind() == lua.NumberKind && key.Float() > largest {
			largest = key.Float()
		}
	}
	return c.results(lua.Number(largest))
}

func tableSort(c call) int {
	s := sorter{c, c.table(1)}
	length := s.list.Length()
	if c.given(2) {
		c.ofKind(2, lua.FunctionKind)
	}
	s.sort(1, length)
	return 0
}

// sorter is a quicksort that makes the same comparisons and swaps as Lua's, since those decide the
// order of ties.
type sorter struct {
	call
	list *lua.Table
}

// element is a value with the index at which it was found.
type element struct {
	index int
	value lua.Value
}

func (s sorter) at(index int) element { return element{index, s.list.At(index)} }

func (s sorter) before(a, b element) bool {
	s.Spend(1)
	if !s.given(2) {
		return s.Less(a.value, b.value)
	}
	return s.Invoke(s.Arg(2), a.value, b.value).IsTrue()
}

func (s sorter) swap(a, b element) {
	s.Spend(1)
	s.list.SetAt(a.index, b.value)
	s.list.SetAt(b.index, a.value)
}

// order swaps two elements if they are out of order, and reports whether they were.
func (s sorter) order(low, high int) bool {
	a, b := s.at(low), s.at(high)
	isReversed := s.before(b, a)
	if isReversed {
		s.swap(a, b)
	}
	return isReversed
}

// sort recurses only into the smaller part, so its depth is logarithmic.
func (s sorter) sort(first, last int) {
	for first < last {
		s.order(first, last)
		if last-first == 1 {
			return
		}
		middle := (first + last) / 2
		if !s.order(first, middle) {
			s.order(middle, last)
		}
		if last-first == 2 {
			return
		}
		pivot := s.partition(first, middle, last)
		if pivot-first < last-pivot {
			s.sort(first, pivot-1)
			first = pivot + 1
		} else {
			s.sort(pivot+1, last)
			last = pivot - 1
		}
	}
}

// partition takes the middle element for the pivot, and returns where that ends up.
func (s sorter) partition(first, middle, last int) int {
	pivot := s.at(middle)
	s.swap(pivot, s.at(last-1))
	low, high := element{index: first}, element{index: last - 1}
	for {
		for low = s.at(low.index + 1); s.before(low, pivot); low = s.at(low.index + 1) {
			s.requireOrder(low.index <= last)
		}
		for high = s.at(high.index - 1); s.before(pivot, high); high = s.at(high.index - 1) {
			s.requireOrder(high.index >= first)
		}
		if high.index < low.index {
			s.swap(s.at(last-1), s.at(low.index))
			return low.index
		}
		s.swap(low, high)
	}
}

func (s sorter) requireOrder(isWithinRange bool) {
	if !isWithinRange {
		s.fail("invalid order function for sorting")
	}
}
