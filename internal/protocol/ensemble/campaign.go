package ensemble

import (
	"maps"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
)

type phase uint8

const (
	polling phase = iota
	preparing
	confirming
	fetching
)

// campaign is an attempt to be elected, up to the moment at which sealing starts.
type campaign struct {
	peer *Peer

	phase     phase
	epoch     quorum.Epoch // zero while polling
	inherited bool
	ballots   map[quorum.NodeID]ballot

	// round counts the rounds of confirming. Each covers the promises that had arrived when it began (F1).
	// closed is the one that chose the source.
	round, closed uint64

	// source is the promiser with the highest mark, once fetching. While polling, it is any member
	// from which this peer copies in order to be proven.
	source quorum.NodeID
	// silent is the first source that has sent nothing for a whole lease, or zero.
	silent     quorum.NodeID
	progressAt mono.Time
	askAt      mono.Time
	asked      int // times in this phase
}

// ballot is one peer's answer to the poll or, later, its promise.
type ballot struct {
	at      mono.Time
	boot    quorum.Boot
	proven  bool
	consent Consent
	mark    Mark
	clock   elapsed.Clock
	summary repair.Summary
	// firstRound is the first round of confirming that can count this promise, and confirmed the
	// last that the peer has answered.
	firstRound, confirmed uint64
}

// hopeless reports whether polls have failed for so long that clients should not wait.
func (c *campaign) hopeless() bool { return c != nil && c.phase == polling && c.asked > 7 }

// isFresh reports whether an answer to the poll is recent enough to count.
func (c *campaign) isFresh(b ballot) bool {
	env := c.peer.env
	return env.Now < b.at.Add(env.Leases.Period())
}

func (c *campaign) tick() mono.Time {
	p, env := c.peer, c.peer.env
	hasCause := p.quorumInReach() || c.phase == polling && p.hasCauseToPoll()
	if env.Health.Stalled || !hasCause || c.phase != polling && env.Now >= c.progressAt.Add(p.electionPatience()) {
		c.concede()
		return env.Now
	}
	if c.phase == fetching && c.silent == 0 && env.Now >= c.progressAt.Add(env.Leases.Period()) {
		c.silent = c.source
		c.askAt = env.Now
	}
	if env.Now >= c.askAt {
		if p.missingFounder() != 0 {
			env.Notify(p.id, FounderMissing)
		}
		c.ask()
	}
	return c.askAt
}

// electionPatience is how long an election may go without progress. An answer waits for the sync that
// is under way and then for its own, and a step of a fetch may do so on this peer's disk as well.
func (f *following) electionPatience() time.Duration {
	env := f.peer.env
	return min(env.Pace.Stretch(env.stall()), 8*env.stall()) + f.slowestDiskWait() + env.diskWait(env.SyncTime(env.Self))
}

// slowestDiskWait is how long an answer may wait for the disk of any other member that is up.
func (f *following) slowestDiskWait() time.Duration {
	env := f.peer.env
	var slowest time.Duration
	for _, id := range f.peer.members {
		if id != env.Self && env.neighbour(id).Up {
			slowest = max(slowest, env.SyncTime(id))
		}
	}
	return env.diskWait(slowest)
}

// concede ends a campaign. This peer has had its turn, so it stands again only after all the others.
func (c *campaign) concede() {
	p := c.peer
	if c.phase != polling {
		p.giveTurn(p.env.Self, 0)
		c.noteHoldUp()
	}
	p.campaign = nil
	// Those that have promised go on waiting for it.
	p.orphanedAt = p.env.Now.Add(p.env.Leases.Period())
}

