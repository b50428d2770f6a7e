package basket

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A request that finds a slot busy lets all its marks go, and waits in the queues of all its slots at once (kv.Queue). Its
// rank is one more than the last that it has seen in any, and never changes. So all slots agree on the order, without a
// clock, and only so many can be ahead of it. It prepares when every slot has said that it would succeed there. Only one
// of those ahead can still spoil that, so the first always gets through, however long a write takes.
//
// It waits at the leaders, which answer as soon as its turn has come or a clause fails, or else after a while. It then
// takes a new ticket, so that the request's key is not locked for long against whoever needs that, and waits again.

// A leader keeps a step that Waits for at least FirstWait. Each later wait is as long as all before it, up to LongestWait.
// Otherwise a crowd that had waited long would take all the processors with asking again, and so wait longer still.
const FirstWait, LongestWait = 30 * time.Millisecond, 240 * time.Millisecond

// LongestLine is how many takers may have places at one pool. The others are Stalled, and come again after such a wait.
const LongestLine = 512

// nextWait ends no later than the request would stop waiting.
func (c *Coordinator) nextWait() time.Duration {
	return max(min(c.now-c.since, LongestWait, c.lastChance()-c.now), FirstWait)
}

// lastChance is when the request stops waiting. In a long queue, the next is always one whose time is nearly up.
// If that ran out half-way, it would leave its marks for the cluster to settle.
func (c *Coordinator) lastChance() time.Duration { return c.timeout - c.timeout/8 }

// Queuing is what a step that has clauses does about its request's place in the slot's queue.
type Queuing uint8

const (
	// Unhindered is that of a request that has met nobody yet.
	Unhindered Queuing = iota
	// Ask takes no place. Stay takes one or keeps it, unless the step marks its keys or a clause fails.
	Ask
	Stay
)

// A Turn is where a request is, or would be, in a slot's queue.
type Turn struct {
	// Ahead is about how many must go before it may mark its keys, and LastRank is that of the last who waits for any of them.
	Ahead    int
	LastRank uint64
	// Stalled means that it may have to wait for long, and should hold nobody up meanwhile.
	Stalled bool
}

func (t Turn) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(b, t.Ahead), t.LastRank), t.Stalled)
}

func readTurn(r *codec.Reader) Turn {
	return Turn{r.UintUpTo(1 << 20), r.Uint(), r.Bool()}
}

// waiting is a Coordinator's part in the queues.
type waiting struct {
	// setbacks counts the rounds that others have held up, of which the first ended at since. Of those, spoiled were prepares.
	setbacks, spoiled int
	since             time.Duration
	// rank is zero until it first waits. LastRank is the highest that any Turn has had.
	rank, lastRank uint64
	// askedAt is when the last round was sent, and queuing is that round's.
	askedAt time.Duration
	queuing Queuing
	// renewals counts those that are under way. Since the last were sent, the request has been seen to get on if moves is set.
	renewals int
	moves    bool
	// idle counts the calls of Renew since it was last seen to, and unkept those since its ticket was last asked for or renewed.
	idle, unkept int
}

// standing is a part's.
type standing struct {
	// queued is set if it may have a place, and ready if it was last told that it could prepare.
	queued, ready bool
	// unanswered is set if its last step had no vote, and preparing while that of a prepare is awaited.
	unanswered, preparing bool
}

func (p *part) isHeldUp() bool { return p.tried && (p.vote.Busy || p.vote.Turn.Ahead > 0) }

func (p *part) isCrowdedOut() bool {
	return p.tried && p.vote.Turn.Stalled && p.vote.Turn.Ahead >= LongestLine/2
}

func (c *Coordinator) isHeldUp() bool {
	return c.anyPart((*part).isHeldUp)
}

// hear takes in a part's vote.
func (c *Coordinator) hear(p *part, fate Fate, vote Vote) {
	p.vote, p.unanswered, p.preparing = vote, fate != Answered, false
	p.queued = p.queued && !p.marked && vote.Applied()
	p.ready = vote.Applied() && !p.isHeldUp() && !vote.Turn.Stalled
	c.notePlenty(p)
	c.lastRank = max(c.lastRank, vote.Turn.LastRank)
}

// isStalled reports whether the request must have no places for now. Whoever has its key may be behind it in one of the queues.
func (c *Coordinator) isStalled() bool {
	return c.deferred || c.anyPart(func(p *part) bool { return p.tried && p.vote.Turn.Stalled })
}

// setBack follows a round that others have held up, and says what the next does about places. At first the request has one only
// where it waits. In a sale most that meet a mark are about to lose, and would meanwhile keep others from their other seats.
func (c *Coordinator) setBack() {
	if c.setbacks++; c.setbacks == 1 {
		c.since = c.now
	}
	if c.isStalled() {
		c.leavePlaces()
		return
	}
	if c.queuing, c.rank = Stay, cmp.Or(c.rank, c.lastRank+1); c.setbacks == 1 && c.spoiled == 0 {
		c.queuing = Ask
	}
}

