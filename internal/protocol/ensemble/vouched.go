package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Proving has two parts. A quorum shows that the leader was still current after the peer's boot began, and
// the peer comes to hold that leader's state. Only the first needs a quorum, and only the second needs room.
// A peer that waited for room before it began might by then find no quorum, and no way to elect one.
//
// So a peer that sits a seal out says so, and is vouched for like any other. It stays unproven, and counts
// for nothing. But if an election later waits for it, it copies the state of a proven member whose mark is
// at least that of the seal, and takes that mark too. It is then just where it would be if that member's
// seals and writes had reached it as well, late, and all its answers had been lost. So it is proven.

// seekVouch follows a seal that this peer sits out.
func (s *sparing) seekVouch(leader quorum.NodeID, m *Message) {
	p := s.peer
	switch {
	case p.proven || !s.vouchedAt.IsZero() || p.View.Founding():
	case m.Vouch == p.env.Boot:
		s.vouchedAt = Mark{m.Epoch, m.Seq}
	default:
		p.reply(leader, m, &Message{Kind: SitsOut, Round: m.Round})
	}
}

// seekProof follows a member's Willing. An overfull peer copies nothing unless the polls have long failed
// although a majority is willing. It keeps to one source for as long as that answers.
func (c *campaign) seekProof(from quorum.NodeID) {
	p, env := c.peer, c.peer.env
	b := c.ballots[from]
	willing := c.votes(c.ballots, func(ballot) bool { return true }).Given
	if !c.hopeless() || !p.rule.Met(willing) || !p.wouldBeProvenBy(b) {
		return
	}
	if c.source == 0 || c.source != from && env.Now.Sub(c.progressAt) >= p.electionPatience() {
		c.source, c.progressAt = from, env.Now
	}
	if c.source == from {
		c.copyProof(&Message{Kind: State, Mark: b.mark, Summary: b.summary})
	}
}

func (s *sparing) wouldBeProvenBy(source ballot) bool {
	return !s.vouchedAt.IsZero() && source.proven && !source.mark.Less(s.vouchedAt)
}

// copyProof takes in the state of the source that seekProof has chosen.
func (c *campaign) copyProof(m *Message) {
	p, env := c.peer, c.peer.env
	b := c.ballots[c.source]
	if m.Mark != b.mark || !p.wouldBeProvenBy(b) {
		return
	}
	// A mark never goes backwards. One that is as high already needs no copy.
	if p.Mark.Less(m.Mark) {
		noRoom := p.lacksRoomToFetch(m.Summary) || env.Health.Room >= room.Overfull && !p.env.takeRepairTurn(p)
		if noRoom && m.Summary.Digest != p.Keys.Digest() && m.Summary.Digest != p.repaired().Digest() {
			p.suspendFetch()
			return
		}
		if m.Reply.Answered > 0 {
			c.progressAt = env.Now
		}
		if !p.catchUp(c.source, m) {
			return
		}
		p.promise(m.Mark.Epoch)
		p.setMark(m.Mark, b.clock)
		p.sealer = sealer{} // It does not know when these keys left their leader.
	}
	p.setProven(true)
}

// suspendFetch stops a copy for which there is no room at present. What has been copied stays.
func (c *copier) suspendFetch() {
	if c.repair != nil && c.repair.source != c.peer.env.Self {
		c.repair = nil
	}
	c.peer.yieldDraft()
}
