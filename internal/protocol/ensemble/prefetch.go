package ensemble

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Prefetch takes one step towards what a request or message will use, apart from its keys. It
// changes nothing, and may overlap with calls on other peers; its first step may overlap with any call.
func (p *Peer) Prefetch(step kv.Step, write bool) {
	if step == kv.ToPeer {
		// This is what Read uses.
		prefetch.Range(&p.View, &p.Clock)
		prefetch.Range(&p.lead, &p.reads)
		return
	}
	switch l := p.lead; {
	case step == kv.FromPeer && l == nil:
		prefetch.Slice(p.members)
	case step == kv.FromPeer && write:
		prefetch.Value(l)
	case step == kv.FromPeer:
		prefetch.Range(&l.peer, &l.committed)
		prefetch.Value(&l.leasedUntil)
		prefetch.Value(&l.lastArrival)
		prefetch.Range(&l.erasures, &l.expiry.committedHorizon)
	case step == kv.Onward && l != nil && write:
		prefetch.Slice(l.followers)
		prefetch.Next(l.waiters[:0], 2)
		prefetch.Next(l.undo.writes[:0], 2)
		prefetch.Next(l.undo.replaced[:0], 3)
	}
}
