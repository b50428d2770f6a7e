//go:build clients

package clients

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

var seeds = flag.Int("seeds", 20, "how many random sequences TestSameRepliesAsRedis sends")

// TestSameRepliesAsRedis sends the same random pipelines to a gateway and to a real Redis cluster
// of one node, and compares every reply, down to the text of errors.
func TestSameRepliesAsRedis(t *testing.T) {
	t.Parallel()
	tuttiAddr, redisAddr := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 3})), startRedis(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			tutti, redis := dialRaw(t, tuttiAddr), dialRaw(t, redisAddr)
			for _, c := range []rawConn{tutti, redis} {
				c.do(t, "HELLO", strconv.Itoa(2+seed%2))
			}
			g := newGenerator(seed)
			var history [][]string
			run := func(pipeline ...[]string) {
				history = append(history, pipeline...)
				if i, problem := compare(t, tutti, redis, pipeline); i >= 0 {
					end := len(history) - len(pipeline) + i + 1
					t.Fatalf("%s\nafter %q", problem, history[max(end-25, 0):end])
				}
			}
			for len(history) < 3000 {
				run(g.pipeline()...)
				run([]string{"MULTI"}, g.command(), g.inScript(g.command()), []string{"EXEC"})
			}
			for _, c := range []rawConn{tutti, redis} {
				c.do(t, "RESET")
				c.do(t, append([]string{"MGET"}, g.keys...)...) // Redis counts an expired key until it is read.
			}
			if a, b := contents(t, tutti), contents(t, redis); !slices.Equal(a, b) {
				t.Errorf("Tutti has %v, and Redis %v", a, b)
			}
		})
	}
}

