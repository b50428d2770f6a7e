package core

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

const (
	// tickGap is the least time between two rounds of the peers' ticks, so that a busy node
	// does them in bulk.
	tickGap = 5 * time.Millisecond
	// A round that has taken longestRound is broken off for roundPause. Otherwise thousands of
	// elections would hold up the clients of every other ensemble.
	longestRound, roundPause = 5 * time.Millisecond, time.Millisecond
	// ticksPerReading is how many peers tick between two looks at the clock.
	ticksPerReading = 16
)

// schedule says when a lane's peers tick.
type schedule struct {
	// peers has all the lane's, and dues says when each wants a tick. They lie apart, so that a round fetches from memory only the peers that it ticks.
	peers []*hosted
	dues  []mono.Time
	// active is the seats whose dues are not mono.Never. An idle ensemble costs nothing.
	active []uint32
	due    mono.Time
	// interrupted is set if the lane has left the rest of a round to the Core.
	interrupted bool
}

// Due returns when the lane's Tick must next be called. Any call of it or of the Core may bring that forward.
func (l *Lane) Due() mono.Time { return min(l.due, l.tally.heldUntil) }

// seat adds a new peer.
func (s *schedule) seat(h *hosted) {
	h.seat = uint32(len(s.peers))
	s.peers, s.dues = append(s.peers, h), append(s.dues, mono.Never)
}

// wake makes sure that a peer ticks in the first round at or after the given time.
func (s *schedule) wake(h *hosted, at mono.Time) {
	if s.dues[h.seat] == mono.Never {
		s.active = append(s.active, h.seat)
	}
	s.dues[h.seat] = min(s.dues[h.seat], at)
}

// tickSoon calls for a round at once, with the peer in it.
func (l *Lane) tickSoon(h *hosted) {
	l.wake(h, l.env.Now)
	l.due = l.env.Now
}

// Tick ticks the peers that are due. If one of them needs more than its lane, the Core is prompted to go on.
func (l *Lane) Tick() {
	l.begin()
	if l.env.Now >= l.tally.heldUntil {
		l.tally.passAll()
	}
	l.tickPeers()
	l.end()
}

// tickPeers makes a round of ticks if one is due, or as much of one as fits in longestRound.
func (l *Lane) tickPeers() {
	now, due := l.env.Now, mono.Never
	if now < l.due && (l.alone() || !l.interrupted) {
		return
	}
	l.interrupted = false
	stillActive := l.active[:0]
	ticked := 0
	for i, seat := range l.active {
		if l.dues[seat] <= now {
			if ticked%lookahead == 0 {
				l.prefetchForTicks(l.active[i:], now)
			}
			ticked++
			if late := ticked%ticksPerReading == 0 && l.env.Clock().Sub(now) >= longestRound; late || !l.tickPeer(l.peers[seat]) {
				// The rest go first next time, which is as soon as the node's other work has had its turn.
				l.active, l.due = slices.Concat(l.active[i:], stillActive), l.env.Clock().Add(roundPause)
				return
			}
		}
		if l.dues[seat] != mono.Never {
			stillActive = append(stillActive, seat)
			due = min(due, l.dues[seat])
		}
	}
	l.active, l.due = stillActive, max(due, now.Add(tickGap))
}

// tickPeer ticks a peer, unless that is for a step of the whole node.
func (l *Lane) tickPeer(h *hosted) (ticked bool) {
	h.mu.Lock()
	if l.interrupted = l.alone() && h.NeedsCommonsForTick(); !l.interrupted {
		// If this round is broken off, its rest must not come to the peer again.
		l.dues[h.seat] = max(h.Tick(), l.env.Now.Add(tickGap))
		l.step.account(h)
	}
	h.mu.Unlock()
	return !l.interrupted
}
