package core

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// The root's leader cannot tell a node that is down from a bad link of its own. If it took the one for the
// other, it would move no peer onto that node for as long as the link was bad. So it asks the root's other
// members to listen for the nodes that it watches, and a node that most of them hear counts as heard.

// witness is a node's part in that.
type witness struct {
	core *Core
	// As a member, it listens for some nodes, each until some time.
	listensFor  quorum.List
	listenUntil map[quorum.NodeID]mono.Time
	// downtimes is kept in case it comes to lead.
	downtimes root.Downtimes
}

// inquiry is what the leader keeps for its term.
type inquiry struct {
	askAt mono.Time
	// answers has each member's last answer.
	answers map[quorum.NodeID]testimony
}

type testimony struct {
	at    mono.Time
	heard quorum.List
}

// listenLeases is how long a member goes on listening after it was last asked. The leader stops asking about
// a node as soon as it counts as heard, and begins again when the answers are a lease old.
const listenLeases = 8

func (w *witness) otherRootMembers() quorum.List {
	return w.core.Meta().Ensemble(quorum.Root).View.Members().Without(w.core.cfg.Self)
}

// askWitnesses asks about the watched nodes that this one does not hear. One that is both lost and down
// may be watched for ever, and so is left out.
func (w *witness) askWitnesses() {
	c := w.core
	t, env := c.term, &c.env
	if env.Now < t.askAt {
		return
	}
	unheard := slices.DeleteFunc(slices.Clone(t.watching), func(id quorum.NodeID) bool {
		n := c.Meta().Node(id)
		return env.Leases.Neighbour(id).Up || n != nil && n.Down && n.State >= meta.Lost
	})
	if len(unheard) == 0 {
		return
	}
	t.askAt = env.Now.Add(env.Leases.Period() / 4)
	for _, id := range w.otherRootMembers() {
		if env.Leases.Neighbour(id).Up {
			c.buf = unheard.Append(c.start(tagListen))
			c.transmit(id, DataTraffic, c.buf)
		}
	}
}

func (w *witness) onListen(from quorum.NodeID, nodes quorum.List) {
	c := w.core
	env := &c.env
	if w.listenUntil == nil {
		w.listenUntil = map[quorum.NodeID]mono.Time{}
	}
	for _, id := range nodes {
		if c.Meta().Node(id) == nil {
			continue
		}
		if w.listenUntil[id] == 0 {
			w.listensFor, c.pulse.regroup = append(w.listensFor, id), true
		}
		w.listenUntil[id] = env.Now.Add(listenLeases * env.Leases.Period())
	}
	heard := slices.DeleteFunc(slices.Clone(nodes), func(id quorum.NodeID) bool { return !env.Leases.Neighbour(id).Up })
	if len(heard) > 0 {
		c.buf = heard.Append(c.start(tagHeard))
		c.transmit(from, DataTraffic, c.buf)
	}
}

func (w *witness) tickWitness() {
	w.listensFor = slices.DeleteFunc(w.listensFor, func(id quorum.NodeID) bool {
		over := w.core.env.Now >= w.listenUntil[id]
		if over {
			delete(w.listenUntil, id)
			w.core.pulse.regroup = true
		}
		return over
	})
}

func (w *witness) onHeard(from quorum.NodeID, nodes quorum.List) {
	t := w.core.term
	if t == nil || !w.otherRootMembers().Has(from) {
		return
	}
	if t.answers == nil {
		t.answers = map[quorum.NodeID]testimony{}
	}
	t.answers[from] = testimony{w.core.env.Now, nodes}
}

// rootHears reports whether this node hears another, or most of the root's other running members lately have.
func (w *witness) rootHears(id quorum.NodeID) bool {
	c := w.core
	env := &c.env
	if id == c.cfg.Self || env.Leases.Neighbour(id).Up {
		return true
	}
	running, hearing := 0, 0
	for _, member := range w.otherRootMembers() {
		if !env.Leases.Neighbour(member).Up {
			continue
		}
		running++
		if answer := c.term.answers[member]; answer.heard.Has(id) && env.Now < answer.at.Add(env.Leases.Period()) {
			hearing++
		}
	}
	return 2*hearing > running
}
