package quota

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// rate is one node's part of a user's writes a second. It is a bucket of tokens, which fills at what the other nodes leave of the
// limit. If they want too much between them, each gets a part in proportion to what it wants.
type rate struct {
	written, turnedAway atomic.Uint64

	// Only a step of the whole node changes these. The rates are averages over about smoothOver.
	limit, fillRate, depth float64
	// From staleAt on, the bucket fills at evenRate at least. Otherwise a node could be left with nothing while the root is down.
	evenRate float64
	staleAt  mono.Time
	// wanted and taken are this node's rates, as of when the counts were lastWritten and lastTurnedAway.
	wanted, taken               float64
	lastWritten, lastTurnedAway uint64
	// wantedElsewhere is the sum of the other nodes', and inAll what all have taken.
	wantedElsewhere, inAll float64

	mu sync.Mutex
	// tokens is between -depth and depth, as of filledAt.
	tokens   float64
	filledAt mono.Time
	// owed is the writes that were borrowed. Credit is how high it may rise. It falls at the whole limit, and not at this
	// node's part, since one node may decide the payments of all the holds that the others admit.
	owed, credit float64
}

const (
	smoothOver, believedFor = time.Second, 5 * time.Second
	// A node saves up savedFor of its part, or its share of one second of the limit if that is more.
	savedFor = 250 * time.Millisecond
	// A node wants at most mostWanted times the limit. Otherwise the others would go short for long after a flood of it had ended.
	mostWanted = 2
)

func (r *rate) setLimit(limit int64) {
	r.limit = float64(limit)
	r.divide(0, 0)
	r.tokens = r.depth
}

// measure brings the node's own rates up to date.
func (r *rate) measure(passed time.Duration) {
	written, turnedAway := r.written.Load(), r.turnedAway.Load()
	seconds := max(passed, time.Millisecond).Seconds()
	taken, refused := float64(written-r.lastWritten)/seconds, float64(turnedAway-r.lastTurnedAway)/seconds
	weight := min(seconds/smoothOver.Seconds(), 1)
	r.taken += (taken - r.taken) * weight
	r.wanted += (max(taken, min(taken+refused, mostWanted*r.limit)) - r.wanted) * weight
	r.lastWritten, r.lastTurnedAway = written, turnedAway
}

// divide works out this node's part, among so many that lead, or zero if that is not known.
func (r *rate) divide(nodes int, now mono.Time) {
	r.evenRate, r.staleAt = r.limit/float64(max(nodes, 1)), now.Add(believedFor)
	r.fillRate = r.limit - r.wantedElsewhere
	if r.wanted+r.wantedElsewhere > r.limit {
		r.fillRate = r.limit * r.wanted / (r.wanted + r.wantedElsewhere)
	}
	if r.depth = max(r.fillRate*savedFor.Seconds(), 1); nodes > 0 {
		r.depth = max(r.depth, r.evenRate)
	}
}

func (r *rate) allows(now mono.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now = max(now, r.filledAt) // Each lane has read the clock for itself.
	fillRate := r.fillRate
	if now >= r.staleAt {
		fillRate = max(fillRate, r.evenRate)
	}
	passed := now.Sub(r.filledAt).Seconds()
	r.tokens, r.owed, r.filledAt = min(r.tokens+fillRate*passed, r.depth), max(r.owed-r.limit*passed, 0), now
	return r.tokens >= 1
}

// borrow follows a refusal by allows. The credit counts only if nothing is owed, so what borrowed writes make cannot raise it.
func (r *rate) borrow(credit func() float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed == 0 {
		r.credit = max(credit(), r.limit)
	}
	if r.owed+1 > r.credit {
		return false
	}
	r.owed++
	return true
}

func (r *rate) spend() {
	if r.written.Add(1); r.limit > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.tokens = max(r.tokens-1, -r.depth)
	}
}
