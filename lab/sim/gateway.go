package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// RunGateway plays one seed of a gateway. Package admission makes its decisions, as in a real one. Behind it is only
// what the other runs show that a cluster promises: a run's commands are tried in order, and whatever is sent has
// applied or never will by the time it ends. gateway_commands.go has the callers and the checks.
func RunGateway(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	g := &gateway{world: w, fence: new(admission.Fence), trouble: pick(w.rand, 0, 0.05, 0.3)}
	g.trip = pick(w.rand, time.Millisecond, 20*time.Millisecond, slowTrip)
	return w.try(func() {
		g.openConnections()
		g.planPauses()
		w.pass(time.Hour)
		g.audit()
	})
}

type gateway struct {
	*world
	fence *admission.Fence
	// trouble is the chance of each mishap, and trip the longest way to or from the cluster.
	trouble  float64
	trip     time.Duration
	commands []*piped
	// wakesAt is the end of the gateway's latest pause.
	wakesAt time.Duration
}

// piped is a command of a pipeline.
type piped struct {
	effects
	id     int
	from   *connection
	uses   admission.Footprint
	ticket *admission.Permit
	// request is nil unless it spans slots, and place unless it has joined its connection's sequence.
	request *basket.Request
	place   *admission.Place
	doubt   admission.RetryState
	// It reached the gateway's socket at arrived, and was read at entered. ended is when it was answered.
	arrived, entered, ended time.Duration
	// onlyReads is set if no write came with it. ahead is the writes of its connection that were unanswered when it was read.
	onlyReads bool
	ahead     []*piped
	// launched is set until it is recalled.
	launched bool
	// loads has the keys that its connection has been loading at some time during its stay.
	loads []string
	// pace and launchedAt are those of the launch that led to its effect.
	pace admission.Pace
	// These are moments. effectAt is zero unless it has applied, or a read's reply has been passed on.
	enteredAt, launchedAt, effectAt int
	told                            admission.Fate
	over                            bool
	// awaitedUntil is zero unless it is waiting to be woken at the fence.
	awaitedUntil time.Duration
}

type connection struct {
	number   uint32
	order    admission.Turns[*convoy]
	sequence admission.Sequence
	admission.Connection
	// unread is in its socket.
	unread []*piped
	// hangsUp is when its hang-up reaches the gateway's machine. gone is set once the gateway has seen that.
	hangsUp time.Duration
	gone    bool
	// stuckUntil is for how long the gateway takes it to be stuck.
	stuckUntil time.Duration
	// length is the number of its commands.
	length int
	// lostTime is set once one of them has waited at the fence without being part of a bulk load.
	lostTime bool
}

// convoy is commands that follow each other in one slot, or one across slots, which has no turn. A rearguard has a place and no commands.
type convoy struct {
	from      *connection
	turn      *admission.Turn[*convoy]
	rearguard *admission.Place
	waiting   []*piped
	// answered is when the last command that it waited for was.
	answered time.Duration
}

const answerWithin = 1400 * time.Millisecond

// slowTrip is like syncs of 300 ms. Only then can the writes of one key take more than a later command's time (R67).
const slowTrip = 150 * time.Millisecond

func (g *gateway) instant(at time.Duration) mono.Time { return mono.Time(time.Hour + at) }

func (g *gateway) planPauses() {
	for g.chance(2 * g.trouble) {
		g.after(g.upTo(20*g.trip), func() { g.wakesAt = max(g.wakesAt, g.now+g.upTo(pick(g.rand, 4*g.trip, 2*time.Second))) })
	}
}

// awake is after for the gateway's own work. What has fallen due during a pause is done afterwards, in any order.
func (g *gateway) awake(d time.Duration, do func()) {
	g.after(d, func() {
		if g.now >= g.wakesAt {
			do()
			return
		}
		g.reach("gateway is paused")
		g.awake(g.wakesAt-g.now+g.upTo(time.Millisecond), do)
	})
}

// hasHungUp asks a connection's socket.
func (g *gateway) hasHungUp(c *connection) bool {
	c.gone = g.now >= c.hangsUp
	return c.gone
}

