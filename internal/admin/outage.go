package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Reason is why an ensemble is not serving or, for NoTime, why it serves everything but dates.
type Reason string

// The reasons, from the most passing to the most grave.
const (
	Electing   Reason = "electing"
	Creating   Reason = "creating"
	Restoring  Reason = "restoring"
	Closed     Reason = "closed"
	NoTime     Reason = "no-time"
	Stalled    Reason = "stalled"
	CutOff     Reason = "cut-off"
	Resuming   Reason = "resuming"
	Vetoed     Reason = "vetoed"
	Restarted  Reason = "restarted"
	NoMajority Reason = "no-majority"
	DataLost   Reason = "data-lost"
)

// Outage is the ensembles that are unavailable for one reason, and wait for the same nodes.
type Outage struct {
	Reason    Reason              `json:"reason"`
	Ensembles []quorum.EnsembleID `json:"ensembles"`
	// WaitingFor names the nodes that are missed or, for DataLost, those whose data is gone.
	WaitingFor []string `json:"waiting_for"`
	Why        string   `json:"why"`
	Remedy     string   `json:"remedy"`
	// Generation is the newest of their generations.
	Generation uint32 `json:"generation,omitzero"`
	// Waited is the longest that any of their running peers has been without a leader.
	Waited time.Duration `json:"waited_ns"`
	// ResumesIn is, for Resuming, how long it will be until the last of them stops waiting.
	ResumesIn time.Duration `json:"resumes_in_ns,omitzero"`
	// needed is set if declaring one of the nodes lost could give up data.
	needed bool
}

// diagnose follows the rules of elections (quorum.Rule.Elects) to find what holds one up.
func (a *assessment) diagnose(e *meta.Ensemble) (Reason, quorum.List) {
	var silent, unheard, gone, answering quorum.List
	votes := a.votes(e)
	for _, m := range only(e.View.Members(), e.View.Votes) {
		switch u := a.unsettled[peer{e.ID, m}]; {
		case a.reports[m] == nil && a.lost[m]:
			gone = append(gone, m)
		case a.reports[m] == nil:
			silent = append(silent, m)
		default:
			answering, unheard = append(answering, m), append(unheard, u.WaitingFor...)
			if u.Empty {
				gone = append(gone, m)
			}
		}
	}
	unheard = only(answering, unheard.Has)
	left, kept := e.View.Among(slices.Concat(silent, answering)), ^e.View.Among(gone)
	lostIncoming := only(e.View.New, func(m quorum.NodeID) bool { return a.lost[m] && a.reports[m] == nil })
	// Any other ensemble's change would be aborted or planned anew, but the root cannot do that to its own.
	rootIsStuck := e.ID == quorum.Root && e.View.Joint() && 2*len(lostIncoming) >= len(e.View.New)
	switch {
	case root.Salvaging(a.state, e) && len(silent) == 0 && len(lostIncoming) > 0:
		return DataLost, lostIncoming
	case e.View.Founding() && !rootIsStuck:
		return Creating, silent
	case !e.View.Rule().Intact(left, kept, votes.Old):
		return DataLost, only(e.View.Members(), func(m quorum.NodeID) bool {
			return gone.Has(m) && e.View.Old.Has(m) || e.View.Among(quorum.List{m})&votes.Old != 0
		})
	case rootIsStuck:
		return DataLost, lostIncoming
	case len(silent) > 0 && !majorityOfEach(e.View, answering):
		return NoMajority, silent
	case len(silent) > 0 && !e.View.Rule().Met(votes.Proven):
		where := func(says func(*report) bool) quorum.Set {
			return e.View.Among(only(answering, func(m quorum.NodeID) bool { return says(a.reports[m]) }))
		}
		votes.Excusing, votes.Trusting = where(func(r *report) bool { return r.Resumes }), where(func(r *report) bool { return r.Trusts })
		votes.Trusting &= votes.Proven | where(func(r *report) bool { return !r.OldDisk })
		if _, waitIsRunning := a.resumesIn(e); waitIsRunning && e.View.Rule().Elects(votes) {
			return Resuming, silent
		} else if !e.View.Rule().Intact(votes.Given, votes.Marked, votes.Old) && votes.Old != 0 {
			return Vetoed, silent
		}
		return Restarted, silent
	case len(unheard) > 0:
		return CutOff, unheard
	}
	return Electing, nil
}

