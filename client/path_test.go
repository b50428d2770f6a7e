package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// insist holds a key as an application would, and returns how long that took.
func insist(t *testing.T, c *Client, key string) time.Duration {
	t.Helper()
	began := time.Now()
	err := hold(t.Context(), c, key)
	if errors.Is(err, ErrUnknown) {
		var item Item
		item, err = c.Get(t.Context(), key)
		if err == nil && item.Version == 0 {
			err = hold(t.Context(), c, key)
		}
	}
	expect(t, err)
	return time.Since(began)
}

func (f *fakeCluster) tunnels() (open int) {
	f.with(func() {
		for _, n := range f.nodes {
			open += n.tunnels
		}
	})
	return open
}

func TestACutOffClientGoesRoundAndComesBack(t *testing.T) {
	cuts := map[string]func(n *fakeNode){
		"silent": func(n *fakeNode) { n.cut = true },
		"late":   func(n *fakeNode) { n.lag = 500 * ms },
		"refused": func(n *fakeNode) {
			n.refusing = true
			for _, s := range n.sockets {
				s.Close()
			}
		},
	}
	for name, cut := range cuts {
		for _, early := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " early ", early), func(t *testing.T) {
				inCluster(t, func(t *testing.T, f *fakeCluster) {
					leader := f.nodes[0]
					if early {
						f.with(func() { cut(leader) })
					}
					c := f.dial(Options{})
					if !early {
						insist(t, c, "warm")
						f.with(func() { cut(leader) })
					}
					if took := insist(t, c, "first"); took > 350*ms {
						t.Errorf("served after %v", took)
					}
					time.Sleep(5 * time.Second)
					if took := insist(t, c, "second"); took > 0 || f.tunnels() == 0 {
						t.Errorf("a later write took %v, with %d tunnels", took, f.tunnels())
					}

					f.with(func() { leader.cut, leader.refusing, leader.lag = false, false, 0 })
					for i := range 1500 {
						expect(t, hold(t.Context(), c, fmt.Sprint(i)))
						time.Sleep(ms)
					}
					if f.tunnels() > 0 || len(c.allConns()) > 3*int(laneOfGroups) {
						t.Errorf("after the healing there are %d tunnels and %d connections", f.tunnels(), len(c.allConns()))
					}
				})
			})
		}
	}
}

func TestAWriteThatIsHeldInATunnelIsFinalAndNeverSentAgain(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.with(func() { f.nodes[0].cut = true })
		c := f.dial(Options{})
		insist(t, c, "warm")
		middle := f.nodes[1]
		if c.node(f.nodes[0].addr).path.Load().via.addr != middle.addr {
			middle = f.nodes[2]
		}
		middle.freeze()
		expect(t, hold(t.Context(), c, "held"), ErrUnknown)
		if took := insist(t, c, "next"); took > 250*ms {
			t.Errorf("another tunnel took %v more", took)
		}
		middle.wake()
		time.Sleep(time.Second)
		if item, err := c.Get(t.Context(), "held"); err != nil || item.Version != 0 {
			t.Errorf("a write applied after a read had been possible without it: %v, %v", item, err)
		}
		if sent := f.count("CAS.SET", 0); sent > 3 {
			t.Errorf("three writes were sent %d times", sent)
		}
	})
}

func TestTroubleOfTheNodeItselfLeadsToNoTunnel(t *testing.T) {
	troubles := map[string]func(n *fakeNode){
		"pause":          func(n *fakeNode) { n.freeze(); time.AfterFunc(150*ms, n.wake) },
		"restart":        func(n *fakeNode) { n.kill(); time.AfterFunc(130*ms, n.restart) },
		"long pause":     func(n *fakeNode) { n.freeze(); time.AfterFunc(900*ms, n.wake) },
		"long restart":   func(n *fakeNode) { n.kill(); time.AfterFunc(900*ms, n.restart) },
		"very slow disk": func(n *fakeNode) { n.on("CAS.SET", func() string { time.Sleep(900 * ms); return ":7" }) },
		"slow disk":      func(n *fakeNode) { n.on("CAS.SET", func() string { time.Sleep(150 * ms); return "" }) },
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial(Options{})
				insist(t, c, "warm")
				direct := c.node(f.nodes[0].addr).path.Load()
				trouble(f.nodes[0])
				time.Sleep(ms)
				expect(t, hold(t.Context(), c, "a"))
				time.Sleep(500 * ms)
				if c.node(f.nodes[0].addr).path.Load() != direct || f.tunnels() > 0 {
					t.Error("the client left the direct path")
				}
			})
		})
	}
}

