package sim

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// An ensemble of five has two failures to spare, and a change of its members must not use one up. So
// in this act one machine dies, an operator keeps peers moving, and other machines reboot, one at a
// time. A rebooted peer is unproven, and only a quorum of the others can prove it. An ensemble that
// has lost its quorum for a moment has therefore lost it until the dead machine returns.

// plannedTasks is what operators can really ask for, unlike the swaps that bypass the planner.
var plannedTasks = []string{"join", "drain", "drain", "undrain", "remove", "rebalance", "cancel moves"}

// hasWholeListsOfFive reports whether every ensemble has five peers, none of which has been given up.
func (w *world) hasWholeListsOfFive() bool {
	return !slices.ContainsFunc(w.ledgers, func(l *ledger) bool {
		return w.count(w.latest.Ensemble(l.id).View.Old, (*node).member) != 5
	})
}

// moveBesideADeadNode plays the act, on a cluster that has recovered.
func (w *world) moveBesideADeadNode() {
	w.say(nil, "moves beside a dead node begin")
	w.enduredAt = w.now + w.leases(enduranceLeases)
	w.tasks = plannedTasks
	w.command(tasks["join"](w.nodes[0]), func(error) {})
	for range 6 {
		w.after(w.upTo(w.leases(enduranceLeases/2)), w.operate)
	}
	m := &machines{w: w, dead: w.anyNode((*node).member)}
	w.after(w.upTo(w.leases(pick(w.rand, 0.0, 4, 16))), m.dead.crash)
	// Each stage of a change is short, so most reboots are aimed at one.
	w.onView = func(v quorum.View) {
		if w.chance(0.3) {
			delay := w.upTo(pick[time.Duration](w.rand, 0, 1, 8) * (w.latency + w.syncTime))
			w.after(delay, func() { m.rebootOneOf(v) })
		}
	}
	var watches []*lookout
	for _, l := range w.ledgers {
		watches = append(watches, w.startWatch(l.id))
	}
	w.whileEnduring(func() {
		for _, lookout := range watches {
			lookout.demandProgress([]*node{m.dead, m.rebooted}, 2)
		}
	})
	w.onView = nil
}

// machines is the two that are at fault in the act.
type machines struct {
	w *world
	// rebooted is the last to have been, or nil.
	dead, rebooted *node
}

// rebootOneOf reboots a member of a view, unless the last machine has yet to recover from its reboot.
func (m *machines) rebootOneOf(v quorum.View) {
	w := m.w
	n := w.node(pick(w.rand, v.Members()...))
	if w.now >= w.enduredAt || n == m.dead || !n.up() || !m.recovered() {
		return
	}
	if v.Changing() && v.Has(m.dead.id) && !m.dead.up() {
		w.note(n, "reboot during a move beside a dead node")
	}
	m.rebooted = n
	n.crash()
	n.loseMemory()
	w.after(w.upTo(w.leases(pick(w.rand, 0.1, 3))), n.boot)
}

// recovered reports whether the last machine to reboot is proven wherever it is a member.
func (m *machines) recovered() bool {
	n := m.rebooted
	if n == nil || n.gone {
		return true
	}
	return n.up() && !slices.ContainsFunc(m.w.ledgers, func(l *ledger) bool {
		proven := n.peer(l.id) != nil && n.peer(l.id).Proven()
		return m.w.latest.Ensemble(l.id).View.Has(n.id) && !proven
	})
}
