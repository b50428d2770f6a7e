package chaos

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Fault is one entry of a schedule. Its victims are chosen when it strikes, since they depend
// on who leads then.
type Fault struct {
	Kind *Kind `json:"kind"`
	Aim  Aim   `json:"aim"`
	// Count is how many victims a fault of a minority takes.
	Count int `json:"count"`
	// After is the pause since the episode's previous fault.
	After time.Duration `json:"after"`
	// Seed makes the fault's remaining choices.
	Seed uint64 `json:"seed"`
}

// Aim says which nodes a fault goes for first.
type Aim string

// A fault of a majority that is aimed at anyone spares the ensemble's leader.
const (
	AtAnyone Aim = "anyone"
	AtLeader Aim = "leader" // of the most ensembles
	AtRoot   Aim = "root"   // its leader, then its other peers
	AtMover  Aim = "mover"  // the node that a rebalance is adding or removing
)

// Episode is a few faults that overlap. They all stay in force for Hold, and are then healed.
// The next episode begins when the cluster is healthy again, which is what keeps the number
// of old and empty disks within what the protocol tolerates.
type Episode struct {
	Faults []Fault       `json:"faults"`
	Hold   time.Duration `json:"hold"`
}

const (
	// maxBadDisks is a minority of five.
	maxBadDisks = 2
	// longHold is long enough to tell whether service resumes while a fault lasts.
	longHold = 5 * time.Second
)

// Mixed returns the schedule of a seed: faults of the given kinds, alone and combined, for
// about the given time. Every kind comes once before any comes again as an episode's first.
func Mixed(seed uint64, kinds []*Kind, length time.Duration) (schedule []Episode) {
	const recovery = time.Second
	random := rand.New(rand.NewPCG(seed, 1))
	millis := func(limit int) time.Duration { return time.Duration(random.IntN(limit)) * time.Millisecond }
	var deck []int
	for length > 0 {
		if len(deck) == 0 {
			deck = random.Perm(len(kinds))
		}
		picked := []*Kind{kinds[deck[0]]}
		deck = deck[1:]
		for range random.IntN(3) {
			picked = append(picked, kinds[random.IntN(len(kinds))])
		}
		first := picked[0]
		aims := []Aim{AtAnyone, AtLeader, AtRoot}
		if slices.Contains(picked, rebalance) || slices.Contains(kinds, rebalance) && random.IntN(4) == 0 {
			picked, aims = slices.Insert(picked, 0, rebalance), append(aims, AtMover)
		}
		picked = slices.DeleteFunc(picked, func(k *Kind) bool { return k.alone })
		if first.alone {
			picked = []*Kind{first}
		}
		e, badDisks := Episode{Hold: 200*time.Millisecond + millis(3000)}, 0
		for i, k := range picked {
			f := Fault{Kind: k, Aim: aims[random.IntN(len(aims))], Count: 1 + random.IntN(2), After: millis(700), Seed: random.Uint64()}
			if i > 0 && picked[i-1] == rebalance {
				f.After = millis(150) // moves are over quickly
			}
			if k.badDisk {
				f.Count = min(f.Count, maxBadDisks-badDisks)
				badDisks += f.Count
			}
			if f.Count > 0 && !slices.Contains(picked[:i], k) {
				e.Faults = append(e.Faults, f)
				length -= f.After
			}
		}
		if e.sparesMajority() && e.Hold > 2*time.Second {
			e.Hold = longHold
		}
		length -= e.Hold + recovery
		schedule = append(schedule, e)
	}
	return schedule
}

// Each returns a schedule that runs each kind that hits a minority alone, once, for long enough
// to measure the outage. Odd seeds hit the busiest leader, even ones two peers of the root.
func Each(seed uint64, kinds []*Kind) (schedule []Episode) {
	random := rand.New(rand.NewPCG(seed, 2))
	for _, k := range kinds {
		// The pause lets the last victim take its leaderships back.
		f := Fault{Kind: k, Aim: AtLeader, Count: 1, After: 3 * time.Second, Seed: random.Uint64()}
		if seed%2 == 0 {
			f.Aim, f.Count = AtRoot, 2
		}
		if k.reach == minority || k.reach == clientsOf {
			schedule = append(schedule, Episode{Faults: []Fault{f}, Hold: longHold})
		}
	}
	return schedule
}

// sparesMajority reports whether the episode's faults together leave a majority of every ensemble well.
func (e Episode) sparesMajority() bool {
	victims := 0
	for _, f := range e.Faults {
		switch f.Kind.reach {
		case minority:
			victims += f.Count
		case clientsOf:
		default:
			return false
		}
	}
	return victims <= maxBadDisks
}
