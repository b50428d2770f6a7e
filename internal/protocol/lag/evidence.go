package lag

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/mono"
)

// Each round, every neighbour is measured against the *norm*: the value within which half of the
// neighbours stay. With this node they are a majority, so that is about what a commit would wait
// for. A node that is itself slow, or in a fleet that is overloaded, has a high norm and accuses nobody.

// A neighbour has a bad round if one of its measures is over normTimes the norm plus that measure's margin.
const normTimes = 3

// margins are absolute, because a wait that no client would notice is not worth an election, whatever the lease.
var margins = measures{
	Late:      3 * time.Millisecond,
	Stalling:  12 * time.Millisecond,
	SlowDisk:  25 * time.Millisecond,
	Congested: 50 * time.Millisecond,
}

const (
	// A bad round adds one to a neighbour's score, and goodRoundsPerBad good ones take that off again.
	goodRoundsPerBad = 12
	// A neighbour is accused from accusingScore until its score is back at zero.
	accusingScore = 2.25
	highestScore  = 3
	// shortestSpell is how far apart the first and the last bad round must be. One hiccup, however bad, is over by then.
	shortestSpell = 800 * time.Millisecond
)

// measures has one value for each Symptom: the shortest round trip, the longest, the time of a
// sync, and the backlog of data in either direction.
type measures [symptoms]time.Duration

// evidence is what one node holds against a neighbour.
type evidence struct {
	score float64
	// firstBad is when the score last left zero.
	firstBad mono.Time
	accused  bool
	symptom  Symptom
}

// weighRound scores the neighbours that have answered in the round that has just ended. Silence
// proves nothing: a dead node is the lease's business, and a slow one's answers will come.
func (j *Judge) weighRound(now mono.Time) {
	var heard []*neighbour
	var values []measures
	busy := 0
	for _, n := range j.neighbours {
		n.backlog.endRound(now)
		if n.last.State == Stuck {
			// It has stricter tests to pass, which congest its links.
			n.evidence = evidence{}
			n.trips = samples{}
		}
		if n.trips.count == 0 {
			continue
		}
		heard = append(heard, n)
		values = append(values, measures{Late: n.trips.least, Stalling: n.trips.most, SlowDisk: n.last.SyncTime,
			Congested: max(n.backlog.lastRound, n.last.Backlog)})
		n.trips = samples{}
		if n.last.Marker != 0 {
			busy++
		}
	}
	// Those that were not heard are taken to be slower than all that were.
	half := (len(j.present(now)) + 1) / 2
	if half == 0 || len(heard) < half {
		return
	}
	norm := j.steady(nthLeast(values, half))
	strain, usualLoad := strainOf(norm), medianLoad(heard)
	// Where round trips vary widely, the shortest of four is a matter of luck.
	norm[Late] = max(norm[Late], norm[Stalling]/normTimes)
	// A lost heartbeat is sent again with the next, so its stall is short. The norm, a longest trip already, counts only twice.
	norm[Stalling] = norm[Stalling] * 2 / normTimes
	// A disk that has nothing to do is no yardstick, so this node's own must be quick too.
	norm[SlowDisk] = max(norm[SlowDisk], j.syncTime)
	for i, n := range heard {
		if busy < half {
			// Links that carry nothing are no yardstick either.
			values[i][Congested] = 0
		}
		distance := j.distanceTo(n, values[i][Late])
		values[i][Late] -= distance
		values[i][Stalling] -= distance
		if symptom, bad := values[i].exceed(norm, max(strain, overwork(n, usualLoad))); bad {
			n.noteBadRound(now, symptom)
		} else {
			n.noteGoodRound()
		}
	}
}

// strainOf returns how many times as wide the margins must be. The round trips of a fleet that is
// near its limit vary, and then its nodes differ widely although none of them is sick.
func strainOf(norm measures) float64 {
	const calmSpread = 4 * time.Millisecond
	excess := max(0, norm[Stalling]-norm[Late]-calmSpread)
	return 1 + 2*float64(excess)/float64(calmSpread)
}

// overwork returns how many times as wide the margins must be for a node that serves far more than
// the others. If that makes it slow, it would do the same to whoever took its leaderships over.
func overwork(n *neighbour, usualLoad uint64) float64 {
	const (
		// lightLoad is what any machine can serve without effort.
		lightLoad = 20_000
		mostTimes = 16
	)
	return min(float64(n.last.Load)/float64(max(usualLoad, lightLoad)), mostTimes)
}

func medianLoad(neighbours []*neighbour) uint64 {
	loads := make([]uint64, len(neighbours))
	for i, n := range neighbours {
		loads[i] = n.last.Load
	}
	slices.Sort(loads)
	return loads[(len(loads)-1)/2]
}

// steady keeps one lucky round in a slow fleet from lowering the norm.
func (j *Judge) steady(norm measures) measures {
	const memoryRounds = 4
	for s := range symptoms {
		// One hiccup of this node's own must not blind it for long.
		latest := min(norm[s], j.usual[s]+margins[s])
		j.usual[s] += (latest - j.usual[s]) / memoryRounds
		norm[s] = max(norm[s], j.usual[s])
	}
	return norm
}

// distanceTo takes in a round trip to a neighbour, and returns the shortest ever to its zone.
func (j *Judge) distanceTo(n *neighbour, trip time.Duration) time.Duration {
	zone := j.fleet.Zone(n.id)
	distance, known := j.distances[zone]
	if !known || trip < distance {
		distance = trip
		j.distances[zone] = distance
	}
	return distance
}

// nthLeast returns, for each measure, the value that n of the neighbours stay within.
func nthLeast(values []measures, n int) (nth measures) {
	column := make([]time.Duration, len(values))
	for s := range symptoms {
		for i, v := range values {
			column[i] = v[s]
		}
		slices.Sort(column)
		nth[s] = column[n-1]
	}
	return nth
}

func (m measures) exceed(norm measures, strain float64) (Symptom, bool) {
	for s := range symptoms {
		if m[s] > normTimes*norm[s]+time.Duration(strain*float64(margins[s])) {
			return s, true
		}
	}
	return 0, false
}

func (e *evidence) noteBadRound(now mono.Time, symptom Symptom) {
	if e.score == 0 {
		e.firstBad = now
	}
	e.score = min(e.score+1, highestScore)
	e.symptom = symptom
	if e.score >= accusingScore && now.Sub(e.firstBad) >= shortestSpell {
		e.accused = true
	}
}

func (e *evidence) noteGoodRound() {
	e.score -= 1.0 / goodRoundsPerBad
	if e.score <= 0 {
		*e = evidence{}
	}
}

// accuse lists the worst of the accused, but never more than half of the neighbours.
func (j *Judge) accuse(now mono.Time) {
	present := j.present(now)
	limit := min(len(present)/2, maxAccusations)
	accused := slices.DeleteFunc(present, func(n *neighbour) bool { return !n.accused })
	slices.SortStableFunc(accused, func(a, b *neighbour) int { return cmp.Compare(b.score, a.score) })
	j.accusations = nil
	for _, n := range accused[:min(len(accused), limit)] {
		j.accusations = append(j.accusations, Accusation{n.id, n.symptom})
	}
}
