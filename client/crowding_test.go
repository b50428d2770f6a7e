package client

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each basket is turned down again and again, as when the cluster is too slow for any to end. Without the nodes' word, the
// client takes that for an outage, and starts all that it has.
func TestCrowdedNodesGetFewBasketsThoughNoneEnds(t *testing.T) {
	const baskets = 2000
	for _, crowded := range []bool{false, true} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Options{Timeout: 10 * time.Second})
			f.with(func() {
				for _, n := range f.nodes {
					n.crowded, n.script = crowded, func(args []string) string {
						return map[bool]string{true: "-TRYAGAIN the node is overloaded"}[args[0] == "tutti.open"]
					}
				}
			})
			var callers sync.WaitGroup
			var refused atomic.Int32
			for range baskets {
				callers.Go(func() {
					done := make(chan struct{}, 1)
					call := Call{Done: func(*Call) { done <- struct{}{} }}
					call.Do("MSET", "a", "1", "b", "2")
					if c.Start(&call); errors.Is(func() error { <-done; return call.Err }(), ErrNotApplied) {
						refused.Add(1)
					}
					call.Get("a")
					c.Start(&call)
					if <-done; call.Err != nil {
						t.Errorf("the call cannot be used again: %v", call.Err)
					}
				})
			}
			time.Sleep(3 * time.Second)
			c.conductors.mu.Lock()
			// That has some that have just been called off, beside twice the least window.
			if underWay := len(c.conductors.all); crowded != (underWay < firstWindow) {
				t.Errorf("%d are under way; the nodes are crowded: %v", underWay, crowded)
			}
			c.conductors.mu.Unlock()
			if callers.Wait(); refused.Load() != baskets {
				t.Errorf("%d of %d are known not to have applied", refused.Load(), baskets)
			}
		})
	}
}

func TestOnlyAWindowThatIsInUseAndSlowGivesWay(t *testing.T) {
	for _, c := range []struct {
		inside  int
		crowded float64
		want    int
	}{{firstWindow, 1, firstWindow * 3 / 4}, {firstWindow, 0.5, firstWindow * 7 / 8}, {firstWindow, 0.2, firstWindow}, {firstWindow / 4, 1, firstWindow}} {
		w := newWindow(new(Options{}.withDefaults()))
		w.inside = c.inside
		if w.giveWay(time.Second, c.crowded); w.size != c.want || w.isCrowded(time.Second) != (c.want < firstWindow) {
			t.Errorf("%+v: the size is %d", c, w.size)
		}
		w.size, w.began, w.mean = firstWindow, time.Second, 20*ms
		if w.giveWay(time.Second+20*ms, c.crowded); w.size != firstWindow {
			t.Errorf("%+v: the size is %d, although baskets are quick", c, w.size)
		}
	}
}
