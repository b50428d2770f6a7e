package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// A node that is back is due a seal in every ensemble, and a repair in each that has been written to. All at once, they would hold up
// its leaders' clients, and those that it has no time for would be sealed again and again. So each ensemble is given a time of its own.
const (
	// A repair reads every key of a page that differs. timePerKey is about ten times what that takes.
	timePerKey = time.Microsecond
	// A larger repair has many steps, which the receiver paces.
	mostPacedKeys = 8 << 10
)

// sealableAt returns when a follower that has returned may be sealed.
func (f *follower) sealableAt(p *Peer) mono.Time {
	if env := p.env; f.turnAt == 0 {
		r, cost := env.repairee(f.id), time.Second/time.Duration(env.Chores.PerSecond)
		if f.acked.seq < p.Mark.Seq {
			cost = max(cost, time.Duration(min(p.Keys.Len(), mostPacedKeys))*timePerKey)
		}
		f.turnAt = max(r.bookedUntil, env.Now)
		r.bookedUntil = f.turnAt.Add(cost)
	}
	return f.turnAt
}
