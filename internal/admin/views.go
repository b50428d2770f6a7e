package admin

import (
	"net/http"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Views is one node's own metadata.
type Views struct {
	Revision  meta.Revision `json:"revision"`
	Ensembles []View        `json:"ensembles"`
}

// View is the record of one ensemble, or of the root.
type View struct {
	ID quorum.EnsembleID `json:"id"`
	// Slots is the first and the last. The root has none.
	Slots []int `json:"slots,omitempty"`
	// Version and Lists are left out of a Status that is not confirmed.
	Version quorum.Version `json:"version,omitzero"`
	// Lists has the old list and then, in a joint view, the new. The old is empty at founding.
	Lists [][]string `json:"lists,omitempty"`
	// Next is the new list of a learning view. It has no part in quorums yet.
	Next   []string `json:"next,omitempty"`
	Leader string   `json:"leader"`
	Epoch  uint64   `json:"epoch"`
}

// metadata returns the node's metadata, and whether the root has confirmed it. Whatever shows a revision must get
// it from here, and whatever shows a view must also ask meta.MayShowViews.
func (s *Server) metadata() (state *meta.State, confirmed bool) {
	n := s.node.Load()
	// In this order: metadata read before the confirmation could still be the old disk's.
	confirmed = n.Confirmed()
	return n.Meta(), confirmed
}

func (s *Server) views(*http.Request) (Views, error) {
	state, confirmed := s.metadata()
	if !meta.MayShowViews(state, confirmed) {
		return Views{}, errUnconfirmed
	}
	views := Views{Revision: state.Revision}
	for e := range state.Ensembles() {
		views.Ensembles = append(views.Ensembles, viewOf(state, e))
	}
	return views, nil
}

func viewOf(state *meta.State, e *meta.Ensemble) View {
	v := View{
		ID: e.ID, Version: e.View.Version, Lists: [][]string{names(state, e.View.Old)},
		Leader: name(state, e.Leader.Node), Epoch: e.Leader.Number,
	}
	if e.View.Joint() {
		v.Lists = append(v.Lists, names(state, e.View.New))
	}
	if e.View.Learning {
		v.Next = names(state, e.View.New)
	}
	if e.ID != quorum.Root {
		first, last := slot.Range(int(e.ID), state.Cluster.Ensembles)
		v.Slots = []int{first, last}
	}
	return v
}

func name(state *meta.State, id quorum.NodeID) string {
	if n := state.Node(id); n != nil {
		return n.Name
	}
	if id == 0 {
		return ""
	}
	return id.String()
}

func names(state *meta.State, list quorum.List) []string {
	all := make([]string, len(list))
	for i, id := range list {
		all[i] = name(state, id)
	}
	return all
}
