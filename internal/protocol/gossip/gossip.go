// Package gossip spreads the metadata that the root has committed.
//
// The root orders every change, so all that a node knows is summed up by one number: the
// revision up to which it has everything. Nodes swap that number with a random partner now
// and then, and only the records changed since travel. News is also pushed at once, down two
// trees. A record is on disk before it is used, shown or passed on.
//
// Gossip also carries the nodes that are known to be lost, which must spread without a root.
package gossip

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// Interval is the time between one node's exchanges.
	Interval = time.Second
	// One exchange in strangerOdds is with any node at all, and the rest with neighbours, to
	// whom there is a connection already.
	strangerOdds = 8
	fanout       = 8
)

// Message is a node's revision, and perhaps records.
type Message struct {
	// Delta.To is the sender's revision. A digest has no records, and From equal to To.
	Delta meta.Delta
	Lost  quorum.List
}

// Append encodes m.
func (m *Message) Append(b []byte) []byte { return m.Lost.Append(m.Delta.Append(b)) }

// ReadMessage decodes what Message.Append wrote.
func ReadMessage(r *codec.Reader) *Message {
	return &Message{Delta: meta.ReadDelta(r), Lost: quorum.ReadList(r, meta.MaxNodes)}
}

// Effects is what gossip does to the world.
type Effects interface {
	// Gossip sends one message to each of some nodes.
	Gossip(to quorum.List, m *Message)
	// SaveMeta saves records and the revision, and calls saved once they are on disk.
	SaveMeta(records []meta.Record, revision meta.Revision, saved func())
	// Learned announces a new State, and the records that it changed.
	Learned(news []meta.Record)
	// SaveLost saves and announces a new Lost.
	SaveLost(lost quorum.List)
}

// Config is a Gossip's surroundings.
type Config struct {
	Effects
	Self quorum.NodeID
	Rand *rand.Rand
	// Mode is nil, except in experiments.
	Mode func() Mode
}

// Mode is a way to gossip. Only the simulator and the fault hooks can choose one.
type Mode uint8

const (
	// Eager is the design: periodic exchanges, and news pushed at once.
	// The others gain only something to compare it with, so they are off unless a test's hooks choose them. On 200 nodes a
	// change spread in 36 ms by Eager, and in 3.2 s by Naive, which sent 1.66 MB a second from each idle node. See
	// journal/gossip.md.
	Eager Mode = iota
	// Periodic leaves news to the exchanges, to show that they are enough.
	Periodic
	// Naive is what the design is measured against: all the records, to naivePeers nodes,
	// every naiveInterval.
	Naive

	naivePeers    = 10
	naiveInterval = 2 * time.Second
)

func (c Config) mode() Mode {
	if c.Mode == nil {
		return Eager
	}
	return c.Mode()
}

// Gossip is one node's metadata and its side of the exchanges.
type Gossip struct {
	Config
	// state is on disk; merged also has what is on its way there.
	state, merged *meta.State
	lost          quorum.List
	neighbours    quorum.List
	due           mono.Time
	excluded      atomic.Bool
}

// New returns a Gossip with what the disk held.
func New(cfg Config, state *meta.State, lost quorum.List) *Gossip {
	return &Gossip{Config: cfg, state: state, merged: state, lost: lost}
}

// State returns the metadata that is on disk.
func (g *Gossip) State() *meta.State { return g.state }

// Lost returns the nodes that are gone for good and not yet removed.
func (g *Gossip) Lost() quorum.List { return g.lost }

// Excluded reports whether this node has heard of an era that has begun without it. It takes in nothing of that era, so that
// its peers keep their keys, and it must stop. Any goroutine may ask.
func (g *Gossip) Excluded() bool { return g.excluded.Load() }

// Due returns when Tick must next be called.
func (g *Gossip) Due() mono.Time { return g.due }

// Meet sets the neighbours that are up.
func (g *Gossip) Meet(neighbours quorum.List) { g.neighbours = neighbours }

// Tick starts an exchange, if one is due.
func (g *Gossip) Tick(now mono.Time) {
	if now < g.due {
		return
	}
	if g.mode() == Naive {
		g.due = now.Add(naiveInterval)
		all := g.others()
		g.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		g.Gossip(all[:min(len(all), naivePeers)], &Message{Delta: g.state.Since(0), Lost: g.lost})
		return
	}
	interval := Interval
	// Nobody tells a node of its removal: it finds out by being refused, so it must keep asking.
	if self := g.state.Node(g.Self); self != nil && self.State == meta.Leaving {
		interval /= 8
	}
	g.due = now.Add(interval/2 + time.Duration(g.Rand.Int64N(int64(interval))))
	partners := g.neighbours
	if len(partners) == 0 || g.Rand.IntN(strangerOdds) == 0 {
		partners = g.others()
	}
	if len(partners) > 0 {
		g.Ask(partners[g.Rand.IntN(len(partners))])
	}
}

// Ask starts an exchange with a node that is thought to know more.
func (g *Gossip) Ask(id quorum.NodeID) { g.Gossip(quorum.List{id}, g.digest()) }

