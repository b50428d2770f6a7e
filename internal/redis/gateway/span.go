package gateway

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// span is a command whose keys are in several slots. The Go client coordinates it.
// It starts when its caller's sequence lets it, and takes effect by the one step before which Waiting is asked.
type span struct {
	caller *caller
	// account is the caller's, which may change as soon as the command has been answered.
	account *account
	command *resp.Forwarded
	// permit is the command's.
	permit  *admission.Permit
	request *basket.Request
	several basket.Several
	slots   []int
	// room is how much of the command's ReplyLimit is for values.
	room  int
	call  client.Call
	place admission.Place
	// joined is when it was taken in, answered is as in a line, and started is when the call was.
	joined, answered, started time.Time
	// launched is as in a line.
	launched    mono.Time
	stages      client.Stages
	isCalledOff atomic.Bool
}

// valueCopies is how often a value is held on its way to the reply.
const valueCopies = 4

// Span implements resp.Upstream.
func (c *caller) Span(f *resp.Forwarded, request *basket.Request, several basket.Several) {
	s := &span{caller: c, account: c.account, command: f, request: request, several: several, slots: f.Uses.Slots()}
	s.room, s.joined, s.answered = f.ReplyLimit/valueCopies, time.Now(), f.Arrived
	s.call.Done = func(*client.Call) { s.ended() }
	s.place.Wake = s.start
	f.Place, f.Permit = &s.place, c.enter(f.Uses, s.joined, &f.PermitRoom)
	if s.permit = f.Permit; f.Writes {
		c.sender.CatchUp()
	}
	c.mu.Lock()
	for _, slot := range s.slots {
		c.placeEarlier(slot)
	}
	c.sequence.JoinSpan(&s.place, request)
	c.mu.Unlock()
	s.start()
}

// startAfter follows a wait at the fence. The time is as for a holder's takeTurn.
func (s *span) startAfter(answered time.Time) {
	s.answered = later(s.answered, answered)
	s.start()
}

func (s *span) start() {
	c, f := s.caller, s.command
	precedence, starts, answered := c.start(&s.place)
	if !starts {
		return
	}
	s.answered = later(s.answered, answered)
	s.started, s.request.Precedence = time.Now(), precedence
	s.request.Waited = s.started.Sub(s.joined)
	cluster, deadline := c.account.client.Load(), c.gateway.answerBy(s.answered)
	s.call.Timeout = deadline.Sub(s.started)
	switch {
	case s.request.Waited > senderTrust && s.hindrance() == errHungUp: // That only saves work, so it is not asked of one that has just been read.
		s.fail(errHungUp)
	case s.call.Timeout <= 0 && cluster == nil:
		s.fail(notApplied(c.account.lastTrouble()))
	case s.call.Timeout <= 0, f.Permit.Stage() == admission.Refused:
		s.fail(neverSent(f.Permit, nil))
	case cluster == nil:
		time.AfterFunc(retryAfter, s.start)
	case f.Permit.Stage() == admission.Waiting:
		c.gateway.awaitFence(f.Permit, deadline, s.startAfter)
	default:
		s.call.Span(client.Span{Request: *s.request, Several: s.several, Room: s.room, Sender: s, Reviewer: s, Stages: &s.stages,
			Payer: c.payer, Group: c.gateway.sources.groupOf(c.source, f.Writes)})
		cluster.Start(&s.call)
	}
}

// CallsOff implements client.Reviewer. A span that needs a slot which is down is called off once it keeps its caller's later commands from
// a sound one. A shorter outage than one command's time may be a failover, which it must wait out.
func (s *span) CallsOff() bool {
	if !s.isPartlyDown(answerWithin) {
		return false
	}
	s.caller.mu.Lock()
	defer s.caller.mu.Unlock()
	if s.place.IsAwaited() && s.permit.Stage() != admission.Launched {
		s.isCalledOff.Store(true)
	}
	return s.isCalledOff.Load()
}

