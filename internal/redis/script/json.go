package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/brightgate/tutti/internal/redis/lua"
)

// jsonLibrary is Lua CJSON with its default settings. Go's own package would not do: it cannot be
// interrupted, and it replaces bytes that are not UTF-8.
var jsonLibrary = library{"encode": encodeJSON, "decode": decodeJSON}

const (
	maxJSONDepth   = 1000
	jsonValueSteps = 3
	jsonDigits     = 14
)

var jsonEscapes = func() (escaped escapes) {
	for b := range ' ' {
		escaped[b] = fmt.Sprintf(`\u%04x`, b)
	}
	escaped[0x7f] = `\u007f`
	for i := range len(escapedBytes) {
		escaped[escapedBytes[i]] = `\` + escapeLetters[i:i+1]
	}
	return escaped
}()

const escapedBytes, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

func (c call) requireOneArgument() {
	if c.Count() != 1 {
		c.failArgument(1, "expected 1 argument")
	}
}

type jsonEncoder struct {
	call
	json builder
}

func encodeJSON(c call) int {
	c.requireOneArgument()
	e := jsonEncoder{call: c, json: builder{machine: c.machine}}
	e.encode(c.Arg(1), 1)
	return c.results(e.json.value())
}

func (e *jsonEncoder) encode(value lua.Value, depth int) {
	e.Spend(jsonValueSteps)
	switch value.Kind() {
	case lua.NilKind, lua.UserdataKind:
		e.json.add("null")
	case lua.BooleanKind:
		e.json.add(strconv.FormatBool(value.IsTrue()))
	case lua.StringKind:
		e.json.addQuoted(value.Text(), &jsonEscapes)
	case lua.NumberKind:
		e.encodeNumber(value.Float())
	case lua.TableKind:
		if depth > maxJSONDepth {
			e.fail("Cannot serialise, excessive nesting (%d)", depth)
		}
		e.Recurse(depth)
		if length := e.arrayLength(value.Table()); length > 0 {
			e.encodeArray(value.Table(), length, depth)
		} else {
			e.encodeObject(value.Table(), depth)
		}
	default:
		e.fail("Cannot serialise %s: type not supported", value.Kind())
	}
}

func (e *jsonEncoder) encodeNumber(n float64) {
	if math.IsInf(n, 0) || math.IsNaN(n) {
		e.fail("Cannot serialise number: must not be NaN or Inf")
	}
	var buffer [lua.NumeralBytes]byte
	e.json.add(string(e.AppendNumber(buffer[:0], n, jsonDigits)))
}

// arrayLength returns a table's largest key if all are positive integers, and else no positive number.
func (e *jsonEncoder) arrayLength(table *lua.Table) int {
	const alwaysDense = 10
	largest, keys := 0, 0
	for key := range table.All {
		n := key.Float()
		isIndex := key.Kind() == lua.NumberKind && n >= 1 && n == math.Floor(n)
		if !isIndex {
			return 0
		}
		if n > math.MaxInt32 {
			largest = math.MinInt32 // CJSON's int overflows.
		} else {
			largest = max(largest, int(n))
		}
		keys++
	}
	if largest > alwaysDense && largest > 2*keys {
		e.fail("Cannot serialise table: excessively sparse array")
	}
	return largest
}

func (e *jsonEncoder) encodeArray(table *lua.Table, length, depth int) {
	separator := "["
	for i := 1; i <= length; i++ {
		e.json.add(separator)
		e.encode(table.At(i), depth+1)
		separator = ","
	}
	e.json.add("]")
}

func (e *jsonEncoder) encodeObject(table *lua.Table, depth int) {
	e.json.add("{")
	separator := ""
	for key, value := range table.All {
		e.Spend(jsonValueSteps)
		e.json.add(separator)
		switch key.Kind() {
		case lua.StringKind:
			e.json.addQuoted(key.Text(), &jsonEscapes)
		case lua.NumberKind:
			e.json.add(`"`)
			e.encodeNumber(key.Float())
			e.json.add(`"`)
		default:
			e.fail("Cannot serialise %s: table key must be a number or string", key.Kind())
		}
		e.json.add(":")
		e.encode(value, depth+1)
		separator = ","
	}
	e.json.add("}")
}

