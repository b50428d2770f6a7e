package gateway

import (
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
)

// The test's node never lets a script read, so each keeps its connection busy for a second.
func TestSlowScriptsDoNotHoldUpLargeValues(t *testing.T) {
	n, g, c := setUp(t)
	large := strings.Repeat("x", 128<<10)
	c.script("SET large " + large + " => OK")
	before := n.seen()
	call(t, g).send("EVAL_RO return(1) 1 a", "EVAL_RO return(1) 1 b", "EVAL_RO return(1) 1 c")
	await(t, "a script is running", func() bool { return n.seen() > before })
	c.script("GET large => " + large)
}

// Each of these scripts waits at the node for a second.
func TestAPipelineOfSlowScriptsLeavesRoomForOthers(t *testing.T) {
	n, g, c := setUp(t)
	large := strings.Repeat("x", 2*costlyBytes)
	c.script("SET large " + large + " => OK")
	var scripts []string
	for i := range 512 {
		scripts = append(scripts, fmt.Sprint("EVAL_RO return(1) 1 ", i))
	}
	before := n.seen()
	call(t, g).send(scripts...)
	await(t, "a script is running", func() bool { return n.seen() > before })
	c.script("SET large " + large + " => OK")
}

func TestCostlyCommandsKeepTheirPlaceAmongOrdinaryOnes(t *testing.T) {
	_, _, c := setUp(t)
	c.send("SETRANGE k 100000 x", "INCR {k}n", "APPEND k y", "INCR {k}n", "SETBIT k 0 1", "STRLEN k", "GETBIT k 0")
	c.expect("100001", "1", "100002", "2", "0", "100002", "1")
}

func TestTheCallerWithTheMostMirrorsPaysForAShortage(t *testing.T) {
	const mirrorsThatFit = 8
	_, g, polite := setUp(t)
	g.mirrors.mu.Lock()
	g.mirrors.memory = g.front.Ledger.NewPool(mirrorsThatFit*(nodeOverhead+64<<10), 0)
	g.mirrors.mu.Unlock()
	greedy := call(t, g)
	// The test's node cannot watch keys, so a mirror has nothing but its progress to report.
	reply := func(c *testCaller) string {
		for {
			if got := c.reply(); !strings.HasPrefix(got, "[message") {
				return got
			}
		}
	}
	subscribed := 0
	for ; subscribed <= 2*mirrorsThatFit; subscribed++ {
		greedy.send(fmt.Sprint("SUBSCRIBE watch:", subscribed))
		began, refused := fmt.Sprintf(`[message watch:%d {"type":"start"`, subscribed), fmt.Sprintf(`[message watch:%d {"type":"error"`, subscribed)
		got := greedy.reply()
		for !strings.HasPrefix(got, began) && !strings.HasPrefix(got, refused) {
			got = greedy.reply()
		}
		if strings.Contains(got, errManyMirrors.Error()) {
			break
		}
	}
	if subscribed != mirrorsThatFit {
		t.Fatalf("there was room for %d mirrors", subscribed)
	}
	polite.script("SUBSCRIBE watch:seat => [subscribe watch:seat 1]")
	if got := reply(greedy); !strings.HasPrefix(got, "NOTAPPLIED memory is short") {
		t.Errorf("the greedy caller got %q", got)
	}
	await(t, "only the polite caller's mirror is left", func() bool { return g.mirrors.memory.Lent() < 2*nodeOverhead })
}

// A node would answer this by closing the connection, which carries other callers' large writes.
func TestAScanTooLargeForANodeIsNotSent(t *testing.T) {
	const mostArguments = 1 << 15
	_, _, c := setUp(t)
	c.send("SCAN 0" + strings.Repeat(" COUNT 1", mostArguments/2-1))
	c.expect("ERR the request is too large")
}

func TestWaitsForLargeValuesTakeTurns(t *testing.T) {
	_, g, c := setUp(t)
	large := strings.Repeat("x", 2*smallWait)
	c.script("SET large " + large + " => OK\nSET small x => OK")
	c.script("CAS.WAIT 0 large 0 {large}absent 0 => [[" + large + " 1] [nil 0]]")
	g.largeWaits.TryEnter(g.front.Ledger.Open(fair.ClientID{}, nil), maxLargeWaits*placeCost)
	c.script("CAS.WAIT 0 small 0 => [[x 2]]\nCAS.WAIT 0 large 0 => NOTAPPLIED...")
}

// New passwords are checked one at a time, so whoever waits for that delays every first login.
func TestAGuesserDoesNotQueueAheadOfOthers(t *testing.T) {
	a := newAccounts(Config{})
	from := netip.MustParseAddr("192.0.2.1")
	a.asking <- struct{}{}
	a.guessing <- struct{}{}
	a.login(time.Now(), from, "", "first guess")
	deadline := time.Now().Add(testPatience)
	if _, err := a.login(deadline, from, "", "second guess"); err != errBusy || time.Now().After(deadline) {
		t.Errorf("a second guess waited among the others, and got %v", err)
	}
}

type slowWriter struct{}

func (slowWriter) Write(b []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return len(b), nil
}

// These accounts have no cluster, so a login about which they try to ask gets errNoReply. Logging that
// takes as long as a node makes a guess wait.
func TestGuessesFromEverNewAddressesDoNotKeepASecondTryOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAccounts(Config{Log: slog.New(slog.NewTextHandler(slowWriter{}, nil))})
		defer a.close()
		var logins sync.WaitGroup
		defer logins.Wait()
		isAsked := func(from int) bool {
			deadline := time.Now().Add(answerWithin)
			_, err := a.login(deadline, netip.AddrFrom4([4]byte{10, 0, byte(from >> 8), byte(from)}), "", "password")
			if time.Now().After(deadline) && err == errNoReply {
				t.Error("a question was asked too late for its answer, and would have stayed in the node's queue")
			}
			return err == errNoReply
		}
		logins.Go(func() {
			for from := 1; from <= 6000; from++ {
				logins.Go(func() { isAsked(from) })
				time.Sleep(time.Millisecond)
			}
		})
		time.Sleep(3500 * time.Millisecond) // The list of guessers gets full between the two tries.
		isAsked(0)
		if began := time.Now(); !isAsked(0) || time.Since(began) > guesserPatience {
			t.Errorf("a second try was refused, or kept waiting, after %v", time.Since(began))
		}
	})
}

func TestJoiningAMirrorThatFitsCostsNobodyItsConnection(t *testing.T) {
	const subscribers = 4
	_, g, _ := setUp(t)
	g.mirrors.mu.Lock()
	g.mirrors.memory = g.front.Ledger.NewPool(nodeOverhead+testEnsembles*ensembleOverhead+subscribers*(subscriptionOverhead+testEnsembles), 0)
	g.mirrors.mu.Unlock()
	var callers []*testCaller
	for range subscribers {
		c := call(t, g)
		c.script("SUBSCRIBE watch:seat => [subscribe watch:seat 1]")
		callers = append(callers, c)
	}
	for _, c := range callers {
		c.expect("[message...", "[message...", "[message...", "[message...")
	}
}