func (g *gateway) takeIn(from *connection) {
	p := from.unread[0]
	from.unread = from.unread[1:]
	for _, other := range g.commands[:p.id] {
		if other.from == from && other.isWrite() && !other.over {
			p.ahead = append(p.ahead, other)
		}
	}
	g.moment++
	p.entered, p.enteredAt = g.now, g.moment
	p.ticket = g.fence.Enter(admission.Arrival{Uses: p.uses, From: &from.Connection, Now: g.instant(g.now), OnlyReads: p.onlyReads})
	g.noteLoads(p)
	g.say(nil, "%v is taken in at stage %d", p, p.ticket.Stage())
	slots, order, sequence := p.uses.Slots(), &from.order, &from.sequence
	if p.request != nil {
		g.takeInSpan(p, slots)
		return
	}
	if sequence.Has(slots[0]) {
		p.place = new(admission.Place)
		sequence.Join(p.place, p.uses)
	}
	if last := order.Last(slots[0]); last != nil && last.Holder.rearguard == nil {
		last.Holder.waiting = append(last.Holder.waiting, p)
		return
	}
	if c := (&convoy{from: from, waiting: []*piped{p}}); c.join(slots[0]) {
		g.advance(c)
	}
}

func (c *convoy) join(slot int) (come bool) {
	c.turn = &admission.Turn[*convoy]{Slot: slot, Holder: c}
	return c.from.order.Join(c.turn)
}

func (g *gateway) takeInSpan(p *piped, slots []int) {
	from := p.from
	for _, slot := range slots {
		if !from.sequence.Has(slot) && from.order.Last(slot) != nil {
			c := &convoy{from: from, rearguard: new(admission.Place)}
			c.join(slot)
			from.sequence.JoinSlot(c.rearguard, slot)
		}
	}
	p.place = new(admission.Place)
	from.sequence.JoinSpan(p.place, p.request)
	g.advance(&convoy{from: from, waiting: []*piped{p}})
}

func (g *gateway) resume(c *convoy, answered time.Duration) {
	c.answered = max(c.answered, answered)
	g.advance(c)
}

// mayStart reports whether a convoy's first command need wait for no other of its connection. Otherwise it advances later.
func (g *gateway) mayStart(c *convoy) bool {
	p := c.waiting[0].place
	if p == nil {
		return true
	}
	p.Wake = func() { g.advance(c) }
	_, starts := p.Start()
	if starts {
		c.answered = max(c.answered, p.Answered().Sub(g.instant(0)))
	}
	return starts
}

func (g *gateway) vacate(c *convoy, p *admission.Place) {
	if p != nil {
		c.from.sequence.Leave(p, g.instant(c.answered)).Run()
	}
}

func (g *gateway) advance(c *convoy) {
	for len(c.waiting) > 0 {
		if !g.mayStart(c) {
			return
		}
		first := c.waiting[0]
		left := first.doubt.Left(g.instant(g.now), max(first.entered, c.answered)+answerWithin-g.now)
		switch {
		case first.ticket.Stage() == admission.Refused:
			g.reach("stuck write is refused")
			fallthrough
		case left <= 0 || first.isWrite() && c.from.gone:
			g.answer(c, first.doubt.Conclude(admission.Barred))
			continue
		case first.ticket.Stage() == admission.Waiting:
			g.awaitFence(c, g.now+left)
		case g.chance(g.trouble / 4):
			g.awaitCaller(c)
		default:
			g.sendRun(c, g.now+left)
		}
		return
	}
	if g.vacate(c, c.rearguard); c.turn == nil {
		return
	}
	if next := c.from.order.Leave(c.turn); next != nil {
		g.resume(next.Holder, c.answered)
	}
}

// awaitCaller has a convoy wait until its caller has taken some replies.
func (g *gateway) awaitCaller(c *convoy) {
	g.reach("caller takes no replies")
	takes := g.upTo(3 * time.Second)
	if g.chance(0.5) {
		c.from.stuckUntil = g.now + takes
	}
	for _, p := range c.waiting {
		p.launched = false
		for _, wake := range g.fence.Recall(p.ticket, g.instant(g.now)) {
			wake()
		}
	}
	g.awake(takes, func() {
		c.answered = g.now
		g.advance(c)
	})
}

