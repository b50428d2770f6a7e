package core

import (
	"maps"
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	feeds "github.com/brightgate/tutti/internal/protocol/recorder"
)

// feeding is what a node keeps for feeds, apart from its peers.
type feeding struct {
	// reserved is as counted in the ledger.
	reserved int64

	mu sync.Mutex
	// asked has the trims that followers have asked for. Any that are dropped will be asked for again.
	asked []feeds.Trim
}

const mostAskedTrims = 1 << 16

func (f *feeding) onTrim(r *codec.Reader) {
	t := feeds.ReadTrim(r)
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Err() == nil && len(f.asked) < mostAskedTrims {
		f.asked = append(f.asked, t)
	}
}

// TakeAskedTrims may be called on any goroutine.
func (c *Core) TakeAskedTrims() (asked []feeds.Trim) {
	c.feeding.mu.Lock()
	defer c.feeding.mu.Unlock()
	asked, c.feeding.asked = c.feeding.asked, nil
	return asked
}

// AskForTrims sends each leader some, and counts as a call of the Core.
func (c *Core) AskForTrims(pleas map[quorum.NodeID][]feeds.Trim) {
	c.begin()
	for _, leader := range slices.Sorted(maps.Keys(pleas)) {
		c.buf = c.buf[:0]
		for _, t := range pleas[leader] {
			c.buf = t.Append(append(c.buf, tagTrim))
		}
		c.transmit(leader, GossipTraffic, c.buf)
	}
	c.end()
}

func newTips(settings *meta.Cluster) feeds.Tips { return feeds.NewTips(settings.Ensembles) }

// Tips returns the node's. It may be called on any goroutine.
func (c *Core) Tips() feeds.Tips { return c.env.Tips }

// SurveyFeeds looks at what each peer holds of the feeds, or returns nil if there are none, and nothing is left of any.
// It may be called on any goroutine. It locks one peer at a time, and no lane.
func (c *Core) SurveyFeeds() *feeds.Survey {
	settings := c.Meta().Cluster
	if settings.Feeds == "" && c.FeedBytes() == 0 {
		return nil
	}
	survey, at := feeds.NewSurvey(settings), c.instant()
	for i := range c.peers {
		if h := c.peers[i].Load(); h != nil && h.id != quorum.Root {
			h.mu.Lock()
			basis, serves := h.Inspect(at)
			survey.Add(h.id, &h.Keys, h.Route().Node, serves, basis.Committed)
			h.mu.Unlock()
		}
	}
	return survey
}

// FeedBytes returns the memory that all the node's peers have for feeds. It may be called on any goroutine.
func (c *Core) FeedBytes() int64 {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	return c.ledger.needs.feeds
}

// reserveForFeeds follows the settings. What a node needs includes all the room of its feeds, and not their entries.
// So a feed that grows refuses no write.
func (c *Core) reserveForFeeds() {
	bytes := c.Meta().Cluster.Feeds.Reserved()
	more := usage{needed: bytes - c.feeding.reserved}
	c.whole.needs.replace(&needs{}, &needs{memory: more, disk: more})
	c.feeding.reserved = bytes
	c.whole.measureRoom()
}
