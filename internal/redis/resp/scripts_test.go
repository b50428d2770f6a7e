package resp

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	returnOne    = "return(1)"
	returnOneSHA = "930269f31393d0be681588b6ab08dccee7d6bb67"
	increment    = "return(redis.call('incr',KEYS[1]))"
)

func (c *testClient) do(args ...string) { c.Write(encode(args...)) }

func TestScriptCommands(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script(`
		EVALSHA ` + returnOneSHA + ` 1 k => NOSCRIPT...
		SCRIPT LOAD ` + returnOne + ` => ` + returnOneSHA + `
		SCRIPT EXISTS ` + returnOneSHA + ` other => [1 0]
		EVALSHA ` + returnOneSHA + ` 1 k => 1
		EVALSHA_RO ` + returnOneSHA + ` 0 => 1
		SCRIPT FLUSH ASYNC => OK
		EVALSHA ` + returnOneSHA + ` 0 => NOSCRIPT...
		EVAL ` + returnOne + ` 0 => 1
		EVALSHA ` + returnOneSHA + ` 0 => 1
		EVAL ` + returnOne + ` 2 a b => CROSSSLOT...
		EVAL ` + returnOne + ` 2 a => ERR Number of keys can't be greater...
		EVAL ` + returnOne + ` -1 => ERR Number of keys can't be negative
		EVAL ( 0 => ERR Error compiling script...`)
	c.do("EVAL_RO", increment, "1", "k")
	c.do("EVAL", "return redis.call('get', 'k')", "0")
	c.expect("ERR Write commands are not allowed...", "ERR Script attempted to access a key, but was given none...")

	// A client must be sent to the leader before it is told to load the script.
	f.node.giveAway(slot.Ensemble(slot.Of("k"), fakeEnsembles))
	c.script("EVALSHA unknown 1 k => MOVED...")
}

func TestScriptsRespectReadOnlyCredentials(t *testing.T) {
	c := start(t, Config{Authenticate: granting(func(_, _ string) auth.Role { return auth.Read })}).dial()
	c.script("EVAL " + returnOne + " 0 => NOAUTH...\nAUTH x => OK\nEVAL " + returnOne + " 1 k => 1\nSCRIPT FLUSH => NOPERM...")
	c.do("EVAL", increment, "1", "k")
	c.do("GET", "k")
	c.expect("NOPERM...", "nil")
}

func TestScriptsKeepTheirPlaceInAPipeline(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	pipeline := append(encode("SET", "k", "10"), encode("EVAL", increment, "1", "k")...)
	c.Write(append(pipeline, encode("INCRBY", "k", "100")...))
	f.await("the script waits behind the write", func() bool { return f.node.pending() == 2 })
	f.node.stall(false)
	c.expect("OK", "11", "111")
}

func TestAFailedScriptInATransactionTakesBackOnlyItsOwnChanges(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("MULTI", "SET k 1")
	c.do("EVAL", "redis.call('incr', KEYS[1]) redis.call('set', '{k}2', 1) return {err = 'NO'}", "1", "k")
	c.do("EVAL", increment, "1", "k")
	c.send("EVALSHA unknown 0", "EXEC", "CAS.GET k {k}2")
	c.expect("OK", "QUEUED", "QUEUED", "QUEUED", "QUEUED", "[OK NO 2 NOSCRIPT No matching script. Please use EVAL.]", "[[2 1] [nil 0]]")
}

func TestAScriptsErrorIsCheckedLikeAnyResult(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET k old => OK")
	// The key changes just after the script has read it.
	f.node.with(func() {
		reads := 0
		f.node.afterRead = func() {
			if reads++; reads == 2 {
				f.node.tables[slot.Ensemble(slot.Of("k"), fakeEnsembles)].Apply(table.Entry{Key: []byte("k"), Value: []byte("new"), Version: 1})
			}
		}
	})
	c.do("EVAL", "return {err = 'SAW ' .. redis.call('get', KEYS[1])}", "1", "k")
	c.expect("SAW new")
}

// A slow script must get its write in, and lose no update, while plain writes change its key without pause.
// A freeze ends a request's place in its leader's queue, so the next basket would mark the key first.
func TestAScriptThatHasWaitedToWriteIsNotTakenForARead(t *testing.T) {
	for command, freezes := range map[string]int{"incr": 0, "strlen": 1} {
		f := start(t, Config{})
		c, keys, key := f.dial(), &f.node.tables[slot.Ensemble(slot.Of("k"), fakeEnsembles)], []byte("k")
		settled := table.Entry{Key: key, Value: []byte("0"), Version: 2}
		f.node.with(func() {
			keys.Apply(table.Mark{Base: table.Entry{Key: key}, Writer: []byte("basket"), Intent: settled}.Entry(1))
			reads := 0
			f.node.afterRead = func() { // The basket is applied once the script has met its mark.
				if reads++; reads == 3-freezes {
					keys.Apply(settled)
				}
			}
		})
		c.do("EVAL", "return redis.call(ARGV[1], KEYS[1])", "1", "k", command)
		c.expect("1")
		f.node.with(func() {
			if f.node.surveys != freezes {
				t.Errorf("a script with %s has had %d frozen copies", command, f.node.surveys)
			}
		})
	}
}

