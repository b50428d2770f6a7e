package client

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"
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
		"slow":   func(n *fakeNode) { n.lag = 100 * ms },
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
					if f.tunnels() > 0 || len(c.allConns()) > 3*int(lanes) {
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
		"pause":     func(n *fakeNode) { n.freeze(); time.AfterFunc(150*ms, n.wake) },
		"restart":   func(n *fakeNode) { n.kill(); time.AfterFunc(130*ms, n.restart) },
		"slow disk": func(n *fakeNode) { n.on("CAS.SET", func() string { time.Sleep(150 * ms); return "" }) },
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
			for i := range 2 * leastWriteLimit {
				earlier.Go(func() { hold(t.Context(), c, fmt.Sprint("earlier", i)) })
			}
			time.Sleep(60 * ms)
			cn := c.conn(c.node(old.addr), laneWrite)
			cn.mu.Lock()
			cn.limit.slow = true
			cn.mu.Unlock()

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
