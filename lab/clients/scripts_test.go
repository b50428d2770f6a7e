//go:build clients

package clients

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/devtest"
)

var (
	programs     = flag.Int("programs", 10_000, "how many programs TestRandomScriptsAgreeWithRedis runs")
	firstProgram = flag.Uint64("first-program", 0, "the seed of the first of them")
)

// TestScriptsReplyAsInRedis runs scripts on Tutti and on Redis, in both protocols.
func TestScriptsReplyAsInRedis(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Lease: 2 * time.Second})
	redisAddr := startRedis(t)
	t.Run("node", func(t *testing.T) { compareScripts(t, cluster.Address()[0], redisAddr) })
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
			g := readGrammar(t)
			var tally tally
			for seed := range 100 * *seeds {
				request := g.request(uint64(seed))
				tally.compare(t, request, tutti.do(t, request...), redis)
			}
			tally.report(t)
		})
	}
}

// TestRandomScriptsAgreeWithRedis runs the interpreter in this process, which is faster than through a node.
func TestRandomScriptsAgreeWithRedis(t *testing.T) {
	t.Parallel()
	g, workers := readGrammar(t), runtime.GOMAXPROCS(0)
	var tally tally
	t.Cleanup(func() { tally.report(t) })
	for worker := range workers {
		t.Run(fmt.Sprint(worker), func(t *testing.T) {
			t.Parallel()
			redis := dialRaw(t, startRedis(t))
			var request []string
			defer func() {
				if t.Failed() {
					t.Log("The last program was:\n", sourceOf(request))
				}
			}()
			for n := worker; n < *programs; n += workers {
				redis.SetDeadline(time.Now().Add(devtest.Patience))
				if n/workers%200 == 0 {
					redis.do(t, "SCRIPT", "FLUSH", "SYNC") // The programs stop its collector.
				}
				request = g.request(*firstProgram + uint64(n))
				tally.compare(t, request, runHere(t, request, false), redis)
			}
		})
	}
}

// runHere answers EVAL without keys, or SCRIPT LOAD.
func runHere(t *testing.T, request []string, roundLikeRedis bool) []string {
	noPause := func() *wire.Error { return nil }
	reply := wire.Encode(false, func(out *wire.Output) {
		compiled, err := script.Compile([]byte(sourceOf(request)), noPause)
		switch {
		case err == nil && request[0] == "EVAL":
			session := script.Session{Slot: command.NoSlot, Pause: noPause, RoundsLikeRedis: roundLikeRedis}
			err = session.Run(script.Invocation{Script: compiled}, out)
		case err == nil:
			out.Text(compiled.SHA)
		}
		if err != nil {
			out.Error(err)
		}
	})
	return rawConn{replies: bufio.NewReader(bytes.NewReader(reply))}.reply(t)
}

func sourceOf(request []string) string {
	if request[0] == "EVAL" {
		return request[1]
	}
	return request[2]
}

// tally counts how programs have ended.
type tally struct {
	mu                                               sync.Mutex
	ran, failed, caught, compiled, refused, tooLarge int
	differences                                      []string
}

var (
	// atLimit finds the errors of docs/scripts.md's limits, which Redis does not have.
	atLimit = regexp.MustCompile(`so it was stopped|nested too deeply|stack overflow[^ ]|stack overflow script|may hold at most`)
	// caughtError finds a failed pcall in a program's log.
	caughtError = regexp.MustCompile(`\$"false, \\"`)
)

// compare requires Redis to give the same reply, down to the text and the line of every error.
func (y *tally) compare(t *testing.T, request, ours []string, redis rawConn) {
	text := strings.Join(ours, "\n")
	isTooLarge := atLimit.MatchString(text)
	var theirs []string
	if !isTooLarge {
		theirs = redis.do(t, request...)
	}
	// Tutti writes out whole numbers that Redis rounds. With only that switched off, a program must still agree.
	if !isTooLarge && !slices.EqualFunc(ours, theirs, sameInScripts) && slices.Equal(ours, runHere(t, request, false)) {
		ours = runHere(t, request, true)
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	switch {
	case isTooLarge:
		y.tooLarge++
	case !slices.EqualFunc(ours, theirs, sameInScripts):
		at := 0
		for at < min(len(ours), len(theirs))-1 && sameInScripts(ours[at], theirs[at]) {
			at++
		}
		_, own, _ := strings.Cut(sourceOf(request), endOfPrelude)
		y.differences = append(y.differences, fmt.Sprintf("%s\nAt element %d, Tutti says %.600s\nand Redis says %.600s", own, at, ours[at], theirs[at]))
	case request[0] == "SCRIPT" && text[0] == '-':
		y.refused++
	case request[0] == "SCRIPT":
		y.compiled++
	case text[0] == '-':
		y.failed++
	case caughtError.MatchString(text):
		y.caught++
	default:
		y.ran++
	}
}

var (
	// nearString finds where a syntax error quotes a string. Tutti does so as it was written.
	nearString = regexp.MustCompile(`^(-ERR Error compiling.* near ')["'\[].*`)
	// culprit finds where an error names a variable. Redis guesses that from its instructions, and so
	// has a name for some values that Tutti has none for, such as that of (a and b or c).
	culprit = regexp.MustCompile(`(?:local|upvalue|global|field|method) '[^']*' \((a \w+ value)\)`)
)

// sameInScripts allows for those two, and for spaces at the end of an error.
func sameInScripts(ours, theirs string) bool {
	if ours == theirs {
		return true
	}
	trim := func(s string) string { return nearString.ReplaceAllString(strings.TrimSpace(s), "$1") }
	return trim(ours) == trim(theirs) || ours == culprit.ReplaceAllString(theirs, "$1")
}

func (y *tally) report(t *testing.T) {
	t.Logf("Programs that agree: %d met no error, %d caught some, and %d ended in one. Of the damaged texts, %d compiled and %d did not. %d passed a limit, and were not compared.",
		y.ran, y.caught, y.failed, y.compiled, y.refused, y.tooLarge)
	if y.tooLarge > (y.ran+y.caught)/100 {
		t.Error("too many programs passed a limit")
	}
	slices.SortFunc(y.differences, func(a, b string) int { return len(a) - len(b) })
	if n := len(y.differences); n > 0 {
		t.Errorf("%d programs differ. The shortest, without the prelude, are:\n\n%s", n, strings.Join(y.differences[:min(n, 3)], "\n\n"))
	}
}