// ask sends the current phase's request to those who have not answered it.
func (c *campaign) ask() {
	p, env := c.peer, c.peer.env
	// Peers stop supporting a silent leader at almost the same moment, so the first retries
	// come quickly, and the very first with the next round of ticks.
	c.askAt = env.Now.Add(env.Pace.Stretch(env.Leases.Period() / 64 << min(c.asked, 5)))
	if c.asked == 0 && !env.Pace.Slowed() {
		c.askAt = env.Now + 1
	}
	c.asked++
	if c.phase == polling && !p.leaderFades() && !p.mayPromise(env.Self) {
		return
	}
	env.Pace.Asked()
	if c.phase >= confirming && c.hasUncoveredPromise() {
		c.round++
	}
	awaitsDisks := env.Now < c.progressAt.Add(p.slowestDiskWait())
	for _, id := range p.members {
		b, answered := c.ballots[id]
		switch {
		case !env.neighbour(id).Up:
		case id == p.leader.Node && p.leaderFades():
			// If it has only stalled, it would wake without a lease and give way, although its followers are still bound.
		case c.phase == polling:
			p.send(id, &Message{Kind: Poll, Proven: p.proven, Released: p.released, Heir: p.heir})
		case !answered:
			p.send(id, &Message{Kind: Prepare, Epoch: c.epoch, Released: p.released})
		case c.phase == confirming && b.confirmed < c.round, awaitsDisks, c.phase == fetching:
			// During a long fetch, or while a promise may still be waiting for its disk, this keeps the others from standing.
			p.send(id, &Message{Kind: Confirm, Epoch: c.epoch, Round: c.round, Vouch: b.boot})
		}
	}
}

// hasUncoveredPromise reports whether a promise has arrived since the last round of confirming began.
// If that round is slow, as when one of its peers has exited, the next can use the newcomer instead.
func (c *campaign) hasUncoveredPromise() bool {
	for _, b := range c.ballots {
		if b.firstRound > c.round {
			return true
		}
	}
	return false
}

func (c *campaign) enter(next phase) {
	c.phase, c.progressAt, c.asked = next, c.peer.env.Now, 2
	if c.peer.leaderFades() {
		c.asked++ // Nobody answers before the term has ended.
	}
	c.ask()
}

func (c *campaign) prepare() {
	p := c.peer
	c.epoch = quorum.Epoch{Number: max(p.Promised.Number, p.highest, firstEpoch(p.View.Generation)) + 1, Node: p.env.Self, Boot: p.env.Boot}
	// Even if its own promise is never given, this boot must not use the number again.
	p.highest = c.epoch.Number
	c.ballots = nil
	c.enter(preparing)
}

// firstEpoch puts a generation's epochs, and so its marks, above those of all earlier ones, even those of which no member has heard.
// No ensemble has 256 elections in every second.
func firstEpoch(generation uint32) uint64 { return uint64(generation) << 8 }

// underNewView carries on under a new view. Promises stay good, but those that have been
// confirmed may no longer be a quorum.
func (c *campaign) underNewView() {
	if c.phase > preparing {
		c.prepare()
	}
}

func (f *following) onVote(from quorum.NodeID, m *Message) {
	c, env := f.peer.campaign, f.peer.env
	f.highest = max(f.highest, m.Promised.Number)
	if !m.Leader.IsZero() && !m.Leader.Less(f.rumour) {
		f.rumour, f.rumourUntil = m.Leader, env.Now.Add(env.Leases.Period())
	}
	if l := f.peer.lead; l != nil && m.Kind == Promise && m.Epoch == l.epoch {
		l.promisers.note(from, m.Mark, m.Proven)
	}
	if c == nil || m.Epoch != c.epoch {
		return
	}
	b, promised := c.ballots[from]
	switch {
	case m.Kind == Unwilling && c.phase == polling:
		delete(c.ballots, from)
	case m.Kind == Willing && c.phase == polling, m.Kind == Promise && c.phase == preparing,
		m.Kind == Promise && c.phase >= confirming && !promised:
		if c.ballots == nil {
			c.ballots = map[quorum.NodeID]ballot{}
		}
		c.ballots[from] = ballot{at: env.Now, boot: m.Boot, proven: m.Proven, consent: m.Consent,
			mark: m.Mark, clock: m.clock(env), summary: m.Summary, firstRound: c.round + 1}
	case m.Kind == Confirmed && c.phase >= confirming && promised && m.Boot == b.boot:
		// Only the boot that promised can say that the promise was not forgotten (F1).
		b.confirmed = max(b.confirmed, m.Round)
		c.ballots[from] = b
	case m.Kind == State && c.phase == fetching && from == c.source:
		c.onState(m)
		return
	case m.Kind == State && c.phase == polling && from == c.source:
		c.copyProof(m)
		return
	default:
		return
	}
	switch c.phase {
	case polling:
		if c.elects(c.ballots, c.isFresh) {
			c.standOrGiveWay()
		} else {
			c.seekProof(from)
		}
	case preparing:
		if c.elects(c.ballots, func(ballot) bool { return true }) {
			c.enter(confirming)
		}
	case confirming, fetching:
		if m.Kind == Confirmed {
			c.closeRound(m.Round)
		} else if c.phase == fetching {
			c.ask() // This promise may complete a quorum without the source.
		}
	}
}

