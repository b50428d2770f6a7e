package resp

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a gateway's front for CAS.WAIT, which the Go client carries out.
// Like Redis's blocking commands, it holds up the later commands of its own connection.

const (
	// hangUpEvery is how often a waiting connection is asked whether its client has gone.
	hangUpEvery = 5 * time.Second
	// waitCopies is how many times a wait's keys are held: here, and on the way to whatever wakes it.
	waitCopies = 2
)

var (
	errSeenVersion = wire.Errorf(wire.Err, "a version is a positive integer, or 0 for an absent key")
	errWaitEnded   = wire.Errorf(wire.TryAgain, "the wait was ended, because the connection is closing")
)

// parseSeen reads the keys and versions that follow a command's first argument.
func parseSeen(args command.Args) ([]watch.Seen, *wire.Error) {
	if len(args)%2 != 0 {
		return nil, command.ErrArity(args[0])
	}
	seen := make([]watch.Seen, 0, len(args)/2-1)
	for i := 2; i < len(args); i += 2 {
		version, ok := wire.ParseInt(args[i+1])
		if !ok || version < 0 {
			return nil, errSeenVersion
		}
		seen = append(seen, watch.Seen{Key: string(args[i]), Version: table.Seq(version)})
	}
	return seen, nil
}

// wait serves CAS.WAIT ms key version [key version ...].
func (g *forwarder) wait(args command.Args) *wire.Error {
	c := g.conn
	patience, err := command.ParseWait(args[1])
	if err != nil {
		return err
	}
	seen, err := parseSeen(args)
	if err != nil {
		return err
	}
	if err := c.pay(c.budget.Store, budget.PriceOf(waitCopies*c.call.Bytes(), budget.FreeReadBytes, budget.PerWrittenByte)); err != nil {
		return err
	}
	var loan fair.Loan
	defer c.budget.Cover(&loan, 0)
	if !c.budget.Cover(&loan, waitCopies*c.call.Cost()) {
		return budget.ErrNoBuffer
	}
	c.settle()
	end := time.Now().Add(patience)
	ctx, stop := whileConnected(c.server.life, &c.budget, &c.sender)
	defer stop()
	if loan > 0 || c.inputLoan > 0 {
		c.endWait.Store(&stop)
		defer c.endWait.Store(nil)
	}

	c.budget.Member.Stop()
	entries, err := g.upstream.Wait(ctx, end, seen)
	c.budget.Member.Start()
	// The time of later commands starts now, and the wait is not counted as latency.
	c.breakBatch()
	c.replyFirst = true
	if ctx.Err() != nil && c.budget.Account.Recalled() {
		return budget.ErrNoBuffer
	}
	if ctx.Err() != nil {
		return errWaitEnded
	}
	if err != nil {
		return err
	}
	if entries == nil {
		c.out.NullArray()
		return nil
	}
	return c.writeEntries(entries)
}

// whileConnected returns a context that ends at a shutdown or an eviction, and soon after the client hangs up.
func whileConnected(serverLife context.Context, b *budget.Budget, sender *Sender) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(serverLife)
	ignoreEviction := context.AfterFunc(b.Life, cancel)
	// The timer is armed only once the variable that it uses is set.
	var timer *time.Timer
	timer = time.AfterFunc(command.LongestWait, func() {
		if sender.HungUp() {
			cancel()
		} else if ctx.Err() == nil {
			timer.Reset(hangUpEvery)
		}
	})
	timer.Reset(hangUpEvery)
	return ctx, func() {
		cancel()
		ignoreEviction()
		timer.Stop()
	}
}

// writeEntries writes what CAS.GET would. It borrows for every value, since each is this caller's own copy.
func (c *conn) writeEntries(entries []table.Entry) *wire.Error {
	start := c.out.Mark()
	command.ValuesAndVersions.Begin(c.out, len(entries))
	for _, e := range entries {
		command.ValuesAndVersions.Add(c.out, e.Value, e.Version)
	}
	if copied, shared := c.out.Since(start); copied+shared > maxReply {
		c.out.Rewind(start)
		return errLongReply
	}
	return c.borrowForReply(start)
}