func startRedis(t *testing.T) string {
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	cmd := exec.CommandContext(t.Context(), "redis-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(ports.First),
		"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(ports.First+1), "--save", "", "--dir", t.TempDir())
	devtest.Must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	addr := fmt.Sprint("127.0.0.1:", ports.First)
	devtest.Must(t, devcluster.Until(devtest.Context(t), 100*time.Millisecond, func() error {
		cli := exec.Command("redis-cli", endpoint(addr)...)
		cli.Stdin = strings.NewReader("CLUSTER ADDSLOTSRANGE 0 16383\nCLUSTER INFO\n")
		if out, _ := cli.CombinedOutput(); !strings.Contains(string(out), "cluster_state:ok") {
			return errors.New(string(out))
		}
		return nil
	}))
	return addr
}

// compare returns the first command of a pipeline whose replies differ, or -1.
func compare(t *testing.T, tutti, redis rawConn, pipeline [][]string) (int, string) {
	var requests []byte
	for _, words := range pipeline {
		requests = append(requests, encode(words...)...)
	}
	tutti.Write(requests)
	redis.Write(requests)
	for i, words := range pipeline {
		if a, b := tutti.reply(t), redis.reply(t); !slices.EqualFunc(a, b, sameElement) {
			return i, fmt.Sprintf("%q: Tutti says %v, and Redis %v", words, a, b)
		}
	}
	return -1, ""
}

// sameElement lets two lifetimes, or the times when they end, differ by the few seconds that a test
// may stall. Other integers in the test seldom come near their ranges.
func sameElement(a, b string) bool {
	if strings.HasPrefix(b, "-CROSSSLOT") {
		return strings.HasPrefix(a, b) // Tutti adds advice.
	}
	x, _ := strconv.ParseInt(strings.TrimPrefix(a, ":"), 10, 64)
	y, _ := strconv.ParseInt(strings.TrimPrefix(b, ":"), 10, 64)
	gap := max(x-y, y-x)
	for _, second := range []int64{1, 1000} {
		for _, start := range []int64{0, time.Now().Unix()} {
			usual := (start+shortestLife/2)*second < min(x, y) && max(x, y) < (start+2*longestLife)*second
			endless := max(x, y)/second/longestLife == (start+endlessLife)/longestLife
			if usual || endless {
				return gap <= 5*second
			}
		}
	}
	return a == b
}

// contents returns the replies to DBSIZE and to whole scans.
func contents(t *testing.T, c rawConn) []string {
	found := c.do(t, "DBSIZE")
	for _, pattern := range []string{"*", "{?}:*[0-3]", "*[^1]}:*"} {
		for cursor := "0"; ; {
			reply := c.do(t, "SCAN", cursor, "MATCH", pattern, "COUNT", "5")
			found = append(found, reply[3:]...)
			if cursor, _ = strconv.Unquote(reply[1][1:]); cursor == "0" {
				break
			}
		}
		slices.Sort(found)
	}
	return found
}

// Lifetimes, in seconds, are far longer than the test, so the two clocks cannot matter.
const shortestLife, longestLife = 100_000, 1_000_000

// endlessLife is JavaScript's largest safe integer of milliseconds, which some libraries use for "for ever".
const endlessLife = (1<<53 - 1) / 1000

// forms lists what Tutti and Redis 7 both have. K is a key, V a value, N a number, S and M a
// lifetime in seconds and milliseconds, SA and MA the same as a time of day; O is any option of
// SET and E any of EXPIRE. F is a fraction, J a small number, I an index from either end, P a position and B a bit; U is
// the unit of a range, L an operator of BITOP, D a step of BITFIELD and T the type of a field.
var forms = strings.Split(`GET K,MGET K K K,EXISTS K K,STRLEN K,TYPE K,TTL K,PTTL K,
SET K V,SET K V O,SET K V O O,SET K V O O O,SETNX K V,SETEX K S V,PSETEX K M V,GETSET K V,
MSET K V K V,MSETNX K V K V,DEL K K,UNLINK K,GETDEL K,PERSIST K,
EXPIRE K S,EXPIRE K S E,PEXPIRE K M E,PEXPIRE K M E E,EXPIREAT K SA E,PEXPIREAT K MA,
INCR K,DECR K,INCRBY K N,DECRBY K N,INCRBYFLOAT K F,INCRBYFLOAT K F,SET K F,PING,ECHO V,NOSUCH K V,
EXPIRETIME K,PEXPIRETIME K,TOUCH K K,GETEX K,GETEX K O,GETEX K O O,GETEX K PERSIST,SET K V PX 9007199254740991,
RENAME K K,RENAMENX K K,COPY K K,COPY K K REPLACE,COPY K K DB 0 REPLACE,
APPEND K V,GETRANGE K I I,SUBSTR K I I,SETRANGE K P V,
GETBIT K P,SETBIT K P B,SETBIT K P B,BITCOUNT K,BITCOUNT K I I,BITCOUNT K I I U,
BITPOS K B,BITPOS K B I,BITPOS K B I I,BITPOS K B I I U,BITOP L K K,BITOP L K K K K,
BITFIELD K D,BITFIELD K D D D D,BITFIELD K D D D D,BITFIELD_RO K GET T P,BITFIELD_RO K D,
UNWATCH,MULTI,MULTI,EXEC,EXEC,EXEC,DISCARD`, ",")

type generator struct {
	*rand.Rand
	keys []string
}

func newGenerator(seed int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	for i := range 4 {
		g.keys = append(g.keys, fmt.Sprintf("{%d}:%d", seed, i))
	}
	return g
}

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) pipeline() (commands [][]string) {
	for range 1 + g.IntN(20) {
		words := g.expand(g.pick(forms...))
		switch last := len(words) - 1; g.IntN(40) {
		case 0:
			words[0] = strings.ToLower(words[0])
		case 1:
			words = words[:max(last, 1)]
		case 2:
			// Redis words an EXEC with arguments differently, and ends the transaction.
			if words[0] != "EXEC" {
				words = append(words, g.pick(g.keys...))
			}
		case 3:
			words = []string{g.pick("TOUCH", "RENAME"), g.pick(g.keys...), "elsewhere"} // Even a gateway refuses these.
		case 4, 5, 6, 7, 8, 9:
			words = g.inScript(words)
		}
		commands = append(commands, words)
	}
	return commands
}

// command returns one that neither begins nor ends a transaction.
func (g *generator) command() []string {
	for {
		if words := g.expand(g.pick(forms...)); !steersTransaction(words) {
			return words
		}
	}
}

