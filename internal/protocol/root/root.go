// Package root makes the decisions of the root ensemble's leader: which nodes belong to the
// cluster, and which views each ensemble goes through. It does no I/O and reads no clock.
//
// Everything that must outlast a leader is in the metadata: the plan is each ensemble's
// Target. A Root holds only reports, requests and timers, and losing those delays a
// decision but never changes what may be decided.
package root

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// maxQueued bounds the waiting commands. A whole fleet may join at once.
const maxQueued = 2048

var (
	// ErrBusy refuses a command that may be sent again later.
	ErrBusy = errors.New("the root is busy; try again")
	// ErrStopped ends a command whose outcome is unknown. Every command is safe to repeat.
	ErrStopped = errors.New("the root's leader changed before the request was confirmed; send it again")
)

// Command is an operator's request, as a decision on the committed state. It returns
// changed copies of records, or the reason for refusing.
type Command func(*meta.State) ([]meta.Record, error)

type request struct {
	cmd  Command
	done func(error)
}

// Root is one term of the root's leader. It is not safe for concurrent use.
type Root struct {
	// Downtimes is that of the leader's node. Without it, only this term's time counts towards healing.
	Downtimes Downtimes

	now, due mono.Time
	queue    []request
	// waiting is the commands of the decision that is being committed.
	waiting             []func(error)
	committing, stopped bool

	leads map[quorum.EnsembleID]meta.Lead
	lost  map[quorum.NodeID]bool
	// overfull has the nodes that have reported a change of their room.
	overfull map[quorum.NodeID]bool
	// rooms is the same for its size.
	rooms map[quorum.NodeID]meta.Room
	// shrunk has the nodes whose limits have fallen since the last plan.
	shrunk quorum.List
	// aside is the same for being set aside.
	aside map[quorum.NodeID]bool
	// versions is the same for releases and stamps.
	versions map[quorum.NodeID]compat.Standing
	health   health
	offers   offers
	// pacedUntil is when more routine steps may begin.
	pacedUntil mono.Time
	// interrupted is a rebalance whose moves were called off for nodes that had a fault.
	interrupted interruption

	// Each of these passes reads every ensemble, so it runs only when something calls for it.
	mustPlan, mustMove, mustEven bool
	// stepped is set from the end of a step until no other can be taken.
	stepped bool
}

// New starts a term. Its first decision resumes whatever the metadata shows to be unfinished.
func New(now mono.Time) *Root {
	return &Root{
		now: now, due: now, mustPlan: true, versions: map[quorum.NodeID]compat.Standing{},
		leads: map[quorum.EnsembleID]meta.Lead{}, lost: map[quorum.NodeID]bool{}, overfull: map[quorum.NodeID]bool{}, aside: map[quorum.NodeID]bool{},
		rooms:  map[quorum.NodeID]meta.Room{},
		offers: offers{map[quorum.EnsembleID]meta.Offer{}, map[quorum.NodeID]taking{}, map[quorum.EnsembleID]bool{}},
		health: health{watches: map[quorum.NodeID]watch{}, bequests: map[quorum.NodeID]mono.Time{},
			shunned: map[quorum.NodeID]mono.Time{}, stalled: map[quorum.EnsembleID]bool{}},
	}
}

// Report takes in what a node has to tell. The next Decide acts on it.
func (r *Root) Report(now mono.Time, from quorum.NodeID, rep meta.Report) {
	for _, l := range rep.Leads {
		known := r.leads[l.Ensemble]
		if known.Epoch.Less(l.Epoch) {
			known.Epoch = l.Epoch
		}
		known.Installed = max(known.Installed, l.Installed)
		if l.Stalled > known.Stalled {
			known.Stalled, known.Founder = l.Stalled, l.Founder
		}
		r.leads[l.Ensemble] = known
	}
	for _, o := range rep.Offers {
		r.offers.waiting[o.Ensemble] = o
	}
	for _, id := range rep.Lost {
		r.lost[id] = true
	}
	if rep.RoomChanged {
		r.overfull[from] = rep.Overfull
	}
	if rep.Room != (meta.Room{}) {
		r.rooms[from], r.due = rep.Room, min(r.due, now)
	}
	if rep.AsideChanged {
		r.aside[from] = rep.Aside
	}
	if rep.Versions != (compat.Standing{}) {
		r.versions[from], r.due = rep.Versions, min(r.due, now)
	}
	suspected := false
	for _, id := range rep.Silent {
		suspected = r.health.suspect(now, id) || suspected
	}
	r.now = now
	if suspected || rep.RoomChanged || rep.AsideChanged || len(rep.Leads)+len(rep.Offers)+len(rep.Lost) > 0 {
		r.due = min(r.due, now)
	}
}

