package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// settled fails unless a node's clock has passed the deadline of every write that it was sent.
func settled(t *testing.T, n *fakeNode) {
	t.Helper()
	n.cluster.with(func() {
		if left := n.startBy - n.clock(); left >= 0 {
			t.Errorf("an outcome was reported while the write could start for another %v", time.Duration(left))
		}
	})
}

func TestFrozenLeader(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, ctx, old := f.dial(Options{}), t.Context(), f.nodes[0]
		expect(t, hold(ctx, c, "warm"))
		c.Get(ctx, "warm")
		old.freeze()
		frozen := time.Now()
		f.elect(1, 1, 1, 2) // expected to win, but the epoch shows that it has not yet
		time.AfterFunc(500*ms, func() { f.elect(1, 2, 1, 2) })

		var stuck, read error
		later := make([]error, 1000)
		var callers sync.WaitGroup
		callers.Go(func() { stuck = hold(ctx, c, "stuck") })
		callers.Go(func() { _, read = c.Get(ctx, "warm") })
		time.Sleep(60 * ms)
		for i := range later {
			callers.Go(func() { later[i] = hold(ctx, c, fmt.Sprint(i)) })
		}
		time.Sleep(430 * ms)
		if n := f.count("CAS.SET", 1, 2) + f.count("CAS.GET", 1, 2); n > 0 {
			t.Fatalf("%d calls went to a node that had not won", n)
		}
		callers.Wait()
		if took := time.Since(frozen); took > 530*ms {
			t.Errorf("the calls took %v, though a leader was elected after 500ms", took)
		}
		expect(t, stuck, ErrUnknown)
		for _, err := range append(later, read) {
			expect(t, err)
		}

		old.wake() // still believes that it leads
		time.Sleep(time.Second)
		if item, err := c.Get(ctx, "stuck"); err != nil || item.Version != 0 {
			t.Errorf("a write applied after it was reported unknown: %v, %v", item, err)
		}
		if polls := f.count("TUTTI.MAP", 0, 1, 2); polls > 60 || c.Leader("stuck") != f.nodes[1].addr {
			t.Errorf("%d polls, and the leader is taken to be %s", polls, c.Leader("stuck"))
		}
	})
}

// A write can wait behind others in the socket of a node that has handed its ensemble over.
func TestAWriteWaitsForAFormerLeaderThatStillTalks(t *testing.T) {
	for _, story := range []struct {
		name                  string
		talks, answers, limit time.Duration
		want                  []error
	}{
		{"it answers late", time.Minute, 600 * ms, 620 * ms, nil},
		{"it never answers", time.Minute, 30 * time.Second, cutOffAfter + 2*tick, []error{ErrUnknown}},
		{"it falls silent", 300 * ms, 30 * time.Second, 500*ms + 2*tick, []error{ErrUnknown}},
	} {
		t.Run(story.name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				c, old := f.dial(Options{}), f.nodes[0]
				expect(t, hold(t.Context(), c, "warm"))
				old.on("CAS.SET", func() string { time.Sleep(story.answers); return ":7" })
				began := time.Now()
				time.AfterFunc(ms, func() { f.elect(1, 2, 0, 1, 2) })
				go func() { // This stands for the reads of the ensembles that it still leads.
					for ; time.Since(began) < story.talks && t.Context().Err() == nil; time.Sleep(20 * ms) {
						go c.DoAt(t.Context(), old.addr, "TUTTI.MAP")
					}
					old.on("TUTTI.CLOCK", func() string { time.Sleep(story.answers); return "" })
				}()
				expect(t, hold(t.Context(), c, "a"), story.want...)
				if took := time.Since(began); took > story.limit || c.Leader("a") != f.nodes[1].addr {
					t.Errorf("the write took %v, and the leader is taken to be %s", took, c.Leader("a"))
				}
				if n := f.count("CAS.SET", 0, 1, 2); n != 2 {
					t.Errorf("two writes were sent %d times", n)
				}
			})
		})
	}
}

