package ensemble

import (
	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// leadership is one epoch of this peer's, from its own seal until it stops. The peer's keys
// run ahead of what is committed: writes are applied when they get their seq.
type leadership struct {
	// Prefetch relies on the order of the fields: reads use those up to expiry, and writes all but tenure.
	peer  *Peer
	epoch quorum.Epoch
	// committed never falls, and is at most the seq of the peer's mark.
	committed table.Seq
	// leasedUntil is a time until which the lease is known to hold under this view. A grant's
	// end never falls, so only a change of view can make it wrong.
	leasedUntil mono.Time
	unversioned
	marks *markedKeys
	// closed is always kv.ClosedIn of the peer's keys.
	closed *kv.Closures
	expiry expiring

	undo undo
	tail tail
	// tickets is empty if marks is nil.
	tickets kv.Tickets

	handover handover
	// established is set once a quorum is sealed. Nothing is committed before.
	established, installed bool
	// needsTick is set when a follower has changed in a way that Tick should look at soon.
	needsTick bool
	// round rises whenever the leader needs acknowledgements of something sent from now on.
	// Those of rounds before viewRound were sent under another view, and never count (F3).
	round, viewRound uint64
	// worriedAt is when the leader found itself without a lease or, while sealing, last made
	// progress; zero while it has a lease.
	worriedAt mono.Time
	// advancedAt is when a write was last committed, or a follower's repair last got further.
	advancedAt mono.Time
	lap        lap
	waiters    []waiter
	answered   table.Seq // no waiter is at or below this
	// feed is nil unless somebody has lately watched or awaited the ensemble's keys.
	feed *watch.Feed
	// followers has one for each member, this peer included, in order. They lie in nearFollowers if they
	// fit, so that they can be fetched from memory with the rest.
	followers     []follower
	nearFollowers [usualMembers]follower

	recorder recorder.Recorder

	tenure
	promisers promisers
}

const usualMembers = 5

// tenure is what a leader needs only for foundings, seals and handovers.
type tenure struct {
	inherited, outbid bool
	viewSince         mono.Time
	seals             uint64 // sent so far
	// keepUntil is how long a leader of last resort hands over to nobody.
	keepUntil mono.Time
	// standInSince is when it began, if it was handed the lead although its node was not fit (stranded.go).
	standInSince mono.Time
	renewal      renewal
}

// follower is what the leader knows of one member. One that is in step needs nothing behind its pointers.
type follower struct {
	id quorum.NodeID

	// acked is the furthest that it has acknowledged under this view, and counted is
	// the same for acknowledgements that it gave while proven. Only those make quorums.
	acked, counted progress
	grant          *lease.Grant
	// boot and proven are as of its last acknowledgement.
	boot   quorum.Boot
	proven bool
	// streaming is set while it is thought to be in step, and pulling while it is being repaired. It is
	// sent each write in either case.
	streaming, pulling bool
	// trial is an unproven boot, which has passed once it has answered trialRound.
	trialPassed bool
	restarts    int32 // of its repair, since it last acknowledged
	trial       quorum.Boot

	askedAt mono.Time
	asked   int // times since it last answered
	pace
	// stranding is nil unless the leader needs an answer from it.
	stranding *stranding
	*sealing
}

// sealing is what a leader needs in order to seal, prove and repair one member.
type sealing struct {
	// vouch is the boot that seals will prove. Before that it was on trial, and trialRound is a round
	// begun after the leader saw it.
	vouch      quorum.Boot
	trialRound uint64

	// While it is pulling, it has been sent all the writes after pulledSeq. Its last pull came at pulledAt.
	pulledSeq   table.Seq
	pulledAt    mono.Time
	requestID   uint64    // of its last pull
	sealedSeq   table.Seq // of the last seal sent
	served      uint64    // the serial of the last seal that answered a pull
	servedBytes int       // of the reply in that seal
	servedKeys  int       // likewise

	// turnAt, unless zero, is when it is to be sealed after its return.
	turnAt mono.Time
	// slowUntil is how long the follower is passed over as an heir.
	slowUntil mono.Time
}

type progress struct {
	round uint64
	seq   table.Seq
}

func (p *progress) advance(m *AckMessage) { p.round, p.seq = max(p.round, m.Round), max(p.seq, m.Seq) }

// unversioned dates the changes that no stored version tells of.
type unversioned struct {
	// lastErasure is the highest of erasures, and usually spares fetching those.
	lastErasure table.Seq
	erasures    *table.Erasures
	// lastResize is for kv.Basis.
	lastResize table.Seq
}

func newLeadership(p *Peer, c *campaign) *leadership {
	l := &leadership{peer: p, epoch: c.epoch, unversioned: unversioned{erasures: new(table.Erasures)}, worriedAt: p.env.Now}
	l.inherited, l.followers = c.inherited, l.nearFollowers[:0]
	for id, b := range c.ballots {
		l.promisers.note(id, b.mark, b.proven)
	}
	l.promisers.view = p.View.Version
	p.Keys.Lend()
	l.handover = handover{lead: l}
	l.tickets = kv.Tickets{Bytes: &p.env.Budgets.tickets, Last: uint64(p.env.Boot), Tell: l.noteLock}
	l.expiry, l.marks = newExpiring(l), inheritMarks(l)
	l.closed = kv.ClosedIn(&p.Keys)
	if p.env.Health.Aside && p.desperate(p.env) {
		// All the others have just failed, so a handover would only begin the outage again.
		l.keepUntil = p.env.Now.Add(p.env.lastResort())
	}
	if c.inherited && !p.env.Health.Fit {
		l.standInSince = p.env.Now
	}
	l.lastErasure, l.lastResize = p.Mark.Seq, p.Mark.Seq
	for i := range l.erasures {
		l.erasures[i] = p.Mark.Seq // Any earlier write may have deleted any key.
	}
	// A boot that promised before the confirmations cannot have helped a later epoch and
	// forgotten it, so the seal may prove it.
	for _, id := range p.members {
		l.followers = append(l.followers, follower{id: id, streaming: true, sealing: &sealing{vouch: c.ballots[id].boot}})
	}
	return l
}

// underNewView forgets every acknowledgement, and starts a round under the current view.
func (l *leadership) underNewView() {
	p := l.peer
	followers := make([]follower, len(p.members))
	for i, id := range p.members {
		followers[i] = follower{id: id, sealing: new(sealing)}
		if old := l.follower(id); old != nil {
			followers[i].vouch, followers[i].streaming = old.vouch, old.streaming
			followers[i].slowUntil = old.slowUntil
			followers[i].pulling = old.pulling
			followers[i].pulledSeq = old.pulledSeq
			followers[i].pulledAt = old.pulledAt
		}
	}
	l.followers = append(l.nearFollowers[:0], followers...)
	l.installed, l.tail.wanted = false, true
	l.handover = handover{lead: l}
	l.leasedUntil = 0
	l.viewRound, l.viewSince = l.round+1, p.env.Now
	l.startRound()
}

// calm reports whether there is only the ordinary work of committing writes.
func (l *leadership) calm() bool { return l.worriedAt == 0 && !l.needsTick }

func (l *leadership) follower(id quorum.NodeID) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	return nil
}

