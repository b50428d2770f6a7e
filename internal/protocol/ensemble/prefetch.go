package ensemble

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Prefetch takes one step towards what a request or message will use, apart from its key. It
// changes nothing, and may overlap with calls on other peers.
func (p *Peer) Prefetch(step kv.Step, write bool) {
	l := p.lead
	switch {
	case step == kv.ToPage && l != nil:
		prefetch.Value(l)
	case step == kv.ToPage:
		prefetch.Slice(p.members)
	case step == kv.ToSlot && l != nil && write:
		prefetch.Slice(l.followers)
		prefetch.Next(l.waiters[:0], 2)
		prefetch.Next(l.undo.writes[:0], 2)
		prefetch.Next(l.undo.replaced[:0], 3)
	}
}
