//go:build clients

package clients

import (
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/brightgate/tutti/lab/devtest"
)

// grammar writes random programs in Lua, by the rules in testdata/grammar.txt.
type grammar struct {
	prelude string
	rules   map[string]*rule
}

type rule struct {
	name    string
	choices []*choice
	// depth is the least that any of its choices has.
	depth int
}

type choice struct {
	// A rule comes between each two texts.
	texts []string
	rules []*rule
	// depth is how many rules must be expanded within each other to finish it.
	depth int
}

const endOfPrelude = "-- The random part.\n"

var (
	weighted = regexp.MustCompile(`^\t(?:(\d+)\* )?(.*)`)
	// lexeme is roughly a token of Lua's.
	lexeme = regexp.MustCompile(`\w+|\S`)
)

func readGrammar(t *testing.T) *grammar {
	prelude, err := os.ReadFile("testdata/prelude.lua")
	devtest.Must(t, err)
	text, err := os.ReadFile("testdata/grammar.txt")
	devtest.Must(t, err)
	g := &grammar{string(prelude) + endOfPrelude, map[string]*rule{"dots": {name: "dots"}, "nothing": {}}}
	lines := strings.Split(strings.ReplaceAll(string(text), "¶", "\r"), "\n")
	for _, line := range lines {
		if line != "" && line[0] != '#' && line[0] != '\t' {
			g.rules[line] = &rule{name: line, depth: math.MaxInt16}
		}
	}
	var current *rule
	for _, line := range lines {
		if parts := weighted.FindStringSubmatch(line); parts != nil {
			weight, _ := strconv.Atoi(parts[1])
			c := g.parseChoice(strings.ReplaceAll(parts[2], "\r", "\n"))
			current.choices = append(current.choices, slices.Repeat([]*choice{c}, max(weight, 1))...)
		} else if r := g.rules[line]; r != nil {
			current = r
		}
	}
	g.findDepths()
	return g
}

// parseChoice takes the longest name of a rule after each $, if there is one.
func (g *grammar) parseChoice(form string) *choice {
	pieces := strings.Split(form, "$")
	c := &choice{texts: pieces[:1:1]}
	for _, piece := range pieces[1:] {
		length := len(piece)
		for length > 0 && g.rules[piece[:length]] == nil {
			length--
		}
		if length == 0 {
			c.texts[len(c.texts)-1] += "$" + piece
			continue
		}
		c.rules = append(c.rules, g.rules[piece[:length]])
		c.texts = append(c.texts, piece[length:])
	}
	return c
}

func (g *grammar) findDepths() {
	for range g.rules {
		for _, r := range g.rules {
			for _, c := range r.choices {
				c.depth = 1
				for _, inner := range c.rules {
					c.depth = max(c.depth, 1+inner.depth)
				}
				r.depth = min(r.depth, c.depth)
			}
		}
	}
}

// request returns a command. One program in twenty is damaged to test the parser, and is only
// compiled, since it might never end.
func (g *grammar) request(seed uint64) []string {
	w := writer{Rand: rand.New(rand.NewPCG(seed, 0))}
	w.write(g.rules["program"], 9+w.IntN(8), true)
	source := w.text.String()
	if w.IntN(20) > 0 {
		return []string{"EVAL", g.prelude + source, "0"}
	}
	places := lexeme.FindAllStringIndex(source, -1)
	lost, other := places[w.IntN(len(places))], places[w.IntN(len(places))]
	replacement := []string{"", "\n", source[other[0]:other[1]], " break ", " ... "}[w.IntN(5)]
	return []string{"SCRIPT", "LOAD", g.prelude + source[:lost[0]] + replacement + source[lost[1]:]}
}

type writer struct {
	*rand.Rand
	text strings.Builder
}

// write expands a rule to at most some depth, or as little beyond it as the rule needs.
func (w *writer) write(r *rule, depth int, hasDots bool) {
	const longEnough = 4 << 10
	switch r.name {
	case "":
		return
	case "dots":
		w.text.WriteString(map[bool]string{true: "...", false: "many(3)"}[hasDots])
		return
	case "body", "varbody":
		hasDots = r.name == "varbody"
	}
	if w.text.Len() > longEnough {
		depth = min(depth, 3)
	}
	c := r.choices[w.IntN(len(r.choices))]
	for c.depth > max(depth, r.depth) {
		c = r.choices[w.IntN(len(r.choices))]
	}
	for i, inner := range c.rules {
		w.text.WriteString(c.texts[i])
		w.write(inner, depth-1, hasDots)
	}
	w.text.WriteString(c.texts[len(c.rules)])
}
