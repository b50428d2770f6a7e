package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/workload"
)

// caller is a client that sends real commands, and coordinates those that span slots. Its replies and errors are
// those that client.Do would give.
type caller struct {
	// findsRoom is set if no node is ever too full to keep its requests. Otherwise one is, one time in five.
	findsRoom bool
	w         *world
	pass      kv.Pass
	// mishap, unless it is nil, says what becomes of a coordinator as it is about to send a step.
	mishap func() mishap
	// underWay counts its commands and steps, which may go on after their request has been answered.
	underWay int
	plenty   basket.Plenty
	// patience, unless zero, is how long it waits for each reply.
	patience time.Duration
	// preparesAll is set if no part of its requests is late, as in release 0.5.
	preparesAll bool
}

type mishap string

const (
	noMishap mishap = ""
	dies     mishap = "coordinator dies"
	freezes  mishap = "coordinator freezes"
	// This is a gateway that freezes, and goes on when its caller has turned to another.
	isLeft mishap = "coordinator is left frozen"
	// Only the one step is held up, so later ones pass it.
	sendsLate mishap = "coordinator sends late"
)

// commandOp is the kv.Op of a command.
type commandOp struct {
	call  command.Call
	reply []byte
	// place and heldUp are as in a call of the Go client.
	place  uint32
	heldUp time.Duration
	// of is nil unless it is a step.
	of *coordination
}

func callOf(args command.Args) command.Call {
	spec := command.All[slices.IndexFunc(command.All, func(spec *command.Spec) bool { return wire.Is(args[0], spec.Name) })]
	return command.Call{Spec: spec, Args: args}
}

func (op *commandOp) Run(tx *kv.Txn) {
	op.reply = wire.Encode(false, func(out *wire.Output) {
		if err := op.call.Exec(tx, out); err != nil {
			tx.Discard()
			out.Error(err)
		}
	})
}

func (op *commandOp) result() (any, error) {
	reply, err := workload.ReadReply(bufio.NewReaderSize(bytes.NewReader(op.reply), len(op.reply)))
	if refusal, refused := reply.(client.ServerError); refused {
		return nil, refusal
	}
	return reply, err
}

func (w *world) ensembleOf(key []byte) quorum.EnsembleID {
	return quorum.EnsembleID(slot.Ensemble(slot.Of(key), w.ensembles))
}

// roundTrips is about the longest that so many writes in a row take, if nothing is wrong.
func (w *world) roundTrips(n time.Duration) time.Duration { return n * 4 * (w.latency + w.syncTime) }

// do sends any command. It calls done once, in an event of its own.
func (c *caller) do(words []string, timeout time.Duration, done func(any, error)) {
	var args command.Args
	for _, word := range words {
		args = append(args, []byte(word))
	}
	switch _, err := new(callOf(args)).Slot(); err {
	case nil:
		c.call(args, 0, c.w.now+timeout, done)
	case command.ErrCrossSlot:
		c.coordinate(args, timeout, done)
	default:
		c.w.fail("%q is refused: %v", words, err)
	}
}

// call sends a command of one slot after a pause, and again for as long as it has certainly not applied.
func (c *caller) call(args command.Args, pause, deadline time.Duration, done func(any, error)) {
	c.callAgain(&commandOp{call: callOf(args)}, pause, deadline, done)
}

func (c *caller) callAgain(op *commandOp, pause, deadline time.Duration, done func(any, error)) {
	w := c.w
	c.underWay++
	w.after(pause, func() {
		c.send(op, deadline, func(outcome kv.Outcome) {
			next := &commandOp{call: op.call, place: op.place, heldUp: op.heldUp, of: op.of}
			switch c.underWay--; {
			case outcome == kv.Done:
				done(op.result())
			case outcome == kv.Unknown && op.call.Spec.Writes:
				done(nil, client.ErrUnknown)
			case outcome == kv.Full || outcome == kv.OverBudget || outcome == kv.Renamed || outcome == kv.PrefixClosed || w.now >= deadline:
				done(nil, client.ErrNotApplied)
			case outcome == kv.Undecided:
				pause := basket.Pause(op.heldUp, w.rand.Uint64())
				next.heldUp, next.place = op.heldUp+pause, cmp.Or(op.place, w.rand.Uint32())
				c.callAgain(next, pause, deadline, done)
			default:
				c.callAgain(next, w.upTo(w.lease/8), deadline, done)
			}
		})
	})
}

