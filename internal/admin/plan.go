package admin

import (
	"net/http"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Plan is what remains of the root's plan; see root.Summary. It comes from one node's metadata.
type Plan struct {
	Cluster   string        `json:"cluster"`
	Revision  meta.Revision `json:"revision"`
	Done      bool          `json:"done"`
	Moves     int           `json:"moves"`
	Ensembles int           `json:"ensembles"`
	Joint     int           `json:"joint"`
	Handovers int           `json:"handovers"`
	Nodes     []Load        `json:"nodes"`
	// Ordered rises whenever an operator plans or cancels moves, chooses leaders, or changes a setting.
	Ordered meta.Revision `json:"ordered,omitzero"`
	meta.Zoning
	// Closed counts the ensembles that wait for an operator to open them.
	Closed int `json:"closed,omitzero"`
	// MaxMoves is as in meta.Cluster.
	MaxMoves int `json:"max_moves,omitzero"`
	// DiskStalled says that the node takes in no metadata for now, so that later news must come from another.
	DiskStalled bool `json:"disk_stalled,omitzero"`
}

// Load is what a node holds now, and will hold when the plan is done.
type Load struct {
	Name           string          `json:"name"`
	ID             string          `json:"id"`
	Addr           address.Address `json:"addr"`
	State          string          `json:"state"`
	Peers          int             `json:"peers"`
	PlannedPeers   int             `json:"planned_peers"`
	Leaders        int             `json:"leaders"`
	PlannedLeaders int             `json:"planned_leaders"`
	// Aside, Down and Awaited are as in meta.Node.
	Aside   bool `json:"set_aside,omitzero"`
	Down    bool `json:"down,omitzero"`
	Awaited bool `json:"awaited,omitzero"`
	// InRoot says that the node is also a peer of the root.
	InRoot bool `json:"in_root"`
}

func (s *Server) plan(*http.Request) (*Plan, error) {
	state, confirmed := s.metadata()
	if !confirmed {
		return nil, errUnconfirmed
	}
	p := planOf(state, root.Plan(state))
	p.DiskStalled = s.node.Load().Status().DiskStalled
	return p, nil
}

func planOf(state *meta.State, s root.Summary) *Plan {
	p := &Plan{Revision: state.Revision, Done: s.Done(), Moves: s.Moves, Ensembles: s.Ensembles, Joint: s.Joint, Handovers: s.Handovers}
	p.Cluster, p.Ordered, p.MaxMoves = state.Cluster.ID.String(), state.Cluster.Revision, state.Cluster.MaxMoves
	p.Zoning = state.Cluster.Zoning
	for e := range state.Ensembles() {
		if e.Closed {
			p.Closed++
		}
	}
	for _, l := range s.Nodes {
		p.Nodes = append(p.Nodes, Load{
			Name: l.Node.Name, ID: l.Node.ID.String(), Addr: address.Of(l.Node), State: l.Node.State.String(),
			Peers: l.Peers, PlannedPeers: l.PlannedPeers, Leaders: l.Leaders, PlannedLeaders: l.PlannedLeaders,
			Aside: l.Node.Aside, Down: l.Node.Down, Awaited: l.Node.Awaited, InRoot: state.Ensemble(quorum.Root).View.Has(l.Node.ID),
		})
	}
	return p
}

// Load returns the load of the node with a name, or nil if there is none or it is removed.
// It prefers a node that is back with an empty disk to its lost former self.
func (p *Plan) Load(name string) *Load {
	var found *Load
	for i, l := range p.Nodes {
		if l.Name == name && (found == nil || l.State != meta.Lost.String()) {
			found = &p.Nodes[i]
		}
	}
	return found
}
