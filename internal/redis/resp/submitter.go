package resp

import (
	"slices"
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
	// party, unless nil, has the last request of the last input, and may not have been submitted yet.
	party *submitBatch
}

func (b *submitter) submitUnsent() {
	if len(b.unsent) > 0 {
		b.handOver(b.ready(b.unsent))
	}
	b.forgetUnsent()
	b.releaseHeldBack()
}

// largestLone keeps a party from costing more than a batch.
const largestLone = submitBatchCost / largestParty

// gatherLone follows the last request of some input. If that is alone, it may be left to start with those of other connections.
func (b *submitter) gatherLone() {
	if len(b.unsent) != 1 || b.unsentCost > largestLone {
		return
	}
	b.hand(b.ready(b.unsent))
	b.party = b.conn.budget.gathering.join(b.conn.server, b.handed)
	b.hand(nil)
	b.forgetUnsent()
}

// catchUp must come before the next input runs, which would otherwise overtake what gatherLone has left.
func (b *submitter) catchUp() {
	if b.party != nil {
		b.conn.budget.gathering.submit(b.conn.server, b.party)
		b.party = nil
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
	member := b.conn.budget.member
	member.Charge(perBatch + time.Duration(writes)*perCommit)
	underWay := b.conn.budget.brake.Begin(member, writes)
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
	if c.server.turnstiles.closedGates.Load() > 0 {
		b.releaseHeldBack()
		requests = slices.DeleteFunc(requests, b.refusedAtGate)
	}
	b.heldBack = 0
	return requests
}

// refusedAtGate makes a write wait while a script has closed its ensemble's gate. But it shares its connection with other
// callers' writes to other ensembles, and its sender knows to try again. So it is soon refused, and then the result is true.
func (b *submitter) refusedAtGate(req *submitted) bool {
	if !req.op.writes || b.conn.server.turnstileOf(req.Slot).gateOpensSoon() {
		return false
	}
	req.Finish(kv.Overloaded, 0)
	return true
}

// releaseHeldBack makes the submission that More has promised, and gives up any turn that was kept.
func (b *submitter) releaseHeldBack() {
	b.conn.keptTurn.release()
	if b.heldBack > 0 {
		b.heldBack = 0
		b.conn.budget.gathering.join(b.conn.server, nil)
	}
}

func (b *submitter) handOver(requests []*submitted) {
	b.hand(requests)
	b.conn.server.Backend.Submit(b.handed)
	b.hand(nil)
}

// hand replaces what is in handed.
func (b *submitter) hand(requests []*submitted) {
	b.handed = slices.Delete(b.handed, 0, len(b.handed))
	for _, s := range requests {
		b.handed = append(b.handed, &s.Request)
	}
}
