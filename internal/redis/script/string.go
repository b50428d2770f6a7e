package script

import (
	"math"
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
)

var stringLibrary = library{
	"byte":    stringByte,
	"char":    stringChar,
	"find":    func(c call) int { return search(c, true) },
	"format":  stringFormat,
	"gfind":   matchAll,
	"gmatch":  matchAll,
	"gsub":    substitute,
	"len":     func(c call) int { return c.results(lua.Number(len(c.text(1)))) },
	"lower":   transform(func(s string, i int) byte { return toLower(s[i]) }),
	"match":   func(c call) int { return search(c, false) },
	"rep":     stringRepeat,
	"reverse": transform(func(s string, i int) byte { return s[len(s)-1-i] }),
	"sub":     stringSub,
	"upper":   transform(func(s string, i int) byte { return toUpper(s[i]) }),
}

const spaces = " \t\n\v\f\r"

// position returns an argument that is a position in a string, counted from 1. A negative one counts
// from the end. The result is not negative, but may be beyond the end.
func (c call) position(n int, s string, otherwise int) int {
	position := otherwise
	if c.given(n) {
		position = int(truncate(c.number(n)))
	}
	if position < 0 {
		return max(len(s)+position+1, 0)
	}
	return position
}

func substring(s string, first, last int) string {
	first, last = max(first, 1), min(last, len(s))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

func stringSub(c call) int {
	s := c.text(1)
	if !c.given(2) {
		c.failType(2, "number")
	}
	return c.results(lua.String(substring(s, c.position(2, s, 1), c.position(3, s, -1))))
}

func stringByte(c call) int {
	s := c.text(1)
	first := c.position(2, s, 1)
	part := substring(s, first, c.position(3, s, first))
	if !c.hasRoomFor(len(part)) {
		c.fail("stack overflow (string slice too long)")
	}
	for i := range len(part) {
		c.Push(lua.Number(part[i]))
	}
	return len(part)
}

func stringChar(c call) int {
	c.Spend(c.Count() / 2)
	result := builder{machine: c.machine}
	result.reserve(c.Count())
	for n := 1; n <= c.Count(); n++ {
		code := c.integer(n)
		if code < 0 || code > math.MaxUint8 {
			c.failArgument(n, "invalid value")
		}
		result.text.WriteByte(byte(code))
	}
	return c.results(result.value())
}

func stringRepeat(c call) int {
	s, times := c.text(1), max(c.integer(2), 0)
	c.AllocateString(len(s) * times)
	return c.results(lua.String(strings.Repeat(s, times)))
}

// transform makes a function whose result is as long as its argument.
func transform(byteAt func(s string, i int) byte) func(call) int {
	const bytesPerStep = 8
	return func(c call) int {
		s := c.text(1)
		result := builder{machine: c.machine}
		result.reserve(len(s))
		c.inPieces(s, bytesPerStep, func(piece string) {
			for range len(piece) {
				result.text.WriteByte(byteAt(s, result.text.Len()))
			}
		})
		return c.results(result.value())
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

// escapes holds what stands for each byte in a quoted string, unless that is the byte itself.
type escapes [256]string

func (b *builder) addQuoted(s string, escaped *escapes) {
	const bytesPerStep = 8
	b.add(`"`)
	b.machine.inPieces(s, bytesPerStep, func(piece string) {
		copied := 0
		for i := range len(piece) {
			if escape := escaped[piece[i]]; escape != "" {
				b.machine.Spend(1)
				b.add(piece[copied:i])
				b.add(escape)
				copied = i + 1
			}
		}
		b.add(piece[copied:])
	})
	b.add(`"`)
}
