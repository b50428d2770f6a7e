package ensemble

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Finder is a peer as a kv.Lookup sees it. Like Read, its methods may overlap with calls on other peers.
type Finder struct{ Peer *Peer }

// Load starts loading what Approach will use. It reads nothing, and so may overlap with any call.
func (f Finder) Load() {
	if p := f.Peer; p != nil { // or the compiler would read *p
		prefetch.ToWrite(&p.env, &p.reads)
		prefetch.Range(&p.Mark, &p.View)
		p.Keys.Prefetch(table.ToPeer, nil)
	}
}

// Approach is kv.Table.Approach for all that Find will use.
func (f Finder) Approach(lookup *table.Lookup, again bool) (further bool) {
	l := f.Peer.lead
	if l == nil {
		return false
	}
	prefetch.ToWrite(&l.peer, &l.expiry.horizon)
	return f.Peer.Keys.Approach(lookup, again)
}

// Find is kv.Table.Find if the peer is serving and no key is locked, and otherwise does nothing. The lookup had reached this node by
// the given time. That may be long ago, so it is left to kv.Lookup.Finish to check that the lease has not ended.
func (f Finder) Find(lookup *table.Lookup, arrived mono.Time) {
	p := f.Peer
	if len(p.parked) > 0 || !p.serving(arrived) || p.lead.marks != nil && len(p.lead.marks.lines) > 0 {
		return
	}
	l := p.lead
	if l.marks != nil && slices.ContainsFunc(lookup.Keys, func(s table.Sought) bool { return l.tickets.Locks(s.Key, l.committed) }) {
		return
	}
	if l.closed != nil && slices.ContainsFunc(lookup.Keys, func(s table.Sought) bool { return l.closed.Of(s.Key, false) != nil }) {
		return
	}
	warrant := table.Warrant{LeasedUntil: l.leasedUntil, Committed: l.committed, Horizon: l.expiry.horizon, Clock: p.Clock}
	if l.committed < l.lastErasure {
		warrant.Erasures = l.erasures
	}
	p.Keys.Find(lookup, warrant)
	p.reads++
}

// Disown takes a lookup that Find has counted off the peer's reads, since it will be counted again as an Op.
func (f Finder) Disown() { f.Peer.reads-- }