func (l *leadership) where(test func(*follower) bool) (s quorum.Set) {
	for i := range l.followers {
		if test(&l.followers[i]) {
			s = s.With(i)
		}
	}
	return s
}

func (l *leadership) startRound() {
	p := l.peer
	l.round++
	for i := range l.followers {
		if f := &l.followers[i]; f.id == p.env.Self || p.env.neighbour(f.id).Up {
			l.seal(f)
		} else {
			f.streaming = false
		}
	}
}

// needsMoreFollowers reports whether the followers that are in step are too few to commit.
func (l *leadership) needsMoreFollowers() bool {
	return !l.established || !l.peer.rule.Met(l.where(func(f *follower) bool { return f.streaming && f.proven }))
}

// seal sends a follower a description of the leader's state.
func (l *leadership) seal(f *follower) { l.sealWith(f, repair.Reply{}) }

// sealWith is seal with the reply to a pull.
func (l *leadership) sealWith(f *follower, reply repair.Reply) {
	p := l.peer
	urgent := l.needsMoreFollowers()
	f.sealedSeq, f.askedAt = p.Mark.Seq, p.env.Now
	f.asked++
	l.seals++
	p.send(f.id, &Message{Kind: Seal, Epoch: l.epoch, Round: l.round, Seq: p.Mark.Seq, Vouch: f.vouch, Serial: l.seals,
		Timing: Timing{LeadersClock: p.Clock}, Summary: p.summary(), Reply: reply, Urgent: urgent})
}