// Submit queues a command. done is called once: on refusal, on commit, or on Stop.
func (r *Root) Submit(cmd Command, done func(error)) {
	switch {
	case r.stopped:
		done(ErrStopped)
	case len(r.queue) >= maxQueued:
		done(ErrBusy)
	default:
		r.queue, r.due = append(r.queue, request{cmd, done}), min(r.due, r.now)
	}
}

// Due returns when Decide next has something to do, which may be in the past. It is
// mono.Never while the root is idle or a decision is being committed.
func (r *Root) Due() mono.Time {
	if r.committing || r.stopped {
		return mono.Never
	}
	return r.due
}

// Decide returns one batch of changed records, each key once, for the caller to commit
// atomically. s must be exactly the root's committed state. hears says whether this node,
// or most of the root's other members, have lately heard from one that Watching lists.
func (r *Root) Decide(now mono.Time, s *meta.State, hears func(quorum.NodeID) bool) []meta.Record {
	if r.committing || r.stopped {
		return nil
	}
	r.now, r.due = now, mono.Never
	if !r.health.resumed {
		r.health.resume(now, s)
	}
	d := &draft{State: s}
	if r.mustPlan || r.mustMove {
		r.removeEmptyNodes(d)
	}
	// Losses come first, because a command to give up data depends on them.
	r.recordLost(d)
	r.recordRoom(d)
	r.recordSizes(d)
	r.recordAside(d)
	r.recordVersions(d)
	r.runCommands(d)
	r.checkHealth(d, hears)
	switch {
	case d.AwaitsCensus():
		// The root finishes its own founding, and leaves all other views as they are.
		maps.DeleteFunc(r.leads, func(id quorum.EnsembleID, _ meta.Lead) bool { return id != quorum.Root })
		r.recordLeads(d)
	case s.AwaitsCensus():
		r.due = now // The census is committed first.
	default:
		r.decideViews(d, s, hears)
	}
	finishUpgrade(d)
	records := d.changes()
	if r.committing = len(records) > 0; !r.committing {
		r.answer(nil)
	}
	return records
}

// decideViews is the part of a decision that concerns the ensembles.
func (r *Root) decideViews(d *draft, s *meta.State, hears func(quorum.NodeID) bool) {
	r.recordOffers(d)
	learned := r.recordLeads(d)
	r.endShunning(d.State)
	if r.mustPlan || r.interrupted.lapsed(r.now) {
		r.mustPlan, r.mustMove = false, true
		r.displaceLostQuota(d)
		r.plan(d)
		clear(r.health.stalled)
		r.noteForNextLeader(d)
	}
	if len(r.interrupted.missed) > 0 {
		r.due = min(r.due, r.interrupted.until)
	}
	if r.mustMove {
		r.move(d, s, learned, hears)
	}
}

// Committed says that the last non-empty decision is committed and in the node's metadata.
func (r *Root) Committed() {
	r.committing = false
	r.answer(nil)
}

// Stop ends the term.
func (r *Root) Stop() {
	r.stopped = true
	for _, req := range r.queue {
		r.waiting = append(r.waiting, req.done)
	}
	r.queue = nil
	r.answer(ErrStopped)
}

// Watching returns the nodes that this one must exchange heartbeats with, so that Decide
// can tell whether they are down.
func (r *Root) Watching() quorum.List { return r.health.watching }

func (r *Root) answer(err error) {
	waiting := r.waiting
	r.waiting = nil
	for _, done := range waiting {
		done(err)
	}
}

// noteForNextLeader records in the nodes' records what this term is waiting for. The next one starts those waits again.
func (r *Root) noteForNextLeader(d *draft) {
	var changed []meta.Record
	for _, n := range d.Nodes() {
		noted := *n
		noted.Shunned = r.health.shunned[n.ID] != 0
		noted.Awaited = r.interrupted.missed.Has(n.ID)
		if noted != *n {
			changed = append(changed, clone(&noted))
		}
	}
	d.put(changed...)
}

// runCommands applies the queued commands in order, each to the result of the last.
func (r *Root) runCommands(d *draft) {
	queue := r.queue
	r.queue = nil
	for _, req := range queue {
		records, err := req.cmd(d.State)
		if err == nil && slices.ContainsFunc(records, d.isOfEarlierEra) {
			err = errAwaitsCensus
		}
		if err != nil {
			req.done(err)
			continue
		}
		r.waiting = append(r.waiting, req.done)
		r.mustPlan = r.mustPlan || len(records) > 0
		// Whatever has called for even leaders came before this command.
		r.mustEven = r.mustEven && !choosesLeaders(d.State, records)
		d.put(records...)
	}
}

// sortedKeys returns a map's keys in order, so that no decision depends on the order of a map.
func sortedKeys[K quorum.NodeID | quorum.EnsembleID, V any](m map[K]V) []K {
	return slices.Sorted(maps.Keys(m))
}

// leases scales a wait to the cluster's lease, which is its measure of how slow a healthy node can be.
func leases(s *meta.State, n float64) time.Duration {
	return time.Duration(n * float64(s.Cluster.Lease))
}
