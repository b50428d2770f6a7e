package budget

import (
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Meter charges one goroutine's work to the processors, a little ahead of doing it.
type Meter struct {
	Budget *Budget
	// Credit has been paid for and not used. It is negative after work that took longer than expected.
	Credit time.Duration
	// paid is all that has ever been added to credit.
	paid time.Duration
	// free is the part of that which came from no queue, and so is never given back.
	free time.Duration
	// since is when the work last went on, or zero while it is suspended.
	since time.Duration
}

// longestStretch is the most that is charged at once. A longer time is the fault of a busy machine.
const longestStretch = 20 * time.Millisecond

// NewScriptMeter leaves a request's first slice to the rota, which charges for it afterwards as for any other
// request. So a short script touches no queue.
func NewScriptMeter(b *Budget) Meter {
	return Meter{Budget: b, Credit: script.Slice, paid: script.Slice, free: script.Slice}
}

// Used returns the cost of the work so far, if it is suspended.
func (m *Meter) Used() time.Duration { return m.paid - m.Credit }

func (m *Meter) Resume() { m.since = m.Budget.Ledger.Now() }

func (m *Meter) Suspend() {
	if m.since != 0 {
		m.Credit -= min(m.Budget.Ledger.Now()-m.since, longestStretch)
		m.since = 0
	}
}

// Prepay suspends the work, and raises the credit to the given time by means of pay.
func (m *Meter) Prepay(ahead time.Duration, pay func(*fair.Queue, time.Duration) *wire.Error) *wire.Error {
	m.Suspend()
	if m.Credit >= ahead {
		return nil
	}
	if m.Credit < 0 {
		// The time is gone already, and more work must not be let in as if it were not.
		m.Budget.Processors.Adjust(m.Budget.Account, -m.Credit)
		m.paid, m.Credit = m.paid-m.Credit, 0
	}
	err := pay(m.Budget.Processors, ahead-m.Credit)
	if err == nil {
		m.paid += ahead - m.Credit
		m.Credit = ahead
	}
	return err
}

// NextSlice returns when the work may go on for another script.Slice.
func (m *Meter) NextSlice(pay func(*fair.Queue, time.Duration) *wire.Error) *wire.Error {
	err := m.Prepay(script.Slice, pay)
	m.Resume()
	return err
}

// Settle ends the work, and makes the charge what it really took.
func (m *Meter) Settle() {
	m.Suspend()
	if m.paid > m.free {
		surplus := min(m.Credit, m.paid-m.free)
		m.Budget.Processors.Adjust(m.Budget.Account, -surplus)
		m.paid, m.Credit = m.paid-surplus, m.Credit-surplus
	}
}
