package kv

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A script that has been spoiled runs again behind a gate, which holds other writes back. Keys that end would spoil it
// all the same, so its ensemble's horizon stands still meanwhile, and it takes effect by the clocks of its start. Nobody
// can tell: a key has ended only once a horizon says so, and whoever meets one that is due waits.

// A Standstill is a leader's note of the latest such run.
type Standstill struct {
	// opened is closed when the gate opens.
	opened <-chan struct{}
	until  elapsed.Time
}

// longestStandstill is about ten times as long as a script may run.
const longestStandstill elapsed.Time = 250_000

// Holds reports whether the horizon must stay where it is. The Standstill may be nil.
func (s *Standstill) Holds(now table.Times) bool {
	if s == nil || now.Elapsed >= s.until {
		return false
	}
	select {
	case <-s.opened:
		return false
	default:
		return true
	}
}

// lendClocks sets a transaction's back to those of a gated draft, unless a key may have ended since that began.
func (d *Draft) lendClocks(tx *Txn) {
	b := &tx.basis
	if d.gate != nil && b.Epoch == d.basis.Epoch && b.Horizon == d.basis.Horizon && !tx.advances && b.Now.Elapsed < d.basis.Now.Elapsed+longestStandstill {
		b.Now, b.Standstill = d.basis.Now, nil
	}
}
