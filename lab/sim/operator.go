package sim

import (
	"errors"
	"fmt"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// tasks is what an operator may ask of the root, perhaps about the given node.
var tasks = map[string]func(*node) root.Command{
	"join": func(n *node) root.Command {
		if w := n.w; len(w.nodes) < 9 {
			w.join(w.newNode(fmt.Sprint("n", len(w.nodes)+1)))
		}
		return root.Rebalance(0)
	},
	"drain":        func(n *node) root.Command { return root.Drain(n.name) },
	"undrain":      func(n *node) root.Command { return root.Undrain(n.name) },
	"remove":       func(n *node) root.Command { return root.Remove(n.name) },
	"rebalance":    func(n *node) root.Command { return root.Rebalance(n.w.rand.IntN(3)) },
	"cancel moves": func(*node) root.Command { return root.CancelMoves() },
	"prefer":       func(n *node) root.Command { return root.Prefer(n.name, n.w.ensembles) },
	"swap a peer":  func(n *node) root.Command { return n.w.reshuffle(pick(n.w.rand, n.w.ledgers...).id, 1) },
	"swap any peers": func(n *node) root.Command {
		return n.w.reshuffle(pick(n.w.rand, n.w.ledgers[1:]...).id, pick(n.w.rand, 1, 2, n.w.peers))
	},
}

func (w *world) operate() {
	if n := w.anyNode(func(n *node) bool { return !n.gone }); n != nil {
		task := pick(w.rand, w.tasks...)
		w.say(n, "operator asks: %s", task)
		w.command(tasks[task](n), func(err error) {
			if err == nil {
				w.note(n, task)
			}
		})
	}
}

// command sends a command once, to a node that thinks that it leads the root. done may never be called.
func (w *world) command(cmd root.Command, done func(error)) {
	n := w.anyNode(func(n *node) bool { return n.peer(quorum.Root) != nil && !n.peer(quorum.Root).Committed().IsZero() })
	if n != nil {
		n.submit(cmd, done)
	}
}

// persist repeats an attempt until it is done, and is what the run waits for before it may end.
func (w *world) persist(done func() bool, attempt func()) {
	if done() {
		return
	}
	attempt()
	w.chores++
	w.after(w.lease, func() {
		w.chores--
		w.persist(done, attempt)
	})
}

// join has the root admit a node, which then starts from the metadata of a member that has its record.
func (w *world) join(n *node) {
	w.persist(func() bool { return n.gone || len(n.disk.synced) > 0 }, func() {
		if w.latest.Node(n.id) == nil {
			w.command(root.Join(*n.record()), func(error) {})
		} else if seed := w.anyNode(func(m *node) bool { return m.member() && m.meta.Node(n.id) != nil }); seed != nil {
			n.install(seed.meta.Since(0))
			n.boot()
		}
	})
}

// replace tells any one node that another is lost, as tutti recover --lost does, and joins a
// successor: the same machine with an empty disk, or a new one.
func (w *world) replace(lost *node) {
	w.declareLost(lost)
	w.join(w.newNode(pick(w.rand, lost.name, lost.name, fmt.Sprint("n", len(w.nodes)+1))))
}

func (w *world) declareLost(lost *node) {
	// It takes only one that has the news to pass it on; but that one may be lost in turn.
	w.persist(func() bool { return w.latest.Node(lost.id) == nil || w.allKnowLost(lost) }, func() {
		if n := w.anyNode((*node).member); n != nil && w.anyNode(lost.knownLostTo) == nil {
			n.step(func() { n.core.MarkLost(lost.id, func() { w.note(n, "recover --lost", lost) }) })
		}
	})
}

func (w *world) allKnowLost(lost *node) bool {
	return !w.stormy && w.anyNode(func(n *node) bool { return n.member() && !lost.knownLostTo(n) }) == nil &&
		len(w.nodesWhere(lost.knownLostTo)) > 0 // Every node may still be paused.
}

func (n *node) knownLostTo(o *node) bool {
	return o.member() && (o.core.Status().Lost.Has(n.id) || o.meta.Node(n.id) != nil && o.meta.Node(n.id).State == meta.Removed)
}

// member reports whether an operator could turn to the node.
func (n *node) member() bool { return n.awake() && !n.lost && !n.w.removed(n) }

func (w *world) removed(n *node) bool {
	rec := w.latest.Node(n.id)
	return rec != nil && rec.State == meta.Removed
}

// reshuffle does what the protocol allows and the planner would not: it aborts an ensemble's
// joint view, or begins one that swaps up to count members for any other nodes at once.
func (w *world) reshuffle(id quorum.EnsembleID, count int) root.Command {
	order := w.rand.Perm(len(w.nodes))
	return func(s *meta.State) ([]meta.Record, error) {
		e := s.Ensemble(id)
		if e == nil || e.View.Changing() {
			return abort(id)(s)
		}
		var in, out quorum.List
		for _, i := range order {
			n := w.nodes[i]
			if rec := s.Node(n.id); e.View.Has(n.id) {
				out = append(out, n.id)
			} else if rec != nil && rec.State == meta.Active && !n.lost && (id != quorum.Root || len(n.disk.synced) > 0) {
				// Like the root itself, this never puts a node that has not started into the root's view.
				in = append(in, n.id)
			}
		}
		swaps := min(count, len(in), len(out))
		return moveTo(id, append(e.View.Old.Without(out[:swaps]...), in[:swaps]...))(s)
	}
}

var errNotNow = errors.New("the ensemble's view does not allow that")

// moveTo begins a change to any list. The root finishes it, or aborts it, by itself.
func moveTo(id quorum.EnsembleID, list quorum.List) root.Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if s.Ensemble(id) == nil || s.Ensemble(id).View.Changing() || list.Same(s.Ensemble(id).View.Old) {
			return nil, errNotNow
		}
		e := *s.Ensemble(id)
		e.View, e.Target = e.View.Begin(list), list
		return []meta.Record{&e}, nil
	}
}

func abort(id quorum.EnsembleID) root.Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if s.Ensemble(id) == nil || !s.Ensemble(id).View.Changing() || s.Ensemble(id).View.Founding() {
			return nil, errNotNow
		}
		e := *s.Ensemble(id)
		if e.View, e.Target = e.View.Abort(), nil; !e.View.Has(e.Preferred) {
			e.Preferred = e.View.Old[0]
		}
		return []meta.Record{&e}, nil
	}
}
