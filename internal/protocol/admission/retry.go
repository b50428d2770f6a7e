package admission

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Fate is what became of one copy of a command.
type Fate uint8

const (
	// Answered means that it has a reply of its own, or the saved reply of an earlier copy.
	Answered Fate = iota
	// Barred means that it had no effect, and is not to be sent again.
	Barred
	// TurnedDown means that it had no effect, and that another copy may succeed.
	TurnedDown
	// Unknown means that it has applied or never will.
	Unknown
)

// Ends reports whether a read with this fate is over.
func (f Fate) Ends() bool { return f == Answered || f == Barred }

// RetryState follows a write through its copies. Once one of them may have applied, the caller gets the saved reply or
// learns that the outcome is unknown, and no copy starts unless it is sure to find that reply.
type RetryState struct {
	// Keep is for how long the reply is saved. It is zero unless the write names itself.
	Keep time.Duration
	// sent is a time before which no copy has applied.
	sent   mono.Time
	raised bool
}

// Sending comes before a copy is sent.
func (d *RetryState) Sending(now mono.Time) {
	if !d.raised {
		d.sent = now
	}
}

// Raise notes that a copy's fate is Unknown.
func (d *RetryState) Raise() { d.raised = true }

// Left returns how much of the caller's time a copy may have to start in. The other half of Keep is for the clocks' rates.
func (d *RetryState) Left(now mono.Time, left time.Duration) time.Duration {
	if d.raised {
		return min(left, d.Keep/2-now.Sub(d.sent))
	}
	return left
}

// Conclude returns what the caller may be told, given the fate of the last copy.
func (d *RetryState) Conclude(last Fate) Fate {
	if d.raised && last != Answered {
		return Unknown
	}
	return last
}