func TestASlowScriptMakesProgressOnAHotKey(t *testing.T) {
	const runs = 20
	const slow = "local n = redis.call('get', KEYS[1]) for i = 1, 2e4 do end redis.call('set', KEYS[1], n + 1) return redis.call('cas.get', KEYS[1])[1][2]"
	f := start(t, Config{})
	c := f.dial()
	c.script("SET k 0 => OK")
	stop := make(chan struct{})
	var writers sync.WaitGroup
	var counts [2]int
	for i := range counts {
		w := f.dial()
		writers.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
				}
				w.send("INCR k")
				// The script's gate may turn it down.
				if reply := w.reply(); strings.Trim(reply, "0123456789") == "" {
					counts[i]++
				} else if reply != failures[kv.Overloaded].String() {
					t.Errorf("a plain write got %s", reply)
					return
				}
			}
		})
	}
	for range runs {
		c.do("EVAL", slow, "1", "k")
		if reply := c.reply(); strings.Trim(reply, "0123456789") != "" {
			t.Errorf("the script got %s", reply)
		}
	}
	close(stop)
	writers.Wait()
	c.script(fmt.Sprint("GET k => ", runs+counts[0]+counts[1]))
}

func TestAScriptIsNotRunIfItsDeadlinePassesWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, node: newFakeNode()}
		f.Server = NewServer(Config{Backend: f.node})
		defer f.Shutdown(t.Context())
		f.node.afterRead = func() { t.Error("the script has read a key") }
		turn, rival := f.turnstileOf(slot.Of("a")).Turn, f.Ledger.Open(fair.ClientID{}, nil)
		turn.TryEnter(rival, budget.TurnCost)
		client := f.dialFrom(1).frames()
		defer client.Close()
		id := client.start(by(2000), "EVAL return(1) 1 a")
		time.Sleep(costlyPatience / 2)
		f.node.passed.Store(1000)
		turn.Leave(rival, budget.TurnCost, budget.TurnCost)
		client.expectFrom(id, "late TRYAGAIN the request could not start...")
	})
}

func TestAScriptsReplyBorrowsFromTheBudget(t *testing.T) {
	c := start(t, Config{BufferBytes: 450 << 10}).dial()
	const source = "redis.call('incr', KEYS[1]) return ('x'):rep(ARGV[1])"
	c.do("EVAL", source, "1", "k", "500000")
	c.expect("TRYAGAIN...")
	c.do("EVAL", source, "1", "k", "50000")
	c.do("GET", "k")
	c.expect(strings.Repeat("x", 50000), "1")
}

// Above, the running script is refused first. Its reply outlives it, and so needs a loan of its own.
func TestAScriptsReplyHasALoanOfItsOwn(t *testing.T) {
	f := start(t, Config{BufferBytes: 100 << 10})
	b := budget.Budget{Shared: f.resources, Account: f.Ledger.Open(fair.ClientID{}, nil)}
	for length, fits := range map[int]bool{500_000: false, 50_000: true} {
		a := &attempt{unchecked: true}
		a.reply.Value(make([]byte, length))
		op := operation{body: a, out: new(wire.Output), budget: &b, loan: new(fair.Loan)}
		if op.exec(nil) != fits || fits != (*op.loan > 0) {
			t.Errorf("a reply of %d bytes has borrowed %d, with the error %v", length, *op.loan, op.err)
		}
		b.Cover(op.loan, 0)
	}
}

// The Go client and gateways send the writes of all ensembles down one connection.
func TestAClosedGateHoldsUpNoSharedConnection(t *testing.T) {
	f := start(t, Config{})
	turnstile := f.turnstileOf(slot.Of("a"))
	turnstile.CloseGate()
	defer turnstile.OpenGate()
	f.dial().frames().run(relayed, `
		SET a 1, SET a 2 => unavailable TRYAGAIN the node is overloaded, unavailable TRYAGAIN the node is overloaded
		SET b 1 => changed OK
		GET a => answered nil`)
}

