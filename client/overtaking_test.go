package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/mux"
)

// delays has a node answer in any order, and take so long over the commands on one key.
func (n *fakeNode) delays(key string, d time.Duration) {
	n.cluster.with(func() {
		n.overtakes = true
		n.script = func(args []string) string {
			if slices.Contains(args, key) {
				time.Sleep(d)
			}
			return ""
		}
	})
}

func TestReadsThatWaitAtTheirNodeHoldUpNoOther(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		f.nodes[0].delays("slow", 900*ms)
		for range 10 {
			go c.Get(t.Context(), "slow")
		}
		for time.Sleep(40 * ms); f.count("CAS.GET", 0) < 18; time.Sleep(100 * ms) {
			began := time.Now()
			if _, err := c.Get(t.Context(), "quick"); err != nil || time.Since(began) > 0 {
				t.Fatalf("a read took %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestAReadThatIsOvertakenFindsItsNewLeader(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		f.nodes[0].delays("a", 2*time.Second)
		f.elect(1, 2, 1, 2)
		began := time.Now()
		if _, err := c.Get(t.Context(), "a"); err != nil || time.Since(began) > 150*ms {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

// Each write that such a leader starts ends as unknown.
func TestRefusalsDoNotHideThatALeaderNoLongerCommits(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		expect(t, hold(t.Context(), c, "taken"))
		f.nodes[0].delays("free", time.Second)
		before := f.count("CAS.SET", 0)
		for range 60 {
			go hold(t.Context(), c, "free")
			go hold(t.Context(), c, "taken")
			time.Sleep(5 * ms)
		}
		if sent := f.count("CAS.SET", 0) - before; sent > 2*12 {
			t.Errorf("in 300 ms without a commit, %d writes were sent", sent)
		}
	})
}

func TestAWriteThatMeetsAMarkWaitsAtItsLeaderUnlessItsDeadlineIsNear(t *testing.T) {
	for timeout, waits := range map[time.Duration]bool{time.Second: true, 300 * ms: false} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, n := f.warmClient(), f.nodes[0]
			var copies []mux.Request
			n.on("CAS.SET", func() string {
				f.with(func() { copies = append(copies, n.frames[len(n.frames)-1]) })
				return "-TRYAGAIN undecided: a request across slots has one of the keys"
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if err := hold(ctx, c, "a"); !errors.Is(err, ErrNotApplied) {
				t.Errorf("the write gave %v", err)
			}
			first, second, last := copies[0], copies[1], copies[len(copies)-1]
			if first.Place != 0 || second.Place == 0 || last.Place != second.Place || (second.Flags == mux.Waits) != waits || first.Flags|last.Flags != 0 {
				t.Errorf("with %v, its copies were %+v, %+v and at last %+v", timeout, first.Terms, second, last)
			}
		})
	}
}

func TestAChainIsSentAgainOnlyIfNoWriteHasStarted(t *testing.T) {
	for second, copies := range map[string]int{"-TRYAGAIN an earlier one": 2, "-TIMEOUT who knows": 1} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, n := f.warmClient(), f.nodes[0]
			n.cluster.with(func() {
				n.script = func(args []string) string {
					if args[0] == "ECHO" && f.count("ECHO", 0) > 2 {
						return ":1"
					}
					return map[string]string{"ECHO": args[len(args)-1]}[args[0]]
				}
			})
			_, err := relay(c, Relay{Commands: echoes("-TRYAGAIN busy", second), Writes: 2})
			if expect(t, err); f.count("ECHO", 0) != 2*copies {
				t.Errorf("after %q, %d commands were sent", second, f.count("ECHO", 0))
			}
		})
	}
}
