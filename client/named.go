package client

import (
	"errors"
	"strings"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// named is what a call has if it names itself, or if its keys are in several slots.
type named struct {
	// request is set for kindSpan, and several too unless that is a CAS.DO.
	request  *basket.Request
	several  basket.Several
	reviewer Reviewer
	stages   *Stages

	// The rest is for any other. client is nil until it has been sent, and unknown until a copy has had that outcome.
	doubt   admission.RetryState
	client  *Client
	unknown error
}

// recognize follows the last argument of a command, and prepares those that get more than a single try in a single slot.
// It leaves the errors in malformed ones to the node.
func (c *Call) recognize(command string) {
	isOnce, isCancel := strings.EqualFold(command, "ONCE"), strings.EqualFold(command, "CAS.CANCEL")
	if c.pinned != nil || !isOnce && !isCancel && !strings.EqualFold(command, "CAS.DO") && (c.argc < 3 || basket.SeveralNamed(command) == 0) {
		return
	}
	args, p := make([][]byte, c.argc), parser{rest: c.request}
	for i := range args {
		args[i] = p.bulk()
	}
	if isOnce {
		name, _, _ := basket.ParseName(args)
		c.named = &named{doubt: admission.RetryState{Keep: name.Keep}}
	} else if isCancel {
		name, _ := basket.ParseCancel(args)
		c.named, c.keepsPlace = &named{doubt: admission.RetryState{Keep: name.Keep}}, true
	} else if request, several, err := basket.ParseAny(args); err == nil && request.Spans() {
		// Steps go on after the call is done, so it gives its arguments away.
		c.kind, c.request, c.named = kindSpan, nil, &named{request: request, several: several}
	} else if err == nil {
		c.named, c.keepsPlace = &named{doubt: admission.RetryState{Keep: request.Keep}}, request.Pays()
	}
}

// resend reports whether a call that has failed is being sent again. If not, it returns the call's error.
func (n *named) resend(call *Call, err error) (bool, error) {
	if reply, ok := errors.AsType[ServerError](err); ok && reply.Is(ErrLost) {
		return false, failure(ErrUnknown, reply) // Another copy would tell no more.
	}
	if n.client == nil {
		return false, err
	}
	if now := n.client.now(); errors.Is(err, ErrUnknown) {
		n.unknown = err
		n.doubt.Raise()
		call.deadline = now + n.doubt.Left(mono.Time(now), call.deadline-now)
		if now < call.deadline {
			n.client.sweeper.pause(call, now, false)
			return true, nil
		}
	}
	last := admission.Barred
	if isOwnError(err) {
		last = admission.Answered
	}
	switch {
	case n.doubt.Conclude(last) != admission.Unknown:
		return false, err
	case errors.Is(err, ErrClosed):
		return false, errAbandoned
	}
	return false, n.unknown
}