func TestOlderMapIsIgnored(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.elect(1, 2, 0, 1, 2)
		c := f.dial(Options{})
		f.elect(0, 1, 0, 2)
		f.nodes[1].on("CAS.GET", func() string { time.Sleep(time.Second); return "" })
		_, err := c.Get(t.Context(), "a")
		expect(t, err)
		if f.count("TUTTI.MAP", 0) == 0 || f.count("CAS.GET", 0) > 0 {
			t.Fatal("the client did not see the older map, or followed it")
		}
	})
}

func TestUnknownIsFinal(t *testing.T) {
	faults := map[string]func(f *fakeCluster){
		"deadline": func(f *fakeCluster) { f.nodes[0].freeze() },
		"new leader at once": func(f *fakeCluster) {
			f.nodes[0].freeze()
			f.elect(1, 2, 1, 2)
		},
		"broken connection": func(f *fakeCluster) { f.nodes[0].on("CAS.SET", func() string { return hangUp }) },
		"garbage":           func(f *fakeCluster) { f.nodes[0].on("CAS.SET", func() string { return "?" }) },
	}
	for name, fault := range faults {
		for _, limit := range []time.Duration{20 * ms, time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " ", limit), func(t *testing.T) {
				inCluster(t, func(t *testing.T, f *fakeCluster) {
					f.nodes[0].rate = 0.901
					// With a shorter window, the old reading below would keep the write from being sent at all.
					c := f.dial(Options{StartWithin: 250 * ms})
					expect(t, hold(t.Context(), c, "warm"))
					f.with(func() { f.nodes[0].startBy = 0 })
					time.Sleep(min(limit, 2*time.Second)) // the reading of the clock grows old
					fault(f)
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					expect(t, hold(ctx, c, "a"), ErrUnknown)
					settled(t, f.nodes[0])
					if time.Sleep(time.Second); f.count("CAS.SET", 0, 1, 2) > 2 {
						t.Error("a write that may have applied was sent again")
					}
				})
			})
		}
	}
}

// At the default window, a write goes out with a reading of the node's clock that is up to 1.8 s old.
// With an older one it waits for a fresh reading, which a frozen node never gives.
func TestOutcomesAreFinalAtTheDefaultWindow(t *testing.T) {
	for age, want := range map[time.Duration]error{1750 * ms: ErrUnknown, 2 * time.Second: ErrNotApplied} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			f.nodes[0].rate = 0.901
			c := f.dial(Options{})
			expect(t, hold(t.Context(), c, "warm"))
			time.Sleep(age)
			f.nodes[0].freeze()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			expect(t, hold(ctx, c, "a"), want)
			settled(t, f.nodes[0])
			f.nodes[0].wake()
			time.Sleep(time.Second)
			item, err := c.Get(t.Context(), "a")
			if err != nil || item.Version != 0 {
				t.Errorf("with a reading %v old, the write applied after it had ended: %v, %v", age, item, err)
			}
		})
	}
}

func TestRepliesThatEndAWrite(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.SET", func() string { return "-TIMEOUT no majority in time" })
		expect(t, hold(t.Context(), c, "a"), ErrUnknown)
		if n := f.count("CAS.SET", 0); n != 1 {
			t.Fatalf("sent %d times", n)
		}
		f.nodes[0].on("CAS.SET", func() string { return "-CLUSTERDOWN no quorum" })
		expect(t, hold(t.Context(), c, "a"), ErrNotApplied, context.DeadlineExceeded, ServerError("CLUSTERDOWN no quorum"))
		if n := f.count("CAS.SET", 0); n < 10 || n > 120 {
			t.Fatalf("sent %d times in 5 s", n)
		}
	})
}

