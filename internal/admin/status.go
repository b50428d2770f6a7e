package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

const recentElections = 32

// TurningOff is how a Status shows meta.Cluster.ResumeTurningOff.
const TurningOff = "turning off"

// Status is the state of a whole cluster, as its nodes report it.
type Status struct {
	// Cluster is the id, which is the name but for what a loss adds to that. Address has the whole name.
	Cluster string          `json:"cluster"`
	Address address.Cluster `json:"address"`
	// Confirmed says that the root has confirmed the answering node's metadata since that node
	// started. Until then Revision and the ensembles' views are left out, and the nodes' states,
	// the counts of peers and moves, and the nodes that an outage waits for may be out of date.
	Confirmed bool          `json:"confirmed"`
	Revision  meta.Revision `json:"revision,omitzero"`
	// Outdated says why the answering node's metadata may be old, if so. Such a status gives no leave to stop, empty or give up a node.
	Outdated string `json:"outdated,omitzero"`
	// AskInstead is set if another node has newer metadata.
	AskInstead address.Address `json:"ask_instead,omitzero"`
	Peers      int             `json:"peers"`
	Lease      string          `json:"lease"`
	HealAfter  string          `json:"heal_after"`
	meta.Zoning
	// LostZone is a zone that is down, and whose peers have been given to the others as far as they may be.
	LostZone string `json:"lost_zone,omitzero"`
	// HealingHeldBack is set while too many nodes are down for their peers to be replaced.
	HealingHeldBack bool `json:"healing_held_back,omitzero"`
	// HealingLacksRoom says why the peers of the nodes that are down or leaving cannot all be replaced, if so.
	HealingLacksRoom string `json:"healing_lacks_room,omitzero"`
	// HealingLacksZones is the same if the nodes that could take them are in the wrong zones.
	HealingLacksZones string `json:"healing_lacks_zones,omitzero"`
	// ResumeAfter is a duration, and ResumeWithMajority is "true" or "false". Either may be TurningOff instead,
	// and then ResumeUnheard names the nodes that are not known to have heard.
	ResumeWithMajority string   `json:"resume_with_majority"`
	ResumeAfter        string   `json:"resume_after"`
	ResumeUnheard      []string `json:"resume_unheard,omitempty"`
	Upgrade            Upgrade  `json:"upgrade"`
	// Available means that every ensemble is serving, the root included, and with dates. Healthy means,
	// besides, that every peer is caught up and hears the others, no node is stuck or slow, no disk is old, no view is pending, and no list is short, lopsided or misplaced.
	Available bool `json:"available"`
	Healthy   bool `json:"healthy"`
	// Survives is left out if no ensemble has a leader, or the views are not shown or may be old.
	Survives *Survival `json:"survives,omitempty"`
	// RootLeader is empty while no node has the root's lease.
	RootLeader  string        `json:"root_leader"`
	Ensembles   Totals        `json:"ensembles"`
	Nodes       []*NodeStatus `json:"nodes"`
	Unavailable []*Outage     `json:"unavailable"`
	// Returned is left out unless a node that is recorded as lost is running.
	Returned *Returned    `json:"returned,omitempty"`
	Feeds    []FeedStatus `json:"feeds,omitempty"`
	// ClosedPrefixes refuse clients until an import or a delete has finished. That leaves Available and Healthy alone.
	ClosedPrefixes closedPrefixes `json:"closed_prefixes,omitempty"`
	// Elections are the most recent, newest first.
	Elections []Election `json:"elections"`
	// Details has every ensemble, root first, if the request had the parameter "ensembles".
	Details []EnsembleStatus `json:"details,omitempty"`
}

// Totals counts the ensembles that hold clients' keys.
type Totals struct {
	Total   int `json:"total"`
	Serving int `json:"serving"`
	// Degraded ensembles are serving, with a peer that is down or catching up, or with too few peers.
	Degraded int `json:"degraded"`
	// Full ensembles refuse new keys, for want of a majority with room. That leaves Healthy alone, since more room may take a rolling restart.
	Full int `json:"full,omitzero"`
	// Moving ensembles are changing their views, and Queued ones are waiting to.
	Moving int `json:"moving"`
	Queued int `json:"queued"`
	// Keys and Bytes leave out the Uncounted ensembles, which are those that are not serving.
	Uncounted int `json:"uncounted,omitzero"`
	Keys      int `json:"keys"`
	Bytes     int `json:"bytes"`
}

