package basket

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A request that finds a slot busy lets all its marks go, and waits in the queues of all its slots at once (kv.Queue). Its
// rank is one more than the last that it has seen in any, and never changes. So all slots agree on the order, without a
// clock, and only so many can be ahead of it. It prepares when every slot has said that it would succeed there. Only one
// of those ahead can still spoil that, so the first always gets through, however long a write takes.

// An Errand is what a step that has clauses does about its request's place in the slot's queue.
type Errand uint8

const (
	// NoErrand is that of a request that has met nobody yet.
	NoErrand Errand = iota
	// Ask takes no place. Stay takes one or keeps it, unless the step marks its keys or a clause fails.
	Ask
	Stay
	// Renew and Leave are for a check, which then does nothing else. Renew keeps the place and the marks, if there are any.
	Renew
	Leave
)

// Errand returns that of a step that has clauses, and its request's rank or zero. They are sent as With, which release 0.3 ignores there.
func (p *Part) Errand() (_ Errand, rank uint64) {
	if len(p.With) != 2 {
		return NoErrand, 0
	}
	return Errand(p.With[0]), p.With[1]
}

// Position is where a request is, or would be, in a slot's queue.
type Position struct {
	// Ahead is about how many must go before it may mark its keys, and LastRank is that of the last who waits for any of them.
	Ahead    int
	LastRank uint64
	// Stalled means that it may have to wait for long, and should hold nobody up meanwhile.
	Stalled bool
	// SyncTime is about how long the leader's syncs take, and so sets the queue's pace.
	SyncTime time.Duration
}

// SetPosition is for a vote that has marked nothing. It is sent as Versions, which release 0.3 ignores there.
func (v *Vote) SetPosition(at Position) {
	if v.Next, v.Versions = at.Ahead == 0, []uint64{uint64(at.Ahead), at.LastRank, 0, uint64(at.SyncTime)}; at.Stalled {
		v.Versions[2] = 1
	}
}

func (v *Vote) position() (_ Position, known bool) {
	if len(v.Versions) != 4 {
		return Position{}, false
	}
	return Position{int(min(v.Versions[0], 1<<20)), v.Versions[1], v.Versions[2] != 0, time.Duration(uint32(v.Versions[3]))}, true
}

// waiting is a Coordinator's part in the queues.
type waiting struct {
	// setbacks counts the rounds that others have held up, of which the first ended at since. Of those, spoiled were prepares.
	setbacks, spoiled int
	since             time.Duration
	// rank is zero until it has taken places. LastRank is the highest that any Position has had.
	rank, lastRank uint64
	// askedAt is when the last round was sent.
	askedAt time.Duration
	// errand is that of the round under way.
	errand Errand
	// awaitedSlots counts those that it has begun to prepare alone.
	awaitedSlots int
	// renewals counts those that are under way. Since the last were sent, the request has been seen to get on if moves is set.
	renewals int
	moves    bool
}

// standing is a part's.
type standing struct {
	// Position is that of its last vote, if that hasPosition. Release 0.3 gives none.
	Position
	hasPosition bool
	// queued is set if it may have a place, and ready if it was last told that it could prepare.
	queued, ready bool
	// alone is set while prepareAlone waits for it, and unanswered if its last prepare had no vote.
	alone, unanswered bool
}

func (p *part) isHeldUp() bool { return p.tried && (p.vote.Busy || p.Ahead > 0) }

// hear takes in a part's vote.
func (c *Coordinator) hear(p *part, vote Vote) {
	wasNext := p.vote.Next
	p.vote, p.Position, p.hasPosition = vote, Position{}, false
	if p.marked || !vote.Applied() {
		p.queued = false
	} else {
		p.Position, p.hasPosition = vote.position()
	}
	if p.alone && vote.Next && !wasNext {
		c.since = c.now
	}
	p.alone = p.alone && vote.Busy && !p.hasPosition
	p.ready = !p.isHeldUp() && !p.Stalled
	c.lastRank = max(c.lastRank, p.LastRank)
}

// politeRounds is how many setbacks a request has before it takes places. In a sale most that meet a mark are about to
// lose, and would meanwhile keep others from their other seats.
const politeRounds = 2

// setBack follows a round that others have held up, and says what the next does about places.
func (c *Coordinator) setBack() {
	if c.setbacks++; c.setbacks == 1 {
		c.since = c.now
	}
	switch stalled := slices.ContainsFunc(c.parts, func(p part) bool { return p.tried && p.Stalled }); {
	case stalled || c.setbacks <= politeRounds && c.spoiled == 0:
		c.leavePlaces()
	case c.rank == 0:
		c.errand, c.rank = Stay, c.lastRank+1
	default:
		c.errand = Stay
	}
}

// mustAsk reports whether a part is in the next round of waiting.
func (c *Coordinator) mustAsk(p *part) bool { return !p.ready || c.errand == Stay && !p.queued }

