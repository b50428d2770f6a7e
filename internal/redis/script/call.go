package script

import (
	"math"

	"github.com/brightgate/tutti/internal/redis/lua"
)

// call is one call of a library function. Arguments are numbered from 1.
type call struct {
	*machine
	*lua.Frame
}

func (c call) given(n int) bool { return !c.Arg(n).IsNil() }

func (c call) value(n int) lua.Value {
	if n > c.Count() {
		c.failArgument(n, "value expected")
	}
	return c.Arg(n)
}

func (c call) text(n int) string {
	s, ok := c.ToString(c.Arg(n))
	if !ok {
		c.failType(n, "string")
	}
	return s
}

func (c call) textOr(n int, otherwise string) string {
	if !c.given(n) {
		return otherwise
	}
	return c.text(n)
}

func (c call) number(n int) float64 {
	number, ok := c.ToNumber(c.Arg(n))
	if !ok {
		c.failType(n, "number")
	}
	return number
}

// integer returns an argument as C's int, which keeps only the low 32 bits.
func (c call) integer(n int) int { return int(int32(truncate(c.number(n)))) }

func (c call) integerOr(n, otherwise int) int {
	if !c.given(n) {
		return otherwise
	}
	return c.integer(n)
}

// truncate converts as Redis does on amd64, whatever this processor would do.
func truncate(n float64) int64 {
	if math.IsNaN(n) || math.Abs(n) >= 1<<63 {
		return math.MinInt64
	}
	return int64(n)
}

func (c call) table(n int) *lua.Table { return c.ofKind(n, lua.TableKind).Table() }

func (c call) ofKind(n int, kind lua.Kind) lua.Value {
	if c.Arg(n).Kind() != kind {
		c.failType(n, kind.String())
	}
	return c.Arg(n)
}

func (c call) results(values ...lua.Value) int {
	for _, value := range values {
		c.Push(value)
	}
	return len(values)
}

// fail raises an error that the script may catch. Like the methods below, it never returns.
func (c call) fail(format string, args ...any) int {
	c.Fail(1, format, args...)
	return 0
}

func (c call) failArgument(n int, why string) {
	name, isMethod := c.Name()
	if isMethod {
		n--
	}
	if n == 0 {
		c.fail("calling '%s' on bad self (%s)", name, why)
	}
	c.fail("bad argument #%d to '%s' (%s)", n, name, why)
}

func (c call) failType(n int, expected string) {
	got := c.Arg(n).Kind().String()
	if n > c.Count() {
		got = "no value"
	}
	c.failArgument(n, expected+" expected, got "+got)
}

// cString is lua.CString for a string of any length.
func (m *machine) cString(s string) string {
	before := lua.CString(s)
	m.Scan(len(before))
	return before
}

// stringField returns a field of a value, if that is a table and the field a string.
func stringField(value, name lua.Value) (string, bool) {
	table := value.Table()
	if table == nil {
		return "", false
	}
	field := table.Get(name)
	return field.Text(), field.Kind() == lua.StringKind
}
