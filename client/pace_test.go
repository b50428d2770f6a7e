package client

import (
	"sync"
	"testing"
	"time"
)

// withOneConnection returns a client that has only its connection for questions to each node.
func (f *fakeCluster) withOneConnection() *Client {
	c := f.dial(Options{})
	for _, n := range f.nodes {
		c.poller.ping(c.node(n.addr))
	}
	time.Sleep(time.Second)
	return c
}

func TestCallsDoNotWaitForASlowLoginBesideAnOpenConnection(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.withOneConnection()
		f.nodes[0].on("TUTTI.HELLO", func() string { time.Sleep(2 * time.Second); return "" })
		if took := insist(t, c, "seat"); took > 100*ms {
			t.Errorf("a write took %v", took)
		}
		if dials := f.dialsDuring(c, 4*time.Second); dials > 0 {
			t.Errorf("%d more logins were begun at a node that is slow over them", dials)
		}
		f.nodes[0].on("none", nil)
		time.Sleep(10 * time.Second)
		if dials := f.dialsDuring(c, time.Second); dials != 1 {
			t.Errorf("the reads made %d dials, once they might have a connection of their own", dials)
		}
	})
}

func TestNoWriteGoesToAFrozenNodeOnAnotherConnection(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.withOneConnection()
		f.nodes[0].freeze()
		time.AfterFunc(300*ms, func() { f.elect(1, 2, 1, 2) })
		expect(t, hold(t.Context(), c, "seat"))
	})
}

func TestAClientWithFewCallsSearchesSeldomOnBusyNodes(t *testing.T) {
	searches := func(calls int) (asked int) {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.warmClient()
			f.nodes[0].freeze()
			for _, n := range f.nodes[1:] {
				c.poller.redirected(0, c.node(n.addr)) // which shows how quick the node can be
				time.Sleep(100 * ms)
				f.with(func() { n.script = func([]string) string { time.Sleep(18 * ms); return "" } })
			}
			var callers sync.WaitGroup
			for range calls {
				callers.Go(func() { c.Get(t.Context(), "seat") })
			}
			time.Sleep(time.Second)
			asked = -f.count("TUTTI.PEERS", 1, 2)
			time.Sleep(time.Second)
			asked += f.count("TUTTI.PEERS", 1, 2)
			callers.Wait()
		})
		return asked
	}
	if few, many := searches(1), searches(2000); many < 20 || few > 3 {
		t.Errorf("in its second second it searched %d times for one call, and %d times for thousands", few, many)
	}
}

func TestPromptAnswersToSeveralQuestionsAtOnceCauseNoRest(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.withOneConnection()
		p, guide := &c.poller, c.node(f.nodes[1].addr)
		ignore := func(any) (*Call, error) { return nil, nil }
		p.mu.Lock()
		first, second := p.ask(guide, ignore, "TUTTI.PEERS", "0"), p.ask(guide, ignore, "TUTTI.PEERS", "1")
		p.mu.Unlock()
		c.Start(first, second)
		time.Sleep(ms)
		p.mu.Lock()
		defer p.mu.Unlock()
		if owed := instant(p.searches.fullAt.Load()) - c.now(); owed > 0 {
			t.Errorf("the answers have cost %v", owed)
		}
	})
}

func TestAClientThatHasGotInLeavesTheNodesToTheCrowdBehindIt(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		for _, n := range f.nodes {
			n.kill()
			n.restart()
			f.with(func() { n.crowd = 500 })
		}
		// The luck of the queue has the leader keep this client waiting, while the others let it in at once.
		f.nodes[0].on("TUTTI.HELLO", func() string { time.Sleep(2 * time.Second); return "" })
		time.Sleep(ms)
		dials := f.dialsDuring(c, 4*time.Second)
		if searches := f.count("TUTTI.PEERS", 0, 1, 2); dials > len(f.nodes) || searches > 12 {
			t.Errorf("it made %d dials and %d searches", dials, searches)
		}
		f.nodes[0].on("none", nil)
		f.with(func() { f.nodes[0].crowd = 0 })
		time.Sleep(crowdsReturn)
		if dials := f.dialsDuring(c, time.Second); dials == 0 {
			t.Error("reads and writes still share a connection, though the crowd has gone")
		}
	})
}

func TestABusyClientInACrowdStillGetsItsLanes(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.nodes[0].crowd = 500
		c := f.withOneConnection()
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / 4); return "" })
		for _, reads := range []int{1, 2 * busyStandIn} {
			offer(c, reads, 0, ms)
			if own := c.conn(c.node(f.nodes[0].addr), laneRead).isOpen.Load(); own != (reads > 1) {
				t.Errorf("after %d reads at once, that they have a connection of their own is %v", reads, own)
			}
		}
	})
}

func TestALongOutageOfOneEnsembleIsSearchedSlowly(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: 10 * time.Second})
		f.nodes[0].kill()
		go c.Get(t.Context(), "seat")
		time.Sleep(8 * time.Second)
		asked := -f.count("TUTTI.PEERS", 1, 2)
		time.Sleep(time.Second)
		if asked += f.count("TUTTI.PEERS", 1, 2); asked < 15 || asked > 21 {
			t.Errorf("it searched %d times in its ninth second", asked)
		}
	})
}
