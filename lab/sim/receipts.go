package sim

import (
	"iter"
	"math/bits"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// tickets has what a receipt says of each write that has been sent, so that checks and cuts see plain acknowledgements.
type tickets map[ticket]ensemble.AckMessage

type ticket struct {
	leader quorum.Boot
	number uint64
}

func (w *world) noteTicket(payload []byte) {
	if m, ok := core.PeekWrite(payload); ok {
		name := ticket{m.Epoch.Boot, m.Ticket}
		ack := ensemble.AckMessage{Ensemble: m.Ensemble, Proven: true, View: m.View, Epoch: m.Epoch, Round: m.Round, Seq: m.Seq}
		if earlier, used := w.tickets[name]; used && earlier != ack {
			w.fail("one ticket is given to the writes %+v and %+v", earlier, ack)
		}
		if w.tickets == nil {
			w.tickets = tickets{}
		}
		w.tickets[name] = ack
	}
}

// singly yields a payload for each write in a receipt, and any other payload as it is.
func singly(payload []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		receipt, ok := core.PeekReceipt(payload)
		if !ok {
			yield(payload)
		}
		for left := receipt.Tickets; left != 0; left &= left - 1 {
			if receipt.Tickets = left & -left; !yield(receipt.Append(nil)) {
				return
			}
		}
	}
}

// peek returns the ensemble's message that a payload starts with, or nil. It is valid until the next call.
func (w *world) peek(payload []byte) *ensemble.Message {
	if receipt, ok := core.PeekReceipt(payload); ok {
		number := receipt.Book*64 + uint64(bits.TrailingZeros64(receipt.Tickets)) // A book has a ticket for each bit.
		ack, sent := w.tickets[ticket{receipt.Leader, number}]
		w.require(sent, "a receipt names a write that was never sent")
		ack.Boot, ack.Count = receipt.Generation.Boot, receipt.Generation.Count
		w.message = ack.Message()
		return &w.message
	}
	if core.Peek(payload, &w.message) {
		return &w.message
	}
	return nil
}
