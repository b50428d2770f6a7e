package script

import (
	"math"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
)

// This file is string.format. It follows C's printf, from which Go's differs in many small ways.

var luaEscapes = escapes{'"': `\"`, '\\': `\\`, '\n': "\\\n", '\r': `\r`, 0: `\000`}

func stringFormat(c call) int {
	// directiveBytes stands for the parts of which a field is put together.
	const directiveSteps, directiveBytes = 6, 32
	rest, argument := c.text(1), 1
	result := builder{machine: c.machine}
	for {
		literal, after, found := strings.Cut(rest, "%")
		result.add(literal)
		if !found {
			return c.results(result.value())
		}
		c.Spend(directiveSteps)
		if strings.HasPrefix(after, "%") {
			result.add("%")
			rest = after[1:]
			continue
		}
		argument++
		if argument > c.Count() {
			c.failArgument(argument, "no value")
		}
		var d directive
		d, rest = c.parseDirective(after)
		c.Allocate(directiveBytes + 2*(d.width+max(d.precision, 0)))
		if d.verb == "q" {
			result.addQuoted(c.text(argument), &luaEscapes)
		} else {
			result.add(c.formatArgument(d, argument))
		}
	}
}

// directive is what follows a % in a format.
type directive struct {
	flags     string
	width     int
	precision int // or -1
	verb      string
}

func (d directive) has(flag byte) bool { return strings.IndexByte(d.flags, flag) >= 0 }

func (c call) parseDirective(s string) (d directive, rest string) {
	const maxFlags = 5
	start := s[:min(len(s), maxFlags+1)]
	d.flags = start[:len(start)-len(strings.TrimLeft(start, "-+ #0"))]
	if len(d.flags) > maxFlags {
		c.fail("invalid format (repeated flags)")
	}
	d.width, rest = twoDigits(s[len(d.flags):])
	d.precision = -1
	if strings.HasPrefix(rest, ".") {
		d.precision, rest = twoDigits(rest[1:])
	}
	if rest != "" && isDigit(rest[0]) {
		c.fail("invalid format (width or precision too long)")
	}
	d.verb = rest[:min(len(rest), 1)]
	return d, rest[len(d.verb):]
}

func twoDigits(s string) (n int, rest string) {
	for i := 0; i < 2 && s != "" && isDigit(s[0]); i++ {
		n = 10*n + int(s[0]-'0')
		s = s[1:]
	}
	return n, s
}

func (c call) formatArgument(d directive, n int) string {
	// Lua hands a string to C, which stops at a zero byte, unless it is this long.
	const longString = 100
	switch d.verb {
	case "d", "i":
		signed := truncate(c.number(n))
		if signed < 0 {
			return d.integer("-", -uint64(signed), 10)
		}
		return d.integer(d.sign(false), uint64(signed), 10)
	case "u":
		return d.integer("", unsigned(c.number(n)), 10)
	case "o":
		return d.integer("", unsigned(c.number(n)), 8)
	case "x", "X":
		return d.inCase(d.integer("", unsigned(c.number(n)), 16))
	case "e", "E", "f", "g", "G":
		number := c.number(n)
		c.payForDigits(number, d.precision)
		return d.inCase(d.float(number))
	case "c":
		code := truncate(c.number(n))
		if code != int64(int32(code)) {
			code = 0
		}
		return lua.CString(d.pad("", string([]byte{byte(code)}), false))
	case "s":
		s := c.text(n)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		if len(s) >= longString {
			return s
		}
		return d.pad("", lua.CString(s), false)
	}
	c.fail("invalid option '%%%s' to 'format'", lua.CString(d.verb))
	return ""
}

// payForDigits allows for Go working out every digit of a number, of which there are more the further
// it is from 1.
func (c call) payForDigits(n float64, precision int) {
	_, exponent := math.Frexp(n)
	c.Spend(15 + max(exponent, -exponent) + precision/2)
	c.Allocate(max(exponent, 0) * 2)
}

// unsigned converts as Redis does on amd64.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(truncate(n))
}

func (d directive) sign(isNegative bool) string {
	switch {
	case isNegative:
		return "-"
	case d.has('+'):
		return "+"
	case d.has(' '):
		return " "
	}
	return ""
}

func (d directive) inCase(text string) string {
	if isUpper(d.verb[0]) {
		return strings.ToUpper(text)
	}
	return text
}

func (d directive) integer(prefix string, n uint64, base int) string {
	digits := strconv.FormatUint(n, base)
	if n == 0 && d.precision == 0 {
		digits = ""
	}
	digits = strings.Repeat("0", max(d.precision-len(digits), 0)) + digits
	if d.has('#') && base == 8 && !strings.HasPrefix(digits, "0") {
		prefix = "0"
	}
	if d.has('#') && base == 16 && n != 0 {
		prefix = "0x"
	}
	return d.pad(prefix, digits, d.precision < 0)
}

func (d directive) float(n float64) string {
	const usualPrecision = 6
	sign := d.sign(math.Signbit(n))
	if math.IsNaN(n) {
		return d.pad(sign, "nan", false)
	}
	if math.IsInf(n, 0) {
		return d.pad(sign, "inf", false)
	}
	n = math.Abs(n)
	style, precision := toLower(d.verb[0]), d.precision
	if precision < 0 {
		precision = usualPrecision
	}
	if style == 'g' && d.has('#') {
		style, precision = styleWithZeros(n, max(precision, 1))
	}
	digits := strconv.FormatFloat(n, style, precision, 64)
	if d.has('#') && !strings.Contains(digits, ".") {
		whole, _, _ := strings.Cut(digits, "e")
		digits = whole + "." + digits[len(whole):]
	}
	return d.pad(sign, digits, true)
}

// styleWithZeros returns the style that %g would choose, since that itself would drop trailing zeros.
func styleWithZeros(n float64, digits int) (style byte, precision int) {
	_, suffix, _ := strings.Cut(strconv.FormatFloat(n, 'e', digits-1, 64), "e")
	exponent, _ := strconv.Atoi(suffix)
	if exponent < -4 || exponent >= digits {
		return 'e', digits - 1
	}
	return 'f', digits - 1 - exponent
}

// pad fills the width. Zeros go between the prefix and the text.
func (d directive) pad(prefix, text string, mayUseZeros bool) string {
	missing := max(d.width-len(prefix)-len(text), 0)
	switch {
	case d.has('-'):
		return prefix + text + strings.Repeat(" ", missing)
	case d.has('0') && mayUseZeros:
		return prefix + strings.Repeat("0", missing) + text
	}
	return strings.Repeat(" ", missing) + prefix + text
}
