// Package cut is the arithmetic by which a backup is one instant of the whole cluster.
//
// No node can tell when that instant comes, but each can be given a Window on its own clock that is sure to
// contain it. A leader that starts no write during its window has, all that time, the state that it has at
// the instant. So the nodes do not wait for each other, and one that freezes lengthens nobody's pause.
//
// A distant node's window is longer than writes may wait. They start again before it closes, which is harmless
// unless one is also committed by then. That takes a round trip too, so the distance itself covers the rest.
package cut

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// A Window is a stretch of one node's clock, from From to just before Until. The zero Window is empty.
type Window struct{ From, Until mono.Time }

// Length returns how long the window is open.
func (w Window) Length() time.Duration { return w.Until.Sub(w.From) }

// A Probe is one reading of a node's clock, taken between two of the coordinator's.
type Probe struct {
	Asked, Answered mono.Time
	Read            mono.Time
}

// RoundTrip is how uncertain the reading is.
func (p Probe) RoundTrip() time.Duration { return p.Answered.Sub(p.Asked) }

// Window returns the stretch of the node's clock that contains an instant of the coordinator's, which must come after
// the answer. It assumes what leases do: that of two clocks, neither counts under nine tenths of what the other does.
func (p Probe) Window(instant mono.Time) Window {
	least, most := instant.Sub(p.Answered), instant.Sub(p.Asked)
	return Window{From: p.Read.Add(least - least/10 - 1), Until: p.Read.Add(most + most/9 + 2)}
}
