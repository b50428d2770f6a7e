package ensemble

import (
	"cmp"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// A leader may commit well enough and yet be unable to repair some member, as when it loses large
// packets or one of its links is bad. It is then not stuck (stuck.go). But a member that has rebooted
// stays unproven, so the ensemble has one failure fewer to spare, and a change of view that adds the
// member never ends. Such a member is stranded.
//
// The leader cannot tell which of the two is at fault. So it asks its followers, one at a time, to
// probe that member (Reach), and hands over to one that gets through both ways (Reached). If the fault is
// the member's, none does, and nothing moves. All the repairs of a node share its links, so one may wait
// long behind the others, and no member is stranded while those get on. A member that the leader cannot
// even hear is probably dead, so nobody is asked about it. But if it lives it polls the others, and they
// pass that on.
//
// If no follower that is fit to lead gets through, one that is draining or full may stand in. It keeps the
// lead for as long as the repair gets on, and then hands it over like any leader that is not fit.
//
// A probe may pass where a repair does not. So a peer that has led, and left a member stranded, does not
// offer itself again for a long while, or the lead would go round for ever. Meanwhile it probes with the
// size of the step that it could not deliver. If that passes, it has one more try in that pause.
//
// None of this bears on safety: it only decides when a leader hands over, and when the root calls a move off.

// Finding is what a follower tells its leader about a stranded member.
type Finding uint8

const (
	// trying only says that the leader's request has arrived.
	trying Finding = iota
	// probed means that probes have passed both ways, and polled that the member has polled the follower.
	probed
	polled
	// spare means that the member says that nothing waits for it.
	spare
	findings
)

// stranding is what a leader knows of a member that it needs an answer from, and gets nowhere with.
type stranding struct {
	// since is when that began. All along, the member has had this boot, and has been up or not.
	since mono.Time
	boot  quorum.Boot
	up    bool
	// asks counts the followers that have been asked to reach it, and askAt is when to ask the next.
	// booked is set if the node's pace has allowed for that already.
	asks   int
	askAt  mono.Time
	booked bool
	// While it is not up, followers have been passing on its polls from firstPoll to lastPoll.
	firstPoll, lastPoll mono.Time
	// reachedBy is a follower that has done so, or zero.
	reachedBy quorum.NodeID
	// answered is set once a follower has answered a request, and spare once that was that nothing waits for the member.
	answered, spare bool
}

// repairee is what all the leaders of a node know of one neighbour's repairs.
type repairee struct {
	// steppedAt is when one of them last got further by a large step.
	steppedAt mono.Time
	// askedAt is when a follower was last asked to reach it, and reachedAt when one last did.
	askedAt, reachedAt mono.Time
	// bookedUntil is when every ensemble that has been given a time to seal it will have had that.
	bookedUntil mono.Time
}

func (e *Env) repairee(id quorum.NodeID) *repairee {
	if e.repairees == nil {
		e.repairees = map[quorum.NodeID]*repairee{}
	}
	if e.repairees[id] == nil {
		e.repairees[id] = new(repairee)
	}
	return e.repairees[id]
}

// reachRound is the Round of the probes that a leader has asked for, and returnRound that of the probes
// which answer them. In all others it is a time.
const reachRound, returnRound = 1, 2

// maxReachDoublings bounds the pause between two requests to reach a member, which begins at one lease.
const maxReachDoublings = 4

// unansweredAsks is how many requests may go without any answer before the leader draws its conclusion.
const unansweredAsks = 3

// checkStranded follows a member that is down or owes an answer, and returns when to call it again.
func (l *leadership) checkStranded(f *follower) mono.Time {
	p, env := l.peer, l.peer.env
	n := env.neighbour(f.id)
	// One that is overfull stays behind on purpose.
	if !l.established || f.id == env.Self || l.countsOn(f) || n.Room >= room.Overfull {
		f.stranding = nil
		return mono.Never
	}
	s := f.stranding
	if s == nil || s.boot != n.Boot || s.up != n.Up {
		s = &stranding{since: env.Now, boot: n.Boot, up: n.Up}
		f.stranding = s
	}
	if !n.Up || s.spare {
		return mono.Never
	}
	if due := max(l.strandedSince(f).Add(env.settling()+env.diskWait(env.SyncTime(f.id))), s.askAt); env.Now < due {
		return due
	}
	if !p.View.Old.Has(f.id) && l.moveStandsStill() {
		return env.Now.Add(env.Leases.Period()) // The root is being told.
	}
	helpers := l.helpers(f)
	if len(helpers) == 0 {
		return env.Now.Add(env.Leases.Period())
	}
	if !s.answered && s.asks >= unansweredAsks && l.handover.willing(helpers[0]) {
		// The followers do not even answer, so the fault is this leader's.
		s.reachedBy = helpers[0]
		return env.Now
	}
	if !s.booked {
		// Probes add to whatever ails the member's links, so until one gets through there are few.
		// The ensembles that have yet to ask go first.
		r := env.repairee(f.id)
		if next := r.askedAt.Add(env.Leases.Period() << min(s.asks/len(helpers), 1)); env.Now < next && env.Now >= r.reachedAt.Add(env.settling()) {
			return next
		}
		r.askedAt = env.Now
		s.askAt, s.booked = env.Reaches.book(env.Now)
		return s.askAt
	}
	p.send(helpers[s.asks%len(helpers)], &Message{Kind: Reach, Epoch: l.epoch, Member: f.id})
	s.askAt = env.Now.Add(env.Leases.Period() << min(s.asks/len(helpers), maxReachDoublings))
	s.asks++
	s.booked = false
	return s.askAt
}

// helpers returns the followers to ask about a stranded member. Stand-ins come last, once the others have been asked.
func (l *leadership) helpers(f *follower) quorum.List {
	p, s := l.peer, f.stranding
	var fit, standIns quorum.List
	for _, id := range p.members {
		switch {
		case id == p.env.Self || id == f.id:
		case l.handover.willing(id):
			fit = append(fit, id)
		case l.handover.couldRescue(id):
			standIns = append(standIns, id)
		}
	}
	if len(fit) > 0 && (!s.answered || s.asks < len(fit)) {
		return fit
	}
	return append(fit, standIns...)
}

// strandedSince returns since when this node has got nowhere with a stranded member, in any ensemble.
func (l *leadership) strandedSince(f *follower) mono.Time {
	return max(f.stranding.since, l.peer.env.repairee(f.id).steppedAt)
}

// onReach probes a member for this peer's leader.
func (u *underView) onReach(m *Message) {
	p := u.peer
	if m.Epoch == p.leader && u.members.Has(m.Member) && p.env.MayStandIn {
		if last := u.failures[m.Member]; last.retrialBytes == 0 || !u.failedLately(m.Member) {
			p.send(m.Member, newProbe(reachRound, MinProbeBytes))
		} else if p.env.Probes.take(p.env.Now, last.retrialBytes) {
			p.send(m.Member, newProbe(reachRound, last.retrialBytes))
		}
		u.passOn(m.Member, trying)
	}
}

// awaited reports whether anything waits for a member. One that is proven and merely behind can vote,
// and is not worth a handover.
func (u *underView) awaited(id quorum.NodeID, proven bool) bool {
	return !proven || !u.peer.View.Old.Has(id)
}

// onReachProbe answers such a probe with another, since the requests of a repair are large too.
// A member that nothing waits for says so with an Ack, and is not asked again.
func (u *underView) onReachProbe(from quorum.NodeID) {
	p := u.peer
	env := p.env
	copying := env.copiedAt != 0 && env.Now < env.copiedAt.Add(env.settling())
	switch {
	case p.retired():
	case !u.awaited(env.Self, p.proven):
		p.send(from, &Message{Kind: Ack, Round: returnRound})
	case !copying:
		p.send(from, newProbe(returnRound, MinProbeBytes))
	}
}

// passOn tells the leader what this peer has found of a member. One that could not even stand in says nothing.
func (u *underView) passOn(member quorum.NodeID, finding Finding) {
	p := u.peer
	if !p.led() || member == p.leader.Node || member == p.env.Self || !p.env.MayStandIn {
		return
	}
	if (finding == probed || finding == polled) && u.failedLately(member) {
		last := u.failures[member]
		if finding == polled || last.retrialBytes == 0 {
			return
		}
		last.retried = true
		u.failures[member] = last
	}
	if finding == probed && !p.View.Old.Has(member) {
		p.reachedUnder = p.View.Version
	}
	p.send(p.leader.Node, &Message{Kind: Reached, Epoch: p.leader, Member: member, Finding: finding})
}

// failure records that a peer's leadership ended while one boot of a member was stranded.
type failure struct {
	boot  quorum.Boot
	up    bool
	at    mono.Time
	pause time.Duration
	// retrialBytes is the size of a probe that earns a try before the pause is over, or zero if none does.
	// retried is set once such a probe has passed.
	retrialBytes int
	retried      bool
}

// A peer that has failed a member offers itself again after firstPause leases. That doubles with each failure, up to longestPause.
const firstPause, longestPause = 256, 4096

// noteFailures follows the end of a leadership. It leaves out members that are being added, since such a move is called off.
func (l *leadership) noteFailures() {
	p, env := l.peer, l.peer.env
	for i := range l.followers {
		f := &l.followers[i]
		s := f.stranding
		if s == nil || s.spare || !p.View.Old.Has(f.id) || env.Now.Sub(l.strandedSince(f)) < env.settling() {
			continue
		}
		next := failure{boot: s.boot, up: s.up, at: env.Now, pause: firstPause * env.Leases.Period()}
		if f.servedBytes >= MinProbeBytes {
			next.retrialBytes = f.servedBytes + MinProbeBytes // A step has more than its keys.
		}
		if last := p.failures[f.id]; last.boot == s.boot && last.up == s.up {
			if last.retried && p.failedLately(f.id) {
				next.pause, next.retrialBytes, next.retried = last.pause, 0, true
			} else {
				next.pause = min(max(next.pause, 2*last.pause), longestPause*env.Leases.Period())
			}
		}
		if p.failures == nil {
			p.failures = map[quorum.NodeID]failure{}
		}
		p.failures[f.id] = next
	}
}

// failedLately reports whether this peer has had its try at a member, which has neither restarted nor come into hearing since.
func (u *underView) failedLately(member quorum.NodeID) bool {
	last, n := u.failures[member], u.peer.env.neighbour(member)
	return last.boot == n.Boot && last.up == n.Up && u.peer.env.Now < last.at.Add(last.pause)
}

func (l *leadership) onReached(by quorum.NodeID, m *Message) {
	env, f := l.peer.env, l.follower(m.Member)
	if f == nil || f.stranding == nil {
		return
	}
	s := f.stranding
	// A poll is passed on unasked, so it does not show that this leader's requests arrive.
	s.answered = s.answered || m.Finding != polled
	better := (m.Finding == probed || m.Finding == spare) && s.asks > 0
	if m.Finding == polled && !s.up {
		// A node that has just started may take a moment longer to connect to one neighbour than to another.
		if s.firstPoll == 0 || env.Now.Sub(s.lastPoll) > env.settling() {
			s.firstPoll = env.Now
		}
		s.lastPoll = env.Now
		better = env.Now.Sub(s.firstPoll) >= env.settling()
		if !env.neighbour(by).Fit {
			better = env.Now.Sub(s.firstPoll) >= 2*env.settling() // Those that are fit go first.
		}
	}
	if better {
		env.repairee(f.id).reachedAt = env.Now
	}
	s.spare = s.spare || better && m.Finding == spare
	if better && !s.spare && l.handover.couldRescue(by) {
		s.reachedBy = by
	}
}

// maxRestarts is how often a member may begin its repair anew, and never acknowledge, before its
// pulls no longer count as progress.
const maxRestarts = 3

// notePull ends a stranding if the member has gone on to the next step of its repair.
func (l *leadership) notePull(f *follower, requestID uint64) {
	if requestID == f.requestID {
		return
	}
	if requestID != f.requestID+1 {
		f.restarts++
	} else if f.servedKeys > 0 {
		l.peer.effort(f.id).progress(l.peer.env.Now)
	}
	if f.restarts <= maxRestarts {
		f.stranding = nil
		l.noteRepairStep(f)
	}
}

func (l *leadership) noteRepairStep(f *follower) {
	env := l.peer.env
	l.advancedAt = env.Now
	// A small step holds up no other repair, and may get through where a large one never will.
	if f.servedBytes >= MinProbeBytes {
		env.repairee(f.id).steppedAt = env.Now
	}
}

// movePatience is for how many leases a member that is being added may be stranded before the root is told.
// That leaves time to ask every follower several times.
const movePatience = 32

// moveStandsStill reports whether the change of view waits for a member that no leader seems able to repair.
func (l *leadership) moveStandsStill() bool {
	return !l.peer.View.Founding() && l.hopelessMember(movePatience) != 0
}

// hopelessMember returns a member that is being added, and has been stranded for so many leases or is
// outrun by the writes. If there is none it returns zero.
func (l *leadership) hopelessMember(leases int) quorum.NodeID {
	p, env := l.peer, l.peer.env
	whole := time.Duration(leases) * env.Leases.Period()
	patience := whole
	if p.reachedUnder == p.View.Version {
		// This peer's probe got through, and yet it does no better. More handovers would only restart the wait.
		patience = env.settling()
	}
	for i := range l.followers {
		f := &l.followers[i]
		stranded := f.stranding != nil && env.Now.Sub(l.strandedSince(f)) >= patience+env.diskWait(env.SyncTime(f.id))
		e := cmp.Or(p.efforts[f.id], new(copyEffort))
		outrun := e.sent > maxCopies*e.largest && env.Now.Sub(e.began) >= whole
		// A member that restarts or drops out now and then, or a lead that moves, never lets a stranding last.
		idle := l.idleFor(f.id, e) >= 2*whole+env.diskWait(env.SyncTime(f.id))
		if !p.View.Old.Has(f.id) && (stranded || f.counted.round == 0 && (outrun || idle)) {
			return f.id
		}
	}
	return 0
}

// copyEffort is what a peer has, as leader, spent on repairing a member under the current view. One copy of the state
// is enough for a member that can follow the writes, and no number is for one that cannot.
type copyEffort struct {
	began mono.Time
	// sent is the size of all the replies, and largest the largest that the state has been meanwhile.
	sent, largest int
	// progressAt is when the member last took keys in, or said that it waits for its own pace.
	// idleBefore is how long this peer had led since then when it last stopped.
	progressAt mono.Time
	idleBefore time.Duration
}

// effort returns the record for a member. Only those that the view adds have one that is kept.
func (u *underView) effort(id quorum.NodeID) *copyEffort {
	if u.peer.View.Old.Has(id) {
		return new(copyEffort)
	}
	if u.efforts == nil {
		u.efforts = map[quorum.NodeID]*copyEffort{}
	}
	if u.efforts[id] == nil {
		u.efforts[id] = new(copyEffort)
	}
	return u.efforts[id]
}

func (c *copyEffort) progress(now mono.Time) { c.progressAt, c.idleBefore = now, 0 }

// idleFor returns how long this peer has led, in all, since a member last got on. That includes large steps in
// this node's other ensembles, behind which this one may wait.
func (l *leadership) idleFor(id quorum.NodeID, e *copyEffort) time.Duration {
	env := l.peer.env
	if last := max(e.progressAt, env.repairee(id).steppedAt); last >= l.viewSince {
		return env.Now.Sub(last)
	}
	return e.idleBefore + env.Now.Sub(l.viewSince)
}

// pauseEfforts follows the end of a leadership.
func (l *leadership) pauseEfforts() {
	p := l.peer
	if !l.established || l.viewSince < p.adoptedAt {
		return
	}
	for i := range l.followers {
		if f := &l.followers[i]; f.counted.round != 0 {
			delete(p.efforts, f.id)
		} else if !p.View.Old.Has(f.id) {
			e := p.effort(f.id)
			e.idleBefore = l.idleFor(f.id, e)
		}
	}
}

// maxCopies is how many times the size of its state a leader sends before it finds a member outrun.
const maxCopies = 8

func (c *copyEffort) note(now mono.Time, replyBytes int, state repair.Summary) {
	c.began = cmp.Or(c.began, now)
	c.sent += replyBytes
	c.largest = max(c.largest, state.Size())
}

// foundingPatience is movePatience for a founding view. It is longer, because all the ensembles are founded
// at once, which may keep sound nodes very busy.
const foundingPatience = 96

// missingFounder returns a member that has long held up a founding view, or zero. It has not answered
// polls that a quorum has, or never promises when a quorum does, or the leader gets nowhere with it.
func (u *underView) missingFounder() quorum.NodeID {
	p := u.peer
	env, c := p.env, p.campaign
	patience := foundingPatience * env.Leases.Period()
	if !p.View.Founding() || env.Now.Sub(u.adoptedAt) < patience {
		return 0
	}
	if l := p.lead; l != nil && l.established && !l.installed {
		return l.hopelessMember(movePatience)
	}
	if c != nil && c.phase == preparing && u.heldUp.campaigns >= maxHeldUp && c.awaitedFounder() == u.heldUp.by {
		return u.heldUp.by
	}
	if c == nil || c.phase != polling || c.asked < 2*movePatience { // A poll is repeated twice in a lease.
		return 0
	}
	if !p.rule.Met(c.votes(c.ballots, c.isFresh).Given) {
		return 0
	}
	for _, id := range u.members {
		if b, answered := c.ballots[id]; id != env.Self && (!answered || env.Now.Sub(b.at) >= patience) {
			return id
		}
	}
	return 0
}

// holdUp counts a peer's campaigns under a founding view that have failed, in a row, for want of one founder's promise.
type holdUp struct {
	by        quorum.NodeID
	campaigns int
}

// maxHeldUp is after how many of those the next campaign names the founder.
const maxHeldUp = 2

// noteHoldUp follows a campaign that has failed after its poll.
func (c *campaign) noteHoldUp() {
	h := &c.peer.heldUp
	if id := c.awaitedFounder(); id == 0 || id != h.by {
		*h = holdUp{by: id}
	}
	if h.by != 0 {
		h.campaigns++
	}
}

// awaitedFounder returns the first founder whose promise is missing a lease after it was asked for, if a quorum have promised.
func (c *campaign) awaitedFounder() quorum.NodeID {
	p, env := c.peer, c.peer.env
	overdue := p.View.Founding() && c.phase == preparing && env.Now.Sub(c.progressAt) >= env.Leases.Period()
	if !overdue || !p.rule.Met(c.votes(c.ballots, func(ballot) bool { return true }).Given) {
		return 0
	}
	for _, id := range p.members {
		if _, promised := c.ballots[id]; !promised && id != env.Self {
			return id
		}
	}
	return 0
}

// rescuer returns a follower that can take over and has reached a stranded member, or zero.
func (h *handover) rescuer() quorum.NodeID {
	for i := range h.lead.followers {
		if s := h.lead.followers[i].stranding; s != nil && s.reachedBy != 0 && h.couldRescue(s.reachedBy) {
			return s.reachedBy
		}
	}
	return 0
}

// willing reports whether nothing at all speaks against a member as the heir.
func (h *handover) willing(id quorum.NodeID) bool {
	p := h.lead.peer
	return h.ready(id) && p.stays(id) && h.doubtedUntil(id) <= p.env.Now
}

// couldRescue is willing, but for a stand-in too. Only the member knows all the reasons why it is not fit,
// so it is up to it to report no finding.
func (h *handover) couldRescue(id quorum.NodeID) bool {
	p, f := h.lead.peer, h.lead.follower(id)
	n := p.env.neighbour(id)
	sound := n.Fit || n.Up && !n.Aside && n.Room <= room.Full
	return sound && f != nil && f.streaming && f.proven && p.stays(id) && h.doubtedUntil(id) <= p.env.Now
}

// longestStandIn is for how many leases a stand-in leads at most, since a repair may never end.
const longestStandIn = 256

// standsInUntil returns how long this leader stays although it is not fit. That is a time in the past, unless it was handed
// the lead in that state, and is getting on with the repair of a member that is awaited.
func (l *leadership) standsInUntil() (until mono.Time) {
	p, env := l.peer, l.peer.env
	if l.standInSince == 0 || !env.MayStandIn || p.outgoing() {
		return 0
	}
	for i := range l.followers {
		f := &l.followers[i]
		s := cmp.Or(f.stranding, &stranding{since: env.Now})
		if n := env.neighbour(f.id); n.Up && n.Room < room.Overfull && !l.countsOn(f) && !s.spare {
			steppedAt := max(s.since, env.repairee(f.id).steppedAt)
			until = max(until, steppedAt.Add(env.settling()+env.diskWait(env.SyncTime(f.id))))
		}
	}
	return min(until, l.standInSince.Add(longestStandIn*env.Leases.Period()))
}
