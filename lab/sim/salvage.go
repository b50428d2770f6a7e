package sim

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// salvage is an operator who runs `tutti recover --accept-data-loss` until nothing is left to give up.
type salvage struct {
	w *world
	// listed has the ensembles that the operator has been shown as at risk.
	listed []quorum.EnsembleID
	// refounder is the process that is saving a new root, if any.
	refounder *node
	boot      quorum.Boot
}

// giveUpLostData returns the ensembles that were listed. It calls meanwhile before each attempt.
func (w *world) giveUpLostData(meanwhile func()) []quorum.EnsembleID {
	s := &salvage{w: w}
	for start := w.now; ; w.pass(w.lease) {
		if meanwhile(); s.attempt() {
			for _, l := range w.ledgers {
				l.forgiven = false // That includes the ensembles which have kept their generation, and so all their writes.
			}
			return s.listed
		}
		w.require(w.now-start < 4*w.patience(), "no recovery: the lost data cannot be given up")
	}
}

// rollCall is what the nodes tell one of them.
type rollCall struct {
	root.Census
	state *meta.State
}

// callRoll returns nil unless each node is either running or lost, and all that run agree on the revision and the losses.
func (w *world) callRoll(asked *node) *rollCall {
	r := &rollCall{state: asked.meta, Census: root.Census{Era: asked.meta.Era(), Held: root.Held{}}}
	var silent []*node
	for _, rec := range r.state.Nodes() {
		switch n := w.node(rec.ID); {
		case rec.State == meta.Removed:
		case !n.awake() || r.state.Excludes(n.id):
			silent = append(silent, n)
		case n.meta.Revision != r.state.Revision:
			return nil
		default:
			r.Survivors = append(r.Survivors, n.id)
			r.Held.Add(n.core.Status().Ahead...)
		}
	}
	for _, id := range r.Survivors {
		lost := w.node(id).core.Status().Lost
		if slices.ContainsFunc(silent, func(n *node) bool { return !lost.Has(n.id) }) {
			return nil
		}
	}
	return r
}

// bestInformed returns the running node with the latest metadata, or nil. An operator who has begun a recovery keeps to its nodes,
// since a second one among nodes that it excludes would split the cluster.
func (w *world) bestInformed() (best *node) {
	for _, n := range w.nodesWhere((*node).awake) {
		if n.meta.Era() == w.latest.Era() && (best == nil || n.meta.Revision > best.meta.Revision) {
			best = n
		}
	}
	return best
}

// attempt takes the next step, if it can, and reports whether none is left.
func (s *salvage) attempt() (done bool) {
	w := s.w
	asked := w.bestInformed()
	if asked == nil || s.refounder != nil && s.refounder.bootID == s.boot {
		return false
	}
	r := w.callRoll(asked)
	if r == nil {
		return false
	}
	survives := func(n *node) bool { return r.Survivors.Has(n.id) }
	if v := r.Held.Record(r.state, quorum.Root).View; !w.most(v.Old, survives) || !w.most(newList(v), survives) {
		s.refoundRoot(r)
		return false
	}
	var atRisk []quorum.EnsembleID
	for _, l := range w.ledgers[1:] {
		e := r.Held.Record(r.state, l.id)
		beyondRepair := !w.most(e.View.Old, survives) || root.Salvaging(r.state, e) && w.count(e.View.New, survives) < len(e.View.New)
		if beyondRepair || r.state.AwaitsCensus() && root.InDoubt(e.View, r.Survivors.Has) {
			atRisk = append(atRisk, l.id)
		}
	}
	if len(atRisk) == 0 && !r.state.AwaitsCensus() {
		// A root that has only been away may yet publish what it had decided.
		return w.count(r.Survivors, func(n *node) bool {
			return n.serves(quorum.Root) && meta.Revision(n.peer(quorum.Root).Mark.Seq) == r.state.Revision
		}) > 0
	}
	s.listed = append(s.listed, atRisk...)
	w.command(r.AcceptLoss(atRisk, w.second(), r.Survivors...), func(err error) {
		if w.say(nil, "giving up %v: %v", atRisk, err); err == nil && len(atRisk) > 0 {
			w.reach("accept loss")
		}
	})
	return false
}

func (s *salvage) refoundRoot(r *rollCall) {
	w := s.w
	members := r.Survivors[:1+w.rand.IntN(min(len(r.Survivors), w.peers))]
	n := w.node(members[0])
	s.refounder, s.boot = n, n.bootID
	n.step(func() {
		err := n.core.RefoundRoot(root.Refounding{Members: members, Held: r.Held}, func() {
			w.note(n, "refound root", members)
			s.refounder = nil
		})
		w.require(err == nil, "cannot refound the root: %v", err)
	})
}
