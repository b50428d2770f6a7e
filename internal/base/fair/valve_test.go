package fair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A shopFloor is one node with a Valve, and its clients, in steps of a millisecond. A hold has one part there, which is two
// writes in a row, and so is its payment.
type shopFloor struct {
	Valve
	now time.Duration
	// The node starts so many writes in each step, and each then takes commit.
	capacity float64
	commit   time.Duration
	credit   float64
	// Every 70 ms it draws an extra time for commits, of up to jitter.
	jitter, extra time.Duration
	random        *rand.Rand
	// think is how long fans take to pay.
	think time.Duration

	clients           []*floorClient
	queue, committing []floorWrite
	payments          []floorWrite
	// worst is the longest that any write has taken.
	worst time.Duration
}

type floorClient struct {
	Tap
	perSecond, due, owed float64
	// gap is as of its last reply, and ignoresGap is set for one that pays it no heed.
	gap, heardAt time.Duration
	ignoresGap   bool
	line         []time.Duration
	won, refused int
	longestWait  time.Duration
}

type floorWrite struct {
	*floorClient
	// number counts from 1 to 4 in each order.
	number     int
	began, due time.Duration
}

const milli = time.Millisecond

func newFloor(writesPerSecond float64, commit time.Duration) *shopFloor {
	return &shopFloor{now: time.Hour, capacity: writesPerSecond / 1000, commit: commit, think: 500 * milli, random: rand.New(rand.NewPCG(1, uint64(commit)))}
}

func (f *shopFloor) add(user string, clients int, perSecond float64) (added []*floorClient) {
	for i := range clients {
		added = append(added, &floorClient{Tap: Tap{User: user}, perSecond: perSecond / float64(clients), due: float64(i) / float64(clients)})
	}
	f.clients = append(f.clients, added...)
	return added
}

func (f *shopFloor) write(c *floorClient, number int) {
	f.Begin(&c.Tap, f.now, false)
	f.queue = append(f.queue, floorWrite{c, number, f.now, 0})
}

func (f *shopFloor) hear(c *floorClient) {
	if c.heardAt = f.now; !c.ignoresGap {
		c.gap = f.Gap(&c.Tap, func() time.Duration { return f.now })
	}
}

// pass starts the counts afresh.
func (f *shopFloor) pass(lasting time.Duration) {
	f.worst = 0
	for _, c := range f.clients {
		c.won, c.refused, c.longestWait = 0, 0, 0
	}
	for end := f.now + lasting; f.now < end; f.now += milli {
		if f.now%(70*milli) == 0 {
			f.extra = times(f.random.Float64()*f.random.Float64(), f.jitter)
		}
		for _, c := range f.clients {
			f.beginHolds(c)
		}
		for ; len(f.payments) > 0 && f.payments[0].due <= f.now; f.payments = f.payments[1:] {
			f.write(f.payments[0].floorClient, 3)
		}
		for f.credit = min(f.credit, 1) + f.capacity; len(f.queue) > 0 && f.credit >= 1; f.credit, f.queue = f.credit-1, f.queue[1:] {
			f.queue[0].due = f.now + f.commit + f.extra
			f.committing = append(f.committing, f.queue[0])
		}
		for ; len(f.committing) > 0 && f.committing[0].due <= f.now; f.committing = f.committing[1:] {
			w := f.committing[0]
			f.worst = max(f.worst, f.now-w.began)
			f.End(&w.Tap, f.now, f.now-w.began, w.number%2)
			if f.hear(w.floorClient); w.number == 2 {
				w.won++
				f.payments = append(f.payments, floorWrite{floorClient: w.floorClient, due: f.now + f.think})
			} else if w.number != 4 {
				f.write(w.floorClient, w.number+1)
			}
		}
	}
}

