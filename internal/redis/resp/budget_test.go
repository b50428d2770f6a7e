package resp

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
)

func (f *fixture) awaitBorrowed(bytes int64) {
	f.t.Helper()
	f.await("the memory is borrowed", func() bool { return f.Stats().BufferBytes >= bytes })
}

func TestWhoeverHoardsMemoryPaysForAShortage(t *testing.T) {
	const limit = 1<<20 + 128<<10
	value := strings.Repeat("v", 100_000)
	for name, hoard := range map[string]func(*testClient){
		"a transaction":       func(c *testClient) { c.Write(append(encode("MULTI"), repeated("MGET", "a", 4000)...)) },
		"a half-sent request": func(c *testClient) { c.Write(encode("SET", "b", strings.Repeat("v", 900_000))[:800_000]) },
		"unread replies":      func(c *testClient) { c.Write(bytes.Repeat(repeated("MGET", "a", 20), 100)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{BufferBytes: limit, Patience: time.Hour, Authenticate: granting(func(_, _ string) auth.Role { return auth.Write })})
			polite, hoarder := f.dial(), f.dial()
			polite.script("AUTH one => OK")
			hoarder.script("AUTH another => OK")
			polite.do("SET", "a", value)
			polite.expect("OK")
			go hoard(hoarder)
			f.awaitBorrowed(limit * 5 / 8)
			// The hoarder's replies come and go until its socket is full, and a gap must not pass for paying.
			time.Sleep(linger)
			f.awaitBorrowed(limit * 5 / 8)
			f.await("the hoarder has paid", func() bool {
				polite.do("SET", "c", strings.Repeat("v", 400_000))
				polite.expect("OK")
				return f.Stats().BufferBytes < limit/8
			})
		})
	}
}

func TestAnEvictedConnectionIsToldTheTruthAboutItsWrites(t *testing.T) {
	gateway := new(holdingGateway)
	for last, in := range map[string]Gateway{"NOTAPPLIED memory is short...": gateway, "GOODBYE...": nil} {
		f := start(t, Config{BufferBytes: 60 << 10, Patience: time.Hour, Gateway: in})
		hoarder, polite := f.dial(), f.dial()
		f.node.stall(true)
		// An inline request cannot be skipped, so this hoard costs the connection.
		hoarder.Write(append(encode("SET", "a", "started"), "SET b "+strings.Repeat("v", 60_000)...))
		f.awaitBorrowed(48 << 10)
		polite.do("ECHO", strings.Repeat("v", 20_000))
		polite.expect("vvv...")
		f.await("the hoarder is evicted", func() bool { return f.Stats().Dropped == 1 })
		if f.node.stall(false); in != nil && gateway.release() != 1 {
			t.Error("the gateway has not forwarded just the first write")
		}
		if hoarder.expect("OK", last, "closed"); in == nil {
			polite.script("GET a => started\nGET b => nil")
		}
	}
}

// Closing the connection would make a stock client send the INCR again.
func TestAConnectionThatCanRepayIsNotClosed(t *testing.T) {
	large := encode("SET", "b", strings.Repeat("v", 900_000))
	wait := encode(append([]string{"CAS.WAIT", "1000000"}, slices.Repeat([]string{"b", "0"}, 1000)...)...)
	for name, c := range map[string]struct{ first, rest []byte }{
		"a half-sent request":           {large[:800_000], large[800_000:]},
		"a request that waits for time": {large, nil},
		"a wait":                        {wait, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{BufferBytes: 1 << 20, Patience: time.Hour})
			if name == "a wait" {
				f = start(t, Config{BufferBytes: 1 << 20, Patience: time.Hour, Gateway: &fakeGateway{saw: func(*Forwarded) {}}})
			}
			f.exhaust(f.resources.Store)
			hoarder := f.dial().introduced()
			hoarder.Write(append(encode("INCR", "a"), c.first...))
			hoarder.reply()
			f.await("it has borrowed", func() bool { return f.Stats().BufferBytes > 700_000 || f.Stats().Errors[wire.TryAgain] > 0 })
			var loan fair.Loan
			other := f.Ledger.Open(fair.ClientID{}, func(<-chan struct{}) {})
			f.resources.Memory.Cover(other, &loan, 400_000)
			defer f.resources.Memory.Cover(other, &loan, 0)
			hoarder.expect(map[bool]string{true: "TRYAGAIN...", false: "NOTAPPLIED..."}[f.isNode()])
			hoarder.Write(c.rest)
			hoarder.script("PING => PONG")
		})
	}
}

