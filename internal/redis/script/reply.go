package script

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// maxReplyDepth bounds how deeply a reply's arrays are nested. Clients have such bounds too, and
	// one that gave up on a reply would drop a connection that others may share.
	maxReplyDepth = 12
	// maxLine bounds a status or an error.
	maxLine = 1 << 10
	// replyCopies is how often a reply is copied as it grows.
	replyCopies = 4
	// allDigits is how many a number needs to leave the script unchanged.
	allDigits = 17
)

// A table with one of these fields stands for a kind of reply that Lua has no type for.
var (
	okField, errField               = lua.Name("ok"), lua.Name("err")
	doubleField, mapField, setField = lua.Name("double"), lua.Name("map"), lua.Name("set")
)

var errDeepReply = overLimit("returned tables nested more than %d deep", maxReplyDepth)

// readReply converts the reply of a command, and returns what follows it.
func (m *machine) readReply(reply string) (value lua.Value, rest string) {
	m.Spend(2)
	line, rest, _ := strings.Cut(reply[1:], "\r\n")
	if reply[0] == '+' {
		return m.newRecord(okField, line), rest
	}
	if reply[0] == '_' {
		return lua.Nil, rest
	}
	n, _ := strconv.ParseInt(line, 10, 64)
	switch {
	case reply[0] == ':':
		return lua.Number(n), rest
	case n < 0:
		return lua.Boolean(false), rest
	case reply[0] == '$':
		return lua.String(rest[:n]), rest[n+2:]
	case reply[0] == '*':
		list := m.newList(int(n))
		for i := range int(n) {
			value, rest = m.readReply(rest)
			list.SetAt(i+1, value)
		}
		return list.Value(), rest
	}
	panic("a command gave a kind of reply that scripts do not know")
}

// writeReply converts what a script has returned.
func (m *machine) writeReply(out *wire.Output, value lua.Value, depth int) {
	const framingBytes = 32
	m.Allocate(framingBytes)
	switch value.Kind() {
	case lua.StringKind:
		m.Allocate(replyCopies * len(value.Text()))
		out.Text(value.Text())
	case lua.NumberKind:
		out.Int(truncate(value.Float()))
	case lua.BooleanKind:
		m.writeBoolean(out, value.IsTrue())
	case lua.TableKind:
		if depth == maxReplyDepth {
			stop(errDeepReply)
		}
		m.writeTable(out, value.Table(), depth+1)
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

func (m *machine) writeTable(out *wire.Output, table *lua.Table, depth int) {
	m.Spend(4)
	if text, isError := stringField(table.Value(), errField); isError {
		out.Error(m.errorReply(text))
		return
	}
	if text, isStatus := stringField(table.Value(), okField); isStatus {
		m.Spend(min(len(text), maxLine) / 4)
		m.Allocate((replyCopies + 2) * min(len(text), maxLine)) // Replacing line breaks copies it twice.
		out.Status(oneLine(text))
		return
	}
	if n := table.Get(doubleField); n.Kind() == lua.NumberKind {
		var buffer [lua.NumeralBytes]byte
		m.Allocate(replyCopies * len(buffer))
		out.Double(string(m.AppendNumber(buffer[:0], n.Float(), allDigits)))
		return
	}
	if pairs := table.Get(mapField).Table(); pairs != nil {
		out.Map(countFields(pairs))
		for key, value := range pairs.All {
			m.writeReply(out, key, depth)
			m.writeReply(out, value, depth)
		}
		return
	}
	if members := table.Get(setField).Table(); members != nil {
		out.Set(countFields(members))
		for member := range members.All {
			m.writeReply(out, member, depth)
		}
		return
	}
	length := 0
	for !table.At(length + 1).IsNil() {
		m.Spend(1)
		length++
	}
	out.Array(length)
	for i := 1; i <= length; i++ {
		m.writeReply(out, table.At(i), depth)
	}
}

func countFields(table *lua.Table) (n int) {
	for range table.All {
		n++
	}
	return n
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

func oneLine(text string) string {
	return lineBreaks.Replace(lua.CString(text[:min(len(text), maxLine)]))
}

// Clients act on some errors: they send the command again, or others with it, or go elsewhere. Most
// look at how the error starts, some after dropping "ERR" and some in either case. A few search the
// whole text for a word in capitals. lab/clients checks the phrases against redis-py's own table.
var reservedStart, reservedWord = func() (start, word *regexp.Regexp) {
	words := []string{"ASK", "BUSY", "LOADING", "MASTERDOWN", "MISCONF", "NOREPLICAS", "READONLY", "REDIRECT", "UNBLOCKED", wire.NotApplied}
	for code := wire.Err + 1; code < wire.Guarded; code++ {
		words = append(words, code.String())
	}
	anyWord := strings.Join(words, "|")
	phrases := "max number of clients|invalid password|unknown command|protocol error|connection is closed|" +
		"client sent auth|auth <password>|wrong number of arguments for 'auth'|problem with ldap|error loading the extension|error unloading module"
	// The Go client takes these for the fate of a named request, but only in capitals.
	fates := "(?-i:" + wire.Cancelled.String() + "|" + wire.Lost.String() + `)\b`
	return regexp.MustCompile(`(?i)^(\W|ERR)*(` + anyWord + "|" + phrases + "|" + fates + ")"), regexp.MustCompile(`\b(` + anyWord + ")|NOSCRIPT")
}()

// errorReply pays for the function of that name, whose regular expressions are slow.
func (m *machine) errorReply(text string) *wire.Error {
	const lineSteps, stepsPerByte = 100, 16
	length := min(len(text), maxLine)
	m.Spend(lineSteps + stepsPerByte*length)
	m.Allocate(replyCopies * length)
	return errorReply(text)
}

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