// closeRound chooses the source if a quorum have answered the given round, or a later one. A member
// that cannot send its state may well have the highest mark, by a write that nobody else received.
// Any quorum has every committed write, so a suspect source is left as soon as there is one without it.
func (c *campaign) closeRound(round uint64) {
	ballots := maps.Clone(c.ballots)
	if c.phase == fetching {
		if !c.suspects(c.source) {
			return
		}
		maps.DeleteFunc(ballots, func(id quorum.NodeID, _ ballot) bool { return c.suspects(id) })
	}
	if !c.elects(ballots, func(b ballot) bool { return b.firstRound <= round && b.confirmed >= round }) {
		return
	}
	// The good disks have every committed write. An old one that went back with its memory may have others under the same marks.
	old := c.votes(ballots, func(ballot) bool { return true }).Old
	for i, id := range c.peer.members {
		if b := ballots[id]; old.Has(i) && !c.peer.View.Founding() {
			b.mark = Mark{}
			ballots[id] = b
		}
	}
	c.ballots = ballots
	c.closed = round
	c.dropLatePromises()
	c.takeHighest()
}

// suspects reports whether a member may be unable to send its state. Once it is known who fails to,
// a member that is merely set aside is the better choice.
func (c *campaign) suspects(id quorum.NodeID) bool {
	env := c.peer.env
	return id == c.silent || c.silent == 0 && id != env.Self && env.neighbour(id).Aside
}

// dropLatePromises forgets those that arrived after the closed round began. It says nothing of them,
// so no seal may prove their boots.
func (c *campaign) dropLatePromises() {
	maps.DeleteFunc(c.ballots, func(_ quorum.NodeID, b ballot) bool { return b.firstRound > c.closed })
}

// standOrGiveWay follows a successful poll. Nobody is served while a candidate fetches, and marks
// cannot say how much that would be. So unless the ensemble is small, a candidate that is behind
// lets the peer with the highest mark stand instead, and is repaired afterwards. It does so only
// once, because that peer may be unable to win.
func (c *campaign) standOrGiveWay() {
	p, env := c.peer, c.peer.env
	bestID := env.Self
	for _, id := range p.succession(new(meta.Order)) {
		if c.ballots[bestID].mark.Less(c.ballots[id].mark) && !env.neighbour(id).Aside {
			bestID = id
		}
	}
	best := c.ballots[bestID].summary
	hasBestState := bestID == env.Self || best.Digest == p.Keys.Digest()
	fetchIsQuick := env.RepairLimits.Quick(best) && env.RepairLimits.Quick(p.summary())
	if hasBestState || fetchIsQuick || p.gaveWay {
		c.prepare()
		return
	}
	c.giveWay()
	p.send(bestID, &Message{Kind: Stand})
}

// giveWay ends a campaign in favour of a peer that would have less to copy.
func (c *campaign) giveWay() {
	p := c.peer
	p.gaveWay = true
	p.giveTurn(p.env.Self, 0)
	c.concede()
}

// onStand starts a campaign out of turn. That begins with a poll, so a late Stand unseats nobody.
func (f *following) onStand() {
	p := f.peer
	leaderless := p.lead == nil && (!p.led() || p.leaderFades())
	if leaderless && p.campaign == nil && !p.retired() {
		p.campaign = &campaign{peer: p}
		p.campaign.ask()
	}
}

// elects reports whether the ballots that count are enough to elect this peer, and include its own.
func (c *campaign) elects(ballots map[quorum.NodeID]ballot, counts func(ballot) bool) bool {
	p := c.peer
	votes := c.votes(ballots, counts)
	// After a loss any member may have the last copy of a write, so the choice of a state awaits them all.
	// No founding view is installed without them anyway, except the root's.
	if p.View.Founding() && p.id != quorum.Root && p.rule.Absent(votes.Given) > 0 {
		return false
	}
	return votes.Given.Has(p.index(p.env.Self)) && p.rule.Elects(votes)
}

