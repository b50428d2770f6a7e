package ensemble

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/succession"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// Effects is everything that a peer does to the world. No method keeps its arguments or
// calls back into the peer. Saves made during one call of the peer reach the disk together
// or not at all.
type Effects interface {
	// Send sends a message at once, even to this node.
	Send(to quorum.NodeID, m *Message)
	// Answer sends a message once everything saved so far is on disk.
	Answer(to quorum.NodeID, m *Message)
	// Replicate is Send for a write, to other nodes, and gives it a Ticket. Those that are pulling get it whole. Until the needed
	// number of peers have signed for it, and again once it is committed, their acknowledgements may be held up a little.
	Replicate(inStep, pulling quorum.List, m *WriteMessage, needed int)
	// Acknowledge is Answer for an acknowledgement, which goes to the node of its epoch.
	Acknowledge(m *AckMessage)
	// SignFor is Acknowledge for a write, by a peer that is proven and has the write's view.
	SignFor(m *WriteMessage, generation lease.Generation)

	// SaveStanding saves a peer's Promised, View and ProvenAt.
	SaveStanding(id quorum.EnsembleID, d *Durable)
	// SaveMark notes that a peer's Mark or Clock has changed.
	SaveMark(id quorum.EnsembleID)
	// SaveWrite is SaveKey for each change of a write, and SaveMark. The mark's epoch must not have changed.
	SaveWrite(id quorum.EnsembleID, w *table.Write, after *Durable)
	SaveKey(id quorum.EnsembleID, change table.Entry)
	DropKeys(id quorum.EnsembleID)
	// SaveOriginal saves what a key is under the peer's mark, while SaveKey has saved something else for
	// its Draft. An entry that deletes says that the key is absent. DropOriginal takes that back for one
	// key, and DropOriginals for all.
	SaveOriginal(id quorum.EnsembleID, marked table.Entry)
	DropOriginal(id quorum.EnsembleID, key []byte)
	DropOriginals(id quorum.EnsembleID)
	// Afford returns Done if the disk's room.Credit covers so many more bytes. Otherwise it returns
	// Overloaded and has room made, or Full if none can be.
	Afford(bytes int, freeing bool) kv.Outcome

	// Done finishes a request that has a Prefetch with that outcome, at the latest just after the step.
	Done(req *kv.Request)

	// Notify tells the node of something that it may have to act on or count.
	Notify(id quorum.EnsembleID, event Event)
}

// Event is a change in a peer that matters beyond it.
type Event uint8

const (
	// ViewAdopted means that the peer's neighbours may have changed.
	ViewAdopted Event = iota
	// RouteChanged means that Route has a new result.
	RouteChanged
	// Elected and Inherited mean that the peer leads, by an election of its own accord or
	// by a handover.
	Elected
	Inherited
	// Installed means that the root may take the change of view to its next stage.
	Installed
	// Stuck means that Peer.Stuck has become true.
	Stuck
	// ProofChanged means that Peer.Proven has a new result, and what that rests on has been saved.
	ProofChanged
	// Withdrawn means that the peer has stopped leading, and has taken back its uncommitted writes.
	Withdrawn
	// FounderMissing means that Peer.Lead has a report, although the peer does not lead.
	FounderMissing
	// Overdue means that TakeOverdue has entries.
	Overdue
)

// Instant is what a node's clocks showed at one moment.
type Instant struct {
	Now     mono.Time
	Mileage elapsed.Mileage
	// Wall is zero if the node does not know the time of day.
	Wall table.Wall
}

// Env is what the peers of one lane share. The node keeps it current.
type Env struct {
	Effects
	*Host
	*Step
	scratch
}

