package resp

import (
	"context"

	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/streams"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file makes a gateway's connection a streams.Connection.

var errUndelivered = wire.Errorf(wire.Timeout, "memory is short, so any entries are pending and have not been sent; read them with a smaller COUNT, and with the id 0 unless you use NOACK")

func (g *forwarder) Output() *wire.Output { return g.conn.out }

func (g *forwarder) HungUp() bool { return g.conn.sender.HungUp() }

func (g *forwarder) Following() (commands []command.Args) {
	first, at := g.conn.parsed, 0
	for at < len(g.ahead) && &g.ahead[at] != first {
		at++
	}
	for at++; at < len(g.ahead) && g.ahead[at].call.Spec == first.call.Spec; at++ {
		commands = append(commands, g.ahead[at].args)
	}
	return commands
}

func (g *forwarder) BeforeSending(do func(context.Context)) {
	g.conn.budget.Member.Stop()
	do(g.conn.server.life)
	g.conn.budget.Member.Start()
}

func (g *forwarder) WithGroup(feed, name string, run streams.GroupCommand) *wire.Error {
	c := g.conn
	c.settle()
	ctx, stop := whileConnected(c.server.life, &c.budget, &c.sender)
	defer stop()
	var reply func(*wire.Output)
	c.budget.Member.Stop()
	err := g.upstream.UseGroup(ctx, feed, name, func(group *consumer.Group) (err error) {
		reply, err = run(ctx, group)
		return err
	})
	c.budget.Member.Start()
	c.breakBatch()
	c.replyFirst = true
	switch {
	case err != nil && err.Code != wire.Timeout && ctx.Err() != nil:
		return errWaitEnded
	case err != nil:
		return err
	}
	start := c.out.Mark()
	reply(c.out)
	if c.borrowForReply(start) != nil {
		return errUndelivered
	}
	return nil
}
