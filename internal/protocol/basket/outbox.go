package basket

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// This file makes the steps. Their words and messages are cut from memory that a busy sender lends, and uses again.

// An Outbox has room for the steps of most rounds.
type Outbox struct {
	steps [8]Step
	words [128][]byte
	bytes [1 << 10]byte
}

// outgoing is a Coordinator's latest steps. Words and bytes are empty, and their capacity is where the next ones go.
type outgoing struct {
	steps []Step
	words [][]byte
	bytes []byte
}

// WriteTo has the next steps made in o, where they last until that is used again. Whoever calls it must do so before
// each Start, Handle and Renew.
func (c *Coordinator) WriteTo(o *Outbox) {
	c.outgoing = outgoing{o.steps[:0], o.words[:0], o.bytes[:0]}
}

// Prefetch has the memory loaded that every step needs. It may be called at any time.
func (c *Coordinator) Prefetch() { prefetch.ToWrite(&c.request, &c.outgoing) }

// keep takes over a message that has been appended to bytes.
func (c *outgoing) keep(message []byte) []byte {
	c.bytes = message[len(message):]
	return slices.Clip(message)
}

// send adds a step. Its message is nil, or has been appended to bytes. Some of the request's clauses may follow that.
func (c *Coordinator) send(s Step, key, message []byte, clauses []int) {
	if message != nil {
		message = c.keep(message)
	}
	args := append(c.words, c.keep(append(c.bytes, s.Command...)), key)
	if message != nil {
		args = c.appendClauses(append(args, message), clauses)
	}
	s.Args, c.words = slices.Clip(args), args[len(args):]
	c.steps = append(c.steps, s)
}

func (c *Coordinator) appendClauses(args [][]byte, clauses []int) [][]byte {
	for _, i := range clauses {
		args = append(args, c.request.Clauses[i].words...)
	}
	return args
}

func (c *Coordinator) sendHome(s Step, message []byte) {
	s.Slot = c.decision.Home
	c.send(s, c.request.Key, message, nil)
}

// tellHome sends a step that tidies, and names only the attempt.
func (c *Coordinator) tellHome(s Step) {
	s.Tidies = true
	c.sendHome(s, c.decision.Attempt.Append(c.bytes))
}

// tellDecider is tellHome for the slot that would commit the attempt.
func (c *Coordinator) tellDecider(s Step) {
	if s.Tidies = true; c.away {
		c.sendHost(s, c.host.Append(c.bytes), nil)
	} else {
		c.tellHome(s)
	}
}

// sendPart sends a step to the slot of its part.
func (c *Coordinator) sendPart(s Step, message []byte, clauses ...int) {
	p := &c.parts[s.part]
	s.Slot = p.Slot
	if c.holdsReply(p) {
		c.send(s, c.request.Key, message, clauses)
	} else {
		c.send(s, c.request.Clauses[p.clauses[0]].Key, message, clauses)
	}
}
