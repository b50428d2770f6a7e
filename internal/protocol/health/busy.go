package health

import (
	"math/bits"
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
	// A trial has trialLength of the sender's bytes, up to mostTrialBytes. This node must be able to send betterBy times as fast,
	// since a link may let a short burst through at once.
	trialLength, mostTrialBytes, betterBy = 60 * time.Millisecond, 2 << 20, 2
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
	trial
}

// A trial is padding for some neighbours, and the pings that have followed it. So many of those have come back, the slowest after took.
type trial struct {
	padded    []*neighbour
	bytesEach int
	at        mono.Time
	answers   int
	took      time.Duration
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
	l := &j.link
	// A ping waits for up to a round to be sent back, and now and then one never is.
	if l.restLeft--; l.restLeft == l.rest-2 && 2*l.answers > len(l.padded) {
		l.carries = float64(l.answers*l.bytesEach) / l.took.Seconds()
	} else if l.restLeft < -longestTrialRest {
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
	l.trial = trial{padded: others, at: now, bytesEach: min(int(l.wanted*trialLength.Seconds()), mostTrialBytes) / max(len(others), 1)}
	l.wanted, l.rest = 0, min(max(2*l.rest, firstTrialRest), longestTrialRest)
	l.restLeft = l.rest
	for _, n := range l.padded {
		pad(n.id, l.bytesEach)
	}
}

// note takes in the round trip of a ping, and what of that was not distance. An idle connection's window must double
// until the padding fits, which takes round trips however good the link is.
func (t *trial) note(n *neighbour, s Stamp, trip, late time.Duration) {
	const firstWindow = 14 << 10
	if s.Echo == t.at && slices.Contains(t.padded, n) {
		doublings := time.Duration(bits.Len(uint(t.bytesEach / firstWindow)))
		t.answers, t.took = t.answers+1, max(t.took, late-doublings*(trip-late), time.Microsecond)
	}
}
