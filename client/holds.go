package client

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// heldHolds has new holds keep the gaps that overloaded nodes ask for (fair.Valve). A hold is any write across slots that does not pay or release.
// It waits here with nothing marked, so its refusal is certain and costs the cluster nothing. Whatever needs none of those nodes passes it.
type heldHolds struct {
	// until is the instant at which the last gap of any node lapses.
	until atomic.Int64

	mu      sync.Mutex
	waiting []*conductor
	alarm   *time.Timer // nil unless it is set
}

// holdState is a conductor's part in that.
type holdState struct {
	// slots is nil until it first meets a gap. Charged is set once it has counted against one.
	slots   []int
	charged bool
	// partsEach is what each of those counts for.
	partsEach int
	// prepared is set once it has marked keys, and decided once it has sent a decision, unless it has begun again since.
	prepared, decided bool
}

// intake is what a client knows of the holds that one node takes.
type intake struct {
	// gap is the time.Duration that the node's last reply has asked for between parts, until an instant.
	gap, until atomic.Int64

	// The rest belongs to the heldHolds. The next part may begin once none is owed.
	owed float64
	asOf instant
	// line counts the parts that wait for it.
	line int
	// floodedUntil follows a refusal. The line is kept short until then, since a long one gains nothing.
	floodedUntil instant
}

const (
	// shortWait is about how long the line is at a flooded node, and how much of a gap that is not used may be had later.
	shortWait, floodedFor = 50 * time.Millisecond, time.Second
	// That is at least savedParts, so that a light client need never wait.
	savedParts = 3
	// A node with a line is asked for news once it has been silent for askAfter.
	askAfter = 200 * time.Millisecond
)

// heed takes in the gap of a node's reply.
func (h *heldHolds) heed(in *intake, gap time.Duration, now instant) {
	if gap != 0 {
		until := int64(now + time.Second + gap)
		in.until.Store(until)
		h.until.Store(max(h.until.Load(), until))
	}
	if in.gap.Load() != int64(gap) {
		in.gap.Store(int64(gap))
	}
}

// gapAt returns zero unless the node is overloaded.
func (in *intake) gapAt(now instant) time.Duration {
	if now >= instant(in.until.Load()) {
		return 0
	}
	return time.Duration(in.gap.Load())
}

// isShut reports whether another part must wait.
func (in *intake) isShut(now instant) bool {
	gap := in.gapAt(now)
	if gap == 0 {
		in.owed, in.asOf = 0, now
		return false
	}
	if now > in.asOf {
		in.owed, in.asOf = max(in.owed-float64(now-in.asOf)/float64(gap), -max(float64(shortWait)/float64(gap), savedParts)), now
	}
	return in.owed > 0 || in.line > 0
}

// slotsOf returns each slot of a request once, its home first.
func slotsOf(r *basket.Request) []int {
	slots := append(make([]int, 0, 8), slot.Of(r.Key))
	for i := 0; i < len(r.Clauses) && len(slots) <= basket.MaxSlots; i++ {
		if s := slot.Of(r.Clauses[i].Key); !slices.Contains(slots, s) {
			slots = append(slots, s)
		}
	}
	return slots
}

// intakes yields that of each slot's leader.
func (c *Client) intakes(slots []int) iter.Seq[*intake] {
	return func(yield func(*intake) bool) {
		for table := *c.routes.Load(); len(slots) > 0 && yield(&table.of(slots[0]).node.intake); {
			slots = slots[1:]
		}
	}
}

// concerns reports whether a request is a hold that needs an overloaded node.
func (h *heldHolds) concerns(d *conductor, now instant) bool {
	r := d.call.named.request
	if now >= instant(h.until.Load()) || d.call.keepsPlace || r.Clauses[0].Verb >= basket.Read {
		return false
	}
	if d.slots == nil {
		bytes := 0
		for i := range r.Clauses {
			bytes += len(r.Clauses[i].Key) + len(r.Clauses[i].Value)
		}
		d.slots = slotsOf(r)
		d.partsEach = mux.Parts(bytes / len(d.slots))
	}
	for in := range d.client.intakes(d.slots) {
		if in.gapAt(now) != 0 {
			return true
		}
	}
	return false
}