func TestADeepPipelinePaysBySlowingDown(t *testing.T) {
	const limit, writes = 1 << 20, 5000
	f := start(t, Config{BufferBytes: limit, Patience: time.Hour})
	pipeline, polite := f.dial(), f.dial()
	f.node.stall(true)
	go pipeline.Write(bytes.Repeat(encode("INCR", "a"), writes))
	f.awaitBorrowed(limit / 2)
	polite.do("ECHO", strings.Repeat("v", 400_000))
	polite.expect("vvv...")
	// It is not the client's fault that the node keeps it from repaying.
	time.Sleep(2 * linger)
	f.node.stall(false)
	for i := range writes {
		pipeline.expect(fmt.Sprint(i + 1))
	}
	pipeline.script("PING => PONG")
}

// exhaust leaves a queue without any time to give.
func (f *fixture) exhaust(q *fair.Queue) { q.Adjust(f.Ledger.Open(fair.ClientID{}, nil), 24*time.Hour) }

type burdenedNode struct {
	*fakeNode
	behind atomic.Bool
}

func (n *burdenedNode) Behind() bool { return n.behind.Load() }

func TestLargeWritesWaitWhileTheNodeIsBehind(t *testing.T) {
	t.Parallel()
	node := &burdenedNode{fakeNode: newFakeNode()}
	f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
	near, far := net.Pipe()
	f.admit(far)
	c := f.greet(f.newClient(near))
	// The pause before this write is longer than a request may wait, since the store has only just been busy.
	value := strings.Repeat("v", table.MaxValueBytes)
	large := encode("MSET", "a", value, "{a}2", value, "{a}3", value, "{a}4", value)
	node.behind.Store(true)
	node.with(func() { node.afterRead = func() { f.delay(f.resources.Store, time.Millisecond) } })
	c.Write(large)
	c.expect("TRYAGAIN too many scripts or large requests...")
	c.script("SET a 1 => OK")
	node.behind.Store(false)
	c.Write(large)
	c.expect("OK")
}

func TestOrdinaryRequestsNeverWaitOrPay(t *testing.T) {
	f := start(t, Config{BufferBytes: 1})
	f.dial().script("SCRIPT LOAD return(1) => ...")
	f.exhaust(f.resources.Store)
	f.exhaust(f.resources.Processors)
	c := f.dial()
	c.script("SET a " + strings.Repeat("v", 2000) + " => OK\nGETRANGE a 0 0 => v\nCAS.SET {a}2 0 x PX 1000 => 2\nSETBIT b 800 1 => 0")
	c.send("INCR c", "INCR c", "MULTI", "INCR c", "EXEC", "MGET"+strings.Repeat(" c", 100), "TUTTI.SCAN 0")
	c.expect("1", "2", "OK", "QUEUED", "[3]", "[3 3...", "[65536 [...")
	f.dial().frames().run(relayed, "INCR c => changed 4")
	c.script("EVAL return(1) 1 c => 1")
}