// write replicates a write that reads may pass until the given time.
func (l *leadership) write(changes []table.Entry, passable mono.Time) {
	p := l.peer
	l.undo.record(&p.Keys, p.Mark.Seq+1, changes, passable)
	l.replicate(changes)
}

// replicate applies a write here, gives it the next seq and sends it out. The leader's own disk
// works alongside its followers', and counts like any of them.
func (l *leadership) replicate(changes []table.Entry) {
	p, env := l.peer, l.peer.env
	m := &env.write
	m.Ensemble, m.View, m.Epoch, m.Round = p.id, p.View.Version, l.epoch, l.round
	m.Seq, m.Elapsed = p.Mark.Seq+1, p.Clock.At(env.Mileage)
	var watched watch.Write
	if l.feed.Wanted() {
		watched = watch.Write{Seq: m.Seq, Changes: changes, Keys: &p.Keys, Horizon: l.expiry.horizon, Now: l.shownTimes(env.Instant)}
		l.feed.Before(&watched)
	}
	for i := range changes {
		if change := &changes[i]; change.Deletes() {
			*l.erasures.Of(change.Key) = m.Seq
			l.lastErasure = m.Seq
			l.expiry.deletes.Note(change.Key)
		} else {
			l.expiry.noteChange(change)
			if change.IsShownPool() && l.basis(env.Instant).Resizes(*change) {
				l.lastResize = m.Seq
			}
		}
	}
	if p.Keys.Records().Feeds > 0 {
		changes = l.record(m.Seq, changes)
	}
	bytes := sizeOf(changes)
	p.Watchdog.largestWrite = max(p.Watchdog.largestWrite, bytes)
	l.remember(m.Seq, bytes, changes)
	p.draftAlong(changes...)
	if l.lap.isHotAt(m.Seq, env.Now) && env.Gate.InUse() >= compat.V4 {
		env.packing.Pack(&p.Keys, &m.Write, changes, m.Seq)
	}
	m.Write.Make(&p.Keys, changes)
	m.save(p, p.Clock)
	if watched.Keys != nil {
		l.feed.After(&watched, l.expiry.horizon, env.Now)
	}
	env.recipients, env.pullers = env.recipients[:0], env.pullers[:0]
	for i := range l.followers {
		f := &l.followers[i]
		if f.acked.seq == m.Seq-1 && f.streaming {
			f.askedAt = env.Now
		}
		switch {
		case f.id == env.Self:
		case f.pulling:
			env.pullers = append(env.pullers, f.id)
		case f.streaming:
			env.recipients = append(env.recipients, f.id)
		}
	}
	needed := len(p.View.Old)/2 + 1
	if env.tracing {
		needed, env.tracing = 1, false // A trace has the time of the leader's own sync.
	}
	env.Replicate(env.recipients, env.pullers, m, needed)
	m.acknowledge(p)
	m.Write.Clear()
	p.writes++
}

// answering returns the follower that has sent an answer, or nil if that is to nothing which this leadership
// has sent. The leadership may be nil.
func (l *leadership) answering(from quorum.NodeID, m *AckMessage) *follower {
	if l == nil || m.Epoch != l.epoch || m.Round > l.round || m.Seq > l.peer.Mark.Seq {
		return nil
	}
	return l.follower(from)
}

func (p *Peer) onFollower(from quorum.NodeID, m *Message) {
	l, said := p.lead, m.ack()
	f := l.answering(from, said)
	if f == nil {
		return
	}
	switch m.Kind {
	case Ack:
		l.conclude(l.noteAck(f, said))
	case SitsOut:
		l.tryBoot(f, said)
		l.advance()
	case Reached:
		l.onReached(from, m)
	case Gap:
		if m.Seq == 0 {
			f.stranding = nil
			p.effort(f.id).progress(p.env.Now)
		}
		wasSentWrites := f.streaming || f.pulling
		if wasSentWrites && m.Seq > f.sealedSeq {
			f.streaming, f.pulling = false, false
			l.seal(f)
		}
	case Pull:
		// A request that is repeated shows that the reply did not arrive, which is no progress.
		if !l.established && m.Request.ID != f.requestID {
			l.worriedAt = p.env.Now
		}
		l.notePull(f, m.Request.ID)
		f.requestID = m.Request.ID
		// Seals arrive in order, so the last reply is lost only if a later seal has been seen.
		// Otherwise it is still on its way, and a second copy would slow the network further.
		if m.Serial < f.served {
			return
		}
		if !f.pulling {
			f.pulledSeq = p.Mark.Seq
		}
		f.pulledAt = p.env.Now
		f.streaming, f.pulling = false, true
		f.asked = 0
		reply := p.answer(&m.Request, f.pulledSeq)
		f.servedKeys, f.servedBytes = reply.Size()
		p.effort(f.id).note(p.env.Now, f.servedBytes, p.summary())
		l.sealWith(f, reply)
		f.served = l.seals
	}
}

