package scan

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
)

// Matches reports whether s fits one of Redis's glob patterns. Only the latest star is ever
// tried again, so no pattern takes exponential time.
func Matches(pattern, s []byte) bool {
	var afterStar, retry []byte
	starred := false
	for len(s) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, retry, starred = pattern, s, true
		} else if rest, ok := matchByte(pattern, s[0]); ok {
			pattern, s = rest, s[1:]
		} else if starred {
			retry = retry[1:]
			pattern, s = afterStar, retry
		} else {
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "*")) == 0
}

// matchByte matches c against the first element of a pattern, and returns the other elements.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == c
	case pattern[0] != '[':
		return pattern[1:], pattern[0] == '?' || pattern[0] == c
	}
	class, negated := bytes.CutPrefix(pattern[1:], []byte("^"))
	for len(class) > 0 && class[0] != ']' {
		switch {
		case class[0] == '\\' && len(class) > 1:
			ok, class = ok || class[1] == c, class[2:]
		case len(class) > 2 && class[1] == '-':
			ok, class = ok || min(class[0], class[2]) <= c && c <= max(class[0], class[2]), class[3:]
		default:
			ok, class = ok || class[0] == c, class[1:]
		}
	}
	return bytes.TrimPrefix(class, []byte("]")), ok != negated
}

// slotOfPattern finds a slot if the pattern has a whole hash tag before its first wildcard.
func slotOfPattern(pattern []byte) int {
	if found, tagged := slot.OfTagged(startOfPattern(pattern)); len(tagged) > 0 {
		return found
	}
	return command.NoSlot
}

// startOfPattern returns how every key that matches begins.
func startOfPattern(pattern []byte) (literal []byte) {
	for ; len(pattern) > 0 && !bytes.ContainsAny(pattern[:1], "*?["); pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		literal = append(literal, pattern[0])
	}
	return literal
}