func TestWritesWaitForTheNextLeaderWhenAnOverloadedNodeStalls(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, old := f.dial(Options{}), f.nodes[0]
			insist(t, c, "warm")
			old.freeze()
			old.on("CAS.SET", func() string { time.Sleep(100 * ms); return "-OOM" })
			var earlier, later sync.WaitGroup
			for i := range 4 * firstWindow {
				earlier.Go(func() { hold(t.Context(), c, fmt.Sprint("earlier", i)) })
			}
			time.Sleep(60 * ms)

			var err error
			later.Go(func() { err = hold(t.Context(), c, "later") })
			time.Sleep(100 * ms)
			if comesBack {
				old.wake()
				later.Wait()
				expect(t, err, ErrNotApplied, ErrBusy)
			} else {
				f.elect(1, 2, 1, 2)
				later.Wait()
				expect(t, err)
			}
			c.Close()
			earlier.Wait()
			old.on("none", nil)
		})
	}
}

// Every reply is late, as it is for a client that is far away or short of CPU.
func TestADistantClientGoesRoundACut(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.with(func() {
			for _, n := range f.nodes {
				n.distance = 120 * ms
			}
		})
		c := f.dial(Options{StartWithin: time.Second})
		direct := c.node(f.nodes[0].addr).path.Load()
		insist(t, c, "warm")
		time.Sleep(giveUpAfter)
		if c.node(f.nodes[0].addr).path.Load() != direct {
			t.Error("the client left a sound path")
		}
		f.with(func() { f.nodes[0].cut = true })
		if took := insist(t, c, "first"); took > 3*time.Second {
			t.Errorf("served after %v", took)
		}
		// The fake nodes must finish their late replies before the test ends.
		f.with(func() {
			for _, n := range f.nodes {
				n.distance = 0
			}
		})
		time.Sleep(time.Second)
	})
}

// dialsDuring returns how many connections a client opens while it keeps writing for some time.
func (f *fakeCluster) dialsDuring(c *Client, span time.Duration) (dials int) {
	f.with(func() { f.dials = 0 })
	ctx, cancel := context.WithTimeout(f.t.Context(), span)
	defer cancel()
	var callers sync.WaitGroup
	for i := 0; wait.For(ctx, 20*ms); i++ {
		callers.Go(func() { hold(ctx, c, fmt.Sprint("key", i)) })
		callers.Go(func() { c.Get(ctx, "warm") })
	}
	callers.Wait()
	f.with(func() { dials = f.dials })
	return dials
}

// warmClient has all the connections that it keeps to the leader, and one for questions to each node.
func (f *fakeCluster) warmClient() *Client {
	c := f.dial(Options{})
	hold(f.t.Context(), c, "warm")
	c.Get(f.t.Context(), "warm")
	for _, n := range f.nodes {
		c.poller.ping(c.node(n.addr))
	}
	time.Sleep(time.Second)
	return c
}

func TestSilenceCostsFewDials(t *testing.T) {
	for _, story := range []struct {
		name    string
		trouble func(f *fakeCluster)
		span    time.Duration
		most    int
	}{
		{"a pause", func(f *fakeCluster) { f.nodes[0].freeze(); time.AfterFunc(150*ms, f.nodes[0].wake) }, time.Second, 0},
		{"a slow path", func(f *fakeCluster) { f.with(func() { f.nodes[0].lag = 100 * ms }) }, 150 * ms, 0},
		{"every node is frozen", func(f *fakeCluster) {
			for _, n := range f.nodes {
				n.freeze()
			}
		}, 2 * time.Second, 0},
		{"the leader is frozen, and not replaced", func(f *fakeCluster) { f.nodes[0].freeze() }, 3 * time.Second, 4},
		{"every login is refused", func(f *fakeCluster) {
			for _, n := range f.nodes {
				n.kill()
				n.on("TUTTI.CLOCK", func() string { return "-LOADING not yet" })
				n.restart()
			}
		}, 10 * time.Second, 3 * 30},
	} {
		t.Run(story.name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				c := f.warmClient()
				story.trouble(f)
				if dials := f.dialsDuring(c, story.span); dials > story.most {
					t.Errorf("%d dials, where %d are allowed", dials, story.most)
				}
			})
		})
	}
}