// ackNews is how much may follow from an acknowledgement. Each implies those before it.
type ackNews uint8

const (
	noNews ackNews = iota
	mayCompleteQuorum
	answersRound
)

func (l *leadership) conclude(news ackNews) {
	if news >= mayCompleteQuorum {
		l.advance()
	}
	if news == answersRound {
		l.peer.Watchdog.noteRound()
	}
}

// noteAck takes in what an acknowledgement says of its follower. The result is for conclude.
func (l *leadership) noteAck(f *follower, m *AckMessage) ackNews {
	p, env := l.peer, l.peer.env
	if m.Round < l.viewRound {
		return noNews
	}
	l.needsTick = l.needsTick || !f.streaming || f.proven != m.Proven
	if f.pulling {
		// That shows nothing of the last reply, whose keys may have been overwritten since.
		l.advancedAt, f.servedBytes = env.Now, 0
	}
	newRound := m.Round > f.acked.round
	// Two of five acknowledgements come after the commit, and then complete no quorum.
	afterCommit := l.established && m.Seq <= l.committed && m.Round == f.counted.round && f.trial == 0
	f.acked.advance(m)
	f.boot = m.Boot
	// A boot that is vouched for, and still unproven, has not had the seal, however many writes it gets.
	if m.Proven || m.Boot != f.vouch {
		f.stranding, f.restarts = nil, 0
	}
	f.proven, f.askedAt, f.asked = m.Proven, env.Now, 0
	if m.Proven {
		f.counted.advance(m)
		if named := (lease.Generation{Boot: m.Boot, Count: m.Count}); env.Now >= f.grant.End() || f.grant.Generation() != named {
			f.grant = env.Leases.Grant(f.id, named)
		}
	}
	restIsOnItsWay := f.pulling && m.Seq >= f.pulledSeq
	if m.Seq == p.Mark.Seq || restIsOnItsWay {
		f.streaming, f.pulling = true, false
	}
	if !l.tryBoot(f, m) && !f.streaming && m.Seq >= f.sealedSeq {
		l.seal(f)
	}
	if afterCommit && len(p.parked) == 0 {
		l.handover.timeFollower(f)
		return noNews
	}
	if newRound {
		return answersRound
	}
	return mayCompleteQuorum
}

// tryBoot takes the trial of the boot that sent an answer a step further, and reports whether that began a round.
func (l *leadership) tryBoot(f *follower, m *AckMessage) bool {
	if m.Boot == f.trial && m.Round >= f.trialRound {
		f.trialPassed = true
	}
	if !m.Proven && m.Boot != f.trial && m.Boot != f.vouch {
		f.trial, f.trialRound, f.trialPassed = m.Boot, l.round+1, false
		l.startRound()
		return true
	}
	return false
}

// advance draws every conclusion that the acknowledgements so far allow.
func (l *leadership) advance() {
	p := l.peer
	counted := l.where(func(f *follower) bool { return f.counted.round != 0 })
	if !p.rule.Met(counted) {
		return
	}
	before := l.committed
	for i := range l.followers {
		f := &l.followers[i]
		seq := f.counted.seq
		if seq > l.committed && p.rule.Met(counted&l.where(func(o *follower) bool { return o.counted.seq >= seq })) {
			l.committed, l.advancedAt = seq, p.env.Now
			p.Watchdog.noteProgress()
		}
		// The round shows that this epoch was still the latest after that boot began, so
		// the boot now holds everything that its disk may have forgotten.
		if f.trialPassed && p.rule.Met(l.where(func(o *follower) bool { return o.counted.round >= f.trialRound })) {
			f.vouch, f.trial, f.trialPassed = f.trial, 0, false
			l.seal(f)
		}
	}
	if !l.established {
		l.established, l.worriedAt = true, 0
		p.Watchdog.waitingSince = 0
		if l.inherited {
			p.env.Notify(p.id, Inherited)
		} else {
			p.env.Notify(p.id, Elected)
		}
	}
	if !l.installed && p.rule.Installed(counted) {
		l.installed = true
		p.env.Notify(p.id, Installed)
	}
	for i := range l.followers {
		l.handover.timeFollower(&l.followers[i])
	}
	if l.committed > before {
		invariant.Check(l.committed <= p.Mark.Seq, "a leader commits only what it has written")
		l.undo.forget(l.committed)
		l.forgetTail(l.committed)
		l.expiry.noteCommit(l.committed)
	}
	l.publish()
	l.finishCommitted()
	l.handover.finish()
	p.unpark()
}

