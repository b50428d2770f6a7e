package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// gopher-lua converts between numbers and strings as Go does. These functions do it as C does,
// which is what scripts expect.

// conversionSteps is the price of one conversion.
const conversionSteps = 3

// formatNumber is Lua's "%.14g". But it never gives "-0", which gopher-lua makes of -7 % 7.
func formatNumber(n float64) string {
	if n == math.Trunc(n) && math.Abs(n) < 1e14 {
		return strconv.FormatInt(int64(n), 10)
	}
	return formatFloat(n, 14)
}

func formatFloat(n float64, digits int) string {
	switch {
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	case math.IsNaN(n):
		return "nan"
	}
	return strconv.FormatFloat(n, 'g', digits, 64)
}

// formatExactly is for a number that leaves the script, and must lose no digit.
func formatExactly(n float64) string {
	if n == math.Trunc(n) && math.Abs(n) < 1<<63 {
		return strconv.FormatInt(int64(n), 10)
	}
	return formatFloat(n, 17)
}

const spaces = " \t\n\v\f\r"

// maxNumeral is longer than any number needs to be. Longer ones can be slow to read.
const maxNumeral = 512

func parseNumber(s string) (float64, bool) {
	if len(s) > maxNumeral || strings.Contains(s, "_") {
		return 0, false
	}
	s = strings.Trim(s, spaces)
	if strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// truncate converts as Redis does on amd64, whatever this processor would do.
func truncate(n float64) int64 {
	if math.IsNaN(n) || math.Abs(n) >= 1<<63 {
		return math.MinInt64
	}
	return int64(n)
}

func (m *machine) toNumber(value lua.LValue) (float64, bool) {
	switch v := value.(type) {
	case lua.LNumber:
		return float64(v), true
	case lua.LString:
		m.spend(conversionSteps)
		return parseNumber(string(v))
	}
	return 0, false
}

func (m *machine) toString(value lua.LValue) (string, bool) {
	if value.Type() == lua.LTNumber {
		m.spend(conversionSteps)
	}
	return asString(value)
}

func asString(value lua.LValue) (string, bool) {
	switch v := value.(type) {
	case lua.LString:
		return string(v), true
	case lua.LNumber:
		return formatNumber(float64(v)), true
	}
	return "", false
}
