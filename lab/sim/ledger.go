package sim

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// ledger is what the checkers know of one ensemble.
type ledger struct {
	timekeeping
	// digests has the state that each mark has been seen to name.
	digests map[ensemble.Mark]table.Digest
	// highestCommitted is the highest mark that any leader has committed.
	highestCommitted ensemble.Mark

	id quorum.EnsembleID
	// views is those that the root has decided in the current generation, in the order seen.
	views []quorum.View
	// witness is a key that no write removes, as the latest committed write that set one left
	// it. A state holds every committed write if it has that key at that version or a later one.
	witness table.Entry
	// forgiven is set from the loss of a majority of disks until the ensemble is founded again.
	forgiven bool
	requests []*request
	proofs
}

// peerLedger is what the checkers know of one node's peer of one ensemble.
type peerLedger struct {
	clock clockCopy
	// mark is the last that it was seen to have.
	mark ensemble.Mark

	// promised and held are the highest that have ever been on its disk.
	promised quorum.Epoch
	held     ensemble.Mark
	// committed is the last commit of its own that was checked after a step, and durable the last that was found on enough disks.
	committed, durable ensemble.Mark
	// active is its view as of its last save or step.
	active quorum.View
	// view is the version of the last view of its own that was checked.
	view quorum.Version
	// rolledBack is set from the time that it is given an old disk until it is proven.
	rolledBack bool
	// lastSoundVote is what it had promised until then. That vote may still be on its way, and no witness can veto it.
	lastSoundVote quorum.Epoch
	proof         proof
	// lastPromised is what it had promised after its last step.
	lastPromised quorum.Epoch
	// promisedProven is the highest epoch that it has told a candidate it promised while proven.
	promisedProven quorum.Epoch
	// excusing is the epochs that it has promised while its metadata had --resume-after. An old disk
	// cannot take back a vote that has been given.
	excusing []quorum.Epoch
	// trusting is the same for --resume-with-majority.
	trusting []quorum.Epoch
	// shadow is its keys after each of its uncommitted writes, while it leads.
	shadow shadow
	// sealing is the last epoch of its own that it was seen to have a mark in.
	sealing quorum.Epoch
}

func (w *world) ledger(id quorum.EnsembleID) *ledger { return w.ledgers[id+1] }

// findWitness returns a witness of the latest write up to seq that has one, in a leader's state.
// None of the root's keys is ever removed; elsewhere, no receipt is.
func (l *ledger) findWitness(p *ensemble.Peer, seq table.Seq) (witness table.Entry) {
	consider := func(e table.Entry) {
		if e.Version <= seq && e.Version > witness.Version {
			witness = e
		}
	}
	if l.id == quorum.Root {
		for e := range p.Keys.All() {
			consider(e)
		}
	}
	for _, r := range slices.Backward(l.requests) {
		if r.wrote && r.version <= seq && r.version > witness.Version {
			e, _ := p.Keys.Get(receiptName(r.id))
			consider(e)
		}
	}
	return witness
}

func has(p *ensemble.Peer, witness table.Entry) bool {
	if witness.Version == 0 {
		return true
	}
	if p == nil {
		return false
	}
	e, _ := p.Keys.Get(witness.Key)
	return e.Version >= witness.Version
}

func (l *ledger) noteView(v quorum.View) {
	if len(l.views) > 0 && v.Generation > l.views[0].Generation {
		l.views, l.witness, l.forgiven = nil, table.Entry{}, false
	}
	if len(l.views) == 0 || v.Generation == l.views[0].Generation &&
		!slices.ContainsFunc(l.views, func(o quorum.View) bool { return o.Version == v.Version }) {
		l.views = append(l.views, v)
	}
}

// tolerable reports whether the disks that are old or lost are few enough for the protocol's
// claims to hold: a minority of every list, where an old disk counts against a past list until
// it has a later view. Where elections may do without a peer, that one counts as an old disk.
func (w *world) tolerable() bool {
	for _, l := range w.ledgers {
		for _, v := range l.views {
			old := func(n *node) bool {
				oldKeys := n.peers[l.id+1].rolledBack && n.disk.peer(l.id).view <= v.Version
				oldSetting := w.resumeIsOff && n.mayRememberResume && len(v.Old) >= 5
				return oldKeys || oldSetting
			}
			bad := func(n *node) bool { return n.lost || old(n) }
			for _, list := range [...]quorum.List{v.Old, v.New} {
				if len(list) > 0 && 2*w.count(list, bad) >= len(list) {
					return false
				}
				if w.mayExcuse(list) && 2*(w.count(list, old)+1) >= len(list) {
					return false
				}
			}
		}
	}
	return true
}

func (w *world) count(list quorum.List, test func(*node) bool) (count int) {
	for _, id := range list {
		if test(w.node(id)) {
			count++
		}
	}
	return count
}

// newList returns the list of which a quorum needs a majority besides the old one, if there is one.
func newList(v quorum.View) quorum.List {
	if v.Learning {
		return nil
	}
	return v.New
}

// voters returns the members of a view that are not learners.
func voters(v quorum.View) quorum.List { return slices.Concat(v.Old, newList(v).Without(v.Old...)) }

// most reports whether test holds for a majority of a list, or there is no list. The checkers
// count for themselves, since package quorum is among the things being checked.
func (w *world) most(list quorum.List, test func(*node) bool) bool {
	return len(list) == 0 || 2*w.count(list, test) > len(list)
}
