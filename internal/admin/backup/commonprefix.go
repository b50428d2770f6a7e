package backup

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"
)

// A commonPrefix is all that some keys start with. An import closes it, so one stray row must not decide it.
type commonPrefix struct {
	text []byte
	rows int
	// branches groups the keys by the character that follows the text, in the order in which those came.
	branches []branch
}

// A branch has its first key, and that key's line.
type branch struct {
	key        []byte
	line, rows int
}

func (p *commonPrefix) add(key []byte, line int) {
	if p.rows == 0 {
		p.text = key
	}
	for !bytes.HasPrefix(key, p.text) || !utf8.Valid(p.text) {
		p.text, p.branches = p.text[:len(p.text)-1], []branch{{p.branches[0].key, p.branches[0].line, p.rows}}
	}
	next := func(key []byte) rune {
		r, _ := utf8.DecodeRune(key[len(p.text):])
		return r
	}
	p.rows++
	if at := slices.IndexFunc(p.branches, func(b branch) bool { return next(b.key) == next(key) }); at >= 0 {
		p.branches[at].rows++
	} else if len(p.branches) < 3 { // More would change no result.
		p.branches = append(p.branches, branch{key, line, 1})
	}
}

// result refuses a prefix that is empty, or that would be longer but for one row among several.
func (p *commonPrefix) result() ([]byte, error) {
	odd := slices.MinFunc(append(slices.Clone(p.branches[1:]), p.branches[0]), func(a, b branch) int { return a.rows - b.rows })
	if len(p.text) == 0 || len(p.branches) == 2 && odd.rows == 1 && p.rows > 2 {
		return nil, &lineError{odd.line, fmt.Errorf("the key %q widens the prefix to %q, all of which the import would close; "+
			"correct or remove that row, or give --prefix if it is right", odd.key, p.text)}
	}
	return p.text, nil
}
