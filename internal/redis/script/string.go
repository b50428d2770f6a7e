package script

import (
	"fmt"
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var stringLibrary = library{
	"byte":    stringByte,
	"char":    stringChar,
	"find":    func(c call) int { return search(c, true) },
	"format":  stringFormat,
	"gmatch":  matchAll,
	"gsub":    substitute,
	"len":     func(c call) int { return c.results(lua.LNumber(len(c.text(1)))) },
	"lower":   transform(func(b []byte) { mapBytes(b, toLower) }),
	"match":   func(c call) int { return search(c, false) },
	"rep":     stringRepeat,
	"reverse": transform(slices.Reverse[[]byte]),
	"sub": func(c call) int {
		return c.results(lua.LString(substring(c.text(1), c.integer(2), c.integerOr(3, -1))))
	},
	"upper": transform(func(b []byte) { mapBytes(b, toUpper) }),
}

// fromStart converts a position that, if negative, counts from the end of s.
func fromStart(s string, position int) int {
	if position < 0 {
		return len(s) + position + 1
	}
	return position
}

func substring(s string, first, last int) string {
	first = max(fromStart(s, first), 1)
	last = min(fromStart(s, last), len(s))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

func stringByte(c call) int {
	first := c.integerOr(2, 1)
	part := substring(c.text(1), first, c.integerOr(3, first))
	c.limitResults(len(part))
	for i := range len(part) {
		c.thread.Push(lua.LNumber(part[i]))
	}
	return len(part)
}

func stringChar(c call) int {
	c.allocateString(c.count())
	bytes := make([]byte, c.count())
	for i := range bytes {
		code := c.integer(i + 1)
		if code < 0 || code > math.MaxUint8 {
			c.fail("bad argument #%d (invalid value)", i+1)
		}
		bytes[i] = byte(code)
	}
	return c.results(lua.LString(bytes))
}

func stringRepeat(c call) int {
	s, times := c.text(1), max(c.integer(2), 0)
	c.allocateString(len(s) * times)
	return c.results(lua.LString(strings.Repeat(s, times)))
}

func transform(change func([]byte)) func(call) int {
	return func(c call) int {
		s := c.text(1)
		c.allocateString(len(s))
		c.spend(len(s) / 8)
		bytes := []byte(s)
		change(bytes)
		return c.results(lua.LString(bytes))
	}
}

func mapBytes(bytes []byte, f func(byte) byte) {
	for i, b := range bytes {
		bytes[i] = f(b)
	}
}

func toLower(b byte) byte {
	if isUpper(b) {
		return b - 'A' + 'a'
	}
	return b
}

func toUpper(b byte) byte {
	if isLower(b) {
		return b - 'a' + 'A'
	}
	return b
}

func stringFormat(c call) int {
	const directiveSteps = 10
	rest, argument := c.text(1), 1
	result := builder{machine: c.machine}
	for {
		literal, after, found := strings.Cut(rest, "%")
		result.add(literal)
		if !found {
			return c.results(lua.LString(result.finish()))
		}
		c.spend(directiveSteps)
		if strings.HasPrefix(after, "%") {
			result.add("%")
			rest = after[1:]
			continue
		}
		var d directive
		d, rest = c.parseDirective(after)
		argument++
		result.add(c.formatArgument(d, argument))
	}
}

// directive is what follows a % in a format.
type directive struct {
	flags     string
	width     int
	precision int // or -1
	verb      byte
}

func (c call) parseDirective(s string) (d directive, rest string) {
	const maxFlags = 5
	rest = strings.TrimLeft(s, "-+ #0")
	d.flags = s[:len(s)-len(rest)]
	d.width, rest = twoDigits(rest)
	d.precision = -1
	if strings.HasPrefix(rest, ".") {
		d.precision, rest = twoDigits(rest[1:])
	}
	if len(d.flags) > maxFlags || rest == "" || isDigit(rest[0]) {
		c.fail("invalid format (repeated flags, or width or precision too long)")
	}
	d.verb = rest[0]
	return d, rest[1:]
}

func twoDigits(s string) (n int, rest string) {
	for i := 0; i < 2 && s != "" && isDigit(s[0]); i++ {
		n = 10*n + int(s[0]-'0')
		s = s[1:]
	}
	return n, s
}

func (c call) formatArgument(d directive, n int) string {
	switch d.verb {
	case 'd', 'i':
		return d.print('d', truncate(c.number(n)))
	case 'u':
		return d.print('d', unsigned(c.number(n)))
	case 'o', 'x', 'X':
		return d.print(d.verb, unsigned(c.number(n)))
	case 'e', 'E', 'f', 'g', 'G':
		number := c.number(n)
		if math.IsInf(number, 0) || math.IsNaN(number) {
			return d.pad(formatNumber(number))
		}
		if d.precision < 0 {
			d.precision = 6
		}
		text := d.print(d.verb, number)
		c.spend(len(text))
		return text
	case 'c':
		return d.pad(string([]byte{byte(c.integer(n))}))
	case 's':
		s := c.text(n)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		return d.pad(s)
	case 'q':
		s := c.text(n)
		c.spend(len(s) / 4)
		return `"` + luaQuotes.Replace(s) + `"`
	}
	c.fail("invalid option '%%%c' to 'format'", d.verb)
	return ""
}

var luaQuotes = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func unsigned(n float64) uint64 {
	if n >= 1<<63 && n < 1<<64 {
		return uint64(n)
	}
	return uint64(truncate(n))
}

// print formats a number, for which Go's directives are C's.
func (d directive) print(verb byte, number any) string {
	if d.precision < 0 {
		return fmt.Sprintf("%"+d.flags+"*"+string(verb), d.width, number)
	}
	return fmt.Sprintf("%"+d.flags+"*.*"+string(verb), d.width, d.precision, number)
}

// pad counts bytes, where Go would count characters.
func (d directive) pad(s string) string {
	padding := strings.Repeat(" ", max(d.width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return s + padding
	}
	return padding + s
}
