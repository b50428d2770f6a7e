//go:build clients

package clients

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/devcluster"
	"github.com/brightgate/tutti/internal/devcluster/devtest"
)

// TestScriptsReplyAsInRedis runs scripts on Tutti and on Redis, in both protocols.
func TestScriptsReplyAsInRedis(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Lease: 2 * time.Second})
	redisAddr := startRedis(t)
	t.Run("node", func(t *testing.T) { compareScripts(t, cluster.Addrs()[0], redisAddr) })
	t.Run("gateway", func(t *testing.T) { compareScripts(t, startGateway(t, cluster), redisAddr) })
}

func compareScripts(t *testing.T, tuttiAddr, redisAddr string) {
	for _, protocol := range []string{"2", "3"} {
		tutti, redis := dialRaw(t, tuttiAddr), dialRaw(t, redisAddr)
		tutti.do(t, "HELLO", protocol)
		redis.do(t, "HELLO", protocol)

		t.Run("chosen/RESP"+protocol, func(t *testing.T) {
			text, err := os.ReadFile("../../internal/redis/script/testdata/replies.txt")
			devtest.Must(t, err)
			lines := strings.Split(string(text), "\n")
			for i, line := range lines {
				// "-..." marks an error that is worded differently.
				if !strings.HasPrefix(line, "\t") || line == "\t-..." {
					continue
				}
				reset := []string{"MSET", "{s}a", "", "{s}b", ""}
				remove := []string{"DEL", "{s}a", "{s}b"}
				eval := []string{"EVAL", lines[i-1], "2", "{s}a", "{s}b", "ann", "3"}
				pipeline := [][]string{reset, remove, eval, {"MULTI"}, reset, remove, eval, {"EXEC"}}
				if at, problem := compare(t, tutti, redis, pipeline); at >= 0 {
					t.Fatalf("%s\n%s", lines[i-1], problem)
				}
			}
		})

		t.Run("random/RESP"+protocol, func(t *testing.T) {
			var failures []string
			for seed := range 100 * *seeds {
				p := programmer{Rand: rand.New(rand.NewPCG(uint64(seed), uint64(protocol[0])))}
				source := p.program(1 + seed%3)
				a, b := tutti.do(t, "EVAL", source, "0"), redis.do(t, "EVAL", source, "0")
				if !slices.Equal(a, b) {
					failures = append(failures, fmt.Sprintf("%s\nTutti says %v\nRedis says %v", source, a, b))
				}
			}
			if len(failures) > 0 {
				shortest := slices.MinFunc(failures, func(a, b string) int { return len(a) - len(b) })
				t.Errorf("%d programs differ. The shortest is:\n%s", len(failures), shortest)
			}
		})
	}
}

// programmer writes random programs that end, and whose results Lua 5.1 defines. They test the
// interpreter and the rewriting of scripts, not the libraries. Every variable holds a number.
type programmer struct {
	*rand.Rand
	variables []string
	named     int
}

func (p *programmer) program(depth int) string {
	p.variables = []string{"a", "b", "c"}
	return `local a, b, c, t, log, later = 1, 2, 3, {1, 2, 3, x = 4}, {}, {}
local function two(x, ...) return x + select('#', ...), 7 end
` + p.block(depth) + `
for i = 1, #later do log[#log + 1] = later[i]() end
return {a, b, c, t[1], t[2], t[3], t.x, log}`
}

func (p *programmer) pick(choices ...string) string { return choices[p.IntN(len(choices))] }