// send is one try, at any node that thinks it leads. It is given up when the node may no longer start it.
func (c *caller) send(op *commandOp, deadline time.Duration, done func(kv.Outcome)) {
	w, id := c.w, c.w.ensembleOf(op.call.Args[1])
	n := w.anyNode(func(n *node) bool { return n.peer(id) != nil && !n.peer(id).Committed().IsZero() })
	if n == nil || w.now >= deadline {
		done(kv.Electing)
		return
	}
	window, link := cmp.Or(c.patience, w.lease+w.roundTrips(2)), n.clientLink
	if w.stormy && w.chance(0.05) {
		window, link = w.upTo(w.roundTrips(1)), pick(w.rand, soundLink, repliesLost, slowLink)
	}
	if op.of != nil && n.clientLink != soundLink {
		op.of.hampered = true
	}
	window = min(window, deadline-w.now)
	over := false
	end := func(delay time.Duration, outcome kv.Outcome) {
		w.after(delay, func() {
			if !over {
				over = true
				w.say(n, "%s %s is %s", op.call.Args[0], op.call.Args[1], outcomeNames[outcome])
				done(outcome)
			}
		})
	}
	// A copy with a place waits at the leader, unless its deadline is near or there is no room. The answer then comes after its window.
	sent, pass, awaited := n.clock.Now(), c.pass, window
	if pass.Place = op.place; op.place != 0 && (op.of != nil && !op.call.Spec.Writes || deadline-w.now >= 2*window) && (c.findsRoom || w.chance(0.8)) {
		pass.Waits, pass.Connection, awaited = true, op.place, max(2*window, window+2*basket.LongestWait)
	}
	end(awaited*1000/(1000-maxDrift)+time.Microsecond, kv.Unknown)
	answer := func(outcome kv.Outcome, _ quorum.NodeID) {
		if lag, lost := w.carry(link, repliesLost); !lost {
			end(lag+w.upTo(w.latency), outcome)
		}
	}
	req := &kv.Request{Op: op, Slot: slot.Of(op.call.Args[1]), Pass: pass, StartBy: sent.Add(window), Incarnation: n.bootID, Finish: answer}
	if lag, lost := w.carry(link, requestsLost); !lost {
		n.later(lag+w.upTo(w.latency), func() {
			if op.of != nil {
				w.market.noteRenewal(op.call.Args, op.of.excusedUntil())
			}
			w.tx.MayPass, w.tx.Pass = w.chance(0.5), pass
			if n.core.Read(id, &w.tx, op) {
				answer(kv.Done, 0)
			} else {
				n.takeOn(id, req)
			}
		})
	}
}

// coordination is one run of a basket.Coordinator.
type coordination struct {
	*caller
	machine         *basket.Coordinator
	several         basket.Several
	request         []byte
	began, deadline time.Duration
	// done is nil once it has been called.
	done    func(any, error)
	dead    bool
	thawsAt time.Duration
	// failedAt is when it died or last froze, and resumedAt when it last got over a mishap.
	failedAt, resumedAt time.Duration
	// hampered is set once a step has met a faulty link.
	hampered bool
}

// excusedUntil returns when the time for freeing its keys begins, at the earliest, if a renewal arrives now.
// Renewals alone excuse nothing, since a coordinator that gets nowhere must not send them.
func (co *coordination) excusedUntil() time.Duration {
	// The last renewal before the deadline may be sent again for a second.
	if co.hampered && co.w.now < co.deadline+time.Second {
		return co.w.now
	}
	return co.resumedAt
}

// noteResumption follows the end of a freeze, or of a step's delay.
func (co *coordination) noteResumption() {
	w := co.w
	if co.resumedAt = w.now; co.dead || w.now < co.thawsAt {
		// The second counts from the failure. A late renewal still starts the leader's wait again, which a long lease lengthens.
		co.resumedAt = min(w.now, co.failedAt+w.extraLease())
	}
}

func (c *caller) coordinate(args command.Args, timeout time.Duration, done func(any, error)) *coordination {
	request, several, err := basket.ParseAny(args)
	c.w.require(err == nil, "%q cannot span slots: %v", args, err)
	return c.conduct(request, several, timeout, done)
}

func (c *caller) conduct(request *basket.Request, several basket.Several, timeout time.Duration, done func(any, error)) *coordination {
	w := c.w
	request.Room, request.Plenty = basket.MaxRoom, &c.plenty
	request.Ensembles, request.LastLoss = w.ensembles, c.pass.Generation
	request.MayBeLate = !c.preparesAll && !w.preparesAll && w.latest.Cluster.Version >= compat.V4
	var seed [16]byte
	binary.BigEndian.PutUint64(seed[8:], w.rand.Uint64())
	co := &coordination{caller: c, machine: basket.NewCoordinator(request, seed, timeout), several: several, request: request.Key, began: w.now, deadline: w.now + timeout, done: done}
	co.proceed(co.machine.Start())
	w.after(basket.RenewEvery, co.renew)
	return co
}

