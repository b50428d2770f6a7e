package sim

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// story is a world with no faults but those that a script makes. Scripts steer the system into
// corners that random runs reach once in a million, under all the same checks. They are about
// ensemble 0 unless they say otherwise.
type story struct {
	*world
	// locksParts lets the prepares that the story sends itself lock their keys. Most stories are about marks.
	locksParts bool
	// runsLate lets its coordinators have a late part.
	runsLate bool
	// user is the name under which it sends commands and steps.
	user string
}

func calm(founders, peers int) params {
	return params{founders: founders, peers: peers, ensembles: 2, keys: 2, valueBytes: 8, inOrder: true,
		lease: 200 * time.Millisecond, latency: 200 * time.Microsecond, syncTime: 200 * time.Microsecond}
}

// tell runs a script on a cluster that has just been given its genesis.
func tell(t *testing.T, p params, script func(*story)) {
	t.Helper()
	retell(t, 0, p, script)
}

// eitherWay returns p, and p with callers that prepare every part. Those leave their pools undecided, as a gateway of 0.5 does.
func eitherWay(p params) []params {
	prepared := p
	prepared.preparesAll = true
	return []params{p, prepared}
}

func tellEitherWay(t *testing.T, p params, script func(*story)) {
	t.Helper()
	for _, p := range eitherWay(p) {
		tell(t, p, script)
	}
}

// retell is tell with random numbers that differ from one trial to the next.
func retell(t *testing.T, trial int, p params, script func(*story)) {
	t.Helper()
	s := &story{world: newWorld(*storyStream+uint64(trial)<<32, nil)}
	if s.params = p; *traceScript {
		s.trace = os.Stdout
	}
	if err := s.try(func() { s.found(); script(s) }).Err; err != nil {
		t.Errorf("%v\n\ttrace: go test ./lab/sim -run %s -story", err, t.Name())
	}
}

// onStage runs a script with some nodes to play with. The first few of them are the peers of both
// ensembles, and the first leads. The root is on a node apart, so that it can always decide.
// Afterwards the cluster must recover, and its history must be sound.
func onStage(t *testing.T, actors, peers int, script func(s *story, cast []*node)) {
	t.Helper()
	onStageWith(t, calm(actors+1, 1), peers, script)
}

func onStageWith(t *testing.T, p params, peers int, script func(s *story, cast []*node)) {
	t.Helper()
	tell(t, p, func(s *story) {
		script(s, s.setStage(peers))
		s.recoverAndAudit()
	})
}

func (s *story) setStage(peers int) (cast []*node) {
	s.settle()
	cast = s.nodesWhere(func(n *node) bool { return n != s.root() })
	s.move(0, cast[:peers]...)
	s.move(1, cast[:peers]...)
	s.crown(cast[0])
	s.write(cast[0], 1)
	s.pass(s.lease)
	return cast
}

func (s *story) root() *node { return s.node(s.latest.Ensemble(quorum.Root).View.Old[0]) }

func (s *story) view() quorum.View { return s.latest.Ensemble(0).View }

func ids(nodes ...*node) (list quorum.List) {
	for _, n := range nodes {
		list = append(list, n.id)
	}
	return list
}

// await lets time pass until something has happened.
func (s *story) await(what string, done func() bool) {
	s.require(s.within(s.leases(40), done), "the story waits in vain until %s", what)
}

// never lets some leases pass, during which something must not happen.
func (s *story) never(leases float64, what string, happens func() bool) {
	s.require(!s.within(s.leases(leases), happens), "%s", what)
}

// order has the root carry out a command.
func (s *story) order(cmd root.Command) {
	for err := root.ErrStopped; err != nil; {
		s.require(errors.Is(err, root.ErrStopped) || errors.Is(err, core.ErrNotRoot), "the root refuses: %v", err)
		answered := false
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.command(cmd, func(answer error) { err, answered = answer, true })
		s.await("the root has decided", func() bool { return answered })
		if err != nil {
			s.pass(s.lease / 10)
		}
	}
}

