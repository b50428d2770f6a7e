package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

const (
	// A node has reportTimeout to answer for itself, and a little longer in a large cluster,
	// where it is this node that is slow. One recorded as down gets less.
	reportTimeout     = time.Second
	reportTimePerNode = 2 * time.Millisecond
	downReportTimeout = 300 * time.Millisecond
	gatherFanOut      = 128

	// While ensembles seem to be electing, a survey asks again, up to secondLooks times.
	secondLooks    = 3
	lookAgainAfter = 50 * time.Millisecond
)

// report is what one node knows first-hand.
type report struct {
	ID                                    quorum.NodeID
	Version                               string
	Versions                              compat.Standing
	Revision                              meta.Revision
	Confirmed, Leaving, DiskStalled, Full bool
	// Exhausted is set if the node has no room even for overwrites.
	Exhausted bool `json:",omitzero"`
	Clock     wallclock.Status
	// Spare is how much it can be given before it is nearly full.
	Spare int64 `json:",omitzero"`
	// UsersCompared says that other nodes have shown its users to be current, before the root could.
	UsersCompared bool `json:",omitzero"`
	// Arriving says what the node is waiting for, until its Arrival has ended.
	Arriving string `json:",omitzero"`
	// Aside says why the node is set aside, if it is.
	Aside     string
	Probation bool `json:",omitzero"`
	// AsideNeighbours speaks for nodes whose own reports are too large to get through.
	AsideNeighbours quorum.List `json:",omitzero"`
	// Heard lists the nodes that it knows to be running: the neighbours whose heartbeats arrive.
	Heard quorum.List `json:",omitzero"`
	// Silent lists those that it has not heard for a lease.
	Silent quorum.List `json:",omitzero"`

	Lost      quorum.List
	Restoring bool `json:",omitzero"`
	// Resumes and Trusts are set if its own copy of the settings has --resume-after, and --resume-with-majority.
	Resumes, Trusts bool `json:",omitzero"`
	OldDisk         bool `json:",omitzero"`
	// Leads lists the ensembles that it serves, and Unsettled its peers that are not plain
	// followers. Those are the great majority, and are left out.
	Leads     []lead
	Unsettled []unsettled
	Elections []election
	// ClosedPrefixes is of the ensembles that it serves.
	ClosedPrefixes closedPrefixes `json:",omitzero"`
	// Ahead is core.Status.Ahead, with each record encoded.
	Ahead [][]byte `json:",omitzero"`
	// At is by the node's own clock, for working out rates.
	At mono.Time
}

type lead struct {
	ID            quorum.EnsembleID
	Epoch         uint64
	View          quorum.Version
	Keys, Bytes   int            `json:",omitzero"`
	Reads, Writes uint64         `json:",omitzero"`
	Behind        quorum.List    `json:",omitzero"`
	Debts         ensemble.Debts `json:",omitzero"`
	Closed        bool           `json:",omitzero"`
}

type unsettled struct {
	ID              quorum.EnsembleID
	Unproven, Empty bool        `json:",omitzero"`
	WaitingFor      quorum.List `json:",omitzero"`
	// These are as in ensemble.Status.
	Resumes           bool          `json:",omitzero"`
	Waited, ResumesIn time.Duration `json:",omitzero"`
	// Renewed is set if its node has an old disk, on which it has been proven since.
	Renewed bool `json:",omitzero"`
}

type election struct {
	ID       quorum.EnsembleID
	Epoch    uint64
	At       table.Wall
	Handover bool `json:",omitzero"`
}

func (s *Server) report() *report {
	n := s.node.Load()
	status := n.Status()
	compared := s.userCheck.passed.Load() // before the metadata for which it speaks
	state, confirmed := s.metadata()
	s.cfg.Credentials.RefreshUsers()
	r := &report{
		ID: n.Self(), Version: s.cfg.Version, Versions: n.Gate.Standing(), Revision: state.Revision, Confirmed: confirmed,
		Leaving: status.Leaving, Clock: status.Clock, DiskStalled: status.DiskStalled, Full: status.Full, Exhausted: status.Exhausted, Lost: status.Lost,
		Restoring: state.Cluster.Restoring != 0, Resumes: state.Cluster.ResumeAfter > 0, Trusts: state.Cluster.ResumeWithMajority, OldDisk: status.OldDisk,
		Aside: status.Aside, Probation: status.Probation, Arriving: s.cfg.Arrival.reason(), UsersCompared: compared,
		AsideNeighbours: status.AsideNeighbours, Heard: status.Heard, Silent: status.Silent, At: n.Now(),
	}
	const keptParts = 20
	r.Spare = max(status.Headroom-(status.Needed+status.Headroom)/keptParts, 0)
	for _, p := range status.Peers {
		switch {
		case p.Serving:
			r.Leads = append(r.Leads, lead{p.ID, p.Leader.Number, p.View.Version, p.Keys, p.Bytes, p.Reads, p.Writes, p.Behind, p.Debts, status.Closed[p.ID]})
			r.ClosedPrefixes.addEnsemble(p.ID, p.Closed)
		case !p.Proven || !p.Marked || len(p.WaitingFor) > 0:
			r.Unsettled = append(r.Unsettled, unsettled{p.ID, !p.Proven, !p.Marked, p.WaitingFor, p.Resumes, p.Waited, p.ResumesIn, status.OldDisk && !p.Old})
		}
	}
	for _, e := range status.Ahead {
		r.Ahead = append(r.Ahead, meta.AppendRecord(nil, e, 0))
	}
	for _, e := range status.Elections[max(0, len(status.Elections)-recentElections):] {
		r.Elections = append(r.Elections, election{e.Ensemble, e.Epoch.Number, e.At, e.Handover})
	}
	return r
}

