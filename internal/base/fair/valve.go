package fair

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Valve tells a node's clients how fast they may begin holds there. It goes by how long the node takes to commit the steps of
// requests across slots. That has the waits for its processors, its link, its followers and their disks, and nothing of a client's
// distance or speed. While it is well above what it is in calm, the valve names a Gap, and steers that until it is not.
// See journal/admitting-holds.md.
//
// Its loads and rates are for each second, and its times are on any one clock. The zero Valve is open.
type Valve struct {
	// Known, unless nil, returns what distance and the disks make a commit take at best, and how much more than that a sync has
	// lately taken at worst. It must take no lock.
	Known func() (least, hitch time.Duration)

	// gaps is nil while it is open.
	gaps atomic.Pointer[gaps]
	// plain counts the writes that are not steps, since the last reading.
	plain atomic.Int64

	mu sync.Mutex
	// underWay counts the steps that have begun. They have been many, with few commits, since stalledAt, unless that is zero.
	underWay  int
	stalledAt time.Duration
	// crowding is the share of about the last crowdingSteps that were crowded.
	crowding float64
	commits
	sellers             map[string]*seller
	stepLoad, plainLoad float64
	throttle            throttle
}

// commits is those of steps since the last reading, in which so many have begun.
type commits struct {
	since        time.Duration
	count, begun int
	// logs sums the logarithms of their times, so that a straggler counts for little.
	logs float64
	// queued is set if many have been under way at once.
	queued bool
}

const (
	// A reading takes shortestReading and fewestSteps, or else longestReading.
	shortestReading, longestReading, fewestSteps = 40 * time.Millisecond, 250 * time.Millisecond, 8
	// With under manySteps at once, a delay is not of their own making.
	manySteps, crowdingSteps = 24, 256
	// loadMemory and shareMemory are how long a write counts for its user's load, and for its connection's share of that.
	loadMemory, shareMemory = 100 * time.Millisecond, time.Second
	// writesPerPart is what one usually takes.
	writesPerPart = 2
	longestGap    = 2 * time.Second
)

// gaps has each user's, and is never changed. Another reading is due by until, though no step may come.
type gaps struct {
	of    map[string]time.Duration
	until time.Duration
}

// A seller is a user that has lately sent steps.
type seller struct {
	// parts counts those that it has committed since the last reading, of holds and payments alike. Load is their rate.
	parts int
	load  float64
	// recent counts its steps, and shares sums what part of those each one's connection had.
	recent, shares float64
}

// clients returns among how many equal connections its steps seem to be divided.
func (s *seller) clients() float64 { return s.recent / s.shares }

// A Tap is one connection's use of a Valve.
type Tap struct {
	User string

	recent float64
	asOf   time.Duration
	plain  atomic.Int64
}

// Wrote counts a write that is not a step, by what it weighs beside a small one.
func (v *Valve) Wrote(t *Tap, weight int) {
	const worthSharing = 32
	if t.plain.Add(int64(weight)) >= worthSharing {
		v.plain.Add(t.plain.Swap(0))
	}
}

// Begin is for a step that writes. End must follow. Crowded is set if its connection has just had to wait for the processors.
func (v *Valve) Begin(t *Tap, now time.Duration, crowded bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.sellers[t.User]
	if s == nil {
		if s = new(seller); v.sellers == nil {
			v.sellers = map[string]*seller{}
		}
		v.sellers[t.User] = s
	}
	t.recent, t.asOf = t.recent*fade(now-t.asOf, shareMemory)+1, now
	if v.crowding *= 1 - 1.0/crowdingSteps; crowded {
		v.crowding += 1.0 / crowdingSteps
	}
	s.recent, v.begun = s.recent+1, v.begun+1
	s.shares += min(t.recent/s.recent, 1)
	if v.underWay++; v.underWay >= manySteps {
		v.queued, v.stalledAt = true, cmp.Or(v.stalledAt, now)
	}
	v.review(now)
}

