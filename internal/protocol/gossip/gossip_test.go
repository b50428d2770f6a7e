package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// crowd is some nodes on a network that takes no time and loses a share of what is sent.
type crowd struct {
	members  []*member
	rand     *rand.Rand
	loss     float64
	now      mono.Time
	queue    []func()
	messages int
	records  int
}

type member struct {
	*Gossip
	crowd *crowd
	dead  bool
	// unsynced holds back the saves while it is not nil.
	unsynced []func()
}

// wiring is a member's Effects.
type wiring struct{ *member }

func (w wiring) Gossip(to quorum.List, m *Message) {
	c, payload := w.crowd, m.Append(nil)
	for _, id := range to {
		c.messages, c.records = c.messages+1, c.records+len(m.Delta.Records)
		if other := c.members[id-1]; !other.dead && c.rand.Float64() >= c.loss {
			c.queue = append(c.queue, func() { r := codec.NewReader(payload); other.Receive(w.Self, ReadMessage(&r)) })
		}
	}
}

func (w wiring) SaveMeta(_ []meta.Record, _ meta.Revision, saved func()) {
	if w.unsynced != nil {
		w.unsynced = append(w.unsynced, saved)
	} else {
		w.crowd.queue = append(w.crowd.queue, saved)
	}
}

func (wiring) Learned([]meta.Record) {}
func (wiring) SaveLost(quorum.List)  {}

func newCrowd(size int, mode Mode, loss float64) *crowd {
	c := &crowd{rand: rand.New(rand.NewPCG(1, 2)), loss: loss, now: 1}
	var nodes []meta.Record
	for i := range size {
		nodes = append(nodes, &meta.Node{ID: quorum.NodeID(i + 1)})
	}
	state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: nodes})
	for i := range size {
		m := &member{crowd: c}
		m.Gossip = New(Config{Effects: wiring{m}, Self: quorum.NodeID(i + 1), Rand: c.rand, Mode: func() Mode { return mode }}, state, nil)
		c.members = append(c.members, m)
	}
	return c
}

// decide has the first member publish a new view of an ensemble.
func (c *crowd) decide(id quorum.EnsembleID) {
	from := c.members[0].Merged()
	rec := &meta.Ensemble{Revision: from + 1, ID: id, View: quorum.View{Version: quorum.Version(from), Old: quorum.List{1}}}
	c.members[0].Publish(meta.Delta{From: from, To: from + 1, Records: []meta.Record{rec}})
	c.drain()
}

func (c *crowd) drain() {
	for len(c.queue) > 0 {
		do := c.queue[0]
		c.queue = c.queue[1:]
		do()
	}
}

func (c *crowd) pass(d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(Interval / 20) {
		for _, m := range c.members {
			m.Tick(c.now)
		}
		c.drain()
	}
}

func (c *crowd) behind() int {
	return len(slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool {
		return m.dead || m.State().Revision == c.members[0].State().Revision
	}))
}

func TestPeriodicExchangesAloneConvergeDespiteLoss(t *testing.T) {
	c := newCrowd(200, Periodic, 0.2)
	for id := range quorum.EnsembleID(50) {
		c.decide(id)
	}
	c.members[7].MarkLost(quorum.List{9})
	if c.behind() != 199 {
		t.Fatal("news was pushed")
	}
	c.pass(20 * Interval)
	for _, m := range c.members {
		if m.State().Revision != 51 || m.State().Ensemble(49) == nil || !m.Lost().Has(9) {
			t.Fatalf("node %d has revision %d and lost nodes %v", m.Self, m.State().Revision, m.Lost())
		}
	}
}

func TestOneExchangeBringsOnlyWhatChanged(t *testing.T) {
	for _, asker := range []int{0, 1} {
		c := newCrowd(2, Periodic, 0)
		for i := range quorum.EnsembleID(1000) {
			c.decide(i % 10)
		}
		c.members[asker].Ask(c.members[1-asker].Self)
		if c.drain(); c.behind() > 0 || c.messages > 3 || c.records != 10 {
			t.Errorf("asked by %d: %d behind after %d messages with %d records", asker, c.behind(), c.messages, c.records)
		}
	}
}

func TestPushGetsRoundAnyOneDeadNode(t *testing.T) {
	for dead := 1; dead < 100; dead++ {
		c := newCrowd(100, Eager, 0)
		c.members[dead].dead = true
		if c.decide(0); c.behind() > 0 {
			t.Errorf("with node %d dead, the push misses %d others", dead+1, c.behind())
		}
	}
}

func TestIdleNodesSendOnlyDigests(t *testing.T) {
	c := newCrowd(50, Eager, 0)
	if c.pass(10 * Interval); c.records > 0 || c.messages > 50*12 {
		t.Errorf("%d messages with %d records", c.messages, c.records)
	}
}

func TestNothingIsShownOrPassedOnBeforeItsSync(t *testing.T) {
	c := newCrowd(3, Eager, 0)
	origin := c.members[0]
	origin.unsynced = []func(){}
	c.decide(0)
	c.pass(5 * Interval)
	for _, m := range c.members {
		if m.State().Ensemble(0) != nil {
			t.Fatalf("node %d shows a record that is on no disk", m.Self)
		}
	}
	c.queue, origin.unsynced = origin.unsynced, nil
	if c.drain(); origin.State().Ensemble(0) == nil || c.behind() > 0 {
		t.Error("the record does not spread after its sync")
	}
}

// Nobody starts an exchange with a node that has no neighbours, except by chance.
func TestWhoeverAsksHearsOfLostNodes(t *testing.T) {
	c := newCrowd(3, Eager, 0)
	knower, asker := c.members[0], c.members[1]
	knower.MarkLost(quorum.List{3})
	asker.Ask(knower.Self)
	if c.drain(); !asker.Lost().Has(3) || c.messages != 2 {
		t.Errorf("after %d messages, the asker knows of %v", c.messages, asker.Lost())
	}
}

// A node that stops between two saves can start with a removed node in its list, which no other takes in.
func TestListsThatCannotAgreeAreNotSentToAndFro(t *testing.T) {
	full := func(first quorum.NodeID) (ids quorum.List) {
		for i := range quorum.NodeID(meta.MaxNodes) {
			ids = append(ids, first+i)
		}
		return ids
	}
	state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: []meta.Record{&meta.Node{ID: 3, State: meta.Removed}}})
	for name, c := range map[string]struct{ own, others quorum.List }{
		"removed": {quorum.List{3}, nil},
		"full":    {full(10), full(11)},
	} {
		disk := new(instantDisk)
		New(Config{Effects: disk, Self: 1}, state, c.own).Receive(2, &Message{Delta: meta.Delta{From: 1, To: 1}, Lost: c.others})
		if len(disk.sent) > 0 {
			t.Errorf("%s: the digest is answered", name)
		}
	}
}
