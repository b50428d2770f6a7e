package sim

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A peer that is proven wrongly loses a write only if its disk is old too, and the right two of the
// others then fail. This file checks how every peer comes to be proven, whatever its disk holds.

// proofs is what the checkers know of the proving in one ensemble.
type proofs struct {
	exchanges map[quorum.Epoch]*exchange
	// vouched has, for each boot, the state that the first seal to vouch for it described.
	vouched map[quorum.Boot]ensemble.Mark
	// sent counts messages, and so puts them in order.
	sent int
}

// exchange is the messages of one epoch. Its times are values of proofs.sent.
type exchange struct {
	views []quorum.View
	// asked is when each round was first sent, and answered the latest of those times that a node has answered.
	asked    map[round]int
	answered map[quorum.NodeID]int
	// spoke is when each boot first promised or acknowledged.
	spoke map[quorum.Boot]int
}

// round is one of a candidate's rounds of confirming, or one of a leader's.
type round struct {
	confirming bool
	number     uint64
}

func (p *proofs) exchange(e quorum.Epoch) *exchange {
	if p.exchanges == nil {
		p.exchanges = map[quorum.Epoch]*exchange{}
		p.vouched = map[quorum.Boot]ensemble.Mark{}
	}
	if p.exchanges[e] == nil {
		p.exchanges[e] = &exchange{asked: map[round]int{}, answered: map[quorum.NodeID]int{}, spoke: map[quorum.Boot]int{}}
	}
	return p.exchanges[e]
}

// checkVouch checks that a leader vouches for a boot only when a majority have answered a round that
// began after that boot spoke. Otherwise the boot may have helped a later epoch and forgotten it (F1).
func (w *world) checkVouch(sender *node, m *ensemble.Message) {
	if m.Epoch.IsZero() {
		return
	}
	l := w.ledger(m.Ensemble)
	l.sent++
	x := l.exchange(m.Epoch)
	r := round{m.Kind == ensemble.Confirm || m.Kind == ensemble.Confirmed, m.Round}
	switch m.Kind {
	case ensemble.Confirm, ensemble.Seal, ensemble.Write:
		if x.asked[r] == 0 {
			x.asked[r] = l.sent
		}
		known := func(v quorum.View) bool { return v.Version == m.View.Version }
		if m.HasLists() && !slices.ContainsFunc(x.views, known) {
			x.views = append(x.views, m.View)
		}
	case ensemble.Confirmed, ensemble.Ack:
		x.answered[sender.id] = max(x.answered[sender.id], x.asked[r])
	}
	speaks := m.Kind == ensemble.Promise || m.Kind == ensemble.Ack || m.Kind == ensemble.SitsOut
	if speaks && x.spoke[m.Boot] == 0 {
		x.spoke[m.Boot] = l.sent
	}
	if m.Kind != ensemble.Seal || m.Vouch == 0 {
		return
	}
	spoke := x.spoke[m.Vouch]
	answeredSince := func(n *node) bool { return n == sender || x.answered[n.id] > spoke }
	confirms := func(v quorum.View) bool { return w.most(v.Old, answeredSince) && w.most(newList(v), answeredSince) }
	if spoke == 0 || !slices.ContainsFunc(x.views, confirms) {
		w.fail("proven too soon: %v sends %v, though no majority has answered a round begun after that boot spoke", sender, m)
	}
	described := ensemble.Mark{Epoch: m.Epoch, Seq: m.Seq}
	if first, ok := l.vouched[m.Vouch]; !ok || described.Less(first) {
		l.vouched[m.Vouch] = described
	}
}

// checkNewProof checks that a peer which has just become proven holds a state that it was vouched for in.
func (w *world) checkNewProof(n *node, l *ledger) {
	p := n.peer(l.id)
	sealedItself := p.Mark.Epoch.Boot == n.bootID
	if n.peers[l.id+1].proof.may || !p.Proven() || sealedItself {
		return
	}
	if least, ok := l.vouched[n.bootID]; !ok || p.Mark.Less(least) {
		w.fail("proven too soon: %v holds only %v of ensemble %d, and was vouched for at %v", n, p.Mark, l.id, least)
	}
}

// checkToken checks a node that has just started. It may now answer from all that its disk holds, so
// its token must no longer accept the disk as it was one batch earlier.
func (w *world) checkToken(n *node) {
	if n.token == nil || len(n.disk.synced) < 2 {
		return
	}
	older := n.disk.asOf(len(n.disk.synced) - 1)
	image, err := older.load()
	w.require(err == nil, "%v cannot read its older disk: %v", n, err)
	w.require(!n.token.Accepts(image), "the token of %v accepts a disk that lacks its last batch", n)
}
