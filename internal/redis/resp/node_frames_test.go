package resp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
)

// framedClient speaks in frames. It numbers its requests from 1.
type framedClient struct {
	*testClient
	last mux.ID
	// early has the replies that have come before they were wanted.
	early map[mux.ID]string
	// These are those of the last reply.
	crowded bool
	gap     time.Duration
}

func (c *testClient) frames() *framedClient {
	c.t.Helper()
	c.ask("TUTTI.FRAMES", "OK")
	return &framedClient{testClient: c, early: map[mux.ID]string{}}
}

var (
	relayed = mux.Request{Flags: mux.Relayed, ReplyLimit: 100}
	costly  = mux.Request{Flags: mux.Relayed | mux.Costly, ReplyLimit: 100}
)

func by(deadline mono.Time) mux.Request { return mux.Request{Terms: mux.Terms{StartBy: deadline}} }

// encodeChain returns commands that are separated by ", ", each in a frame like r.
func (c *framedClient) encodeChain(r mux.Request, commands string) (frames []byte) {
	for rest, more := commands, true; more; {
		var line string
		if line, rest, more = strings.Cut(rest, ", "); more {
			r.Flags |= mux.More
		} else {
			r.Flags &^= mux.More
		}
		c.last++
		r.ID, r.Body = c.last, encode(strings.Fields(line)...)
		frames = mux.AppendRequest(frames, &r)
	}
	return frames
}

// start sends a chain, and returns the id of its first request.
func (c *framedClient) start(r mux.Request, commands string) mux.ID {
	first := c.last + 1
	c.Write(c.encodeChain(r, commands))
	return first
}

var statusNames = [...]string{"answered", "changed", "unknown", "barred", "toobig", "mustwait", "moved", "unavailable", "down", "late", "contended", "goodbye"}

// replyTo returns the status and the text of a reply.
func (c *framedClient) replyTo(id mux.ID) string {
	for frame := []byte(nil); c.early[id] == ""; {
		next, err := c.r.ReadByte()
		if err != nil {
			return "closed"
		}
		frame = append(frame, next)
		if r, size, err := mux.ReadReply(frame); err != nil {
			return err.Error()
		} else if size > 0 {
			body := testClient{r: bufio.NewReader(bytes.NewReader(r.Body))}
			c.early[r.ID], frame = statusNames[r.Status]+" "+body.reply(), nil
			c.crowded, c.gap = r.Crowded, r.Gap
		}
	}
	defer delete(c.early, id)
	return c.early[id]
}

// expectFrom is like expect, for the requests from first on.
func (c *framedClient) expectFrom(first mux.ID, replies ...string) {
	c.t.Helper()
	for i, want := range replies {
		got := c.replyTo(first + mux.ID(i))
		if prefix, open := strings.CutSuffix(want, "..."); got != want && !(open && strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("request %d got %.300q, want %.300q", int(first)+i, got, want)
		}
	}
}

// run is like script, for lines of the form "command, command => status reply, status reply".
func (c *framedClient) run(r mux.Request, text string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		commands, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		c.expectFrom(c.start(r, commands), strings.Split(want, ", ")...)
	}
}

func TestEachOutcomeHasItsStatus(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	c.run(by(2000), "SET a 1 => changed OK\nSET a 2 NX => answered nil\nINCRBY a x => answered ERR ...\nMSET a 1 b 2 => barred CROSSSLOT ...")
	for outcome, want := range map[kv.Outcome]string{
		kv.Moved: "moved MOVED 15495 10.0.0.2:7379", kv.Electing: "unavailable ...", kv.Overloaded: "unavailable ...", kv.Late: "late ...",
		kv.NoQuorum: "down ...", kv.Full: "barred OOM ...", kv.Undecided: "contended ...", kv.Unknown: "unknown ...",
	} {
		f.node.with(func() { f.node.outcome = outcome })
		c.run(by(2000), "SET a 1 => "+want)
	}
}

func TestNothingWaitsBehindAWriteThatHasNotCommitted(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	f.node.stall(true)
	write := c.start(relayed, "SET a 1")
	c.run(relayed, "GET b => answered nil\nPING => answered PONG\nSET b 1 XX => answered nil")
	f.node.stall(false)
	c.expectFrom(write, "changed OK")
}

