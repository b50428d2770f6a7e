package resp

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file gives a gateway's callers watches in the form of Redis's pub/sub, which every client
// library speaks. A subscription to the channel "watch:" + prefix is a watch of that prefix.

// Subscription is one caller's watch in a gateway. It sends messages, which never change, until ctx ends or send reports false.
// It returns false if the caller has fallen too far behind, and must be cut off.
type Subscription func(ctx context.Context, send func(messages []Message) bool) bool

// Message is Head followed by Pieces. Those let subscribers share the bytes of a large one.
type Message struct {
	Head   []byte
	Pieces [][]byte
}

const (
	channelPrefix = "watch:"
	// maxChannels bounds the subscriptions of one connection.
	maxChannels = 256
	// sentBytesPerNanosecond is about how fast messages are sent.
	sentBytesPerNanosecond = 2
)

var (
	errChannel      = wire.Errorf(wire.Err, "the only channels are %sPREFIX, which tell of changes to the keys that start with PREFIX", channelPrefix)
	errManyChannels = wire.Errorf(wire.Err, "a connection may have at most %d subscriptions; watch a shorter prefix", maxChannels)
)

// subscriptions has, for each of a connection's channels, a function that ends it.
type subscriptions map[string]func()

// subscribe serves SUBSCRIBE channel [channel ...]. Subscribing again starts afresh, with snapshots.
func (g *forwarder) subscribe(args command.Args) *wire.Error {
	c := g.conn
	for _, channel := range args[1:] {
		if !bytes.HasPrefix(channel, []byte(channelPrefix)) {
			return errChannel
		}
		if len(channel)-len(channelPrefix) > table.MaxKeyBytes {
			return errPrefix
		}
	}
	for _, arg := range args[1:] {
		channel := string(arg)
		c.subscriptions.end(channel, c.executor)
		if c.quitting {
			return nil
		}
		if len(c.subscriptions) >= maxChannels {
			return errManyChannels
		}
		confirmChannel(c.out, "subscribe", channel, len(c.subscriptions)+1)
		c.settle()
		c.subscriptions.start(channel, g.upstream.Subscribe(channel[len(channelPrefix):], c.budget.Borrower()), c.outlet(), c.resp3)
	}
	return nil
}

func (all *subscriptions) start(channel string, subscription Subscription, to outlet, resp3 bool) {
	ctx, cancel := context.WithCancel(context.Background())
	pay := to.budget.PayUntil(ctx)
	send := func(messages []Message) bool {
		out := newOutput()
		out.RESP3 = resp3
		for _, message := range messages {
			out.Push(3)
			out.Text("message")
			out.Text(channel)
			out.Joined(message.Head, message.Pieces)
		}
		if pay(to.budget.Processors, perPacket+time.Duration(out.Len()/sentBytesPerNanosecond)) != nil {
			freeOutput(out)
			return false
		}
		return to.replies.publish(out)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if !subscription(ctx, send) {
			to.cutOff()
		}
	}()
	if *all == nil {
		*all = make(subscriptions)
	}
	(*all)[channel] = func() {
		cancel()
		<-ended
	}
}

// end returns when the channel's last message has its place among the replies.
func (all subscriptions) end(channel string, e executor) {
	if end := all[channel]; end != nil {
		// A message may be waiting for room, behind commands that have not been forwarded yet.
		e.submitUnsent()
		end()
		delete(all, channel)
	}
}

func (all subscriptions) endAll(e executor) {
	for channel := range all {
		all.end(channel, e)
	}
}

// unsubscribe serves UNSUBSCRIBE [channel ...].
func (c *conn) unsubscribe(args command.Args) *wire.Error {
	channels := args[1:]
	if len(channels) == 0 {
		channels = nil
		for _, channel := range slices.Sorted(maps.Keys(c.subscriptions)) {
			channels = append(channels, []byte(channel))
		}
	}
	if len(channels) == 0 {
		confirmNoChannel(c.out, "unsubscribe", 0)
	}
	for _, channel := range channels {
		c.subscriptions.end(string(channel), c.executor)
		confirmChannel(c.out, "unsubscribe", string(channel), len(c.subscriptions))
		c.afterReply()
	}
	return nil
}

// unsubscribeFromNothing serves PUNSUBSCRIBE and SUNSUBSCRIBE. There are no such subscriptions, but libraries end all kinds
// when they are done with a connection. As in Redis, the count is of ordinary channels and patterns, or else of shards' channels.
func (c *conn) unsubscribeFromNothing(args command.Args) *wire.Error {
	what, count := c.call.Spec.Name, 0
	if what == "punsubscribe" {
		count = len(c.subscriptions)
	}
	if len(args) == 1 {
		confirmNoChannel(c.out, what, count)
	}
	for _, channel := range args[1:] {
		confirmChannel(c.out, what, string(channel), count)
		c.afterReply()
	}
	return nil
}

func confirmNoChannel(out *wire.Output, what string, count int) {
	out.Push(3)
	out.Text(what)
	out.Null()
	out.Int(int64(count))
}

func confirmChannel(out *wire.Output, what, channel string, count int) {
	out.Push(3)
	out.Text(what)
	out.Text(channel)
	out.Int(int64(count))
}

// check returns why a command may not run beside subscriptions. In RESP2 its reply could
// not be told from a message. In either protocol, the subscriptions rest on the login that made them.
func (all subscriptions) check(h *handler, resp3 bool) *wire.Error {
	if len(all) == 0 {
		return nil
	}
	switch h.Name {
	case "subscribe", "unsubscribe", "punsubscribe", "sunsubscribe", "ping", "quit", "reset":
		return nil
	case "auth", "hello":
	default:
		if resp3 {
			return nil
		}
	}
	return wire.Errorf(wire.Err, "Can't execute '%s': only SUBSCRIBE / UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", h.Name)
}

// pingSubscribed answers PING in the form that RESP2 uses beside subscriptions.
func pingSubscribed(out *wire.Output, args command.Args) *wire.Error {
	if len(args) > 2 {
		return command.ErrArity(args[0])
	}
	out.Array(2)
	out.Text("pong")
	out.Bulk(bytes.Join(args[1:], nil))
	return nil
}
