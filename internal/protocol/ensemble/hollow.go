package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
)

// A repair keeps a peer's old state beside the new, because an election may need the old one. But once a later mark is
// committed, every election finds that or a higher one, with the peer or without it. So the old state can never be
// chosen again, and all that the peer's vote still says is that its disk is not an empty one.
//
// A follower without room for both therefore asks its leader what is committed. If that is beyond its own mark, it keeps only
// its draft, and finishes the repair in place. Meanwhile its mark is hollow: below every real one, and yet not zero.

var hollow = Mark{Epoch: quorum.Epoch{Boot: 1}}

// NamesState reports whether the keys under a mark are a state that the ensemble has had. Otherwise they are an unfinished copy.
func (m Mark) NamesState() bool { return !m.IsZero() && m != hollow }

// mustHollow reports whether only its old state keeps this peer from catching up. Other drafts have had time to give way.
func (s *sparing) mustHollow(source repair.Summary) bool {
	p, env := s.peer, s.peer.env
	// The headroom leaves out what is reserved for feeds, whose entries may be most of the source.
	forFeeds := max(env.Meta().Cluster.Feeds.Reserved()-p.Keys.Records().Feeds, 0)
	fits := source.Bytes <= s.slightlyGrown() || int64(source.Bytes-p.Keys.Bytes()) <= env.Headroom+int64(s.drafted)+forFeeds
	blocked := env.RepairRoom < 0 && s.hasLargeDraft() && env.largeRepair == p && env.Now >= env.largeRepairAt.Add(env.stall())
	return fits && blocked && !p.View.Founding()
}

// askToHollow follows a seal that this peer sits out.
func (s *sparing) askToHollow(seal *Message) {
	if s.mustHollow(seal.Summary) {
		s.peer.reply(seal.Epoch.Node, seal, &Message{Kind: Cramped})
	}
}

func (s *sparing) onCramped(from quorum.NodeID) {
	p := s.peer
	if committed := p.Committed(); !committed.IsZero() {
		p.send(from, &Message{Kind: Passed, Epoch: committed.Epoch, Mark: committed, Summary: p.summary()})
	} else if mark, dispensable := s.dispensableState(from); dispensable {
		p.send(from, &Message{Kind: Passed, Epoch: p.lead.epoch, Mark: Mark{mark.Epoch, mark.Seq + 1}, Summary: p.summary()})
	}
}

// promisers has the marks with which proven members promised a leader's epoch, and the view under which it won.
type promisers struct {
	view  quorum.Version
	marks map[quorum.NodeID]Mark
}

func (ps *promisers) note(id quorum.NodeID, mark Mark, proven bool) {
	if ps.marks == nil {
		ps.marks = map[quorum.NodeID]Mark{}
	}
	if proven {
		ps.marks[id] = mark
	}
}

// dispensableState is for a leader that waits for this very member, and so can commit nothing. Its state is not needed
// either if a quorum of others have promised with higher marks, since every election hears one of those. Of two equal marks, that of
// the higher node counts as higher. So no two peers rely on each other, and the highest to give its state up still leaves a quorum.
func (s *sparing) dispensableState(id quorum.NodeID) (Mark, bool) {
	p, l := s.peer, s.peer.lead
	if l == nil || l.promisers.view != p.View.Version || p.View.Changing() {
		return Mark{}, false
	}
	own := l.promisers.marks[id]
	higher := p.membersWhere(func(_ int, other quorum.NodeID) bool {
		mark := l.promisers.marks[other]
		return own.Less(mark) || own == mark && id < other
	})
	return own, own.NamesState() && p.rule.Met(higher)
}

func (s *sparing) onPassed(m *Message) {
	p := s.peer
	if m.Epoch == p.Promised && m.View.Version == p.View.Version && p.Mark.Less(m.Mark) && s.mustHollow(m.Summary) {
		p.Keys = *p.Draft
		p.dropDraft()
		p.repair = nil
		p.setMark(hollow, elapsed.Clock{})
	}
}