func TestEveryCostlyRequestWaitsForTimeAndIsRefusedUnapplied(t *testing.T) {
	var manyPairs []string
	for i := range 200 {
		manyPairs = append(manyPairs, fmt.Sprint("{a}", i), "x")
	}
	long := strings.Repeat("v", 100_000)
	for name, c := range map[string]struct {
		pipeline [][]string
		// usesProcessors is set if it is those that are short, and not the store.
		usesProcessors bool
	}{
		"a long value":       {pipeline: [][]string{{"SET", "a", long + "!"}}},
		"a bit of one":       {pipeline: [][]string{{"SETBIT", "a", "0", "1"}}},
		"its timer":          {pipeline: [][]string{{"PEXPIRE", "a", "1000"}}},
		"behind a cheap one": {pipeline: [][]string{{"SET", "{a}2", "x"}, {"APPEND", "a", "!"}}},
		"in a transaction":   {pipeline: [][]string{{"MULTI"}, {"APPEND", "a", "!"}, {"EXEC"}}},
		"many keys":          {pipeline: [][]string{append([]string{"MSET", "a", "x"}, manyPairs...)}},
		"reading many keys":  {pipeline: [][]string{append([]string{"MGET"}, slices.Repeat([]string{"b"}, 200)...)}},
		"reading it":         {pipeline: [][]string{{"GET", "a"}}},
		"searching it":       {pipeline: [][]string{{"BITCOUNT", "a"}}},
		"a long scan":        {pipeline: [][]string{{"TUTTI.SCAN", "0", "COUNT", "1000"}}},
		"a script's write":   {pipeline: [][]string{{"EVAL", "redis.call('append', KEYS[1], '!')", "1", "a"}}},
		"a long script":      {pipeline: [][]string{{"EVAL", "redis.call('del', KEYS[1]) for i = 1, 1e5 do end", "1", "a"}}, usesProcessors: true},
		"compiling":          {pipeline: [][]string{{"SCRIPT", "LOAD", "return 7" + strings.Repeat(" ", 1000)}}, usesProcessors: true},
	} {
		f := start(t, Config{})
		client := f.dial()
		client.do("SET", "a", long)
		client.expect("OK")
		if c.usesProcessors {
			f.exhaust(f.resources.Processors)
		} else {
			f.exhaust(f.resources.Store)
		}
		var requests []byte
		for _, args := range c.pipeline {
			requests = append(requests, encode(args...)...)
		}
		client.Write(requests)
		// All of them wait at once, since each takes a second.
		defer func() {
			var last string
			for range c.pipeline {
				last = client.reply()
			}
			if !strings.HasPrefix(last, "TRYAGAIN too many scripts or large requests") {
				t.Errorf("%s: the reply is %.50q", name, last)
			}
			client.script("STRLEN a => 100000\nGETBIT a 0 => 0\nPTTL a => -1")
		}()
	}
}

func TestAHugeWriteWaitsApartFromSmallerOnes(t *testing.T) {
	f := start(t, Config{})
	c, value := f.dial(), strings.Repeat("v", table.MaxValueBytes)
	f.exhaust(f.resources.HugeWrites)
	go c.Write(slices.Concat(encode("MSET", "a", value, "{a}2", value, "{a}3", value), encode("SET", "b", value), encode("EXISTS", "a")))
	c.expect("TRYAGAIN too many scripts or large requests...", "OK", "0")
}

func TestAHugeWriteThatIsLateDoesNotDelayItsRepeat(t *testing.T) {
	f := start(t, Config{})
	c, request := f.dial().frames(), []string{"MSET"}
	for i := range 7 {
		request = append(request, fmt.Sprint("{a}", i), strings.Repeat("v", table.MaxValueBytes))
	}
	// Its deadline passes during the second run, which is the last before it waits among the huge ones.
	runs := 0
	f.node.with(func() {
		f.node.afterRead = func() {
			if runs++; runs == 2 {
				f.node.passed.Store(int64(time.Hour))
			}
		}
	})
	go c.Write(c.encodeChain(by(2000), strings.Join(request, " ")))
	c.expectFrom(1, "late ...")
	if !f.resources.HugeWrites.TryEnter(f.Ledger.Open(fair.ClientID{}, nil), 1) {
		t.Error("a write that was refused has kept its charge")
	}
}

