package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const ours, theirs = "00000000000000a1", "00000000000000b2"

// handOver gives some addresses to another cluster, in which the first of them leads in a high epoch.
func (f *fakeCluster) handOver(nodes ...int) {
	for _, i := range nodes {
		f.nodes[i].kill()
		f.with(func() { f.nodes[i].who = theirs })
		f.nodes[i].restart()
	}
	f.elect(nodes[0], 9, nodes...)
}

func (f *fakeCluster) dialAt(addr string) (*Client, error) {
	c, err := Dial(f.t.Context(), Options{Addrs: strings.Split(addr, ","), Dial: f.connect})
	if err == nil {
		f.t.Cleanup(func() { c.Close() })
	}
	return c, err
}

// Node 0 leads at first. Then some addresses pass to another cluster, and the rest fall silent.
func TestAClientNeverMovesToAnotherCluster(t *testing.T) {
	for name, test := range map[string]struct{ taken, frozen []int }{
		"at its leader's address":  {[]int{0}, []int{1, 2}},
		"at another":               {[]int{2}, []int{0, 1}},
		"at most of its addresses": {[]int{2, 1}, []int{0}},
		"at all of them":           {[]int{2, 1, 0}, nil},
	} {
		for _, addr := range []string{ours + "@n2", ours + "@n0,n1,n2", "localhost"} {
			t.Run(name, func(t *testing.T) {
				inCluster(t, func(t *testing.T, f *fakeCluster) {
					if addr == "localhost" {
						f.nodes[2].addr = "localhost:7379"
					}
					c, err := f.dialAt(addr)
					if err != nil {
						t.Fatal(err)
					}
					f.handOver(test.taken...)
					for _, i := range test.frozen {
						f.nodes[i].freeze()
					}
					for range 5 {
						if _, err = c.Get(t.Context(), "seat"); err == nil || f.count("CAS.GET", test.taken...) > 0 {
							t.Fatalf("given %s, it has asked the other cluster, and the read gave %v", addr, err)
						}
					}
				})
			})
		}
	}
}

func TestDialFindsItsClusterAmongOthers(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(1, 2)
		f.with(func() { f.nodes[0].distance = 20 * time.Millisecond })
		for i, reply := range []string{"+OK", "-WRONGPASS no", "-WRONGPASS no"} {
			f.nodes[i].on("AUTH", func() string { return reply })
		}
		for range 20 {
			first := f.dial(Options{Password: "right"})
			second := f.dial(Options{Password: "right", SameCluster: first})
			if first.Leader("seat") != f.nodes[0].addr || second.Leader("seat") != f.nodes[0].addr {
				t.Fatal("Dial chose the other cluster")
			}
		}
	})
}

func TestDialSaysWhyItHasNoCluster(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.handOver(1, 2)
		f.nodes[0].kill()
		for addr, want := range map[string]string{
			"192.0.2.1":        "needs the cluster's name",
			ours + "@n1,n2":    "wrong cluster",
			ours + "@n0,n1,n2": "wrong cluster",
		} {
			for range 10 {
				if _, err := f.dialAt(addr); err == nil || !strings.Contains(err.Error(), want) {
					t.Fatalf("given %s, Dial gave %v", addr, err)
				}
			}
		}
	})
}

func TestClientsOfOneProxyKeepToTheNameThatTheFirstHasLearned(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.nodes[2].addr = "localhost:7379"
		first, err := f.dialAt("localhost")
		if err != nil {
			t.Fatal(err)
		}
		f.handOver(2)
		for range 20 {
			c, err := Dial(t.Context(), Options{SameCluster: first, Dial: f.connect})
			if err != nil {
				t.Fatal(err)
			}
			if c.Close(); c.Leader("seat") != f.nodes[0].addr {
				t.Fatalf("a second client takes %s for the leader", c.Leader("seat"))
			}
		}
	})
}

func TestEveryMemberIsLookedUpBeforeItIsNeeded(t *testing.T) {
	h, err := newHome(t.Context(), Options{Addrs: []string{"127.0.0.1"}})
	if err != nil {
		t.Fatal(err)
	}
	var expected []string
	h.expect = func(addr string) { expected = append(expected, addr) }
	h.noteMembers([]*node{{addr: "n1:7379"}, {addr: "n2:7379"}})
	if !slices.Equal(expected, []string{"n1:7379", "n2:7379"}) {
		t.Errorf("looked up %v", expected)
	}
}

// These are the replies of a node of 0.4.0, and of nodes that this client cannot use for other reasons.
func TestDialGivesUpAtOnceOnANodeOfAnotherRelease(t *testing.T) {
	for reply, want := range map[string]string{
		"-ERR unknown command 'TUTTI.HELLO'":                            "wrong release: the node is from before 0.5.0",
		"-CLUSTERDOWN wrong release: this node speaks protocols 2 to 3": "wrong release: this node speaks",
		"-CLUSTERDOWN no name: the address needs the cluster's name":    "needs the cluster's name",
	} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			for _, n := range f.nodes {
				n.on("TUTTI.HELLO", func() string { return reply })
			}
			began := time.Now()
			_, err := f.dialAt(ours + "@n0,n1,n2")
			if err == nil || !strings.Contains(err.Error(), want) || time.Since(began) > 2*pollTimeout {
				t.Errorf("after %v, Dial gave %v", time.Since(began), err)
			}
			if f.count("TUTTI.MAP", 0, 1, 2) > 0 {
				t.Error("it has gone on behind the refusal")
			}
		})
	}
}

func TestAnIdleClientFollowsItsClusterToOtherMachines(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		for i, n := range f.nodes {
			n.kill()
			f.with(func() { n.addr = fmt.Sprintf("new%d:7379", i) })
			n.restart()
			f.elect(i, uint32(2+i), 0, 1, 2)
			time.Sleep(10 * refreshEvery)
		}
		if _, err := c.Get(t.Context(), "seat"); err != nil {
			t.Error(err)
		}
	})
}