func (g *gateway) awaitFence(c *convoy, until time.Duration) {
	first, woken := c.waiting[0], false
	first.awaitedUntil = until
	_, begins := g.fence.Await(first.ticket, g.instant(until), func() {
		first.awaitedUntil = 0
		g.require(!woken, "%v is woken twice", first)
		gained := first.ticket.Answered().Sub(g.instant(0))
		woken, c.answered = true, max(c.answered, gained)
		c.from.lostTime = c.from.lostTime || gained <= 0 && len(first.ahead) < admission.Depth
		g.checkTime(first, gained)
		g.advance(c)
	})
	if begins {
		g.insist()
	}
}

func (g *gateway) insist() {
	g.awake(g.upTo(100*time.Millisecond), func() {
		awaited := slices.DeleteFunc(slices.Clone(g.commands), func(p *piped) bool { return p.awaitedUntil == 0 })
		wakes, again := g.fence.Insist(g.instant(g.now))
		g.checkWaits(awaited)
		if again {
			g.insist()
		}
		for _, wake := range wakes {
			g.reach("command insists")
			wake()
		}
		g.checkDeadlines(awaited)
	})
}

func (g *gateway) sendRun(c *convoy, startBy time.Duration) {
	var run []admission.Sent
	pace := admission.Prompt
	if c.turn == nil || g.chance(0.2) {
		pace = admission.Slow
	}
	for i, p := range c.waiting {
		if i > 0 && p.isWrite() && !run[i-1].Writes || i > 0 && p.place != nil && !p.place.MayStart() || !p.ticket.Launch(pace) {
			break
		}
		g.moment++
		if !p.launched && p.effectAt == 0 {
			p.launchedAt, p.pace = g.moment, pace
		}
		p.launched = true
		p.doubt.Sending(g.instant(g.now))
		run = append(run, admission.Sent{Writes: p.isWrite(), Doubt: &p.doubt})
	}
	readAt, calledOff := make([]int, len(run)), run[0].Writes && g.hasHungUp(c.from)
	if calledOff {
		g.reach("hang-up stops a write")
	}
	g.after(g.upTo(g.trip), func() {
		g.serveRun(c.waiting, run, readAt, calledOff || g.now > startBy)
		g.awake(g.upTo(g.trip), func() {
			for _, p := range c.waiting[:len(run)] {
				p.ticket.Land()
			}
			for i, sent := range run[:admission.Settle(run)] {
				c.waiting[0].effectAt, c.answered = cmp.Or(c.waiting[0].effectAt, readAt[i]), g.now
				g.answer(c, sent.Fate)
			}
			g.advance(c)
		})
	})
}

// serveRun is the cluster's part.
func (g *gateway) serveRun(commands []*piped, run []admission.Sent, readAt []int, late bool) {
	lost, link := g.chance(g.trouble), mux.NewChain()
	for i, p := range commands[:len(run)] {
		g.moment++
		switch {
		case late || link.IsBroken() || g.chance(g.trouble):
			run[i].Fate = admission.TurnedDown
			link.Break()
		case g.chance(g.trouble):
			run[i].Fate = admission.Barred
		case !p.isWrite():
			readAt[i] = g.moment
		case g.now < p.savedUntil:
			g.reach("resent write gets its saved reply")
		default:
			g.require(p.effectAt == 0, "%v applies twice", p)
			p.effectAt, p.savedUntil = g.moment, g.now+p.doubt.Keep
		}
		if g.say(nil, "%v has fate %d, lost=%t", p, run[i].Fate, lost); lost {
			run[i].Fate = admission.Unknown
		}
		link = link.Next()
	}
}

// answer ends a convoy's first command.
func (g *gateway) answer(c *convoy, told admission.Fate) {
	p := c.waiting[0]
	c.waiting, p.told, p.over = c.waiting[1:], told, true
	p.ended = g.now
	g.say(nil, "%v is told %d", p, told)
	for _, wake := range g.fence.Leave(p.ticket, g.instant(c.answered)) {
		wake()
	}
	g.vacate(c, p.place)
}