// Host is what a node's peers know of it. Only a step of the whole node changes it.
type Host struct {
	Self   quorum.NodeID
	Boot   quorum.Boot
	Leases *lease.View
	// Meta returns the node's metadata.
	Meta func() *meta.State
	// Gate says which formats the node may write.
	Gate *compat.Gate

	// KnowsTime is set if Wall is zero only for a moment, until the node's next tick.
	KnowsTime bool
	// RoughTime returns the time of day for display, where a guess is better than nothing. Any goroutine may call it.
	RoughTime func() table.Wall
	// Clock reads the time afresh.
	Clock      func() mono.Time
	Milestones Milestones

	Health lease.Health
	// MayStandIn is set if this node is fit to lead, or is unfit only because it is draining or just full.
	// It would then serve as well as any, and may lead while it repairs a stranded member.
	MayStandIn bool
	// Leaving is set once this node has begun to stop.
	Leaving bool
	// AnyFull is set if this node or a neighbour has no room to grow. Reads use it under only their ensemble's lock.
	AnyFull atomic.Bool
	// Margin is how much growth this node can take beyond being full, and FullSince is when it last became so.
	Margin    int64
	FullSince mono.Time
	// shortages has the last word of each neighbour that is short of room.
	shortages map[quorum.NodeID]shortage
	// Lost lists the nodes whose disks are gone for good.
	Lost quorum.List
	// LastLoss is the generation of the cluster's name. Reads use it under only their ensemble's lock.
	LastLoss atomic.Uint32
	// ResumeAfter is meta.Cluster.ResumeAfter.
	ResumeAfter time.Duration
	// TrustsDisks is meta.Cluster.ResumeWithMajority, and Lineage knows what the neighbours say of this node's disk.
	TrustsDisks bool
	Lineage     *lineage.Book
	// DatesProofs reports whether the cluster's version has Durable.ProvenAt.
	DatesProofs func() bool
	// Still is zero except while the node takes part in a cut.
	Still Stillness

	// RepairLimits bounds each step of a repair.
	RepairLimits repair.Limits
	// DiskLags, unless it is nil, reports whether the store is taking in more than it can keep up.
	DiskLags func() bool
	// SyncTime returns how long the syncs of this node or a neighbour have lately taken.
	SyncTime func(quorum.NodeID) time.Duration

	Budgets *Budgets
	// Quotas is nil unless there are users to bound.
	Quotas *quota.Book
	// Pace limits campaigns, and slows what they repeat.
	Pace *succession.Pace
	// Hub takes the news of ensembles that are watched.
	Hub  *watch.Hub
	Tips recorder.Tips
}

// Step is the event in hand, which is for one lane or for the whole node. Its figures are the whole node's
// as of its start, plus what it has changed itself.
type Step struct {
	// Instant is when it began.
	Instant
	// WokeUntil is the end of the moments after a pause of this node, during which what it
	// reads from its sockets may be old, and its neighbours' silence means nothing.
	WokeUntil mono.Time
	Load
	// Needed is how much room this node's keys need, and Headroom how much they may grow before it is full. That can be negative.
	Needed, Headroom int64
	Budget           room.Budget

	// sweptWork is how much the peers have swept in the round of ticks that began at sweptAt.
	sweptAt   mono.Time
	sweptWork int

	// Commons is nil in the step of one lane, since others may be at work.
	*Commons
}

// Commons is what the peers of all lanes change, for elections, repairs and handovers.
type Commons struct {
	// Repairs paces the bytes that peers pull, and RepairedBytes counts them.
	Repairs       Throttle
	RepairedBytes uint64
	// RepairRoom is how much more repairs may keep before the node is cramped. It can be negative.
	RepairRoom int64
	// OnlyDraftsOverfill is set if the node would not be overfull without what repairs keep.
	OnlyDraftsOverfill bool
	repairTurns
	// copiedAt is when any peer last took in a sizeable step of a repair.
	copiedAt  mono.Time
	repairees map[quorum.NodeID]*repairee

	// Chores paces what a node may have to do in all its ensembles at once: handing them over, and
	// sealing a follower that has come back. Unpaced, those would hold up its clients.
	Chores Throttle
	// Reaches paces the requests to probe a stranded member.
	Reaches Throttle

	// Probes paces the bytes of probes.
	Probes Throttle
	// probedAt is when a peer last sent a probe. None does before probesPausedUntil.
	probedAt, probesPausedUntil mono.Time
}

