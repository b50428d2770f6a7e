// Package ensemble is the replication protocol: one peer of one ensemble, as a state
// machine. Messages, requests and ticks go in; Effects come out. docs/protocol.md gives
// the rules and what breaks without each.
//
// Every peer is a follower (follow.go). It may also be standing for election (campaign.go)
// or leading (lead.go), in which case it serves requests (serve.go). A peer that is behind
// is repaired from another's state (repair.go): there is no log.
//
// A Peer does no locking. Its caller must not let two calls overlap, and must not let any
// but Read and Inspect overlap with a call on another peer of the same Env. Calls on peers of different Envs
// may overlap if they need no Commons: see steady.go.
package ensemble

import (
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Durable is what a peer keeps on disk. In memory it runs ahead of the disk; Effects.Answer
// holds back whatever reports on it.
type Durable struct {
	Promised quorum.Epoch
	// Draft is what a repair has so far made of Keys, or nil. Only a peer with a mark has one.
	Draft *table.Table
	Mark  Mark
	// Clock belongs to Mark: by it, no duration in Keys ends early. A Draft has none.
	Clock elapsed.Clock
	View  quorum.View
	// Keys is the state that Mark names. Under a zero or hollow Mark it is at most an unfinished copy.
	Keys table.Table
	// ProvenAt is the disk's lineage.Book.Step when the peer last became proven, or zero.
	ProvenAt uint64
}

// Peer is one node's part in one ensemble.
type Peer struct {
	// Reads, writes and acknowledgements use nothing after Durable. Prefetch relies on the order up to there.
	env  *Env
	lead *leadership // nil unless sealing or leading; never both that and campaign
	id   quorum.EnsembleID
	// member is set if members has this node.
	member bool
	// proven is false after a start, since the disk may be an old copy, unless the node can show
	// that it is not (core.Token).
	proven bool
	queue
	reads, writes uint64
	rule          quorum.Rule // of View
	copier
	binding
	sealer sealer
	absence
	Watchdog Watchdog
	Durable

	underView
	preferred quorum.NodeID
	following
	sparing
	campaign *campaign // nil unless standing
	router
}

// underView is what a peer forgets when it adopts another view.
type underView struct {
	peer    *Peer
	members quorum.List
	// adoptedAt is when this boot first had the view.
	adoptedAt mono.Time
	// efforts has what this peer has spent on the members that the view adds, in all its times as leader.
	efforts map[quorum.NodeID]*copyEffort
	// failures has the members that this peer, as leader, has left stranded.
	failures map[quorum.NodeID]failure
	// heldUp says which founder, if any, has been holding up this peer's campaigns.
	heldUp holdUp
}

// Start sets a peer up with what its disk held, which may be nothing. It starts proven only if it was
// so in the node's last run, and d has all that it reported there. It must not be copied afterwards.
func (p *Peer) Start(env *Env, id quorum.EnsembleID, d Durable, proven bool) {
	*p = Peer{Durable: d, env: env, id: id, proven: proven}
	p.setView(d.View)
	p.Watchdog.peer, p.queue.peer, p.copier.peer = p, p, p
	p.following.peer, p.sparing.peer, p.router.peer = p, p, p
	if p.Draft != nil {
		for e := range p.Draft.All() {
			marked, _ := p.Keys.Get(e.Key)
			p.drafted += draftedSize(e, marked)
		}
	}
}

// Leads reports whether the peer is sealing or leading.
func (p *Peer) Leads() bool { return p.lead != nil }

// Proven reports whether the peer counts towards quorums.
func (p *Peer) Proven() bool { return p.proven }

func (p *Peer) setProven(proven bool) {
	p.vouchedAt = Mark{}
	if p.proven != proven {
		p.proven = proven
		p.dateProof()
		p.env.Notify(p.id, ProofChanged)
	}
}

func (p *Peer) dateProof() {
	if p.proven && p.env.DatesProofs() {
		p.ProvenAt = p.env.Lineage.Step()
		p.env.SaveStanding(p.id, &p.Durable)
	}
}

// Members returns the nodes of the peer's view, or nil if it is retired.
func (p *Peer) Members() quorum.List {
	if p.retired() {
		return nil
	}
	return p.members
}

// Learn takes in the ensemble's record from the metadata.
func (p *Peer) Learn(rec *meta.Ensemble) {
	if rec.Preferred != p.preferred {
		// An operator or the planner has just made this choice, and is waiting for it.
		p.turns.Forgive()
	}
	p.preferred, p.highest = rec.Preferred, max(p.highest, rec.Leader.Number)
	p.adopt(rec.View)
	if p.rumour.Less(rec.Leader) {
		p.rumour, p.rumourUntil = rec.Leader, 0
	}
}

// Receive handles a message, and returns by when Tick must be called.
func (p *Peer) Receive(from quorum.NodeID, m *Message) mono.Time {
	if m.isProbe() {
		p.Watchdog.onProbe(from, m)
		return mono.Never
	}
	if m.View.Version > p.View.Version {
		if !m.HasLists() {
			return mono.Never // Acting on it before adopting its view would be F4.
		}
		p.adopt(m.View)
	}
	switch m.Kind {
	case Poll, Prepare, Confirm, Fetch, Seal:
		p.onRequest(from, m)
	case Willing, Unwilling, Promise, Confirmed, State:
		p.onVote(from, m)
	case Ack, Gap, Pull, Reached, SitsOut:
		p.onFollower(from, m)
	case Refuse:
		p.onOutbid(m)
	case Query:
		p.onQuery(from, m)
	case Release:
		p.onRelease(m.Released, m.Heir)
	case Stand:
		p.onStand()
	case Reach:
		p.onReach(m)
	case Cramped:
		p.onCramped(from)
	case Passed:
		p.onPassed(m)
	}
	p.reroute()
	return p.env.Now
}

// Tick does whatever time or a change among the neighbours calls for. It returns when it
// must next be called, which is never for an idle ensemble. It must also be called after
// Learn, and whenever the Env's health or neighbours change.
func (p *Peer) Tick() mono.Time {
	due := mono.Never
	if p.ProvenAt == 0 {
		p.dateProof() // It is from before cluster version 4, or from init.
	}
	p.absence.tick(p)
	if p.lead != nil {
		due = p.lead.tick()
	}
	if p.lead == nil && !p.retired() {
		p.tickClock()
		due = p.tickFollow()
	}
	if p.lead != nil {
		due = min(due, p.lead.marks.tick())
	}
	due = min(due, p.tickRepair())
	p.reroute()
	if p.backlogged {
		due = p.env.Now
	}
	return min(due, p.expireRequests(), p.Watchdog.tick())
}

func (p *Peer) retired() bool { return !p.member }

func (p *Peer) setView(v quorum.View) {
	p.View, p.rule = v, v.Rule()
	p.underView = underView{peer: p, members: v.Members(), adoptedAt: p.env.Now}
	p.member = p.members.Has(p.env.Self)
}

func (p *Peer) adopt(v quorum.View) {
	if v.Version <= p.View.Version {
		return
	}
	refounded := v.Generation != p.View.Generation
	// A peer that missed a founding view had no part in it, and its mark may outrank all since.
	outdated := !v.Founding() && v.Origin() != p.View.Origin()
	p.setView(v)
	p.env.SaveStanding(p.id, &p.Durable)
	p.env.Notify(p.id, ViewAdopted)
	if p.retired() || refounded || outdated {
		p.stop(0)
	}
	if refounded {
		// They were let in to the earlier generation, and may have no right to this one.
		for _, w := range p.parked {
			p.abandon(w)
		}
		p.parked = nil
	}
	if v.Founding() {
		p.vouchedAt = Mark{}
	}
	switch {
	case p.retired() || outdated:
		// Promised and View stay (F8), and so does the binding to the last leader.
		p.clearKeys()
		p.setMark(Mark{}, elapsed.Clock{})
		p.setProven(false)
	case p.lead != nil:
		p.lead.underNewView()
	case p.campaign != nil:
		p.campaign.underNewView()
	}
}

// promise raises Promised, which ends any lower epoch of this peer's own.
func (p *Peer) promise(e quorum.Epoch) {
	if !p.Promised.Less(e) {
		return
	}
	p.Promised = e
	p.env.SaveStanding(p.id, &p.Durable)
	if !p.holds(e) {
		p.stop(0)
	}
}

// holds reports whether this peer leads in e, or may yet.
func (p *Peer) holds(e quorum.Epoch) bool {
	return p.lead != nil && p.lead.epoch == e || p.campaign != nil && p.campaign.epoch == e
}

// stop ends this peer's campaign or leadership, if any. A leader stops serving before it
// releases its followers, which is what lets an heir stand without waiting out the lease.
func (p *Peer) stop(heir quorum.NodeID) {
	l := p.lead
	withdraws := l != nil && l.mustWithdraw()
	p.campaign, p.lead = nil, nil
	if l == nil {
		return
	}
	if withdraws {
		l.withdraw()
		p.env.Notify(p.id, Withdrawn)
	}
	p.env.Tips.Clear(p.id)
	l.pauseEfforts()
	l.noteFailures()
	l.forgetTail(math.MaxUint64)
	l.closeFeed()
	for _, f := range l.followers {
		if f.id != p.env.Self {
			p.send(f.id, &Message{Kind: Release, Released: l.epoch, Heir: heir})
		}
	}
	p.onRelease(l.epoch, heir)
	for _, w := range l.waiters {
		p.abandon(w)
	}
	l.marks.dismiss()
}

// setMark follows every change of Keys. The clock must come from a peer that had those very keys, under that mark.
func (p *Peer) setMark(m Mark, clock elapsed.Clock) {
	invariant.Check(p.lead == nil || clock == p.Clock, "a leader's elapsed clock is never set")
	firstMark := p.Mark.IsZero() && !m.IsZero()
	p.Mark, p.Clock = m, clock
	p.env.SaveMark(p.id)
	if firstMark && p.proven {
		p.env.Notify(p.id, ProofChanged) // Only now may a founder's proof outlast a restart.
	}
}

// times returns the clocks by which the peer's timers end.
func (p *Peer) times(at Instant) table.Times {
	return table.Times{Wall: at.Wall, Elapsed: p.Clock.At(at.Mileage)}
}

// change applies a change to Keys that is no write.
func (p *Peer) change(e table.Entry) {
	p.draftAlong(e)
	p.Keys.Apply(e)
	p.env.SaveKey(p.id, e)
}

func (p *Peer) clearKeys() {
	if p.Keys.Len() > 0 || p.Draft != nil {
		p.env.DropKeys(p.id)
	}
	p.dropDraft()
	p.repair = nil
	p.Keys = table.NewTable(p.Keys.Hasher())
}

// send sends a message with this peer's whole view.
func (p *Peer) send(to quorum.NodeID, m *Message) {
	m.Ensemble, m.View, m.Elapsed = p.id, p.View, p.Clock.At(p.env.Mileage)
	p.env.Send(to, m)
}

// reply answers a request once what the answer reports is on disk.
func (p *Peer) reply(to quorum.NodeID, request, m *Message) {
	p.replyUnder(to, request.Epoch, request.View.Version, m)
}

// replyUnder is reply, given the request's epoch and view.
func (p *Peer) replyUnder(to quorum.NodeID, e quorum.Epoch, view quorum.Version, m *Message) {
	m.Ensemble, m.Epoch, m.View = p.id, e, p.View
	if view >= p.View.Version {
		m.View = quorum.View{Version: p.View.Version}
	}
	m.Boot, m.Proven, m.Elapsed = p.env.Boot, p.proven, p.Clock.At(p.env.Mileage)
	p.env.Answer(to, m)
}

// membersWhere returns the members for which test holds.
func (p *Peer) membersWhere(test func(i int, id quorum.NodeID) bool) (s quorum.Set) {
	for i, id := range p.members {
		if test(i, id) {
			s = s.With(i)
		}
	}
	return s
}

func (p *Peer) index(id quorum.NodeID) int { return slices.Index(p.members, id) }
