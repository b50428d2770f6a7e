package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const feedsPath, peerFeedsPath = "/v1/feeds", "/member/v2/feeds"

// Feed is what an operator says of one. The rest is as in meta.Feed.
type Feed struct {
	Name      string        `json:"name"`
	Prefixes  []string      `json:"prefixes,omitzero"`
	Keep      time.Duration `json:"keep_ns,omitzero"`
	MaxMemory int64         `json:"max_memory,omitzero"`
}

// FeedStatus is a feed as the nodes that answer report it.
type FeedStatus struct {
	Feed
	ID uint64 `json:"id,string"`
	// BeginsWithGap is set if each new group does, since the name has been used before or the cluster has been restored.
	BeginsWithGap bool `json:"begins_with_gap,omitzero"`
	// Recording counts the ensembles, of so many, whose leaders are known to record it. Entries is what those keep.
	Recording int    `json:"recording"`
	Ensembles int    `json:"ensembles"`
	Entries   uint64 `json:"entries"`
	// Memory is the most that any node holds of it.
	Memory int64 `json:"memory"`
	// Groups is nil if the feed's home did not answer.
	Groups []GroupStatus `json:"groups"`
}

// GroupStatus is one group of a feed. Its lag is as in recorder.Lag.
type GroupStatus struct {
	Name       string  `json:"name"`
	Pending    int     `json:"pending"`
	Lag        uint64  `json:"lag"`
	LagSeconds float64 `json:"lag_seconds"`
	Used       float64 `json:"used"`
	// Gap is set if entries that it has not acknowledged were trimmed, or may have been lost.
	Gap bool `json:"gap"`
	// Warning is set if it has a gap, or has used half of the feed.
	Warning string `json:"warning,omitzero"`
}

// feedQuestion has, for each feed's ID and each of its groups, the first unacknowledged entries in the ensembles that a node holds.
// The node answers an empty one with those ensembles and its groups, and any other with the lags.
type feedQuestion map[uint64][]map[quorum.EnsembleID]uint64

// feedReport is what one node has of one feed.
type feedReport struct {
	Holds, Serves []quorum.EnsembleID
	Entries       uint64
	Memory        int64
	IsHome        bool
	Groups        []recorder.Standing
	Lags          []recorder.Lag
}

func (s *Server) reportFeeds(_ context.Context, q feedQuestion) (map[uint64]*feedReport, error) {
	n, reports := s.node.Load(), map[uint64]*feedReport{}
	survey := n.SurveyFeeds()
	for i := 0; survey != nil && i < len(survey.Feeds); i++ {
		f, stocks := &survey.Feeds[i], survey.Stocks[i]
		r := &feedReport{Memory: recorder.BytesSince(stocks, 0)}
		reports[f.ID] = r
		for _, unacknowledged := range q[f.ID] {
			now := cmp.Or(n.TimeOfDay(), table.Wall(time.Now().UnixMicro()))
			r.Lags = append(r.Lags, recorder.LagOf(f, stocks, unacknowledged, now, func(id quorum.EnsembleID, op kv.Op) { glance(n, id, op) }))
		}
		if len(q) > 0 {
			continue
		}
		for _, stock := range stocks {
			if r.Holds = append(r.Holds, stock.Ensemble); stock.Serves {
				r.Serves, r.Entries = append(r.Serves, stock.Ensemble), r.Entries+stock.Next-stock.First
			}
		}
		if home := new(recorder.Glance); glance(n, homeOf(n, f), home) {
			r.IsHome, r.Groups = true, home.Standings(f.ID)
		}
	}
	return reports, nil
}

func homeOf(n *node.Node, f *meta.Feed) quorum.EnsembleID {
	return quorum.EnsembleID(slot.Ensemble(feed.Home(f.Name), n.Ensembles()))
}

// glance runs an op that reads no key, if the node serves the ensemble.
func glance(n *node.Node, id quorum.EnsembleID, op kv.Op) bool {
	first, _ := slot.Range(int(id), n.Ensembles())
	return n.Read(first, &kv.Txn{MayPass: true, Pass: kv.Pass{Early: true}}, op)
}

// askAboutFeeds puts a question to this node and some others, and returns the answers.
func (s *Server) askAboutFeeds(ctx context.Context, nodes []*meta.Node, question func(quorum.NodeID) feedQuestion) map[quorum.NodeID]map[uint64]*feedReport {
	var mu sync.Mutex
	own, _ := s.reportFeeds(ctx, question(s.cfg.Self.ID))
	answers := map[quorum.NodeID]map[uint64]*feedReport{s.cfg.Self.ID: own}
	s.askOthers(nodes, func(n *meta.Node, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var answer map[uint64]*feedReport
		if s.peers().Call(ctx, n.PeerAddr, peerFeedsPath, question(n.ID), &answer) == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[n.ID] = answer
		}
	})
	return answers
}

