package core

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// An Outlet takes what one lane saves and sends. Its Send is like that of Net.
type Outlet interface {
	Disk
	Send(to quorum.NodeID, class Traffic, payload []byte)
}

// A Lane is some of a node's peers, with all that their writes change. It takes requests, writes and
// acknowledgements by itself, while other lanes do the same. Whatever else these lead to, it leaves for
// the next step of the whole node, and prompts that.
type Lane struct {
	core *Core
	env  ensemble.Env
	// step is own during the lane's own steps, and otherwise the Core's whole.
	step *step
	own  step

	outbox
	schedule
	tally tally
	// writeBytesFrom is for health.Fleet.
	writeBytesFrom map[quorum.NodeID]int

	// done is for TakeDone.
	done []*kv.Request
	// leftovers is for the whole node's next step, in order.
	leftovers []func()
	// prompted is set if the Core must tick for any other reason.
	prompted bool
}

func newLane(c *Core, outlet Outlet) *Lane {
	l := &Lane{core: c, prompted: true, writeBytesFrom: map[quorum.NodeID]int{}}
	l.env = ensemble.Env{Effects: (*peerEffects)(l), Host: c.env.Host}
	l.outlet, l.records.disk = outlet, outlet
	l.tally = tally{lane: l, index: uint64(len(c.lanes)), lanes: uint64(len(c.cfg.Lanes)), heldUntil: mono.Never}
	l.join(&c.whole)
	return l
}

// Lanes returns the lanes, in the order of Config.Lanes. Any goroutine may call it.
func (c *Core) Lanes() []*Lane { return c.lanes }

// LaneIndex returns which of so many lanes has an ensemble.
func LaneIndex(id quorum.EnsembleID, lanes int) int {
	return int(uint32(id-quorum.Root) % uint32(lanes))
}

// LaneOf returns the lane of an ensemble. Any goroutine may call it.
func (c *Core) LaneOf(id quorum.EnsembleID) *Lane { return c.lanes[LaneIndex(id, len(c.lanes))] }

// Prompts reports whether the Core must tick as soon as it can.
func (l *Lane) Prompts() bool {
	return l.prompted || l.interrupted || len(l.leftovers) > 0 || len(l.loopback) > 0
}

// Submission is a client's request for an ensemble.
type Submission struct {
	Ensemble quorum.EnsembleID
	*kv.Request
}

// workPerStep bounds the bytes of values that one call of Submit goes through. A few short requests can
// be much work, since SETBIT or PEXPIRE writes the whole of a long value again.
const workPerStep = 1 << 20

// Submit takes on requests for this lane's ensembles, in order. It returns those that are left for another call.
func (l *Lane) Submit(requests ...Submission) (rest []Submission) {
	l.begin()
	for work := 0; len(requests) > 0 && work < workPerStep; requests = requests[1:] {
		l.submit(requests[0].Ensemble, requests[0].Request)
		work += l.env.LastWork()
	}
	l.end()
	return requests
}

func (l *Lane) submit(id quorum.EnsembleID, req *kv.Request) {
	c := l.core
	if h := c.peer(id); h != nil && h.Members() != nil {
		h.mu.Lock()
		if refusal := h.refusal(&req.Pass); refusal != kv.Done {
			req.Finish(refusal, 0)
			h.mu.Unlock()
		} else {
			l.release(h, h.Submit(req))
		}
	} else if to := c.route(id).Node; to != 0 && to != c.cfg.Self {
		req.Finish(kv.Moved, to)
	} else {
		req.Finish(kv.Electing, 0)
	}
}

// TakeDone appends the requests with a Prefetch that have turned out Done since the last call. It must follow
// every step, of the lane or of the Core, and the caller must finish them.
func (l *Lane) TakeDone(to []*kv.Request) []*kv.Request {
	to = append(to, l.done...)
	l.done = slices.Delete(l.done, 0, len(l.done))
	return to
}

// alone reports whether other lanes may be at work.
func (l *Lane) alone() bool { return l.step == &l.own }

// release unlocks a peer after an event, and arranges for its tick.
func (l *Lane) release(h *hosted, tickBy mono.Time) {
	l.step.account(h)
	l.unlock(h, tickBy)
}

// unlock is release after an event that has changed no keys.
func (l *Lane) unlock(h *hosted, tickBy mono.Time) {
	h.mu.Unlock()
	if tickBy != mono.Never && tickBy < l.dues[h.seat] {
		l.wake(h, tickBy)
		l.due = min(l.due, max(tickBy, l.env.Now.Add(tickGap)))
	}
	// No other lane looks at the term.
	if h.id == quorum.Root && l.core.term != nil {
		l.core.term.due = l.env.Now
		l.prompted = l.prompted || l.alone()
	}
}
