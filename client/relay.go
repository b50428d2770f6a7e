package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// Relay is commands that a proxy passes on for one of its callers, without looking at
// their replies. It is what `tutti gateway` uses; an application has no need of it.
//
// The commands have one slot, and run in order, each as a step of its own. The client sends them again only if none
// has changed anything, and otherwise hands over all the replies. Errors among them are not
// errors of the call.
type Relay struct {
	Slot int
	// Commands has from 1 to 256. They are not copied, and must stay unchanged until the call is done.
	Commands []Relayed
	// Writes is how many of the first may write. The others only read.
	Writes int
	// RESP3 selects the protocol of the replies.
	RESP3 bool
	// Costly lets them wait for their Payer's share of the node's time. Without it, any that is not ordinary gets mux.MustWait.
	Costly bool
	// Bundle makes them reads of any slots with the same leader as Slot, which may run in any order. They are
	// never sent again: refusals are handed over, and the call fails as soon as its node seems to have.
	Bundle bool
	// Payer is as in mux.Terms.
	Payer uint32
	// Group is below Groups. Ordinary calls of different groups share no connection, so none waits behind another group's.
	Group int
	// Sender, unless nil, is asked before each attempt to write.
	Sender Sender
}

// Relayed is one command. Its fields are the Body and ReplyLimit of a mux.Request.
type Relayed struct {
	Encoded    []byte
	ReplyLimit int
}

// Groups is how many groups a proxy may sort its callers into.
const Groups = 6

// Sender is whoever waits for the replies to a Relay.
type Sender interface {
	// Waiting reports whether the writes may still be sent. If not, the call ends with ErrNotApplied.
	// They get their deadline from now, which was read before the question, so no pause after
	// the answer can make them late. Waiting runs under a lock, and must not block.
	Waiting(now time.Time) bool
	// Caller tells senders apart, so that nodes can share their time and their room for saved replies among them.
	Caller() uint32
	// Prefetch is told that the call is about to be done, so that it can have memory loaded.
	Prefetch()
}

// Relay makes c a call that passes commands on. Its result is Replies.
func (c *Call) Relay(r Relay) {
	c.describe(kindRelay, r.Writes > 0, "")
	c.slot, c.relay = r.Slot, r
	if len(r.Commands) == 0 || len(r.Commands) > mux.MaxGroup || r.Bundle && r.Writes > 0 {
		c.invalid = fmt.Errorf("a relay has from 1 to %d commands, and a bundle none that writes", mux.MaxGroup)
	}
}

// appendRelayed appends a frame for each command, given the first.
func (c *Call) appendRelayed(out []byte, r mux.Request) []byte {
	commands := c.relay.Commands
	c.Replies, c.values = slices.Grow(c.Replies[:0], len(commands))[:len(commands)], c.values[:0]
	clear(c.Replies)
	if r.Flags |= mux.Relayed; c.relay.RESP3 {
		r.Flags |= mux.RESP3
	}
	if (c.write || c.relay.Costly) && c.relay.Sender != nil {
		r.Caller = c.relay.Sender.Caller()
	}
	for _, command := range commands[1:] {
		prefetch.Slice(command.Encoded[:1])
	}
	for i, command := range commands {
		if r.Flags &^= mux.More; !c.relay.Bundle && i+1 < len(commands) {
			r.Flags |= mux.More
		}
		r.Body, r.ReplyLimit = command.Encoded, uint32(command.ReplyLimit)
		out = mux.AppendRequest(out, &r)
		r.ID++
	}
	return out
}

// keepReply notes the reply to one of the commands. Only the last to come may stay in the connection's buffer.
func (c *Call) keepReply(index int, reply mux.Reply, last bool) {
	if !last {
		from := len(c.values)
		c.values = append(c.values, reply.Body...)
		reply.Body = c.values[from:]
	}
	c.Replies[index] = reply
}

// withdrawn reports whether the call has writes that its sender no longer waits for.
func (c *Call) withdrawn(now instant, client *Client) bool {
	return c.write && c.kind >= kindRelay && c.relay.Sender != nil && !c.relay.Sender.Waiting(client.born.Add(now))
}

func (c *Call) isPartlyAnswered() bool {
	return c.kind == kindRelay && slices.ContainsFunc(c.Replies, func(r mux.Reply) bool { return r.Body != nil })
}

// mayResendAll reports whether the node has turned down the first command and every write, for a reason that may pass.
func (c *Call) mayResendAll() bool {
	stands := func(r mux.Reply) bool { return !r.Status.MayResend(c.write) }
	return !c.relay.Bundle && !slices.ContainsFunc(c.Replies[:max(c.relay.Writes, 1)], stands)
}

// DecodeReply returns an encoded RESP2 reply in the form that [Client.Do] gives, or nil if it is malformed.
func DecodeReply(reply []byte) any {
	return (&parser{rest: reply}).checkedValue()
}

// Ensembles returns how many ensembles share the slots.
func (c *Client) Ensembles() int { return len(*c.routes.Load()) }

// LeaderNumber returns the place in Addrs of the node that the client believes to lead a slot.
func (c *Client) LeaderNumber(slot int) int { return c.routes.Load().of(slot).node.number }

// Addrs returns the addresses of all the nodes that the client has heard of.
func (c *Client) Addrs() []string {
	var addrs []string
	for _, n := range c.allNodes() {
		addrs = append(addrs, n.addr)
	}
	return addrs
}
