package sim

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A read that shows something uncommitted is wrong only if its leader then fails before the commit,
// which a run seldom arranges. So every read that is answered at once is compared with the committed
// state, of which the checkers keep a copy of their own.

// shadow is a leader's keys as they were after each step, from its last commit on.
type shadow struct {
	epoch  quorum.Epoch
	states []shadowState
}

type shadowState struct {
	seq table.Seq
	// versions has one for each key, which is zero if the key is absent or has ended.
	versions []table.Seq
}

// noteKeys follows every step of a peer.
func (w *world) noteKeys(n *node, l *ledger) {
	p, s := n.peer(l.id), &n.peers[l.id+1].shadow
	if l.id == quorum.Root || p.Mark.Epoch.Boot != n.bootID {
		return
	}
	if s.epoch != p.Mark.Epoch {
		*s = shadow{epoch: p.Mark.Epoch}
	}
	committed := p.Committed().Seq
	s.states = slices.DeleteFunc(s.states, func(old shadowState) bool { return old.seq < committed })
	if len(s.states) > 0 && s.states[len(s.states)-1].seq == p.Mark.Seq {
		return
	}
	versions, horizon := make([]table.Seq, w.keys), p.Keys.Horizon()
	for key := range versions {
		if e, ok := p.Keys.Get(keyName(key)); ok && !horizon.Ends(e) {
			versions[key] = e.Version
		}
	}
	s.states = append(s.states, shadowState{p.Mark.Seq, versions})
}

// checkRead checks a request that has just been answered without a write.
func (w *world) checkRead(r *request) {
	p, s := r.node.peer(r.ensemble), &r.node.peers[r.ensemble+1].shadow
	committed := p.Committed()
	if committed != p.Mark && r.mayPass {
		w.reach("read passes a write")
	}
	// A step that makes several writes leaves a state only for the last of them.
	if s.epoch != committed.Epoch || len(s.states) == 0 || s.states[0].seq != committed.Seq {
		return
	}
	for i, key := range r.keys {
		if want := s.states[0].versions[key]; r.seen[i] != want {
			w.fail("uncommitted state is shown: %v sees version %d of key %d, and %d is committed", r, r.seen[i], key, want)
		}
	}
}
