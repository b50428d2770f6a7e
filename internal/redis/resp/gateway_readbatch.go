package resp

import (
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a gateway's short path for the reads of a pipeline. A Forwarded is a kilobyte, which is cold by the time its
// reply comes. So small reads that follow each other share one place among the replies, and get a Forwarded only if they meet trouble.

// Pipelined is a small read on its way through a gateway. It must be ended by one call of Reply or Separate,
// on any goroutine, and not be used afterwards. Its exported fields are as in Forwarded.
type Pipelined struct {
	Encoded          []byte
	Slot, ReplyLimit int
	RESP3            bool
	// Uses lasts only until Bundle returns.
	Uses admission.Footprint

	audience audience
	spec     *command.Spec
	batch    *readBatch
	// The rest is under the batch's lock. reserved is the part of cost that is for a reply beyond usualBytes.
	cost, reserved int32
	// Its reply is batch.replies[from:to], and to is zero until that has come.
	from, to int32
}

const (
	batchReads = 32
	// longestPipelined is the longest Encoded of a Pipelined.
	longestPipelined = 1 << 10
	// These are about what a batch and each of its reads hold, apart from their arguments.
	readBatchBytes, pipelinedBytes = 4 << 10, 256
)

// readBatch is reads that are next to each other in a pipeline. It belongs to the connection's goroutine until they are forwarded.
type readBatch struct {
	received, arrived time.Time
	reads             []Pipelined
	encoded           []byte

	mu sync.Mutex
	// place stands for reads[released:] among the connection's replies. It is nil if there are none, or they have been separated.
	place    *submitted
	released int
	// unended counts the reads that the Upstream may still use.
	unended int
	replies []byte
	// separated is nil, or has a command for each of reads[released:].
	separated []*Forwarded
	// held is set from when a reply is next in order, but waits for later ones, until timer has rung for it.
	held  bool
	timer *time.Timer

	room [batchReads]Pipelined // backs reads, which must not move
}

var spareReadBatches = sync.Pool{New: func() any { return new(readBatch) }}

// batchRead offers the call in hand to the Upstream as a Pipelined, and reports whether it was taken.
func (g *forwarder) batchRead(j job) (taken, room bool) {
	c := g.conn
	call, isCall := j.body.(*command.Call)
	smallRead := isCall && !j.writes && j.cost <= smallReply && !call.HasScript() && !g.lengths.areLong()
	if !smallRead || !g.pipelines || c.multi != nil || g.unsentSlots.has(j.slot) {
		return false, false
	}
	b := g.filling
	if b == nil || len(b.reads) == batchReads || c.out.Len() > 0 {
		b = spareReadBatches.Get().(*readBatch)
		b.received, b.arrived = g.received, g.arrival()
	}
	encoded := wire.AppendCommand(b.encoded, call.Args)
	read := &b.room[len(b.reads)]
	read.Encoded = encoded[len(b.encoded):]
	read.Slot, read.ReplyLimit, read.RESP3 = j.slot, smallReply+j.cost, c.resp3
	read.audience, read.spec, read.batch = c.audienceFor(call), call.Spec, b
	read.cost, read.reserved, read.to = int32(j.cost+pipelinedBytes), 0, 0
	if len(read.Encoded) <= longestPipelined {
		read.Uses = g.readUses[:0]
		call.AddTo(&read.Uses)
		taken, read.Uses = g.upstream.Bundle(read), nil
	}
	if !taken {
		if len(b.reads) == 0 {
			b.free()
		}
		return false, false
	}
	if len(b.reads) == 0 {
		b.place = spareSubmitted.Get().(*submitted)
		b.place.fill(c, job{slot: j.slot, cost: readBatchBytes})
		c.keepPlace(b.place)
	}
	b.reads, b.encoded = b.room[:len(b.reads)+1], encoded
	b.unended++
	g.filling, c.queued = b, true
	return true, c.replies.extend(b.place, read)
}

func (b *readBatch) free() {
	const keptBytes = 8 << 10
	if cap(b.encoded)+cap(b.replies) <= keptBytes {
		b.reads, b.encoded, b.replies = nil, b.encoded[:0], b.replies[:0]
		b.released, b.separated, b.held = 0, nil, false
		spareReadBatches.Put(b)
	}
}

// Arrived is as in Forwarded.
func (p *Pipelined) Arrived() time.Time { return p.batch.arrived }

// Reply passes on a node's reply, which it copies.
func (p *Pipelined) Reply(reply []byte) {
	b := p.batch
	b.mu.Lock()
	defer b.endRead()
	if b.separated != nil || reply[0] == '-' {
		b.commandFor(p).Reply(reply)
		return
	}
	if more := int32(len(reply)-usualBytes) - p.reserved; more > 0 {
		p.cost, p.reserved = p.cost+more, p.reserved+more
		b.place.conn.replies.charge(b.place, int(more))
	}
	p.from = int32(len(b.replies))
	b.replies = append(b.replies, reply...)
	p.to = int32(len(b.replies))
	switch {
	case b.unended == 1:
		b.release()
	case p != &b.reads[b.released]:
	case b.timer == nil:
		b.held, b.timer = true, time.AfterFunc(longestHold, b.stopHolding)
	default:
		b.held = true
		b.timer.Reset(longestHold)
	}
}

// Separate turns the read into a command that may wait, fail or be sent again.
func (p *Pipelined) Separate() *Forwarded {
	b := p.batch
	b.mu.Lock()
	defer b.endRead()
	return b.commandFor(p)
}

// endRead unlocks the batch, and reuses it after its last read, unless the timer is ringing.
func (b *readBatch) endRead() {
	b.unended--
	unused := b.unended == 0 && (!b.held || b.timer.Stop())
	b.mu.Unlock()
	if unused {
		b.free()
	}
}

func (b *readBatch) stopHolding() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held = false; b.place != nil {
		b.release()
	}
}

