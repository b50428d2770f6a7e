package client

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// Span is a command on keys of several slots that a proxy passes on for one of its callers. It is what
// `tutti gateway` uses; an application has [Client.Submit] and [Client.Do].
type Span struct {
	// Request and Several are as basket.ParseAny returns them. Their arguments are not copied, and must never change.
	Request basket.Request
	Several basket.Several
	// Room bounds the values in the reply. A read that would exceed it gets TOOBIG, with their size.
	Room int
	// Group, Payer and Sender are as in a Relay.
	Group  int
	Payer  uint32
	Sender Sender
	// Usher and Stages may be nil.
	Usher  Usher
	Stages *Stages
}

// Span makes c a call that passes such a command on. Its result is Reply.
func (c *Call) Span(s Span) {
	c.describe(kindSpan, true, "")
	c.slot, c.relay = 0, Relay{Group: s.Group, Payer: s.Payer, Sender: s.Sender}
	request := s.Request
	if request.Room = min(s.Room, basket.MaxRoom); s.Sender != nil {
		request.Caller = s.Sender.Caller()
	}
	c.named = &named{request: &request, several: s.Several, usher: s.Usher, stages: s.Stages}
	if s.Stages != nil {
		s.Stages.counted = 0
	}
}

// CallOff has a Span that is under way end as soon as its outcome is final. The call must not be used for another.
func (c *Client) CallOff(span *Call) {
	span.cancelled.Store(true)
	c.sweeper.noteCancel()
}

// conductor carries out the steps of a basket.Coordinator, each as a call of its own.
type conductor struct {
	client          *Client
	began, deadline instant
	group           int
	payer           uint32
	// pass belongs to the spanQueue.
	pass pass

	mu sync.Mutex
	// machine is nil once the last step has ended.
	machine *basket.Coordinator
	// call is nil once it is done, which may be before the last step.
	call *Call
	// underWay counts the steps, and trouble is why the last of those that matter to the call has failed.
	underWay int
	trouble  error
	// paused is set once it has waited for another request, and rerouted once a step's leader has been replaced.
	paused, rerouted bool
	// renewal is stopped when the call is done.
	renewal *time.Timer
	// over is nil until somebody waits for it to be closed, after the last step.
	over chan struct{}
}

// conductors is those of a client that have steps under way.
type conductors struct {
	queue  spanQueue
	plenty basket.Plenty

	mu  sync.Mutex
	all map[*conductor]struct{}
}

// stepCall is one step on its way.
type stepCall struct {
	Call
	basket.Step
	conductor *conductor
	startedAt instant
}

var (
	spareSteps    sync.Pool
	spareMachines = sync.Pool{New: func() any { return new(basket.Coordinator) }}
	outboxes      = sync.Pool{New: func() any { return new(basket.Outbox) }}
)

const (
	// tidyFor is how long a step that only tidies is tried. The cluster then does the same without it.
	tidyFor = time.Second
	// closingGrace is how long Close waits for such steps, so that a program that ends leaves no keys marked.
	closingGrace = 100 * time.Millisecond
	// A step with more than ordinaryBytes of keys and values may be made to wait, and so is sent as a costly one.
	ordinaryBytes = 4 << 10
)

var errContended = ServerError("TRYAGAIN undecided: other requests across slots had its keys, or the cluster gave it up")

// conduct starts a call whose keys are in several slots.
func (b *batch) conduct(call *Call) {
	d := &conductor{client: b.client, began: b.now, deadline: call.deadline, group: call.relay.Group, payer: call.relay.Payer, call: call}
	call.keepsPlace = call.named.request.Pays()
	if b.client.meetsOutage(call.named.request, 2*b.client.options.StartWithin) {
		d.start(b) // That is longer than a failover, so it would only keep a pass from others.
	} else if starts, err := b.client.conductors.queue.enter(d, b.now); err != nil {
		call.finish(err)
	} else if starts {
		d.start(b)
	}
}

// meetsOutage reports whether a request needs an ensemble that has been asked in vain for so long.
func (c *Client) meetsOutage(r *basket.Request, atLeast time.Duration) bool {
	isDown := c.Outage(atLeast)
	return isDown != nil && (isDown(slot.Of(r.Key)) ||
		slices.ContainsFunc(r.Clauses, func(clause basket.Clause) bool { return isDown(slot.Of(clause.Key)) }))
}

func (d *conductor) start(b *batch) {
	var seed [16]byte
	rand.Read(seed[:])
	r := d.call.named.request
	r.Plenty, r.Ensembles, r.LastLoss = &b.client.conductors.plenty, len(*b.client.routes.Load()), b.client.home.lastLoss()
	d.machine = spareMachines.Get().(*basket.Coordinator)
	d.machine.Reset(r, seed, d.deadline-d.began)
	b.client.conductors.add(d)
	d.mu.Lock()
	d.renewal = time.AfterFunc(basket.RenewEvery, d.renew)
	defer outboxes.Put(d.lendOutbox())
	d.proceed(b, d.machine.Start())
}

func (d *conductor) renew() {
	b := batch{client: d.client, now: d.client.now()}
	d.mu.Lock()
	if d.call == nil {
		d.mu.Unlock()
		return
	}
	d.renewal.Reset(basket.RenewEvery)
	isStuck := d.client.meetsOutage(d.call.named.request, basket.RenewEvery/2)
	defer outboxes.Put(d.lendOutbox())
	if d.proceed(&b, d.machine.Renew()); isStuck {
		d.client.conductors.queue.leave(&b, d, troubled)
	}
	b.flush()
}

func (d *conductor) lendOutbox() *basket.Outbox {
	o := outboxes.Get().(*basket.Outbox)
	d.machine.WriteTo(o)
	return o
}

