package watch

import (
	"iter"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// hanging has, by their keys, the pools that have marked claims at the write up to which a backlog has been sent.
// A pool that has no others comes and goes with those, wherever in the history they have turned out to belong.
type hanging map[string]hangingPool

type hangingPool struct {
	claims int
	// turn is nil unless the pool hangs on them. Sent is then the version that subscribers have, or zero.
	turn *marks.PoolTurn
	sent table.Seq
}

// poolNews is what one write adds to a pool's marked claims, and its turn if it has one.
type poolNews struct {
	claims int
	turn   *marks.PoolTurn
	takeNews
}

func (w *heldWrite) newsOf(pool string) *poolNews {
	if w.pools == nil {
		w.pools = map[string]*poolNews{}
	}
	if w.pools[pool] == nil {
		w.pools[pool] = new(poolNews)
	}
	return w.pools[pool]
}

// asSent returns those of some pools that hang, as subscribers have them. The table may show them otherwise.
func (h hanging) asSent(keys iter.Seq[string]) (entries []byte) {
	for _, key := range slices.Sorted(keys) {
		switch p := h[key]; {
		case p.turn == nil:
		case p.sent == 0:
			entries = table.Entry{Key: []byte(key)}.Append(entries)
		default:
			e := p.turn.Shown
			e.Version = p.sent
			entries = e.Append(entries)
		}
	}
	return entries
}

// correct takes in the next write, and rewrites its entries of the pools that hung before it or hang after it.
func (h hanging) correct(w *heldWrite) {
	v := revision{entries: w.entries}
	for _, key := range slices.Sorted(maps.Keys(w.pools)) {
		p, news := h[key], w.pools[key]
		p.claims += news.claims
		if p.turn != nil || news.turn != nil {
			p.correct(&v, w.seq, key, news.turn)
		}
		if h[key] = p; p.claims == 0 && p.turn == nil {
			delete(h, key)
		}
	}
	w.entries = v.result()
}

func (p *hangingPool) correct(v *revision, seq table.Seq, key string, turn *marks.PoolTurn) {
	e := table.Entry{Version: p.sent}
	switch {
	case turn == nil && v.had(key), p.turn == nil && !turn.Hangs:
		p.turn = nil // The request that ends its last claim has also written the pool's key.
		return
	case p.turn == nil:
		p.turn, p.sent, e = turn, turn.Shown.Version, turn.Shown
	case turn != nil:
		p.turn, e = turn, turn.Shown
		v.drop(key)
	}
	switch {
	case !p.turn.Hangs:
		p.turn = nil
	case p.claims == 0:
		e = table.Entry{Key: []byte(key)}
	case e.Version == 0:
		e = p.turn.Shown
		e.Version = seq
	}
	if e.Version != p.sent {
		p.sent = e.Version
		v.replace(e)
	}
}
