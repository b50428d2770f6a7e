package client

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

var (
	ours      = identity{"a1", "a", 5}
	restored  = identity{"a2", "a", 6}
	ancestor  = identity{"a0", "a", 4}
	unrelated = identity{"b1", "b", 0}
)

// handOver gives some addresses to a cluster in which the first of them leads, in the given epoch.
func (f *fakeCluster) handOver(to identity, epoch uint32, nodes ...int) {
	for _, i := range nodes {
		f.nodes[i].kill()
		f.with(func() { f.nodes[i].who = to })
		f.nodes[i].restart()
	}
	f.elect(nodes[0], epoch, nodes...)
}

// dialAt is given only some of the nodes' addresses.
func (f *fakeCluster) dialAt(nodes ...int) (*Client, error) {
	o := Options{Dial: f.connect}
	for _, i := range nodes {
		o.Addrs = append(o.Addrs, f.nodes[i].addr)
	}
	c, err := Dial(f.t.Context(), o)
	if err == nil {
		f.t.Cleanup(func() { c.Close() })
	}
	return c, err
}

// Node 0 leads at first. Then some addresses pass to another cluster, and some nodes fall silent.
func TestAClientMovesOnlyToTheSuccessorOfItsCluster(t *testing.T) {
	for name, test := range map[string]struct {
		given, taken, frozen []int
		by                   identity
		follows              bool
	}{
		"an address that it has learned":       {[]int{1}, []int{2}, []int{0}, unrelated, false},
		"the only address that it was given":   {[]int{2}, []int{2}, []int{0}, unrelated, false},
		"that, while its cluster is all down":  {[]int{2}, []int{2}, []int{0, 1}, unrelated, false},
		"its leader's address":                 {[]int{0}, []int{0}, nil, unrelated, false},
		"a rehearsal beside its cluster":       {[]int{0}, []int{0}, nil, restored, false},
		"a restore that it was not pointed at": {[]int{1}, []int{2}, []int{0, 1}, restored, false},
		"the cluster that its own came from":   {[]int{0, 1, 2}, []int{0, 1, 2}, nil, ancestor, false},
		"a rehearsal at one address of three":  {[]int{0, 1, 2}, []int{2}, []int{0, 1}, restored, false},
		"a restore onto one machine":           {[]int{2}, []int{2}, []int{0, 1}, restored, true},
		"a restore onto all":                   {[]int{1}, []int{2, 1, 0}, nil, restored, true},
		"a new cluster on most machines":       {[]int{1}, []int{2, 1}, []int{0}, unrelated, true},
	} {
		// A lower epoch must not keep the client from a successor, nor a higher one draw it to a stranger.
		for _, epoch := range []uint32{1, 9} {
			t.Run(name, func(t *testing.T) {
				inCluster(t, func(t *testing.T, f *fakeCluster) {
					f.handOver(ours, 5, 0, 1, 2)
					c, err := f.dialAt(test.given...)
					if err != nil {
						t.Fatal(err)
					}
					f.handOver(test.by, epoch, test.taken...)
					for _, i := range test.frozen {
						f.nodes[i].freeze()
					}
					for range 3 {
						_, err = c.Get(t.Context(), "seat")
					}
					if asked := f.count("CAS.GET", test.taken...) > 0; asked != test.follows || (err == nil) != test.follows {
						t.Fatalf("the other cluster was asked: %v, and the last read gave %v", asked, err)
					}
				})
			})
		}
	}
}

func TestAClusterThatRanBesideTheClientsNeverTakesItsPlace(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1, 2)
		c := f.dial(Options{})
		f.handOver(restored, 1, 0)
		c.Get(t.Context(), "seat")
		f.nodes[1].kill()
		f.nodes[2].kill()
		if _, err := c.Get(t.Context(), "seat"); err == nil || !strings.Contains(err.Error(), "belongs to cluster a2") {
			t.Fatalf("a read gave %v", err)
		}
	})
}

