package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// settler carries the messages by which ensembles settle the requests that coordinators have abandoned.
type settler struct{ *Core }

func (s settler) chase(h *hosted) {
	for _, e := range h.TakeOverdue() {
		if e.IsDoubtfulCommit(h.View.Generation) {
			continue
		}
		for _, m := range participant.Overdue(e) {
			s.send(m, h.Members())
		}
	}
}

// Doubts returns the ensembles that the node serves, and what they have of attempts whose homes have since given up their data.
// It counts as a call of the Core.
func (c *Core) Doubts() (served []quorum.EnsembleID, doubts []participant.Orphan) {
	c.begin()
	defer c.end()
	state := c.Meta()
	generationOf := func(s int) uint32 {
		if e := state.Ensemble(quorum.EnsembleID(slot.Ensemble(s, state.Cluster.Ensembles))); e != nil {
			return e.View.Generation
		}
		return 0
	}
	for _, h := range c.hosted {
		h.mu.Lock()
		_, serving := h.Inspect(c.env.Instant)
		if entries, all := h.Unsettled(); serving && all && h.id != quorum.Root {
			served = append(served, h.id)
			for _, e := range entries {
				if attempt := participant.AttemptOf(e); attempt.Generation < generationOf(attempt.Home) {
					doubts = append(doubts, participant.DoubtOf(e, &h.Keys, generationOf))
				}
			}
		}
		h.mu.Unlock()
	}
	return served, doubts
}

func (s settler) ensembleOf(m *participant.Message) quorum.EnsembleID {
	return quorum.EnsembleID(slot.Ensemble(m.Slot(), s.Meta().Cluster.Ensembles))
}

// broadcasts counts the messages that have gone to every member since some time.
type broadcasts struct {
	since mono.Time
	count int
}

// mostBroadcasts is for one lease period. Each is run several times over, and an overload makes thousands of entries overdue at once.
const mostBroadcasts = 64

// send goes to every member, since this node may not hear of a new leader there while the root is down. It goes through
// the sender's own ensemble too, whose members may be the only ones that it hears. Beyond mostBroadcasts, it goes only to the leader.
func (s settler) send(m participant.Message, own quorum.List) {
	id, b := s.ensembleOf(&m), &s.broadcasts
	rec := s.Meta().Ensemble(id)
	if rec == nil {
		return
	}
	if s.env.Now.Sub(b.since) >= s.env.Leases.Period() {
		*b = broadcasts{since: s.env.Now}
	}
	m.From = s.cfg.Self
	if b.count++; b.count <= mostBroadcasts {
		for _, member := range slices.Concat(rec.View.Members(), own.Without(rec.View.Members()...).Without(m.From)) {
			s.sendTo(member, &m)
		}
	} else if leader := s.route(id).Node; leader != 0 {
		s.sendTo(leader, &m)
	}
}

func (s settler) sendTo(node quorum.NodeID, m *participant.Message) {
	s.transmit(node, DataTraffic, m.Append([]byte{tagSettle}))
}

// passOn takes a message one step further. Two leaders may each have a quorum, and yet not hear each other.
func (s settler) passOn(m participant.Message, leader quorum.NodeID) {
	if next := cmp.Or(m.To, leader); m.Via == 0 && next != 0 && next != s.cfg.Self && next != m.From {
		m.Via = s.cfg.Self
		s.sendTo(next, &m)
	}
}

// When a hot home falls behind, all its requests' parts become overdue, and ask. Their questions pass the clients, and hold up the
// acknowledgements that follow them. So after a burst, homes that are in use give them one part in so many of the time. The rest ask again.
const asksShare, asksBurst = 8, 20 * time.Millisecond

// longestAsk is the most that one is charged. Any longer time was a pause of the node.
const longestAsk = time.Millisecond

func (s settler) receive(m participant.Message) {
	id := s.ensembleOf(&m)
	rec := s.Meta().Ensemble(id)
	if rec == nil {
		return
	}
	if h := s.peer(id); h == nil || h.Members() == nil {
		s.passOn(m, rec.Leader.Node)
		return
	} else if !h.Leads() {
		s.passOn(m, h.Route().Node)
		return
	}
	if m.Kind == participant.Ask && s.peer(id).HasTickets() {
		began := s.env.Clock()
		if s.asksPaidAt = max(s.asksPaidAt, began); s.asksPaidAt.Sub(began) > asksShare*asksBurst {
			return
		}
		defer func() { s.asksPaidAt = s.asksPaidAt.Add(asksShare * min(s.env.Clock().Sub(began), longestAsk)) }()
	}
	lane := s.LaneOf(id)
	lane.submit(id, &kv.Request{Op: &m, Slot: m.Slot(), Pass: kv.Pass{Early: true}, Finish: func(outcome kv.Outcome, _ quorum.NodeID) {
		if answer, due := m.Answer(); due && outcome == kv.Done {
			// It goes back the way that the message came, so the copies do not multiply.
			answer.From = s.cfg.Self
			lane.leftovers = append(lane.leftovers, func() { s.sendTo(cmp.Or(m.Via, m.From), &answer) })
		}
	}})
}
