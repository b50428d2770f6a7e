package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

const (
	// maxDrift is how many thousandths a clock may run fast or slow, so that two differ by the
	// tenth that package lease allows for.
	maxDrift = 50
	// dawn is the time of day at which every run starts.
	dawn table.Wall = 1_800_000_000_000_000
)

// clock is one machine's three clocks: the monotonic one, the steady one and the time of day.
type clock struct {
	w *world
	// It read reading at the true time since, and has gained drift thousandths from then on.
	since, reading time.Duration
	drift          time.Duration
	bootedAt       time.Duration // a reading
	// The time of day is ahead by step and bias together. A clock with only a bias counts as right.
	step, bias time.Duration
	// steadyDrift is -1 or 1: the steady clock is as slow, or as fast, as it may be.
	steadyDrift time.Duration
	// The oscillator stands still while the steady clock goes from stopsAt to resumesAt, and has for stoodBefore until then.
	stopsAt, resumesAt, stoodBefore time.Duration
	// book is in the machine's memory, and is nil until a node has run there.
	book *core.Logbook
	// reboots counts the machine's. Its oscillator is ahead by shift.
	reboots uint64
	shift   time.Duration
	saving  saving
	// interrupt, if set, happens once, between the next reading of the clock and its use.
	interrupt func()
}

func (c *clock) read() time.Duration { return c.reading + (c.w.now-c.since)*(1000+c.drift)/1000 }

// peek is Now for checkers, whose looking must set nothing off. Like the real clock, it starts from
// an hour in every boot.
func (c *clock) peek() mono.Time { return mono.Time(time.Hour + c.read() - c.bootedAt) }

// Now implements core.Clock.
func (c *clock) Now() mono.Time {
	now := c.peek()
	if interrupt := c.interrupt; interrupt != nil {
		c.interrupt = nil
		interrupt()
	}
	return now
}

func (c *clock) steady() time.Duration { return c.w.now + c.w.now*c.steadyDrift/(mono.DriftDivisor+1) }

func (c *clock) stood() time.Duration {
	return c.stoodBefore + min(c.steady(), c.resumesAt) - c.stopsAt
}

// stopOscillator has the oscillator stand still for a while. The other clocks count on.
func (c *clock) stopOscillator(d time.Duration) {
	c.stoodBefore, c.stopsAt, c.resumesAt = c.stood(), c.steady(), c.steady()+d
}

func (n *node) suspend(d time.Duration) {
	n.clock.stopOscillator(d)
	n.pause(d)
}

// oscillator trails the steady clock by anything up to the most that it may.
func (c *clock) oscillator() time.Duration {
	return (c.steady() - c.stood() + c.shift).Truncate(mono.Trail)
}

func (c *clock) name() elapsed.Oscillator { return elapsed.Oscillator(1 + c.reboots) }

func (c *clock) logbook() *core.Logbook {
	c.book = cmp.Or(c.book, new(core.Logbook))
	return c.book
}

// moveToClone moves a disk to a clone of its machine that has run for longer, and has never saved a batch of it.
func (c *clock) moveToClone() { c.book, c.shift, c.saving.diskSwapped = nil, c.shift+time.Hour, true }

// reboot leaves an oscillator that is far ahead, as when a disk moves to a machine that has run for longer.
// It keeps the logbook, as a change of time namespace does.
func (c *clock) reboot() { c.reboots, c.shift = c.reboots+1, c.shift+time.Hour }

// Awake implements core.Clock.
func (c *clock) Awake() (mono.Time, time.Duration) {
	oscillator := c.oscillator()
	return c.Now(), oscillator
}

// Read implements core.Clock.
func (c *clock) Read() wallclock.Reading {
	steady := c.steady()
	return wallclock.Reading{
		Now:    c.Now(),
		Steady: steady,
		System: c.w.timeOfDay() + table.Wall((c.step + c.bias).Microseconds()),
	}
}

// until returns the true time that it takes the clock to reach t.
func (c *clock) until(t mono.Time) time.Duration {
	return min(max(t, c.Now()).Sub(c.Now()), time.Hour)*1000/(1000+c.drift) + 2
}

func (c *clock) setDrift(drift time.Duration) {
	c.since, c.reading, c.drift = c.w.now, c.read(), drift
}

// wander drives a node's monotonic clock at one extreme rate or the other, and turns it back when
// it has strayed, as a time daemon that slews it would.
func (n *node) wander() {
	const leeway = 45 * time.Millisecond
	w, c := n.w, &n.clock
	switch ahead := c.read() - w.now; {
	case !w.stormy:
		c.setDrift(0)
	case ahead > leeway:
		c.setDrift(-maxDrift)
	case ahead < -leeway:
		c.setDrift(maxDrift)
	default:
		c.setDrift(pick[time.Duration](w.rand, -maxDrift, maxDrift))
	}
	n.stopTimers()
	n.arm()
	if w.stormy {
		w.after(w.upTo(1500*time.Millisecond), n.wander)
	}
}

// timeOfDay returns the true one.
func (w *world) timeOfDay() table.Wall { return dawn + table.Wall(w.now.Microseconds()) }

// second returns the true Unix second.
func (w *world) second() uint32 { return uint32(w.timeOfDay() / 1e6) }

