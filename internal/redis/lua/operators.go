package lua

import (
	"math"
	"strings"
	"unsafe"
)

// This file has the meaning of the operators, with their metamethods. Their expressions are passed
// along only so that an error can name the culprit.

// maxHandlers bounds a chain of __index or __newindex.
const maxHandlers = 100

// Name returns a string that is quick to look up.
func Name(s string) Value { return hashString(s, func(int) {}) }

var (
	indexEvent, newIndexEvent = Name("__index"), Name("__newindex")
	callEvent, concatEvent    = Name("__call"), Name("__concat")
	equalEvent                = Name("__eq")
	lessEvent, atMostEvent    = Name("__lt"), Name("__le")

	arithmeticEvents = [...]Value{add: Name("__add"), subtract: Name("__sub"), multiply: Name("__mul"),
		divide: Name("__div"), modulo: Name("__mod"), power: Name("__pow"), negate: Name("__unm")}
)

// Metatable returns a value's metatable, or nil.
func (m *Machine) Metatable(v Value) *Table {
	switch v.kind {
	case TableKind:
		return v.Table().metatable
	case StringKind:
		return m.StringMetatable
	}
	return nil
}

// Metamethod returns a field of a value's metatable, or nil.
func (m *Machine) Metamethod(v, event Value) Value {
	metatable := m.Metatable(v)
	if metatable == nil {
		return Nil
	}
	m.Spend(1)
	return metatable.Get(event)
}

// eitherMetamethod prefers that of the left operand.
func (m *Machine) eitherMetamethod(a, b, event Value) Value {
	if handler := m.Metamethod(a, event); !handler.IsNil() {
		return handler
	}
	return m.Metamethod(b, event)
}

// commonMetamethod returns nil unless both operands have the same one.
func (m *Machine) commonMetamethod(a, b, event Value) Value {
	handler := m.Metamethod(a, event)
	if handler.IsNil() || !m.RawEqual(handler, m.Metamethod(b, event)) {
		return Nil
	}
	return handler
}

// Index is object[key].
func (m *Machine) Index(object, key Value) Value { return m.index(object, key, nil) }

func (m *Machine) index(object, key Value, source expression) Value {
	for range maxHandlers {
		m.Spend(1)
		table := object.Table()
		if table != nil {
			if value := table.Get(key); !value.IsNil() {
				return value
			}
		}
		handler := m.Metamethod(object, indexEvent)
		switch {
		case handler.kind == FunctionKind:
			return m.Invoke(handler, object, key)
		case handler.IsNil() && table != nil:
			return Nil
		case handler.IsNil():
			m.failOperand("index", object, source)
		}
		object, source = handler, nil
	}
	m.fail("loop in gettable")
	return Nil
}

// setIndex is object[key] = value.
func (m *Machine) setIndex(object, key, value Value, source expression) {
	for range maxHandlers {
		m.Spend(1)
		handler := m.Metamethod(object, newIndexEvent)
		if table := object.Table(); table != nil {
			table.checkChangeable()
			// The key gets its place even if the handler gets the value.
			slot := table.slot(key)
			if handler.IsNil() || !slot.IsNil() {
				*slot = value
				return
			}
		}
		switch handler.kind {
		case FunctionKind:
			m.Invoke(handler, object, key, value)
			return
		case NilKind:
			m.failOperand("index", object, source)
		}
		object, source = handler, nil
	}
	m.fail("loop in settable")
}

type arithmeticOperator uint8

const (
	add arithmeticOperator = iota
	subtract
	multiply
	divide
	modulo
	power
	// negate ignores its second operand, which is the same as its first.
	negate
)

func (op arithmeticOperator) apply(a, b float64) float64 {
	switch op {
	case add:
		return a + b
	case subtract:
		return a - b
	case multiply:
		return a * b
	case divide:
		return a / b
	case modulo:
		return a - float64(math.Floor(a/b)*b) // The conversion keeps Go from fusing two roundings into one.
	case power:
		return Pow(a, b)
	}
	return -a
}

func (op arithmeticOperator) steps() int {
	switch op {
	case modulo:
		return 2
	case power:
		return PowerSteps
	}
	return 1
}