// Load is what the requests and uncommitted writes of all a node's peers add up to.
type Load struct {
	// Waiting counts the requests that peers hold, and WaitingBytes what they have written.
	Waiting, WaitingBytes int
	// StalledBytes is what requests have written since the disk stalled, and zero while it works.
	StalledBytes int
	// growing is the most by which the writes that are waiting can grow the keys.
	growing int64
	// tailBytes is what the leaders keep in order to withdraw writes.
	tailBytes int
}

// Add adds what a step has changed.
func (load *Load) Add(before, after *Load) {
	load.Waiting += after.Waiting - before.Waiting
	load.WaitingBytes += after.WaitingBytes - before.WaitingBytes
	load.StalledBytes += after.StalledBytes - before.StalledBytes
	load.growing += after.growing - before.growing
	load.tailBytes += after.tailBytes - before.tailBytes
}

// finished takes off a request that has been answered.
func (load *Load) finished(w *waiter) {
	load.Waiting--
	load.WaitingBytes -= w.wrote
	load.growing -= w.grew
	invariant.Check(load.Waiting >= 0 && load.WaitingBytes >= 0, "a request is finished only once")
}

// scratch is space that every write uses, so that it allocates nothing.
type scratch struct {
	txn   kv.Txn
	write WriteMessage
	// recipients is those of write that are in step, and pullers the others.
	recipients, pullers quorum.List
	packing             table.Packing
	standers            [len(meta.Order{})]succession.Member
	// tracing is set while write is that of a request with a Trace.
	tracing   bool
	recording recorder.Scratch
}

// Every timeout scales with the lease, the one setting that says how slow the fleet may be.

// retry is how long to wait for an answer before asking again.
func (e *Env) retry() time.Duration { return e.Leases.Period() / 4 }

// turn is how long each peer in the succession has before the next one stands. Peers can disagree
// about who is first, so a term and one turn together must still make a quick failover.
func (e *Env) turn() time.Duration { return e.Leases.Period() / 5 }

// tokenWait is how long a peer that got no token for a campaign waits before it asks again.
func (e *Env) tokenWait(first bool) time.Duration {
	if first {
		return succession.TokenEvery
	}
	return e.retry()
}

// stall is how long an election may go without progress, where the disks are quick.
func (e *Env) stall() time.Duration { return 2 * e.Leases.Period() }

// diskWait is how long an answer may wait for a disk with the given time for a sync. Nobody waits for
// a disk that is slower still, since its node counts as down.
func (e *Env) diskWait(sync time.Duration) time.Duration { return 2 * min(max(sync, 0), e.stall()) }

// patience is how long a request may wait: long enough to sit out a failover.
func (e *Env) patience() time.Duration {
	return max(1200*time.Millisecond, 2*e.Leases.Period()+200*time.Millisecond)
}

// repairPatience is how long each side of a repair carries on without hearing from the other.
func (e *Env) repairPatience() time.Duration { return 16 * e.Leases.Period() }

// settling is how long a node must have been fit before it is handed back its leaderships.
func (e *Env) settling() time.Duration { return min(4*e.Leases.Period(), 5*time.Second) }

// firstRest is how long a member that has lost the turn is passed over, the first time.
func (e *Env) firstRest() time.Duration { return 2 * e.settling() }

// lastResort is how long an ensemble must be without a leader before it elects a node that is set aside.
func (e *Env) lastResort() time.Duration { return 8 * e.Leases.Period() }

// neighbour is Leases.Neighbour, extended to this node.
func (e *Env) neighbour(id quorum.NodeID) lease.Neighbour {
	if id == e.Self {
		return lease.Neighbour{Up: !e.Health.Stalled, Fit: e.Health.Fit, Aside: e.Health.Aside, Room: e.Health.Room, Boot: e.Boot}
	}
	return e.Leases.Neighbour(id)
}

// LastWork returns the bytes of values that the last transaction to run has set, copied or searched.
func (e *Env) LastWork() int { return e.txn.Work() }

// Lent sums up what requests count for until they end.
func (load *Load) Lent() int64 {
	return int64(load.Waiting+load.WaitingBytes+load.tailBytes) + load.growing
}
