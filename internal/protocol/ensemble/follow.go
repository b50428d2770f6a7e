package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/succession"
)

// binding is what a leader's lease may rest on.
type binding struct {
	// leader is the epoch that this peer last acknowledged. The peer is bound to it while
	// this node supports the leader's, unless it has been released.
	leader quorum.Epoch
	// boundBy is the generation of support that this peer's last acknowledgement named.
	boundBy uint64
}

// following is a peer's part in elections, and what else it knows of the ensemble's leader.
type following struct {
	peer *Peer
	// released is the last leader to have given up its epoch.
	released quorum.Epoch
	// heir is the peer that the released leader named.
	heir  quorum.NodeID
	turns succession.Turns

	// rumour is the highest epoch that others say has led. Until rumourUntil, somebody who
	// can hear that leader has vouched for it.
	rumour      quorum.Epoch
	rumourUntil mono.Time

	// orphanedAt is when the succession started counting turns; zero while there is a leader.
	orphanedAt mono.Time
	queriedAt  mono.Time
	// highest is the highest epoch number heard of, which a campaign must beat.
	highest uint64
	// gaveWay is set if this peer has let another stand in its place since it was last sealed, or had a leader with a quorum.
	gaveWay bool
	// reachedUnder is the last view in which a probe of this peer's has reached a member that is being added.
	reachedUnder quorum.Version
	// paidToken is set if a campaign has cost a token, which a win gives back.
	paidToken bool
	// early is the highest Prepare that has come while the leader was fading. It is handled if that leader's term ends, as
	// if the network had held it up until then.
	early earlyPrepare
}

type earlyPrepare struct {
	epoch quorum.Epoch
	view  quorum.Version
}

// onRequest handles whatever a candidate or leader asks of a peer.
func (p *Peer) onRequest(from quorum.NodeID, m *Message) {
	if m.Kind == Poll || m.Kind == Prepare {
		p.onRelease(m.Released, m.Heir)
	}
	switch {
	case m.Kind == Poll:
		p.onPoll(from)
		if p.awaited(from, m.Proven) {
			p.passOn(from, polled)
		}
	case m.Kind == Fetch && m.Epoch.IsZero():
		p.onFetch(from, m)
	case !p.heeds(from, m.Epoch, m.View.Version):
	case p.env.Leases.Unheard(from, p.env.Now):
		// Such a node asks nothing, unless it has been resumed from a snapshot with the clock of that time.
		// It then counts on its old lease and proof, until a heartbeat tells it otherwise.
	case m.Kind == Prepare:
		p.onPrepare(m.Epoch, m.View.Version)
	case m.Kind == Confirm && m.Epoch == p.Promised:
		p.onConfirm(from, m)
	case m.Kind == Fetch:
		p.onFetch(from, m)
	case m.Kind == Seal:
		p.onSeal(from, m)
	}
}

// heeds reports whether this peer acts on a request under the given epoch and view. If not, it may have refused it.
func (p *Peer) heeds(from quorum.NodeID, e quorum.Epoch, view quorum.Version) bool {
	switch {
	case e.Node != from || from == p.env.Self && !p.holds(e):
		// Not the sender's to use, or a leftover of this peer's own campaign.
		return false
	case p.retired() || e.Less(p.Promised) || view < p.View.Origin():
		// However high its epoch, a leader from before the ensemble was founded again has other keys.
		p.replyUnder(from, e, view, &Message{Kind: Refuse, Promised: p.Promised})
		return false
	}
	return true
}

func (c *copier) onFetch(from quorum.NodeID, m *Message) {
	c.peer.reply(from, m, &Message{Kind: State, Mark: c.peer.Mark, Summary: c.summary(), Reply: c.answer(&m.Request, 0)})
}

// onPoll answers at once, since the answer promises nothing. Polls exist so that a peer that
// has merely lost touch cannot depose a working leader by raising epochs.
func (f *following) onPoll(from quorum.NodeID) {
	p := f.peer
	answer := &Message{Kind: Willing, Boot: p.env.Boot, Proven: p.proven, Mark: p.Mark, Promised: p.Promised,
		Summary: p.summary(), Consent: p.consent()}
	holder, _ := f.candidate()
	passedOver := p.env.neighbour(from).Aside && f.field().PassesOver(p.env.neighbour(from))
	othersTurn := holder != 0 && holder != from
	if p.retired() || p.env.Health.Stalled || othersTurn || passedOver || !p.leaderFades() && !f.mayPromise(from) {
		answer.Kind = Unwilling
		if p.led() || p.lead != nil {
			answer.Leader = p.leader
		}
	}
	p.send(from, answer)
}

// candidate returns the heir or candidate that must be left to finish, and for how long, or zero.
// One that is set aside is disturbed only while its polls would be refused too. Otherwise members
// that are all set aside would outbid each other for ever.
func (f *following) candidate() (quorum.NodeID, mono.Time) {
	id, until := f.turns.Holder()
	if n := f.peer.env.neighbour(id); f.peer.env.Now >= until || !n.Responsive() || n.Aside && f.field().PassesOver(n) {
		return 0, 0
	}
	return id, until
}

