package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"

	lua "github.com/yuin/gopher-lua"
)

// jsonLibrary is Lua CJSON with its default settings. Go's own package would not do: it cannot be
// interrupted, and it replaces bytes that are not UTF-8.
var jsonLibrary = library{"encode": encodeJSON, "decode": decodeJSON}

const (
	maxJSONDepth   = 1000
	jsonValueSteps = 4
	// jsonBytesPerStep is how much of a string is escaped or unescaped in the time of one instruction.
	jsonBytesPerStep = 8
)

// jsonEscapes holds what stands for each byte in a string, unless that is the byte itself.
var jsonEscapes = func() (escapes [256]string) {
	for b := range ' ' {
		escapes[b] = fmt.Sprintf(`\u%04x`, b)
	}
	escapes[0x7f] = `\u007f`
	for i := range len(escapedBytes) {
		escapes[escapedBytes[i]] = `\` + escapeLetters[i:i+1]
	}
	return escapes
}()

const escapedBytes, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

type jsonEncoder struct {
	call
	text builder
}

func encodeJSON(c call) int {
	e := jsonEncoder{c, builder{machine: c.machine}}
	e.encode(c.value(1), 1)
	return c.results(lua.LString(e.text.finish()))
}

func (e *jsonEncoder) encode(value lua.LValue, depth int) {
	e.spend(jsonValueSteps)
	if value == lua.LNil || value == e.jsonNull {
		e.text.add("null")
		return
	}
	switch v := value.(type) {
	case lua.LBool:
		e.text.add(v.String())
	case lua.LString:
		e.encodeString(string(v))
	case lua.LNumber:
		if math.IsInf(float64(v), 0) || math.IsNaN(float64(v)) {
			e.fail("Cannot serialise number: must not be NaN or Inf")
		}
		e.text.add(formatNumber(float64(v)))
	case *lua.LTable:
		if depth > maxJSONDepth {
			e.fail("Cannot serialise, excessive nesting (%d)", depth)
		}
		if length := e.arrayLength(v); length > 0 {
			e.encodeArray(v, length, depth)
		} else {
			e.encodeObject(v, depth)
		}
	default:
		e.fail("Cannot serialise %s: type not supported", value.Type())
	}
}

func (e *jsonEncoder) encodeString(s string) {
	e.spend(len(s) / jsonBytesPerStep)
	e.text.add(`"`)
	copied := 0
	for i := range len(s) {
		if escape := jsonEscapes[s[i]]; escape != "" {
			e.spend(1)
			e.text.add(s[copied:i])
			e.text.add(escape)
			copied = i + 1
		}
	}
	e.text.add(s[copied:])
	e.text.add(`"`)
}

// arrayLength returns a table's largest key if all are positive integers, and else zero.
func (e *jsonEncoder) arrayLength(table *lua.LTable) int {
	const alwaysDense = 10
	largest, keys := 0.0, 0.0
	for key := range e.fields(table) {
		n, isNumber := key.(lua.LNumber)
		if !isNumber || n < 1 || float64(n) != math.Floor(float64(n)) {
			return 0
		}
		largest = max(largest, float64(n))
		keys++
	}
	if largest > alwaysDense && largest > 2*keys {
		e.fail("Cannot serialise table: excessively sparse array")
	}
	return int(largest)
}

func (e *jsonEncoder) encodeArray(table *lua.LTable, length, depth int) {
	separator := "["
	for i := 1; i <= length; i++ {
		e.text.add(separator)
		e.encode(element(table, i), depth+1)
		separator = ","
	}
	e.text.add("]")
}

func (e *jsonEncoder) encodeObject(table *lua.LTable, depth int) {
	e.text.add("{")
	separator := ""
	for key, value := range e.fields(table) {
		name, isName := e.toString(key)
		if !isName {
			e.fail("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		e.text.add(separator)
		e.encodeString(name)
		e.text.add(":")
		e.encode(value, depth+1)
		separator = ","
	}
	e.text.add("}")
}

type jsonDecoder struct {
	call
	size int
	rest string
}

func decodeJSON(c call) int {
	text := c.text(1)
	c.spend(len(text) / jsonBytesPerStep)
	d := jsonDecoder{c, len(text), text}
	value := d.decode(1)
	d.skipSpace()
	if d.rest != "" {
		d.expected("the end")
	}
	return c.results(value)
}

func (d *jsonDecoder) expected(what string) {
	d.fail("Expected %s but found invalid token at character %d", what, d.size-len(d.rest)+1)
}

func (d *jsonDecoder) skipSpace() { d.rest = strings.TrimLeft(d.rest, " \t\r\n") }

// take consumes a token, if it comes next.
func (d *jsonDecoder) take(token string) (found bool) {
	d.skipSpace()
	d.rest, found = strings.CutPrefix(d.rest, token)
	return found
}

func (d *jsonDecoder) require(token, what string) {
	if !d.take(token) {
		d.expected(what)
	}
}

func (d *jsonDecoder) decode(depth int) lua.LValue {
	d.spend(jsonValueSteps)
	switch {
	case d.take(`"`):
		return d.decodeString()
	case d.take("{"):
		return d.decodeTable("}", depth)
	case d.take("["):
		return d.decodeTable("]", depth)
	case d.take("true"):
		return lua.LTrue
	case d.take("false"):
		return lua.LFalse
	case d.take("null"):
		return d.jsonNull
	}
	after := strings.TrimLeft(d.rest, "+-.0123456789eE")
	n, isNumber := d.toNumber(lua.LString(d.rest[:len(d.rest)-len(after)]))
	if !isNumber {
		d.expected("value")
	}
	d.rest = after
	return lua.LNumber(n)
}

func (d *jsonDecoder) decodeTable(closing string, depth int) lua.LValue {
	if depth > maxJSONDepth {
		d.fail("Found too many nested data structures (%d)", depth)
	}
	table := d.newList(0)
	if d.take(closing) {
		return table
	}
	for index := 1; ; index++ {
		var key lua.LValue = lua.LNumber(index)
		if closing == "}" {
			d.require(`"`, "object key string")
			key = d.decodeString()
			d.require(":", "colon")
		}
		d.store(table, key, d.decode(depth+1))
		if d.take(closing) {
			return table
		}
		d.require(",", "comma or "+closing)
	}
}

// decodeString starts after the opening quote.
func (d *jsonDecoder) decodeString() lua.LValue {
	text := builder{machine: d.machine}
	for {
		d.spend(1)
		end := strings.IndexAny(d.rest, `"\`)
		if end < 0 {
			d.expected("the end of a string")
		}
		literal, closed := d.rest[:end], d.rest[end] == '"'
		d.rest = d.rest[end+1:]
		if closed && text.bytes == nil {
			return lua.LString(literal)
		}
		text.add(literal)
		if closed {
			return lua.LString(text.finish())
		}
		text.add(d.decodeEscape())
	}
}

// decodeEscape starts after the backslash.
func (d *jsonDecoder) decodeEscape() string {
	if d.rest != "" {
		if i := strings.IndexByte(escapeLetters, d.rest[0]); i >= 0 {
			d.rest = d.rest[1:]
			return escapedBytes[i : i+1]
		}
	}
	character := d.decodeCodeUnit("u")
	if utf16.IsSurrogate(character) {
		character = utf16.DecodeRune(character, d.decodeCodeUnit(`\u`))
	}
	return string(character)
}

func (d *jsonDecoder) decodeCodeUnit(prefix string) rune {
	const digits = 4
	rest, found := strings.CutPrefix(d.rest, prefix)
	unit, err := strconv.ParseUint(rest[:min(len(rest), digits)], 16, 16)
	if !found || err != nil || len(rest) < digits {
		d.expected("an escape code")
	}
	d.rest = rest[digits:]
	return rune(unit)
}