func (f *shopFloor) beginHolds(c *floorClient) {
	for c.due += c.perSecond / 1000; c.due >= 1; c.due-- {
		c.line = append(c.line, f.now)
	}
	if len(c.line) > 0 && f.now-c.heardAt > 200*milli {
		f.hear(c)
	}
	if c.gap != 0 {
		c.owed = max(c.owed-ratio(milli, c.gap), -max(ratio(50*milli, c.gap), 3))
	}
	for ; len(c.line) > 0; c.line = c.line[1:] {
		if waited := f.now - c.line[0]; waited > 700*milli {
			c.refused++
		} else if c.gap == 0 || c.owed <= 0 {
			c.owed, c.longestWait = min(c.owed, 0)+1, max(c.longestWait, waited)
			f.write(c, 1)
		} else {
			return
		}
	}
}

func sumUp(clients []*floorClient) (won, refused int, longestWait time.Duration) {
	for _, c := range clients {
		won, refused, longestWait = won+c.won, refused+c.refused, max(longestWait, c.longestWait)
	}
	return won, refused, longestWait
}

func TestAValveKeepsAnOverloadedNodeBusyAndItsQueueShort(t *testing.T) {
	for _, commit := range []time.Duration{3 * milli, 60 * milli} {
		for _, clients := range []int{1, 20, 100} {
			f := newFloor(4000, commit)
			sale := f.add("", clients, 500)
			f.pass(3 * time.Second)
			flood := f.add("", clients, 5000)
			f.pass(4 * time.Second)
			f.pass(10 * time.Second)
			if won, _, _ := sumUp(f.clients); won < 8000 || f.worst > 3*commit+150*milli {
				t.Errorf("commits of %v, %d clients: %d have won of 10,000 that could, and a write took %v", commit, clients, won, f.worst)
			}
			f.clients = slices.DeleteFunc(f.clients, func(c *floorClient) bool { return slices.Contains(flood, c) })
			f.pass(2 * time.Second)
			f.pass(2 * time.Second)
			if _, refused, wait := sumUp(sale); refused > 0 || wait > 2*commit || f.gaps.Load() != nil {
				t.Errorf("commits of %v, %d clients: 2 s after the flood, holds wait for %v, and %d are refused", commit, clients, wait, refused)
			}
		}
	}
}

func TestAValveRefusesNoHoldOfAnOrdinarySale(t *testing.T) {
	stall := func(f *shopFloor, lasting time.Duration) {
		capacity := f.capacity
		f.capacity = 0
		f.pass(lasting)
		f.capacity = capacity
	}
	for name, event := range map[string]func(*shopFloor){
		"it opens hard":             func(*shopFloor) {},
		"it opens far away":         func(f *shopFloor) { f.commit = 60 * milli },
		"a sync is slow":            func(f *shopFloor) { f.pass(3 * time.Second); stall(f, 100*milli) },
		"a leader is replaced":      func(f *shopFloor) { f.pass(3 * time.Second); stall(f, 300*milli) },
		"the first sync is slow":    func(f *shopFloor) { stall(f, 200*milli) },
		"the nearest zone is lost":  func(f *shopFloor) { f.pass(3 * time.Second); f.commit = 60 * milli },
		"commits become far slower": func(f *shopFloor) { f.pass(3 * time.Second); f.commit = 200 * milli },
		"it opens very far away": func(f *shopFloor) {
			f.commit, f.Known = 200*milli, func() (least, hitch time.Duration) { return 190 * milli, 0 }
		},
		"a crowd comes at once": func(f *shopFloor) {
			f.pass(3 * time.Second)
			for _, c := range f.clients {
				c.due += c.perSecond / 2
			}
		},
	} {
		for i, clients := range []int{1, 20, 100, 1, 20, 100} {
			f := newFloor(12000, 3*milli)
			if i >= 3 {
				f.think = time.Hour
			}
			f.add("", clients, 1500)
			event(f)
			f.pass(4 * time.Second)
			_, refused, wait := sumUp(f.clients)
			f.pass(time.Second)
			if _, _, later := sumUp(f.clients); refused > 0 || later > 0 {
				t.Errorf("%s, with %d clients: %d are refused, and others wait for %v, and later for %v", name, clients, refused, wait, later)
			}
		}
	}
}