func steersTransaction(words []string) bool {
	return slices.Contains([]string{"UNWATCH", "MULTI", "EXEC", "DISCARD"}, words[0])
}

// inScript has a script call a command. The script fails only if the command does, since Redis
// would keep what it had written before.
func (g *generator) inScript(words []string) []string {
	if steersTransaction(words) {
		return words
	}
	source := g.pick(
		"return redis.call(unpack(ARGV))",
		"return redis.pcall(unpack(ARGV))",
		"redis.setresp(3) return redis.call(unpack(ARGV))",
		"return {redis.call('get', KEYS[1]), redis.pcall(unpack(ARGV)), redis.call('get', KEYS[1])}")
	return append([]string{"EVAL", source, "1", g.pick(g.keys...)}, words...)
}

func (g *generator) expand(form string) (words []string) {
	for _, word := range strings.Fields(form) {
		switch word {
		case "K":
			word = g.pick(g.keys...)
		case "V":
			word = g.pick("", "ann", "a\r\nb", strings.Repeat("long", 100), "\xff\xff\xff\xff\xff\xff\xff\xff\xff", g.number())
		case "F":
			word = g.pick("0.1", "0.2", "-0.3", "1e3", "5.0e-18", "-1e-30", "1e25", "1e4932", "1e5000", "1e-4940", ".5", "2.", "0x1.8p1", "1_0",
				"inf", "nan", "", strconv.FormatFloat(g.NormFloat64(), 'f', g.IntN(25), 64), g.number())
		case "I":
			word = g.pick(strconv.Itoa(g.IntN(12)-6), strconv.Itoa(g.IntN(12)-6), strconv.Itoa(g.IntN(1000)-500), g.number())
		case "J":
			word = strconv.Itoa(g.IntN(600) - 300)
		case "P":
			word = g.pick(strconv.Itoa(g.IntN(20)), strconv.Itoa(g.IntN(20)), strconv.Itoa(g.IntN(900)), g.pick("-1", "x", "#0", "#1", "#7"))
		case "B":
			word = g.pick("0", "1", "0", "1", g.number())
		case "U":
			word = g.pick("BIT", "bit", "BYTE", "WORD")
		case "L":
			word = g.pick("AND", "or", "XOR", "NOT", "NOR")
		case "T":
			word = g.pick("i", "u") + g.pick("1", "4", "8", "63", "64", strconv.Itoa(g.IntN(66)))
		case "D":
			overflow := "OVERFLOW " + g.pick("WRAP", "SAT", "sat", "FAIL", "FAIL", "SPILL")
			// Redis saturates a SET of the lowest int64 at the wrong end, so that is left out.
			words = append(words, g.expand(g.pick("GET T P", "SET T P 9223372036854775807", "SET T P -4000000000", "SET T P J", "INCRBY T P N", "INCRBY T P I", overflow, overflow))...)
			continue
		case "N":
			word = g.number()
		case "S", "M", "SA", "MA":
			word = g.lifetime(word)
		case "E":
			word = g.pick("NX", "XX", "GT", "LT", "gt", "soon")
		case "O":
			words = append(words, g.expand(g.pick("NX", "XX", "GET", "get", "KEEPTTL", "EX S", "PX M", "EXAT SA", "PXAT MA"))...)
			continue
		}
		words = append(words, word)
	}
	return words
}

func (g *generator) number() string {
	return g.pick("0", "1", "-1", "7", "-20", "01", "+1", "1.5", " 1", "9223372036854775807", "-9223372036854775808", "9223372036854775808")
}

func (g *generator) lifetime(kind string) string {
	if g.IntN(8) == 0 {
		return g.pick("0", "-1", "x", "", "9223372036854775808")
	}
	// No two lifetimes are so close that GT and LT could depend on timing, except by a chance
	// of about one in a million.
	seconds := int64(shortestLife + g.IntN(longestLife-shortestLife))
	if strings.HasSuffix(kind, "A") {
		seconds += time.Now().Unix()
	}
	if kind[0] == 'M' {
		seconds *= 1000
	}
	return strconv.FormatInt(seconds, 10)
}
