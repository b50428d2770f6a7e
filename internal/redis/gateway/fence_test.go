package gateway

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/lab/knownbug"
)

// slowWay is a node that the next request reaches only when it is let through.
type slowWay struct {
	*testNode
	holdsNext atomic.Bool
	held      chan []*kv.Request
}

func (n *slowWay) Submit(requests []*kv.Request) {
	if len(requests) > 0 && n.holdsNext.Swap(false) {
		n.held <- append([]*kv.Request(nil), requests...)
		return
	}
	n.testNode.Submit(requests)
}

// gatewayTo serves a node on l, and returns a gateway in front of it.
func gatewayTo(t *testing.T, n resp.Backend, l net.Listener) *Gateway {
	server := resp.NewServer(resp.Config{Backend: n, Dev: true})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return startGateway(t, Config{Addrs: []string{l.Addr().String()}})
}

func startSlowWay(t *testing.T) (*slowWay, *Gateway) {
	t.Parallel()
	l := listenAnywhere(t)
	n := &slowWay{testNode: newTestNode(l), held: make(chan []*kv.Request, 1)}
	return n, gatewayTo(t, n, l)
}

// writeSlowly returns a gateway, a caller whose write is under way there, and the function that lets that write through.
func writeSlowly(t *testing.T) (*Gateway, *testCaller, func()) {
	n, g := startSlowWay(t)
	writer := call(t, g)
	writer.script("EXISTS k => 0")
	n.holdsNext.Store(true)
	writer.send("MSET k late {k}1 late")
	held := <-n.held
	return g, writer, func() { n.testNode.Submit(held) }
}

func TestACommandWaitsForAWriteHoweverItsCallerGivesUp(t *testing.T) {
	for command, reply := range map[string]string{
		"GET k": "late", "GET k,GET other": "late", "SET k next GET": "late", "MGET k other": "[late nil]",
		"CAS.WAIT 0 k 0": "[[late 1]]", "DBSIZE": "2", "SCAN 0 MATCH {k}* COUNT 1000": "[0 [{k}1]]",
	} {
		for way, giveUp := range map[string]func(*net.TCPConn){
			"a close": func(c *net.TCPConn) { c.Close() },
			"a reset": func(c *net.TCPConn) { c.SetLinger(0); c.Close() },
			"no sign": func(*net.TCPConn) {},
		} {
			t.Run(command+" after "+way, func(t *testing.T) {
				g, writer, letThrough := writeSlowly(t)
				next := call(t, g)
				giveUp(writer.Conn.(*net.TCPConn))
				next.send(strings.Split(command, ",")...)
				time.AfterFunc(100*time.Millisecond, letThrough)
				next.expect(reply)
			})
		}
	}
}

func TestACommandWaitsForAWriteThatHasYetToBeSent(t *testing.T) {
	for _, test := range []struct{ write, read, reply string }{
		{"SET {k}2 late", "GET {k}2", "late"},
		{"MSET {k}2 late other late", "GET other", "late"},
		{"CAS.DO request SET {k}2 late SET other late", "EXISTS request", "1"},
		{"CAS.DO request SET {k}2 late TAKE pool {pool}claim 1 OF 5", "POOL.GET pool", "[5 0 1]"},
	} {
		t.Run(test.write, func(t *testing.T) {
			g, writer, letThrough := writeSlowly(t)
			writer.send(test.write)
			await(t, "the write has been taken in", func() bool { return g.fences(strings.Fields(test.read)[1]) })
			next := call(t, g)
			next.send(test.read)
			time.AfterFunc(50*time.Millisecond, letThrough)
			next.expect(test.reply)
		})
	}
}

func TestAReadOfAPoolWaitsForTheReleaseOfItsLastClaim(t *testing.T) {
	n, g := startSlowWay(t)
	another := startGateway(t, Config{Addrs: []string{n.addr}})
	call(t, another).script("POOL.TAKE pool {pool}claim 1 OF 5 => [1 4]")
	n.holdsNext.Store(true)
	call(t, g).send("DEL {pool}claim")
	defer n.testNode.Submit(<-n.held)
	if !g.fences("pool") {
		t.Error("a read would find the pool still there")
	}
}

// fences reports whether a read of a key would wait.
func (g *Gateway) fences(key string) bool {
	var uses admission.Footprint
	uses.Add(admission.Reads, []byte(key))
	read := (&caller{gateway: g, onlyReads: true}).enter(uses, time.Now(), nil)
	defer g.leave(read, time.Time{})
	return read != nil
}

func TestACommandWaitsForAWriteOfOtherKeysOfItsSlotWhoseCallerHasHungUp(t *testing.T) {
	g, writer, letThrough := writeSlowly(t)
	defer letThrough()
	writer.Close()
	await(t, "the slot is fenced", func() bool { return g.fences("{k}2") })
	if g.fences("other") {
		t.Error("another slot is fenced")
	}
}

