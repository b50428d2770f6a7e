package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
	"github.com/brightgate/tutti/internal/root"
)

// task is something that an operator may ask of the root, perhaps about a given node.
type task struct {
	name    string
	command func(*node) root.Command
}

func (t task) String() string { return t.name }

func allTasks() []task {
	return []task{
		{"join", func(n *node) root.Command {
			if w := n.w; len(w.nodes) < 9 {
				w.join(w.newNode(fmt.Sprint("n", len(w.nodes)+1)))
			}
			return root.Rebalance(0)
		}},
		{"drain", func(n *node) root.Command { return root.Drain(n.name) }},
		{"undrain", func(n *node) root.Command { return root.Undrain(n.name) }},
		{"remove", func(n *node) root.Command { return root.Remove(n.name) }},
		{"rebalance", func(n *node) root.Command { return root.Rebalance(n.w.rand.IntN(3)) }},
		{"cancel moves", func(*node) root.Command { return root.CancelMoves() }},
		{"prefer", func(n *node) root.Command { return root.Prefer(n.name, n.w.ensembles) }},
		{"swap a peer", func(n *node) root.Command { return n.w.reshuffle(pick(n.w.rand, n.w.ledgers...).id, 1) }},
		{"swap any peers", func(n *node) root.Command {
			return n.w.reshuffle(pick(n.w.rand, n.w.ledgers[1:]...).id, pick(n.w.rand, 1, 2, n.w.peers))
		}},
	}
}

func (w *world) operate() {
	if n := w.anyNode(func(n *node) bool { return !n.gone }); n != nil {
		t := pick(w.rand, w.tasks...)
		w.say(n, "operator asks: %s", t.name)
		w.command(t.command(n), func(err error) {
			if err == nil {
				w.note(n, t.name)
			}
		})
	}
}

// command sends a command once, to a node that thinks that it leads the root. done may never be called.
func (w *world) command(cmd root.Command, done func(error)) {
	n := w.anyNode(func(n *node) bool { return n.peer(quorum.Root) != nil && !n.peer(quorum.Root).Committed().IsZero() })
	if n != nil {
		n.later(0, func() { n.core.Command(cmd, done) })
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

// join has the root admit a node, which then starts from the metadata of one that knows of it.
func (w *world) join(n *node) {
	w.persist(func() bool { return n.gone || len(n.disk.synced) > 0 }, func() {
		if seed := w.anyNode(func(o *node) bool { return o.up() && o.meta.Node(n.id) != nil }); seed != nil {
			n.install(seed.meta.Since(0))
			n.boot()
		} else {
			w.command(root.Join(*n.record()), func(error) {})
		}
	})
}

// replace tells any one node that another is lost, as tutti recover --lost does, and joins a
// successor: the same machine with an empty disk, or a new one.
func (w *world) replace(lost *node) {
	w.persist(func() bool { return w.latest.Node(lost.id) == nil || w.latest.Node(lost.id).State >= meta.Lost }, func() {
		// One that has the news on its disk passes it on.
		member := func(n *node) bool { return n.awake() && !n.lost && !w.removed(n) }
		knows := func(n *node) bool { return member(n) && n.core.Status().Lost.Has(lost.id) }
		if n := w.anyNode(member); n != nil && !slices.ContainsFunc(w.nodes, knows) {
			n.step(func() { n.core.MarkLost(lost.id, func() { w.note(n, "recover --lost", lost) }) })
		}
	})
	w.join(w.newNode(pick(w.rand, lost.name, lost.name, fmt.Sprint("n", len(w.nodes)+1))))
}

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
		if e == nil || e.View.Joint() {
			return abort(id)(s)
		}
		var in, out quorum.List
		for _, i := range order {
			n := w.nodes[i]
			if rec := s.Node(n.id); e.View.Has(n.id) {
				out = append(out, n.id)
			} else if rec != nil && rec.State == meta.Active && !n.lost {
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
		if s.Ensemble(id) == nil || s.Ensemble(id).View.Joint() || list.Same(s.Ensemble(id).View.Old) {
			return nil, errNotNow
		}
		e := *s.Ensemble(id)
		e.View, e.Target = e.View.Begin(list), list
		return []meta.Record{&e}, nil
	}
}

func abort(id quorum.EnsembleID) root.Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if s.Ensemble(id) == nil || !s.Ensemble(id).View.Joint() || s.Ensemble(id).View.Founding() {
			return nil, errNotNow
		}
		e := *s.Ensemble(id)
		if e.View, e.Target = e.View.Abort(), nil; !e.View.Has(e.Preferred) {
			e.Preferred = e.View.Old[0]
		}
		return []meta.Record{&e}, nil
	}
}
