package resp

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// slowCommits starts each request at once, and finishes it a little later.
type slowCommits struct {
	*fakeNode
	started atomic.Int64
}

func withSlowCommits(t *testing.T) (*fixture, *slowCommits) {
	node := &slowCommits{fakeNode: newFakeNode()}
	return &fixture{t: t, Server: NewServer(Config{Backend: node})}, node
}

func (n *slowCommits) Submit(requests []*kv.Request) {
	for _, req := range requests {
		n.started.Add(1)
		n.with(func() { n.run(fakeRequest{req.Slot, req}) })
		time.AfterFunc(20*time.Millisecond, func() { req.Finish(kv.Done, 0) })
	}
}

func TestAFloodsPipelinesAreSlowedBesideASaleAndStayInOrder(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, write := range []string{"INCR ", "EVAL \"return redis.call('incr', KEYS[1])\" 1 "} {
		synctest.Test(t, func(t *testing.T) {
			const connections, depth = 20, 100 // With commits of 20 ms, 640 writes under way are usual.
			f, node := withSlowCommits(t)
			defer f.Shutdown(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			count := func(address byte, key string, depth int) {
				c := f.dialFrom(address)
				callers.Go(func() {
					defer c.Close()
					for n := 0; ctx.Err() == nil; n += depth {
						go c.send(slices.Repeat([]string{write + key}, depth)...)
						for i := range depth {
							c.expect(fmt.Sprint(n + i + 1))
						}
					}
				})
			}
			started := func() int64 {
				time.Sleep(200 * time.Millisecond)
				node.started.Store(0)
				time.Sleep(200 * time.Millisecond)
				return node.started.Load()
			}
			for i := range connections {
				count(2, fmt.Sprint("bot", i), depth)
			}
			alone := started()
			count(1, "fan", 200)
			// The sale starts 2,000 of them, and the flood about a window's worth for each commit.
			if beside := started(); beside > alone*2/3 || beside < alone/3 {
				t.Errorf("%d writes started beside the sale, and %d before", beside, alone)
			}
		})
	}
}

// slowGateway is slowCommits for a gateway.
type slowGateway struct {
	fakeGateway
	started atomic.Int64
}

func (g *slowGateway) Open(net.Conn, *Sender, *fair.Account) Upstream { return g }

func (g *slowGateway) Forward(requests []*Forwarded) {
	for _, f := range requests {
		g.started.Add(1)
		time.AfterFunc(20*time.Millisecond, func() { f.Reply([]byte("+OK\r\n")) })
	}
}

func TestACrowdOfPipelinesStartsOnlyWhatCanCommitInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, depth = 10, 450
		node := new(slowGateway)
		f := &fixture{t: t, Server: NewServer(Config{Gateway: node})}
		defer f.Shutdown(t.Context())
		var callers sync.WaitGroup
		defer callers.Wait()
		for key := range connections {
			c := f.dialFrom(1)
			go c.send(slices.Repeat([]string{fmt.Sprint("INCR ", key)}, depth)...)
			callers.Go(func() {
				defer c.Close()
				c.expect(slices.Repeat([]string{"OK"}, depth)...)
			})
		}
		time.Sleep(10 * time.Millisecond)
		if started := node.started.Load(); started > connections*depth*2/3 {
			t.Errorf("%d writes have started before any has committed", started)
		}
	})
}

func TestASharedConnectionDoesNotWaitForItsEarlierWrites(t *testing.T) {
	const writes = 2500
	f := start(t, Config{})
	c := f.dial()
	c.script("TUTTI.GROUP 1 => OK")
	f.node.stall(true)
	go c.send(slices.Repeat([]string{"SET a 1"}, writes)...)
	f.await("all have started", func() bool { return f.node.pending() == writes })
	f.node.stall(false)
	c.expect(slices.Repeat([]string{"OK"}, writes)...)
}

// packetCounter starts requests only when a submission does not promise more.
type packetCounter struct {
	*fakeNode
	unsentMu sync.Mutex
	unsent   []*kv.Request
	packets  atomic.Int64
}

func (n *packetCounter) Submit(requests []*kv.Request) {
	n.unsentMu.Lock()
	defer n.unsentMu.Unlock()
	n.unsent = append(n.unsent, requests...)
	if len(requests) == 0 || !requests[len(requests)-1].More {
		n.packets.Add(1)
		n.fakeNode.Submit(n.unsent)
		n.unsent = nil
	}
}

func TestTheLoneWritesOfACrowdSharePackets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const crowd = 100
		node := &packetCounter{fakeNode: newFakeNode()}
		f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
		defer f.Shutdown(t.Context())
		var callers sync.WaitGroup
		for range crowd {
			c := f.dialFrom(1)
			defer c.Close()
			callers.Go(func() { c.script("SET a 1 => OK") })
		}
		if callers.Wait(); node.packets.Load() > crowd/2 {
			t.Errorf("%d writes took %d packets", crowd, node.packets.Load())
		}
	})
}

// lockedLane keeps every submission waiting until it is unlocked.
type lockedLane struct {
	*fakeNode
	entered, unlocked chan struct{}
}

func (n *lockedLane) Submit(requests []*kv.Request) {
	select {
	case n.entered <- struct{}{}:
		<-n.unlocked
	case <-n.unlocked:
	}
	n.fakeNode.Submit(requests)
}

func TestNoRequestOvertakesOneThatWaitsForALane(t *testing.T) {
	t.Parallel()
	node := &lockedLane{newFakeNode(), make(chan struct{}), make(chan struct{})}
	f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
	defer f.Shutdown(t.Context())
	first, second := f.dialFrom(1), f.dialFrom(1)
	defer first.Close()
	defer second.Close()
	first.send("SET a 1")
	<-node.entered
	second.send("SET b 2")
	<-node.entered
	time.AfterFunc(50*time.Millisecond, func() { close(node.unlocked) })
	second.send("GET b")
	first.expect("OK")
	second.expect("OK")
	second.expect("2")
}

func TestTheBacklogInItsFramesMakesAClientAFlood(t *testing.T) {
	for backlog, want := range map[uint32]int{0: 0, 100_000: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{t: t, Server: NewServer(Config{Backend: newFakeNode()})}
			defer f.Shutdown(t.Context())
			sale, bots, terms := f.dialFrom(1), f.dialFrom(2).frames(), by(2000)
			defer sale.Close()
			defer bots.Close()
			terms.Backlog = backlog
			for range 30 {
				for range 5 {
					sale.script("SET seat 1 => OK")
				}
				bots.run(terms, "SET other 1 => changed OK")
				time.Sleep(10 * time.Millisecond)
			}
			if floods := f.Stats().Floods; floods != want {
				t.Errorf("with a backlog of %d, there are %d floods", backlog, floods)
			}
		})
	}
}
