package clients

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/devtest"
)

// stall is two stub nodes behind a gateway, and a library that buys seats there.
type stall struct {
	t         *testing.T
	nodes     []*stubNode
	routes    *meta.Routes
	handovers uint64
	// path is the library's way to the gateway.
	path  *brittlePath
	send  sender
	seats int
}

func newStall(t *testing.T, library buyerLibrary, kind string) *stall {
	s := &stall{t: t, nodes: startStubs(t, 2), path: newBrittlePath(t, "")}
	s.handOver()
	s.replaceGateway()
	s.send = library.start(t, s.path.addr, kind)
	return s
}

// fail gives every request the same outcome.
func (s *stall) fail(outcome kv.Outcome) {
	for _, n := range s.nodes {
		n.with(func() { n.fate = func(int) kv.Outcome { return outcome } })
	}
}

// handOver has the nodes swap their ensembles.
func (s *stall) handOver() {
	s.handovers++
	first := quorum.NodeID(1 + s.handovers%2)
	s.routes = &meta.Routes{State: stateOf(s.nodes, 2), Leaders: []meta.Route{{Node: first, Epoch: s.handovers}, {Node: 3 - first, Epoch: s.handovers}}}
	for _, n := range s.nodes {
		n.with(func() {
			n.routes = s.routes
			n.fate = func(at int) kv.Outcome {
				if leaderOf(n.routes, at) != n.id {
					return kv.Moved
				}
				return kv.Done
			}
		})
	}
}

// replaceGateway puts a gateway that knows nothing of the past at the old one's address.
func (s *stall) replaceGateway() {
	path := s.path
	g, err := gateway.Start(gateway.Config{Addrs: []string{s.nodes[0].address()}, Listen: "127.0.0.1:0", Advertise: path.addr})
	devtest.Must(s.t, err)
	s.t.Cleanup(func() { g.Stop() })
	// On a busy machine its first command may run out of time.
	probe := dialRaw(s.t, g.Addrs()[0])
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), time.Millisecond, func() error {
		if reply := probe.do(s.t, "EXISTS", "f")[0]; reply != ":0" {
			return errors.New(reply)
		}
		return nil
	}))
	path.to.Store(&g.Addrs()[0])
	path.snap()
}

// step takes a step that may fail.
func (s *stall) step(words ...string) (any, error) { return s.send(devtest.Context(s.t), words...) }

func (s *stall) must(words ...string) {
	s.t.Helper()
	if _, err := s.step(words...); err != nil {
		s.t.Fatalf("%v: %v", words, err)
	}
}

// open makes a new client, and returns a seat that is free.
func (s *stall) open(how ...string) string {
	s.t.Helper()
	if len(how) == 0 {
		how = []string{"-"}
	}
	s.must(append([]string{"open"}, how...)...)
	s.seats++
	return fmt.Sprint("{b}seat", s.seats) // The tag puts it in the ensemble of "f", and in another slot.
}

// atLeader runs a command for somebody else, and returns the reply.
func (s *stall) atLeader(words ...string) string {
	c := dialRaw(s.t, s.nodes[leaderOf(s.routes, slot.Of(words[1]))-1].address())
	defer c.Close()
	return c.do(s.t, words...)[0]
}
