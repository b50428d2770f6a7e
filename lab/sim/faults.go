package sim

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// faults is what can happen to a running node.
var faults = map[string]func(*node){
	"crash":                  (*node).restart,
	"old disk":               (*node).restartFromBackup,
	"empty disk":             (*node).wipe,
	"power cut":              (*node).cutPower,
	"graceful restart":       (*node).leave,
	"pause":                  func(n *node) { n.pause(n.w.while()) },
	"jam":                    func(n *node) { n.jam(n.w.while()) },
	"starve":                 func(n *node) { n.starve(n.w.while()) },
	"suspend":                func(n *node) { n.suspend(n.w.while()) },
	"stalled disk":           func(n *node) { n.stalledUntil = n.w.now + n.w.while() },
	"full disk":              (*node).fillDisk,
	"restart on a full disk": (*node).restartFull,
	"wall clock step":        (*node).stepClock,
	"shared wrong time":      (*node).shareWrongTime,
	"partition":              func(n *node) { n.cutOff(true, true) },
	"one-way cut":            func(n *node) { out := n.w.chance(0.5); n.cutOff(out, !out) },
	"partial cut":            (*node).cutSomeLinks,
	"lag":                    (*node).lagAWhile,
	"data lane cut":          (*node).cutData,
}

// suffer runs clients and operators while faults strike.
func (w *world) suffer() {
	w.pass(w.calmFirst)
	w.stormy, w.ambushes = true, 12
	if w.wildClocks {
		w.scrambleClocks()
	}
	w.every(w.requestGap, w.shop)
	w.market.admit()
	w.every(w.taskGap, w.operate)
	if w.resumeAfter != 0 && w.chance(0.5) {
		w.after(w.upTo(w.storm/4), w.turnResumeOff)
	}
	w.every(w.faultGap, func() {
		id := pick(w.rand, w.ledgers...).id
		victim := w.anyNode(func(n *node) bool { return n.serves(id) })
		if victim == nil || w.chance(0.5) {
			victim = w.anyNode((*node).up)
		}
		w.strike(victim)
	})
	for _, n := range w.nodes {
		if w.drift {
			n.clock.bias = pick[time.Duration](w.rand, -1, 0, 1) * (wallclock.Tolerance - time.Millisecond)
			n.wander()
		}
	}
	w.pass(w.storm)
	w.stormy = false
}

func (w *world) strike(n *node) {
	if n != nil && n.up() && w.stormy {
		fault := pick(w.rand, w.faults...)
		w.note(n, fault)
		faults[fault](n)
	}
}

// ambush sets off a fault at a moment of the protocol: just after a message has left, or around
// the time that it arrives. Faults at random times would seldom land in the middle of an election.
func (w *world) ambush(from, to *node, kind ensemble.Kind) {
	if !w.stormy || w.ambushes == 0 || w.ambushKinds&(1<<kind) == 0 || !w.chance(w.ambushOdds) {
		return
	}
	w.ambushes--
	w.reach("ambush")
	if w.chance(0.6) {
		w.after(0, func() { w.strike(from) })
	} else {
		w.after(w.upTo(w.latency+w.syncTime), func() { w.strike(to) })
	}
}

// while returns how long a fault lasts: a blink, about a lease, or several.
func (w *world) while() time.Duration {
	return w.upTo(w.leases(pick(w.rand, 0.05, 0.5, 1.5, 1.5, 3, 8)))
}

func (n *node) restart() {
	n.crash()
	if n.w.tokens && n.w.chance(0.2) {
		n.loseMemory()
	}
	n.w.after(n.w.while(), n.boot)
}

func (n *node) restartFromBackup() {
	w := n.w
	n.restart()
	if w.tokens && len(n.abandoned.synced) > 0 && w.chance(0.5) {
		if n.swapDisk(n.abandoned, true) {
			w.note(n, "disk swapped for one that diverged")
		}
		return
	}
	synced := len(n.disk.synced)
	if n.rollBack(max(1, pick(w.rand, 1, synced-1, synced-2, synced-1-w.rand.IntN(8), 1+w.rand.IntN(synced)))) {
		w.note(n, "disk rolled back", synced, len(n.disk.synced))
	}
}

// rollBack leaves a stopped node only its first few batches, if the protocol tolerates that.
func (n *node) rollBack(keep int) bool { return n.swapDisk(n.disk.asOf(keep), keep < n.answeredFrom) }

// swapDisk gives a stopped node another disk, if the protocol tolerates that. A stale one lacks
// something that the node may have reported.
func (n *node) swapDisk(other disk, stale bool) bool {
	disk, peers, remembered := n.disk, slices.Clone(n.peers), n.mayRememberResume
	witnesses := n.witnesses
	n.disk, n.witnesses = other, n.w.witnessesOf(n, other)
	n.mayRememberResume = n.w.resumeAfter != 0
	for i := range n.peers {
		if known := &n.peers[i]; !known.rolledBack {
			known.rolledBack, known.lastSoundVote = true, known.promised
		}
	}
	if !n.w.tolerable() || n.w.withMajority && !n.w.willBeNoticed(n) {
		n.disk, n.peers, n.mayRememberResume, n.witnesses = disk, peers, remembered, witnesses
		return false
	}
	n.clock.saving.diskSwapped = true
	n.lostStep = max(n.lostStep, n.w.lastStep(disk))
	if stale {
		n.abandoned = disk
		n.forgetProofs()
	}
	return true
}