// proceed starts some steps, and ends the call if its outcome is known. It unlocks mu.
func (d *conductor) proceed(b *batch, steps []basket.Step) {
	call := d.call
	result, fate, known := d.machine.Outcome()
	var err error
	if known && call != nil {
		err, d.call = d.conclude(call, &result, fate), nil
		d.renewal.Stop()
	}
	d.underWay += len(steps)
	if d.underWay == 0 {
		d.client.conductors.remove(d)
		if d.over != nil {
			close(d.over)
		}
	}
	d.paused = d.paused || slices.ContainsFunc(steps, func(s basket.Step) bool { return s.After > 0 || s.Waits })
	how := smooth
	if d.rerouted {
		how = rerouted
	} else if !known || d.paused || d.trouble != nil {
		how = troubled
	}
	var sender Sender
	var usher Usher
	var outlook basket.Outlook
	if call != nil {
		if sender, usher = call.relay.Sender, call.named.usher; usher != nil {
			outlook = d.machine.Outlook()
		}
	}
	if d.underWay == 0 {
		d.machine.Clear()
		spareMachines.Put(d.machine)
		d.machine = nil
	}
	d.mu.Unlock()

	var held []*stepCall
	for _, step := range steps {
		if s := d.callFor(step, call, sender, b.now); outlook.Holds(&step) {
			held = append(held, s)
		} else {
			s.start(b)
		}
	}
	// The request that it waits for may need its pass.
	yields := usher != nil && d.usher(usher, outlook, held)
	if call != nil && (known || yields) {
		d.client.conductors.queue.leave(b, d, how)
	}
	if known && call != nil {
		b.flush() // The caller's next request should not find the marks still there.
		call.finish(err)
	}
}

func (d *conductor) callFor(step basket.Step, whole *Call, sender Sender, now instant) *stepCall {
	s, reused := spareSteps.Get().(*stepCall)
	if !reused {
		s = new(stepCall)
		s.Done = func(*Call) { s.conductor.ended(s) }
	}
	s.Step, s.conductor, s.startedAt = step, d, now
	s.describe(kindStep, step.Writes, string(step.Args[0]))
	for _, arg := range step.Args[1:] {
		addArg(&s.Call, arg)
	}
	s.slot, s.relay = step.Slot, Relay{Group: d.group, Payer: d.payer, Costly: step.Bytes > ordinaryBytes}
	if step.Decides {
		s.relay.Sender = sender
	}
	if step.Tidies {
		s.begin(now + tidyFor)
	} else {
		s.whole = whole
		s.begin(d.deadline)
	}
	if step.Waits {
		s.takePlace()
	}
	return s
}

func (s *stepCall) start(b *batch) {
	switch s.startedAt = b.now; {
	case s.isCancelled():
		s.finish(timeout(ErrNotApplied, nil))
	case s.After > 0:
		b.client.dispatchAfter(s.After, &s.Call)
	default:
		b.dispatch(&s.Call)
	}
}

func (d *conductor) ended(s *stepCall) {
	b := batch{client: d.client, now: d.client.now()}
	reply := basket.Reply{Fate: basket.Unknown}
	switch {
	case s.Err == nil:
		reply = basket.Reply{Body: s.values}
	case errors.Is(s.Err, ErrNotApplied):
		reply.Fate = basket.NotApplied
	}
	d.mu.Lock()
	if d.underWay--; s.Err != nil && !s.Tidies {
		d.trouble = s.Err
	}
	d.rerouted = d.rerouted || s.firstLeader != nil && s.firstLeader != d.client.routes.Load().of(s.slot).node
	d.paused = d.paused || s.pauses > 0
	if d.call != nil {
		d.call.named.stages.note(&s.Step, s.startedAt-d.began, b.now-d.began)
	}
	defer outboxes.Put(d.lendOutbox())
	steps := d.machine.Handle(s.Step, reply, b.now-d.began)
	s.whole = nil
	if s.Step, s.conductor, s.values, s.relay = (basket.Step{}), nil, nil, (Relay{}); cap(s.request) <= ordinaryBytes {
		spareSteps.Put(s)
	}
	d.proceed(&b, steps)
	b.flush()
}

// conclude gives a call its reply, and returns its error.
func (d *conductor) conclude(call *Call, result *basket.Result, fate basket.Fate) error {
	switch {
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
	}
	call.Reply = call.named.several.Reply(result)
	return nil
}

// dispatchAfter is for pauses that are far shorter than the sweeper's tick.
func (c *Client) dispatchAfter(pause time.Duration, call *Call) {
	time.AfterFunc(pause, func() {
		b := batch{client: c, now: c.now()}
		b.dispatch(call)
		b.flush()
	})
}

func (cs *conductors) add(d *conductor) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.all == nil {
		cs.all = map[*conductor]struct{}{}
	}
	cs.all[d] = struct{}{}
}

func (cs *conductors) remove(d *conductor) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.all, d)
}

// AwaitSpans returns once the slots have been told of every request across slots that is done by now, or ctx has ended.
// Only SCAN, DBSIZE and watches can tell the difference.
func (c *Client) AwaitSpans(ctx context.Context) {
	c.conductors.mu.Lock()
	all := slices.Collect(maps.Keys(c.conductors.all))
	c.conductors.mu.Unlock()
	for _, d := range all {
		d.mu.Lock()
		if d.call == nil && d.underWay > 0 && d.over == nil {
			d.over = make(chan struct{})
		}
		over := d.over
		d.mu.Unlock()
		if over != nil {
			select {
			case <-over:
			case <-ctx.Done():
			}
		}
	}
}
