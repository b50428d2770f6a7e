package gateway

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// span is a command whose keys are in several slots. The Go client coordinates it.
//
// It needs no flight. Its caller is asked once its keys are marked, so a command that follows a hang-up either meets
// those marks and waits for them, or the request never commits.
type span struct {
	caller  *caller
	command *resp.Forwarded
	args    command.Args
	// room is how much of the command's ReplyLimit is for values.
	room int
	call client.Call
}

// valueCopies is how often a value is held on its way to the reply.
const valueCopies = 4

// Span implements resp.Upstream.
func (c *caller) Span(f *resp.Forwarded, call command.Call) {
	s := &span{caller: c, command: f, args: call.Args, room: f.ReplyLimit / valueCopies}
	s.call.Done = func(*client.Call) { s.ended() }
	var ahead orphans
	for key := range call.Keys() {
		ahead = append(ahead, c.gateway.flights.orphansIn(slot.Of(key))...)
	}
	if ahead == nil {
		s.start()
		return
	}
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), c.gateway.answerBy(f.Arrived))
		defer cancel()
		ahead.await(ctx)
		s.start()
	}()
}

func (s *span) start() {
	c, f := s.caller, s.command
	cluster := c.account.client.Load()
	switch s.call.Timeout = time.Until(c.gateway.answerBy(f.Arrived)); {
	case s.call.Timeout <= 0 && cluster == nil:
		f.Fail(notApplied(c.account.lastTrouble()))
	case s.call.Timeout <= 0:
		f.Fail(errNoReply)
	case cluster == nil:
		time.AfterFunc(retryAfter, s.start)
	default:
		s.call.Span(client.Span{Args: s.args, Room: s.room, Sender: s, Group: c.gateway.sources.groupOf(c.source, f.Writes)})
		cluster.Start(&s.call)
	}
}

// Waiting implements client.Sender.
func (s *span) Waiting(now time.Time) bool { return s.hindrance(now) == nil }

func (s *span) hindrance(now time.Time) *wire.Error {
	if !s.command.Writes {
		return nil
	}
	return s.caller.mayWrite(s.command, s.caller.gateway.pauses.instant(now), now)
}

// Prefetch implements client.Sender.
func (*span) Prefetch() {}

func (s *span) ended() {
	f, err := s.command, s.call.Err
	switch refusal := nodeError(err); {
	case err == nil:
		f.Reply(wire.Encode(f.RESP3, func(out *wire.Output) { writeSpanned(out, s.call.Reply) }))
	case errors.Is(err, client.ErrUnknown) && refusal != nil && refusal.Code == wire.Err:
		f.Fail(refusal) // Sending it again would tell no more.
	case !errors.Is(err, client.ErrNotApplied):
		f.Fail(errUnknown) // Its marks make that final, since no read of its keys succeeds before it is decided.
	case refusal != nil && refusal.Code == wire.TooBig:
		size, _ := strconv.Atoi(refusal.Text)
		s.room = size + size/8
		f.Reserve(valueCopies*s.room, s.roomMade)
	default:
		f.Fail(cmp.Or(lastingError(err), s.hindrance(time.Now()), notApplied(err)))
	}
}

func (s *span) roomMade(waited bool, err *wire.Error) {
	if waited {
		s.command.Arrived = time.Now()
	}
	if err != nil {
		s.command.Fail(err)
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