// enter reports whether a request may go on now. If not, an alarm has it do that later, or refuses it.
func (h *heldHolds) enter(d *conductor, now instant) (passes bool, err error) {
	c := d.client
	if !h.concerns(d, now) {
		return true, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for in := range c.intakes(d.slots) {
		if now < in.floodedUntil && time.Duration(in.line)*in.gapAt(now) > shortWait {
			in.floodedUntil = now + floodedFor
			return false, errBusy
		}
	}
	switch {
	case c.closed():
		return false, errClosed
	case d.charge(now):
		return true, nil
	case len(h.waiting) >= min(c.options.MaxPending, mostWaitingSpans):
		return false, errBusy
	}
	if h.lineUp(d, now); h.alarm == nil {
		h.alarm = time.AfterFunc(tick, func() { h.review(c) })
	}
	return false, nil
}

// charge counts a hold against the gaps of all its nodes, unless it must wait for one. It needs the lock of the heldHolds.
func (d *conductor) charge(now instant) bool {
	for in := range d.client.intakes(d.slots) {
		if in.isShut(now) {
			return false
		}
	}
	for in := range d.client.intakes(d.slots) {
		in.owed += float64(d.partsEach)
	}
	d.charged = true
	return true
}

func (h *heldHolds) lineUp(d *conductor, now instant) {
	h.waiting = append(h.waiting, d)
	for in := range d.client.intakes(d.slots) {
		if in.isShut(now) {
			in.line += d.partsEach
		}
	}
}

// review goes through the holds that wait, the oldest first.
func (h *heldHolds) review(c *Client) {
	var passed, refused []*conductor
	h.mu.Lock()
	b, nodes := batch{client: c, now: c.now()}, c.allNodes()
	waiting := slices.DeleteFunc(h.waiting, func(d *conductor) bool {
		over := d.call.isCancelled() || d.hasWaitedInVain(b.now)
		if over {
			refused = append(refused, d)
		}
		return over
	})
	for _, n := range nodes {
		n.intake.line = 0
	}
	h.waiting = waiting[:0]
	for _, d := range waiting {
		if c.closed() || d.charge(b.now) {
			passed = append(passed, d)
		} else {
			h.lineUp(d, b.now)
		}
	}
	clear(waiting[len(h.waiting):])
	silent := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.intake.needsNews(n, b.now) })
	if len(h.waiting) > 0 {
		h.alarm.Reset(tick)
	} else {
		h.alarm = nil
	}
	h.mu.Unlock()

	for _, n := range silent {
		c.poller.ping(n)
	}
	for _, d := range passed {
		d.enterWindow(&b)
	}
	b.flush()
	for _, d := range refused {
		d.call.finish(timeout(ErrNotApplied, ErrBusy))
	}
}

// hasWaitedInVain takes the nodes that it has waited for to be flooded, unless it has had too little time to tell.
func (d *conductor) hasWaitedInVain(now instant) bool {
	longest := 4 * d.client.options.StartWithin
	if now-d.began <= min((d.deadline-d.began)/2, longest) {
		return false
	}
	for in := range d.client.intakes(d.slots) {
		if in.line > 0 && now-d.began > longest/2 {
			in.floodedUntil = now + floodedFor
		}
	}
	return true
}

// needsNews reports whether holds may be waiting for a gap that is over. A flooded node is asked no more often than it is sent a part.
func (in *intake) needsNews(n *node, now instant) bool {
	silence := askAfter
	if now < in.floodedUntil {
		silence = max(silence, in.gapAt(now))
	}
	return in.line > 0 && !n.path.Load().heardSince(now-silence)
}

// follow is shown a conductor's next steps, under its lock. It recalls a hold that is about to mark keys, if a gap has come since that
// began, and one that the cluster has given up. Many such, beginning again and again, would keep each other from ever ending.
func (h *heldHolds) follow(d *conductor, steps []basket.Step, ends bool, now instant) {
	asks := false
	for i := range steps {
		switch s := &steps[i]; {
		case s.Command == basket.PrepareCommand:
			asks, d.prepared = asks || !d.prepared && !d.charged, true
		case s.Command == basket.OpenCommand:
			asks, d.decided = asks || d.decided && d.prepared, false
		case s.Decides:
			d.decided = true
		}
	}
	switch {
	case asks && h.concerns(d, now):
		h.mu.Lock()
		defer h.mu.Unlock()
		d.recalled.CompareAndSwap(false, !d.charge(now))
	case ends && d.charged && !d.prepared:
		// It has lost at its checks, and so has written only at its home.
		h.mu.Lock()
		defer h.mu.Unlock()
		for in := range d.client.intakes(d.slots[1:]) {
			in.owed -= float64(d.partsEach)
		}
	}
}
