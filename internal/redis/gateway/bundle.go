package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// bundle is a short cut for most of a pipeline: small reads that arrived together, have one leader, and are behind nothing else
// of their slots. They go as one call, and need no lines.
//
// A bundle is sent once. A read that does not get its answer from that is put at the head of a line, which deals with all trouble, and
// so are the later reads of its slot. A command that comes for one of the slots meanwhile waits in a line, which starts when the bundle has ended.
type bundle struct {
	caller *caller
	leader int
	reads  []bundled
	call   client.Call
	parts  []client.Relayed
	room   [maxBundle]bundled // backs reads, which must not move
}

// bundled is one read of a bundle.
type bundled struct {
	read *resp.Pipelined
	// first is the bundle's first read of the slot. Only that has a turn, and a line if any of them has met trouble.
	first *bundled
	turn  turn
	line  *line
}

const maxBundle = 32

var spareBundles sync.Pool

func newBundle(c *caller, leader int) *bundle {
	b, reused := spareBundles.Get().(*bundle)
	if !reused {
		b = new(bundle)
		b.call.Done = func(*client.Call) { b.ended() }
	}
	b.caller, b.leader, b.reads = c, leader, b.room[:0]
	return b
}

func (b *bundle) free() {
	clear(b.reads)
	clear(b.call.Replies)
	clear(b.parts)
	b.caller, b.parts = nil, b.parts[:0]
	spareBundles.Put(b)
}

// bundler sorts the reads that will start together into bundles. It belongs to the caller's goroutine.
type bundler struct {
	reads int
	// cluster, began and resp3, which is the protocol of them all, are set with the first read.
	cluster *client.Client
	began   time.Time
	resp3   bool
	bundles []*bundle
	calls   []*client.Call
	// trial is the room for finding out whether a read must wait at the fence.
	trial *admission.Permit
}

// Bundle implements resp.Upstream.
func (c *caller) Bundle(read *resp.Pipelined) bool {
	s := &c.bundler
	if s.reads == 0 {
		s.cluster, s.began, s.resp3 = c.account.client.Load(), time.Now(), read.RESP3
	}
	if s.trial == nil {
		s.trial = new(admission.Permit)
	}
	if s.cluster == nil || read.RESP3 != s.resp3 {
		return false
	}
	if waits := c.enter(read.Uses, s.began, s.trial); waits != nil {
		c.gateway.leave(waits, time.Time{})
		return false
	}
	leader := s.cluster.LeaderNumber(read.Slot)
	b := s.withRoomFor(leader)

	c.mu.Lock()
	defer c.mu.Unlock()
	ahead := c.order.Last(read.Slot)
	if ahead != nil && ahead.Holder != b || c.sequence.Has(read.Slot) {
		return false
	}
	if b == nil {
		b = newBundle(c, leader)
		s.bundles = append(s.bundles, b)
	}
	b.reads = b.reads[:len(b.reads)+1]
	last := &b.reads[len(b.reads)-1]
	if last.read, last.first = read, last; ahead == nil {
		last.turn = turn{Slot: read.Slot, Holder: b}
		c.order.Join(&last.turn)
	} else {
		last.first = &b.reads[slices.IndexFunc(b.reads, func(r bundled) bool { return r.read.Slot == read.Slot })]
	}
	s.reads++
	return true
}

// withRoomFor returns the leader's bundle that is not full, or nil.
func (s *bundler) withRoomFor(leader int) *bundle {
	for _, b := range slices.Backward(s.bundles) {
		if b.leader == leader && len(b.reads) < maxBundle {
			return b
		}
	}
	return nil
}

func (s *bundler) start(now time.Time) {
	if s.reads == 0 {
		return
	}
	for _, b := range s.bundles {
		b.prepare(now)
		s.calls = append(s.calls, &b.call)
	}
	s.cluster.Start(s.calls...)
	clear(s.bundles)
	clear(s.calls)
	*s = bundler{bundles: s.bundles[:0], calls: s.calls[:0], trial: s.trial}
}

// takeTurn implements holder. A bundle takes only turns that come at once.
func (*bundle) takeTurn(time.Time) {}

// prepare makes the bundle's call.
func (b *bundle) prepare(now time.Time) {
	g, first := b.caller.gateway, b.reads[0].read
	relay := client.Relay{Slot: first.Slot, RESP3: first.RESP3, Bundle: true, Sender: b, Group: g.sources.groupOf(b.caller.source, false)}
	for i := range b.reads {
		read := b.reads[i].read
		b.parts = append(b.parts, client.Relayed{Encoded: read.Encoded, ReplyLimit: read.ReplyLimit})
	}
	relay.Commands = b.parts
	b.call.Timeout = max(g.answerBy(first.Arrived()).Sub(now), 1)
	b.call.Relay(relay)
}

// Waiting implements client.Sender. It is asked only about writes.
func (*bundle) Waiting(time.Time) bool { return true }

// Prefetch implements client.Sender.
func (b *bundle) Prefetch() { prefetch.Slice(b.room[:8]) }

// ended passes on the answers, and starts the lines.
func (b *bundle) ended() {
	c := b.caller
	var answers [maxBundle][]byte
	for i, reply := range b.call.Replies {
		if b.call.Err == nil && fateOf(reply.Status).Ends() {
			answers[i] = reply.Body
		}
	}
	var next [maxBundle]*turn
	c.mu.Lock()
	for i := range b.reads {
		read, first := b.reads[i].read, b.reads[i].first
		if answers[i] != nil && first.line == nil {
			prefetch.Value(read)
			continue
		}
		if first.line == nil {
			first.line = newLine(c, first.turn.Slot)
			c.order.Pass(&first.turn, &first.line.turn)
		}
		l := first.line
		l.waiting, l.obstacle, answers[i] = append(l.waiting, read.Separate()), b.call.Err, nil
	}
	for i := range b.reads {
		if r := &b.reads[i]; r.line != nil {
			next[i] = &r.line.turn
		} else if r.first == r {
			next[i] = c.order.Leave(&r.turn)
		}
	}
	c.mu.Unlock()
	for i := range b.reads {
		var answered time.Time
		if answers[i] != nil {
			if b.reads[i].read.Reply(answers[i]); next[i] != nil {
				answered = time.Now()
			}
		}
		if next[i] != nil {
			next[i].Holder.takeTurn(answered)
		}
	}
	b.free()
}