func TestAValveSlowsNoSellerForAnothersFlood(t *testing.T) {
	for _, ignoresGap := range []bool{false, true} {
		f := newFloor(4000, 3*milli)
		modest := f.add("ann", 1, 200)
		f.pass(2 * time.Second)
		for _, c := range f.add("bob", 100, map[bool]float64{false: 5000, true: 830}[ignoresGap]) {
			c.ignoresGap = ignoresGap
		}
		f.pass(10 * time.Second)
		if _, refused, wait := sumUp(modest); refused > 0 || wait > 100*milli {
			t.Errorf("the flood ignores its gap: %t; %d are refused, and others wait for %v", ignoresGap, refused, wait)
		}
	}
}

// No more holds come than before.
func TestAValveShutsWhenANodeCanDoLess(t *testing.T) {
	for _, left := range []float64{0.95, 0.7, 0.4} {
		f := newFloor(8000, 3*milli)
		f.add("", 20, 1000)
		f.pass(3 * time.Second)
		f.capacity = 4 * left
		f.pass(4 * time.Second)
		if f.pass(6 * time.Second); f.worst > 200*milli {
			t.Errorf("with %v of what it needs, a write takes %v", left, f.worst)
		}
	}
}

// The node could do twenty times as much, and knows nothing of why its commits are slow.
func TestAValveDoesNotStayShutOnAnIdleNode(t *testing.T) {
	for _, commit := range []time.Duration{10, 25, 40, 55, 70, 100, 140, 200} {
		for _, jitter := range []time.Duration{5 * milli, commit * milli} {
			for _, perSecond := range []float64{150, 1500} {
				for _, before := range []string{"a light sale", "quick commits", "an overload", "nothing"} {
					t.Run(fmt.Sprintf("%v and %v, %v a second, after %s", commit*milli, jitter, perSecond, before), func(t *testing.T) {
						f := newFloor(80*perSecond, 3*milli)
						sale := f.add("", 4, perSecond)
						switch before {
						case "a light sale":
							f.clients, f.commit = nil, commit*milli
							f.add("", 1, 20)
							f.pass(5 * time.Second)
						case "quick commits":
							f.pass(3 * time.Second)
						case "an overload":
							f.capacity /= 40
							f.pass(4 * time.Second)
							f.capacity *= 40
						}
						f.clients, f.commit, f.jitter = sale, commit*milli, jitter
						f.pass(5 * time.Second)
						// It must find out by trying if it has had no calm, or if commits become both very slow and erratic at once.
						if _, refused, _ := sumUp(sale); refused > 0 && (before == "a light sale" || before == "quick commits" && f.commit+jitter < 250*milli) {
							t.Errorf("%d are refused at first", refused)
						}
						f.pass(8 * time.Second)
						if _, refused, wait := sumUp(sale); refused > 0 || wait > 100*milli {
							t.Errorf("%d are refused, and others wait for %v", refused, wait)
						}
					})
				}
			}
		}
	}
}

// Nothing commits during a slow sync, but its queue is gone after the next.
func TestAValveTakesNoErraticDiskForAnOverload(t *testing.T) {
	for _, stall := range []time.Duration{100 * milli, 150 * milli, 200 * milli} {
		for _, between := range []time.Duration{30 * milli, 100 * milli, 400 * milli} {
			f := newFloor(100_000, 3*milli)
			f.Known = func() (least, hitch time.Duration) { return milli, stall }
			f.add("", 1, 20)
			f.pass(3 * time.Second)
			f.add("", 1, 500)
			for range 100 {
				f.capacity = 0
				f.pass(stall)
				_, refused, _ := sumUp(f.clients)
				f.capacity = 100
				f.pass(5*milli + times(f.random.Float64(), between))
				if _, more, wait := sumUp(f.clients); refused+more > 0 || wait > 100*milli {
					t.Fatalf("stalls of %v, up to %v apart: %d are refused, and others wait for %v", stall, between, refused+more, wait)
				}
			}
		}
	}
}
