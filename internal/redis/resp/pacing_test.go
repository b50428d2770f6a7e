package resp

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// makeScarce borrows most of a server's memory until the test ends, so that uploads are paced.
func (f *fixture) makeScarce() {
	var loan fair.Loan
	account := f.Ledger.Open(fair.ClientID{}, func(<-chan struct{}) {})
	f.resources.Memory.Cover(account, &loan, int(f.BufferBytes)*3/4)
	f.t.Cleanup(func() { f.resources.Memory.Cover(account, &loan, 0) })
}

// delay makes the next work in a queue wait until the given time has passed.
func (f *fixture) delay(q *fair.Queue, d time.Duration) {
	q.Adjust(f.Ledger.Open(fair.ClientID{}, nil), d)
}

var largeValue = strings.Repeat("v", 100_000)

func TestARequestThatCannotBeReadInTimeIsRefusedAndTheNextIsServed(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	f.makeScarce()
	f.exhaust(f.resources.Uploads)
	large := encode("SET", "a", largeValue)
	watch := repeated("WATCH", strings.Repeat("k", 1000), 100)
	for _, c := range []struct {
		requests [][]byte
		replies  []string
	}{
		{[][]byte{encode("INCR", "b"), large, encode("INCR", "b")}, []string{"1", "TRYAGAIN too many...", "2"}},
		{[][]byte{encode("MULTI"), encode("SET", "a", "x"), large, encode("EXEC")}, []string{"OK", "QUEUED", "TRYAGAIN...", "EXECABORT..."}},
		{[][]byte{watch, encode("MULTI"), encode("SET", "a", "x"), encode("EXEC")}, []string{"NOWATCH...", "OK", "NOWATCH...", "EXECABORT..."}},
	} {
		client := f.dial()
		go client.Write(slices.Concat(c.requests...))
		client.expect(c.replies...)
		client.script("GET a => nil")
	}
}

// tooBusy reports whether a reply says that a request's time ran out, as it may on a busy machine.
func tooBusy(reply string) bool {
	return strings.Contains(reply, " too many scripts or large requests")
}

const testDelay = 500 * time.Millisecond

func TestTimeSpentWaitingOnANodeCountsTowardsTheTimeout(t *testing.T) {
	t.Parallel()
	for name, queue := range map[string]func(*budget.Shared) *fair.Queue{
		"to be read":  func(r *budget.Shared) *fair.Queue { return r.Uploads },
		"to be taken": func(r *budget.Shared) *fair.Queue { return r.Store },
	} {
		f := start(t, Config{})
		f.makeScarce()
		f.node.stall(true)
		var waited time.Duration
		// Only a machine that is too busy to send the request in good time needs another try.
		for try := 0; try < 10 && waited == 0; try++ {
			c := f.dial()
			f.delay(queue(f.resources), testDelay)
			c.Write(encode("SET", "a", largeValue))
			refused := make(chan string, 1)
			go func() { refused <- c.reply() }()
			f.await("it is submitted", func() bool { return f.node.pending() > 0 || len(refused) > 0 })
			f.node.with(func() {
				for _, r := range f.node.waiting {
					waited = r.Waited
				}
			})
			f.node.stall(false)
			<-refused
			f.node.stall(true)
		}
		if waited == 0 {
			t.Errorf("a write that had waited %s was given all of the backend's patience", name)
		}
	}
}

// fakeGateway answers every command with OK, after showing it to the test.
type fakeGateway struct {
	Upstream
	saw func(*Forwarded)
	// grants, unless nil, has the users, whose passwords may be anything.
	grants map[string]*auth.Grant
}

func (g *fakeGateway) Open(net.Conn, *Sender, *fair.Account) Upstream { return g }
func (g *fakeGateway) ChecksPasswords() bool                          { return g.grants != nil }
func (g *fakeGateway) Address(net.Conn) (string, int)                 { return "", 0 }
func (g *fakeGateway) Stalled(time.Time) time.Duration                { return 0 }
func (g *fakeGateway) Bundle(*Pipelined) bool                         { return false }
func (g *fakeGateway) Expect(bool) time.Duration                      { return 0 }
func (g *fakeGateway) CutOff()                                        {}
func (g *fakeGateway) Close()                                         {}
func (g *fakeGateway) Logout()                                        {}

func (g *fakeGateway) Login(_ time.Time, _, user, _ string) (*auth.Grant, *wire.Error) {
	return g.grants[user], nil
}

func (g *fakeGateway) Wait(ctx context.Context, end time.Time, _ []watch.Seen) ([]table.Entry, *wire.Error) {
	wait.For(ctx, time.Until(end))
	return nil, nil
}

func (g *fakeGateway) Forward(requests []*Forwarded) {
	for _, f := range requests {
		g.saw(f)
		f.Reply([]byte("+OK\r\n"))
	}
}

func TestTimeSpentWaitingToBeReadCountsTowardsAGatewaysTimeout(t *testing.T) {
	t.Parallel()
	var age atomic.Int64
	f := start(t, Config{Gateway: &fakeGateway{saw: func(f *Forwarded) {
		age.Store(int64(min(time.Since(f.Arrived), time.Since(f.Received))))
	}}})
	f.makeScarce()
	for range 10 {
		c := f.dial()
		f.delay(f.resources.Uploads, testDelay)
		c.Write(encode("SET", "a", largeValue))
		if !tooBusy(c.reply()) && time.Duration(age.Load()) > testDelay*3/4 {
			return
		}
	}
	t.Errorf("a write that had waited for %v counted as %v old", testDelay, time.Duration(age.Load()))
}

// A server that is short of processors gets a large request piece by piece, though all of it has been sent.
func TestTimeSpentReadingALargeRequestCountsTowardsAGatewaysTimeout(t *testing.T) {
	large, small := encode("SET", "a", largeValue), encode("SET", "a", "1")
	for name, c := range map[string]struct {
		request    []byte
		pause, age time.Duration
	}{
		"a large request":     {large, 100 * time.Millisecond, 200 * time.Millisecond},
		"one on a slow link":  {large, 5 * time.Second, mostReading},
		"an ordinary request": {small, 100 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ages := make(chan time.Duration, 1)
			s := NewServer(Config{Gateway: &fakeGateway{saw: func(f *Forwarded) { ages <- time.Since(f.Arrived) }}})
			defer s.Shutdown(t.Context())
			near, far := net.Pipe()
			defer near.Close()
			s.admit(far)
			go io.Copy(io.Discard, near)
			for range 2 {
				for piece := range slices.Chunk(c.request, len(c.request)/3+1) {
					time.Sleep(c.pause)
					near.Write(piece)
				}
				if age := <-ages; age != c.age {
					t.Errorf("%s counted as %v old, and not %v", name, age, c.age)
				}
			}
		})
	}
}

// A caller's close can be stuck behind requests that have not been read. A reply to it brings a reset.
func TestTheAnswerToAWaitIsSentBeforeTheNextWriteIsForwarded(t *testing.T) {
	answered := make(chan bool, 1)
	f := start(t, Config{Gateway: &fakeGateway{saw: func(f *Forwarded) { answered <- f.request.conn.replies.sentAt.Load() != 0 }}})
	f.dial().send("CAS.WAIT 1 a 0", "SET a 1")
	if !<-answered {
		t.Error("the write went first")
	}
}