// wipe replaces a node by a new one under the same name. The old one may well live on.
func (n *node) wipe() {
	w := n.w
	if !n.giveUp() {
		return
	}
	if w.chance(0.7) {
		n.destroy()
	} else {
		w.note(n, "lost node lives on")
	}
	w.after(w.while(), func() { w.replace(n) })
}

// giveUp counts a node as lost from now on, if the protocol tolerates that.
func (n *node) giveUp() bool {
	w := n.w
	// The root may yet put those that it has not removed into one list together.
	unremoved := w.nodesWhere(func(o *node) bool { return o.lost && !w.removed(o) })
	if n.lost || 2*(len(unremoved)+1) >= w.peers || len(w.nodes) > maxNodes/2 {
		return false
	}
	// A root of one or two peers grows through lists that tolerate no loss, and may pick this node.
	if len(w.latest.Ensemble(quorum.Root).View.Members()) < 3 {
		return false
	}
	n.lost = true
	n.lost = w.tolerable()
	return n.lost
}

func (n *node) destroy() {
	n.crash()
	n.gone = true
}

// cutPower stops every node at once. Sometimes this one never comes back; and if the others may go
// on without it, it comes back late.
func (n *node) cutPower() {
	for _, o := range n.w.nodes {
		o.crash()
		o.loseMemory()
		if o == n && n.w.resumeAfter != 0 || n.w.withMajority && n.w.chance(0.25) {
			n.w.after(n.w.resumeAfter+n.w.leases(4)+n.w.while(), o.boot)
		} else {
			o.restart()
		}
	}
	if n.w.chance(0.3) && n.giveUp() {
		n.w.note(n, "machine gone after a power cut")
		n.destroy()
		n.w.after(n.w.while(), func() { n.w.replace(n) })
	}
}

func (n *node) leave() {
	boot := n.bootID
	n.step(n.core.Leave)
	n.w.after(n.w.upTo(n.w.lease), func() {
		if n.bootID == boot {
			n.restart()
		}
	})
}

func (n *node) pause(d time.Duration) {
	n.w.checkTimeAfterPauses(n)
	boot := n.bootID
	n.paused = true
	n.w.after(d, func() {
		if n.bootID == boot {
			n.wake()
		}
	})
}

func (n *node) fillDisk() {
	n.core.SetDiskRoom(room.Full + room.Level(n.w.rand.IntN(int(room.None))))
	n.later(n.w.while(), func() { n.core.SetDiskRoom(room.Plenty) })
}

// restartFull makes a peer that is behind, unproven and without the room to catch up.
func (n *node) restartFull() {
	n.crash()
	n.loseMemory()
	n.w.after(n.w.while(), func() {
		n.boot()
		if n.w.stormy {
			n.step(n.fillDisk)
		}
	})
}

// nodeSet has a bit for each node's id.
type nodeSet uint32

func (s nodeSet) has(n *node) bool { return s&(1<<n.id) != 0 }

func (s nodeSet) with(n *node) nodeSet { return s | 1<<n.id }

// interrupt stops the packets that match, for a while.
func (w *world) interrupt(matches func(*packet, *ensemble.Message) bool) {
	c := w.drop(matches)
	c.holds = w.chance(0.4)
	w.after(w.while(), func() {
		w.say(nil, "a cut ends, and lets %d packets through", len(c.held))
		w.mend(c)
	})
}

// cutOff parts a node, alone or with others, from the rest.
func (n *node) cutOff(outward, inward bool) {
	w := n.w
	side := nodeSet(pick(w.rand, 0, w.rand.Uint32()&w.rand.Uint32(), w.rand.Uint32())).with(n)
	w.say(n, "side %v, outward=%t inward=%t", w.nodesWhere(side.has), outward, inward)
	w.interrupt(func(p *packet, _ *ensemble.Message) bool {
		return side.has(p.from) != side.has(p.to) && (outward && side.has(p.from) || inward && side.has(p.to))
	})
}

// cutSomeLinks parts a node from some others, while the rest still hear both.
func (n *node) cutSomeLinks() {
	others := nodeSet(n.w.rand.Uint32())
	n.w.say(n, "from %v", n.w.nodesWhere(others.has))
	n.w.interrupt(func(p *packet, _ *ensemble.Message) bool {
		return p.from == n && others.has(p.to) || p.to == n && others.has(p.from)
	})
}

// cutData stops some of a node's messages and lets its heartbeats through, so that leases hold
// while peers fall behind on writes or on views.
func (n *node) cutData() {
	w := n.w
	others, inward := nodeSet(w.rand.Uint32()|w.rand.Uint32()), w.chance(0.6)
	id, only := pick(w.rand, w.ledgers...).id, w.rand.IntN(3)
	w.say(n, "with %v, inward=%t, %s", w.nodesWhere(others.has), inward, [...]string{"all data", "gossip", "one ensemble"}[only])
	w.interrupt(func(p *packet, m *ensemble.Message) bool {
		return (inward && p.to == n && others.has(p.from) || !inward && p.from == n && others.has(p.to)) &&
			[...]bool{p.class != core.LeaseTraffic, p.class == core.GossipTraffic, isOf(m, id)}[only]
	})
}

func isOf(m *ensemble.Message, id quorum.EnsembleID) bool { return m != nil && m.Ensemble == id }