// move changes an ensemble's list, from start to finish.
func (s *story) move(id quorum.EnsembleID, to ...*node) {
	if s.latest.Ensemble(id).View.Old.Same(ids(to...)) {
		return
	}
	s.order(moveTo(id, ids(to...)))
	s.await("the view is stable", func() bool { return !s.latest.Ensemble(id).View.Changing() })
	s.require(s.latest.Ensemble(id).View.Old.Same(ids(to...)), "the change of view was aborted")
}

func (s *story) prefer(n *node) {
	s.order(func(state *meta.State) ([]meta.Record, error) {
		e := *state.Ensemble(0)
		e.Preferred = n.id
		return []meta.Record{&e}, nil
	})
}

// crown makes a node the leader, by a handover, and lets things settle.
func (s *story) crown(n *node) {
	s.settle()
	s.prefer(n)
	s.await(n.String()+" leads", func() bool { return n.serves(0) })
	s.settle()
}

// start sends a request and does not wait for it.
func (s *story) start(n *node, a action, keys ...int) *request {
	r := s.newRequest(n, 0, a, keys...)
	s.send(r, 0, 0)
	return r
}

// write sets a key, which must succeed.
func (s *story) write(n *node, key int) *request {
	r := s.call(n, 0, set, key)
	s.require(r.done(), "%v is %s", r, outcomeNames[r.outcome])
	return r
}

// successor waits until some node other than the old leader serves.
func (s *story) successor(old *node) *node {
	s.await("there is a new leader", func() bool { return s.leader(0) != nil && s.leader(0) != old })
	return s.leader(0)
}

// backup returns a function that restarts a node with its disk as it is now.
func (s *story) backup(n *node) (restore func()) {
	batches := len(n.disk.synced)
	return func() {
		n.crash()
		s.require(n.rollBack(batches), "the story goes beyond what the protocol tolerates")
		n.boot()
	}
}

// filter picks packets. Its message is nil unless the packet is an ensemble's.
type filter = func(*packet, *ensemble.Message) bool

// tap keeps copies of the packets that match, and lets them through.
func (s *story) tap(matches filter) *[]*packet {
	var copies []*packet
	s.drop(func(p *packet, m *ensemble.Message) bool {
		if matches(p, m) && !slices.ContainsFunc(copies, func(c *packet) bool { return c.from == p.from && slices.Equal(c.payload, p.payload) }) {
			copies = append(copies, p.with(slices.Clone(p.payload)))
		}
		return false
	})
	return &copies
}

func all(filters ...filter) filter {
	return func(p *packet, m *ensemble.Message) bool {
		return !slices.ContainsFunc(filters, func(f filter) bool { return !f(p, m) })
	}
}

func not(f filter) filter { return func(p *packet, m *ensemble.Message) bool { return !f(p, m) } }

func from(nodes ...*node) filter {
	return func(p *packet, _ *ensemble.Message) bool { return slices.Contains(nodes, p.from) }
}

func to(nodes ...*node) filter {
	return func(p *packet, _ *ensemble.Message) bool { return slices.Contains(nodes, p.to) }
}

// between picks packets either way between one node and some others.
func between(n *node, others ...*node) filter {
	return func(p *packet, m *ensemble.Message) bool {
		return p.from == n && to(others...)(p, m) || p.to == n && from(others...)(p, m)
	}
}

func kind(kinds ...ensemble.Kind) filter {
	return func(_ *packet, m *ensemble.Message) bool { return isOf(m, 0) && slices.Contains(kinds, m.Kind) }
}

func messages(_ *packet, m *ensemble.Message) bool { return isOf(m, 0) }

func heartbeats(p *packet, _ *ensemble.Message) bool { return p.class == core.LeaseTraffic }

func news(p *packet, _ *ensemble.Message) bool { return p.class == core.GossipTraffic }

func reports(p *packet, m *ensemble.Message) bool { return p.class == core.DataTraffic && m == nil }