// Receive handles a message.
func (g *Gossip) Receive(from quorum.NodeID, m *Message) {
	d := m.Delta
	// An earlier root may have given up the very nodes from which this one was founded.
	if d.To >= meta.FirstRevision(g.merged.Era()) {
		g.MarkLost(m.Lost)
	}
	// Records from beyond a gap may name nodes that joined within it. They come again with the rest.
	if d.From <= g.merged.Revision {
		g.merge(d, false)
	}
	switch {
	case g.Excluded():
	case d.To > g.merged.Revision:
		g.Ask(from)
	case d.From == d.To && d.To < g.state.Revision:
		g.Gossip(quorum.List{from}, &Message{Delta: g.state.Since(d.To), Lost: g.lost})
	case d.From == d.To && d.To == g.state.Revision && g.canAddTo(m.Lost):
		// Without a root no revision changes, and a node that has no neighbours is seldom asked.
		g.Gossip(quorum.List{from}, g.digest())
	}
}

// canAddTo reports whether this node knows of a loss that another, at the same revision, lacks and
// would take in. One that it would not must go unanswered, or the two could answer each other for ever.
func (g *Gossip) canAddTo(lost quorum.List) bool {
	return slices.ContainsFunc(g.lost, func(id quorum.NodeID) bool { return g.belongsIn(lost, id) })
}

// belongsIn reports whether a lost node is to be added to a list of them.
func (g *Gossip) belongsIn(lost quorum.List, id quorum.NodeID) bool {
	// A view may have named a node whose record has not come yet, and now cannot without it.
	n := g.state.Node(id)
	return (n == nil || n.State != meta.Removed) && len(lost) < meta.MaxNodes && !lost.Has(id)
}

// Publish takes in what this node, as the root's leader, has committed.
func (g *Gossip) Publish(d meta.Delta) { g.merge(d, true) }

// Merged returns the revision that State will have once the disk has caught up.
func (g *Gossip) Merged() meta.Revision { return g.merged.Revision }

// Saved returns the metadata as it was last saved, whether or not that is on disk yet.
func (g *Gossip) Saved() *meta.State { return g.merged }

// MarkLost adds to the nodes that are known to be lost, and tells the neighbours.
func (g *Gossip) MarkLost(ids quorum.List) {
	lost := slices.Clip(g.lost)
	for _, id := range ids {
		if g.belongsIn(lost, id) {
			lost = append(lost, id)
		}
	}
	if len(lost) > len(g.lost) {
		g.lost = lost
		g.SaveLost(lost)
		g.Gossip(g.neighbours, g.digest())
	}
}

func (g *Gossip) digest() *Message {
	return &Message{Delta: meta.Delta{From: g.state.Revision, To: g.state.Revision}, Lost: g.lost}
}

func (g *Gossip) merge(d meta.Delta, origin bool) {
	next, news := g.merged.Merge(d)
	if next == g.merged {
		return
	}
	if next.Era() > g.merged.Era() {
		if next.Excludes(g.Self) {
			g.excluded.Store(true)
			return
		}
		g.forgetUnrecordedLosses(next)
	}
	g.merged = next
	g.SaveMeta(news, next.Revision, func() {
		before := g.state.Revision
		g.state = next
		g.followRecords(news)
		g.Learned(news)
		if next.Revision > before && g.mode() == Eager {
			g.push(before, origin)
		}
	})
}

// forgetUnrecordedLosses begins an era, whose records have every loss that it was founded on.
func (g *Gossip) forgetUnrecordedLosses(state *meta.State) {
	g.lost = slices.DeleteFunc(slices.Clone(g.lost), func(id quorum.NodeID) bool {
		n := state.Node(id)
		return n == nil || n.State != meta.Lost
	})
	g.SaveLost(g.lost)
}

// followRecords keeps Lost in step with the root's decisions.
func (g *Gossip) followRecords(news []meta.Record) {
	for _, rec := range news {
		switch n, _ := rec.(*meta.Node); {
		case n == nil:
		case n.State == meta.Leaving && n.ID == g.Self:
			g.due = 0
		case n.State == meta.Lost && !g.lost.Has(n.ID):
			g.lost = append(slices.Clip(g.lost), n.ID)
			g.SaveLost(g.lost)
		case n.State == meta.Removed && g.lost.Has(n.ID):
			g.lost = slices.DeleteFunc(slices.Clone(g.lost), func(id quorum.NodeID) bool { return id == n.ID })
			g.SaveLost(g.lost)
		}
	}
}

// push passes news on. The nodes form one tree in the order of their ids and another in the
// reverse order, so a node that is inside one is a leaf of the other, and no single failure
// cuts anybody off. The root's leader feeds the top of both.
func (g *Gossip) push(since meta.Revision, origin bool) {
	order := g.nodes(func(n *meta.Node) bool { return !n.Down || n.ID == g.Self })
	var children quorum.List
	add := func(parent int) {
		first := min((parent+1)*fanout, len(order))
		for _, id := range order[first:min(first+fanout, len(order))] {
			if id != g.Self && !children.Has(id) {
				children = append(children, id)
			}
		}
	}
	for range 2 {
		if origin {
			add(-1)
		}
		if i := slices.Index(order, g.Self); i >= 0 {
			add(i)
		}
		slices.Reverse(order)
	}
	if len(children) == 0 {
		return
	}
	// A node that was far behind probably has children that are not; let them ask.
	const pushRecords = 1024
	if d := g.state.Since(since); len(d.Records) <= pushRecords {
		g.Gossip(children, &Message{Delta: d})
	} else {
		g.Gossip(children, g.digest())
	}
}

func (g *Gossip) others() quorum.List {
	return g.nodes(func(n *meta.Node) bool { return n.ID != g.Self })
}

func (g *Gossip) nodes(keep func(*meta.Node) bool) quorum.List {
	ids := make(quorum.List, 0, len(g.state.Nodes()))
	for _, n := range g.state.Nodes() {
		if n.State != meta.Removed && keep(n) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
