package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/redis/wire"
)

// A gateway reads a connection only as fast as it serves it. So when a library pipelines all its callers on one, an overload piles
// up in the socket, where no window sees it, and payments wait behind holds until their own have ended. Once that has gone on
// for a while, the gateway refuses the holds that it has no room for, and reads on.

const (
	// A connection is in arrears once it has waited for room for so long in all, and until it has had enough for longestBreak.
	longestArrears, longestBreak = time.Second, 250 * time.Millisecond
	// One wait counts for no more, since it may be for an ensemble that is down.
	longestCounted = longestArrears / 4
)

// ErrOverloaded is a gateway's reply to a command that it has turned away unsent.
var ErrOverloaded = wire.Errorf(wire.TryAgain, "the cluster or the gateway is overloaded")

// arrears is how long a connection's requests across slots have been kept waiting for room.
type arrears struct {
	waited time.Duration
	// shortAt is when it last had too little.
	shortAt time.Time
	// hasPayments is set if any of them has confirmed or released. A long pipeline of holds alone keeps nobody else waiting.
	hasPayments bool
}

// refuses is told of each request. It asks whether the connection is nearly full only if that matters.
func (a *arrears) refuses(now time.Time, pays bool, isNearlyFull func() bool) bool {
	if now.Sub(a.shortAt) > longestBreak {
		*a = arrears{}
	}
	a.hasPayments = a.hasPayments || pays
	refused := !pays && a.hasPayments && a.waited >= longestArrears && isNearlyFull()
	if refused {
		a.shortAt = now
	}
	return refused
}

func (a *arrears) waitedForRoom(from, to time.Time) {
	a.waited, a.shortAt = a.waited+min(to.Sub(from), longestCounted), to
}

// isNearlyFull leaves some room for payments.
func (r *replies) isNearlyFull() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.coordination > mostCoordination*3/4 || r.backlog-r.coordination > maxBacklog*3/4
}