// isPartlyDown reports whether some of its slots have been down for so long, and others have not.
func (s *span) isPartlyDown(downFor time.Duration) bool {
	cluster := s.account.client.Load()
	if cluster == nil {
		return false
	}
	isDown := cluster.Outage(downFor)
	return isDown != nil && slices.ContainsFunc(s.slots, isDown) && slices.ContainsFunc(s.slots, func(slot int) bool { return !isDown(slot) })
}

// Deciding implements client.Reviewer. Decisions that are then sent together share one look for their caller's hang-up.
func (s *span) Deciding() {
	s.permit.Launch(admission.Slow)
	s.launched = s.caller.gateway.pauses.instant(time.Now())
}

// Waiting implements client.Sender.
func (s *span) Waiting(now time.Time) bool {
	return s.permit.Stage() == admission.Launched && s.caller.mayWrite(s.command, s.launched, now) == nil
}

func (s *span) hindrance() *wire.Error {
	if !s.command.Writes {
		return nil
	}
	return s.caller.mayWrite(s.command, 0, time.Now())
}

// Prefetch implements client.Sender.
func (*span) Prefetch() {}

func (s *span) ended() {
	f, err := s.command, s.call.Err
	switch refusal := nodeError(err); {
	case err == nil:
		s.caller.gateway.spanTimes.observe(s, s.caller.gateway.cfg.Log)
		s.caller.reply(f, wire.Encode(f.RESP3, func(out *wire.Output) { writeSpanned(out, s.call.Reply) }))
	case errors.Is(err, client.ErrUnknown) && refusal != nil && refusal.Code == wire.Lost:
		s.fail(refusal) // Sending it again would tell no more.
	case !errors.Is(err, client.ErrNotApplied):
		s.fail(resp.ErrUnknown) // Its marks make that final, since no read of its keys succeeds before it is decided.
	case refusal != nil && refusal.Code == wire.TooBig:
		size, _ := strconv.Atoi(refusal.Text)
		s.room = size + size/8
		s.recall()
		s.caller.reserve(f, valueCopies*s.room, s.roomMade)
	case lastingError(err) == nil && !errors.Is(err, client.ErrBusy) && s.triesAgain():
		s.recall()
		s.start()
	default:
		s.fail(cmp.Or(lastingError(err), s.hindrance(), neverSent(f.Permit, err)))
	}
}

// triesAgain reports whether a call that has had no effect was held back by its Precedence, or has run beside earlier commands of its
// slots that were being served.
func (s *span) triesAgain() bool {
	c, hadPrecedence := s.caller, s.request.Precedence != basket.Precedence{}
	c.mu.Lock()
	if hadPrecedence {
		s.place.Postpone()
	}
	hasGainedTime := c.gateway.pauses.timeOf(s.place.Answered()).After(s.started)
	c.mu.Unlock()
	hasTime := hadPrecedence || hasGainedTime && !s.isPartlyDown(patience)
	return hasTime && !s.isCalledOff.Load() && s.hindrance() == nil
}

// recall is for a call that has had no effect, and is to be made again.
func (s *span) recall() {
	s.command.Permit.Land()
	s.caller.gateway.recall(s.command)
}

// fail does not hold an outage of some of its slots against the commands behind it.
func (s *span) fail(err *wire.Error) {
	c, f, answered := s.caller, s.command, s.answered
	if s.isPartlyDown(patience) {
		answered = time.Now()
	}
	c.gateway.leave(f.Permit, s.answered)
	c.vacate(f.Place, answered)
	f.Fail(err)
}

func (s *span) roomMade(waited bool, err *wire.Error) {
	if waited {
		s.answered = time.Now()
	}
	if err != nil {
		s.fail(err)
	} else {
		s.start()
	}
}

// writeSpanned encodes the reply of a client.Span, in which only a status is a string outside an array.
func writeSpanned(out *wire.Output, reply any) {
	switch reply := reply.(type) {
	case string:
		out.Status(reply)
	case int64:
		out.Int(reply)
	case nil:
		out.Null()
	case []any:
		out.Array(len(reply))
		for _, element := range reply {
			if value, isValue := element.(string); isValue {
				out.Text(value)
			} else {
				writeSpanned(out, element)
			}
		}
	}
}