func TestACrowdBacksOffButFollowsANewLeaderAtOnce(t *testing.T) {
	const calls = 2000
	for refusal, most := range map[string]int{"-CLUSTERDOWN no quorum": 6, "-TRYAGAIN overloaded": 10} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Options{})
			f.nodes[0].on("CAS.SET", func() string { return refusal })
			var callers sync.WaitGroup
			for i := range calls {
				callers.Go(func() { expect(t, hold(t.Context(), c, fmt.Sprint(i))) })
			}
			time.Sleep(3 * time.Second)
			f.elect(1, 2, 1, 2)
			elected := time.Now()
			callers.Wait()
			sent, took := f.count("CAS.SET", 0), time.Since(elected)
			if t.Logf("%s: %d sent, and done %v after the election", refusal, sent, took); sent > most*calls || took > 100*ms {
				t.Fail()
			}
		})
	}
}

func TestAWriteToAnEnsembleThatIsDownIsKnownNotToHaveApplied(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: time.Second})
		f.nodes[0].on("CAS.SET", func() string {
			time.Sleep(30 * ms)
			return "-CLUSTERDOWN no quorum"
		})
		for range 50 {
			expect(t, hold(t.Context(), c, "seat"), ErrNotApplied)
		}
	})
}

func TestChangesThatFailNoCall(t *testing.T) {
	changes := map[string]func(f *fakeCluster){
		"handover":             func(f *fakeCluster) { f.elect(2, 2, 0, 1, 2) },
		"same epoch elsewhere": func(f *fakeCluster) { f.elect(2, 1, 0, 1, 2) },
		"nodes disagree": func(f *fakeCluster) {
			f.elect(1, 1, 0)
			time.AfterFunc(300*ms, func() { f.elect(1, 2, 0, 1, 2) })
		},
		"election": func(f *fakeCluster) {
			f.nodes[0].on("CAS.SET", func() string { return "-TRYAGAIN electing" })
			time.AfterFunc(time.Second, func() { f.elect(1, 2, 1, 2) })
		},
		"restart with another clock": func(f *fakeCluster) {
			f.nodes[0].kill()
			time.AfterFunc(time.Second, f.nodes[0].restart)
		},
		"crash": func(f *fakeCluster) {
			f.nodes[0].kill()
			time.AfterFunc(time.Second, func() { f.elect(1, 2, 1, 2) })
		},
		"first map named a dead node": func(f *fakeCluster) {
			f.nodes[0].kill()
			f.elect(1, 1, 1, 2)
		},
		"goodbye": func(f *fakeCluster) {
			f.nodes[0].on("CAS.SET", func() string { return "-GOODBYE shutting down" })
			time.AfterFunc(100*ms, func() { f.elect(1, 2, 1, 2) })
		},
		"slow way in": func(f *fakeCluster) {
			f.nodes[0].on("CAS.SET", func() string { time.Sleep(400 * ms); return "" })
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial(Options{})
				expect(t, hold(t.Context(), c, "warm"))
				change(f)
				time.Sleep(ms)
				expect(t, hold(t.Context(), c, "a"))
				time.Sleep(2 * tick)
				f.with(func() {
					if want := f.nodes[f.nodes[1].leader].addr; c.Leader("a") != want {
						t.Errorf("the client routes to %s, not %s", c.Leader("a"), want)
					}
				})
				if n := f.count("CAS.SET", 0, 1, 2); n > 100 {
					t.Errorf("sent %d times", n)
				}
			})
		})
	}
}

// The other nodes' maps do not change again, so the client must ask for ones that it has seen.
func TestLeavesACutOffNodeThatClaimedToLead(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.elect(1, 2, 1, 2)
		c := f.dial(Options{})
		cutOff := f.nodes[0]
		cutOff.on("CAS.GET", func() string { return "-CLUSTERDOWN too few peers" })
		// Every map is seen, and last of all the old leader's, while the route is in doubt.
		for _, i := range []int{1, 2, 0} {
			n := c.node(f.nodes[i].addr)
			c.poller.mu.Lock()
			c.poller.doubted[0] = true
			question := c.poller.askMap(n, true)
			c.poller.mu.Unlock()
			c.Start(question)
			time.Sleep(time.Second)
		}
		if leader := c.Leader("seat"); leader != cutOff.addr {
			t.Fatalf("the route is to %s", leader)
		}
		if _, err := c.Get(t.Context(), "seat"); err != nil {
			t.Error(err)
		}
	})
}