func TestATunnelsRefusalIsNotTakenForTheReplyToACall(t *testing.T) {
	for _, refusal := range []string{"-ERR a tunnel can lead only to another member", "-WRONGPASS invalid password", "-NOPERM no"} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, leader := f.warmClient(), f.nodes[0]
			f.with(func() { leader.cut = true })
			insist(t, c, "first")
			middle := f.nodes[1]
			if c.node(leader.addr).path.Load().via.addr != middle.addr {
				middle = f.nodes[2]
			}
			middle.kill()
			f.with(func() { middle.tunnelRefusal = refusal })
			middle.restart()
			time.Sleep(time.Second)
			if took := insist(t, c, "second"); took > 350*ms {
				t.Errorf("after %s, another tunnel took %v", refusal, took)
			}

			f.with(func() { f.nodes[1].tunnelRefusal, f.nodes[2].tunnelRefusal = refusal, refusal })
			leader.kill()
			_, err := c.Get(t.Context(), "first")
			if _, isReply := errors.AsType[ServerError](err); err == nil || isReply {
				t.Errorf("with no tunnel left, a read gave %v", err)
			}
		})
	}
}

func TestAWriteIsAwaitedInATunnelThatTheClientHasLeft(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, leader := f.warmClient(), f.nodes[0]
		f.with(func() { leader.cut = true })
		insist(t, c, "first")
		n := c.node(leader.addr)
		leader.on("CAS.SET", func() string { time.Sleep(300 * ms); return ":7" })
		time.AfterFunc(190*ms, func() {
			f.with(func() { leader.cut = false })
			c.switchPath(n, n.path.Load(), new(path))
		})
		expect(t, hold(t.Context(), c, "slow"))
	})
}

func TestACallForOneNodeGoesRoundACut(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		f.with(func() { f.nodes[0].cut = true })
		ctx, cancel := context.WithTimeout(t.Context(), 500*ms)
		defer cancel()
		_, err := c.DoAt(ctx, f.nodes[0].addr, "TUTTI.CLOCK")
		expect(t, err)
	})
}

// After a break in the client's own network, TCP's timers bring its paths back one by one.
func TestTheEndOfABlackoutSpendsNoTunnels(t *testing.T) {
	for _, leaderReturns := range []bool{true, false} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.warmClient()
			cut := func(cut bool, nodes ...*fakeNode) {
				f.with(func() {
					for _, n := range nodes {
						n.cut = cut
					}
				})
			}
			cut(true, f.nodes...)
			time.AfterFunc(1500*ms, func() { cut(false, f.nodes[1:]...) })
			time.AfterFunc(1800*ms, func() { cut(!leaderReturns, f.nodes[0]) })
			began := time.Now()
			_, err := c.Get(t.Context(), "warm")
			expect(t, err)
			if took := time.Since(began); took > 2200*ms {
				t.Errorf("served after %v", took)
			}
			if dialled := f.count("TUTTI.TUNNEL", 1, 2); leaderReturns && dialled > 0 {
				t.Errorf("%d tunnels were dialled to a node that was about to answer", dialled)
			}
		})
	}
}

func TestTheEndOfASocketIsNotAnAnswer(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		killed := c.now()
		f.nodes[1].kill()
		time.Sleep(time.Second)
		if c.node(f.nodes[1].addr).path.Load().heardSince(killed) {
			t.Error("a dead node counts as one that answers, and would be asked for a tunnel")
		}
	})
}

// A firewall may keep the connections that it knows, and drop new ones. Scripts need connections of their own.
func TestScriptsGoRoundANodeThatTakesNoNewConnections(t *testing.T) {
	for _, onlySlow := range []bool{false, true} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, leader := f.warmClient(), f.nodes[0]
			f.with(func() {
				leader.refusing = !onlySlow
				leader.script = func(args []string) string {
					if args[0] == "TUTTI.HELLO" && onlySlow {
						time.Sleep(time.Second)
					}
					return map[string]string{"ECHO": ":1"}[args[0]]
				}
			})
			var others sync.WaitGroup
			defer others.Wait()
			others.Go(func() { offer(c, 1, 0, 2*time.Second) })
			began := time.Now()
			done := make(chan error)
			call := &Call{Done: func(call *Call) { done <- call.Err }}
			call.Relay(Relay{Commands: echoes(":1"), Costly: true})
			c.Start(call)
			expect(t, <-done)
			if took := time.Since(began); !onlySlow && took > 350*ms {
				t.Errorf("served after %v", took)
			}
			if dialled := f.count("TUTTI.TUNNEL", 1, 2); onlySlow && dialled > 0 {
				t.Errorf("%d tunnels were dialled to a node that is only slow over logins", dialled)
			}
		})
	}
}
