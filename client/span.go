package client

import "github.com/brightgate/tutti/internal/protocol/basket"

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
	// Reviewer and Stages may be nil.
	Reviewer Reviewer
	Stages   *Stages
}

// Reviewer follows a Span. It is called under no lock.
type Reviewer interface {
	// Deciding comes before the step by which the request may take effect is queued, and so before its Sender is asked.
	Deciding()
	// CallsOff is asked from time to time about a request that is slow. If it says so, the call ends as soon as its outcome is final,
	// and must not be used for another.
	CallsOff() bool
}

// Span makes c a call that passes such a command on. Its result is Reply.
func (c *Call) Span(s Span) {
	c.describe(kindSpan, true, "")
	c.slot, c.relay = 0, Relay{Group: s.Group, Payer: s.Payer, Sender: s.Sender}
	request := s.Request
	if request.Room = min(s.Room, basket.MaxRoom); s.Sender != nil {
		request.Caller = s.Sender.Caller()
	}
	c.named = &named{request: &request, several: s.Several, reviewer: s.Reviewer, stages: s.Stages}
	if s.Stages != nil {
		s.Stages.counted = 0
	}
}
