package client

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// conductor carries out the steps of a basket.Coordinator, each as a call of its own. It has no goroutine and no timer:
// whoever reads a step's reply sends the steps that follow, and the sweeper renews it.
type conductor struct {
	client          *Client
	began, deadline instant
	group           int
	payer           uint32
	// pass belongs to the spanQueue, and index to the conductors.
	pass  pass
	index int
	// recalled ends its steps as a cancel would, but leaves a decision to finish. The call then begins again, with the heldHolds.
	recalled atomic.Bool

	mu sync.Mutex
	// machine is nil before the first step, and after the last.
	machine *basket.Coordinator
	// call is nil once it is done, which may be before the last step.
	call *Call
	// underWay counts the steps, and trouble is why the last of those that matter to the call has failed.
	underWay int
	trouble  error
	// metRival is set once it has waited for another request, paused once a step has been turned down, and rerouted once a step's leader has been replaced.
	metRival, paused, rerouted bool
	holdState
	// over is nil until somebody waits for it to be closed, after the last step.
	over chan struct{}
}

var (
	spareMachines = sync.Pool{New: func() any { return new(basket.Coordinator) }}
	outboxes      = sync.Pool{New: func() any { return new(basket.Outbox) }}
)

var errContended = ServerError("TRYAGAIN undecided: other requests across slots had its keys, or the cluster gave it up")

// conduct starts a call whose keys are in several slots.
func (b *batch) conduct(call *Call, began instant) {
	d := &conductor{client: b.client, began: began, deadline: call.deadline, group: call.relay.Group, payer: call.relay.Payer, call: call}
	call.keepsPlace = call.named.request.Pays()
	if passes, err := b.client.conductors.holds.enter(d, b.now); err != nil {
		call.finish(err)
	} else if passes {
		d.enterWindow(b)
	}
}

func (d *conductor) enterWindow(b *batch) {
	if call := d.call; b.client.meetsOutage(call.named.request, b.now, 2*b.client.options.StartWithin) {
		d.start(b) // That is longer than a failover, so it would only keep a pass from others.
	} else if starts, err := b.client.conductors.queue.enter(d, b.now); err != nil {
		call.finish(err)
	} else if starts {
		d.start(b)
	}
}

// meetsOutage reports whether a request needs an ensemble that has been asked in vain for so long. One whose leader is overloaded does not count.
func (c *Client) meetsOutage(r *basket.Request, now instant, atLeast time.Duration) bool {
	isDown := c.Outage(atLeast)
	return isDown != nil && slices.ContainsFunc(slotsOf(r), func(s int) bool { return isDown(s) && c.routes.Load().of(s).node.intake.gapAt(now) == 0 })
}

func (d *conductor) start(b *batch) {
	var seed [16]byte
	rand.Read(seed[:])
	r := d.call.named.request
	r.Plenty, r.Ensembles, r.LastLoss = &b.client.conductors.plenty, len(*b.client.routes.Load()), b.client.home.lastLoss()
	r.MayBeLate = b.client.conductors.mayBeLate.Load()
	d.mu.Lock()
	d.machine = spareMachines.Get().(*basket.Coordinator)
	d.machine.Reset(r, seed, d.deadline-d.began)
	b.client.conductors.add(d, b.now)
	d.advance(b, (*basket.Coordinator).Start)
}

// review is for the sweeper.
func (d *conductor) review(b *batch) {
	d.mu.Lock()
	call := d.call
	if call == nil {
		d.mu.Unlock()
		return
	}
	reviewer := call.named.reviewer
	isStuck := d.client.meetsOutage(call.named.request, b.now, basket.RenewEvery/2)
	if d.advance(b, (*basket.Coordinator).Renew); isStuck {
		d.client.conductors.queue.leave(b, d, troubled)
	}
	if reviewer != nil && reviewer.CallsOff() {
		d.callOff()
	}
}

func (d *conductor) callOff() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.call != nil {
		d.call.cancelled.Store(true)
		d.client.sweeper.noteCancel()
	}
}