// calculate is arithmetic on operands that are not both numbers.
func (m *Machine) calculate(op arithmeticOperator, a, b Value, left, right expression) Value {
	x, aIsNumber := m.ToNumber(a)
	y, bIsNumber := m.ToNumber(b)
	if aIsNumber && bIsNumber {
		return Number(op.apply(x, y))
	}
	handler := m.eitherMetamethod(a, b, arithmeticEvents[op])
	if handler.IsNil() && aIsNumber {
		m.failOperand("perform arithmetic on", b, right)
	}
	if handler.IsNil() {
		m.failOperand("perform arithmetic on", a, left)
	}
	return m.Invoke(handler, a, b)
}

func (m *Machine) equal(a, b Value) bool {
	if m.RawEqual(a, b) {
		return true
	}
	if a.kind != TableKind || b.kind != TableKind {
		return false
	}
	handler := m.commonMetamethod(a, b, equalEvent)
	return !handler.IsNil() && m.Invoke(handler, a, b).IsTrue()
}

// Less is a < b.
func (m *Machine) Less(a, b Value) bool {
	switch {
	case a.kind == NumberKind && b.kind == NumberKind:
		return a.Float() < b.Float()
	case a.kind == StringKind && b.kind == StringKind:
		return m.compare(a.Text(), b.Text()) < 0
	}
	handler := m.commonMetamethod(a, b, lessEvent)
	if handler.IsNil() {
		m.failComparison(a, b)
	}
	return m.Invoke(handler, a, b).IsTrue()
}

// atMost is a <= b.
func (m *Machine) atMost(a, b Value) bool {
	switch {
	case a.kind == NumberKind && b.kind == NumberKind:
		return a.Float() <= b.Float()
	case a.kind == StringKind && b.kind == StringKind:
		return m.compare(a.Text(), b.Text()) <= 0
	}
	if handler := m.commonMetamethod(a, b, atMostEvent); !handler.IsNil() {
		return m.Invoke(handler, a, b).IsTrue()
	}
	handler := m.commonMetamethod(b, a, lessEvent)
	if handler.IsNil() {
		m.failComparison(a, b)
	}
	return !m.Invoke(handler, b, a).IsTrue()
}

func (m *Machine) compare(a, b string) int {
	m.Spend(min(len(a), len(b)) / bytesPerStep)
	return strings.Compare(a, b)
}

func (m *Machine) failComparison(a, b Value) {
	if a.kind == b.kind {
		m.fail("attempt to compare two %s values", a.kind)
	}
	m.fail("attempt to compare %s with %s", a.kind, b.kind)
}

// concatenate takes the values from a position of the stack on. It works from the right, and joins
// each run of strings and numbers at once.
func (m *Machine) concatenate(at int, chain *concatenation) Value {
	for last := len(m.stack) - 1; last > at; last = len(m.stack) - 1 {
		first := last - 1
		a, b := m.stack[first], m.stack[last]
		var result Value
		if a.IsText() && b.IsText() {
			for first > at && m.stack[first-1].IsText() {
				first--
			}
			result = m.join(m.stack[first:])
		} else {
			handler := m.eitherMetamethod(a, b, concatEvent)
			if handler.IsNil() && a.IsText() {
				m.failOperand("concatenate", b, chain.part(last-at))
			}
			if handler.IsNil() {
				m.failOperand("concatenate", a, chain.part(first-at))
			}
			result = m.Invoke(handler, a, b)
		}
		m.stack = append(m.stack[:first], result)
	}
	return m.Take(at)
}

func (m *Machine) join(parts []Value) Value {
	length, forNumbers := 0, 0
	for _, part := range parts {
		length += len(part.Text())
		if part.kind == NumberKind {
			forNumbers += NumeralBytes
		}
	}
	m.AllocateString(length)
	m.Allocate(forNumbers)
	text := make([]byte, 0, length+forNumbers)
	for _, part := range parts {
		if part.kind == NumberKind {
			text = m.AppendNumber(text, part.Float(), luaDigits)
		} else {
			text = append(text, part.Text()...)
		}
	}
	checkLength(len(text))
	return String(unsafe.String(unsafe.SliceData(text), len(text)))
}