// waitToPrepare follows a round of checks or prepares in which some part was held up.
func (c *Coordinator) waitToPrepare() {
	c.setBack()
	if !slices.ContainsFunc(c.parts, func(p part) bool { return p.isHeldUp() && p.hasPosition }) {
		c.prepareAlone(slices.IndexFunc(c.parts, func(p part) bool { return p.isHeldUp() }))
	} else if c.letGo(0, false); c.now+c.pause() >= c.timeout-c.timeout/8 {
		// In a long queue, the next is always one whose time is nearly up. If that ran out half-way, it would leave its marks for the cluster to settle.
		c.giveUp()
	} else {
		c.newAttempt(c.pause(), c.mustAsk)
	}
}

// prepareAlone waits for a slot that has given no Position, so that only a prepare can tell when it is ready. Either that cannot
// commit, and the others must stay free meanwhile, or its leader is of release 0.3, whose slots are taken in ascending order.
func (c *Coordinator) prepareAlone(i int) {
	p, first := &c.parts[i], i
	if p.unanswered {
		c.leavePlaces()
	}
	if p.unanswered || p.alone && !p.vote.Next {
		first = 0
	}
	c.letGo(first, c.insists())
	if !p.alone {
		p.alone, c.awaitedSlots = true, c.awaitedSlots+1
	}
	c.prepare(i, i+1, c.pause())
}

// insists reports whether the request wants a turn in all its slots of release 0.3 at once.
func (c *Coordinator) insists() bool { return c.awaitedSlots > 2 }

// sendErrand sends a check that does nothing else.
func (c *Coordinator) sendErrand(i int, errand Errand) {
	p := &c.parts[i]
	// A part that was never prepared has the reservation's number, whose mark is no sign of progress.
	c.sendErrandTo(p.PartID, c.request.Clauses[p.clauses[0]].Key, Step{errand: errand, awaits: !p.marked && p.Number != Reservation})
}

func (c *Coordinator) sendErrandTo(at PartID, key []byte, s Step) {
	about := Part{Attempt: c.decision.Attempt, PartID: at, With: []uint64{uint64(s.errand), c.rank}}
	s.Slot, s.Tidies, s.Args = at.Slot, true, [][]byte{[]byte(CheckCommand), key, about.Append(nil), []byte(verbs[Exists].name), key}
	c.steps = append(c.steps, s)
}

func (c *Coordinator) leavePlaces() {
	for i := range c.parts {
		if p := &c.parts[i]; p.queued {
			p.queued = false
			c.sendErrand(i, Leave)
		}
	}
	if c.setbacks > 0 {
		c.errand = Ask
	}
}

// RenewEvery is how often Coordinator.Renew must be called. The cluster waits at least three times as long.
const RenewEvery = 100 * time.Millisecond

// Renew returns the steps that keep the request's places and marks, so that it may take as long as its slowest write.
// There are none unless it is getting on, and all its slots and its home have answered the last. So if one of those
// is down, or a step is lost, the cluster frees the keys in the others as if the coordinator had died.
func (c *Coordinator) Renew() []Step {
	holds := slices.ContainsFunc(c.parts, func(p part) bool { return p.queued || p.marked })
	if c.steps = nil; c.known || c.renewals > 0 || !c.moves || !holds || slices.ContainsFunc(c.parts, func(p part) bool { return p.alone }) {
		return nil
	}
	for i := range c.parts {
		c.sendErrand(i, Renew)
	}
	if c.refusing.reserved && !c.refusing.pending {
		c.sendErrandTo(PartID{c.decision.Home, Reservation}, c.request.Key, Step{errand: Renew})
	}
	c.sendHome(Step{command: OpenCommand, Tidies: true, errand: Renew}, &Decision{Commit: Commit{Attempt: c.decision.Attempt}})
	c.renewals, c.moves = len(c.steps), false
	return c.steps
}

// renewed takes in the answer to such a step. A slot is Busy if it has the part's marks, so a prepare that is awaited has then begun.
func (c *Coordinator) renewed(s Step, body []byte) {
	r := codec.NewReader(body)
	c.renewals--
	c.moves = c.moves || s.awaits && readVote(&r).Busy
}

// Pause returns how long to wait before trying again, for a request that marks have held up for so long. Without
// the random number, a crowd that came together would keep asking together, and leave the key idle in between.
func Pause(waited time.Duration, random uint64) time.Duration {
	usual := min(max(waited/3, 400*time.Microsecond), 30*time.Millisecond)
	return usual/2 + time.Duration(random%uint64(usual))
}

// pause goes by how soon the request's turn could come, since its keys stay idle until it asks. If it went by the
// wait so far, that idleness would lengthen the others' waits, and so their pauses.
func (c *Coordinator) pause() time.Duration {
	waited := c.now - c.since
	left := waited / 8
	for i := range c.parts {
		switch p := &c.parts[i]; {
		case !p.isHeldUp():
		case p.hasPosition && !p.Stalled:
			left = max(left, time.Duration(4*p.Ahead+1)*(p.SyncTime+c.now-c.askedAt))
		default:
			left = waited
		}
	}
	return Pause(min(waited, left), c.decision.Request()*(c.numbered+uint64(c.setbacks)+1))
}