// The client has only the address of node 2, and no trouble that would make it look about.
func TestAnIdleClientNoticesWhatBecomesOfItsAddresses(t *testing.T) {
	for name, meanwhile := range map[string]func(f *fakeCluster){
		"a rehearsal runs there": func(f *fakeCluster) { f.handOver(restored, 9, 2) },
		"its node is removed": func(f *fakeCluster) {
			f.nodes[2].kill()
			f.with(func() { f.nodes[2].who = identity{} })
			f.elect(0, 6, 0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				f.handOver(ours, 5, 0, 1, 2)
				c, err := f.dialAt(2)
				if err != nil {
					t.Fatal(err)
				}
				meanwhile(f)
				time.Sleep(12 * time.Second)
				f.nodes[0].freeze()
				f.nodes[1].freeze()
				f.handOver(restored, 9, 2)
				for range 3 {
					if _, err := c.Get(t.Context(), "seat"); err == nil {
						t.Fatal("the rehearsal has answered, during a pause of the client's cluster")
					}
				}
			})
		})
	}
}

func TestARestoreIsFollowedAtAnAddressWhoseNodeWasReplaced(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1, 2)
		c, err := f.dialAt(2)
		if err != nil {
			t.Fatal(err)
		}
		f.nodes[2].kill()
		f.with(func() { f.nodes[2].who = identity{} })
		time.Sleep(12 * time.Second)
		f.with(func() { f.nodes[2].who = ours })
		f.nodes[2].restart()
		time.Sleep(12 * time.Second)
		f.handOver(restored, 9, 2, 1, 0)
		for range 3 {
			_, err = c.Get(t.Context(), "seat")
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// The rehearsal begins on a member's machine just as the rest pause. A real restore would look the same.
func TestKnownW3ARehearsalThatBeginsDuringAnOutageIsFollowed(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1, 2)
		c, err := f.dialAt(2)
		if err != nil {
			t.Fatal(err)
		}
		f.nodes[0].freeze()
		f.nodes[1].freeze()
		f.handOver(restored, 9, 2)
		var failure error
		for range 3 {
			if _, err := c.Get(t.Context(), "seat"); err == nil {
				failure = errors.New("the rehearsal has answered")
			}
		}
		knownbug.Expect(t, "W3", failure)
	})
}

func TestDialGoesByMostOfItsAddresses(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1)
		f.handOver(unrelated, 9, 2)
		f.with(func() { f.nodes[0].distance, f.nodes[1].distance = 20*time.Millisecond, 20*time.Millisecond })
		for range 20 {
			if c, err := f.dialAt(0, 1, 2); err != nil || c.Leader("seat") != f.nodes[0].addr {
				t.Fatalf("Dial chose the other cluster, or gave %v", err)
			}
		}
		if _, err := f.dialAt(1, 2); err == nil || !strings.Contains(err.Error(), "different clusters") {
			t.Fatalf("with one address of each cluster, Dial gave %v", err)
		}
	})
}

