package ensemble

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Use is what a peer is about to be called for.
type Use uint8

const (
	// ForRead is a call of Read, ForWrite one of Submit or ReceiveWrite, ForAck one of ReceiveAck, ForTick one of Tick,
	// and ForCount one of Work.
	ForRead Use = iota
	ForWrite
	ForAck
	ForTick
	ForCount
)

// PrefetchSelf starts loading the part of the peer that a call will use. It reads nothing, and so may overlap with any call.
func (p *Peer) PrefetchSelf(use Use) {
	switch {
	case p == nil:
		// Unless it is ruled out, the compiler checks for nil by reading *p, which waits for memory.
	case use == ForRead:
		prefetch.Range(&p.env, &p.reads)
		prefetch.Range(&p.Mark, &p.View)
	case use == ForWrite:
		prefetch.ToWrite(&p.env, &p.Durable)
	case use == ForCount:
		prefetch.Range(&p.env, &p.writes)
	case use == ForAck:
		prefetch.Range(&p.env, &p.View.Version)
	}
}

// Prefetch takes one further step towards what a call will use, apart from its keys. It changes nothing,
// and may overlap with calls on other peers.
func (p *Peer) Prefetch(step table.Step, use Use) {
	switch l := p.lead; {
	case l == nil:
	case step == table.FromPeer && use == ForRead:
		prefetch.Range(&l.peer, &l.expiry.committedHorizon)
	case step == table.FromPeer && use == ForTick:
		prefetch.Value(l)
	case step == table.FromPeer:
		prefetch.ToWrite(&l.peer, &l.nearFollowers)
	case step == table.Onward && use == ForWrite:
		l.feed.Prefetch()
		prefetch.NextToWrite(l.waiters, 1)
		prefetch.NextToWrite(l.undo.writes, 1)
		prefetch.NextToWrite(l.undo.replaced, 4)
	case step == table.Onward && use == ForAck && len(l.waiters) > 0:
		// The write has yet to be committed, and this may do it.
		l.feed.Prefetch()
		prefetch.NextToWrite(l.waiters[:0], 1)
		prefetch.NextToWrite(l.undo.writes[:0], 1)
		prefetch.NextToWrite(l.undo.replaced[:0], min(len(l.undo.replaced), table.HintsPerRequest))
	}
}