// NodeStatus describes a node that has not been removed.
type NodeStatus struct {
	Name  string          `json:"name"`
	ID    string          `json:"id"`
	Zone  string          `json:"zone"`
	Addr  address.Address `json:"addr"`
	State string          `json:"state"`
	// Up means that the node answered this request.
	Up bool `json:"up"`
	// CutOff means that it did not, and yet is running: other nodes hear it, or the operator does.
	CutOff bool `json:"cut_off,omitzero"`
	// OldRelease is set if it is CutOff, and has told the operator that it runs a release to which the others do not speak.
	OldRelease bool   `json:"old_release,omitzero"`
	Version    string `json:"version,omitempty"`
	// ClusterVersions is first-hand if it is up, and otherwise as it last told the root.
	ClusterVersions compat.Standing `json:"cluster_versions"`
	// Peers and Leads leave out the root. Behind counts the peers that are not caught up.
	Peers  int `json:"peers"`
	Leads  int `json:"leads"`
	Behind int `json:"behind"`
	// Keys and Bytes are those of the ensembles that it leads.
	Keys  int `json:"keys"`
	Bytes int `json:"bytes"`
	// Spare is how many bytes more its peers can need before it is 95% full.
	Spare int64 `json:"spare_bytes"`
	// Revision is how far gossip has brought its metadata. It is left out until that is confirmed.
	Revision meta.Revision `json:"revision,omitzero"`
	// OldDisk means that its disk is known to be an old copy, and that it has not yet caught up.
	OldDisk bool `json:"old_disk,omitzero"`
	// SetAside means that it is kept from leading. One of the warnings says why.
	SetAside bool     `json:"set_aside,omitzero"`
	Warnings []string `json:"warnings,omitempty"`
}

// EnsembleStatus is an ensemble's record, with the leader and epoch that are serving now.
type EnsembleStatus struct {
	View
	Serving bool     `json:"serving"`
	Behind  []string `json:"behind,omitempty"`
	Keys    int      `json:"keys"`
	Bytes   int      `json:"bytes"`
	Reads   uint64   `json:"reads"`
	Writes  uint64   `json:"writes"`
}

// Election is one change of leader.
type Election struct {
	Ensemble quorum.EnsembleID `json:"ensemble"`
	Leader   string            `json:"leader"`
	Epoch    uint64            `json:"epoch"`
	At       time.Time         `json:"at"`
	Handover bool              `json:"handover"`
}

// assessment works out a Status from metadata and the reports of the nodes that answered.
type assessment struct {
	*Status
	state   *meta.State
	reports map[quorum.NodeID]*report

	nodes       map[quorum.NodeID]*NodeStatus
	lost        map[quorum.NodeID]bool
	aside       map[quorum.NodeID]bool // by a neighbour's word
	heard       map[quorum.NodeID]bool // likewise, or by the operator's
	dispensable map[quorum.NodeID]bool // see findDispensable
	leads       map[quorum.EnsembleID]leadBy
	unsettled   map[peer]unsettled
	outages     map[string]*Outage
	// held is nil unless the root is lost, or its successor awaits a census.
	held root.Held
	// timeless is the ensembles that serve everything but dates, since their leaders do not know the time.
	timeless []quorum.EnsembleID
}

type leadBy struct {
	lead
	node quorum.NodeID
}

type peer struct {
	ensemble quorum.EnsembleID
	node     quorum.NodeID
}