func TestACommandWaitsForAllOfAFlush(t *testing.T) {
	n, g := startSlowWay(t)
	flusher, next := call(t, g), call(t, g)
	flusher.script("SET k v => OK")
	n.holdsNext.Store(true)
	flusher.send("FLUSHALL")
	held := <-n.held
	next.send("SET k kept GET")
	time.AfterFunc(50*time.Millisecond, func() { n.testNode.Submit(held) })
	next.expect("nil")
	flusher.expect("OK")
	next.script("GET k => kept")
}

func TestAFlushThatTheClusterRefusesStaysOutOfTheFence(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	n := newTestNode(l)
	server := resp.NewServer(resp.Config{Backend: n})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	g := startGateway(t, Config{Addrs: []string{n.Meta().Name().String() + "@" + n.addr}})
	c := call(t, g)
	c.script("EXISTS anything => 0")
	g.takeInWrite("k").Launch(admission.Prompt)
	c.script("FLUSHALL => ERR FLUSHALL and FLUSHDB work only...")
}

func TestAfterAPauseAReadWaitsForAWriteThatWasStillInItsSocket(t *testing.T) {
	_, g, writer := setUp(t)
	reader := call(t, g)
	g.pauses.stall.Store(&gap{time.Now().Add(-2 * longestStall), time.Now().Add(700 * time.Millisecond)})
	reader.send("GET k")
	time.Sleep(20 * time.Millisecond)
	writer.script("SET k late => OK")
	reader.expect("late")
}

func TestNoCommandWaitsForAWriteOfOtherKeys(t *testing.T) {
	g, writer, letThrough := writeSlowly(t)
	// The Go client may send a read on the write's connection, where its reply has to wait. So this asks the fence.
	if !g.fences("k") || g.fences("{k}2") {
		t.Error("just the key that is being written must be fenced")
	}
	letThrough()
	if writer.expect("OK"); g.fences("k") {
		t.Error("the key is still fenced")
	}
}

func TestAWriteThatIsPassedNeverApplies(t *testing.T) {
	large := strings.Repeat("l", 1<<20)
	for _, test := range []struct {
		name, key      string
		write, replies []string
	}{
		{"it is unsent", "{k}2", []string{"SET {k}2 late"}, []string{"NOTAPPLIED..."}},
		// This reply is larger than any backlog, so the write is sent again only once all earlier replies have been taken.
		{"it has been turned down", "other", []string{"MULTI", "MGET other other other other", "SET other late", "EXEC"}, []string{"OK", "QUEUED", "QUEUED", "NOTAPPLIED..."}},
	} {
		t.Run("its caller takes no replies, and "+test.name, func(t *testing.T) {
			_, g, c := setUp(t)
			c.send("SET k "+large, "SET "+test.key+" "+large)
			c.expect("OK", "OK")
			const reads = 30
			c.send(append(slices.Repeat([]string{"GET k"}, reads), test.write...)...)
			await(t, "the write has been taken in", func() bool { return g.fences(test.key) })
			call(t, g).script("GET " + test.key + " => " + large)
			c.expect(append(slices.Repeat([]string{large}, reads), test.replies...)...)
			c.script("GET " + test.key + " => " + large)
		})
	}
	t.Run("another of its slots is down", func(t *testing.T) {
		t.Parallel()
		l := listenAnywhere(t)
		var up atomic.Bool
		g := gatewayTo(t, choosy{newTestNode(l), kv.Electing, func(r *kv.Request) bool { return r.Slot == slot.Of("b") && !up.Load() }}, l)
		c := call(t, g)
		c.send("GET b", "MSET a late b late", "MSET a late {a}2 late")
		await(t, "the writes have been taken in", func() bool { return g.fences("{a}2") })
		call(t, g).script("MGET a {a}2 => [nil nil]")
		up.Store(true)
		c.reply()
		c.expect("NOTAPPLIED...", "NOTAPPLIED...")
		c.script("MGET a {a}2 => [nil nil]")
	})
}

func TestACostlyScriptHoldsUpOnlyItsOwnKeysUntilItsCallerHangsUp(t *testing.T) {
	n, g := startSlowWay(t)
	c := call(t, g)
	c.script("EXISTS k => 0")
	n.holdsNext.Store(true)
	c.send("EVAL redis.call('incr',KEYS[1]) 1 k")
	defer n.testNode.Submit(<-n.held)
	if !g.fences("k") || g.fences("{k}2") {
		t.Error("just the script's key must be fenced")
	}
	c.Close()
	await(t, "the slot is fenced", func() bool { return g.fences("{k}2") })
}

