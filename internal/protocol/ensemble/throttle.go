package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Throttle is a token bucket that may go into debt, so that one large request still passes.
type Throttle struct {
	// PerSecond is the steady rate.
	PerSecond int
	paidUntil mono.Time
}

// burst is how much unused time a Throttle saves up.
const burst = 20 * time.Millisecond

// take spends n tokens, unless the throttle is in debt.
func (t *Throttle) take(now mono.Time, n int) bool {
	if t.paidUntil > now {
		return false
	}
	t.paidUntil = max(t.paidUntil, now.Add(-burst))
	t.charge(n)
	return true
}

// charge spends n tokens whatever the debt, or refunds them if n is negative.
func (t *Throttle) charge(n int) {
	t.paidUntil = t.paidUntil.Add(time.Duration(n) * time.Second / time.Duration(t.PerSecond))
}

// book spends a token that may be yet to come, and returns when it will have. If that is more than a
// second away it spends none, and returns when to try again.
func (t *Throttle) book(now mono.Time) (at mono.Time, booked bool) {
	at = max(t.paidUntil, now)
	if at.Sub(now) > time.Second {
		return at, false
	}
	t.paidUntil = max(t.paidUntil, now.Add(-burst))
	t.charge(1)
	return at, true
}
