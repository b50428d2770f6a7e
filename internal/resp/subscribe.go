package resp

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// This file gives a gateway's callers watches in the form of Redis's pub/sub, which every client
// library speaks. A subscription to the channel "watch:" + prefix is a watch of that prefix.

// Subscription is one caller's watch in a gateway.
type Subscription interface {
	// Run sends messages, which never change, until ctx ends or send reports false. It returns false
	// if the caller has fallen too far behind, and must be cut off. It must be called exactly once.
	Run(ctx context.Context, send func(messages [][]byte) bool) bool
}

const (
	channelPrefix = "watch:"
	// maxChannels bounds the subscriptions of one connection.
	maxChannels = 256
	// sentBytesPerNanosecond is about how fast messages are sent.
	sentBytesPerNanosecond = 2
)

var (
	errGatewaysOnly = wire.Errorf(wire.Err, "a node has only some of the keys: subscribe through `tutti gateway`, or use the Go client's Watch")
	errChannel      = wire.Errorf(wire.Err, "the only channels are %sPREFIX, which tell of changes to the keys that start with PREFIX", channelPrefix)
	errManyChannels = wire.Errorf(wire.Err, "a connection may have at most %d subscriptions; watch a shorter prefix", maxChannels)
)

// subscribe serves SUBSCRIBE channel [channel ...]. Subscribing again starts afresh, with snapshots.
func (c *conn) subscribe(args command.Args) *wire.Error {
	if c.upstream == nil {
		return errGatewaysOnly
	}
	for _, channel := range args[1:] {
		if !bytes.HasPrefix(channel, []byte(channelPrefix)) {
			return errChannel
		}
		if len(channel)-len(channelPrefix) > kv.MaxKeyBytes {
			return errPrefix
		}
	}
	for _, arg := range args[1:] {
		channel := string(arg)
		c.endSubscription(channel)
		if c.quitting {
			return nil
		}
		if len(c.channels) >= maxChannels {
			return errManyChannels
		}
		subscription, err := c.upstream.Subscribe(channel[len(channelPrefix):], c.budget.borrower())
		if err != nil {
			return err
		}
		c.confirmChannel("subscribe", channel, len(c.channels)+1)
		c.settle()
		c.startSubscription(channel, subscription)
	}
	return nil
}

func (c *conn) startSubscription(channel string, subscription Subscription) {
	resp3 := c.resp3
	ctx, cancel := context.WithCancel(context.Background())
	pay := c.budget.payUntil(ctx)
	send := func(messages [][]byte) bool {
		out := newOutput()
		out.RESP3 = resp3
		for _, message := range messages {
			out.Push(3)
			out.Text("message")
			out.Text(channel)
			out.Value(message)
		}
		if pay(c.budget.processors, perPacket+time.Duration(out.Len()/sentBytesPerNanosecond)) != nil {
			freeOutput(out)
			return false
		}
		return c.replies.publish(out)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if !subscription.Run(ctx, send) {
			c.cutOff()
		}
	}()
	if c.channels == nil {
		c.channels = make(map[string]func())
	}
	c.channels[channel] = func() {
		cancel()
		<-ended
	}
}

// endSubscription returns when the channel's last message has its place among the replies.
func (c *conn) endSubscription(channel string) {
	if end := c.channels[channel]; end != nil {
		// A message may be waiting for room, behind commands that have not been forwarded yet.
		c.submitUnsent()
		end()
		delete(c.channels, channel)
	}
}

func (c *conn) endSubscriptions() {
	for channel := range c.channels {
		c.endSubscription(channel)
	}
}

// unsubscribe serves UNSUBSCRIBE [channel ...].
func (c *conn) unsubscribe(args command.Args) *wire.Error {
	var channels []string
	for _, arg := range args[1:] {
		channels = append(channels, string(arg))
	}
	if len(channels) == 0 {
		channels = slices.Sorted(maps.Keys(c.channels))
	}
	if len(channels) == 0 {
		c.out.Push(3)
		c.out.Text("unsubscribe")
		c.out.Null()
		c.out.Int(0)
	}
	for _, channel := range channels {
		c.endSubscription(channel)
		c.confirmChannel("unsubscribe", channel, len(c.channels))
		c.afterReply()
	}
	return nil
}

func (c *conn) confirmChannel(what, channel string, subscriptions int) {
	c.out.Push(3)
	c.out.Text(what)
	c.out.Text(channel)
	c.out.Int(int64(subscriptions))
}

// checkSubscribed returns why a command may not run beside subscriptions. In RESP2 its reply could
// not be told from a message. In either protocol, the subscriptions rest on the login that made them.
func (c *conn) checkSubscribed(h *handler) *wire.Error {
	if len(c.channels) == 0 {
		return nil
	}
	switch h.Name {
	case "subscribe", "unsubscribe", "ping", "quit", "reset":
		return nil
	case "auth", "hello":
	default:
		if c.resp3 {
			return nil
		}
	}
	return wire.Errorf(wire.Err, "Can't execute '%s': only SUBSCRIBE / UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", h.Name)
}

// pingSubscribed answers PING in the form that RESP2 uses beside subscriptions.
func (c *conn) pingSubscribed(args command.Args) *wire.Error {
	if len(args) > 2 {
		return command.ErrArity(args[0])
	}
	c.out.Array(2)
	c.out.Text("pong")
	c.out.Bulk(bytes.Join(args[1:], nil))
	return nil
}