func TestAWriteBehindReadsIsRefusedAfterALongPause(t *testing.T) {
	p := newPauseWatch(discard)
	woke := p.start.Add(2 * longestGap)
	unnoticed := p.untilDrained(woke)
	p.beat(woke)
	for _, wait := range []time.Duration{unnoticed, p.untilDrained(woke)} {
		if read := woke.Add(wait); !p.sleptOn(read, read) {
			t.Errorf("the reads wait for %v, and the write that is read next counts as fresh", wait)
		}
	}
}

// unhurried is a node that takes a while over each request.
type unhurried struct{ *testNode }

func (n unhurried) Submit(requests []*kv.Request) {
	time.Sleep(10 * time.Millisecond)
	n.testNode.Submit(requests)
}

// The pipeline stalls, and then takes longer than any one command may.
func TestAReadHasNoPartOfADeepPipelineRefused(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	n := unhurried{newTestNode(l)}
	g := gatewayTo(t, n, l)
	writer, reader := call(t, g), call(t, g)
	reader.script("SET k v => OK")
	const pairs = 200
	n.mu.Lock()
	time.AfterFunc(3*admission.Grace/2, n.mu.Unlock)
	writer.send(append(slices.Repeat([]string{"SET k v", "GET k"}, pairs), "SET {k}seat ann")...)
	writer.expect("OK", "v")
	reader.script("GET k => v")
	if !g.fences("{k}seat") {
		t.Error("a read of the busy key has waited for the whole pipeline")
	}
	reader.insist("GET {k}seat", "ann")
	writer.expect(append(slices.Repeat([]string{"OK", "v"}, pairs-1), "OK")...)
}

// slowGateway returns one whose node takes long over each request in the slot of k, until it is told to hurry.
func slowGateway(t *testing.T) (*Gateway, *atomic.Bool) {
	t.Parallel()
	l := listenAnywhere(t)
	n := stepped{newTestNode(l), slot.Of("k"), make(chan *kv.Request, maxRun)}
	g := gatewayTo(t, n, l)
	var hurry atomic.Bool
	go func() {
		for req := range n.held {
			if !hurry.Load() {
				time.Sleep(200 * time.Millisecond)
			}
			n.serve(req)
		}
	}()
	return g, &hurry
}

// The writer's own timeout comes while its pipeline is under way. It keeps that connection, and reads on another.
func TestKnownK15AReadPassesAWriteOfAKeyThatIsBeingLoaded(t *testing.T) {
	g, hurry := slowGateway(t)
	writer, reader := call(t, g), call(t, g)
	pipeline := append(slices.Repeat([]string{"SET k free", "GET k"}, 100), "SET k held", "SET {k}last 1")
	writer.send(pipeline...)
	await(t, "all has been taken in", func() bool { return g.fences("{k}last") })
	reader.send("GET k")
	before := reader.reply()
	hurry.Store(true)
	for range pipeline {
		writer.reply()
	}
	reader.send("GET k")
	var failure error
	if after := reader.reply(); !strings.HasPrefix(before, "NOTAPPLIED") && before != after {
		failure = errors.New("the key read as " + before + ", and a write that had been taken in earlier has made it " + after)
	}
	knownbug.Expect(t, "K15", failure)
}

func TestKnownR67AReadIsRefusedIfItsKeyIsWrittenAtTheEndOfALongPipeline(t *testing.T) {
	g, hurry := slowGateway(t)
	writer, reader := call(t, g), call(t, g)
	pipeline := append(slices.Repeat([]string{"SET k v", "GET k"}, 100), "SET {k}seat ann")
	writer.send(pipeline...)
	await(t, "the write has been taken in", func() bool { return g.fences("{k}seat") })
	reader.send("GET {k}seat")
	var failure error
	if got := reader.reply(); strings.HasSuffix(got, errFenced.Text) {
		failure = errors.New(got)
	}
	hurry.Store(true)
	for range pipeline {
		writer.reply()
	}
	knownbug.Expect(t, "R67", failure)
}

func TestAReadWaitsForTheEndOfAPipelineThatIsBeingAnswered(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	g := gatewayTo(t, unhurried{newTestNode(l)}, l)
	writer, reader := call(t, g), call(t, g)
	reader.script("SET k v => OK")
	writer.send(append(slices.Repeat([]string{"SET k v", "GET k"}, 20), "SET {k}seat ann")...)
	writer.expect("OK", "v")
	reader.insist("GET {k}seat", "ann")
}

// insist sends a read again, a few times, if its time runs out.
func (c *testCaller) insist(read, want string) {
	c.t.Helper()
	const mostTries = 8
	got := "NOTAPPLIED"
	for try := 0; try < mostTries && strings.Contains(got, "NOTAPPLIED"); try++ {
		c.send(read)
		got = c.reply()
	}
	if got != want {
		c.t.Errorf("%s gets %q, want %q", read, got, want)
	}
}

