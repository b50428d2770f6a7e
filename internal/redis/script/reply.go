package script

import (
	"iter"
	"regexp"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/brightgate/tutti/internal/resp/wire"
)

const (
	// maxReplyDepth bounds how deeply a reply's arrays are nested. Clients have such bounds too, and
	// one that gave up on a reply would drop a connection that others may share.
	maxReplyDepth = 12
	// maxLine bounds a status or an error.
	maxLine = 1 << 10
)

var errDeepReply = overLimit("returned tables nested more than %d deep", maxReplyDepth)

// readReply converts the reply of a command, and returns what follows it.
func (m *machine) readReply(reply string) (value lua.LValue, rest string) {
	m.spend(1)
	line, rest, _ := strings.Cut(reply[1:], "\r\n")
	if reply[0] == '+' {
		return m.newRecord("ok", line), rest
	}
	if reply[0] == '_' {
		return lua.LNil, rest
	}
	n, _ := strconv.ParseInt(line, 10, 64)
	switch {
	case reply[0] == ':':
		return lua.LNumber(n), rest
	case n < 0:
		return lua.LFalse, rest
	case reply[0] == '$':
		m.noteString(int(n))
		return lua.LString(rest[:n]), rest[n+2:]
	case reply[0] == '*':
		list := m.newList(int(n))
		for i := range int(n) {
			value, rest = m.readReply(rest)
			list.RawSetInt(i+1, value)
		}
		return list, rest
	}
	panic("a command gave a kind of reply that scripts do not know")
}

// writeReply converts what a script has returned.
func (m *machine) writeReply(out *wire.Output, value lua.LValue, depth int) {
	// A reply is copied several times as it grows.
	const framingBytes, replyCopies = 32, 4
	m.allocate(framingBytes)
	switch v := value.(type) {
	case lua.LString:
		m.allocate(replyCopies * len(v))
		out.Text(string(v))
	case lua.LNumber:
		out.Int(truncate(float64(v)))
	case lua.LBool:
		m.writeBoolean(out, bool(v))
	case *lua.LTable:
		if depth == maxReplyDepth {
			m.stop(errDeepReply)
		}
		m.writeTable(out, v, depth+1)
	default:
		out.Null()
	}
}

func (m *machine) writeBoolean(out *wire.Output, b bool) {
	switch {
	case m.resp3:
		out.Bool(b)
	case b:
		out.Int(1)
	default:
		out.Null()
	}
}

func (m *machine) writeTable(out *wire.Output, table *lua.LTable, depth int) {
	const lineSteps = 100
	m.spend(4)
	if text, isError := stringField(table, "err"); isError {
		m.spend(lineSteps + min(len(text), maxLine))
		out.Error(errorReply(text))
		return
	}
	if text, isStatus := stringField(table, "ok"); isStatus {
		m.allocate(min(len(text), maxLine))
		out.Status(oneLine(text))
		return
	}
	if n, isDouble := table.RawGetString("double").(lua.LNumber); isDouble {
		out.Double(formatFloat(float64(n), 17))
		return
	}
	if pairs, isMap := table.RawGetString("map").(*lua.LTable); isMap {
		out.Map(m.countFields(pairs))
		for key, value := range m.fields(pairs) {
			m.writeReply(out, key, depth)
			m.writeReply(out, value, depth)
		}
		return
	}
	if members, isSet := table.RawGetString("set").(*lua.LTable); isSet {
		out.Set(m.countFields(members))
		for member := range m.fields(members) {
			m.writeReply(out, member, depth)
		}
		return
	}
	length := 0
	for element(table, length+1) != lua.LNil {
		length++
	}
	out.Array(length)
	for i := 1; i <= length; i++ {
		m.writeReply(out, element(table, i), depth)
	}
}

// fields yields a table's keys and values in the order of pairs. The table must not change meanwhile.
func (m *machine) fields(table *lua.LTable) iter.Seq2[lua.LValue, lua.LValue] {
	return func(yield func(key, value lua.LValue) bool) {
		m.scan(tableBytes(table))
		for key, value := table.Next(lua.LNil); key != lua.LNil; key, value = table.Next(key) {
			m.spend(2)
			if !yield(key, value) {
				return
			}
		}
	}
}

func (m *machine) countFields(table *lua.LTable) (n int) {
	for range m.fields(table) {
		n++
	}
	return n
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ", "\x00", " ")

func oneLine(text string) string { return lineBreaks.Replace(text[:min(len(text), maxLine)]) }

// Clients act on some errors: they send the command again, or others with it, or go elsewhere. Most
// look at how the error starts, some after dropping "ERR" and some in either case. A few search the
// whole text for a word in capitals.
var reservedStart, reservedWord = func() (start, word *regexp.Regexp) {
	words := []string{"ASK", "BUSY", "LOADING", "MASTERDOWN", "MISCONF", "NOREPLICAS", "READONLY", "REDIRECT", "UNBLOCKED"}
	for code := range wire.Codes {
		if code != wire.Err && code != wire.Custom {
			words = append(words, code.String())
		}
	}
	anyWord := strings.Join(words, "|")
	phrases := "max number of clients|invalid password|unknown command|protocol error"
	return regexp.MustCompile(`(?i)^(\W|ERR)*(` + anyWord + "|" + phrases + ")"), regexp.MustCompile(`\b(` + anyWord + ")|NOSCRIPT")
}()

// errorReply makes an error of a text that a script may have chosen. The script's own code, such
// as SOLDOUT, is kept. But the result never passes for one of the errors that clients act on.
func errorReply(text string) *wire.Error {
	text = strings.TrimSpace(oneLine(text))
	if text == "" || reservedStart.MatchString(text) {
		text = "ERR script error: " + text
	}
	text = reservedWord.ReplaceAllStringFunc(text, strings.ToLower)
	if rest, isPlain := strings.CutPrefix(text, "ERR "); isPlain {
		return &wire.Error{Code: wire.Err, Text: rest}
	}
	return &wire.Error{Code: wire.Custom, Text: text}
}
