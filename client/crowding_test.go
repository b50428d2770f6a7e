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

func TestAWindowGivesWayByItsUseAndItsBasketsAge(t *testing.T) {
	const modest = firstWindow / 4
	for name, c := range map[string]struct {
		inside        int
		crowded       float64
		age, distance time.Duration
		want          int
		isCrowded     bool
	}{
		"full":                        {firstWindow, 1, 100 * ms, 0, firstWindow * 3 / 4, true},
		"full, and half are crowded":  {firstWindow, 0.5, 100 * ms, 0, firstWindow * 7 / 8, true},
		"full, and a few are crowded": {firstWindow, 0.2, 100 * ms, 0, firstWindow, true},
		"old, but not crowded":        {firstWindow, 0.05, time.Second, 0, firstWindow, false},
		"modest":                      {modest, 1, 100 * ms, 0, firstWindow, true},
		"modest, and old":             {modest, 1, 200 * ms, 0, modest * 3 / 4, true},
		"modest, and distant":         {modest, 1, 200 * ms, 150 * ms, firstWindow, true},
		"distant, and stale":          {modest, 1, 600 * ms, 300 * ms, modest * 3 / 4, true},
		"very distant":                {modest, 1, 500 * ms, 390 * ms, firstWindow, true},
		"behind a rival":              {firstWindow, 1, 0, 0, firstWindow, true},
		"one of a great many":         {1, 1, 200 * ms, 0, leastCrowdedWindow, true},
	} {
		w := newWindow(new(Options{}.withDefaults()))
		w.inside, w.distance = c.inside, c.distance
		period := &crowding{share: c.crowded}
		for range 3 { // Only the first counts.
			w.giveWay(time.Second, period, c.age)
		}
		if w.size != c.want || w.isCrowded(time.Second) != c.isCrowded {
			t.Errorf("%s: the size is %d, and not %d; crowded: %t", name, w.size, c.want, w.isCrowded(time.Second))
		}
	}
}

// Baskets come too slowly to fill the first window, and none ends. Were the client to go on starting them, so would a hundred like it.
func TestAModestClientStartsFewBasketsWhileNoneEnds(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: 10 * time.Second})
		f.with(func() {
			for _, n := range f.nodes {
				n.crowded, n.script = true, func(args []string) string {
					return map[bool]string{true: "-TRYAGAIN the node is overloaded"}[args[0] == "tutti.open"]
				}
			}
		})
		var callers sync.WaitGroup
		defer callers.Wait()
		for range 300 {
			callers.Go(func() { c.Do(t.Context(), "MSET", "a", "1", "b", "2") })
			time.Sleep(10 * ms)
		}
		c.conductors.mu.Lock()
		defer c.conductors.mu.Unlock()
		if underWay := len(c.conductors.all); underWay > leastWindow {
			t.Errorf("%d are under way", underWay)
		}
	})
}

func TestAWindowThatHasGivenWayStaysSmallThroughAPause(t *testing.T) {
	w := newWindow(new(Options{}.withDefaults()))
	w.giveWay(time.Second, &crowding{share: 1}, staleAfter)
	for _, c := range []struct {
		pause time.Duration
		want  int
	}{{crowdedFor / 2, leastCrowdedWindow}, {crowdedFor, firstWindow}} {
		if w.refuses(time.Second+c.pause, 0, time.Second, false); w.size != c.want {
			t.Errorf("after %v the size is %d, and not %d", c.pause, w.size, c.want)
		}
	}
}

// A machine that stalls now and then marks its replies, however little it is sent.
func TestQuickBasketsShrinkNoWindow(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.with(func() {
			for _, n := range f.nodes {
				n.crowded, n.script = true, func(args []string) string {
					return map[bool]string{true: "-ERR refused"}[args[0] == "tutti.open"]
				}
			}
		})
		for range 50 {
			var callers sync.WaitGroup
			for range firstWindow {
				callers.Go(func() { c.Do(t.Context(), "MSET", "a", "1", "b", "2") })
			}
			callers.Wait()
			time.Sleep(10 * ms)
		}
		q := &c.conductors.queue
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.crowding.share < 0.5 || q.window.size < firstWindow || q.window.isCrowded(c.now()) {
			t.Errorf("%.2f of the replies were crowded, and the size is %d", q.crowding.share, q.window.size)
		}
	})
}

func TestAWindowLooksForItsSizeAfreshAfterACrowd(t *testing.T) {
	w := newWindow(new(Options{}.withDefaults()))
	w.giveWay(time.Second, &crowding{share: 1}, staleAfter)
	if w.regrow(time.Second + crowdedFor); w.size != leastCrowdedWindow {
		t.Errorf("a short lull has made the size %d", w.size)
	}
	if w.regrow(time.Second + 2*crowdedFor); w.size != leastWindow || w.pressure != (pressure{}) {
		t.Errorf("the size is %d, with %+v", w.size, w.pressure)
	}
}