// expand replaces each # in a form: #v with a variable, #t with one that may be assigned to, #e or #f
// with a number, #c with a condition, #b with a block, and #n with a new variable, which #o brings into scope.
func (p *programmer) expand(form string, depth int) string {
	var text strings.Builder
	var fresh string
	for {
		literal, rest, found := strings.Cut(form, "#")
		text.WriteString(literal)
		if !found {
			return text.String()
		}
		switch rest[0] {
		case 'v':
			text.WriteString(p.pick(p.variables...))
		case 't':
			text.WriteString(p.pick("t[1]", "t[2]", "t.x", "t[a % 3 + 1]", p.pick(p.variables...), p.pick(p.variables...)))
		case 'e':
			text.WriteString(p.number(2))
		case 'f':
			text.WriteString(p.number(depth - 1))
		case 'c':
			text.WriteString(p.condition(min(depth, 2) - 1))
		case 'b':
			text.WriteString(p.block(depth - 1))
		case 'n':
			p.named++
			fresh = p.pick("a", "b", fmt.Sprint("v", p.named))
			text.WriteString(fresh)
		case 'o':
			p.variables = append(p.variables, fresh)
		default:
			text.WriteString("#" + rest[:1])
		}
		form = rest[1:]
	}
}

func (p *programmer) number(depth int) string {
	if depth <= 0 || p.IntN(4) == 0 {
		return p.expand(p.pick("#v", "#v", "#t", strconv.Itoa(p.IntN(9))), 0)
	}
	return p.expand(p.pick("(#f + #f) % 97", "(#f * #f - #f) % 89", "(#c and #f or #f)", "(#f or #f)", "(#f and #f)", "(nil or #f)",
		"(two(#f, two(#f)))", "#(#f .. 'x' .. #f)", "#({#f, two(#f)})", "({k = #f})['k']", "('1' .. #f) % 83",
		"(function(...) return (...) end)(#f, #f)", "-(#f) % 7", "math.max(#f, #f)", "('12'):rep(#f % 2):len()",
		"(function(x, y) x = x or #f; y = two(x); return x + y end)()", "({#f, [2] = #f, k = 1, two(1)})[1]", "select(2, #f, #f)"), depth)
}

func (p *programmer) condition(depth int) string {
	if depth <= 0 {
		return p.expand(p.pick("#v < #v", "#v >= 3", "#v == #t", "#v ~= 2", "true", "false", "nil", "#v"), 0)
	}
	return p.expand(p.pick("(#c and #c)", "(#c or #c)", "not (#c)", "#f <= #f", "(#c) == (#c)"), depth)
}

func (p *programmer) block(depth int) string {
	outer := len(p.variables)
	var statements []string
	for range 1 + p.IntN(3) {
		statements = append(statements, p.statement(depth))
	}
	p.variables = p.variables[:outer]
	return strings.Join(statements, ";\n")
}

func (p *programmer) statement(depth int) string {
	if depth == 0 || p.IntN(2) == 0 {
		return p.expand(p.pick("#t = #e", "#v = #e", "#v = #e + #v", "#v = two(#e)", "do local x, y; x = #c; log[# log + 1] = tostring(x) .. tostring(y) end", "#t, #t = #e, #e", "#v, t[3] = two(#e)", "local #n = #e#o", "local _, #n = #c, #e#o",
			"log[# log + 1] = #e", "log[# log + 1] = tostring(#c)", "local kept = #c; log[# log + 1] = tostring(kept)",
			"later[# later + 1] = function() #v = #e; return #e end"), 3)
	}
	outer := len(p.variables)
	defer func() { p.variables = p.variables[:outer] }()
	return p.expand(p.pick("if #c then #b end", "if #c then #b elseif #c then #b else #b end", "do #b end",
		"for #n = #e % 3, 3 do #o#b end", "for _, #n in ipairs{#e, #e} do #o#b; if #c then break end end",
		"for #n in pairs{5, 6} do #o#b end", "for i = 1, 2 do if #c then #b; break end; #b end",
		"do local n = 0; while n < 2 and #c do n = n + 1; #b end end", "while true do #b; do #b; break end end",
		"do local n = 0; repeat n = n + 1; local #n = #e#o; #b until n > 1 or #c end",
		"pcall(function() #b; if #c then error('x') end; #b end)", "do local function f(#n, ...) #o#b end f(1) f(2, 3) end"), depth)
}
