package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
)

// RunGateway plays one seed of a gateway. Package admission makes its decisions, as in a real one. Behind it is only
// what the other runs show that a cluster promises: a run's commands are tried in order, and whatever is sent has
// applied or never will by the time it ends. gateway_commands.go has the callers and the checks.
func RunGateway(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	g := &gateway{world: w, fence: new(admission.Fence), trouble: pick(w.rand, 0, 0.05, 0.3)}
	g.trip = pick(w.rand, time.Millisecond, 20*time.Millisecond, 150*time.Millisecond)
	return w.try(func() {
		g.openConnections()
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
}

// piped is a command of a pipeline.
type piped struct {
	effects
	id     int
	from   *connection
	uses   admission.Footprint
	ticket *admission.Ticket
	doubt  admission.Doubt
	// It reached the gateway's socket at arrived, and was read at entered. beside is the writes that were then waiting at the fence.
	arrived, entered time.Duration
	beside           []*piped
	// flowing is the writes that were then in the tail of a caller who had not been kept waiting.
	flowing []*piped
	// deferred is set while it is in a tail itself. It counts as read when it leaves that.
	deferred bool
	// enteredAt and effectAt are moments. The latter is zero unless it has applied, or a read's reply has been passed on.
	enteredAt, effectAt int
	told                admission.Fate
	over                bool
}

type connection struct {
	number uint32
	order  admission.Order[*convoy]
	tail   admission.Tail
	// replied is when a command of its was last answered.
	replied time.Duration
}

// convoy holds turns, either for commands that follow each other in one slot, or for one across slots.
type convoy struct {
	from    *connection
	turns   []admission.Turn[*convoy]
	awaited int
	waiting []*piped
	// answered is when the last command that it waited for was.
	answered time.Duration
}

const answerWithin = 1400 * time.Millisecond

func (g *gateway) instant(at time.Duration) mono.Time { return mono.Time(time.Hour + at) }

func (g *gateway) noteEntry(p *piped) {
	p.beside, p.flowing = nil, nil
	for _, other := range g.commands {
		if !other.over && other.ticket.Stage() == admission.Waiting {
			p.beside = append(p.beside, other)
		}
		if other.deferred && g.now <= max(other.entered, other.from.replied)+admission.Stall {
			p.flowing = append(p.flowing, other)
		}
	}
	g.moment++
	p.entered, p.enteredAt = g.now, g.moment
}

func (g *gateway) notePromotions() {
	for _, p := range g.commands {
		if p.deferred && p.ticket.Stage() != admission.Deferred {
			p.deferred = false
			g.noteEntry(p)
		}
	}
}

func (g *gateway) reviewTail(c *connection, after time.Duration) {
	g.after(after, func() {
		again := g.fence.Review(&c.tail, g.instant(c.replied), g.instant(g.now))
		if g.notePromotions(); again > 0 {
			g.reviewTail(c, again)
		}
	})
}

func (g *gateway) takeIn(p *piped) {
	g.noteEntry(p)
	slots, order := p.uses.Slots(), &p.from.order
	arrival := admission.Arrival{Uses: p.uses, Connection: p.from.number, Since: g.instant(p.arrived), Now: g.instant(g.now)}
	var review bool
	if !p.isWrite() || !slices.ContainsFunc(slots, func(slot int) bool { return order.Last(slot) != nil }) {
		p.ticket = g.fence.Enter(arrival)
	} else if p.ticket, review = g.fence.Defer(&p.from.tail, arrival); review {
		g.reviewTail(p.from, admission.Stall)
	}
	p.deferred = p.ticket.Stage() == admission.Deferred
	g.say(nil, "%v is taken in at stage %d", p, p.ticket.Stage())
	if p.ticket.Stage() == admission.Passed {
		g.reach("write passed while unread")
	}
	if last := order.Last(slots[0]); last != nil && len(slots) == 1 && len(last.Holder.turns) == 1 {
		last.Holder.waiting = append(last.Holder.waiting, p)
		return
	}
	c := &convoy{from: p.from, turns: make([]admission.Turn[*convoy], len(slots)), awaited: 1, waiting: []*piped{p}}
	for i, slot := range slots {
		if c.turns[i].Slot, c.turns[i].Holder = slot, c; !order.Join(&c.turns[i]) {
			c.awaited++
		}
	}
	g.takeTurn(c, 0)
}

func (g *gateway) takeTurn(c *convoy, answered time.Duration) {
	c.answered = max(c.answered, answered)
	if c.awaited--; c.awaited == 0 {
		g.advance(c)
	}
}

func (g *gateway) advance(c *convoy) {
	for len(c.waiting) > 0 {
		for i := 0; i < len(c.waiting) && c.waiting[i].isWrite(); i++ {
			g.fence.Promote(c.waiting[i].ticket, g.instant(g.now))
		}
		g.notePromotions()
		first := c.waiting[0]
		left := first.doubt.Left(g.instant(g.now), max(first.entered, c.answered)+answerWithin-g.now)
		switch stage := first.ticket.Stage(); {
		case left <= 0 || stage == admission.Passed:
			g.answer(c, first.doubt.Conclude(admission.Barred))
			continue
		case stage == admission.Waiting:
			g.awaitFence(c, left)
		case g.chance(g.trouble / 4):
			g.reach("caller takes no replies")
			g.after(g.upTo(3*time.Second), func() {
				c.answered = g.now
				g.advance(c)
			})
		default:
			g.sendRun(c, g.now+left)
		}
		return
	}
	for i := range c.turns {
		if next := c.from.order.Leave(&c.turns[i]); next != nil {
			g.takeTurn(next.Holder, c.answered)
		}
	}
}

func (g *gateway) awaitFence(c *convoy, left time.Duration) {
	first, woken := c.waiting[0], false
	wake := func() {
		if !woken {
			woken = true
			g.advance(c)
		}
	}
	g.fence.Await(first.ticket, wake)
	g.after(min(left, admission.Patience), func() {
		if !woken {
			g.require(first.ticket.Stage() == admission.Waiting, "%v was cleared and not woken", first)
			for _, freed := range g.fence.Insist(first.ticket, g.instant(g.now)) {
				g.reach("command insists")
				freed()
			}
			wake()
		}
	})
}

func (g *gateway) sendRun(c *convoy, startBy time.Duration) {
	var run []admission.Sent
	for i, p := range c.waiting {
		if i > 0 && p.isWrite() && !run[i-1].Writes || !p.ticket.Launch() {
			break
		}
		p.doubt.Sending(g.instant(g.now))
		run = append(run, admission.Sent{Writes: p.isWrite(), Doubt: &p.doubt})
	}
	readAt := make([]int, len(run))
	g.after(g.upTo(g.trip), func() {
		g.serveRun(c.waiting, run, readAt, g.now > startBy)
		g.after(g.upTo(g.trip), func() {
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
func (g *gateway) serveRun(commands []*piped, run []admission.Sent, readAt []int, turnsDown bool) {
	lost := g.chance(g.trouble)
	for i, p := range commands[:len(run)] {
		g.moment++
		switch turnsDown = turnsDown || g.chance(g.trouble); {
		case turnsDown:
			run[i].Fate = admission.TurnedDown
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
	}
}

// answer ends a convoy's first command.
func (g *gateway) answer(c *convoy, told admission.Fate) {
	p := c.waiting[0]
	c.waiting, p.told, p.over = c.waiting[1:], told, true
	c.from.replied = g.now
	g.say(nil, "%v is told %d", p, told)
	for _, wake := range g.fence.Leave(p.ticket) {
		wake()
	}
}