func TestOnlyAFewLongScriptsRunAtATime(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	c := f.dial()
	other := f.Ledger.Open(fair.ClientID{Address: auth.Source(c.LocalAddr().String())}, nil)
	places := (&budget.Budget{Account: other}).LongScripts()
	for places.TryEnter(other, budget.TurnCost) {
	}
	// A transaction pauses after so many calls, however fast the machine is.
	long := func() string {
		const calls = 500
		go c.send(slices.Concat([]string{"MULTI", "EVAL return(1) 1 a"}, slices.Repeat([]string{"PING"}, calls), []string{"EXEC"})...)
		for range 2 + calls {
			c.reply()
		}
		return c.reply()
	}
	if reply := long(); !tooBusy(reply) {
		t.Errorf("with no place free, a long request got %.50q", reply)
	}
	c.script("EVAL return(2) 1 a => 2")

	own := c
	near, far := net.Pipe()
	f.admit(fromAddress{far, 1})
	c = f.greet(f.newClient(near))
	f.await("another client's long request is served", func() bool { return strings.HasPrefix(long(), "[1 PONG") })

	c = own
	places.Leave(other, budget.TurnCost, budget.TurnCost)
	for range 2 {
		f.await("the one free place is enough", func() bool { return strings.HasPrefix(long(), "[1 PONG") })
	}
}

// finishedInACrowd counts the runs of a script that some callers get through a server. Each has the
// address that host gives it.
func finishedInACrowd(f *fixture, request []string, callers int, host func(caller int) byte, lasting time.Duration) int64 {
	var finished atomic.Int64
	var calling sync.WaitGroup
	end := time.Now().Add(lasting)
	for i := range callers {
		c := f.dialFrom(host(i))
		calling.Go(func() {
			defer c.Close()
			for time.Now().Before(end) {
				if c.do(request...); c.reply() == "1" {
					finished.Add(1)
				}
			}
		})
	}
	calling.Wait()
	return finished.Load()
}

func oneHost(int) byte        { return 1 }
func ownHost(caller int) byte { return byte(caller) }

// slowReads makes a script's work take time in a bubble, where the clock stands still while Lua runs.
// The slot of the key stuck becomes very slow once its scripts have proved long.
type slowReads struct {
	*fakeNode
	began time.Time
}

func (n slowReads) Read(at int, tx *kv.Txn, op kv.Op) bool {
	time.Sleep(script.Slice)
	if at == slot.Of("stuck") && time.Since(n.began) > 25*time.Millisecond {
		time.Sleep(costlyPatience)
	}
	return n.fakeNode.Read(at, tx, op)
}

// twentySlices is a script that takes about 4 ms with slowReads.
func twentySlices(tag string) []string {
	return []string{"EVAL_RO", "for i = 1, 20 do redis.call('get', KEYS[1] .. i) for j = 1, 2500 do end end return 1", "1", "{" + tag + "}"}
}

// onTwoProcessors runs a test in a bubble, so that its result does not depend on the machine.
func onTwoProcessors(t *testing.T, test func(*testing.T, *fixture)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Server: NewServer(Config{Backend: slowReads{newFakeNode(), time.Now()}})}
		defer f.Shutdown(t.Context())
		test(t, f)
	})
}

func TestLongScriptsOfManyClientsDoNotRunOutOfTimeTogether(t *testing.T) {
	onTwoProcessors(t, func(t *testing.T, f *fixture) {
		few := finishedInACrowd(f, twentySlices("a"), 2, oneHost, time.Second)
		crowd := finishedInACrowd(f, twentySlices("a"), 250, ownHost, time.Second)
		if few == 0 || crowd < few/2 {
			t.Errorf("%d scripts of 250 clients finished, and %d of one client's", crowd, few)
		}
	})
}

// These clients' scripts get on as slowly as those that wait behind their client's other work.
func TestAFewClientsCannotKeepEveryPlaceForLongScripts(t *testing.T) {
	onTwoProcessors(t, func(t *testing.T, f *fixture) {
		for host := range byte(4) {
			c := f.dialFrom(host)
			defer c.Close()
			c.do(twentySlices("stuck")...)
		}
		time.Sleep(costlyPatience / 10)
		if f.resources.LongRuns.TryEnter(f.Ledger.Open(fair.ClientID{}, nil), budget.TurnCost) {
			t.Fatal("they have not taken every place")
		}
		polite := f.dialFrom(99)
		defer polite.Close()
		polite.do(twentySlices("a")...)
		polite.expect("1")
	})
}

// BenchmarkACrowdOfLongScripts counts those that finish in 4 s. Run it with -benchtime 1x.
func BenchmarkACrowdOfLongScripts(b *testing.B) {
	long := []string{"EVAL", "local x = 0 for i = 1, 150000 do x = x + i end return 1", "0"}
	run := func(name string, callers int, host func(int) byte) {
		b.Run(name, func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
			b.ReportMetric(float64(finishedInACrowd(start(b, Config{}), long, callers, host, 4*time.Second)), "finished")
		})
	}
	for _, callers := range []int{2, 200, 800} {
		run(fmt.Sprint(callers), callers, oneHost)
	}
	run("250 clients", 250, ownHost)
}
