package kv

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Op is an atomic operation on the keys of one ensemble.
type Op interface {
	// Run reads and writes through tx and keeps its result for itself. It may be called
	// several times, on any goroutine and under locks, so it must not block and must start
	// afresh each time. Only the last call counts, and only if the outcome is Done.
	Run(tx *Txn)
}

// Outcome says what became of a request.
type Outcome uint8

// Only after Done and Unknown can a request have had an effect.
const (
	// Done means that the last Run is committed, and its result may be shown.
	Done Outcome = iota
	// Moved means that another node leads the ensemble, or is about to.
	Moved
	// Electing means that the ensemble had no leader with a lease in time.
	Electing
	// Overloaded means that too much was waiting already.
	Overloaded
	// Late means that the request's deadline passed, or that it sat out a pause of this node.
	Late
	// NoQuorum means that too few of the ensemble's peers can be reached.
	NoQuorum
	// Full means that the write would grow a store that has no room.
	Full
	// OverBudget means that its client may have no more replies saved for now.
	OverBudget
	// OverQuota means that its user has reached a limit, which Request.Reason names.
	OverQuota
	// Undecided means that a request across slots has marked one of its keys.
	Undecided
	// TooLarge means that the write exceeds MaxWriteBytes.
	TooLarge
	// Closed means that an operator has yet to open the ensemble, after a restore or a loss of its data.
	Closed
	// PrefixClosed means that an import or a delete has some of its keys, which Request.Reason names.
	PrefixClosed
	// Renamed means that the ensemble's data has been given up since the client's name was the cluster's.
	Renamed
	// Unknown means that the write started but did not commit in time. It has either
	// taken effect or never will by the time any later read of its keys succeeds.
	Unknown
)

// Request is an Op on its way through an ensemble.
type Request struct {
	Op Op
	// Slot is the slot of its keys, by which a node finds their ensemble.
	Slot int
	// Pass is that of its client.
	Pass Pass
	// Hints is as in Txn.
	Hints []table.Hint
	// StartBy, unless zero, is the time on this node's clock after which Op must not write.
	StartBy mono.Time
	// Incarnation is the run of a node whose clock StartBy is on. Every run's clock starts afresh,
	// so for any other the deadline counts as passed.
	Incarnation quorum.Boot
	// Waited is taken off the time for which the request may wait, having been spent elsewhere on this node.
	Waited time.Duration
	// More, on the last request of a submission, says that another submission will follow at once,
	// even if an empty one. Until then the node need not send or sync anything.
	More bool
	// Trace, unless nil, is filled in before Finish if Op writes.
	Trace *Trace
	// Reason is filled in before Finish if the outcome is OverQuota or PrefixClosed.
	Reason string
	// Prefetch, unless nil, starts loading what Finish will use. It also lets a commit be told a little
	// later, under no lock, and so perhaps after the outcomes of later requests.
	Prefetch func(*Request)
	// Finish is called exactly once, perhaps before the submission returns, perhaps under
	// locks. It must not block or submit. The leader is set for Moved.
	Finish func(outcome Outcome, leader quorum.NodeID)
}
