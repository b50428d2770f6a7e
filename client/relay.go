package client

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// Relay is commands of one slot that a proxy passes on for one of its callers, without looking at
// their replies. It is what `tutti gateway` uses; an application has no need of it.
//
// The commands run in order, each as a step of its own. The client sends them again only if none
// has changed anything, and otherwise hands over all the replies. Errors among them are not
// errors of the call.
type Relay struct {
	Slot int
	// Encoded holds Args bulk strings: for each command the number of its arguments, and then those.
	// It is not copied, and must stay unchanged until the call is done.
	Encoded []byte
	Args    int
	// Commands is how many there are. The first Writes of them may write, and the others only read.
	Commands, Writes int
	// RESP3 selects the protocol of the replies.
	RESP3 bool
	// ReplyLimit bounds each reply. A command that would exceed it changes nothing, and gets TOOBIG.
	ReplyLimit int
	// Costly is for scripts, and for whatever else a node will not run on the connections that ordinary
	// commands share: there it changes nothing, and gets TOOBIG. A costly call has a connection to itself,
	// as long as no more than MaxCostly are under way to one node.
	Costly bool
	// Survey is for questions about whole ensembles, which share a connection with nothing else.
	Survey bool
	// Bundle, unless empty, takes the place of Encoded, Args and Commands. It has up to 255 reads of any slots
	// with the same leader as Slot. They are never sent again: refusals are handed over, and the call fails as soon
	// as its node seems to have.
	Bundle []Bundled
	// Group is below Groups. Ordinary calls of different groups share no connection, so none waits behind another group's.
	Group int
	// Sender, unless nil, is asked before each attempt to write.
	Sender Sender
}

// Bundled is one read, encoded as in a Relay.
type Bundled struct {
	Encoded []byte
	Args    int
}

func (c *Call) isBundle() bool { return c.kind == kindRelay && len(c.relay.Bundle) > 0 }

// appendBundle encodes each read as a request of its own, since those are what a node serves fastest.
func (c *Call) appendBundle(out []byte) []byte {
	for _, read := range c.relay.Bundle {
		prefetch.Slice(read.Encoded[:1])
	}
	for _, read := range c.relay.Bundle {
		out = append(append(appendHeader(out, '*', c.argc+read.Args), c.request...), read.Encoded...)
	}
	return out
}

// joinBundles makes one reply of those of each call, given how many each has. They must lie side by side in memory. It
// also returns the length of the last ones, if their call has more to come.
func joinBundles(replies [][]byte, counts []uint8) (joined [][]byte, early int) {
	joined = replies[:0]
	for ; len(replies) > 0 && len(counts) > 0; counts = counts[1:] {
		count, length := int(counts[0]), 0
		for _, reply := range replies[:min(count, len(replies))] {
			length += len(reply)
		}
		if count > len(replies) {
			return joined, length
		}
		joined, replies = append(joined, replies[0][:length]), replies[count:]
	}
	return append(joined, replies...), 0
}

func (r *Relay) mayWait() bool { return r.Costly || r.Survey }

// Groups is how many groups a proxy may sort its callers into.
const Groups = 6

// MaxCostly is how many connections to a node there may be for costly calls.
const MaxCostly = 256

// Sender is whoever waits for the replies to a Relay.
type Sender interface {
	// Waiting reports whether the writes may still be sent. If not, the call ends with ErrNotApplied.
	// They get their deadline from now, which was read before the question, so no pause after
	// the answer can make them late. Waiting runs under a lock, and must not block.
	Waiting(now time.Time) bool
	// Caller tells senders apart, so that nodes can share their room for saved replies among them.
	Caller() uint32
	// Prefetch is told that the call is about to be done, so that it can have memory loaded.
	Prefetch()
}

// Relay makes c a call that passes commands on. Its result is Replies.
func (c *Call) Relay(r Relay) {
	c.describe(kindRelay, r.Writes > 0, "TUTTI.RELAY")
	protocol := "2"
	if r.RESP3 {
		protocol = "3"
	}
	if r.mayWait() {
		protocol += "w"
	}
	var room [16]byte
	terms := append(room[:0], protocol...)
	if r.Writes > 0 && r.Sender != nil {
		terms = binary.LittleEndian.AppendUint32(terms, r.Sender.Caller())
	}
	addArg(c, terms)
	c.addNumber(int64(r.ReplyLimit))
	c.argc += r.Args
	c.slot = r.Slot
	c.relay = r
	c.relay.Commands = max(r.Commands, len(r.Bundle))
	if len(r.Bundle) > math.MaxUint8 || len(r.Bundle) > 0 && r.Writes > 0 {
		c.invalid = errors.New("a bundle has at most 255 commands, and none that writes")
	}
}

// withdrawn reports whether the call has writes that its sender no longer waits for.
func (c *Call) withdrawn(now instant, client *Client) bool {
	return c.write && c.kind >= kindRelay && c.relay.Sender != nil && !c.relay.Sender.Waiting(client.born.Add(now))
}

// splitReplies fills Replies. It returns an error that stands for the whole call if the node refused
// the request as such, or turned down the first command and every write for a reason that may pass.
func (c *Call) splitReplies(reply []byte) (ServerError, bool) {
	c.Replies = c.Replies[:0]
	if c.isBundle() {
		c.split(&parser{rest: reply})
		return "", false
	}
	if c.relay.Commands == 1 && !c.relay.mayWait() {
		c.Replies = append(c.Replies, reply)
	} else if reply[0] == '-' {
		return replyError(reply)
	} else {
		c.splitArray(reply)
	}
	if len(c.Replies) != c.relay.Commands {
		return "", false
	}
	for _, element := range c.Replies[:max(c.relay.Writes, 1)] {
		refusal, isError := replyError(element)
		if !isError || !refusal.verdict().MayResend(c.write) {
			return "", false
		}
	}
	return replyError(c.Replies[0])
}

func (c *Call) splitArray(reply []byte) {
	p, elements := parser{rest: reply}, c.relay.Commands
	if c.relay.mayWait() {
		elements++
	}
	p.array(elements)
	c.split(&p)
	if c.relay.mayWait() {
		c.Cost += time.Duration(p.number(':')) * time.Microsecond
	}
}

func (c *Call) split(p *parser) {
	for len(p.rest) > 0 && len(c.Replies) < c.relay.Commands {
		element := p.rest
		p.skip(1)
		c.Replies = append(c.Replies, element[:len(element)-len(p.rest)])
	}
}

// DecodeReply returns an encoded RESP2 reply in the form that [Client.Do] gives, or nil if it is malformed.
func DecodeReply(reply []byte) any {
	check := parser{rest: reply}
	check.skip(0)
	if check.bad {
		return nil
	}
	p := parser{rest: reply}
	return p.value()
}

// Ensembles returns how many ensembles share the slots.
func (c *Client) Ensembles() int { return len(*c.routes.Load()) }

// SlotLeader is [Client.Leader] for a slot.
func (c *Client) SlotLeader(slot int) string { return c.routes.Load().of(slot).node.addr }

// LeaderNumber is like SlotLeader, but returns the node's place in Addrs.
func (c *Client) LeaderNumber(slot int) int { return c.routes.Load().of(slot).node.number }

// Addrs returns the addresses of all the nodes that the client has heard of.
func (c *Client) Addrs() []string {
	var addrs []string
	for _, n := range c.allNodes() {
		addrs = append(addrs, n.addr)
	}
	return addrs
}