// status asks every node for its report. It needs no root, and no node but this one.
func (s *Server) status(r *http.Request) (*Status, error) {
	a, err := s.examine(r.Context(), runningIn(r), func(a *assessment) bool { return a.Healthy })
	if err != nil {
		return nil, err
	}
	status := s.withFeeds(r.Context(), a).Status
	status.AskInstead = a.betterInformed()
	if !r.URL.Query().Has("ensembles") {
		status.Details = nil
	}
	return status, nil
}

// examine makes a survey in its turn. If that is good enough so far, it also finds the followers that do not keep up.
func (s *Server) examine(ctx context.Context, running quorum.List, goodEnough func(*assessment) bool) (*assessment, error) {
	select {
	case s.gathering <- struct{}{}:
		defer func() { <-s.gathering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	a := s.survey(ctx, running)
	if goodEnough(a) && !a.collectDebts(ctx, s.gather) {
		a = s.assess(a.reports)
	}
	return a, nil
}

// survey gathers the nodes' reports, and assesses them. The caller may know of nodes that are running.
func (s *Server) survey(ctx context.Context, running quorum.List) *assessment {
	n := s.node.Load()
	gather := func(nodes []*meta.Node) map[quorum.NodeID]*report {
		reports := s.gather(ctx, nodes)
		own := reports[s.cfg.Self.ID]
		own.Heard = slices.Concat(own.Heard, running)
		return reports
	}
	reports := gather(n.Meta().Nodes())
	a := s.assess(reports)
	// Nodes answer at different moments, so during a handover neither may be seen to lead.
	// A vote that is on its way looks like a cut, and a node that has just started is about to have the time.
	// Beside a stalled disk, followers that are a moment behind a new leader look like an outage.
	electing := func(o *Outage) bool { return slices.Contains([]Reason{Electing, CutOff, NoTime, Stalled}, o.Reason) }
	for look := 0; look < secondLooks && slices.ContainsFunc(a.Unavailable, electing) && wait.For(ctx, lookAgainAfter); look++ {
		answered := slices.DeleteFunc(slices.Clone(n.Meta().Nodes()), func(n *meta.Node) bool { return reports[n.ID] == nil })
		reports = combine(reports, gather(answered))
		a = s.assess(reports)
	}
	return a
}

// assess judges reports by this node's metadata as it is now, and keeps only what may be shown.
func (s *Server) assess(reports map[quorum.NodeID]*report) *assessment {
	state, confirmed := s.metadata()
	a := assess(state, reports)
	if !meta.MayShowViews(state, confirmed) {
		a.withholdViews()
	}
	return a
}

// reassess returns a itself, unless this node's metadata has changed since a was made.
func (s *Server) reassess(a *assessment) *assessment {
	state, confirmed := s.metadata()
	if state == a.state && meta.MayShowViews(state, confirmed) == a.Confirmed {
		return a
	}
	later := s.assess(a.reports)
	later.Feeds = a.Feeds
	return later
}

// combine returns the later reports, in which an ensemble counts as led if it was in either round.
func combine(earlier, later map[quorum.NodeID]*report) map[quorum.NodeID]*report {
	for id, r := range later {
		if was := earlier[id]; was != nil {
			r.Leads = append(was.Leads, r.Leads...)
		}
	}
	return later
}

// gather returns the reports of the nodes that answer. Metadata that is to be judged by them must be read afterwards.
func (s *Server) gather(ctx context.Context, nodes []*meta.Node) map[quorum.NodeID]*report {
	var (
		mu      sync.Mutex
		reports = map[quorum.NodeID]*report{s.cfg.Self.ID: s.report()}
	)
	s.askOthers(nodes, func(n *meta.Node, timeout time.Duration) {
		if r := s.ask(ctx, n, timeout); r != nil {
			mu.Lock()
			defer mu.Unlock()
			reports[n.ID] = r
		}
	})
	s.awaitGossip(ctx, reports)
	return reports
}

// askOthers calls ask for each of some nodes but this one, for many at once.
func (s *Server) askOthers(nodes []*meta.Node, ask func(n *meta.Node, timeout time.Duration)) {
	sideBySide(nodes, gatherFanOut, func(_ int, n *meta.Node) {
		if n.State != meta.Removed && n.ID != s.cfg.Self.ID {
			ask(n, answerTimeout(n, len(nodes)))
		}
	})
}

// sideBySide calls ask for each of a list, for at most so many at once. Silence is an answer, so nothing fails.
func sideBySide[T any](all []T, atOnce int, ask func(int, T)) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, one := range all {
		group.Go(func() error {
			ask(i, one)
			return nil
		})
	}
	_ = group.Wait()
}

// answerTimeout is how long one node has to answer, when so many are asked at once.
func answerTimeout(n *meta.Node, asked int) time.Duration {
	if n.Down {
		return downReportTimeout
	}
	return reportTimeout + time.Duration(asked)*reportTimePerNode
}

// ask returns a node's report, or nil if that node does not answer. How it fails shows nothing: a pause or a
// cut is silent, a firewall can refuse the connection, and an address can lead to another machine.
func (s *Server) ask(ctx context.Context, n *meta.Node, timeout time.Duration) *report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := new(report)
	if err := s.peers().Call(ctx, n.PeerAddr, peerReportPath, nil, r); err != nil || r.ID != n.ID {
		return nil
	}
	return r
}
