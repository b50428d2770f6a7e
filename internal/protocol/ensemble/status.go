package ensemble

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Status is what a peer can tell an operator.
type Status struct {
	ID   quorum.EnsembleID
	View quorum.View
	// Leader is the epoch that this peer leads or follows, and zero if there is none.
	Leader quorum.Epoch
	// Leading means that a quorum is sealed, and Serving that clients are answered too.
	Leading, Serving bool
	Proven, Marked   bool
	// Old is as in Consent.
	Old         bool
	Seq         table.Seq
	Keys, Bytes int
	// Reads and Writes count what it has done as leader since the node started.
	Reads, Writes uint64

	// Closed is nil unless it leads, and a prefix is closed.
	Closed *kv.Closures
	// Behind lists, at a leader, the members that are not proven and in step.
	Behind quorum.List
	// Debts has the other members that have yet to acknowledge a committed write. Under load there nearly always
	// are some, so it takes a later Status to tell whether they keep up.
	Debts Debts
	// WaitingFor lists, without a leader, the members whose answers are missing, and Empty
	// those that have no data.
	WaitingFor, Empty quorum.List
	// Waited is how long it has been without a leader.
	Waited time.Duration
	// Resumes is set if it will stop waiting for its missing members, after ResumesIn.
	Resumes   bool
	ResumesIn time.Duration
}

// Debt says that a member has acknowledged the writes up to Holds, and that those up to Owes are committed.
type Debt struct {
	Member      quorum.NodeID
	Holds, Owes table.Seq
}

// Debts is what one leader's members owe it at one moment.
type Debts []Debt

// Unpaid returns the debts that still stand by a later Status of the same leader, in the same epoch and view.
// What has been committed in between does not count.
func (d Debts) Unpaid(behind quorum.List, later Debts) Debts {
	return slices.DeleteFunc(slices.Clone(d), func(debt Debt) bool {
		short := func(now Debt) bool { return now.Member == debt.Member && now.Holds < debt.Owes }
		return !behind.Has(debt.Member) && !slices.ContainsFunc(later, short)
	})
}

// Status describes the peer.
func (p *Peer) Status() Status {
	env := p.env
	s := Status{ID: p.id, View: p.View, Serving: p.serving(env.Now), Proven: p.proven && p.Mark != hollow, Marked: !p.Mark.IsZero(), Old: p.hasOldDisk(),
		Seq: p.Mark.Seq, Keys: p.Keys.ClientKeys(), Bytes: p.Keys.Bytes(), Reads: p.reads, Writes: p.writes}
	switch l := p.lead; {
	case l != nil:
		s.Leader, s.Leading, s.Closed = l.epoch, l.established, l.closed
		for _, f := range l.followers {
			// A follower may be a moment behind the quorum, but not for so long that it is asked again.
			overdue := f.asked > 0 && f.acked.seq < l.committed
			if n := env.neighbour(f.id); !f.streaming || !f.proven || !n.Up || f.grant != n.Grant || overdue {
				s.Behind = append(s.Behind, f.id)
			} else if f.acked.seq < l.committed {
				s.Debts = append(s.Debts, Debt{f.id, f.acked.seq, l.committed})
			}
		}
	case p.led():
		s.Leader = p.leader
	default:
		if p.leaderlessSince != 0 {
			s.Waited = env.Now.Sub(p.leaderlessSince)
		}
		s.ResumesIn, s.Resumes = p.resumesIn(p.env)
		for _, id := range p.members {
			b, answered := ballot{}, env.neighbour(id).Up
			if p.campaign != nil {
				b, answered = p.campaign.ballots[id]
			}
			if lost := env.Lost.Has(id); !answered && !lost {
				s.WaitingFor = append(s.WaitingFor, id)
			} else if !answered || p.campaign != nil && b.mark.IsZero() {
				s.Empty = append(s.Empty, id)
			}
		}
	}
	return s
}

// Committed returns the epoch that this peer leads and the last seq committed in it. The epoch
// is zero unless a quorum is sealed.
func (p *Peer) Committed() Mark {
	if p.lead == nil || !p.lead.established {
		return Mark{}
	}
	return Mark{p.lead.epoch, p.lead.committed}
}
