package resp

import (
	"maps"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// spanCopies is how often a request's arguments are held while it is coordinated, and spanBytes about what each of its steps takes.
const spanCopies, spanBytes = 3, 1 << 10

// span forwards the call in hand, whose keys are in several slots.
func (g *forwarder) span() *wire.Error {
	c := g.conn
	if c.call.Spec.Writes && c.guard.declared {
		return errBareWrite
	}
	var call command.Call
	call.CopyFrom(&c.call, nil)
	request, _, err := basket.ParseAny(call.Args)
	if err != nil {
		return command.ErrArity(call.Spec.Name) // Slot has checked all else.
	}
	g.spans.before(c, request)
	g.submitUnsent()
	cost := call.Cost() + (spanCopies-1)*call.Bytes() + spanBytes*min(len(request.Clauses), basket.MaxSlots)
	f := g.encode(job{slot: slot.Of(request.Key), writes: call.Spec.Writes, cost: cost})
	f.spans = &g.spans
	room := c.keepPlace(&f.request)
	g.upstream.Span(f, call)
	c.budget.member.Charge(perReplyPacket * spanCopies)
	if !room {
		c.breakBatch()
	}
	return nil
}

// spans keeps a connection's requests across slots in order with its other commands, since the Upstream orders only those
// of one slot. A command waits for the last that it may depend on, and for no later one: a library may send a whole
// program's commands through one connection.
type spans struct {
	underWay atomic.Int32
	// uses is by the hashes of keys, and by slots. It is nil unless a request across slots has lately been under way.
	uses map[uint64]lastUses
	// unlisted is the last place among the replies whose command is not in uses.
	unlisted uint64
}

// lastUses has the places of the last request across slots, the last of those that wrote, and the last other command.
// Guards and takes do not count as writes, so a pipeline of baskets is not held to one at a time by its pool.
type lastUses struct{ span, write, other uint64 }

// forgetOld keeps uses small.
func (s *spans) forgetOld(c *conn) {
	if len(s.uses) > 2*command.MaxKeys {
		sent := c.replies.passed()
		maps.DeleteFunc(s.uses, func(_ uint64, u lastUses) bool { return max(u.span, u.other) <= sent })
		if len(s.uses) > command.MaxKeys {
			s.uses = nil
		}
	}
	if s.uses == nil || s.underWay.Load() == 0 {
		s.uses, s.unlisted = map[uint64]lastUses{}, c.replies.places
	}
}

// before comes before a request across slots takes the next place.
func (s *spans) before(c *conn, r *basket.Request) {
	s.forgetOld(c)
	after, own := s.unlisted, c.replies.places+1
	note := func(name uint64, writes bool) {
		u := s.uses[name]
		u.span = own
		if writes {
			u.write = own
		}
		s.uses[name] = u
	}
	for key, writes := range r.Uses {
		u := s.uses[xxh3.Hash(key)]
		if after = max(after, u.write, u.other, s.uses[uint64(slot.Of(key))].other); writes {
			after = max(after, u.span)
		}
	}
	for key, writes := range r.Uses {
		note(xxh3.Hash(key), writes)
		note(uint64(slot.Of(key)), false)
	}
	awaitPlace(c, after)
	s.underWay.Add(1)
}

// beforeOther comes before any other command takes the next place, or joins the last.
func (s *spans) beforeOther(c *conn, j job) {
	if s.uses == nil || s.underWay.Load() == 0 {
		s.uses = nil
		return
	}
	s.forgetOld(c)
	after := s.unlisted
	note := func(name uint64) {
		u := s.uses[name]
		after, u.other = max(after, u.span), c.replies.places+1
		s.uses[name] = u
	}
	// Any other may depend on keys that it does not name, as a pool does on its claims.
	if call, isCall := j.body.(*command.Call); isCall && call.Spec.Listing() != 0 {
		for key := range call.Keys() {
			note(xxh3.Hash(key))
		}
	} else {
		note(uint64(j.slot))
	}
	awaitPlace(c, after)
}

// awaitPlace is conn.settle, but only up to a place.
func awaitPlace(c *conn, place uint64) {
	if c.replies.passed() < place {
		betweenBatches(c, func() { c.replies.await(place) })
	}
}
