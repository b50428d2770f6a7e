// Package lag finds the nodes that are slow beside their neighbours.
//
// Heartbeats carry a Note, from which each node times its round trips to all its neighbours.
// A node *accuses* a neighbour that keeps being much slower than the others (evidence.go), and
// its notes say so. A node that most of its neighbours accuse is *slow*. Everybody draws that
// conclusion for themselves, so it needs neither the root nor the slow node (verdict.go).
//
// Nothing here bears on safety: it only decides who had better not lead.
package lag

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// Fleet is what a Judge needs to know of the cluster.
type Fleet interface {
	// Zone returns the name of a node's zone.
	Zone(quorum.NodeID) string
	// Witnesses returns the other members of this node's ensembles that the given node is in too.
	Witnesses(quorum.NodeID) quorum.List
	// Requests returns how many requests this node has served since it started.
	Requests() uint64
}

// Judge is one node's opinion of its neighbours, and of itself.
type Judge struct {
	self   quorum.NodeID
	fleet  Fleet
	period time.Duration

	neighbours []*neighbour
	byID       map[quorum.NodeID]*neighbour
	// distances has the shortest round trip ever seen to each zone. That much is geography, not lag.
	distances map[string]time.Duration

	roundBegan mono.Time
	// syncs has this node's own syncs in the current round, and syncTime is their mean in the last.
	syncs    samples
	syncTime time.Duration

	// requests is what Fleet.Requests was as the round began, and load its growth a second in the last.
	requests, load uint64

	// marker is the one sent in this round, or zero.
	marker mono.Time
	// usual follows the norms of the last few rounds.
	usual measures

	accusations []Accusation
	standing    Standing
}

type neighbour struct {
	id      quorum.NodeID
	heardAt mono.Time
	last    Note
	// unanswered is the stamp of its first note since this node's last, which arrived at
	// unansweredAt, or zero. The first is the one that a pause or a lost packet has held up longest.
	unanswered, unansweredAt mono.Time

	trips   samples // in the current round
	backlog backlog
	evidence
	// slowSince is when this node found that most witnesses accuse it, and zero if they do not.
	slowSince mono.Time
	// withholdFrom is when its time for handing over ends.
	withholdFrom mono.Time
}

// New returns the judge of a node that has just started. period is the lease's.
func New(self quorum.NodeID, period time.Duration, fleet Fleet) *Judge {
	return &Judge{self: self, fleet: fleet, period: period,
		byID: map[quorum.NodeID]*neighbour{}, distances: map[string]time.Duration{}}
}

// Note returns what goes with a heartbeat that is about to be sent.
func (j *Judge) Note(now mono.Time, to quorum.NodeID, state State) Note {
	note := Note{Sent: now, SyncTime: j.syncTime, Load: j.load, Marker: j.marker, State: state, Accusations: j.accusations}
	n := j.byID[to]
	if n == nil {
		return note
	}
	note.Backlog = n.backlog.lastRound
	if n.unanswered != 0 {
		note.Echo = n.unanswered
		note.Held = now.Sub(n.unansweredAt)
		n.unanswered = 0
	}
	return note
}

// Receive takes in the note that came with a heartbeat.
func (j *Judge) Receive(now mono.Time, from quorum.NodeID, note Note) {
	n := j.byID[from]
	if n == nil {
		n = &neighbour{id: from}
		j.byID[from] = n
		j.neighbours = append(j.neighbours, n)
	}
	n.heardAt = now
	n.last = note
	n.backlog.announce(now, note.Marker)
	if n.unanswered == 0 {
		n.unanswered = note.Sent
		n.unansweredAt = now
	}
	if trip := now.Sub(note.Echo) - note.Held; note.Echo != 0 && trip > 0 {
		n.trips.add(trip)
	}
}

// Synced takes in how long a sync of this node's disk took.
func (j *Judge) Synced(took time.Duration) { j.syncs.add(took) }

// Tick ends the round if it is over, and reports whether it was. Only then do verdicts change.
// syncing is how long the sync that is under way has taken so far, or zero.
func (j *Judge) Tick(now mono.Time, syncing time.Duration) bool {
	took := now.Sub(j.roundBegan)
	if took < j.round() {
		return false
	}
	j.roundBegan = now
	requests := j.fleet.Requests()
	j.load = (requests - j.requests) * 1000 / uint64(took/time.Millisecond)
	j.requests = requests
	if j.syncs.count == 0 {
		j.syncs.add(syncing)
	}
	j.syncTime = j.syncs.mean()
	j.syncs = samples{}

	j.neighbours = slices.DeleteFunc(j.neighbours, func(n *neighbour) bool {
		gone := now.Sub(n.heardAt) > forgetAfter+j.period
		if gone {
			delete(j.byID, n.id)
		}
		return gone
	})
	j.weighRound(now)
	j.accuse(now)
	j.reachVerdicts(now)
	return true
}

// round is the time over which round trips are compared. It holds about four heartbeats, or more if the lease is short.
func (j *Judge) round() time.Duration { return max(j.period/2, shortestRound) }

// present returns the neighbours that have been heard lately enough to have a say.
func (j *Judge) present(now mono.Time) (present []*neighbour) {
	for _, n := range j.neighbours {
		if now.Sub(n.heardAt) < presentRounds*j.round() {
			present = append(present, n)
		}
	}
	return present
}

const (
	shortestRound = 150 * time.Millisecond
	presentRounds = 8
	forgetAfter   = time.Minute
)

// samples sums up some durations.
type samples struct {
	count              int
	total, least, most time.Duration
}

func (s *samples) add(d time.Duration) {
	if s.count == 0 || d < s.least {
		s.least = d
	}
	s.most = max(s.most, d)
	s.total += d
	s.count++
}

func (s samples) mean() time.Duration { return s.total / time.Duration(max(s.count, 1)) }
