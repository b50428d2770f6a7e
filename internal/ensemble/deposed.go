package ensemble

import (
	"slices"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// A leader that is replaced after a mere hiccup comes back to writes that it has started and not
// committed. Their fate is settled by the state that its successor took over: once a quorum is sealed
// with that, every later state descends from it. So the old leader asks, and can tell its clients
// that a write is done, or may be sent again, instead of that it has timed out.

// stranded is a write whose leader has stopped.
type stranded struct {
	waiter
	epoch quorum.Epoch
}

// strand takes over a request from a leadership that has ended.
func (p *Peer) strand(w waiter, epoch quorum.Epoch) {
	if w.wrote == 0 || p.id == quorum.Root {
		p.abandon(w)
		return
	}
	// Replies go in order, so the write holds up its connection. An election takes far less than this.
	w.expires = min(w.expires, p.env.Now.Add(p.env.Leases.Period()/2))
	p.stranded = append(p.stranded, stranded{w, epoch})
}

// tickStranded asks the successor, if there is one yet, about stranded writes.
func (p *Peer) tickStranded() mono.Time {
	env := p.env
	p.stranded = slices.DeleteFunc(p.stranded, func(s stranded) bool {
		expired := env.Now >= s.expires
		if expired {
			p.abandon(s.waiter)
		}
		return expired
	})
	if len(p.stranded) == 0 {
		p.stranded = nil
		return mono.Never
	}
	if env.Now >= p.inquireAt && p.stranded[0].epoch.Less(p.Promised) {
		p.inquireAt = env.Now.Add(env.Leases.Period() / 64)
		p.send(p.Promised.Node, &Message{Kind: Inquire})
	}
	if env.Now < p.inquireAt {
		return min(p.inquireAt, p.stranded[0].expires)
	}
	return p.stranded[0].expires
}

// onInquire answers only once a quorum is sealed. Until then, another election may choose another state.
func (p *Peer) onInquire(from quorum.NodeID) {
	if l := p.lead; l != nil && l.established {
		p.send(from, &Message{Kind: TookOver, Mark: l.tookOver})
	}
}

// onTookOver settles the writes of the epoch whose state a later leader took over. The mark says
// nothing of any other epoch's.
func (p *Peer) onTookOver(successor quorum.NodeID, state Mark) {
	p.stranded = slices.DeleteFunc(p.stranded, func(s stranded) bool {
		switch {
		case s.epoch != state.Epoch:
			return false
		case s.seq <= state.Seq:
			p.finish(s.waiter, kv.Done, 0)
		case successor == p.env.Self:
			p.finish(s.waiter, kv.Electing, 0)
		default:
			p.finish(s.waiter, kv.Moved, successor)
		}
		return true
	})
}
