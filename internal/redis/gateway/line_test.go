package gateway

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

func TestALineThatIsAlwaysRefusedTriesLessAndLessOften(t *testing.T) {
	began := time.Now()
	l := &line{caller: &caller{gateway: &Gateway{pauses: newPauseWatch(discard)}}, waiting: []*resp.Forwarded{{Arrived: began}}}
	tries, now := 0, began
	for ; now.Sub(began) < answerWithin; tries++ {
		now = now.Add(l.retryPause(now))
	}
	if tries > 12 || now.Sub(began) > answerWithin+retryAfter {
		t.Errorf("it tried %d times, and gave up after %v", tries, now.Sub(began))
	}
}

func TestALaterCommandNeverOvertakesOneThatIsSentAgain(t *testing.T) {
	n, _, c := setUp(t)
	for _, refusal := range []kv.Outcome{kv.Moved, kv.Electing, kv.Overloaded, kv.Late, kv.NoQuorum} {
		for refused := range 5 {
			c.script("SET k 0 => OK")
			n.inTurn(append(make([]kv.Outcome, refused), refusal)...)
			c.send("GETSET k 1", "GETSET k 2", "INCR k", "GET k", "GET k", "GETSET k 4", "GET k")
			c.expect("0", "1", "3", "3", "3", "3", "4")
		}
	}
}

func TestPipelinesKeepTheirOrderThroughRandomRefusals(t *testing.T) {
	n, _, c := setUp(t)
	random := rand.New(rand.NewPCG(1, 2))
	var commands, replies []string
	counts := map[string]int{}
	for range 3000 {
		key := fmt.Sprintf("{%d}%d", random.IntN(20), random.IntN(2))
		if counts[key] > 0 && random.IntN(3) == 0 {
			commands = append(commands, "GET "+key)
		} else {
			commands = append(commands, "INCR "+key)
			counts[key]++
		}
		replies = append(replies, strconv.Itoa(counts[key]))
	}
	n.decide(func(int) kv.Outcome {
		if random.IntN(30) == 0 {
			return kv.Electing
		}
		return kv.Done
	})
	go c.send(commands...)
	c.expect(replies...)
}

func TestAWriteThatMayHaveAppliedIsNeverSentAgain(t *testing.T) {
	n, _, c := setUp(t)
	n.inTurn(kv.Done, kv.Unknown, kv.Electing, kv.Done, kv.Done, kv.Unknown)
	c.send("INCR k", "INCR k", "INCR k", "GET k")
	c.expect("1", "TIMEOUT...", "3", "3")
}

func TestAReadThatIsSentAgainSeesNoLaterWrite(t *testing.T) {
	n, _, c := setUp(t)
	c.script("SET k 0 => OK")
	// This failure of the read would not stop commands that had been sent along with it.
	n.inTurn(kv.Unknown, kv.Done, kv.Done, kv.Done)
	c.send("GET k", "SETNX k 5", "INCR k", "GET k")
	c.expect("0", "0", "1", "1")
}

// The first write saves no reply, as when its script is missing. If it were sent again, it would apply after the second.
func TestANamedWriteIsNotSentAgainAfterALaterOneMayHaveApplied(t *testing.T) {
	n, _, c := setUp(t)
	n.inTurn(lostUnapplied, kv.Unknown)
	c.send("ONCE {k}1 SET k held", "ONCE {k}2 SET k sold", "GET k")
	c.expect("TIMEOUT...", "OK", "sold")
}

func TestAWriteThatMayHaveAppliedGetsItsSavedReplyOrATimeout(t *testing.T) {
	n, _, c := setUp(t)
	n.inTurn(kv.Unknown, kv.Full)
	c.script("ONCE {k}1 SET k sold => TIMEOUT...")
	n.inTurn(kv.Unknown)
	c.script("ONCE {k}2 INCR k => ERR value is not an integer...")
}

func TestAWriteInDoubtGainsNoTimeBeyondHalfOfItsKeep(t *testing.T) {
	began, g := time.Now(), &Gateway{pauses: newPauseWatch(discard)}
	f := &resp.Forwarded{Arrived: began, Doubt: admission.RetryState{Keep: 10 * time.Second}}
	f.Doubt.Sending(g.pauses.instant(began))
	f.Doubt.Raise()
	l := &line{caller: &caller{gateway: g}, answered: began.Add(11 * time.Second)}
	if has := l.deadline(f).Sub(began); has != 5*time.Second {
		t.Errorf("it may be sent for %v", has)
	}
}