// succession lists the members in their fixed order.
func (p *Peer) succession(order *meta.Order) quorum.List {
	return p.env.Meta().Succession(order, p.id, p.members, p.preferred)
}

// field returns what the succession knows of the members. It is good until the next call in this lane.
func (f *following) field() succession.Field {
	p := f.peer
	field := succession.Field{Members: p.env.standers[:0], Desperate: p.desperate(p.env)}
	for _, id := range p.succession(new(meta.Order)) {
		field.Members = append(field.Members, succession.Member{ID: id, Neighbour: p.env.neighbour(id), Stays: p.stays(id)})
	}
	return field
}

// giveTurn notes who is trying to lead. Others wait for it for the given time.
func (f *following) giveTurn(id quorum.NodeID, undisturbed time.Duration) {
	p := f.peer
	f.turns.Give(id, p.env.Now, p.env.Now.Add(undisturbed), p.env.firstRest())
}

func (f *following) onPrepare(e quorum.Epoch, view quorum.Version) {
	p := f.peer
	if !f.mayPromise(e.Node) {
		if p.leaderFades() && f.early.epoch.Less(e) {
			f.early = earlyPrepare{e, view}
		}
		return // The candidate asks again.
	}
	p.promise(e)
	f.court()
	f.raiseClock(p.sealer.freshened(p, p.Clock)) // The next leader may take this reading.
	p.replyUnder(e.Node, e, view, &Message{Kind: Promise, Mark: p.Mark, Summary: p.summary(), Consent: p.consent()})
}

// onConfirm need not wait for the disk: if the candidate has this boot's promise, that is there.
func (f *following) onConfirm(from quorum.NodeID, m *Message) {
	p := f.peer
	f.court()
	promisedByThisBoot := m.Vouch == p.env.Boot
	if promisedByThisBoot {
		p.send(from, &Message{Kind: Confirmed, Epoch: m.Epoch, Round: m.Round, Boot: p.env.Boot})
	}
}

// mayPromise reports whether no lease can rest on this peer, other than the candidate's own.
// If one may, it asks that leader, whose release might have been lost (F9).
func (f *following) mayPromise(candidate quorum.NodeID) bool {
	p := f.peer
	env := p.env
	if env.Now < env.Leases.QuietUntil() || p.lead != nil && p.lead.leased(env.Now) {
		return false
	}
	bound := p.leader.Node != candidate && p.Bound()
	if bound && !p.leaderFades() && env.Now >= f.queriedAt.Add(env.retry()) {
		f.queriedAt = env.Now
		p.send(p.leader.Node, &Message{Kind: Query, Epoch: p.leader, Promised: p.Promised})
	}
	return !bound
}

// Bound reports whether the lease of the leader that this peer last acknowledged may rest on it.
func (p *Peer) Bound() bool {
	n := p.env.Leases.Neighbour(p.leader.Node)
	// No lease rests on a generation that has ended, but a leader that is back may keep its followers.
	relied := n.Count == p.boundBy || p.led()
	return p.leader != p.released && relied && n.Supported
}

// Follows returns the epoch that this peer last acknowledged.
func (p *Peer) Follows() quorum.Epoch { return p.leader }

// court gives the candidate that this peer has promised time to finish.
func (f *following) court() {
	p := f.peer
	f.giveTurn(p.Promised.Node, min(p.env.Pace.Stretch(p.env.Leases.Period()), p.env.lastResort()))
	if p.campaign != nil && p.campaign.phase == polling {
		p.campaign = nil
	}
}

func (p *Peer) onSeal(from quorum.NodeID, m *Message) {
	heard := p.heard
	p.promise(m.Epoch)
	p.follow(m.Epoch)
	// A leader that is set aside, and has no quorum yet, may well stop before it has served. The wait for a leader goes on.
	p.heard = heard || !m.Urgent || !p.env.neighbour(from).Aside
	// A leader whose seals every other member sits out will never serve, so giving way to it was in vain.
	p.gaveWay = p.gaveWay && m.Urgent
	// Within an epoch a peer never goes backwards: it may have acknowledged what it holds.
	if p.Mark.Epoch != m.Epoch || p.Mark.Seq < m.Seq {
		if p.sitsOutSeal(m) {
			p.suspendRepair(m.Epoch)
			p.yieldDraft()
			p.seekVouch(from, m)
			return
		}
		if !p.catchUp(from, m) {
			if p.repair.askedAt == 0 && p.env.neighbour(from).Up {
				// The repair waits for this node's throttle or disk, which another leader could not help.
				p.reply(from, m, &Message{Kind: Gap})
			}
			return
		}
		p.setMark(Mark{m.Epoch, m.Seq}, m.clock(p.env))
	} else {
		p.endLeftoverRepair()
		// This is how a peer makes up the time that it has lost in a restart, or by a message that came late.
		// A seal from before its last write has a lower reading than that had, so it does no harm.
		p.raiseClock(m.clock(p.env))
	}
	p.sealer.noteSeal(m)
	p.raiseClock(p.sealer.freshened(p, p.Clock))
	p.urgedSince, p.gaveWay = 0, false
	if m.Vouch == p.env.Boot {
		p.setProven(true)
	}
	p.acknowledge(m.Epoch, m.View.Version, progress{m.Round, m.Seq})
}

