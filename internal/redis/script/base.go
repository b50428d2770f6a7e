package script

import (
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
)

const (
	// maxResults bounds the arguments and results of a library function, together.
	maxResults = 8000
	// maxProtected bounds how deep calls of pcall may be nested.
	maxProtected = 16
	// closureBytes is enough for a function in Go with the few variables that it captures.
	closureBytes = 128
)

// baseLibrary leaves out all that loads code, reaches an environment, prints or collects garbage.
var baseLibrary = library{
	"assert":       assert,
	"error":        raise,
	"getmetatable": getMetatable,
	"next":         next,
	"pcall":        protectedCall,
	"rawequal":     func(c call) int { return c.results(lua.Boolean(c.RawEqual(c.value(1), c.value(2)))) },
	"rawget":       func(c call) int { return c.results(c.table(1).Get(c.value(2))) },
	"rawset":       rawSet,
	"select":       selectArguments,
	"setmetatable": setMetatable,
	"tonumber":     toNumber,
	"tostring":     func(c call) int { return c.results(c.show(c.value(1))) },
	"type":         func(c call) int { return c.results(lua.String(c.value(1).Kind().String())) },
	"unpack":       unpack,
	"xpcall":       protectedCallWithHandler,
}

var metatableField, toStringEvent = lua.Name("__metatable"), lua.Name("__tostring")

func missingGlobal(c call) int {
	name, isText := c.ToString(c.Arg(2))
	if !isText {
		c.fail("Second argument to luaProtectedTableError must be a string or number")
	}
	return c.fail("Script attempted to access nonexistent global variable '%s'", c.cString(name))
}

func assert(c call) int {
	if !c.value(1).IsTrue() {
		c.fail("%s", c.cString(c.textOr(2, "assertion failed!")))
	}
	return c.Count()
}

func raise(c call) int {
	level := c.integerOr(2, 1)
	if c.Arg(1).IsText() && level > 0 {
		c.Fail(level, "%s", c.text(1))
	}
	c.Throw(c.Arg(1))
	return 0
}

// try calls the function at a position of the stack, as lua.Machine.Try does.
func (c call) try(at int, handler lua.Handler) (thrown lua.Value, failed bool) {
	if c.protected == maxProtected {
		c.fail("calls of pcall are nested too deeply")
	}
	c.protected++
	failure, failed := c.Try(at, handler)
	c.protected--
	return failure.Value, failed
}

func protectedCall(c call) int {
	c.value(1)
	c.Push(lua.Boolean(true))
	at := c.Top()
	for n := 1; n <= c.Count(); n++ {
		c.Push(c.Arg(n))
	}
	thrown, failed := c.try(at, nil)
	if !failed {
		return 1 + c.Top() - at
	}
	if thrown.Table() == nil {
		return c.results(lua.Boolean(false), thrown)
	}
	// As in Redis, the error of a command is caught as a string, and any other table with its field err.
	text := c.Index(thrown, errField)
	if text.IsText() {
		return c.results(lua.Boolean(false), text)
	}
	return c.results(lua.Boolean(false), thrown, text)
}

func protectedCallWithHandler(c call) int {
	// A handler that fails is given its own error, until Redis runs out of stack.
	const mostAttempts, attemptSteps, attemptBytes = 220, 30, 2 << 10
	m, handler, attempts := c.machine, c.value(2), 0
	c.Allocate(closureBytes)
	c.Push(lua.Boolean(true))
	at := c.Top()
	c.Push(c.Arg(1))
	thrown, failed := c.try(at, func(thrown lua.Value) lua.Value {
		if handler.Kind() != lua.FunctionKind || attempts == mostAttempts {
			return lua.String("error in error handling")
		}
		m.Spend(attemptSteps)
		m.Allocate(min(attempts, 1) * attemptBytes) // of Go's stack
		attempts++
		return m.Invoke(handler, thrown)
	})
	if failed {
		return c.results(lua.Boolean(false), thrown)
	}
	return 1 + c.Top() - at
}

// hasRoomFor reports whether a function may have that many results, and pays for them if so.
func (c call) hasRoomFor(results int) bool {
	if c.Count()+results > maxResults {
		return false
	}
	c.Spend(results / 2)
	return true
}

func getMetatable(c call) int {
	metatable := c.Metatable(c.value(1))
	if metatable == nil {
		return c.results(lua.Nil)
	}
	if disguise := metatable.Get(metatableField); !disguise.IsNil() {
		return c.results(disguise)
	}
	return c.results(metatable.Value())
}