func TestNothingCostlyRunsOnAGatewaysSharedConnection(t *testing.T) {
	c := start(t, Config{}).dial()
	c.script("SETRANGE a 100000 x => 100001")
	framed := c.frames()
	framed.run(relayed, `
		SETBIT a 0 1, SET {a}2 x => mustwait ..., unavailable TRYAGAIN an earlier command...
		SET {a}3 x, SETBIT a 0 1, SET {a}2 x => changed OK, mustwait ..., unavailable TRYAGAIN an earlier command...
		EVAL return(1) 1 a, SET {a}2 x => mustwait ..., unavailable TRYAGAIN an earlier command...
		PEXPIRE a 1000 => mustwait ...
		TUTTI.SCAN 0 => mustwait ...
		PTTL a => answered -1
		EXISTS {a}2 => answered 0`)
	framed.run(costly, "SETBIT a 0 1 => changed 0")
}

// changeAfterEachRead makes the values of two keys, which are always equal, rise whenever the node is read.
func (f *fixture) changeAfterEachRead(keys ...string) {
	f.node.with(func() {
		f.node.afterRead = func() {
			f.node.seq++
			for _, key := range keys {
				e := table.Entry{Key: []byte(key), Value: fmt.Append(nil, f.node.seq), Version: f.node.seq}
				f.node.tables[slot.Ensemble(slot.Of(key), fakeEnsembles)].Apply(e)
			}
		}
	})
}

func TestAScriptThatOnlyReadsSeesOneInstantOfKeysThatNeverRest(t *testing.T) {
	const source = "return redis.call('get', KEYS[1]) - redis.call('get', KEYS[2])"
	f := start(t, Config{})
	c := f.dial()
	f.changeAfterEachRead("a", "{a}2")
	for _, command := range []string{"EVAL_RO", "EVAL"} {
		c.do(command, source, "2", "a", "{a}2")
		c.expect("0")
	}
	c.script("MULTI => OK")
	c.do("EVAL_RO", source, "2", "a", "{a}2")
	c.send("EXEC")
	c.expect("QUEUED", "[0]")

	// What it writes on the strength of a frozen copy is checked like any other write.
	f.node.with(func() { f.node.seq = 1000 })
	c.do("EVAL", "if redis.call('get', KEYS[1]) == redis.call('get', KEYS[2]) then redis.call('set', '{a}3', 1) end", "2", "a", "{a}2")
	c.expect("TRYAGAIN...")
	c.script("GET {a}3 => nil")
}

func TestAScriptThatCannotWriteNeedsNoTurn(t *testing.T) {
	f := start(t, Config{Authenticate: granting(func(_, _ string) auth.Role { return auth.Read })})
	f.turnstileOf(slot.Of("a")).Turn.TryEnter(f.Ledger.Open(fair.ClientID{}, nil), budget.TurnCost)
	f.dial().script("AUTH x => OK\nEVAL return(1) 1 a => 1\nEVAL_RO return(2) 1 a => 2")
}

func TestAnAddressWithMostOfTheConnectionsMakesRoomForAnother(t *testing.T) {
	const places = 4
	f := start(t, Config{MaxConnections: places})
	for range places {
		f.dial().script("PING => PONG")
	}
	f.connect().expect("ERR max number of clients reached")
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	socket, err := elsewhere.Dial("tcp", f.address)
	if err != nil {
		t.Skip("this machine has only one loopback address:", err)
	}
	f.newClient(socket).script("PING => PONG")
	f.await("one connection has made room", func() bool { return f.Stats().Connections == places })
}

// Each names one large value thousands of times, which takes no time, and was priced at many seconds.
func TestNoOneRequestIsPricedBeyondThePatienceOfOthers(t *testing.T) {
	const times = 4000
	timers := slices.Concat(encode("MULTI"), bytes.Repeat(encode("PEXPIRE", "a", "1000000"), times), encode("EXEC"))
	for name, c := range map[string]struct {
		request []byte
		replies []string
	}{
		"a reply that is too long": {repeated("MGET", "a", times), []string{"ERR the reply would exceed..."}},
		"one key written often":    {timers, slices.Concat([]string{"OK"}, slices.Repeat([]string{"QUEUED"}, times), []string{"[1 1..."})},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{})
			greedy, value := f.dial(), strings.Repeat("v", table.MaxValueBytes)
			greedy.do("SET", "a", value)
			greedy.expect("OK")
			go greedy.Write(c.request)
			greedy.expect(c.replies...)
			polite := f.dial()
			polite.do("MSET", "b", value, "{b}2", value, "{b}3", value)
			polite.expect("OK")
		})
	}
}