func assess(state *meta.State, reports map[quorum.NodeID]*report) *assessment {
	c := state.Cluster
	a := &assessment{
		Status: &Status{
			Cluster: c.ID.String(), Address: address.OfCluster(state), Revision: state.Revision, Peers: c.Peers, Lease: c.Lease.String(), HealAfter: c.HealAfter.String(),
			ResumeAfter: c.ResumeAfter.String(), HealingHeldBack: root.HealingHeldBack(state), Zoning: c.Zoning, LostZone: root.GivenUpZone(state),
			Confirmed: true, Healthy: true, Ensembles: Totals{Total: c.Ensembles}, Unavailable: []*Outage{}, Elections: []Election{},
		},
		state: state, reports: reports,
		nodes: map[quorum.NodeID]*NodeStatus{}, lost: map[quorum.NodeID]bool{}, aside: map[quorum.NodeID]bool{},
		heard: map[quorum.NodeID]bool{},
		leads: map[quorum.EnsembleID]leadBy{}, unsettled: map[peer]unsettled{}, outages: map[string]*Outage{},
	}
	if err := root.HealingLacksRoom(state); err != nil {
		a.HealingLacksRoom = err.Error()
	}
	if err := root.HealingLacksZones(state); err != nil {
		a.HealingLacksZones = err.Error()
	}
	for _, r := range reports {
		a.index(r)
		a.ClosedPrefixes.add(r.ClosedPrefixes...)
	}
	for _, n := range state.Nodes() {
		a.addNode(n)
	}
	now, outdated := a.current()
	if outdated == nil {
		a.dispensable = now.findDispensable()
	}
	a.Upgrade = upgradeOf(state, a.nodes)
	if c.ResumeTurningOff {
		a.ResumeAfter = TurningOff
	}
	if a.ResumeWithMajority = strconv.FormatBool(c.ResumeWithMajority); c.MajorityTurningOff {
		a.ResumeWithMajority = TurningOff
	}
	if c.ResumeTurningOff || c.MajorityTurningOff {
		a.ResumeUnheard = a.nodesBefore(c.Revision)
	}
	for id := quorum.Root; int(id) < c.Ensembles; id++ {
		a.addEnsemble(id)
	}
	if len(a.timeless) > 0 {
		// They all wait for the same nodes, which may be hundreds.
		o := a.addOutage(a.timeless[0], NoTime, a.silentClocks())
		o.Ensembles = a.timeless
	}
	for _, o := range a.Unavailable {
		a.addTimes(o)
	}
	returned, next := a.findReturned(), ""
	if outdated == nil {
		a.Survives, next = now.survival(), now.nextToEmpty(returned)
	} else {
		a.Outdated = outdated.Error()
	}
	a.Returned = describeReturned(returned, next)
	a.Ensembles.Uncounted = a.Ensembles.Total - a.Ensembles.Serving
	a.Available = len(a.Unavailable) == 0
	a.Healthy = a.Healthy && a.Available && a.Survives != nil && !a.Survives.Lopsided && a.Survives.Short+a.Survives.Divided+a.Survives.Misplaced == 0
	// Shorter names first, so that n2 comes before n10.
	slices.SortFunc(a.Nodes, func(m, n *NodeStatus) int {
		return cmp.Or(len(m.Name)-len(n.Name), strings.Compare(m.Name, n.Name))
	})
	slices.SortFunc(a.Elections, func(e, f Election) int { return f.At.Compare(e.At) })
	a.Elections = a.Elections[:min(len(a.Elections), recentElections)]
	return a
}

// betterInformed returns the node with the newest metadata and a working disk, if the answering node is behind that.
func (a *assessment) betterInformed() (at address.Address) {
	newest := a.state.Revision
	for _, n := range a.state.Nodes() {
		if r := a.reports[n.ID]; r != nil && !r.DiskStalled && r.Revision > newest {
			at, newest = address.Of(n), r.Revision
		}
	}
	return at
}

// nodesBefore names the nodes that are not lost, and have not shown that their disks have a revision.
func (a *assessment) nodesBefore(revision meta.Revision) (behind []string) {
	for _, n := range a.state.Nodes() {
		r := a.reports[n.ID]
		reached := r != nil && r.Revision >= revision
		if !reached && !a.lost[n.ID] {
			behind = append(behind, n.Name)
		}
	}
	slices.Sort(behind)
	return behind
}

// withholdViews leaves out all that would show a view of metadata that is not confirmed. What
// remains is mostly first-hand, and is enough to tell why the root cannot confirm it.
func (a *assessment) withholdViews() {
	a.Confirmed = false
	a.Healthy = false
	a.Revision = 0
	a.Survives = nil
	if a.Returned != nil {
		// An old view is no ground for emptying a disk.
		a.Returned = explainReturned(a.Returned.Nodes, "")
	}
	for i := range a.Details {
		detail := &a.Details[i]
		firstHand := View{ID: detail.ID, Slots: detail.Slots}
		if detail.Serving {
			firstHand.Leader = detail.Leader
			firstHand.Epoch = detail.Epoch
		}
		detail.View = firstHand
		detail.Behind = nil
	}
}