// stalledBy returns the members that are behind, if a disk has stalled and the leader has no majority
// without them. Its lease does not show that, since a node whose disk has stalled still grants leases.
func (a *assessment) stalledBy(e *meta.Ensemble, l leadBy) quorum.List {
	members := e.View.Members()
	stalled := func(m quorum.NodeID) bool { return a.reports[m] != nil && a.reports[m].DiskStalled }
	if !slices.ContainsFunc(l.Behind, stalled) || majorityOfEach(e.View, members.Without(l.Behind...)) {
		return nil
	}
	return only(members, l.Behind.Has)
}

// cutOff reports whether a node is known to be running, although it has not answered.
func (a *assessment) cutOff(id quorum.NodeID) bool { return a.reports[id] == nil && a.heard[id] }

// silentClocks returns the nodes that are not lost, and have not answered.
func (a *assessment) silentClocks() (silent quorum.List) {
	for _, n := range a.state.Nodes() {
		if a.reports[n.ID] == nil && !a.lost[n.ID] {
			silent = append(silent, n.ID)
		}
	}
	return silent
}

// resumesIn returns how soon the first of an ensemble's peers will stop waiting for a missing one.
func (a *assessment) resumesIn(e *meta.Ensemble) (soonest time.Duration, resumes bool) {
	for _, m := range e.View.Members() {
		u := a.unsettled[peer{e.ID, m}]
		sooner := !resumes || u.ResumesIn < soonest
		if u.Resumes && sooner {
			soonest = u.ResumesIn
			resumes = true
		}
	}
	return soonest, resumes
}

// addTimes says how long an outage has lasted and, if that is known, how long it has to go.
func (a *assessment) addTimes(o *Outage) {
	for _, id := range o.Ensembles {
		e := a.state.Ensemble(id)
		if e == nil {
			continue
		}
		for _, m := range e.View.Members() {
			o.Waited = max(o.Waited, a.unsettled[peer{id, m}].Waited)
		}
		if o.Reason == Resuming {
			wait, _ := a.resumesIn(e)
			o.ResumesIn = max(o.ResumesIn, wait)
		}
	}
	o.tellTimes(o.WaitingFor)
}

// tellTimes puts the times into the explanation.
func (o *Outage) tellTimes(who []string) {
	if o.Waited >= time.Second {
		o.Why += fmt.Sprintf(" (%v so far)", o.Waited.Truncate(time.Second))
	}
	if o.Reason == Resuming {
		o.Remedy = fmt.Sprintf("Service resumes without %s in %v. %s", strings.Join(who, ", "), o.ResumesIn.Truncate(time.Second)+time.Second, o.Remedy)
	}
}

func only(list quorum.List, keep func(quorum.NodeID) bool) quorum.List {
	return slices.DeleteFunc(slices.Clone(list), func(m quorum.NodeID) bool { return !keep(m) })
}

func majorityOfEach(v quorum.View, nodes quorum.List) bool { return v.Rule().Met(v.Among(nodes)) }

func (a *assessment) addOutage(id quorum.EnsembleID, reason Reason, nodes quorum.List) *Outage {
	waitingFor := names(a.state, nodes)
	slices.Sort(waitingFor)
	needed := slices.ContainsFunc(nodes, func(m quorum.NodeID) bool { return !a.dispensable[m] })
	if reason == Restarted {
		// No node can show that nothing depends on the others, so the command will ask the operator.
		e := a.state.Ensemble(id)
		votes := a.votes(e)
		needed = !e.View.Rule().Intact(votes.Given, votes.Marked, votes.Old)
	}
	why, remedy := explain(reason, waitingFor, needed)
	if e := a.state.Ensemble(id); e != nil && (reason == Electing || reason == CutOff) {
		isFull := func(m quorum.NodeID) bool { return a.reports[m] != nil && a.reports[m].Full }
		if slices.ContainsFunc(e.View.Members(), isFull) {
			remedy += " A full peer may also lack the room to catch up: then free some disk, or raise the memory limit, on the nodes that are full."
		}
	}
	if e := a.state.Ensemble(id); e != nil && id != quorum.Root && reason == Creating && len(nodes) == 0 &&
		slices.ContainsFunc(e.View.New, func(m quorum.NodeID) bool { return a.lost[m] && a.reports[m] == nil }) {
		remedy = "A founder is lost. Unless a node is spare, start a new one to take its place."
	}
	o := a.outages[why+remedy]
	if o == nil {
		o = &Outage{Reason: reason, WaitingFor: waitingFor, Why: why, Remedy: remedy, needed: needed}
		a.outages[why+remedy] = o
		a.Unavailable = append(a.Unavailable, o)
	}
	o.Ensembles = append(o.Ensembles, id)
	if e := a.state.Ensemble(id); e != nil {
		o.Generation = max(o.Generation, e.View.Generation)
	}
	return o
}