func (c *campaign) votes(ballots map[quorum.NodeID]ballot, counts func(ballot) bool) (v quorum.Votes) {
	p, env := c.peer, c.peer.env
	wait, limited := p.resumesIn(p.env)
	waitIsOver := limited && wait == 0
	for i, id := range p.members {
		if env.Lost.Has(id) {
			v.Lost = v.Lost.With(i)
		}
		b, ok := ballots[id]
		if !ok || !counts(b) {
			continue
		}
		v.Given = v.Given.With(i)
		if b.proven {
			v.Proven = v.Proven.With(i)
		}
		if !b.mark.IsZero() {
			v.Marked = v.Marked.With(i)
		}
		if b.consent.Old {
			v.Old = v.Old.With(i)
		}
		if b.consent.Excuses && waitIsOver {
			v.Excusing = v.Excusing.With(i)
		}
		if b.consent.Trusts && waitIsOver {
			v.Trusting = v.Trusting.With(i)
		}
	}
	if !env.DatesProofs() && p.rule.Absent(v.Given|v.Lost) == 0 {
		v.Old = 0 // A disk may be blamed wrongly until then, and nobody else is left to wait for.
	}
	return v
}

// takeHighest starts on the state of the promiser with the highest mark.
func (c *campaign) takeHighest() {
	p := c.peer
	c.source = p.env.Self
	for _, id := range p.members {
		if c.ballots[c.source].mark.Less(c.ballots[id].mark) {
			c.source = id
		}
	}
	// The last leader may have gone because it cannot send, and equal marks mean equal keys.
	for _, id := range p.members {
		if mark := c.ballots[c.source].mark; c.source != p.env.Self && c.source == mark.Epoch.Node && c.ballots[id].mark == mark {
			c.source = id
		}
	}
	best := c.ballots[c.source]
	if best.mark == hollow {
		// No voter has a state, so only an operator who gives the data up can let the ensemble go on.
		if !p.View.Founding() {
			c.concede()
			return
		}
		c.source, best = p.env.Self, ballot{}
	}
	if best.mark.IsZero() {
		p.clearKeys()
	}
	if c.source == p.env.Self || best.summary.Digest == p.Keys.Digest() {
		c.win(best.mark)
		return
	}
	if p.declinesFetch(best.summary) {
		c.giveWay()
		return
	}
	c.enter(fetching)
	c.onState(&Message{Kind: State, Epoch: c.epoch, Mark: best.mark, Summary: best.summary})
}

func (c *campaign) onState(m *Message) {
	p := c.peer
	if m.Mark != c.ballots[c.source].mark {
		c.concede()
		return
	}
	c.progressAt = p.env.Now
	if p.catchUp(c.source, m) {
		c.dropLatePromises()
		c.win(m.Mark)
	} else if p.lacksRoomToCopy(m.Summary, true) {
		c.giveWay()
	}
}

// win seals this peer, whose keys are now the chosen state, and starts on the rest.
func (c *campaign) win(chosen Mark) {
	p := c.peer
	p.refundToken()
	p.follow(c.epoch)
	p.campaign = nil
	p.endRepair()
	p.setMark(Mark{c.epoch, max(chosen.Seq, p.startSeq())}, c.clockOf(chosen))
	p.lead = newLeadership(p, c)
	p.lead.underNewView()
}

// clockOf returns the best copy of the elapsed clock that the voters have for the chosen state. That of any
// other mark may be higher, but knows nothing of the timers in which the two differ.
func (c *campaign) clockOf(chosen Mark) elapsed.Clock {
	p := c.peer
	if chosen.IsZero() {
		return elapsed.Copy(0, p.env.Mileage)
	}
	best := c.ballots[c.source].clock
	for _, b := range c.ballots {
		if b.mark == chosen {
			best = elapsed.Higher(best, b.clock)
		}
	}
	if p.Mark == chosen {
		best = elapsed.Higher(best, p.Clock) // Its own ballot has waited for the disk.
	}
	return best
}

// onOutbid handles word that a peer has promised more than this one's epoch.
func (f *following) onOutbid(m *Message) {
	p := f.peer
	f.highest = max(f.highest, m.Promised.Number)
	switch {
	case !p.holds(m.Epoch) || !m.Epoch.Less(m.Promised):
	case p.campaign != nil:
		// A poll shows whether that candidate is still at work.
		p.campaign = &campaign{peer: p}
		f.giveTurn(p.env.Self, 0)
	case p.lead.leased(p.env.Now):
		// That candidate failed, but the peer is no use to this epoch any more.
		p.lead.outbid = true
	default:
		p.stop(0)
	}
}