func TestNothingWaitsBehindACostlyRequest(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	turn, rival := f.turnstileOf(slot.Of("a")).Turn, f.Ledger.Open(fair.ClientID{}, nil)
	turn.TryEnter(rival, budget.TurnCost)
	waiting := c.start(costly, "EVAL return(redis.call([[INCR]],KEYS[1])) 1 a, GET a")
	c.run(costly, "EVAL return(7) 1 b => answered 7")
	c.run(relayed, "SET b 1 => changed OK")
	if len(c.early) > 0 {
		t.Fatalf("a script has run without its turn: %v", c.early)
	}
	turn.Leave(rival, budget.TurnCost, budget.TurnCost)
	c.expectFrom(waiting, "changed 1")
}

func TestAChainStopsAtItsFirstRefusal(t *testing.T) {
	c := start(t, Config{}).dial().frames()
	c.run(relayed, "SET {a}long "+strings.Repeat("v", 100)+" => changed OK")
	c.run(relayed, "GET a, GET {a}long, SET a 2, GET a => answered nil, toobig ..., unavailable TRYAGAIN an earlier..., unavailable ...")
	c.run(by(2000), "INCRBY a x, INCR a, GET a => answered ERR ..., changed 1, answered 1")
}

func TestOnlyARequestWithAPlaceWaitsForMarks(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	for _, story := range []struct {
		request mux.Request
		waits   bool
	}{{mux.Request{}, false}, {mux.Request{Terms: mux.Terms{Place: 9}}, false}, {mux.Request{Flags: mux.Waits, Terms: mux.Terms{Place: 9}}, true}} {
		c.run(story.request, "SET a 1 => changed OK")
		f.node.with(func() {
			if got := f.node.lastPass; got.Waits != story.waits || got.Place != story.request.Place || (got.Connection == 9) != story.waits {
				t.Errorf("%+v was submitted with %+v", story.request, got)
			}
		})
	}
	c.run(mux.Request{Flags: mux.Waits, Terms: mux.Terms{Place: 9}}, "EVAL return(1) 1 a => mustwait ...")
}

func TestABadBodySpoilsOnlyItsOwnFrame(t *testing.T) {
	c := start(t, Config{}).dial().frames()
	for _, body := range []string{"", "*2\r\n$3\r\nGET\r\n", "*1\r\n$4\r\nPING\r\n*1\r\n$4\r\nPING\r\n", "*x\r\n", "*0\r\n"} {
		c.Write(mux.AppendRequest(nil, &mux.Request{ID: 100, Body: []byte(body)}))
		c.expectFrom(100, "answered ERR Protocol error...")
		c.run(relayed, "PING => answered PONG")
	}
	for _, command := range []string{"MULTI", "AUTH x", "HELLO 3", "RESET", "QUIT", "TUTTI.FRAMES", "TUTTI.STREAM a", "TUTTI.REPLAY", "CLIENT KILL ID 1"} {
		c.run(relayed, command+" => answered "+errStateful.String())
	}
	io.WriteString(c, strings.Repeat("\xff", mux.LongestHeader))
	c.expectFrom(0, "goodbye ERR Protocol error: malformed frame", "closed")
}

func TestGoodbyeComesAfterEveryOtherReply(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	f.node.stall(true)
	first := c.start(relayed, "SET a 1")
	c.start(costly, "SET b 1")
	f.await("both have started", func() (both bool) {
		f.node.with(func() { both = len(f.node.waiting) == 2 })
		return both
	})
	go f.Shutdown(t.Context())
	f.await("the shutdown has begun", f.closing.Load)
	f.node.stall(false)
	c.expectFrom(0, "goodbye ...")
	if want := fmt.Sprint(map[mux.ID]string{first: "changed OK", first + 1: "changed OK"}); fmt.Sprint(c.early) != want {
		t.Errorf("before it came %v", c.early)
	}
}

func TestAFrameThatFindsNoMemoryIsSkippedWithItsChain(t *testing.T) {
	c := start(t, Config{BufferBytes: 100 << 10}).dial().frames()
	large := "SET a " + strings.Repeat("v", table.MaxValueBytes)
	for _, r := range []mux.Request{{}, costly} {
		first := c.last + 1
		go c.Write(c.encodeChain(r, large+", SET a 1"))
		c.expectFrom(first, "unavailable TRYAGAIN memory is short...", "unavailable TRYAGAIN an earlier...")
		c.run(relayed, "GET a => answered nil")
	}
}