// scrambleClocks sets every system clock, again and again until the storm ends: to one wrong time, or each to its own.
func (w *world) scrambleClocks() {
	const year = 365 * 24 * time.Hour
	w.anyTime = true
	scramble := func() {
		w.note(nil, "every clock jumps")
		draw := func() time.Duration {
			return w.upTo(2*year) >> pick(w.rand, 0, 0, 12, 24) * pick[time.Duration](w.rand, -1, 1)
		}
		shared, alike := draw(), w.chance(0.6)
		for _, n := range w.nodes {
			if n.clock.step = shared; !alike {
				n.clock.step = draw()
			}
		}
	}
	scramble()
	w.every(w.storm/3, scramble)
}

// stepClock sets one node's time of day wrong for a while.
func (n *node) stepClock() { n.w.mislead([]*node{n}) }

// shareWrongTime gives as many nodes as it may the same wrong time, as a rack's time server would.
// It starts with the peers of one ensemble, and usually cuts them all off together, so that they
// hear only each other. Some of them may restart there.
func (n *node) shareWrongTime() {
	w := n.w
	peers := pick(w.rand, w.ledgers...).id
	candidates := w.nodesWhere(func(o *node) bool { return !o.gone })
	w.rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	isPeer := func(o *node) bool { return w.latest.Ensemble(peers) != nil && w.latest.Ensemble(peers).View.Has(o.id) }
	others := slices.DeleteFunc(slices.Clone(candidates), isPeer)
	candidates = slices.DeleteFunc(candidates, func(o *node) bool { return !isPeer(o) })
	wrong := w.mislead(append(candidates, others...))
	if len(wrong) < 2 || w.chance(0.2) {
		return
	}
	var side nodeSet
	for _, o := range wrong {
		side = side.with(o)
	}
	w.note(n, "wrong clocks cut off together", wrong)
	w.interrupt(func(p *packet, _ *ensemble.Message) bool { return side.has(p.from) != side.has(p.to) })
	if w.chance(0.3) {
		w.after(w.upTo(w.lease), func() {
			for _, o := range wrong {
				if o.up() && w.stormy {
					w.note(o, "wrong clock restarts")
					o.restart()
				}
			}
		})
	}
}

// mislead sets clocks wrong by one amount for a while, in one step or in many small ones. It
// takes as many of the candidates as leaves most clocks right, and returns those.
func (w *world) mislead(candidates []*node) (wrong []*node) {
	const ms = time.Millisecond
	w.misleads = true
	sign := pick[time.Duration](w.rand, -1, 1)
	step := sign * pick(w.rand, 5*ms, 100*ms, 220*ms, 700*ms, 2*time.Second, time.Hour)
	for _, n := range candidates {
		if n.clock.step != 0 {
			continue
		}
		n.clock.step = step
		if slices.ContainsFunc(w.nodes, (*node).outvoted) {
			n.clock.step = 0
			continue
		}
		wrong = append(wrong, n)
	}
	w.say(nil, "the clocks of %v are off by %v", wrong, step)
	until := w.now + w.while() + w.while() + w.while()
	var creep func()
	creep = func() {
		for _, n := range wrong {
			if n.clock.step != 0 {
				n.clock.step += step
			}
		}
		if w.now+w.lease/20 < until {
			w.after(w.lease/20, creep)
		}
	}
	if step.Abs() == 5*ms && len(wrong) > 0 {
		w.reach("clocks creep")
		creep()
	}
	w.after(until-w.now, func() {
		for _, n := range wrong {
			n.clock.step = 0
		}
	})
	return wrong
}

// outvoted reports whether half or more of the clocks that a node goes by are wrong, or will be once the leaving nodes
// with right ones are removed. A node may take a census in the very step in which it learns of that.
func (n *node) outvoted() bool {
	if !n.up() {
		return false
	}
	members := n.core.Timekeepers()
	wrong := n.w.count(members, func(o *node) bool { return o.clock.step != 0 })
	leaving := n.w.count(members, func(o *node) bool {
		rec := n.w.latest.Node(o.id)
		return o.clock.step == 0 && rec != nil && rec.State == meta.Leaving
	})
	return wrong > 0 && 2*wrong >= len(members)-leaving
}

// checkTime holds the time that a node tells against the true one, which no node can read.
func (w *world) checkTime(n *node) {
	// A fleet that shrinks under wrong clocks leaves what is assumed, so they are set right first.
	if w.misleads && !w.anyTime && n.outvoted() {
		for _, o := range w.nodes {
			o.clock.step = 0
		}
	}
	w.compareTime(n, w.timeOfDay())
}

// knowsTrueTime reports whether a node knows the time, and is right.
func (n *node) knowsTrueTime() bool {
	return microseconds(n.core.TimeOfDay()-n.w.timeOfDay()).Abs() <= wallclock.MaxError
}

func (w *world) compareTime(n *node, truth table.Wall) {
	told := n.core.TimeOfDay()
	if w.latestTold = max(w.latestTold, told); told == 0 || w.anyTime {
		return
	}
	if off := time.Duration(told-truth) * time.Microsecond; off.Abs() > wallclock.MaxError {
		w.fail("wrong time: %v goes by a time that is off by %v", n, off)
	}
}

// checkTimeAfterPauses asks what time a node would tell if it stopped now, and a client's read came
// before its first tick. The pauses of a run are too short, and its clocks too good, to show that.
func (w *world) checkTimeAfterPauses(n *node) {
	if !n.up() {
		return
	}
	before := n.clock
	n.clock.interrupt = nil
	for pause := 100 * time.Millisecond; pause < time.Hour; pause *= 2 {
		for _, drift := range [...]time.Duration{-maxDrift, maxDrift} {
			n.clock.reading = before.reading + pause*(1000+drift)/1000
			w.compareTime(n, w.timeOfDay()+table.Wall(pause.Microseconds()))
		}
	}
	n.clock = before
}
