package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/turns"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// batch is the batch in hand.
type batch struct {
	// out is nil between batches.
	out      *wire.Output
	arrived  time.Time
	answered [monitor.Kinds]int
	// started counts its requests that were submitted.
	started  int
	keptTurn turns.Kept
}

// runBatch runs every complete request in the input.
func (c *conn) runBatch() *wire.Error {
	c.beginBatch()
	defer c.endBatch()
	c.executor.noteInput()
	ahead := newLookahead()
	defer ahead.free()
	rest := c.input
	for len(rest) > 0 && !c.quitting {
		size, err := c.parseAhead(ahead, rest)
		for i := range ahead.requests {
			if c.visit != nil {
				c.visit.requests++
				if c.visit.requests > maxStrangerRequests {
					return errTalkative
				}
			}
			if c.frames != nil {
				c.handleFrame(ahead, &ahead.requests[i])
			} else {
				c.handle(ahead, &ahead.requests[i])
			}
			c.afterReply()
			if c.quitting {
				return nil
			}
		}
		if err != nil {
			return err
		}
		if size == 0 {
			break
		}
		rest = rest[size:]
		// Lookups and blank requests never reach answer.
		if (len(ahead.requests) == 0 || len(ahead.lookups) > 0 && len(rest) > 0) && c.budget.Member.Steps(len(ahead.lookups)) {
			c.takeTurn(shortLine)
		}
	}
	if len(rest) < len(c.input) {
		c.input = append(c.input[:0], rest...)
	}
	c.slim()
	return nil
}

// shortPipeline is how many requests a connection may start at a time however many its client has under way.
const shortPipeline = 4

// afterReply sends what has been collected, if that is much.
func (c *conn) afterReply() {
	if c.queued {
		c.started++
	}
	if c.replyLoan > 0 || c.replyFirst {
		c.replyFirst = false
		c.settle()
		c.budget.Cover(&c.replyLoan, 0)
	} else if c.forwarder != nil && c.forwarder.writes && c.started >= shortPipeline && c.budget.Member.Congested() {
		// Otherwise a crowd of pipelines would start more than can be committed in time. A node need not do this, since the Go client
		// has a limit of its own, and shares a connection among callers who must not wait for each other's ensembles.
		c.forwarder.pace()
	} else if c.collected().Len() >= batchOutput {
		c.breakBatch()
	}
}

// slim lets go of what an unusually large request left behind.
func (c *conn) slim() {
	c.inbox.slim()
	c.call, c.op = command.Call{}, operation{}
	c.executor.slim()
}

func (c *conn) beginBatch() {
	c.out, c.arrived = newOutput(), time.Now()
	c.out.RESP3 = c.resp3
	if c.frames != nil {
		c.frames.out = newOutput()
	}
}

// collected returns the replies that the batch has yet to send.
func (c *conn) collected() *wire.Output {
	if c.frames != nil {
		return c.frames.out
	}
	return c.out
}

// endBatch sets the submitted requests going and sends the replies that are ready. It blocks
// while the client has too much waiting, which is how a client is slowed down.
func (c *conn) endBatch() {
	c.replies.holdForPublish()
	c.executor.submitUnsent()
	took := time.Since(c.arrived)
	for kind, n := range c.answered {
		if n > 0 {
			c.counters.Observe(monitor.Kind(kind), n, took)
		}
	}
	if reads := c.answered[monitor.Read]; reads > 0 {
		c.budget.Member.CountReads(reads)
	}
	if c.answered[monitor.Other] > 0 { // Only those change the session.
		c.profile.update(&c.session)
	}
	if took >= monitor.SlowAfter {
		c.noteSlowBatch(took)
	}
	c.answered, c.started = [monitor.Kinds]int{}, 0
	if f := c.frames; f != nil {
		c.sealFrame()
		freeOutput(c.out)
		c.out, f.out = f.out, nil
	}
	if !c.publish() || c.budget.Evicted() {
		c.quitting = true
	}
	c.out, c.op.out = nil, nil
}

// publish passes on the batch's replies, and waits for room. It reports whether the client can still be written to.
func (c *conn) publish() bool {
	if c.server.isNode() {
		return c.replies.publish(c.out)
	}
	// A gateway's connection never writes by itself, so that it can read ahead while the client does not read.
	c.replies.post(c.out)
	return c.awaitReplies(c.replies.hasRoom)
}

func (c *conn) breakBatch() {
	c.endBatch()
	c.beginBatch()
}

// settle waits until everything that this client has asked so far is answered.
func (c *conn) settle() { c.betweenBatches(func() { c.awaitReplies(c.replies.settled) }) }

// betweenBatches is for a wait that needs the requests so far to be under way.
func (c *conn) betweenBatches(wait func()) {
	c.endBatch()
	c.budget.Member.Stop()
	wait()
	c.budget.Member.Start()
	c.beginBatch()
}

func (c *conn) fail(err *wire.Error) {
	c.writeError(c.out, c.audienceFor(&c.call), err)
	if c.frames != nil {
		c.frames.status = statusOf(err)
	}
}

// writeError may be called on any goroutine.
func (c *conn) writeError(out *wire.Output, to audience, err *wire.Error) {
	c.counters.Errors[err.Code].Add(1)
	out.Error(to.word(err))
}
