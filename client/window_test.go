package client

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// firstWindow is the size of a new one, at the default options.
const firstWindow = firstRate / 50

// modelled is some senders, each with a window and a line, and one server. Its answers take so long at the server, one
// after another, and then so long on their way.
type modelled struct {
	senders int
	// perSecond is what they offer in all, and capacity what the server can do.
	perSecond, capacity func(now instant) int
	distance            func(now instant, random *rand.Rand) time.Duration
}

func steady(n int) func(instant) int { return func(instant) int { return n } }

// rising takes four seconds to reach a rate.
func rising(n int) func(instant) int {
	return func(now instant) int { return int(float64(n) * min(now.Seconds()/4, 1)) }
}

func afterFive[T any](before, after T) func(instant) T {
	return func(now instant) T { return map[bool]T{true: before, false: after}[now < 5*time.Second] }
}

// spread gives each answer between a fifth of a distance and nearly twice as much, as requests across zones have.
func spread(distance func(instant) time.Duration) func(instant, *rand.Rand) time.Duration {
	return func(now instant, random *rand.Rand) time.Duration {
		return time.Duration(float64(distance(now)) * (0.2 + 1.6*random.Float64()))
	}
}

func always(d time.Duration) func(instant) time.Duration { return afterFive(d, d) }

type answer struct {
	at, joined instant
	sender     int
	pass       pass
	how        passage
}

type answers []answer

func (a answers) Len() int           { return len(a) }
func (a answers) Less(i, j int) bool { return a[i].at < a[j].at }
func (a answers) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *answers) Push(x any)        { *a = append(*a, x.(answer)) }
func (a *answers) Pop() (x any)      { x, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]; return x }

// outcome is of the calls that began from some time on.
type outcome struct {
	perSecond, refused, refusedLate int
	median, longest                 time.Duration
}

// play runs for 20 s, with calls that have a gateway's time. At 5 s, nearly all of them wait for a failover.
func (m modelled) play(from instant, failover time.Duration) (o outcome) {
	failure := map[bool]instant{true: 5 * time.Second, false: time.Hour}[failover > 0]
	const timeout, step, end = 1400 * ms, ms / 4, 20 * time.Second
	options, random := Options{}.withDefaults(), rand.New(rand.NewPCG(1, 2))
	windows, lines := slices.Repeat([]window{newWindow(&options)}, m.senders), make([][]instant, m.senders)
	var due answers
	var waits []time.Duration
	var offered float64
	var busyUntil instant
	count := func(n *int, joined instant) {
		if joined >= from {
			*n++
		}
	}
	for now := step; now < end; now += step {
		for len(due) > 0 && due[0].at <= now {
			a := heap.Pop(&due).(answer)
			if windows[a.sender].leave(now, a.pass, a.how); a.joined >= from {
				waits = append(waits, now-a.joined)
			}
			count(&o.perSecond, now)
		}
		for offered += float64(m.perSecond(now)) * step.Seconds(); offered >= 1; offered-- {
			if i := random.IntN(m.senders); windows[i].refuses(now, len(lines[i]), timeout, false) {
				count(&o.refused, now)
			} else {
				lines[i] = append(lines[i], now)
			}
		}
		for i := range windows {
			for w := &windows[i]; len(lines[i]) > 0; lines[i] = lines[i][1:] {
				if joined := lines[i][0]; w.isTooLate(now, joined, joined+timeout, false) {
					count(&o.refusedLate, joined)
				} else if p, admitted := w.enter(now, joined, joined+timeout); admitted {
					busyUntil = max(busyUntil, now) + time.Second/time.Duration(m.capacity(now))
					a := answer{busyUntil + m.distance(now, random), joined, i, p, smooth}
					if a.at > failure && now < failure+failover && random.IntN(8) > 0 {
						a.at, a.how = failure+failover+m.distance(now, random), rerouted
					}
					heap.Push(&due, a)
				} else {
					break
				}
			}
		}
	}
	slices.Sort(waits)
	o.perSecond, o.median, o.longest = int(float64(o.perSecond)/(end-from).Seconds()), waits[len(waits)/2], waits[len(waits)-1]
	return o
}

func TestDistanceIsNeverTakenForOverload(t *testing.T) {
	t.Parallel()
	someAreFar := func(now instant, random *rand.Rand) time.Duration {
		return afterFive(2*ms, []time.Duration{2 * ms, 2 * ms, 200 * ms}[random.IntN(3)])(now)
	}
	for name, m := range map[string]modelled{
		"a zone is lost":                  {1, rising(5000), steady(10_000), spread(afterFive(250*ms, 380*ms))},
		"a zone is lost in a small sale":  {1, steady(120), steady(10_000), spread(afterFive(250*ms, 380*ms))},
		"a zone is lost, with 8 senders":  {8, steady(5000), steady(10_000), spread(afterFive(250*ms, 380*ms))},
		"a near zone is lost":             {1, steady(5000), steady(10_000), spread(always(10 * ms))},
		"all leaders move far away":       {1, steady(5000), steady(10_000), spread(afterFive(8*ms, 150*ms))},
		"a third of the leaders move far": {1, steady(5000), steady(10_000), someAreFar},
	} {
		o := m.play(4*time.Second, 450*ms)
		if t.Logf("%s: %+v", name, o); o.refused+o.refusedLate > 0 {
			t.Errorf("%s: calls are refused", name)
		}
	}
}

func TestAnOverloadIsServedAtTheCapacityAndTheRestRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		modelled
		median time.Duration
	}{
		"at twice the capacity":       {modelled{1, afterFive(1000, 20_000), steady(10_000), spread(always(8 * ms))}, 200 * ms},
		"at four times":               {modelled{1, afterFive(1000, 40_000), steady(10_000), spread(always(8 * ms))}, 200 * ms},
		"from the start":              {modelled{1, steady(40_000), steady(10_000), spread(always(8 * ms))}, 200 * ms},
		"when the capacity falls":     {modelled{1, steady(8000), afterFive(10_000, 2000), spread(always(8 * ms))}, 200 * ms},
		"from far away":               {modelled{1, afterFive(1000, 40_000), steady(10_000), spread(always(200 * ms))}, 700 * ms},
		"when the distance grows too": {modelled{1, steady(40_000), steady(10_000), spread(afterFive(8*ms, 200*ms))}, 700 * ms},
		"with 2 senders":              {modelled{2, afterFive(1000, 40_000), steady(10_000), spread(always(8 * ms))}, time.Second},
		"with 16 senders":             {modelled{16, afterFive(1000, 40_000), steady(10_000), spread(always(8 * ms))}, time.Second},
	} {
		o, capacity := c.play(9*time.Second, 0), c.capacity(never)
		if t.Logf("%s: %+v", name, o); o.perSecond < capacity*9/10 || o.refusedLate > o.refused/50 || o.median > c.median || o.longest > 1400*ms {
			t.Errorf("%s: too few are served, or too late", name)
		}
	}
}

func TestAWindowIsNoSmallerThanANewOneOnceAnOverloadIsOver(t *testing.T) {
	w := newWindow(new(Options{}.withDefaults()))
	w.size, w.flooded = leastWindow, true
	if w.refuses(time.Second, 0, time.Second, false); w.limit() != firstWindow {
		t.Errorf("it has room for %d", w.limit())
	}
}
