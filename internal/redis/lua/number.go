package lua

import (
	"math"
	"strconv"
	"strings"
)

// Lua leaves conversions between numbers and strings to C's printf and strtod. This file follows those.

const (
	// NumeralBytes is enough for any number with up to 17 digits.
	NumeralBytes = 24
	// luaDigits is how many digits of a number Lua shows.
	luaDigits = 14
	// mostExact is the end of the whole numbers that a number can tell apart. Every version is below it.
	mostExact = 1 << 53
)

// AppendNumber is C's "%.*g", for up to 17 digits, except that it never rounds a whole number that is exact.
// That may be a key's version, which has 16 digits on a restored cluster.
func (m *Machine) AppendNumber(text []byte, n float64, digits int) []byte {
	m.Spend(1)
	if math.Signbit(n) {
		text = append(text, '-')
	}
	n = math.Abs(n)
	switch {
	case math.IsNaN(n):
		return append(text, "nan"...)
	case math.IsInf(n, 0):
		return append(text, "inf"...)
	case n == math.Trunc(n) && (n < math.Pow10(digits) || n <= mostExact && !m.RoundsLikeRedis):
		return strconv.AppendInt(text, int64(n), 10)
	}
	m.Spend(4)
	return strconv.AppendFloat(text, n, 'g', digits, 64)
}

// ToString returns a string, or a number as a string.
func (m *Machine) ToString(v Value) (text string, ok bool) {
	if v.kind != NumberKind {
		return v.Text(), v.kind == StringKind
	}
	var buffer [NumeralBytes]byte
	m.Allocate(len(buffer))
	return string(m.AppendNumber(buffer[:0], v.Float(), luaDigits)), true
}

// ToNumber returns a number, or the number that a string spells.
func (m *Machine) ToNumber(v Value) (n float64, ok bool) {
	if v.kind != StringKind {
		return v.Float(), v.kind == NumberKind
	}
	text := SkipSpaces(v.Text(), m.Spend)
	n, rest := ReadNumber(text, m.Spend)
	after := SkipSpaces(rest, m.Spend)
	isAtEnd := after == "" || after[0] == 0
	return n, len(rest) < len(text) && isAtEnd
}

// ReadNumber is C's strtod. It returns the number at the start of a text, and what follows it, which
// is the whole text if there is none.
func ReadNumber(text string, spend func(steps int)) (n float64, rest string) {
	spend(2)
	unsigned := skipSign(text)
	n, rest = readUnsigned(unsigned, spend)
	switch {
	case len(rest) == len(unsigned):
		return 0, text
	case text[0] == '-':
		return math.Copysign(n, -1), rest
	}
	return n, rest
}

func readUnsigned(text string, spend func(int)) (n float64, rest string) {
	switch {
	case startsWith(text, "infinity"):
		return math.Inf(1), text[len("infinity"):]
	case startsWith(text, "inf"):
		return math.Inf(1), text[len("inf"):]
	case startsWith(text, "nan"):
		return math.NaN(), text[len("nan"):]
	case startsWith(text, "0x"):
		rest, hasExponent := skipNumeral(text[2:], isHexDigit, "p", spend)
		numeral := text[:len(text)-len(rest)]
		if len(numeral) == 2 {
			return 0, text[1:]
		}
		if !hasExponent {
			numeral += "p0" // which Go requires
		}
		spend(len(numeral))
		const bitsPerDigit = 4
		n, _ = strconv.ParseFloat("0x"+withPointFirst(numeral[2:], "p", bitsPerDigit), 64)
		return n, rest
	}
	rest, hasExponent := skipNumeral(text, isDigit, "e", spend)
	if len(rest) == len(text) {
		return 0, text
	}
	return readDecimal(text[:len(text)-len(rest)], hasExponent, spend), rest
}

// readDecimal is given a valid numeral. To round one that has many digits or an exponent, Go may have to
// shift all its digits again and again, for longer the further the number is from 1.
func readDecimal(numeral string, hasExponent bool, spend func(int)) float64 {
	const exactDigits, wholeDigits, largestExponent = 15, 19, 1074
	if len(numeral) <= wholeDigits && !hasExponent && !strings.Contains(numeral, ".") {
		n, _ := strconv.ParseUint(numeral, 10, 64)
		return float64(n)
	}
	isEasy := len(numeral) <= exactDigits && !hasExponent
	if !isEasy {
		spend(2 * len(numeral))
	}
	n, _ := strconv.ParseFloat(withPointFirst(numeral, "e", 1), 64) // Out of range, it is infinite, as in C.
	if !isEasy {
		spend(10 + int(min(math.Abs(math.Logb(n)), largestExponent)))
	}
	return n
}

// withPointFirst rewrites a long numeral such as 0012.3e4 as 0.123e6. Go would lose count of more than
// 800 digits before the point, and ignores the end of an exponent that is large enough to make up for many zeros.
func withPointFirst(numeral, exponentMark string, exponentPerDigit int) string {
	const safeLength = 800
	if len(numeral) <= safeLength {
		return numeral
	}
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(numeral), exponentMark)
	exponent, _ := strconv.ParseInt(exponentText, 10, 32) // It saturates, and is zero if there is none.
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	exponent += int64((len(digits) - len(fraction)) * exponentPerDigit)
	return "0." + digits + exponentMark + strconv.FormatInt(exponent, 10)
}

// skipNumeral skips digits with a point and an exponent, or nothing if there is no digit.
func skipNumeral(text string, digit func(byte) bool, exponentMark string, spend func(int)) (rest string, hasExponent bool) {
	rest = skip(text, digit, spend)
	if strings.HasPrefix(rest, ".") {
		rest = skip(rest[1:], digit, spend)
	}
	if digits := text[:len(text)-len(rest)]; digits == "" || digits == "." {
		return text, false
	}
	if !startsWith(rest, exponentMark) {
		return rest, false
	}
	exponent := skipSign(rest[1:])
	if after := skip(exponent, isDigit, spend); len(after) < len(exponent) {
		return after, true
	}
	return rest, false
}

func skipSign(text string) string {
	if strings.HasPrefix(text, "-") || strings.HasPrefix(text, "+") {
		return text[1:]
	}
	return text
}

// SkipSpaces returns a text without the white space at its start.
func SkipSpaces(text string, spend func(steps int)) string { return skip(text, isSpace, spend) }

func skip(text string, class func(byte) bool, spend func(int)) string {
	const skippedPerStep = 8
	i := 0
	for i < len(text) && class(text[i]) {
		i++
		if i%skippedPerStep == 0 {
			spend(1)
		}
	}
	return text[i:]
}

// startsWith ignores case.
func startsWith(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}

func isDigit(b byte) bool    { return '0' <= b && b <= '9' }
func isHexDigit(b byte) bool { return isDigit(b) || isLetterUpTo('f', b) }
func isNameByte(b byte) bool { return isDigit(b) || isLetterUpTo('z', b) || b == '_' }
func isSpace(b byte) bool    { return b == ' ' || isBetween('\t', b, '\r') }

func isLetterUpTo(last, b byte) bool   { return isBetween('a', b|('a'-'A'), last) }
func isBetween(low, b, high byte) bool { return low <= b && b <= high }