// mustAsk reports whether a part is in the next round of waiting.
func (c *Coordinator) mustAsk(p *part) bool {
	return len(p.clauses) > 0 && (!p.ready || c.queuing == Stay && !p.queued)
}

// waitToPrepare follows a round in which the home or some part has held the request up.
func (c *Coordinator) waitToPrepare() {
	c.setBack()
	c.releaseMarks()
	switch {
	case !c.deferred && !c.anyPart(func(p *part) bool { return p.isHeldUp() && !p.unanswered }):
		// The slot may be unable to commit. Only a prepare can tell when it is ready, and the others must stay free meanwhile.
		i := slices.IndexFunc(c.parts, func(p part) bool { return p.isHeldUp() })
		c.leavePlaces()
		c.prepare(i, i+1, c.pause())
	case c.now+c.pause() >= c.lastChance():
		c.giveUp()
	case c.anyPart((*part).isCrowdedOut):
		c.newAttempt(around(c.nextWait()*2/3, c.random()), c.mustAsk)
	case c.isStalled():
		c.newAttempt(c.pause(), c.mustAsk)
	case c.hasWaited || !c.anyPart(c.mustAsk):
		c.newAttempt(c.pauseUnlessKept(), c.mustAsk)
	default:
		c.hasWaited = true
		c.check(true, c.mustAsk)
	}
}

// tellPart sends a step that tidies, and names only its part.
func (c *Coordinator) tellPart(s Step) {
	s.Tidies = true
	c.sendPart(s, c.nameOf(s.part).Append(c.bytes))
}

func (c *Coordinator) leavePlaces() {
	for i := range c.parts {
		if p := &c.parts[i]; p.queued {
			p.queued = false
			c.tellPart(Step{Command: LeaveCommand, part: i})
		}
	}
	if c.setbacks > 0 {
		c.queuing = Ask
	}
}

// RenewEvery is how often Coordinator.Renew must be called. The cluster waits at least three times as long.
const RenewEvery = 100 * time.Millisecond

// Renew returns the steps that keep the request's ticket, places and marks, so that it may take as long as its slowest write.
//
// They are kept only if the request is getting on, and all its slots have answered the last round. If one of those
// or its home is down, or a step or a reply is lost, the cluster frees the keys in the others as if the coordinator had died.
// The ticket is kept a little longer, since a check that waits for a slow commit shows no progress.
func (c *Coordinator) Renew() []Step {
	const longestIdle = 4
	if c.steps, c.idle, c.unkept = nil, c.idle+1, c.unkept+1; c.known {
		return nil
	}
	holds := func(p part) bool { return p.queued || p.marked || p.preparing && c.idle >= longestIdle }
	all := c.renewals == 0 && c.moves && slices.ContainsFunc(c.parts, holds)
	if !c.OnlyReads() && c.unkept > 1 && c.idle <= longestIdle {
		c.unkept = 0
		if c.tellHome(Step{Command: KeepCommand}); c.hosted {
			c.tellDecider(Step{Command: KeepCommand})
		}
	}
	if all {
		for i := range c.parts {
			c.tellPart(Step{Command: RenewCommand, part: i})
		}
		c.renewals, c.moves = len(c.parts), false
	}
	return c.steps
}

// renewed takes in a slot's answer. A prepare that waits to commit is progress, but one that has committed unheard is not.
func (c *Coordinator) renewed(committing bool) {
	if c.renewals--; committing {
		c.moves, c.idle = true, 0
	}
}

// Pause returns how long to wait before trying again, for a request that marks have held up for so long. Without
// the random number, a crowd that came together would keep asking together, and leave the key idle in between.
func Pause(waited time.Duration, random uint64) time.Duration {
	return around(min(max(waited/3, 400*time.Microsecond), 30*time.Millisecond), random)
}

func around(usual time.Duration, random uint64) time.Duration {
	return usual/2 + time.Duration(random%uint64(usual))
}

func (c *Coordinator) random() uint64 {
	return c.decision.Request() * (c.numbered + uint64(c.setbacks) + 1)
}

// pause is for a request that cannot wait at a leader.
func (c *Coordinator) pause() time.Duration {
	return Pause(c.now-c.since, c.random())
}

// pauseUnlessKept follows a round that was to wait. A leader that has no room for that answers at once.
func (c *Coordinator) pauseUnlessKept() time.Duration {
	if c.now-c.askedAt >= FirstWait/2 {
		return 0
	}
	return c.pause()
}
