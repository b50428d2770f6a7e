package lua

import (
	"math"
	"unsafe"
)

// Kind is the type of a value.
type Kind uint8

// The kinds of values. There are no coroutines.
const (
	NilKind Kind = iota
	BooleanKind
	NumberKind
	StringKind
	TableKind
	FunctionKind
	UserdataKind
	// cellKind is found only on the stack, in place of a variable that a function has captured.
	cellKind
)

// String returns what Lua's function type does.
func (k Kind) String() string {
	return [...]string{"nil", "boolean", "number", "string", "table", "function", "userdata", "cell"}[k]
}

// Value is any value of Lua's. It is not an interface, because putting a number or a string in one
// allocates. Only this file knows how it is packed, and it checks the kind before it unpacks a pointer.
type Value struct {
	_ [0]func() // Go's == would compare the addresses of strings. Use RawEqual.
	// pointer leads to a string's bytes, a table, a function or a cell.
	pointer unsafe.Pointer
	// bits holds a boolean, a number, or a serial number. For a string it holds the length, and above
	// that the hash, or zero if that has not been worked out.
	bits uint64
	kind Kind
}

const valueBytes = int(unsafe.Sizeof(Value{}))

// Nil is the zero Value. Null is the only userdata there is, and stands for JSON's null.
var Nil, Null = Value{}, Value{kind: UserdataKind}

// Boolean returns true or false as a value.
func Boolean(b bool) Value {
	if b {
		return Value{kind: BooleanKind, bits: 1}
	}
	return Value{kind: BooleanKind}
}

// Number returns a number as a value.
func Number[N int | int32 | int64 | byte | float64](n N) Value {
	return Value{kind: NumberKind, bits: math.Float64bits(float64(n))}
}

// String returns a string as a value. Whoever made the string pays for it.
func String(s string) Value {
	return Value{kind: StringKind, pointer: unsafe.Pointer(unsafe.StringData(s)), bits: uint64(len(s))}
}

// Value returns the table as a value.
func (t *Table) Value() Value {
	return Value{kind: TableKind, pointer: unsafe.Pointer(t), bits: uint64(t.serial)}
}

func (f *function) value(serial uint32) Value {
	return Value{kind: FunctionKind, pointer: unsafe.Pointer(f), bits: uint64(serial)}
}

func cellValue(cell *Value) Value { return Value{kind: cellKind, pointer: unsafe.Pointer(cell)} }

// Kind returns the value's type.
func (v Value) Kind() Kind { return v.kind }

// IsNil reports whether the value is nil.
func (v Value) IsNil() bool { return v.kind == NilKind }

// IsTrue reports whether the value is neither nil nor false.
func (v Value) IsTrue() bool { return v.kind > BooleanKind || v.bits != 0 }

// IsText reports whether the value is a string, or a number, which serves as one.
func (v Value) IsText() bool { return v.kind == StringKind || v.kind == NumberKind }

// Float returns the number that the value must be.
func (v Value) Float() float64 { return math.Float64frombits(v.bits) }

// Text returns the string that the value is, or else an empty one.
func (v Value) Text() string {
	if v.kind != StringKind {
		return ""
	}
	return unsafe.String((*byte)(v.pointer), uint32(v.bits))
}

// Table returns the table that the value is, or else nil.
func (v Value) Table() *Table {
	if v.kind != TableKind {
		return nil
	}
	return (*Table)(v.pointer)
}

// Serial tells a table or a function from all others of its run.
func (v Value) Serial() uint32 { return uint32(v.bits) }

func (v Value) function() *function {
	if v.kind != FunctionKind {
		return nil
	}
	return (*function)(v.pointer)
}

func (v Value) cell() *Value {
	if v.kind != cellKind {
		return nil
	}
	return (*Value)(v.pointer)
}

func (v Value) stringHash() uint32 { return uint32(v.bits >> 32) }

func (v Value) withHash(hash uint32) Value {
	v.bits |= uint64(hash) << 32
	return v
}

// RawEqual is == without metamethods.
func (m *Machine) RawEqual(a, b Value) bool {
	switch {
	case a.kind != b.kind:
		return false
	case a.kind == NumberKind:
		return a.Float() == b.Float()
	case a.kind != StringKind:
		return a.pointer == b.pointer && a.bits == b.bits
	}
	x, y := a.Text(), b.Text()
	if len(x) == len(y) {
		m.Spend(len(x) / bytesPerStep)
	}
	return x == y
}