// A recalled pipeline has few writes under way at a time, so on a slow disk it takes long to get
// through the input that it has read.
func TestAPipelineThatTheClusterKeepsWaitingIsNotEvicted(t *testing.T) {
	const limit, writes = 1 << 20, 5000
	f := start(t, Config{BufferBytes: limit, Patience: time.Hour})
	pipeline, polite := f.dial(), f.dial()
	f.node.stall(true)
	go pipeline.Write(bytes.Repeat(encode("INCR", strings.Repeat("a", 200)), writes))
	f.awaitBorrowed(limit / 2)
	polite.do("ECHO", strings.Repeat("v", 400_000))
	polite.expect("vvv...")
	// The node commits once, which repays the backlog but not the input.
	f.node.with(func() {
		for _, r := range f.node.waiting {
			r.Finish(f.node.run(r), other)
		}
		f.node.waiting = nil
	})
	time.Sleep(3 * linger)
	f.node.stall(false)
	for i := range writes {
		pipeline.expect(fmt.Sprint(i + 1))
	}
}

// Run on the keys as they stand, each would be turned down, and so seem to cost nothing.
func TestAnEarlierCommandCannotHideTheCostOfAWrite(t *testing.T) {
	long := strings.Repeat("v", 3000)
	for _, pipeline := range [][]string{
		{"DEL {a}2", "COPY a {a}2"},
		{"DEL {a}2", "RENAMENX a {a}2"},
		{"DEL {a}2", "SET {a}2 " + long + " NX"},
		{"DEL {a}2", "MULTI", "INCR {a}3", "COPY a {a}2", "EXEC"},
	} {
		f := start(t, Config{})
		c := f.dial()
		// The second request also leaves an input buffer that takes a whole pipeline at once.
		c.script("SETRANGE a 100000 x => 100001\nSET {a}2 " + long + long + " => OK")
		f.exhaust(f.resources.Store)
		c.send(pipeline...)
		// All of them wait at once, since each takes a second.
		defer func() {
			var last string
			for range pipeline {
				last = c.reply()
			}
			if !strings.HasPrefix(last, "TRYAGAIN too many scripts or large requests") {
				t.Errorf("%.20q: the reply is %q", pipeline, last)
			}
		}()
	}
}

// A gateway asks thousands of ensembles one by one, so each must not queue behind scripts for nothing.
func TestCountingKeysThatHaveNoTimersNeedsNoProcessor(t *testing.T) {
	f := start(t, Config{})
	f.exhaust(f.resources.Processors)
	f.dial().script("SET a x => OK\nTUTTI.COUNT 3 => 1")
}

// The hoarder has a request under way, and does not come to the end of its input.
func TestAHoardCannotHideBehindASlowPipeline(t *testing.T) {
	const limit = 1 << 20
	f := start(t, Config{BufferBytes: limit, Patience: time.Hour})
	hoarder, polite := f.dial(), f.dial()
	f.node.stall(true)
	f.dial().send("INCR b")
	f.await("a write waits", func() bool { return f.node.pending() > 0 })
	// The count waits for the write, while its connection keeps the input that a long request has needed.
	go hoarder.Write(slices.Concat(encode("STRLEN", strings.Repeat("k", 700_000)), encode("GET", "b"), encode("TUTTI.COUNT", "0")))
	f.await("the pipeline waits", func() bool { return f.node.pending() > 1 })
	polite.do("ECHO", strings.Repeat("v", 400_000))
	polite.expect("vvv...")
	f.await("the hoarder has paid", func() bool { return f.Stats().Dropped == 1 || f.Stats().BufferBytes < limit/2 })
}