// explain suggests declaring nodes lost only if none is needed, since that cannot be undone.
func explain(reason Reason, nodes []string, needed bool) (why, remedy string) {
	who, which := strings.Join(nodes, ", "), "NODE"
	if len(nodes) == 1 {
		which = who
	}
	startOrRecover := "Start " + who + ". If a machine is off, and will never come back: tutti recover --lost " + which
	if needed {
		startOrRecover = "Start " + who + ", or mend the network. A silent node may only be paused, or be serving beyond a cut, so ask from its side too. " +
			`Only if you have seen that its disk is destroyed, turn to "Give up lost data" in docs/operations.md.`
	}
	switch {
	case reason == Creating && len(nodes) > 0:
		return "waiting for " + who + ": a new ensemble needs all its peers", startOrRecover
	case reason == Creating:
		return "being created by the root", "Wait a moment."
	case reason == Restoring:
		return "closed to clients until a backup has been loaded in full", "If tutti restore has stopped, run it again with the same backup."
	case reason == Closed:
		return "closed to clients, because these keys have been restored from a backup or have lost data, so sales may be missing",
			"Send every lost change again from your own records, through `tutti gateway --replay`. Only then: tutti open"
	case reason == NoTime:
		remedy = "If this lasts, check the nodes' clocks, and the network."
		if len(nodes) > 0 {
			remedy = "Start " + who + ". If a machine is no longer wanted: tutti remove " + which
		}
		return "serving all but TIME and timers that name a time of day, such as EXAT, because the leader does not know the time: half of all nodes, drained ones included, must be running, with clocks that agree", remedy
	case reason == Stalled:
		return "waiting for " + who + ": a disk has stalled, and too few other peers are in step for a write to commit",
			`Free some space on, or mend, the disks that are marked "disk stalled", and start any node that is down. Service then resumes by itself. ` +
				"Empty no data directory: it may hold writes that few others do."
	case reason == CutOff:
		return "waiting for " + who + ": running, but not answering the other peers", "If this lasts, check the network between the peers, and the disk of " + who + "."
	case reason == Resuming:
		return "waiting for " + who + ": most peers have restarted, and the wait for the rest has not yet passed", "To resume sooner, start " + who + "."
	case reason == Vetoed:
		return "waiting for " + who + ": too few of the running peers are left without those whose disks are marked as old copies", startOrRecover
	case reason == Restarted:
		return "waiting for " + who + ": most peers have restarted, and none can tell whether its disk is old until all have answered", startOrRecover
	case reason == NoMajority:
		return "waiting for " + who + ": no majority of the peers is up", startOrRecover
	case reason == DataLost:
		return "the disks of " + who + " are lost, empty or old copies, so acknowledged writes may be on no surviving peer",
			"If those disks still exist, as when nodes have started from snapshots or before their volumes were mounted, first stop all those nodes, and then start them on " +
				"their original data directories: that loses nothing, unless the copies have served meanwhile, so keep those too. If a node has run on a second directory, as beneath a mount point, the data may be in that one, " +
				`and "When a node has started without its volume" in docs/operations.md says how to get at both. Otherwise make sure that each of those machines is off or wiped, ` +
				"and not just out of reach, unless it answers from an old copy. Then, to go on from what survives: tutti recover --accept-data-loss"
	}
	return "electing a leader", "Wait a moment."
}