func TestAStaleAddressNeverSpeaksForTheOthers(t *testing.T) {
	stale := func(name string, test func(t *testing.T, f *fakeCluster)) {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				f.handOver(ours, 5, 0, 1)
				f.handOver(restored, 9, 2)
				test(t, f)
			})
		})
	}
	stale("before they have started", func(t *testing.T, f *fakeCluster) {
		f.nodes[0].kill()
		f.nodes[1].kill()
		if _, err := f.dialAt(0, 1, 2); err == nil || !strings.Contains(err.Error(), "leave them out") {
			t.Errorf("Dial gave %v", err)
		}
		time.AfterFunc(2*time.Second, func() { f.handOver(ours, 5, 0, 1) })
		if c := f.dial(Options{}); c.Leader("seat") != f.nodes[0].addr {
			t.Fatal("Dial chose the other cluster")
		}
	})
	stale("when it is one of two", func(t *testing.T, f *fakeCluster) {
		f.nodes[0].freeze()
		if _, err := f.dialAt(0, 2); err == nil {
			t.Error("Dial chose the other cluster")
		}
		if _, err := f.dialAt(0, 1); err != nil {
			t.Error(err)
		}
	})
	stale("while they are silent", func(t *testing.T, f *fakeCluster) {
		f.nodes[2].kill()
		c := f.dial(Options{})
		f.nodes[2].restart()
		f.nodes[0].freeze()
		f.nodes[1].freeze()
		if _, err := c.Get(t.Context(), "seat"); err == nil {
			t.Fatal("a rehearsal of a restore has answered")
		}
	})
	stale("when only it knows a password", func(t *testing.T, f *fakeCluster) {
		first, err := f.dialAt(0)
		if err != nil {
			t.Fatal(err)
		}
		first.home.given = []string{f.nodes[2].addr} // as if the name that it was given had come to lead there
		for i, reply := range []string{"-WRONGPASS no", "-WRONGPASS no", "+OK"} {
			f.nodes[i].on("AUTH", func() string { return reply })
		}
		for range 20 {
			if _, err := Dial(t.Context(), Options{Password: "other", SameCluster: first, Dial: f.connect}); err == nil {
				t.Fatal("a login has moved all the clients of a proxy to another cluster")
			}
			if _, err := Dial(t.Context(), Options{Password: "other", Addrs: []string{f.nodes[1].addr, f.nodes[2].addr}, Dial: f.connect}); err == nil {
				t.Fatal("a login has chosen between two clusters")
			}
			time.Sleep(time.Second)
		}
	})
	stale("about a password", func(t *testing.T, f *fakeCluster) {
		for i, reply := range []string{"+OK", "+OK", "-WRONGPASS no"} {
			f.nodes[i].on("AUTH", func() string { return reply })
		}
		for range 20 {
			first := f.dial(Options{Password: "right"})
			f.dial(Options{Password: "right", SameCluster: first})
		}
	})
}

func TestAnEmptyNodeKeepsNoClientFromARestoredCluster(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1, 2)
		c := f.dial(Options{})
		f.handOver(identity{}, 1, 0)
		f.nodes[0].on("TUTTI.CLUSTER", func() string { return "-TRYAGAIN this node is waiting for `tutti init`" })
		f.handOver(restored, 1, 1, 2)
		if _, err := c.Get(t.Context(), "seat"); err != nil {
			t.Error(err)
		}
		if _, err := f.dialAt(0, 1, 2); err != nil {
			t.Error(err)
		}
	})
}

func TestClientsOfOneProxyKeepToOneCluster(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(ours, 5, 0, 1, 2)
		first, err := f.dialAt(2)
		if err != nil {
			t.Fatal(err)
		}
		f.handOver(unrelated, 9, 2)
		for range 20 {
			c, err := Dial(t.Context(), Options{SameCluster: first, Dial: f.connect})
			if err != nil {
				t.Fatal(err)
			}
			if c.Close(); c.Leader("seat") != f.nodes[0].addr || !slices.Contains(c.Addrs(), f.nodes[1].addr) {
				t.Fatalf("a second client takes %s for the leader", c.Leader("seat"))
			}
		}
	})
}

func TestANodeThatCannotNameItsClusterIsNotUsed(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.nodes[0].on("TUTTI.CLUSTER", func() string { return "-ERR unknown command 'TUTTI.CLUSTER'" })
		if _, err := f.dialAt(0); err == nil || !strings.Contains(err.Error(), "upgraded first") {
			t.Fatalf("Dial gave %v", err)
		}
	})
}

// The reason must not depend on which of the three addresses was the last to fail.
func TestDialAlwaysSaysWhyItChoseNoCluster(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(unrelated, 9, 2)
		f.nodes[0].kill()
		f.nodes[1].kill()
		for range 30 {
			if _, err := f.dialAt(0, 1, 2); err == nil || !strings.Contains(err.Error(), "leave them out") {
				t.Fatalf("Dial gave %v", err)
			}
		}
	})
}