func TestAWorkerNeedsMemory(t *testing.T) {
	c := start(t, Config{BufferBytes: workerBytes}).dial().frames()
	c.run(costly, "SET a 1, SET a 2 => unavailable TRYAGAIN memory is short..., unavailable TRYAGAIN an earlier...")
}

func TestNothingRunsBehindTheRequestForFrames(t *testing.T) {
	c := start(t, Config{}).dial()
	c.send("TUTTI.FRAMES", "MULTI")
	c.expect("OK", errBehindFrames.String(), "closed")
}

func TestAConnectionRemembersFewIdlePayers(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	for payer := range uint32(2 * mostPayers) {
		c.run(mux.Request{Flags: mux.Costly, Terms: mux.Terms{Payer: payer}}, "PING => answered PONG")
	}
	f.await("the others are forgotten", func() (few bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for served := range f.conns {
			ws := served.frames.workers
			ws.mu.Lock()
			few = len(ws.payers) == mostPayers
			ws.mu.Unlock()
		}
		return few
	})
}

// The fixture requires that nothing is lent in the end.
func TestAWorkerRepaysWhenItsConnectionEndsUnderIt(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	f.node.with(func() {
		f.node.afterRead = func() {
			for served := range f.conns {
				served.evict()
			}
		}
	})
	c.start(mux.Request{Flags: mux.Costly}, "MGET"+strings.Repeat(" a", 4000)+", GET a")
	c.expectFrom(0, "goodbye ...")
}

func TestAnAddressBehindAGatewayHasPlacesOfItsOwnForLongScripts(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	// The greedy address is the first to have a worker, and so is in the first group.
	greedy := f.Ledger.Open(inGroup(fair.ClientID{Address: auth.Source(c.LocalAddr().String())}, 1), nil)
	for places := (&budget.Budget{Account: greedy}).LongScripts(); places.TryEnter(greedy, budget.TurnCost); {
	}
	// A transaction pauses after so many calls, however fast the machine is.
	long := "TUTTI.EXEC" + strings.Repeat(" 4 EVAL return(1) 1 a", 500)
	first := c.start(mux.Request{Flags: mux.Costly, Terms: mux.Terms{Caller: 1, Payer: 1}}, long)
	c.start(mux.Request{Flags: mux.Costly, Terms: mux.Terms{Caller: 1, Payer: 2}}, long)
	c.run(mux.Request{Flags: mux.Costly, Terms: mux.Terms{Caller: 2, Payer: 3}}, long+" => answered [1 1...")
	c.expectFrom(first, "unavailable TRYAGAIN too many scripts...", "unavailable TRYAGAIN too many scripts...")
}

func TestWinnersRunOnceAndLosersAloneAreNotSubmitted(t *testing.T) {
	f := start(t, Config{})
	c, trials := f.dial().frames(), 0
	f.node.with(func() { f.node.afterRead = func() { trials++ } })
	count := func() (tried, submitted int) {
		f.node.with(func() { tried, submitted, trials, f.node.submitted = trials, f.node.submitted, 0, 0 })
		return tried, submitted
	}
	const writes = 5 * (longestStreak + 1)
	for i := range writes {
		c.run(relayed, fmt.Sprintf("CAS.SET seat%d 0 ann => changed ...", i))
	}
	if tried, submitted := count(); tried != 5 || submitted != writes {
		t.Errorf("of %d winners, %d were tried and %d submitted", writes, tried, submitted)
	}
	c.run(relayed, "CAS.SET last 0 ann => changed ...")
	count()
	for range writes {
		c.run(relayed, "CAS.SET seat0 0 bob => answered nil")
	}
	if _, submitted := count(); submitted != longestStreak {
		t.Errorf("of %d losers, %d were submitted", writes, submitted)
	}
}

func TestRepliesSayWhenRequestsHaveHadToWaitForTheNode(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().frames()
	var slow mux.ID
	f.node.with(func() {
		slow = c.start(relayed, "GET a")
		time.Sleep(10 * crowdedAfter)
	})
	c.expectFrom(slow, "answered nil")
	if c.run(relayed, "PING => answered PONG"); !c.crowded {
		t.Error("the reply after a long wait is not crowded")
	}
	for range 1000 {
		if c.run(relayed, "PING => answered PONG"); !c.crowded {
			return
		}
	}
	t.Error("replies stay crowded")
}
