package lag

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// Heartbeats have a connection of their own, and a fair queue lets them pass however long the data
// waits. So in each round a busy node sends its neighbours a *marker* behind its data, and its notes
// say that it has. How much later the marker arrives than the note is the data's backlog.

// backlog follows one neighbour's markers.
type backlog struct {
	// arrived is the last marker received.
	arrived mono.Time
	// awaited is a marker that a note announced at announcedAt and that has yet to arrive, or zero.
	awaited, announcedAt mono.Time
	// longest is the longest wait for a marker in the current round, and lastRound that in the one before.
	longest, lastRound time.Duration
}

// Marker returns the marker for the round that has just begun, and to whom it goes. A node is busy
// if it sent any data in the last round; an idle one sends no markers.
func (j *Judge) Marker(now mono.Time, busy bool) (marker mono.Time, to quorum.List) {
	j.marker = 0
	if !busy {
		return 0, nil
	}
	j.marker = now
	for _, n := range j.present(now) {
		to = append(to, n.id)
	}
	return j.marker, to
}

// ReceiveMarker takes in a marker that has come with a neighbour's data.
func (j *Judge) ReceiveMarker(now mono.Time, from quorum.NodeID, marker mono.Time) {
	n := j.byID[from]
	if n == nil {
		return
	}
	b := &n.backlog
	b.arrived = marker
	if b.awaited != 0 && marker >= b.awaited {
		b.longest = max(b.longest, now.Sub(b.announcedAt))
		b.awaited = 0
	}
}

func (b *backlog) announce(now, marker mono.Time) {
	switch {
	case marker == 0 || marker < b.awaited:
		// The sender has gone idle or has restarted, so no later marker would make up for a lost one.
		b.awaited = 0
	case b.awaited == 0 && marker > b.arrived:
		b.awaited = marker
		b.announcedAt = now
	}
}

func (b *backlog) endRound(now mono.Time) {
	b.lastRound = b.longest
	if b.awaited != 0 {
		b.lastRound = max(b.lastRound, now.Sub(b.announcedAt))
	}
	b.longest = 0
}
