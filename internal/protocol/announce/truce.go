package announce

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

const (
	// LongestTruce allows for a distant node. A slot then goes without one for as long as the last has lasted.
	LongestTruce = 200 * time.Millisecond
	// A user pays Price times the length of a truce, whatever its slot. While it owes for more than one of the longest,
	// its truces bind only its own requests.
	Price = 10
)

// Truce lasts until the writes numbered from first to last have started, or its time is up.
type Truce struct {
	Began mono.Time
	until mono.Time
	// first is zero once that one has started.
	first, last uint64
	user        string
	// paid is set if it binds other users too.
	paid bool
}

func (t *Truce) holds(now mono.Time) bool { return t != nil && now < t.until }

func (t *Truce) putsOff(r Request, now mono.Time) bool {
	binds := t.holds(now) && (t.paid || r.User == t.user) && (r.SatOut == nil || r.SatOut == t)
	return binds && (r.Own == 0 || t.first != 0 && r.Own > t.first)
}

// askTruce is for a slot's latest announcement.
func (b *Board) askTruce(n *notices, user string, patience time.Duration, now mono.Time) {
	t := n.truce
	if t != nil && !t.paid && t.user != user {
		t = nil // It must not keep others from their truces either.
	}
	switch {
	case t.holds(now) && t.first != 0:
		t.last = n.latest
	case patience > 0 && (t == nil || now.Sub(t.until) >= t.until.Sub(t.Began)):
		length, paidUntil := min(patience, LongestTruce), max(b.paidUntil[user], now)
		n.truce = &Truce{Began: now, until: now.Add(length), first: n.latest, last: n.latest, user: user}
		if n.truce.paid = paidUntil.Sub(now) <= Price*LongestTruce; n.truce.paid {
			b.paidUntil[user] = paidUntil.Add(Price * length)
		}
	}
}

// Land follows the start or refusal of all that was sent under an announcement.
func (b *Board) Land(token Token, now mono.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.slots[token.Slot]
	if n == nil || !n.truce.holds(now) {
		return
	}
	t, planned := n.truce, n.truce.until
	if token.Number == t.first {
		// The others were announced by now, so they should take no longer than it has.
		t.first, t.until = 0, min(t.until, now.Add(now.Sub(t.Began)))
	}
	if token.Number == t.last && t.first == 0 {
		t.until = now
	}
	if t.paid {
		b.paidUntil[t.user] = b.paidUntil[t.user].Add(-Price * planned.Sub(t.until))
	}
}
