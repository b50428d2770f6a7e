package sim

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// This file has the ways in which restarted peers serve without all the others: tokens
// (core.Token), a limit on the wait for one missing peer (meta.Cluster.ResumeAfter), and trust in a majority's disks.

// restartsOf gives three seeds in seven tokens, and three a limit on the wait, which in Run one of them has with a majority. The limit is given to
// clusters of any size, though init would refuse it, since elections must not rely on that.
func restartsOf(seed uint64, lease time.Duration) (tokens bool, resumeAfter time.Duration) {
	kind := seed % 7
	if kind >= 4 {
		resumeAfter = lease << (seed / 7 % 4) / 4
	}
	return 2 <= kind && kind <= 4, resumeAfter
}

func (w *world) limitTheWait(genesis meta.Delta) {
	for _, rec := range genesis.Records {
		if cluster, ok := rec.(*meta.Cluster); ok {
			cluster.ResumeAfter, cluster.ResumeWithMajority = w.resumeAfter, w.withMajority
		}
	}
}

// mayExcuse reports whether an election in a list may do without one peer.
func (w *world) mayExcuse(list quorum.List) bool {
	return w.resumeAfter != 0 && !w.resumeIsOff && len(list) >= 5
}

// turnResumeOff does what tutti set --resume-after 0 does. Once every node has heard, disks may be
// old in the full number again, and those disks remember the setting.
func (w *world) turnResumeOff() {
	w.persist(func() bool {
		unheard := w.nodesWhere(func(n *node) bool { return n.mayRememberResume && !n.lost && !w.removed(n) && len(n.disk.synced) > 0 })
		w.resumeIsOff = len(unheard) == 0 && w.latest.Cluster.ResumeAfter == 0
		if w.resumeIsOff {
			w.note(nil, "resuming turned off")
		}
		return w.resumeIsOff
	}, func() { w.command(root.SetResumeAfter(0), func(error) {}) })
}

// witnessesOf returns the nodes whose disks show that a node has had more than is on the given one.
func (w *world) witnessesOf(n *node, other disk) (witnesses quorum.List) {
	lineageOf := func(d disk) lineage.Record {
		image, err := load(slices.DeleteFunc(d.log(), func(r record) bool { return r.partition != 0 }))
		w.require(err == nil, "a disk cannot be read: %v", err)
		return image.Lineage()
	}
	has := lineageOf(other)
	for _, o := range w.nodes {
		if o != n && has.Lacks(o.id, lineageOf(o.disk).Seen(n.id)) {
			witnesses = append(witnesses, o.id)
		}
	}
	return witnesses
}

// willBeNoticed reports whether a node that has been given an old disk is the only one, and every member of its ensembles is a witness.
// Where a majority trusts its disks, no other old disk is borne.
func (w *world) willBeNoticed(n *node) bool {
	for _, l := range w.ledgers {
		for _, v := range l.views {
			for _, id := range v.Members() {
				if v.Has(n.id) && id != n.id && (!n.witnesses.Has(id) || w.node(id).peers[l.id+1].rolledBack) {
					return false
				}
			}
		}
	}
	return true
}

// proof is what the checkers know of whether a peer will be proven after a restart.
type proof struct {
	// may is set if it was proven when it last ran, and must if that had reached its disk too.
	may, must bool
}

func (n *node) noteProof(id quorum.EnsembleID) {
	known := &n.peers[id+1].proof
	known.may = n.peer(id).Proven()
	known.must = known.may && n.token != nil && !n.peer(id).Mark.IsZero() && (known.must || n.settled())
}

// loseMemory reboots the machine of a node that has stopped.
func (n *node) loseMemory() {
	n.token = nil
	n.clock.reboot()
	n.forgetProofs()
}

func (n *node) forgetProofs() {
	for i := range n.peers {
		n.peers[i].proof = proof{}
	}
}

