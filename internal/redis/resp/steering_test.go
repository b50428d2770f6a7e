package resp

import (
	"context"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// fakeOnward answers every command with "forwarded", unless it refuses or is stalled.
type fakeOnward struct {
	refuses atomic.Bool

	mu      sync.Mutex
	stalled bool
	waiting []*Forwarded
	// log has each command after the name of its user, if there is one.
	log []string
}

type fakePassage struct {
	*fakeOnward
	login Login
}

func (o *fakeOnward) embed(*Server) Onward { return o }
func (o *fakeOnward) Close()               {}

func (o *fakeOnward) Open(login Login, _ netip.Addr, _ *kv.Sender, _ *fair.Account) Passage {
	return fakePassage{o, login}
}

func (o *fakeOnward) AwaitWrites(int, time.Time) *wire.Error { return wire.Errorf(wire.Err, "fenced") }

func (o *fakeOnward) Wait(context.Context, time.Time, []watch.Seen) ([]table.Entry, *wire.Error) {
	return []table.Entry{{Value: []byte("forwarded"), Version: 1}}, nil
}

var bulkHeader = regexp.MustCompile(`\$\d+\r\n`)

func (p fakePassage) Forward(requests []*Forwarded) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range requests {
		words := strings.Fields(bulkHeader.ReplaceAllString(string(f.Encoded), ""))
		p.log = append(p.log, strings.TrimSpace(p.login.User+" "+strings.Join(words[1:], " ")))
	}
	p.waiting = append(p.waiting, requests...)
	p.flush()
}

func (o *fakeOnward) flush() {
	for ; !o.stalled && len(o.waiting) > 0; o.waiting = o.waiting[1:] {
		if o.refuses.Load() {
			o.waiting[0].Fail(failures[kv.NoQuorum])
		} else {
			o.waiting[0].Reply([]byte("+forwarded\r\n"))
		}
	}
}

func (o *fakeOnward) stall(stalled bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.stalled = stalled
	o.flush()
}