// endLeftoverRepair ends any repair, if this peer has all that it has heard of from its leader.
func (c *copier) endLeftoverRepair() {
	if !c.repairsFrom(c.peer.Mark.Epoch) || c.repair.seq <= c.peer.Mark.Seq {
		c.endRepair()
	}
}

func (p *Peer) follow(e quorum.Epoch) {
	p.heard = true
	if p.leader != e {
		p.leader = e
		p.heir = 0
		p.orphanedAt = 0
		p.campaign = nil
		p.giveTurn(e.Node, 0)
	}
}

func (f *following) onQuery(from quorum.NodeID, m *Message) {
	p := f.peer
	if p.holds(m.Epoch) {
		f.onOutbid(m)
	} else if m.Epoch.Node == p.env.Self {
		p.send(from, &Message{Kind: Release, Released: m.Epoch})
	}
}

func (f *following) onRelease(e quorum.Epoch, heir quorum.NodeID) {
	p := f.peer
	if e != p.leader || p.holds(e) {
		return
	}
	f.released = e
	if heir == 0 || f.heir != 0 || p.Promised != e {
		return
	}
	f.heir = heir
	f.giveTurn(heir, p.env.turn())
	if heir == p.env.Self && !p.retired() {
		p.campaign = &campaign{peer: p, inherited: true}
		p.campaign.prepare()
	}
}

// led reports whether another node is believed to be leading this peer.
func (p *Peer) led() bool {
	if p.leader != p.Promised || p.leader == p.released || !p.members.Has(p.leader.Node) {
		return false
	}
	n := p.env.Leases.Neighbour(p.leader.Node)
	return n.Supported && n.Boot == p.leader.Boot
}

// leaderFades reports whether the leader's term is about to end. Polls and Prepares change nothing while it lasts, so the first
// in the succession sends them then, and every peer can promise at the moment when it becomes free.
func (p *Peer) leaderFades() bool { return p.led() && p.env.Leases.Neighbour(p.leader.Node).Fading }

// tickFollow starts a campaign when there is no leader and this peer's turn has come.
func (f *following) tickFollow() mono.Time {
	p := f.peer
	env := p.env
	led := p.led()
	if led && !p.leaderFades() {
		if p.campaign != nil {
			f.refundToken()
		}
		p.campaign, f.orphanedAt, f.early = nil, 0, earlyPrepare{}
		return mono.Never
	}
	if early := f.early; !led && !early.epoch.IsZero() {
		if f.early = (earlyPrepare{}); p.heeds(early.epoch.Node, early.epoch, early.view) {
			f.onPrepare(early.epoch, early.view)
		}
	}
	if p.campaign != nil {
		return p.campaign.tick()
	}
	if env.Health.Stalled || !f.hasCauseToPoll() {
		f.orphanedAt = 0
		return mono.Never
	}
	if f.orphanedAt == 0 && !led {
		f.orphanedAt = env.Now
	}
	if holder, until := f.candidate(); holder != 0 {
		// The others take their turns from when this one ends, or its holder falls silent.
		f.orphanedAt = 0
		return until
	}
	rank := f.turns.Order(f.field(), env.Now).Rank(env.Self)
	if led && rank > 0 {
		return mono.Never
	}
	start := max(f.orphanedAt, env.Leases.QuietUntil(), env.WokeUntil)
	if turn := start + mono.Time(rank)*mono.Time(env.Pace.Stretch(env.turn())); env.Now < turn {
		return turn
	}
	granted := env.Pace.Take(env.Now, rank == 0)
	if !granted {
		return env.Now.Add(env.Pace.Stretch(env.tokenWait(rank == 0)))
	}
	p.campaign = &campaign{peer: p}
	f.paidToken = true
	return p.campaign.tick()
}

func (f *following) refundToken() {
	if f.paidToken {
		f.peer.env.Pace.Refund()
	}
	f.paidToken = false
}

func (p *Peer) quorumInReach() bool { return p.rule.Met(p.membersUp()) }

// hasCauseToPoll reports whether this peer could be elected, or is being added. Then its polls tell the
// members that it does reach that it cannot hear the leader (stranded.go).
func (f *following) hasCauseToPoll() bool {
	p := f.peer
	return p.quorumInReach() || !p.View.Founding() && !p.View.Old.Has(p.env.Self)
}

// stays reports whether a member is one however the current change of view ends.
func (p *Peer) stays(id quorum.NodeID) bool {
	v := p.View
	return (v.Founding() || v.Old.Has(id)) && (!v.Changing() || v.New.Has(id))
}