func TestARefusedWriteIsNotSentFromAQueueAtTheLastMoment(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		deadline := time.Now().Add(time.Second)
		retried := false
		f.with(func() {
			f.nodes[0].script = func(args []string) string {
				if args[0] == "CAS.SET" {
					time.Sleep(30 * ms)
					return "-CLUSTERDOWN no majority"
				}
				if args[0] != "INCR" {
					return ""
				}
				var again bool
				if f.with(func() { again, retried = retried, true }); !again {
					return "-TRYAGAIN electing"
				}
				// The hold's retry is queued behind this one, until just before its deadline.
				time.Sleep(time.Until(deadline) - 15*ms)
				return ":1"
			}
		})
		go c.Do(t.Context(), "INCR", "other")
		time.Sleep(100 * ms)
		ctx, cancel := context.WithDeadline(t.Context(), deadline)
		defer cancel()
		if err := hold(ctx, c, "seat"); !errors.Is(err, ErrNotApplied) {
			t.Errorf("a write that was only ever refused gave %v", err)
		}
	})
}

// Without the root, survivors' maps can differ for good, and the client's route goes to and fro between them.
func TestARefusedWriteIsNotSentToAnotherSurvivorAtTheLastMoment(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: time.Second})
		for i, n := range f.nodes {
			f.elect(i, 1, i)
			n.on("CAS.SET", func() string {
				time.Sleep(30 * ms)
				return "-CLUSTERDOWN no majority"
			})
		}
		for range 50 {
			if err := hold(t.Context(), c, "seat"); !errors.Is(err, ErrNotApplied) {
				t.Errorf("a write that was only ever refused gave %v", err)
			}
		}
	})
}

// A client that is short of CPU reads a node's clock slowly, and so gives its writes deadlines that are too early.
func TestAWriteThatIsRefusedAtOnceAsLateGetsMoreTime(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, n := f.dial(Options{}), f.nodes[0]
		n.on("TUTTI.CLOCK", func() string {
			return fmt.Sprint(":", n.clock()-int64(300*ms))
		})
		if err := hold(t.Context(), c, "seat"); err != nil {
			t.Error(err)
		}
	})
}

func TestWaitsForANodeThatReadsNothingTakeBoundedMemory(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].freeze() // for good, since a fake node knows nothing of streams
		seen := slices.Repeat([]Item{{Key: strings.Repeat("k", 1000)}}, 100)
		for range 200 {
			c.sleepOn(t.Context(), time.Now(), seen)
		}
		c.waitingRooms.mu.Lock()
		defer c.waitingRooms.mu.Unlock()
		room := c.waitingRooms.rooms[c.routes.Load().of(0).node]
		room.mu.Lock()
		defer room.mu.Unlock()
		if held := len(room.unsent); held == 0 || held > 2*maxUnsent {
			t.Errorf("%d bytes are waiting to be sent", held)
		}
	})
}

func TestTheClockIsReadAlongWithWrites(t *testing.T) {
	for pause, want := range map[time.Duration]string{clockRefresh: "TUTTI.CLOCK CAS.SET ", time.Minute: "TUTTI.CLOCK CAS.SET "} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c, got := f.dial(Options{}), make(chan string, 64)
			expect(t, hold(t.Context(), c, "a"))
			time.Sleep(pause)
			f.with(func() {
				f.nodes[0].script = func(args []string) string {
					got <- args[0] + " "
					return ""
				}
			})
			expect(t, hold(t.Context(), c, "b"))
			if order := <-got + <-got; order != want {
				t.Errorf("after %v the node got %s", pause, order)
			}
		})
	}
}
