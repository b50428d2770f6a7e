package resp

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// spanCopies is how often a request's arguments are held while it is coordinated, and spanBytes about what each of its steps takes.
const spanCopies, spanBytes = 3, 1 << 10

// usualSlots bounds for how many a request counts at the brake. Each takes two writes.
const usualSlots = 3

// span forwards the call in hand, whose keys are in several slots.
func (g *forwarder) span() *wire.Error {
	c := g.conn
	var call command.Call
	call.CopyFrom(&c.call, nil)
	request, several, err := basket.ParseAny(call.Args)
	if err != nil {
		return command.ErrArity(call.Spec.Name) // Slot has checked all else.
	}
	g.submitUnsent()
	f := g.encode(job{slot: slot.Of(request.Key), writes: call.Spec.Writes})
	f.Uses = slices.Grow(f.Uses, len(request.Clauses)+2)
	f.Uses.AddBasket(request)
	steps := len(request.Clauses)
	if f.Writes {
		steps = min(steps, basket.MaxSlots)
	}
	coordination := call.Cost() + (spanCopies-1)*call.Bytes() + spanBytes*steps
	f.ReplyLimit += coordination
	f.coordination = coordination + f.Uses.Bytes()
	f.request.cost += f.coordination
	room := c.keepPlace(&f.request)
	if f.Writes {
		f.request.underWay = c.budget.Brake.BeginSpan(c.budget.Member, 1+2*min(len(request.Clauses), usualSlots))
	}
	g.upstream.Span(f, request, several)
	c.budget.Member.Charge(perReplyPacket * spanCopies)
	if !room {
		c.breakBatch()
	}
	return nil
}