func TestAPipelineOnADeadEnsembleTakesOneTimeoutInAll(t *testing.T) {
	n, _, c := setUp(t)
	n.always(kv.NoQuorum)
	began := time.Now()
	var commands []string
	for range 20 {
		commands = append(commands, "GET k", "SET k 1", "EXISTS k", "DBSIZE")
	}
	c.send(commands...)
	for range commands {
		c.expect("NOTAPPLIED...")
	}
	if took := time.Since(began); took < answerWithin || took > 10*answerWithin {
		t.Errorf("80 commands took %v", took)
	}
	n.always(kv.Done)
	c.script("GET k => nil")
}

func TestAskingAgainForALargeReplyWinsNoMoreTime(t *testing.T) {
	n, _, c := setUp(t)
	c.script("SETRANGE k 100000 x => 100001")
	began, measured := time.Now(), false
	n.decide(func(int) kv.Outcome {
		// Late in the command's time, one try learns the size of the reply. The next that could
		// succeed is after that time, but within a second allowance counted from the first.
		switch elapsed := time.Since(began); {
		case elapsed > answerWithin*3/2:
			return kv.Done
		case elapsed > answerWithin*3/4 && !measured:
			measured = true
			return kv.Done
		}
		return kv.NoQuorum
	})
	c.send("GET k")
	if reply := c.reply(); !strings.HasPrefix(reply, "NOTAPPLIED") {
		t.Errorf("got %.20q after %v", reply, time.Since(began))
	}
}

func TestAWriteIsNotSentOnceItsSenderHasGone(t *testing.T) {
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" {
		t.Skip("this system cannot tell")
	}
	n, g, c := setUp(t)
	n.always(kv.Electing)
	// DBSIZE waits for the write, so the gateway does not read as far as the hang-up.
	c.send("SET k 1", "GET k", "DBSIZE")
	await(t, "the write has been tried", func() bool { return n.seen() > 0 })
	c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("ERR the write was not run, because the client had closed...")
	n.always(kv.Done)
	c.expect("nil", "0", "closed")
	call(t, g).script("GET k => nil")
}

// A read may have been answered since the caller was last seen, however short a time ago that was.
func TestACallerIsAskedAgainOnceItsWriteHasBeenLaunched(t *testing.T) {
	hungUp := false
	pauses := newPauseWatch(discard)
	c := &caller{gateway: &Gateway{pauses: pauses}, sender: &resp.Sender{HungUp: func() bool { return hungUp }}}
	write := &resp.Forwarded{Writes: true, Received: pauses.start}
	if err := c.mayWrite(write, 0, pauses.start); err != nil {
		t.Fatal(err)
	}
	hungUp = true
	launched := pauses.start.Add(senderTrust / 4)
	if err := c.mayWrite(write, pauses.instant(launched), launched.Add(senderTrust/4)); err != errHungUp {
		t.Errorf("the write got %v after its caller had hung up", err)
	}
}

func TestDecisionsShareOneLookForAHangUpThatComesAfterTheirLaunch(t *testing.T) {
	looks, g := 0, &Gateway{pauses: newPauseWatch(discard)}
	c := &caller{gateway: g, sender: &resp.Sender{HungUp: func() bool { looks++; return false }}}
	launch := func(key string) *span {
		s := &span{caller: c, command: &resp.Forwarded{Writes: true}}
		s.command.Uses.Add(admission.Sets, []byte(key))
		s.permit = c.enter(s.command.Uses, time.Now(), nil)
		s.Deciding()
		return s
	}
	first, second := launch("a"), launch("b")
	c.sender.Connected(first.launched)
	now := g.pauses.timeOf(second.launched + 1)
	if !first.Waiting(now) || !second.Waiting(now) || looks != 2 {
		t.Errorf("after a look that was too early, there have been %d more", looks-1)
	}
}