// stopAsDisproved does what a node and its supervisor do.
func (n *node) stopAsDisproved() {
	n.w.note(n, "disproved node stops")
	looksResumed := false
	for i := range n.peers {
		if p := n.peer(quorum.EnsembleID(i - 1)); p != nil && p.Proven() && p.ProvenAt != 0 && p.ProvenAt <= n.lostStep {
			looksResumed = true
		}
	}
	n.crash()
	// If a disk and its clock have both gone back, the run that it has lost looks later than this one, as after a resume.
	if n.resumed || n.w.wildClocks && looksResumed {
		n.forgetProofs()
	}
	n.w.after(n.w.lease, n.boot)
}

// findToken returns what the node's runtime directory holds.
func (n *node) findToken() *core.Token {
	if n.w.tokens && n.token == nil {
		n.token = new(core.Token)
	}
	return n.token
}

// checkProof checks a peer that has just started.
func (w *world) checkProof(n *node, id quorum.EnsembleID, before, now standing) {
	p, known := n.peer(id), n.peers[id+1].proof
	if p == nil {
		return
	}
	self := n.core.Meta().Node(n.id)
	givenUp := n.core.Status().Lost.Has(n.id) || self != nil && self.State >= meta.Lost
	switch {
	case w.inInit && id == quorum.Root:
		n.noteProof(id)
	case p.Proven() && (!known.may || givenUp || p.Mark.IsZero()):
		w.fail("%v starts proven in ensemble %d, though it was unproven, is lost, or has an old disk", n, id)
	case p.Proven():
		w.note(n, "still proven after a restart", id)
	case known.must && !givenUp && now.mark == before.mark:
		w.fail("no recovery: %v starts unproven in ensemble %d, though its disk is current", n, id)
	}
}

// checkElection checks the promises on which a peer has newly begun to seal, by the view that it had then. Each list
// needs a proven majority, or all of its peers that are not lost, or else all but one, each with the operator's leave.
// Or else it needs a majority that trust their disks, none of them old to the knowledge of another voter.
func (w *world) checkElection(leader *node, id quorum.EnsembleID, v quorum.View) {
	epoch, known := leader.peer(id).Mark.Epoch, &leader.peers[id+1]
	if epoch.Boot != leader.bootID || epoch == known.sealing {
		return
	}
	known.sealing = epoch
	absent := func(n *node) bool { return n.peers[id+1].promised.Less(epoch) }
	awaited := func(n *node) bool { return absent(n) && !n.lost }
	proven := func(n *node) bool {
		if n == leader {
			return n.peers[id+1].proof.may
		}
		return !n.peers[id+1].promisedProven.Less(epoch)
	}
	trusted := func(n *node) bool {
		vetoes := func(o *node) bool { return v.Has(o.id) && !absent(o) && !o.peers[id+1].rolledBack }
		vetoed := n.peers[id+1].rolledBack && n.peers[id+1].lastSoundVote != epoch && !proven(n) && w.count(n.witnesses, vetoes) > 0
		return !absent(n) && !vetoed && slices.Contains(n.peers[id+1].trusting, epoch)
	}
	for _, list := range [...]quorum.List{v.Old, newList(v)} {
		if w.most(list, proven) || w.count(list, awaited) == 0 {
			continue
		}
		if !v.Founding() && w.most(list, trusted) {
			w.note(leader, "elected by a majority that trusts its disks", id)
			continue
		}
		objects := func(n *node) bool { return absent(n) || !slices.Contains(n.peers[id+1].excusing, epoch) }
		excused := len(list) >= 5 && !v.Founding() && w.count(voters(v), objects) == 1
		w.require(excused, "%v is elected in ensemble %d with neither a proven majority nor all of %d", leader, id, list)
		w.note(leader, "elected without a missing peer", id)
	}
}

// lastStep returns how far a disk has got.
func (w *world) lastStep(d disk) uint64 {
	image, err := load(slices.DeleteFunc(d.log(), func(r record) bool { return r.partition != 0 }))
	w.require(err == nil, "a disk cannot be read: %v", err)
	return lineage.Open(image.Lineage(), 1, 0).Step() - 1
}
