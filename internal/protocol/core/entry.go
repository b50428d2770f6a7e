package core

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// A restore or an accepted loss founds an ensemble in a new generation, in which acknowledged writes may be missing.
// Clients are kept out of it until an operator opens it, and those with an earlier name for ever.
//
// The peer's own view decides, since a view can arrive before the metadata that says that it is closed.

// refusal returns why a client may not use the peer's keys, or Done. The caller holds the peer's lock or the node's.
func (h *hosted) refusal(pass *kv.Pass) kv.Outcome {
	switch generation := h.View.Generation; {
	case generation == 0:
		return kv.Done
	case !pass.Covers(generation):
		return kv.Renamed
	case generation > h.opened && !pass.Early:
		return kv.Closed
	}
	return kv.Done
}

// noteOpening takes from the metadata whether the ensemble is open. The caller holds the peer's lock.
func (h *hosted) noteOpening(state *meta.State) {
	if rec := state.Ensemble(h.id); rec != nil && !state.Closed(rec) {
		h.opened = rec.View.Generation
	}
}

// closed reports whether the peer would refuse a client that has the present name.
func (h *hosted) closed() bool { return h.refusal(new(kv.Pass)) == kv.Closed }
