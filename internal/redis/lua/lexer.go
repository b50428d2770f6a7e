package lua

import (
	"fmt"
	"strings"
)

// The kind of a keyword or a symbol is its text. These are the other kinds.
const nameToken, numberToken, stringToken, endToken = "<name>", "<number>", "<string>", "<eof>"

type token struct {
	kind string
	// text is the token as it was written, and value what a number or a string stands for.
	text  string
	value Value
	// line is where it ends.
	line int
}

// tokenSteps is the price of reading a token, and of making its part of the tree.
const tokenSteps = 4

// lexer cuts a text into tokens.
type lexer struct {
	source string
	// start is where the token in hand begins, and at is the next byte.
	start, at int
	line      int
	spend     func(steps int)
}

// syntaxError is what the lexer and the parser panic with.
type syntaxError string

func (e syntaxError) Error() string { return string(e) }

func failNear(line int, message, near string) {
	panic(syntaxError(fmt.Sprintf("%s%s near '%s'", place(line), message, near)))
}

func (l *lexer) fail(message string) { failNear(l.line, message, l.source[l.start:l.at]) }

func (l *lexer) atEnd() bool { return l.at == len(l.source) }

// peek returns the next byte, or zero at the end.
func (l *lexer) peek() byte {
	if l.atEnd() {
		return 0
	}
	return l.source[l.at]
}

// take consumes a text, if it comes next.
func (l *lexer) take(text string) bool {
	found := strings.HasPrefix(l.source[l.at:], text)
	if found {
		l.at += len(text)
	}
	return found
}

func (l *lexer) takeWhile(class func(byte) bool) {
	l.at = len(l.source) - len(skip(l.source[l.at:], class, l.spend))
}

func isLineBreak(b byte) bool { return b == '\n' || b == '\r' }

// takeLineBreak consumes a line feed, a carriage return, or one of each.
func (l *lexer) takeLineBreak() bool {
	first := l.peek()
	if !isLineBreak(first) {
		return false
	}
	l.at++
	if second := l.peek(); isLineBreak(second) && second != first {
		l.at++
	}
	l.line++
	return true
}

func (l *lexer) next() token {
	l.skipBlanks()
	l.spend(tokenSteps)
	l.start = l.at
	kind, value := l.read()
	return token{kind, l.source[l.start:l.at], value, l.line}
}

func (l *lexer) skipBlanks() {
	for {
		l.spend(1)
		if l.takeLineBreak() {
			continue
		}
		if isSpace(l.peek()) {
			l.at++
			continue
		}
		if !l.take("--") {
			return
		}
		if level, isLong := l.takeOpeningBracket(); isLong {
			l.readLongString(level, "comment")
		} else {
			l.takeWhile(func(b byte) bool { return !isLineBreak(b) })
		}
	}
}

func (l *lexer) read() (kind string, value Value) {
	if l.atEnd() {
		return endToken, Nil
	}
	b := l.peek()
	startsFraction := b == '.' && l.at+1 < len(l.source) && isDigit(l.source[l.at+1])
	switch {
	case isDigit(b) || startsFraction:
		return numberToken, Number(l.readNumber())
	case isNameByte(b):
		l.takeWhile(isNameByte)
		return wordKind(l.source[l.start:l.at]), Nil
	case b == '"' || b == '\'':
		return stringToken, hashString(l.readQuoted(), l.spend)
	case b == '[':
		level, isLong := l.takeOpeningBracket()
		if isLong {
			return stringToken, hashString(l.readLongString(level, "string"), l.spend)
		}
		if level > 0 {
			l.fail("invalid long string delimiter")
		}
		return "[", Nil
	}
	for _, symbol := range [...]string{"...", "..", "==", "~=", "<=", ">="} {
		if b == symbol[0] && l.take(symbol) {
			return symbol, Nil
		}
	}
	l.at++
	return l.source[l.start:l.at], Nil
}

func wordKind(word string) string {
	switch word {
	case "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in",
		"local", "nil", "not", "or", "repeat", "return", "then", "true", "until", "while":
		return word
	}
	return nameToken
}

// readNumber takes all that could belong to a number, so that 3x is an error and not two tokens.
func (l *lexer) readNumber() float64 {
	l.takeWhile(func(b byte) bool { return isDigit(b) || b == '.' })
	if startsWith(l.source[l.at:], "e") {
		l.at = len(l.source) - len(skipSign(l.source[l.at+1:]))
	}
	l.takeWhile(isNameByte)
	n, rest := ReadNumber(l.source[l.start:l.at], l.spend)
	if rest != "" {
		l.fail("malformed number")
	}
	return n
}

func (l *lexer) readQuoted() string {
	quote := l.peek()
	l.at++
	var text []byte
	for {
		l.spend(1)
		if l.atEnd() {
			failNear(l.line, "unfinished string", endToken)
		}
		b := l.peek()
		if isLineBreak(b) {
			l.fail("unfinished string")
		}
		l.at++
		if b == quote {
			return string(text)
		}
		if b == '\\' && !l.atEnd() {
			b = l.readEscape()
		}
		text = append(text, b)
	}
}

// readEscape starts after the backslash.
func (l *lexer) readEscape() byte {
	if l.takeLineBreak() {
		return '\n'
	}
	if b := l.peek(); !isDigit(b) {
		l.at++
		if i := strings.IndexByte("abfnrtv", b); i >= 0 {
			return "\a\b\f\n\r\t\v"[i]
		}
		return b
	}
	code := 0
	for digits := 0; digits < 3 && isDigit(l.peek()); digits++ {
		code = 10*code + int(l.peek()-'0')
		l.at++
	}
	if code > 0xff {
		l.fail("escape sequence too large")
	}
	return byte(code)
}

// takeOpeningBracket consumes as much as there is of a bracket like [==[, whose level is 2.
func (l *lexer) takeOpeningBracket() (level int, isComplete bool) {
	if !l.take("[") {
		return 0, false
	}
	for l.take("=") {
		level++
	}
	return level, l.take("[")
}

// readLongString starts after the opening bracket. What says whether it is a string or a comment.
func (l *lexer) readLongString(level int, what string) string {
	l.takeLineBreak()
	var text []byte
	for !l.atEnd() {
		l.spend(1)
		if l.takeLineBreak() {
			text = append(text, '\n')
			continue
		}
		from := l.at
		l.at++
		if l.source[from] == ']' {
			l.takeWhile(func(b byte) bool { return b == '=' })
			if l.at-from-1 == level && l.take("]") {
				return string(text)
			}
		}
		text = append(text, l.source[from:l.at]...)
	}
	failNear(l.line, "unfinished long "+what, endToken)
	return ""
}