type jsonDecoder struct {
	call
	size int
	rest string
}

func decodeJSON(c call) int {
	c.requireOneArgument()
	text := c.text(1)
	if len(text) >= 2 && strings.Contains(text[:2], "\x00") {
		c.fail("JSON parser does not support UTF-16 or UTF-32")
	}
	text = c.cString(text)
	d := jsonDecoder{call: c, size: len(text), rest: text}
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

func (d *jsonDecoder) skipSpace() {
	const skippedPerStep = 8
	for n := 1; d.rest != "" && strings.IndexByte(" \t\r\n", d.rest[0]) >= 0; n++ {
		d.rest = d.rest[1:]
		if n%skippedPerStep == 0 {
			d.Spend(1)
		}
	}
}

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

func (d *jsonDecoder) decode(depth int) lua.Value {
	d.Spend(jsonValueSteps)
	switch {
	case d.take(`"`):
		return d.decodeString()
	case d.take("{"):
		return d.decodeTable("}", depth)
	case d.take("["):
		return d.decodeTable("]", depth)
	case d.take("true"):
		return lua.Boolean(true)
	case d.take("false"):
		return lua.Boolean(false)
	case d.take("null"):
		return lua.Null
	}
	// CJSON takes all that C does, even 0x10 and nan, unless it starts with a point.
	n, after := lua.ReadNumber(d.rest, d.Spend)
	if len(after) == len(d.rest) || d.rest[0] == '.' {
		d.expected("value")
	}
	d.rest = after
	return lua.Number(n)
}

func (d *jsonDecoder) decodeTable(closing string, depth int) lua.Value {
	if depth > maxJSONDepth {
		d.fail("Found too many nested data structures (%d) at character %d", depth, d.size-len(d.rest))
	}
	d.Recurse(depth)
	table := d.NewTable(0, 0)
	if d.take(closing) {
		return table.Value()
	}
	for index := 1; ; index++ {
		key := lua.Number(index)
		if closing == "}" {
			d.require(`"`, "object key string")
			key = d.decodeString()
			d.require(":", "colon")
		}
		table.Set(key, d.decode(depth+1))
		if d.take(closing) {
			return table.Value()
		}
		d.require(",", "comma or the end of a table")
	}
}

// decodeString starts after the opening quote.
func (d *jsonDecoder) decodeString() lua.Value {
	text := builder{machine: d.machine}
	for {
		literal := d.takeLiteral()
		if d.rest == "" {
			d.expected("the end of a string")
		}
		isClosed := d.rest[0] == '"'
		d.rest = d.rest[1:]
		if isClosed && text.text.Len() == 0 {
			return lua.String(literal)
		}
		text.add(literal)
		if isClosed {
			return text.value()
		}
		d.decodeEscape(&text)
	}
}

// takeLiteral consumes all before the next quote or backslash.
func (d *jsonDecoder) takeLiteral() string {
	const bytesPerStep = 16
	end := 0
	for ; end < len(d.rest) && d.rest[end] != '"' && d.rest[end] != '\\'; end++ {
		if end%bytesPerStep == 0 {
			d.Spend(1)
		}
	}
	literal := d.rest[:end]
	d.rest = d.rest[end:]
	return literal
}

// decodeEscape starts after the backslash.
func (d *jsonDecoder) decodeEscape(text *builder) {
	d.Spend(2)
	if d.rest != "" {
		if i := strings.IndexByte(escapeLetters, d.rest[0]); i >= 0 {
			d.rest = d.rest[1:]
			text.add(escapedBytes[i : i+1])
			return
		}
	}
	character := d.decodeCodeUnit("u")
	if utf16.IsSurrogate(character) {
		character = utf16.DecodeRune(character, d.decodeCodeUnit(`\u`))
		if character == utf8.RuneError {
			d.expected("a surrogate pair")
		}
	}
	text.add(string(character))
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
