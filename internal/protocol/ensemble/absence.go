package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// absence is how long an ensemble has waited for a leader, and for the last of its members. An
// operator may limit the second wait (Env.ResumeAfter and TrustsDisks). Its length has no part in safety, which
// rests on quorum.Rule.Elects: it only makes it rare that the ensemble needs so much of its disks.
type absence struct {
	// leaderlessSince is zero while this peer is proven and has a leader.
	leaderlessSince mono.Time
	// heard is set if a leader has sent this peer anything since it last had none. A leader that has stopped,
	// and whose release was lost, seems to lead whenever its node is supported. That must not end the wait.
	heard bool
	// The wait for the last member runs while there is no leader, and enough members are up to go on without it. That
	// member's heartbeats do not end it, because it may send them and never vote. The wait has been
	// running since waitRunsSince, which is zero if it is not, and had run for waitedBefore until then.
	waitRunsSince mono.Time
	waitedBefore  time.Duration
}

func (a *absence) tick(p *Peer) {
	env := p.env
	hasLeader := !p.Committed().IsZero() || p.led()
	a.heard = a.heard && hasLeader
	if p.retired() || p.proven && hasLeader && (a.heard || p.lead != nil || a.leaderlessSince == 0) {
		*a = absence{}
		return
	}
	if a.leaderlessSince == 0 {
		a.leaderlessSince = env.Now
	}
	a.waitedBefore = a.waited(env.Now)
	a.waitRunsSince = 0
	if hasLeader {
		a.waitedBefore = 0
	} else if p.rule.Absent(p.membersUp()) <= 1 || env.TrustsDisks && p.quorumInReach() {
		a.waitRunsSince = env.Now
	}
}

// waited returns how long the last member has been waited for.
func (a *absence) waited(now mono.Time) time.Duration {
	if a.waitRunsSince == 0 {
		return a.waitedBefore
	}
	return a.waitedBefore + now.Sub(a.waitRunsSince)
}

// desperate reports whether the ensemble has lacked a leader for so long that a poor one is better than none.
func (a *absence) desperate(env *Env) bool {
	return a.leaderlessSince != 0 && env.Now >= a.leaderlessSince.Add(env.lastResort())
}

// majorityWaitLeases is how long a majority that trusts its disks waits for the rest, who might know better.
const majorityWaitLeases = 16

// resumesIn returns how much longer the missing members must be waited for, if there is a limit.
func (a *absence) resumesIn(env *Env) (wait time.Duration, limited bool) {
	limit := env.ResumeAfter
	if short := majorityWaitLeases * env.Leases.Period(); env.TrustsDisks && (limit == 0 || limit > short) {
		limit = short
	}
	if limit == 0 || a.waitRunsSince == 0 {
		return 0, false
	}
	return max(0, limit-a.waited(env.Now)), true
}

// Consent is what a voter says about electing without a proven majority, and without all members.
// It goes by the settings on the voter's own disk (F13).
type Consent struct {
	// Excuses lets the election do without one member.
	Excuses bool
	// Old is set if the voter is unproven, and its disk is known to have gone back since it last was.
	Old bool
	// Trusts lets a majority resume. An unproven voter says so only once a quorum have had their say on its
	// disk, and none has objected since it caught up.
	Trusts bool
}

func (p *Peer) consent() Consent {
	env := p.env
	heard := func(_ int, id quorum.NodeID) bool { return id == env.Self || env.Lineage.Heard(id) }
	return Consent{Excuses: env.ResumeAfter > 0, Old: p.hasOldDisk(),
		Trusts: env.TrustsDisks && (p.proven || !env.Lineage.Old() && p.rule.Met(p.membersWhere(heard)))}
}

func (p *Peer) hasOldDisk() bool {
	book := p.env.Lineage
	return !p.proven && book.Old() && (!p.env.DatesProofs() || book.OldFor(p.ProvenAt))
}

func (c Consent) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(b, c.Excuses), c.Old), c.Trusts)
}

func readConsent(r *codec.Reader) Consent { return Consent{r.Bool(), r.Bool(), r.Bool()} }

func (p *Peer) membersUp() quorum.Set {
	return p.membersWhere(func(_ int, id quorum.NodeID) bool { return p.env.neighbour(id).Up })
}
