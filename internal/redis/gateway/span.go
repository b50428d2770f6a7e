package gateway

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// span is a command whose keys are in several slots. The Go client coordinates it.
// It starts once it has its turn in each of those, and takes effect by the one step before which Waiting is asked.
type span struct {
	caller *caller
	// account is the caller's, which may change as soon as the command has been answered.
	account *account
	command *resp.Forwarded
	args    command.Args
	// room is how much of the command's ReplyLimit is for values.
	room  int
	call  client.Call
	turns []turn
	// awaited counts the turns that have not come, or else a wait at the fence. Until it is zero, it and answered are under the caller's lock.
	awaited int
	// answered is as in a line.
	answered time.Time
	// review is nil unless the call is under way. It is under the caller's lock.
	review *time.Timer
}

// valueCopies is how often a value is held on its way to the reply.
const valueCopies = 4

// Span implements resp.Upstream.
func (c *caller) Span(f *resp.Forwarded, call command.Call) {
	s := &span{caller: c, account: c.account, command: f, args: call.Args, room: f.ReplyLimit / valueCopies}
	s.call.Done = func(*client.Call) { s.ended() }
	slots := f.Uses.Slots()
	s.turns, s.awaited = make([]turn, len(slots)), 1
	c.mu.Lock()
	for i, slot := range slots {
		if s.turns[i] = (turn{Slot: slot, Holder: s}); !c.order.Join(&s.turns[i]) {
			s.awaited++
		}
	}
	f.Ticket = c.enter(f.Uses, time.Now())
	c.mu.Unlock()
	c.detours.add(s, slots)
	s.takeTurn(f.Arrived)
}

// takeTurn implements holder.
func (s *span) takeTurn(answered time.Time) {
	s.caller.mu.Lock()
	s.answered = later(s.answered, answered)
	s.awaited--
	starts := s.awaited == 0
	s.caller.mu.Unlock()
	if starts {
		s.start()
	}
}

func (s *span) start() {
	c, f := s.caller, s.command
	cluster, deadline := c.account.client.Load(), c.gateway.answerBy(s.answered)
	s.call.Timeout = time.Until(deadline)
	switch {
	case f.Writes && c.hungUpBy(c.gateway.pauses.instant(time.Now())):
		s.fail(errHungUp)
	case s.call.Timeout <= 0 && cluster == nil:
		s.fail(notApplied(c.account.lastTrouble()))
	case s.call.Timeout <= 0, f.Ticket.Stage() == admission.Refused:
		s.fail(neverSent(f.Ticket, nil))
	case cluster == nil:
		time.AfterFunc(retryAfter, s.start)
	case f.Ticket.Stage() == admission.Waiting:
		s.awaited++
		c.gateway.awaitFence(f.Ticket, deadline, s.takeTurn)
	default:
		s.call.Span(client.Span{Args: s.args, Room: s.room, Sender: s, Payer: c.payer, Group: c.gateway.sources.groupOf(c.source, f.Writes)})
		s.watchForOutage(cluster)
		cluster.Start(&s.call)
	}
}

// watchForOutage calls off an undecided span that needs a slot which is down, once it keeps its caller's later commands from a sound one.
// A shorter outage than one command's time may be a failover, which it must wait out.
func (s *span) watchForOutage(cluster *client.Client) {
	const every = 20 * time.Millisecond
	c, ticket := s.caller, s.command.Ticket
	c.mu.Lock()
	defer c.mu.Unlock()
	s.review = time.AfterFunc(every, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if s.review == nil {
			return
		}
		if ticket.Stage() != admission.Launched && slices.ContainsFunc(s.spared(answerWithin), (*turn).IsAwaited) {
			cluster.CallOff(&s.call)
		} else {
			s.review.Reset(every)
		}
	})
}

// spared returns the turns in sound slots, if any of the others has been down for so long.
func (s *span) spared(downFor time.Duration) (sound []*turn) {
	cluster := s.account.client.Load()
	if cluster == nil {
		return nil
	}
	if isDown := cluster.Outage(downFor); isDown != nil {
		for i := range s.turns {
			if !isDown(s.turns[i].Slot) {
				sound = append(sound, &s.turns[i])
			}
		}
	}
	if len(sound) == len(s.turns) {
		return nil
	}
	return sound
}

// Waiting implements client.Sender.
func (s *span) Waiting(time.Time) bool {
	return s.command.Ticket.Launch(admission.Slow) && s.hindrance(time.Now()) == nil
}

func (s *span) hindrance(now time.Time) *wire.Error {
	if !s.command.Writes {
		return nil
	}
	return s.caller.mayWrite(s.command, s.caller.gateway.pauses.instant(now), now)
}

// Prefetch implements client.Sender.
func (*span) Prefetch() {}

func (s *span) ended() {
	s.caller.mu.Lock()
	s.review.Stop()
	s.review = nil
	s.caller.mu.Unlock()
	f, err := s.command, s.call.Err
	switch refusal := nodeError(err); {
	case err == nil:
		s.caller.gateway.reply(f, wire.Encode(f.RESP3, func(out *wire.Output) { writeSpanned(out, s.call.Reply) }))
		s.endTurns(time.Now(), nil)
	case errors.Is(err, client.ErrUnknown) && refusal != nil && refusal.Code == wire.Lost:
		s.fail(refusal) // Sending it again would tell no more.
	case !errors.Is(err, client.ErrNotApplied):
		s.fail(errUnknown) // Its marks make that final, since no read of its keys succeeds before it is decided.
	case refusal != nil && refusal.Code == wire.TooBig:
		size, _ := strconv.Atoi(refusal.Text)
		s.room = size + size/8
		f.Ticket.Land()
		s.caller.gateway.recall(f)
		s.caller.detours.reserve(f, valueCopies*s.room, s.roomMade)
	default:
		s.fail(cmp.Or(lastingError(err), s.hindrance(time.Now()), neverSent(f.Ticket, err)))
	}
}

func (s *span) fail(err *wire.Error) {
	s.caller.gateway.fail(s.command, s.answered, err)
	s.endTurns(s.answered, s.spared(patience))
}

// endTurns is given what spared returns. The outage is not held against the commands behind those.
func (s *span) endTurns(answered time.Time, spared []*turn) {
	s.caller.detours.remove(s)
	for i := range s.turns {
		if t := &s.turns[i]; slices.Contains(spared, t) {
			s.caller.endTurn(t, time.Now())
		} else {
			s.caller.endTurn(t, answered)
		}
	}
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