// surveyFeeds asks the nodes that answer twice: for the groups' positions, and then how far those are behind.
// It leaves out the nodes that are known to be silent.
func (s *Server) surveyFeeds(ctx context.Context, silent func(*meta.Node) bool) []FeedStatus {
	state := s.node.Load().Meta()
	feeds := state.Cluster.Feeds.List()
	if len(feeds) == 0 {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes()), silent)
	reports := s.askAboutFeeds(ctx, nodes, func(quorum.NodeID) feedQuestion { return feedQuestion{} })
	all, standings := make([]FeedStatus, len(feeds)), map[uint64][]recorder.Standing{}
	for i, f := range feeds {
		status := FeedStatus{Feed: Feed{f.Name, f.Prefixes, f.Keep, f.MaxMemory}, ID: f.ID, Ensembles: state.Cluster.Ensembles}
		status.BeginsWithGap = f.MayHaveLostGroups(state.Cluster.Generation)
		// Nodes answer at different moments, so two may have served the same ensemble.
		served := map[quorum.EnsembleID]bool{}
		for _, byFeed := range reports {
			r := cmp.Or(byFeed[f.ID], new(feedReport))
			for _, ensemble := range r.Serves {
				served[ensemble] = true
			}
			if status.Entries, status.Memory = status.Entries+r.Entries, max(status.Memory, r.Memory); r.IsHome {
				status.Groups, standings[f.ID] = []GroupStatus{}, r.Groups
			}
		}
		status.Recording = len(served)
		all[i] = status
	}
	nodes = slices.DeleteFunc(nodes, func(n *meta.Node) bool { return reports[n.ID] == nil })
	lags := s.askAboutFeeds(ctx, nodes, func(id quorum.NodeID) feedQuestion { return askForLags(reports[id], standings) })
	for i, f := range feeds {
		for g, standing := range standings[f.ID] {
			var lag recorder.Lag
			for _, byFeed := range lags {
				if r := byFeed[f.ID]; r != nil && g < len(r.Lags) {
					lag.Add(r.Lags[g])
				}
			}
			all[i].Groups = append(all[i].Groups, groupStatus(standing, lag))
		}
	}
	return all
}

func askForLags(reports map[uint64]*feedReport, standings map[uint64][]recorder.Standing) feedQuestion {
	q := feedQuestion{}
	for id, r := range reports {
		q[id] = nil
		for _, standing := range standings[id] {
			positions := map[quorum.EnsembleID]uint64{}
			for _, ensemble := range r.Holds {
				positions[ensemble] = standing.Unacknowledged[ensemble]
			}
			q[id] = append(q[id], positions)
		}
	}
	return q
}

func groupStatus(s recorder.Standing, lag recorder.Lag) GroupStatus {
	g := GroupStatus{Name: s.Name, Pending: s.Pending, Lag: lag.Entries, LagSeconds: lag.Age.Seconds(), Used: lag.Used, Gap: s.Lost || lag.Trimmed}
	switch {
	case s.Lost:
		g.Warning = "has a GAP, since the cluster has lost data or been restored; its readers get FEEDGAP until XGROUP SETID"
	case lag.Trimmed:
		g.Warning = "has a GAP, since entries that it had not acknowledged were trimmed; its readers get FEEDGAP until XGROUP SETID"
	case lag.Used >= 0.5:
		g.Warning = "is FAR BEHIND, and will lose entries; start its readers, or give the feed more with `tutti feed add`"
	}
	return g
}

// withFeeds completes an assessment. A group that is behind leaves the cluster healthy.
func (s *Server) withFeeds(ctx context.Context, a *assessment) *assessment {
	a.Feeds = s.surveyFeeds(ctx, func(n *meta.Node) bool { return a.reports[n.ID] == nil })
	return a
}

func isDown(n *meta.Node) bool { return n.Down }

func (s *Server) feeds(r *http.Request) ([]FeedStatus, error) {
	select {
	case s.gathering <- struct{}{}:
		defer func() { <-s.gathering }()
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	return append([]FeedStatus{}, s.surveyFeeds(r.Context(), isDown)...), nil
}

// Feeds describes the cluster's feeds. It needs no root.
func (c *Client) Feeds(ctx context.Context) (list []FeedStatus, err error) {
	err = retry(ctx, func() error { return c.call(ctx, feedsPath, nil, &list) })
	return list, err
}

// reportFeedMetrics gives the groups of the feeds whose homes the node leads, so each comes from one node.
func (s *Server) reportFeedMetrics(m metric.Sink, n *node.Node) {
	survey := n.SurveyFeeds()
	if survey == nil {
		return
	}
	statuses := sync.OnceValue(func() []FeedStatus { return s.surveyFeeds(context.Background(), isDown) })
	for i, f := range survey.Feeds {
		m.Gauge("feed_bytes", "Memory taken by a feed's entries on this node.", float64(recorder.BytesSince(survey.Stocks[i], 0)), "feed", f.Name)
		if !slices.ContainsFunc(survey.Stocks[i], func(stock recorder.Stock) bool { return stock.Serves && stock.Ensemble == homeOf(n, &f) }) {
			continue
		}
		for _, status := range statuses() {
			for j := 0; status.Name == f.Name && j < len(status.Groups); j++ {
				g := status.Groups[j]
				labels := []string{"feed", f.Name, "group", g.Name}
				m.Gauge("feed_lag_entries", "Entries from a group's first unacknowledged ones on.", float64(g.Lag), labels...)
				m.Gauge("feed_lag_seconds", "Age of the oldest entry that a group has not acknowledged.", g.LagSeconds, labels...)
				m.Gauge("feed_lag_ratio", "How much of the feed's time or memory a group's lag takes. At 1 it may lose entries.", g.Used, labels...)
				m.Gauge("feed_gap", "Whether a group has lost entries.", metric.Truth(g.Gap), labels...)
			}
		}
	}
}