func (a *assessment) index(r *report) {
	for _, id := range r.Lost {
		a.lost[id] = true
	}
	for _, id := range r.AsideNeighbours {
		a.aside[id] = true
	}
	for _, id := range r.Heard {
		a.heard[id] = true
	}
	// Nodes answer at different moments, so two may have led the same ensemble.
	for _, l := range r.Leads {
		if l.Epoch >= a.leads[l.ID].Epoch {
			a.leads[l.ID] = leadBy{l, r.ID}
		}
	}
	for _, u := range r.Unsettled {
		a.unsettled[peer{u.ID, r.ID}] = u
	}
	for _, e := range r.Elections {
		a.Elections = append(a.Elections, Election{e.ID, name(a.state, r.ID), e.Epoch, time.UnixMicro(int64(e.At)).UTC(), e.Handover})
	}
}

func (a *assessment) addNode(n *meta.Node) {
	a.lost[n.ID] = a.lost[n.ID] || n.State >= meta.Lost
	status := &NodeStatus{Name: n.Name, ID: n.ID.String(), Zone: n.Zone, Addr: address.Of(n), State: n.State.String(), ClusterVersions: n.Versions}
	a.nodes[n.ID] = status
	if n.State == meta.Removed {
		return
	}
	a.Nodes = append(a.Nodes, status)
	if a.lost[n.ID] {
		status.State = meta.Lost.String()
	}
	r := a.reports[n.ID]
	status.CutOff = a.cutOff(n.ID)
	if r == nil && a.aside[n.ID] {
		status.SetAside = true
		status.Warnings = []string{"SET ASIDE: its heartbeats arrive, but its report does not; check its network and MTU"}
	}
	if r == nil {
		return
	}
	status.Up, status.Spare = true, r.Spare
	status.Version, status.ClusterVersions = r.Version, r.Versions
	if r.Confirmed {
		status.Revision = r.Revision
	}
	warn := func(when bool, what string) {
		if when {
			status.Warnings = append(status.Warnings, what)
		}
	}
	warn(r.Leaving, "stopping")
	arriving := r.Arriving != "" && !a.lost[n.ID]
	warn(arriving, "not ready: "+r.Arriving)
	a.Healthy = a.Healthy && !arriving
	unheard := only(r.Silent, func(id quorum.NodeID) bool { return a.reports[id] != nil && !a.reports[id].DiskStalled })
	warn(len(unheard) > 0, "cannot hear "+strings.Join(names(a.state, unheard[:min(len(unheard), listedNodes)]), ", ")+"; check the network")
	warn(r.Full, "memory or disk full, refusing growth")
	warn(r.DiskStalled, "disk stalled")
	status.OldDisk = r.OldDisk && !a.lost[n.ID]
	warn(r.OldDisk, "its disk is an old copy, and it has not yet caught up")
	a.Healthy = a.Healthy && !status.OldDisk
	warn(r.Aside != "", "SET ASIDE: "+r.Aside)
	status.SetAside = r.Aside != ""
	seemsWell := r.Aside == "" || r.Probation
	a.Healthy = a.Healthy && seemsWell
	warn(!r.Clock.Known, "does not know the time: too few nodes answer, or their clocks disagree")
	a.Healthy = a.Healthy && r.Clock.Known
	warn(r.Clock.SystemError != 0, fmt.Sprintf("system clock is off by %v; using the fleet's time", r.Clock.SystemError.Round(time.Millisecond)))
	warn(!r.Confirmed, "metadata not confirmed by the root")
	warn(n.Down, "recorded as down")
}