// leased reports whether no other peer can have been elected by now.
func (l *leadership) leased(now mono.Time) bool {
	p := l.peer
	if now < l.leasedUntil {
		return true
	}
	until := mono.Never
	supporters := l.where(func(f *follower) bool {
		if end := f.grant.End(); now < end {
			until = min(until, end)
			return true
		}
		return f.id == p.env.Self && f.counted.round != 0
	})
	if !l.established || !p.rule.Met(supporters) {
		return false
	}
	l.leasedUntil = until
	return true
}

// CountsOn reports whether this peer leads, and would count a member towards its lease. It is for checkers.
func (p *Peer) CountsOn(id quorum.NodeID, now mono.Time) bool {
	if p.lead == nil {
		return false
	}
	f := p.lead.follower(id)
	return f != nil && now < f.grant.End()
}

func (l *leadership) tick() mono.Time {
	p, env := l.peer, l.peer.env
	due := mono.Never
	l.needsTick = false
	if _, _, stuck := p.Watchdog.Stuck(); stuck && env.Health.Resigning {
		// If its releases get through, its followers need not wait for the term to end.
		p.stop(0)
		return env.Now
	}
	if l.leased(env.Now) {
		l.worriedAt = 0
		due = l.handover.tick()
		if p.lead != l {
			return env.Now
		}
		if !l.holdsStill() {
			due = min(due, l.expiry.tick(), l.renewal.tick(l))
		}
	} else {
		// A lease often comes back: after a change of view, or a hiccup that nobody acted on.
		if l.worriedAt == 0 || p.Watchdog.leaseIsOnlyLate() {
			l.worriedAt = env.Now
		}
		if due = l.worriedAt.Add(env.Leases.Period()); !l.established {
			due = l.worriedAt.Add(p.electionPatience())
		}
		if env.Now >= due {
			p.stop(0)
			return env.Now
		}
	}
	l.tail.wanted = l.where(func(f *follower) bool { return !l.countsOn(f) }) != 0
	giveUp := l.givesUpAt()
	if env.Now >= giveUp {
		p.stop(env.Self)
		return env.Now
	}
	due = min(due, giveUp)
	for i := range l.followers {
		due = min(due, l.retransmit(&l.followers[i]))
	}
	return due
}

// steadySeals is how many seals go unanswered before the pauses between them grow. A few in a row
// are easily lost on a bad network; more suggest a follower that is too busy to answer.
const steadySeals = 6

// retransmit seals a follower again if it owes an answer. Writes are never sent twice.
func (l *leadership) retransmit(f *follower) mono.Time {
	p, env := l.peer, l.peer.env
	n := env.neighbour(f.id)
	if !n.Up {
		f.streaming, f.askedAt, f.asked = false, 0, 0
		f.restarts, f.turnAt, env.repairee(f.id).bookedUntil = 0, 0, 0
		l.checkStranded(f)
		// A repair is hard on a disk, and a node whose disk stalls counts as down. The writes that
		// it missed meanwhile would cost another pass, so they are sent for a while longer.
		giveUp := f.pulledAt.Add(env.repairPatience())
		if f.pulling && env.Now < giveUp {
			return giveUp
		}
		f.pulling = false
		return mono.Never
	}
	if f.streaming && f.proven && f.grant == n.Grant && f.counted == (progress{l.round, p.Mark.Seq}) {
		return mono.Never
	}
	if returned := !f.streaming && !f.pulling && f.askedAt == 0; returned && !l.needsMoreFollowers() {
		if at := f.sealableAt(p); env.Now < at || !env.Chores.take(env.Now, 1) {
			return at
		}
	}
	again := func() mono.Time {
		return f.askedAt.Add(max(env.retry()<<min(max(f.asked-steadySeals, 0), 3), env.Pace.Stretch(env.retry())))
	}
	if env.Now >= again() {
		env.Pace.Asked()
		l.seal(f)
	}
	return min(again(), l.checkStranded(f))
}
