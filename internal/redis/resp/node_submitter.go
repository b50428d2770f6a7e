package resp

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// mostSubmitted is how many requests may share one turn at the node's lock.
const mostSubmitted = 64

// submitBatchCost ends a batch early when its requests are large.
const submitBatchCost = 512 << 10

func fillsBatch(requests, cost int) bool { return requests == mostSubmitted || cost >= submitBatchCost }

// submitter gives one connection's requests to the backend, in order and in batches.
type submitter struct {
	conn *conn
	// unsent is the requests that the backend has not been given yet.
	unsent     []*submitted
	unsentCost int
	// handed is empty between submissions.
	handed []*kv.Request
	// heldBack counts the scripts that have been submitted with More since the last submission without.
	heldBack int
}

// submitUnsent runs the requests at once. Only their packets and their sync may wait for those of other connections.
func (b *submitter) submitUnsent() {
	if len(b.unsent) > 0 {
		b.submitInCrowd(b.ready(b.unsent))
	}
	b.forgetUnsent()
	b.releaseHeldBack()
}

// crowd is all of a node's submitters. A packet costs as much as dozens of writes, so while submissions follow each
// other closely, the backend is told to expect more, until the goroutines that are ready have run.
type crowd struct {
	// lastAt is the ledger's time at which the latest submission ended, and submitting counts those under way.
	lastAt     atomic.Int64
	submitting atomic.Int32
	// ending is set while a goroutine has yet to make the submission that More has promised.
	ending atomic.Bool
}

// A submission that comes within crowdGap of another was ready to run meanwhile, so more are likely to be.
const crowdGap = 30 * time.Microsecond

// submitInCrowd also takes no requests, after some with More.
func (b *submitter) submitInCrowd(requests []*submitted) {
	server, all := b.conn.server, &b.conn.server.crowd
	crowded := all.submitting.Add(1) > 1 || all.ending.Load() || server.Ledger.Now()-time.Duration(all.lastAt.Load()) < crowdGap
	if len(requests) > 0 {
		requests[len(requests)-1].More = crowded
	}
	if len(requests) > 0 || !crowded {
		b.handOver(requests)
	}
	all.lastAt.Store(int64(server.Ledger.Now()))
	all.submitting.Add(-1)
	if crowded && all.ending.CompareAndSwap(false, true) {
		go func() {
			runtime.Gosched()
			all.ending.Store(false)
			server.Backend.Submit(nil)
		}()
	}
}

func (b *submitter) forgetUnsent() {
	b.unsent, b.unsentCost = slices.Delete(b.unsent, 0, len(b.unsent)), 0
}

// Other goroutines sync, acknowledge and answer a connection's writes. This is about what that takes for each batch and for each write.
const perBatch, perCommit = 30 * time.Microsecond, 2 * time.Microsecond

// countWrites charges the client for the writes among some requests, which are about to start.
func (b *submitter) countWrites(requests []*submitted) {
	writes := 0
	for _, s := range requests {
		if s.op.writes {
			writes++
		}
	}
	if writes == 0 {
		return
	}
	member := b.conn.budget.Member
	member.Charge(perBatch + time.Duration(writes)*perCommit)
	underWay := b.conn.budget.Brake.Begin(member, writes)
	for _, s := range requests {
		if s.op.writes {
			s.underWay, s.Waited = underWay, max(s.Waited, b.conn.waited()-freeWait)
		}
	}
}

// ready prepares requests for the backend, and returns all but those that a gate refuses. It overwrites the slice.
func (b *submitter) ready(requests []*submitted) []*submitted {
	c := b.conn
	b.countWrites(requests)
	if c.server.turnstiles.AnyClosed() {
		b.releaseHeldBack()
		requests = slices.DeleteFunc(requests, b.refusedAtGate)
	}
	b.heldBack = 0
	return requests
}

// refusedAtGate makes a write wait while a script has closed its ensemble's gate. But it shares its connection with other
// callers' writes to other ensembles, and its sender knows to try again. So it is soon refused, and then the result is true.
func (b *submitter) refusedAtGate(req *submitted) bool {
	if !req.op.writes || b.conn.server.turnstileOf(req.Slot).GateOpensSoon() {
		return false
	}
	req.Finish(kv.Overloaded, 0)
	return true
}

// releaseHeldBack makes the submission that More has promised, and gives up any turn that was kept.
func (b *submitter) releaseHeldBack() {
	b.conn.keptTurn.Release()
	if b.heldBack > 0 {
		b.heldBack = 0
		b.submitInCrowd(nil)
	}
}

func (b *submitter) handOver(requests []*submitted) {
	for _, s := range requests {
		b.handed = append(b.handed, &s.Request)
	}
	b.conn.server.Backend.Submit(b.handed)
	b.handed = slices.Delete(b.handed, 0, len(b.handed))
}
