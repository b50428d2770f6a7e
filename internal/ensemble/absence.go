package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// absence is how long an ensemble has waited for a leader, and for the last of its members. An
// operator may limit the second wait (Env.ResumeAfter). The limit has no part in safety, which
// rests on quorum.Rule.Elects: it only makes it rare that the ensemble needs so much of its disks.
type absence struct {
	// leaderlessSince is zero while this peer is proven and has a leader.
	leaderlessSince mono.Time
	// missing is the last member to have been the only one that is down, and missingSince is when
	// it became so. It is zero if there is none, or that member has been up since.
	missing      quorum.NodeID
	missingSince mono.Time
}

func (p *Peer) tickAbsence() {
	env := p.env
	hasLeader := !p.Committed().IsZero() || p.led()
	if p.retired() || p.proven && hasLeader {
		p.absence = absence{}
		return
	}
	if p.leaderlessSince == 0 {
		p.leaderlessSince = env.Now
	}
	var down quorum.List
	for _, id := range p.members {
		if !env.neighbour(id).Up {
			down = append(down, id)
		}
	}
	// A hiccup of some other member does not start the wait again.
	if down.Has(p.missing) {
		return
	}
	p.missing = 0
	if len(down) == 1 {
		p.missing = down[0]
		p.missingSince = env.Now
	}
}

// excusable returns the member that an election may do without, if any, and how much longer it
// must be waited for.
func (p *Peer) excusable() (member quorum.Set, wait time.Duration) {
	i := p.index(p.missing)
	if p.env.ResumeAfter == 0 || i < 0 {
		return 0, 0
	}
	return member.With(i), max(0, p.env.ResumeAfter-p.env.Now.Sub(p.missingSince))
}