func (co *coordination) renew() {
	if _, _, known := co.machine.Outcome(); known || co.dead {
		return
	}
	if co.w.now >= co.thawsAt {
		co.proceed(co.machine.Renew())
	}
	co.w.after(basket.RenewEvery, co.renew)
}

func (co *coordination) end(reply any, err error) {
	if done := co.done; done != nil {
		co.done = nil
		co.w.after(0, func() { done(reply, err) })
	}
}

func (co *coordination) proceed(steps []basket.Step) {
	switch result, fate, known := co.machine.Outcome(); {
	case !known:
	case fate == basket.Unknown && result.Error != "":
		co.end(nil, errors.Join(client.ErrUnknown, client.ServerError(result.Error)))
	case fate == basket.Unknown:
		co.end(nil, client.ErrUnknown)
	case fate != basket.Answered:
		co.end(nil, client.ErrNotApplied)
	case result.Error != "":
		co.end(nil, client.ServerError(mux.ErrorLine(result.Error)))
	default:
		co.end(co.several.Reply(&result), nil)
	}
	for _, step := range steps {
		if late := co.suffer(step); !co.dead {
			co.take(step, step.After+late+max(co.thawsAt-co.w.now, 0))
		}
	}
}

// suffer returns for how long the one step is held up.
func (co *coordination) suffer(step basket.Step) (late time.Duration) {
	w, what := co.w, noMishap
	chances := 1
	if step.Command == basket.PositionCommand {
		chances = 8 // Few requests have such a step.
	}
	for ; chances > 0 && what == noMishap && co.mishap != nil && !co.dead; chances-- {
		what = co.mishap()
	}
	if what == noMishap {
		return 0
	}
	// The longest outlasts an attempt's ticket, and with it the record of its abort.
	lasts := pick(w.rand, w.while(), w.while(), w.upTo(2*time.Second), w.upTo(2*time.Second), w.upTo(15*time.Second))
	w.note(nil, string(what)+" at "+string(step.Args[0]), string(step.Args[1]), lasts)
	return co.befall(what, lasts)
}

func (co *coordination) befall(what mishap, lasts time.Duration) (late time.Duration) {
	w := co.w
	if what != dies {
		w.after(lasts, co.noteResumption)
	}
	if what == sendsLate {
		return lasts
	}
	co.failedAt = w.now
	if co.dead, co.thawsAt = what == dies, w.now+lasts; what != freezes {
		co.end(nil, client.ErrCancelled)
	}
	return 0
}

func (co *coordination) take(step basket.Step, pause time.Duration) {
	w, deadline := co.w, co.deadline
	if step.Tidies {
		deadline = w.now + pause + time.Second + w.roundTrips(1)
	}
	op := &commandOp{call: callOf(step.Args), of: co}
	if step.Waits {
		op.place = max(w.rand.Uint32(), 1)
	}
	co.callAgain(op, pause, deadline, func(answer any, err error) {
		body, isString := answer.(string)
		reply := basket.Reply{Body: []byte(body)}
		switch err {
		case client.ErrUnknown:
			reply.Fate = basket.Unknown
		case client.ErrNotApplied:
			reply.Fate = basket.NotApplied
		default:
			w.require(isString, "%s is answered %v, %v", step.Args[0], answer, err)
		}
		if isString && step.Decides && len(step.Args) > 3 {
			w.noteLateRuling(body, step.Slot != slot.Of(co.request))
		}
		co.underWay++
		w.after(max(co.thawsAt-w.now, 0), func() {
			if co.underWay--; !co.dead {
				co.proceed(co.machine.Handle(step, reply, w.now-co.began))
			}
		})
	})
}

// noteLateRuling counts the answers to decisions that have a late part.
func (w *world) noteLateRuling(body string, away bool) {
	r := codec.NewReader([]byte(body))
	what, named := map[basket.Standing]string{basket.Accepted: "commits", basket.Superseded: "is refused", basket.Declined: "is refused"}[basket.ReadRuling(&r).Standing]
	if !named {
		what = "is turned down"
	}
	if away {
		what += ", with its reply away"
	}
	w.reach("late part " + what)
}
