package script

import (
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
)

// This file matches Lua's patterns by backtracking. That can take exponential time, so every
// attempt is paid for.

const (
	maxCaptures = 32
	// maxBacktracking bounds the matcher's recursion.
	maxBacktracking = 200
	// testsPerStep is how many bytes can be compared with a class in the time of one step.
	testsPerStep = 4

	noMatch = -1
	// The end of a capture is one of these if it is not a position in the subject.
	stillOpen, positionOnly = -1, -2
)

type matcher struct {
	call
	subject string
	// The first opened of the captures are in use.
	captures [maxCaptures]capture
	opened   int
	depth    int
	tests    int // that are not paid for yet
}

type capture struct{ start, end int }

func isDigit(b byte) bool  { return '0' <= b && b <= '9' }
func isLower(b byte) bool  { return 'a' <= b && b <= 'z' }
func isUpper(b byte) bool  { return 'A' <= b && b <= 'Z' }
func isLetter(b byte) bool { return isLower(b) || isUpper(b) }

// inClass reports whether b matches % followed by name.
func inClass(b, name byte) bool {
	var member bool
	switch toLower(name) {
	case 'a':
		member = isLetter(b)
	case 'c':
		member = b < ' ' || b == 0x7f
	case 'd':
		member = isDigit(b)
	case 'l':
		member = isLower(b)
	case 'p':
		member = '!' <= b && b <= '~' && !isLetter(b) && !isDigit(b)
	case 's':
		member = strings.IndexByte(spaces, b) >= 0
	case 'u':
		member = isUpper(b)
	case 'w':
		member = isLetter(b) || isDigit(b)
	case 'x':
		member = strings.IndexByte("0123456789abcdef", toLower(b)) >= 0
	case 'z':
		member = b == 0
	default:
		return b == name
	}
	return member != isUpper(name)
}

// inSet reports whether b matches a set, which is given with its brackets.
func inSet(b byte, set string) bool {
	members, negated := strings.CutPrefix(set[1:], "^")
	for len(members) > len("]") {
		size, found := 1, members[0] == b
		if members[0] == '%' {
			size, found = 2, inClass(b, members[1])
		} else if len(members) > 3 && members[1] == '-' {
			size, found = 3, members[0] <= b && b <= members[2]
		}
		if found {
			return !negated
		}
		members = members[size:]
	}
	return negated
}

func (m *matcher) pay(tests int) {
	m.tests += tests
	m.Spend(m.tests / testsPerStep)
	m.tests %= testsPerStep
}

// cutItem splits off the start of a pattern that matches one byte.
func (m *matcher) cutItem(pattern string) (item, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		if len(pattern) < 2 {
			m.fail("malformed pattern (ends with '%%')")
		}
		size = 2
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		// The first member may be a closing bracket.
		for first := true; first || pattern[size] != ']'; first = false {
			if size < len(pattern) && pattern[size] == '%' {
				size++
			}
			size++
			m.pay(1)
			if size >= len(pattern) {
				m.fail("malformed pattern (missing ']')")
			}
		}
		size++
	}
	m.pay(1)
	return pattern[:size], pattern[size:]
}

// accepts reports whether the subject has a byte at a position, and the item matches it.
func (m *matcher) accepts(at int, item string) bool {
	m.pay(len(item))
	if at >= len(m.subject) {
		return false
	}
	b := m.subject[at]
	switch item[0] {
	case '.':
		return true
	case '%':
		return inClass(b, item[1])
	case '[':
		return inSet(b, item)
	}
	return b == item[0]
}

// matchAt starts afresh, and returns the end of a match that begins at a position, or noMatch.
func (m *matcher) matchAt(at int, pattern string) int {
	m.opened = 0
	return m.match(at, pattern)
}

func (m *matcher) match(at int, pattern string) int {
	m.pay(2 + m.depth/8) // Deep recursion is slower.
	m.depth++
	m.Recurse(m.depth)
	if m.depth > maxBacktracking {
		m.fail("pattern too complex")
	}
	for pattern != "" && at != noMatch {
		at, pattern = m.advance(at, pattern)
	}
	m.depth--
	return at
}

