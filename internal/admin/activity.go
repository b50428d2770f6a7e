package admin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/admin/activity"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	activityPath  = "/v1/activity"
	peerDiaryPath = "/member/v2/diary"

	timePerPoint = 150 * time.Microsecond
)

// activityLog keeps this node's diary, and reads everybody's for whoever looks.
type activityLog struct {
	server   *Server
	diary    activity.Diary
	timeline activity.Timeline

	// mu is held while the nodes are asked, so that all who look share one answer, and no point is added twice.
	mu      sync.Mutex
	latest  document
	staleAt time.Time
}

// now is the fleet's time if that is known, so that all nodes end their steps together.
func (c *activityLog) now() time.Time {
	if wall := c.server.node.Load().TimeOfDay(); wall != 0 {
		return time.UnixMicro(int64(wall))
	}
	return time.Now()
}

// KeepDiary records the node's activity until ctx ends. It must follow Attach.
func (s *Server) KeepDiary(ctx context.Context) {
	for {
		due := time.Now().Add(activity.UntilStepEnds(s.activity.now()))
		if !wait.For(ctx, time.Until(due)) {
			return
		}
		node, counts := s.node.Load(), activity.CountsOf(s.front.Stats())
		counts.Syncs, counts.RoundTrips = s.cfg.Store.Commits(), node.RoundTrips()
		s.activity.diary.Record(activity.Reading{Due: due, At: time.Now(), Totals: counts, Pauses: node.Pauses()}, s.front.TakeHottest)
	}
}

type diaryPages struct {
	ID     quorum.NodeID
	Points []activity.Point
}

func (c *activityLog) read(_ context.Context, after uint64) (diaryPages, error) {
	return diaryPages{c.server.cfg.Self.ID, c.diary.After(time.Now(), after)}, nil
}

func (c *activityLog) ServeHTTP(w http.ResponseWriter, r *http.Request) { c.current().serve(w, r) }

// current is not bound to any request, because others may be waiting for it.
func (c *activityLog) current() document {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(c.staleAt) {
		return c.latest
	}
	s, asked := c.server, c.now()
	nodes := s.node.Load().Meta().Nodes()
	c.timeline.Add(asked, s.cfg.Self.Name, c.diary.After(time.Now(), c.timeline.Last(s.cfg.Self.Name)))
	// The longer nobody has looked, the more every node has to send, and this one to read.
	unread := min(time.Since(c.staleAt), activity.Span) / activity.Step
	s.askOthers(nodes, func(n *meta.Node, timeout time.Duration) {
		if !n.Down {
			timeout += unread * time.Duration(len(nodes)) * timePerPoint
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		// The points' ages are as of about now. Their way back can take seconds, when all nodes send all they have.
		sent := c.now()
		var pages diaryPages
		if s.peers().Call(ctx, n.PeerAddr, peerDiaryPath, c.timeline.Last(n.Name), &pages) == nil && pages.ID == n.ID {
			c.timeline.Add(sent, n.Name, pages.Points)
		}
	})
	var members []string
	for _, n := range nodes {
		if n.State < meta.Lost {
			members = append(members, n.Name)
		}
	}
	c.latest = newDocument(c.timeline.Report(asked, members))
	c.staleAt = time.Now().Add(refreshEvery(len(nodes)))
	return c.latest
}

// Activity returns the cluster's last minutes. It needs no root.
func (c *Client) Activity(ctx context.Context) (*activity.Report, error) {
	r := new(activity.Report)
	return r, c.call(ctx, activityPath, nil, r)
}