// End is told how long the step took from its arrival to its commit, or zero if it has not committed. It counts for so many parts.
func (v *Valve) End(t *Tap, now, took time.Duration, parts int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.underWay--; v.underWay < manySteps || took > 0 && took < v.throttle.target() {
		v.stalledAt = 0
	}
	if took <= 0 {
		return
	}
	if s := v.sellers[t.User]; s != nil {
		s.parts += parts
	}
	v.count, v.logs = v.count+1, v.logs+math.Log(float64(took))
	v.review(now)
}

// Gap returns how long each of a user's clients should leave between the parts of new holds, or zero if it need not wait.
func (v *Valve) Gap(t *Tap, now func() time.Duration) time.Duration {
	g := v.gaps.Load()
	if g != nil && now() >= g.until {
		v.mu.Lock()
		v.review(now())
		v.mu.Unlock()
		g = v.gaps.Load()
	}
	if g == nil {
		return 0
	}
	return g.of[t.User]
}

func fade(passed, memory time.Duration) float64 { return math.Exp(-ratio(max(passed, 0), memory)) }

// review takes a reading, if one is due.
func (v *Valve) review(now time.Duration) {
	r := reading{now: now, passed: now - v.since, begun: v.begun, starved: v.crowding > 0.1, queued: v.queued}
	working := r.passed
	switch {
	case r.passed < shortestReading:
		return
	case v.count >= fewestSteps, v.count > 0 && v.stalledAt == 0 && r.passed >= longestReading:
		r.delay, v.stalledAt = time.Duration(math.Exp(v.logs/float64(v.count))), 0
	case v.stalledAt != 0 && now-v.stalledAt > v.throttle.target():
		r.delay, working = now-v.stalledAt, 0 // A stall says nothing of how much the node can do.
	case v.count+v.underWay == 0 && r.passed < longestReading:
		v.publish(now, v.throttle.rate) // Whatever queue the last reading found has gone.
		return
	case v.stalledAt != 0 || r.passed < longestReading:
		return
	}
	v.weigh(working)
	largest, _ := v.largest()
	v.commits = commits{since: now, queued: v.underWay >= manySteps}
	r.served, r.clients, r.steps = largest.load/2, largest.clients(), v.stepLoad
	if v.Known != nil {
		r.least, r.hitch = v.Known()
	}
	if v.crowding >= 0.03 {
		r.hitch = 0 // Any sync seems slow to a node that is short of processors.
	}
	v.publish(now, v.throttle.steer(r))
}

func (v *Valve) publish(now time.Duration, rate float64) {
	if rate == 0 {
		v.gaps.Store(nil)
		return
	}
	g := &gaps{map[string]time.Duration{}, now + shortestReading}
	largest, second := v.largest()
	for user, s := range v.sellers {
		rival := largest
		if s == largest {
			rival = second
		}
		// Nobody's holds are slowed for the sake of one who writes twice as much as they and their payments, whether or not that one heeds its gap.
		own := max(rate, max(rival.load, v.plainLoad/writesPerPart)/4)
		g.of[user] = min(max(times(s.clients()/own, time.Second), 1), longestGap)
	}
	v.gaps.Store(g)
}

// smoothed returns a load after some more has been counted.
// Slow disks commit in bursts, which must not pass for changes of the load.
func (v *Valve) smoothed(load float64, count int, passed time.Duration) float64 {
	kept := fade(passed, max(loadMemory, 2*v.throttle.rise.worst, 2*v.throttle.calm))
	return load*kept + float64(count)/max(passed, 1).Seconds()*(1-kept)
}

// weigh brings the loads up to date.
func (v *Valve) weigh(passed time.Duration) {
	left := fade(passed, shareMemory)
	v.stepLoad, v.plainLoad = v.smoothed(v.stepLoad, v.count, passed), v.smoothed(v.plainLoad, int(v.plain.Swap(0)), passed)
	for user, s := range v.sellers {
		if *s = (seller{0, v.smoothed(s.load, s.parts, passed), s.recent * left, s.shares * left}); s.recent < 0.5 {
			delete(v.sellers, user)
		}
	}
}

// largest returns the two sellers with the most load, or idle ones.
func (v *Valve) largest() (first, second *seller) {
	first = &seller{recent: 1, shares: 1}
	second = first
	for _, s := range v.sellers {
		if s.load >= first.load {
			first, second = s, first
		} else if s.load > second.load {
			second = s
		}
	}
	return first, second
}
