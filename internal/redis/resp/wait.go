package resp

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// CAS.WAIT is a loop: read the keys, and if they are as the client saw them, sleep until they may
// have changed. Its reply always comes from an ordinary read, which is what makes it linearizable.
// Like Redis's blocking commands, it holds up the later commands of its own connection.

const (
	// longestWait keeps times from overflowing. A longer wait is refused.
	longestWait = 365 * 24 * time.Hour
	// hangUpEvery is how often a waiting connection is asked whether its client has gone.
	hangUpEvery = 5 * time.Second
	// rereadAfter paces a wait that keeps being woken for nothing.
	rereadAfter = 5 * time.Millisecond
	// waitCopies is how many times a wait's keys are held: here, and on the way to whatever wakes it.
	waitCopies = 2
)

var (
	errWaitTime    = wire.Errorf(wire.Err, "the time to wait must be from 0 to %d milliseconds", longestWait.Milliseconds())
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

// casWait serves CAS.WAIT ms key version [key version ...].
func (c *conn) casWait(args command.Args) *wire.Error {
	ms, ok := wire.ParseInt(args[1])
	if !ok || ms < 0 || ms > longestWait.Milliseconds() {
		return errWaitTime
	}
	seen, err := parseSeen(args)
	if err != nil {
		return err
	}
	if err := c.pay(c.budget.store, priceOf(waitCopies*c.call.Bytes(), freeReadBytes, perWrittenByte)); err != nil {
		return err
	}
	var loan fair.Loan
	defer c.budget.cover(&loan, 0)
	if !c.budget.cover(&loan, waitCopies*c.call.Cost()) {
		return errNoBuffer
	}
	c.settle()
	end := time.Now().Add(time.Duration(ms) * time.Millisecond)
	ctx, stop := whileConnected(c.server.life, &c.budget, &c.sender)
	defer stop()
	if loan > 0 || c.inputLoan > 0 {
		c.endWait.Store(&stop)
		defer c.endWait.Store(nil)
	}

	x, err := executorFor(c, c.slot)
	if err != nil {
		return err
	}
	c.budget.member.Stop()
	entries, err := x.wait(ctx, end, seen)
	if isMoved(err) && steers(c) {
		x = c.forwarder
		entries, err = x.wait(ctx, end, seen)
	}
	c.budget.member.Start()
	// The time of later commands starts now, and the wait is not counted as latency.
	c.breakBatch()
	c.replyFirst = true
	if ctx.Err() != nil && c.budget.account.Recalled() {
		return errNoBuffer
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
	return x.answerWait(entries)
}

// whileConnected returns a context that ends at a shutdown or an eviction, and soon after the client hangs up.
func whileConnected(serverLife context.Context, b *budget, sender *kv.Sender) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(serverLife)
	ignoreEviction := context.AfterFunc(b.life, cancel)
	// The timer is armed only once the variable that it uses is set.
	var timer *time.Timer
	timer = time.AfterFunc(longestWait, func() {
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

func (l *local) answerWait(entries []table.Entry) *wire.Error {
	c := l.conn
	size := 0
	for _, e := range entries {
		size += len(e.Value)
	}
	if size <= maxReply {
		if err := c.pay(c.budget.store, priceOfRead(size)); err != nil {
			return err
		}
	}
	return c.writeEntries(entries, table.MaxValueBytes) // As in any read, the first value is free.
}

// answerWait borrows for every value: a gateway stores no keys, so each is this caller's own copy.
func (g *forwarder) answerWait(entries []table.Entry) *wire.Error {
	return g.conn.writeEntries(entries, 0)
}

// writeEntries writes what CAS.GET would. It borrows nothing for the first free bytes of shared values.
func (c *conn) writeEntries(entries []table.Entry, free int) *wire.Error {
	start := c.out.Mark()
	command.ValuesAndVersions.Begin(c.out, len(entries))
	for _, e := range entries {
		command.ValuesAndVersions.Add(c.out, e.Value, e.Version)
	}
	copied, shared := c.out.Since(start)
	weight := copied + max(shared-free, 0)
	var err *wire.Error
	if copied+shared > maxReply {
		err = errLongReply
	} else if !c.budget.cover(&c.replyLoan, weight) {
		err = errNoBuffer
	}
	if err != nil {
		c.out.Rewind(start)
	}
	return err
}

func (g *forwarder) wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]table.Entry, *wire.Error) {
	return g.passage.Wait(ctx, end, seen)
}

func (l *local) wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]table.Entry, *wire.Error) {
	c := l.conn
	backend, ok := c.server.Backend.(Watchable)
	if !ok {
		return nil, errNoWatches
	}
	_, ensembles, err := c.server.namedEnsemble(0)
	if err != nil {
		return nil, err
	}
	at := slot.Of(seen[0].Key)
	for round := 0; ctx.Err() == nil; round++ {
		last := !time.Now().Before(end)
		entries, err := l.readIfChanged(at, seen)
		if entries != nil || err != nil || last {
			return entries, err
		}
		if round > 1 {
			time.Sleep(rereadAfter)
		}
		woken := make(signal, 1)
		subscriber := backend.Hub().NewSubscriber(woken.send, c.budget.borrower())
		query := subscriber.Wait(quorum.EnsembleID(slot.Ensemble(at, ensembles)), 0, seen)
		query.Pass = l.tx.Pass
		backend.Watch(query)
		select {
		case <-woken:
		case <-time.After(time.Until(end)):
		case <-ctx.Done():
		}
		subscriber.Close()
	}
	return nil, errWaitEnded
}

// readIfChanged reads the keys as a request like any other, and returns nil if all are as they were seen.
func (l *local) readIfChanged(at int, seen []watch.Seen) ([]table.Entry, *wire.Error) {
	c := l.conn
	if err := c.pay(c.budget.store, priceOfArgs(2*len(seen))); err != nil {
		return nil, err
	}
	entries := make([]table.Entry, len(seen))
	err := l.readNow(at, func(tx *kv.Txn) {
		for i := range seen {
			entries[i], _ = tx.Get([]byte(seen[i].Key))
		}
	})
	if err != nil {
		return nil, err
	}
	for i := range seen {
		if entries[i].Version != seen[i].Version {
			return entries, nil
		}
	}
	return nil, nil
}

// readNow runs a read as a request like any other, and returns when its result may be shown.
func (r *reader) readNow(at int, read func(*kv.Txn)) *wire.Error {
	op := &survey{read: read}
	backend := r.server.Backend
	r.tx.MayPass = false
	if !backend.Read(at, &r.tx, op) {
		finished := make(signal, 1)
		backend.Submit([]*kv.Request{{Op: op, Slot: at, Pass: r.tx.Pass, Finish: func(outcome kv.Outcome, leader quorum.NodeID) {
			op.outcome = outcome
			op.leader = leader
			finished.send()
		}}})
		<-finished
	}
	switch op.outcome {
	case kv.Moved:
		return r.server.redirect(backend.Meta(), at, op.leader)
	case kv.Unknown:
		// All that the read can have written is the end of keys whose time is up, so it may be repeated.
		return failures[kv.Electing]
	}
	return failures[op.outcome]
}