func TestWritesThatSatOutAPauseAreRefused(t *testing.T) {
	p := newPauseWatch(discard)
	at := func(d time.Duration) time.Time { return p.start.Add(d) }
	p.beat(at(pulseEvery))
	if p.sleptOn(at(0), at(2*pulseEvery)) {
		t.Error("there has been no pause")
	}
	const woke = 5 * time.Second
	if !p.sleptOn(at(woke), at(woke)) {
		t.Error("the pause was missed before the watch had woken")
	}
	p.beat(at(woke))
	later := at(woke + 2*drainTime)
	if !p.sleptOn(at(pulseEvery), later) || !p.sleptOn(at(woke+drainTime/2), later) || p.sleptOn(later, later) {
		t.Error("just the writes from before the pause and from its backlog must be refused")
	}
}

func TestAfterAShortPauseReadsWaitUntilTheSocketsHaveBeenRead(t *testing.T) {
	p := newPauseWatch(discard)
	woke := p.start.Add(2 * longestStall)
	calm, unnoticed := p.untilDrained(p.start.Add(pulseEvery)), p.untilDrained(woke)
	p.beat(woke)
	if calm != 0 || unnoticed != drainTime || p.untilDrained(woke.Add(drainTime/2)) != drainTime/2 || p.untilDrained(woke.Add(drainTime)) != 0 {
		t.Error("reads must wait for just the pause's backlog")
	}
}

func TestLargeRepliesAreFetchedAgainAndAppliedOnce(t *testing.T) {
	_, _, c := setUp(t)
	medium, large := strings.Repeat("m", 10<<10), strings.Repeat("l", 1<<20)
	c.send("SET k "+medium, "GETSET k "+large, "GETSET k small", "GET k", "SET k "+large, "MULTI", "GET k", "INCR {k}n", "EXEC")
	c.expect("OK", medium, large, "small", "OK", "OK", "QUEUED", "QUEUED", "["+large+" 1]")
}

func TestACallerThatDoesNotReadHoldsUpNobodyAndLittleMemory(t *testing.T) {
	const keys, reads = 20, 100
	_, g, c := setUp(t)
	large := strings.Repeat("l", 1<<20)
	var commands []string
	for i := range keys {
		c.script(fmt.Sprintf("SET k%d %s => OK", i, large))
		commands = append(commands, fmt.Sprintf("GET k%d", i))
	}
	hoarder := call(t, g)
	hoarder.send(slices.Repeat(commands, reads/keys)...)
	await(t, "replies have piled up", func() bool { return g.front.Stats().BufferBytes > 2<<20 })
	for range 200 {
		c.script("EXISTS k0 => 1")
		if held := g.front.Stats().BufferBytes; held > 8<<20 {
			t.Fatalf("one caller holds %d bytes", held)
		}
	}
	hoarder.expect(slices.Repeat([]string{large}, reads)...)
}

func TestLargeRepliesAreNotFetchedForACallerThatHasGone(t *testing.T) {
	const reads = 500
	n, g, c := setUp(t)
	c.script("SET k " + strings.Repeat("l", 1<<20) + " => OK")
	gone := call(t, g)
	gone.send(slices.Repeat([]string{"GET k"}, reads)...)
	gone.reply()
	gone.Close()
	await(t, "the connection has ended", func() bool { return g.front.Stats().Connections == 1 })
	// Each reply that is fetched costs the node a run of about 200 requests, and the sockets hold a dozen replies.
	if n.seen() > 200*reads/10 {
		t.Errorf("the node ran %d requests", n.seen())
	}
}

func TestARequestThatANodeWouldHangUpOnIsNotForwarded(t *testing.T) {
	n, _, c := setUp(t)
	n.inTurn()
	c.script("MULTI => OK\nSET k" + strings.Repeat(" NX", 1<<15-2) + " => QUEUED\nEXEC => ERR the request is too large")
	c.script("MULTI => OK")
	for range 10 {
		c.Write(wire.AppendCommand(nil, [][]byte{[]byte("SET"), []byte("k"), make([]byte, table.MaxValueBytes)}))
		c.expect("QUEUED")
	}
	c.script("EXEC => ERR the request is too large")
	if n.seen() != 0 {
		t.Error("the request reached the node")
	}
	c.script("GET k => nil")
}