// release has the replies sent that are next in order.
func (b *readBatch) release() {
	s, cost, unused := b.place, 0, 0
	first := b.released
	for ; b.released < len(b.reads) && b.reads[b.released].to > 0; b.released++ {
		read := &b.reads[b.released]
		s.reply.Copy(b.replies[read.from:read.to])
		cost += int(read.cost)
		unused += int(read.reserved - max(read.to-read.from-usualBytes, 0))
	}
	s.others = b.released - first - 1
	if b.place = nil; b.released < len(b.reads) {
		b.place = spareSubmitted.Get().(*submitted)
		s.divide(cost, b.place, &b.reads[b.released])
	}
	if unused > 0 {
		s.conn.replies.charge(s, -unused)
	}
	s.Finish(kv.Done, 0)
}

// commandFor returns the command that a read has become. The first call separates all that have not been released.
func (b *readBatch) commandFor(p *Pipelined) *Forwarded {
	rest := b.reads[b.released:]
	if b.separated == nil {
		last, cost := b.place, 0
		for i := range rest {
			read, f := &rest[i], newForwarded()
			f.Slot, f.RESP3, f.ReplyLimit = read.Slot, read.RESP3, read.ReplyLimit
			f.Encoded = append(f.Encoded, read.Encoded...)
			f.Received, f.Arrived = b.received, b.arrived
			f.reserved = int(read.reserved)
			last.divide(cost, &f.request, read)
			last, cost = &f.request, int(read.cost)
			b.separated = append(b.separated, f)
		}
		for i, read := range rest {
			if read.to > 0 {
				b.separated[i].Reply(b.replies[read.from:read.to])
			}
		}
		b.place.Finish(kv.Done, 0)
		b.place = nil
	}
	i := 0
	for &rest[i] != p {
		i++
	}
	return b.separated[i]
}

// divide puts next behind s among the replies, to stand for a read and all that follows it. s has not finished,
// and keeps only reads of the given cost.
func (s *submitted) divide(cost int, next *submitted, read *Pipelined) {
	next.Slot, next.spec, next.audience = read.Slot, read.spec, read.audience
	s.handOn(cost, next, 0)
}

// handOn puts next behind s among the replies, with all that follows s, and all of its cost but the given. next holds extra bytes besides.
func (s *submitted) handOn(cost int, next *submitted, extra int) {
	c := s.conn
	next.conn, next.arrived = c, s.arrived
	c.outstanding.near(next.Slot).Add(1)

	r := &c.replies
	r.mu.Lock()
	defer r.mu.Unlock()
	s.cost, next.cost = submittedBytes+cost, s.cost-submittedBytes-cost
	s.following, next.following = next.following, s.following
	s.next, next.next = next, s.next
	if r.last == s {
		r.last = next
	}
	r.addCost(next, submittedBytes+extra)
}

// extend adds a read to what s stands for, and reports whether there is room for more.
func (r *replies) extend(s *submitted, read *Pipelined) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	read.reserved = int32(r.reserveForRead())
	read.cost += read.reserved
	s.cost += int(read.cost)
	r.backlog += int(read.cost)
	return r.hasRoom()
}

// charge changes the cost of s, which has not finished.
func (r *replies) charge(s *submitted, more int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addCost(s, more)
}
