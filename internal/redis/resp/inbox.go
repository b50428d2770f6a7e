package resp

import (
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// inbox is a connection's input, and the memory that it has borrowed for that.
type inbox struct {
	input     []byte // read and not yet parsed; its capacity is the buffer
	inputLoan fair.Loan
	parser    wire.Parser
	argsLoan  fair.Loan // for the parser's list
	filled    bool      // the last read filled the buffer
	activity  activity
}

// resize replaces the buffer, if the budget allows.
func (in *inbox) resize(b *budget, size int) bool {
	if !b.cover(&in.inputLoan, size) {
		return false
	}
	in.input = append(make([]byte, 0, size), in.input...)
	return true
}

// shrink leaves little more room than the unparsed input takes.
func (in *inbox) shrink(b *budget) {
	in.resize(b, min(len(in.input)+idleInput-len(in.input)%idleInput, cap(in.input)))
}

// slim lets go of what an unusually large request left behind.
func (in *inbox) slim(b *budget) {
	in.parser.Release()
	b.cover(&in.argsLoan, 0)
	if cap(in.input) > busyInput && len(in.input) < busyInput {
		in.resize(b, busyInput)
	}
}