func (a *assessment) addEnsemble(id quorum.EnsembleID) {
	e := a.latest(id)
	if e == nil {
		a.addOutage(id, Creating, nil)
		return
	}
	l, serving := a.leads[id]
	detail := EnsembleStatus{View: viewOf(a.state, e), Keys: l.Keys, Bytes: l.Bytes, Reads: l.Reads, Writes: l.Writes}
	// A leader takes no client's request under a founding view, and may not have heard of a later one.
	gone, doubted := a.inDoubt(e)
	detail.Serving = serving && !e.View.Founding() && a.nodes[l.node] != nil && !doubted
	detail.Leader = ""
	stalledBy := a.stalledBy(e, l)
	switch {
	case !detail.Serving:
		reason, waitingFor := a.diagnose(e)
		if doubted && reason != DataLost {
			reason, waitingFor = DataLost, gone
		}
		// Whatever else is wrong, nothing is to be given up while a member runs out of sight.
		if cut := only(e.View.Members(), a.cutOff); len(cut) > 0 && reason != Electing && reason != Resuming {
			reason, waitingFor = CutOff, cut
		}
		a.addOutage(id, reason, waitingFor)
	case len(stalledBy) > 0:
		// It keeps its leader, so that nobody takes a stalled root for one that must be founded again.
		detail.Serving = false
		detail.Leader, detail.Epoch, detail.Behind = name(a.state, l.node), l.Epoch, a.behind(e, l)
		a.addOutage(id, Stalled, stalledBy)
	case id != quorum.Root && a.reports[l.node].Restoring:
		detail.Serving = false
		a.addOutage(id, Restoring, nil)
	case l.Closed:
		detail.Serving = false
		detail.Leader, detail.Epoch, detail.Behind = name(a.state, l.node), l.Epoch, a.behind(e, l)
		a.addOutage(id, Closed, nil)
	default:
		detail.Leader, detail.Epoch, detail.Behind = name(a.state, l.node), l.Epoch, a.behind(e, l)
		if id != quorum.Root && !a.reports[l.node].Clock.Known {
			a.timeless = append(a.timeless, id)
		}
	}
	a.Details = append(a.Details, detail)
	if e.View.Changing() || len(e.Target) > 0 || l.View != e.View.Version || len(detail.Behind) > 0 {
		a.Healthy = false
	}
	if id == quorum.Root {
		a.RootLeader = detail.Leader
	} else {
		a.count(e, detail, l.node)
	}
}

// behind names the members that the ensemble cannot count on, and counts that against their
// nodes. A member whose metadata is unconfirmed is not behind, but the cluster is not yet healthy.
func (a *assessment) behind(e *meta.Ensemble, l leadBy) []string {
	var behind []string
	for _, m := range e.View.Members() {
		r := a.reports[m]
		if r != nil && !r.Confirmed {
			a.Healthy = false
		}
		if a.lost[m] || !a.caughtUp(e.ID, l, m) {
			behind = append(behind, name(a.state, m))
			if n := a.nodes[m]; n != nil && e.ID != quorum.Root {
				n.Behind++
			}
		}
	}
	return behind
}

// caughtUp reports whether a member is running, and holds all that its leader has committed.
func (a *assessment) caughtUp(id quorum.EnsembleID, l leadBy, member quorum.NodeID) bool {
	r := a.reports[member]
	return r != nil && !r.Leaving && !l.Behind.Has(member) && !a.unsettled[peer{id, member}].Unproven
}

// refusesGrowth reports whether so many members are known to be full that the others make no majority.
func (a *assessment) refusesGrowth(view quorum.View) bool {
	mayHaveRoom := func(m quorum.NodeID) bool { return a.reports[m] == nil || !a.reports[m].Full }
	return !majorityOfEach(view, only(view.Members(), mayHaveRoom))
}

func (a *assessment) count(e *meta.Ensemble, detail EnsembleStatus, leader quorum.NodeID) {
	if a.refusesGrowth(e.View) {
		a.Ensembles.Full++
	}
	for _, m := range e.View.Members() {
		if n := a.nodes[m]; n != nil {
			n.Peers++
		}
	}
	t := &a.Ensembles
	switch {
	case e.View.Founding():
	case e.View.Changing():
		t.Moving++
	case len(e.Target) > 0:
		t.Queued++
	}
	if !detail.Serving {
		return
	}
	t.Serving++
	t.Keys += detail.Keys
	t.Bytes += detail.Bytes
	n := a.nodes[leader]
	n.Leads++
	n.Keys += detail.Keys
	n.Bytes += detail.Bytes
	if len(detail.Behind) > 0 || isShort(a.state, e.View) {
		t.Degraded++
	}
}