func setMetatable(c call) int {
	table, metatable := c.table(1), c.Arg(2).Table()
	isRemoval := c.Count() >= 2 && !c.given(2)
	if metatable == nil && !isRemoval {
		c.failArgument(2, "nil or table expected")
	}
	if !c.Metamethod(table.Value(), metatableField).IsNil() {
		c.fail("cannot change a protected metatable")
	}
	table.SetMetatable(metatable)
	return c.results(table.Value())
}

func rawSet(c call) int {
	c.table(1).Set(c.value(2), c.value(3))
	return c.results(c.Arg(1))
}

// iterate makes pairs and ipairs.
func iterate(step, start lua.Value) func(call) int {
	return func(c call) int { return c.results(step, c.table(1).Value(), start) }
}

func next(c call) int {
	key, value := c.table(1).Next(c.Arg(2))
	if key.IsNil() {
		return c.results(lua.Nil)
	}
	return c.results(key, value)
}

func nextIndex(c call) int {
	index := c.integer(2) + 1
	value := c.table(1).At(index)
	if value.IsNil() {
		return 0
	}
	return c.results(lua.Number(index), value)
}

func selectArguments(c call) int {
	others := c.Count() - 1
	if strings.HasPrefix(c.Arg(1).Text(), "#") {
		return c.results(lua.Number(others))
	}
	first := c.integer(1)
	if first < 0 {
		first += others + 1
	}
	if first < 1 {
		c.failArgument(1, "index out of range")
	}
	return max(others-first+1, 0)
}

// lastIndex returns an argument that is an index, or else the length of a list.
func (c call) lastIndex(n int, list *lua.Table) int {
	if !c.given(n) {
		return list.Length()
	}
	return c.integer(n)
}

func unpack(c call) int {
	table := c.table(1)
	first, last := c.integerOr(2, 1), c.lastIndex(3, table)
	n := max(last-first+1, 0)
	if !c.hasRoomFor(n) {
		c.fail("too many results to unpack")
	}
	for i := range n {
		c.Push(table.At(first + i))
	}
	return n
}

func toNumber(c call) int {
	var n float64
	var ok bool
	if base := c.integerOr(2, 10); base == 10 {
		n, ok = c.ToNumber(c.value(1))
	} else {
		n, ok = c.readInBase(c.text(1), base)
	}
	if !ok {
		return c.results(lua.Nil)
	}
	return c.results(lua.Number(n))
}

// readInBase is C's strtoul, which wraps a negative number round, and saturates.
func (c call) readInBase(text string, base int) (float64, bool) {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyz"
	if base < 2 || base > len(digits) {
		c.failArgument(2, "base out of range")
	}
	c.Spend(len(text) / 2)
	text = strings.Trim(lua.CString(text), spaces)
	text, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		text = strings.TrimPrefix(text, "+")
	}
	if base == 16 && len(text) > 2 && strings.EqualFold(text[:2], "0x") {
		text = text[2:]
	}
	var n, overflow uint64
	for i := range len(text) {
		digit := strings.IndexByte(digits[:base], toLower(text[i]))
		if digit < 0 {
			return 0, false
		}
		high, low := bits.Mul64(n, uint64(base))
		sum, carry := bits.Add64(low, uint64(digit), 0)
		n = sum
		overflow |= high | carry
	}
	if isNegative {
		n = -n
	}
	if overflow != 0 {
		n = math.MaxUint64
	}
	return float64(n), text != ""
}

// show is tostring.
func (m *machine) show(value lua.Value) lua.Value {
	if handler := m.Metamethod(value, toStringEvent); !handler.IsNil() {
		return m.Invoke(handler, value)
	}
	return lua.String(m.plainText(value))
}

// plainText is tostring without metamethods.
func (m *machine) plainText(value lua.Value) string {
	const addressSteps, addressBytes = 4, 32
	switch value.Kind() {
	case lua.NilKind:
		return "nil"
	case lua.BooleanKind:
		if value.IsTrue() {
			return "true"
		}
		return "false"
	case lua.UserdataKind:
		return "userdata: (nil)"
	case lua.TableKind, lua.FunctionKind:
		// A serial number passes for an address.
		m.Spend(addressSteps)
		m.AllocateString(addressBytes)
		return value.Kind().String() + ": 0x" + strconv.FormatUint(1<<44|uint64(value.Serial()), 16)
	}
	text, _ := m.ToString(value)
	return text
}