// ended takes in how a step has ended. The body lasts only for this call.
func (d *conductor) ended(b *batch, s *stepCall, body []byte, err error) {
	reply := basket.Reply{Fate: basket.Unknown}
	switch {
	case err == nil:
		reply = basket.Reply{Body: body}
	case errors.Is(err, ErrNotApplied):
		reply.Fate = basket.NotApplied
	}
	d.mu.Lock()
	if d.underWay--; err != nil && !s.Tidies {
		d.trouble = err
	}
	if d.call != nil {
		d.rerouted = d.rerouted || s.firstLeader != nil && s.firstLeader != d.client.routes.Load().of(s.slot).node
		d.paused = d.paused || s.pauses > 0
		d.call.named.stages.note(&s.Step, s.startedAt-d.began, b.now-d.began)
	}
	step := s.Step
	s.free()
	d.advance(b, func(machine *basket.Coordinator) []basket.Step { return machine.Handle(step, reply, b.now-d.began) })
}

// advance tells the machine of an event, starts the steps that follow, and ends the call if its outcome is known. It unlocks mu.
func (d *conductor) advance(b *batch, event func(*basket.Coordinator) []basket.Step) {
	outbox := outboxes.Get().(*basket.Outbox)
	defer outboxes.Put(outbox)
	d.machine.WriteTo(outbox)
	steps, call := event(d.machine), d.call
	if len(steps) > 0 && basket.IsNotice(steps[0].Command) {
		// Those come last, and by themselves.
		defer b.tell(d.client.conductors.notices.add(d.client.routes.Load(), steps), recycleNotices)
		steps = nil
	}
	ends := call != nil && d.machine.IsKnown()
	if d.underWay += len(steps); d.underWay > 0 && len(steps) == 0 && !ends {
		d.mu.Unlock() // Its round has other steps under way.
		return
	}
	var sender Sender
	if call != nil {
		sender = call.relay.Sender
	}
	for i := range steps {
		d.metRival = d.metRival || steps[i].After > 0 || steps[i].Waits
		if steps[i].Command == basket.OpenCommand && d.trouble != nil {
			d.trouble, d.paused = nil, true // What has stopped one attempt says nothing of the next.
		}
	}
	if call != nil {
		d.client.conductors.holds.follow(d, steps, ends, b.now)
	}
	how := d.passage(ends)
	var err error
	if ends {
		err, d.call = d.conclude(call), nil
	}
	if d.underWay == 0 {
		d.retire()
	}
	d.mu.Unlock()

	for i := range steps {
		d.callFor(&steps[i], call, sender, b.now).start(b)
	}
	if ends {
		d.client.conductors.queue.leave(b, d, how)
	}
	if ends && d.recalled.Load() && errors.Is(err, ErrNotApplied) {
		b.conduct(call, d.began)
	} else if ends {
		call.finish(err)
	}
}

func (d *conductor) passage(ends bool) passage {
	switch {
	case d.rerouted:
		return rerouted
	case !ends || d.metRival || d.paused || d.trouble != nil:
		return troubled
	}
	return smooth
}

// retire follows the last step.
func (d *conductor) retire() {
	d.machine.Clear()
	spareMachines.Put(d.machine)
	d.machine = nil
	if d.client.conductors.remove(d); d.over != nil {
		close(d.over)
	}
}

// conclude gives a call its reply, and returns its error.
func (d *conductor) conclude(call *Call) error {
	switch result, fate, _ := d.machine.Outcome(); {
	case fate == basket.Unknown && result.Error != "":
		return failure(ErrUnknown, ServerError(mux.ErrorLine(result.Error)))
	case fate == basket.Unknown && d.client.closed():
		return errAbandoned
	case fate == basket.NotApplied && d.client.closed():
		return errClosed
	case fate == basket.Unknown && errors.Is(d.trouble, ErrUnknown), fate == basket.NotApplied && errors.Is(d.trouble, ErrNotApplied):
		return d.trouble
	case fate == basket.Unknown:
		return failure(ErrUnknown, errors.New("the answer to its decision was lost"))
	case fate == basket.NotApplied:
		return timeout(ErrNotApplied, errContended)
	case fate == basket.Cramped:
		return failure(ErrNotApplied, ServerError("TOOBIG "+strconv.Itoa(d.machine.Needs())))
	case result.Error != "":
		return failure(ErrNotApplied, ServerError(mux.ErrorLine(result.Error)))
	default:
		call.Reply = call.named.several.Reply(&result)
		return nil
	}
}
