package health

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A leader whose link is full of its own writes is late, and so is one whose link is thin. Only the second is worth replacing, and only
// a trial can tell them apart. So a judge that finds a heavy sender late sends a moment's worth of as much itself, and times that. The
// sender is *busy*, and its lag does not count, unless this node's link has proved to be clearly better.

const (
	// Nobody is busy who sends less than leastBusy bytes a second. A node that is set aside is taken back with such a link.
	leastBusy = 400 << 10
	// usualFollowers is how many nodes a leader is taken to send what it sends to this one.
	usualFollowers = 4
	// A trial has trialLength of the sender's bytes, up to mostTrialBytes. This node must be able to send betterBy times as fast.
	trialLength, mostTrialBytes, betterBy = 40 * time.Millisecond, 2 << 20, 1.5
	// Noise can only make a trial seem slow, so they are repeated. The rounds between them double.
	firstTrialRest, longestTrialRest = 4, 32
)

// ownLink is what a judge knows of how fast its node can send.
type ownLink struct {
	// carries is in bytes a second, or zero if it has not lately been tried.
	carries float64
	// wanted is the rate that the round's trial is to match, or zero. The next may be in restLeft rounds.
	wanted         float64
	rest, restLeft int
	// The last trial had so many bytes, and was followed by pings at triedAt.
	triedBytes int
	triedAt    mono.Time
}

// noteSenders ends a round of some length. It records what each neighbour sends, unless that is no more than is usual.
func (j *Judge) noteSenders(length time.Duration) {
	for _, n := range j.neighbours {
		n.heavy.push(float64(j.fleet.BytesFrom(n.id)) / length.Seconds() * float64(min(len(j.neighbours), usualFollowers)))
	}
	usual := median(j.neighbours, func(n *neighbour) float64 { return n.heavy[0] })
	for _, n := range j.neighbours {
		if n.heavy[0] < max(2*usual, leastBusy) {
			n.heavy[0] = 0
		}
	}
	if l := &j.link; l.restLeft > -longestTrialRest {
		l.restLeft--
	} else {
		*l = ownLink{}
	}
}

func (j *Judge) wasBusy(n *neighbour, round int) bool {
	return n.heavy[round]*betterBy > j.link.carries
}

// IsBusy reports whether a neighbour has just been sending about as much as this node could.
func (j *Judge) IsBusy(id quorum.NodeID) bool {
	n := j.byID[id]
	return n != nil && (j.wasBusy(n, 0) || j.wasBusy(n, 1))
}

// unlessBusy returns one of a neighbour's windows, without the rounds in which it was busy. It asks for a trial if the last
// of those was beyond a limit.
func (j *Judge) unlessBusy(n *neighbour, w window, limit float64) *window {
	if j.wasBusy(n, 0) && w[0] > limit && j.link.restLeft <= 0 {
		j.link.wanted = max(j.link.wanted, n.heavy[0])
	}
	for round := range w {
		if j.wasBusy(n, round) {
			w[round] = 0
		}
	}
	return &w
}

// Trial yields the padding that must be sent to some neighbours just before the round's Pings, if any.
func (j *Judge) Trial(now mono.Time, pad func(to quorum.NodeID, bytes int)) {
	l := &j.link
	if l.wanted == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(j.neighbours), func(n *neighbour) bool { return n.heavy[0] > 0 || n.accused })
	others = others[:min(len(others), usualFollowers)]
	l.triedBytes, l.triedAt = min(int(l.wanted*trialLength.Seconds()), mostTrialBytes), now
	l.wanted, l.rest = 0, min(max(2*l.rest, firstTrialRest), longestTrialRest)
	l.restLeft = l.rest
	for _, n := range j.neighbours {
		if n.padded, n.trial = slices.Contains(others, n), 0; n.padded {
			pad(n.id, l.triedBytes/len(others))
		}
	}
}

// noteTrial takes in the round trip of a ping, less the distance. The link may have served the neighbours in turn, so a
// trial has taken as long as all but the slowest.
func (j *Judge) noteTrial(n *neighbour, s Stamp, trip time.Duration) {
	if !n.padded || s.Echo != j.link.triedAt {
		return
	}
	n.trial = max(trip, time.Microsecond)
	awaited := 0
	var took time.Duration
	for _, other := range j.neighbours {
		if took = max(took, other.trial); other.padded && other.trial == 0 {
			awaited++
		}
	}
	if awaited <= 1 {
		j.link.carries, j.link.triedAt = float64(j.link.triedBytes)/took.Seconds(), 0
	}
}