// advance matches the start of a pattern, and returns the new position and the rest of the pattern.
// Where there is a choice, it matches the rest too.
func (m *matcher) advance(at int, pattern string) (int, string) {
	escaped := byte(0)
	if len(pattern) >= 2 && pattern[0] == '%' {
		escaped = pattern[1]
	}
	switch {
	case pattern == "$" && at == len(m.subject):
		return at, ""
	case pattern == "$":
		return noMatch, ""
	case strings.HasPrefix(pattern, "()"):
		return m.open(capture{at, positionOnly}, pattern[2:]), ""
	case pattern[0] == '(':
		return m.open(capture{at, stillOpen}, pattern[1:]), ""
	case pattern[0] == ')':
		return m.close(at, pattern[1:]), ""
	case escaped == 'b':
		return m.balanced(at, pattern[2:])
	case escaped == 'f':
		return m.frontier(at, pattern[2:])
	case isDigit(escaped):
		return m.repeated(at, int(escaped)-'1'), pattern[2:]
	}
	item, rest := m.cutItem(pattern)
	if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		return m.quantified(at, item, rest[0], rest[1:]), ""
	}
	if !m.accepts(at, item) {
		return noMatch, ""
	}
	return at + 1, rest
}

func (m *matcher) quantified(at int, item string, quantifier byte, rest string) int {
	if quantifier == '-' {
		for ; ; at++ {
			end := m.match(at, rest)
			if end != noMatch || !m.accepts(at, item) {
				return end
			}
		}
	}
	least, most := 0, len(m.subject)
	switch quantifier {
	case '+':
		least = 1
	case '?':
		most = 1
	}
	count := 0
	for count < most && m.accepts(at+count, item) {
		count++
	}
	for ; count >= least; count-- {
		if end := m.match(at+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) open(c capture, rest string) int {
	if m.opened == maxCaptures {
		m.fail("too many captures")
	}
	m.captures[m.opened] = c
	m.opened++
	end := m.match(c.start, rest)
	if end == noMatch {
		m.opened--
	}
	return end
}

func (m *matcher) close(at int, rest string) int {
	for i := m.opened - 1; i >= 0; i-- {
		if m.captures[i].end != stillOpen {
			continue
		}
		m.captures[i].end = at
		end := m.match(at, rest)
		if end == noMatch {
			m.captures[i].end = stillOpen
		}
		return end
	}
	return m.fail("invalid pattern capture")
}

// balanced is %bxy.
func (m *matcher) balanced(at int, pattern string) (int, string) {
	if len(pattern) < 2 {
		m.fail("unbalanced pattern")
	}
	if !strings.HasPrefix(m.subject[at:], pattern[:1]) {
		return noMatch, ""
	}
	unclosed := 1
	for at++; at < len(m.subject); at++ {
		m.pay(1)
		switch m.subject[at] {
		case pattern[1]:
			unclosed--
		case pattern[0]:
			unclosed++
		}
		if unclosed == 0 {
			return at + 1, pattern[2:]
		}
	}
	return noMatch, ""
}

// frontier is %f[set]. Beyond its ends, the subject counts as zero bytes.
func (m *matcher) frontier(at int, pattern string) (int, string) {
	if !strings.HasPrefix(pattern, "[") {
		m.fail("missing '[' after '%%f' in pattern")
	}
	set, rest := m.cutItem(pattern)
	m.pay(2 * len(set))
	var before, after byte
	if at > 0 {
		before = m.subject[at-1]
	}
	if at < len(m.subject) {
		after = m.subject[at]
	}
	if inSet(before, set) || !inSet(after, set) {
		return noMatch, ""
	}
	return at, rest
}

// repeated is %1 to %9.
func (m *matcher) repeated(at, index int) int {
	if index < 0 || index >= m.opened || m.captures[index].end == stillOpen {
		m.fail("invalid capture index")
	}
	c := m.captures[index]
	if c.end == positionOnly {
		return noMatch
	}
	m.Scan(c.end - c.start)
	if !strings.HasPrefix(m.subject[at:], m.subject[c.start:c.end]) {
		return noMatch
	}
	return at + c.end - c.start
}

// captured returns one capture of the last match. If there are none, the whole match is the first.
func (m *matcher) captured(index int, whole string) lua.Value {
	m.Spend(2)
	if index == 0 && m.opened == 0 {
		return lua.String(whole)
	}
	if index >= m.opened {
		m.fail("invalid capture index")
	}
	c := m.captures[index]
	switch c.end {
	case stillOpen:
		m.fail("unfinished capture")
	case positionOnly:
		return lua.Number(c.start + 1)
	}
	return lua.String(m.subject[c.start:c.end])
}

// pushCaptured pushes all captures of the last match, or else the whole match, and returns how many.
func (m *matcher) pushCaptured(whole string) int {
	count := max(m.opened, 1)
	for i := range count {
		m.Push(m.captured(i, whole))
	}
	return count
}

// search is string.find, which returns positions, and string.match.
func search(c call, positions bool) int {
	subject, wanted := c.text(1), c.text(2)
	start := min(max(c.position(3, subject, 1)-1, 0), len(subject))
	if positions && c.Arg(4).IsTrue() {
		return findPlain(c, subject, wanted, start)
	}
	// A pattern ends at a zero byte.
	pattern := c.cString(wanted)
	c.Spend(len(pattern) / 16)
	if positions && !strings.ContainsAny(pattern, "^$*+?.([%-") {
		return findPlain(c, subject, wanted, start)
	}
	m := matcher{call: c, subject: subject}
	pattern, anchored := strings.CutPrefix(pattern, "^")
	for ; start <= len(subject); start++ {
		end := m.matchAt(start, pattern)
		if end == noMatch && anchored {
			break
		}
		if end == noMatch {
			continue
		}
		pushed := 0
		if positions {
			pushed += c.results(lua.Number(start+1), lua.Number(end))
		}
		if !positions || m.opened > 0 {
			pushed += m.pushCaptured(subject[start:end])
		}
		return pushed
	}
	return c.results(lua.Nil)
}

// findPlain pays for each place at which it compares, since even strings.Index can be made to take
// the product of the two lengths.
func findPlain(c call, subject, wanted string, start int) int {
	// It looks for the first few bytes, in one window of the subject at a time.
	const headBytes, windowBytes, searchedPerStep = 8, 4 << 10, 16
	head := wanted[:min(len(wanted), headBytes)]
	for start+len(wanted) <= len(subject) {
		window := subject[start:min(len(subject), start+windowBytes+len(head))]
		skipped := strings.Index(window, head)
		if skipped < 0 {
			c.Spend(len(window) / searchedPerStep)
			start += windowBytes
			continue
		}
		start += skipped
		c.Spend(skipped / searchedPerStep)
		c.Scan(len(wanted))
		if strings.HasPrefix(subject[start:], wanted) {
			return c.results(lua.Number(start+1), lua.Number(start+len(wanted)))
		}
		start++
	}
	return c.results(lua.Nil)
}

// matchAll is string.gmatch.
func matchAll(c call) int {
	subject, pattern, from := c.text(1), c.cString(c.text(2)), 0
	c.Allocate(closureBytes)
	return c.results(c.function(func(c call) int {
		m := matcher{call: c, subject: subject}
		for start := from; start <= len(subject); start++ {
			if end := m.matchAt(start, pattern); end != noMatch {
				from = max(end, start+1)
				return m.pushCaptured(subject[start:end])
			}
		}
		return 0
	}))
}

// substitute is string.gsub.
func substitute(c call) int {
	subject := c.text(1)
	pattern, anchored := strings.CutPrefix(c.cString(c.text(2)), "^")
	most := c.integerOr(4, len(subject)+1)
	replacement := c.Arg(3)
	if replacement.IsText() {
		replacement = lua.String(c.text(3))
	} else if kind := replacement.Kind(); kind != lua.FunctionKind && kind != lua.TableKind {
		c.failArgument(3, "string/function/table expected")
	}

	m := matcher{call: c, subject: subject}
	result := builder{machine: c.machine}
	count, copied := 0, 0
	for at := 0; at <= len(subject) && count < most; {
		end := m.matchAt(at, pattern)
		if end != noMatch {
			result.add(subject[copied:at])
			m.replace(&result, replacement, subject[at:end])
			copied = end
			count++
		}
		if anchored {
			break
		}
		at = max(end, at+1)
	}
	result.add(subject[copied:])
	return c.results(result.value(), lua.Number(count))
}

func (m *matcher) replace(result *builder, replacement lua.Value, whole string) {
	var value lua.Value
	switch replacement.Kind() {
	case lua.StringKind:
		m.expand(result, replacement.Text(), whole)
		return
	case lua.TableKind:
		value = m.Index(replacement, m.captured(0, whole))
	default:
		at := m.Top()
		m.Push(replacement)
		m.pushCaptured(whole)
		m.Call(at)
		value = m.Take(at)
	}
	text, isText := m.ToString(value)
	switch {
	case isText:
		result.add(text)
	case !value.IsTrue():
		result.add(whole)
	default:
		m.fail("invalid replacement value (a %s)", value.Kind())
	}
}

// expand adds a template, in which %0 to %9 stand for the match and its captures.
func (m *matcher) expand(result *builder, template, whole string) {
	for {
		m.Spend(1)
		literal, rest, found := strings.Cut(template, "%")
		result.add(literal)
		switch {
		case !found:
			return
		case rest == "":
			result.add("\x00") // which ends the template in C
			return
		case rest[0] == '0':
			result.add(whole)
		case isDigit(rest[0]):
			text, _ := m.ToString(m.captured(int(rest[0]-'1'), whole))
			result.add(text)
		default:
			result.add(rest[:1])
		}
		template = rest[1:]
	}
}
