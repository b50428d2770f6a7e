package core

import (
	"iter"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Prefetch starts loading what the hinted requests will use. Like Read, it may be called on any
// goroutine. Hints of one request must be adjacent.
func (c *Core) Prefetch(hints []table.Hint) {
	if len(hints) < 2 {
		return // There is nothing to overlap with.
	}
	for same := range byEnsemble(hints) {
		if h := c.peer(same[0].Ensemble); h != nil {
			h.prefetch(useOf(&same[0]))
			if !same[0].Write {
				h.Keys.Prefetch(table.ToPeer, &same[0])
			}
		}
	}
	for step, more := table.FromPeer, true; more; step++ {
		more = step < table.Onward
		for same := range byEnsemble(hints) {
			// A peer that is in use is not worth waiting for.
			if h := c.peer(same[0].Ensemble); h != nil && h.mu.TryLock() {
				h.Peer.Prefetch(step, useOf(&same[0]))
				for i := range same {
					more = h.Keys.Prefetch(step, &same[i]) || more
				}
				h.mu.Unlock()
			}
		}
	}
}

func useOf(hint *table.Hint) ensemble.Use {
	if hint.Write {
		return ensemble.ForWrite
	}
	return ensemble.ForRead
}

// prefetch takes the first step, which needs no lock. The peer may be nil.
func (h *hosted) prefetch(use ensemble.Use) {
	if h == nil {
		return
	}
	if use == ensemble.ForWrite {
		prefetch.ToWrite(&h.needs, &h.mu)
	} else {
		prefetch.ToWrite(&h.mu, &h.mu)
	}
	h.PrefetchSelf(use)
}

// prefetchMark prepares for the saving of a peer's mark.
func (h *hosted) prefetchMark() {
	if h != nil { // or the compiler would read *h
		prefetch.Value(&h.markDirty)
		prefetch.Range(&h.Mark, &h.Clock)
		h.Keys.PrefetchDigest()
	}
}

// stepGap is how many writes are applied between two steps towards another's keys, and writesAhead how far on the first step is.
const stepGap, writesAhead = 2, stepGap * int(table.Last+1)

// prefetch is Prefetch for the writes of other leaders. It is called before each is applied, and for some places
// before the first, so that loading and applying overlap. It takes no peer's lock, since that would wait for
// the loads under way: outside the lane's steps, only the keys of a peer that leads are used.
func (p *Parcel) prefetch(next int) {
	for step, i := table.ToPeer, next+writesAhead; step <= table.Last; step, i = step+1, i-stepGap {
		if i < 0 || i >= len(p.writes) {
			continue
		}
		if h := p.peers[i]; step == table.ToPeer {
			h.prefetch(ensemble.ForWrite)
		} else if h != nil && !h.Leads() {
			p.writes[i].Write.Prefetch(step, &h.Keys)
		}
	}
}

// prefetchForAcks needs no peer's lock either, since it reads only what the lane's steps change.
func prefetchForAcks(peers []*hosted) {
	for _, h := range peers {
		h.prefetch(ensemble.ForAck)
	}
	for step := table.FromPeer; step <= table.Onward; step++ {
		for _, h := range peers {
			h.Peer.Prefetch(step, ensemble.ForAck)
		}
	}
}

// prefetchForTicks prepares for the first few of some peers that are due.
func (s *schedule) prefetchForTicks(seats []uint32, now mono.Time) {
	peers := make([]*hosted, 0, lookahead)
	for i := 0; i < len(seats) && len(peers) < lookahead; i++ {
		if h := s.peers[seats[i]]; s.dues[seats[i]] <= now && h != nil {
			peers = append(peers, h)
			prefetch.Value(h)
		}
	}
	for _, h := range peers {
		h.Peer.Prefetch(table.FromPeer, ensemble.ForTick)
	}
}

// allHosted yields every peer, for the rounds that stop all lanes several times a second. It loads their counts and gauges
// some way ahead.
func (c *Core) allHosted() iter.Seq[*hosted] {
	return func(yield func(*hosted) bool) {
		last := len(c.hosted) - 1
		for i, h := range c.hosted {
			if far := c.hosted[min(i+lookahead, last)]; far != nil { // or the compiler would read *far
				prefetch.ToWrite(&far.mu, &far.mu)
				prefetch.Value(&far.gauging)
				far.PrefetchSelf(ensemble.ForCount)
			}
			if !yield(h) {
				return
			}
		}
	}
}

// byEnsemble yields each run of hints for one ensemble.
func byEnsemble(hints []table.Hint) func(func([]table.Hint) bool) {
	return func(yield func([]table.Hint) bool) {
		for start, end := 0, 1; start < len(hints); end++ {
			if end == len(hints) || hints[end].Ensemble != hints[start].Ensemble {
				if !yield(hints[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