// takeInWrite stands for a write of another caller, who is not stuck.
func (g *Gateway) takeInWrite(key string) *admission.Permit {
	var uses admission.Footprint
	uses.Add(admission.Sets, []byte(key))
	writer := &caller{gateway: g, connection: admission.Connection{HungUp: func(mono.Time) bool { return false }}}
	return writer.enter(uses, time.Now(), nil)
}

func TestASurveyHasNoPlaceWhileItIsAtTheFence(t *testing.T) {
	_, g, c := setUp(t)
	write := g.takeInWrite("") // It is in the first slot.
	write.Launch(admission.Prompt)
	var counters []*testCaller
	for range 2 * maxSurveys {
		counter := call(t, g)
		counter.send("DBSIZE")
		counters = append(counters, counter)
	}
	for _, counter := range counters {
		counter.expect("NOTAPPLIED " + errFenced.Text)
	}
	g.leave(write, time.Now())
	c.script("DBSIZE => 0")
}

func TestACommandNeitherPassesAWriteNorWaitsBeyondItsTime(t *testing.T) {
	_, g, _ := setUp(t)
	defer g.leave(g.takeInWrite("k"), time.Time{})
	time.Sleep(2 * admission.Grace)
	var callers []*testCaller
	for _, command := range []string{"GET k", "SET k v", "MGET k other", "MSET k v another v"} {
		c := call(t, g)
		c.script("HELLO 2 => [...")
		c.send(command)
		callers = append(callers, c)
	}
	for _, c := range callers {
		if got := c.reply(); !strings.HasSuffix(got, errFenced.Text) {
			t.Errorf("a command gets %q", got)
		}
	}
}

func TestALoneCommandGainsNoTimeBehindAnothersWrite(t *testing.T) {
	for _, command := range []string{"MSET k v {k}2 v", "MSET k v {k}2 v other v"} {
		t.Run(command, func(t *testing.T) {
			n, g, c := setUp(t)
			write := g.takeInWrite("k")
			write.Launch(admission.Prompt)
			n.always(kv.Electing)
			c.send(command)
			await(t, "the command has been taken in", func() bool { return g.fences("{k}2") })
			g.leave(write, time.Now().Add(time.Hour))
			if c.reply() == "closed" {
				t.Error("its time has started afresh")
			}
		})
	}
}

// stepped is a node that hands each request of one slot to the test.
type stepped struct {
	*testNode
	slot int
	held chan *kv.Request
}

func (n stepped) Submit(requests []*kv.Request) {
	for _, req := range requests {
		if req.Slot == n.slot {
			n.held <- req
		} else {
			n.serve(req)
		}
	}
}

func (n stepped) serve(req *kv.Request) { n.testNode.Submit([]*kv.Request{req}) }

// The node serves the early writes of a run, and turns down the others.
func TestAReadDoesNotWaitForTheRestOfACostlyRunToBeSentAgain(t *testing.T) {
	const early = 2 * admission.Depth
	t.Parallel()
	l := listenAnywhere(t)
	n := stepped{newTestNode(l), slot.Of("k"), make(chan *kv.Request, maxRun)}
	g := gatewayTo(t, n, l)
	c := call(t, g)
	c.script("EXISTS other => 0")
	// The writes gather behind a costly one, and so travel as one costly run.
	c.send("SET k " + strings.Repeat("l", costlyBytes))
	ahead := <-n.held
	c.send(append(slices.Repeat([]string{"SET {k}2 v"}, early+1), "SET other v")...)
	another := call(t, g)
	await(t, "all have been taken in", func() bool {
		another.send("EXISTS other")
		return another.reply() == "1"
	})
	n.serve(ahead)
	next := <-n.held

	var uses admission.Footprint
	uses.Add(admission.Reads, []byte("{k}2"))
	reader := &caller{gateway: g}
	read := reader.enterRead(uses)
	defer g.leave(read, time.Time{})
	if g.awaitPermit(read, time.Now().Add(4*soonestInsist)) {
		t.Error("the read has passed a write that is under way")
	}
	for range early {
		n.serve(next)
		next = <-n.held
	}
	next.Finish(kv.Late, 0)
	again := <-n.held
	if !g.awaitPermit(read, time.Now().Add(answerWithin/2)) {
		t.Error("the read waits for a write that was sent again after it came")
	}
	if reader.passFence(uses, time.Now().Add(4*soonestInsist)) {
		t.Error("a later read has passed the write that is under way again")
	}
	n.serve(again)
	c.expect(slices.Repeat([]string{"OK"}, early+3)...)
}