// expectForwarded waits for the commands that have been forwarded since its last call.
func (f *fixture) expectForwarded(want ...string) {
	f.t.Helper()
	var got []string
	f.await("the commands have been forwarded", func() bool {
		f.onward.mu.Lock()
		defer f.onward.mu.Unlock()
		got, f.onward.log = append(got, f.onward.log...), nil
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		f.t.Fatalf("%q were forwarded, want %q", got, want)
	}
}

// finish ends one of a stalled node's requests, once it has so many. With kv.Done, that runs first.
func (f *fixture) finish(pending, index int, outcome kv.Outcome) {
	f.await("the node has the requests", func() bool { return f.node.pending() == pending })
	f.node.with(func() {
		r := f.node.waiting[index]
		if f.node.waiting = slices.Delete(f.node.waiting, index, index+1); outcome == kv.Done {
			outcome = f.node.run(r)
		}
		r.Finish(outcome, other)
	})
}

// The node becomes the leader between two packets of one pipeline.
func TestACommandDoesNotOvertakeOneThatWasForwarded(t *testing.T) {
	for _, later := range []string{"SET a 2", "GET a", "MULTI\r\nSET a 2\r\nEXEC", "EVAL return(redis.call('get',KEYS[1])) 1 a"} {
		f := start(t, Config{})
		leading, c, reads := f.node.Routes(), f.dial(), 0
		f.node.giveAway(0)
		f.node.giveAway(3)
		f.onward.stall(true)
		c.send("SET {f}x 0", "GET a") // With the first under way, the read is not redirected.
		f.expectForwarded("SET {f}x 0", "GET a")
		f.node.with(func() {
			f.node.routes, f.node.afterRead = leading, func() { reads++ }
			f.node.declines = func(*table.Lookup) bool { reads++; return false }
		})
		for line := range strings.Lines(later) {
			c.Write(encode(strings.Fields(line)...))
		}
		time.Sleep(50 * time.Millisecond)
		f.node.with(func() {
			if reads > 0 || f.node.seq > 0 {
				t.Errorf("%q ran first", later)
			}
		})
		f.onward.stall(false)
		c.expect("forwarded")
		f.await("the later command has run here", func() (ran bool) {
			f.node.with(func() { ran = reads > 0 })
			return ran
		})
	}
}

func TestACommandIsNotForwardedPastOneThatTheNodeStillHas(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	c.send("SET a 1")
	f.await("the node has the write", func() bool { return f.node.pending() == 1 })
	f.node.giveAway(3)
	c.send("SET a 2")
	time.Sleep(50 * time.Millisecond)
	f.node.stall(false)
	f.expectForwarded("SET a 1", "SET a 2")
	c.expect("forwarded", "forwarded")
}

// The node loses its leadership, and has it again before the rest of the pipeline runs.
func TestAllThatFollowsABouncedCommandIsForwardedBehindIt(t *testing.T) {
	for _, outcome := range []kv.Outcome{kv.Moved, kv.NoQuorum} {
		f := start(t, Config{})
		c := f.dial()
		c.send("SCRIPT LOAD return")
		sha := c.reply()
		f.node.stall(true)
		c.send("SET a 0", "SET a 1", "PING", "GET a", "SET b 1", "MULTI", "INCR a", "EXEC", "EVALSHA "+sha+" 1 a")
		f.finish(6, 1, outcome)
		f.node.stall(false)
		c.expect("OK", "forwarded", "PONG", "forwarded", "OK", "OK", "QUEUED", "forwarded", "forwarded")
		f.expectForwarded("SET a 1", "GET a", "TUTTI.EXEC 2 INCR a", "eval return 1 a")
		c.script("GET a => 0")
	}
}

// The read waits for a commit that the leader does not live to see. Sent again, it could see the write behind it.
func TestABouncedReadIsRefusedIfALaterWriteMayHaveApplied(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	c.send("SET a 1", "GET a", "SET a 2")
	f.finish(3, 0, kv.Unknown)
	f.finish(2, 0, kv.Moved)
	f.finish(1, 0, kv.Unknown)
	c.expect("TIMEOUT...", "CLUSTERDOWN_NOTAPPLIED...", "TIMEOUT...")
	f.expectForwarded()
}

func TestANewLeaderWaitsForTheWritesThatItHasForwarded(t *testing.T) {
	f := start(t, Config{})
	leading, writer, reader := f.node.Routes(), f.dial(), f.dial()
	f.node.giveAway(3)
	f.onward.stall(true)
	defer f.onward.stall(false)
	writer.send("SET a 1")
	f.expectForwarded("SET a 1")
	f.node.with(func() { f.node.routes = leading })
	reader.script("GET a => ERR fenced\nSET a 2 => ERR fenced\nGET b => nil")
	f.onward.stall(false)
	writer.expect("forwarded")
	reader.script("GET a => nil")
}

func TestOnlyAStockClientsCommandsAreForwarded(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	f.dial().smart().script("GET a => MOVED...\nSET a 1 => MOVED...")
	f.dial().script("TUTTI.TUNNELLED => OK\nGET a => MOVED...")
	f.dial().script("TUTTI.RELAY 2 100 2 GET a => MOVED...\nTUTTI.BY abcdef0123456789 2000 SET a 1 => MOVED...")
	f.expectForwarded()
}

func TestACommandIsForwardedWithTheLoginThatItCameUnder(t *testing.T) {
	f := start(t, Config{Authenticate: func(user, password string) *auth.Grant {
		if password != "right" {
			return nil
		}
		return auth.NewGrant(auth.Rights{User: user, Role: auth.Write})
	}})
	c := f.dial()
	c.script("AUTH ann right => OK")
	f.node.stall(true)
	c.send("SET a 1", "AUTH bob right", "SET a 2", "AUTH cy wrong", "SET a 3")
	f.await("the node has the write", func() bool { return f.node.pending() > 0 })
	f.node.giveAway(3)
	f.node.stall(false)
	f.expectForwarded("ann SET a 1", "bob SET a 2", "bob SET a 3")
}

func TestConnectionsToOtherNodesAreBounded(t *testing.T) {
	f, far := start(t, Config{MaxConnections: 4}), start(t, Config{})
	for range 2 {
		socket, err := f.DialOnward(t.Context(), "tcp", far.address)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.DialOnward(t.Context(), "tcp", far.address); err != errOnwardFull {
			t.Fatalf("a second connection gives %v", err)
		}
		socket.Close()
		socket.Close()
	}
}
