package core

import (
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	feeds "github.com/brightgate/tutti/internal/protocol/recorder"
)

func newTips(settings *meta.Cluster) feeds.Tips { return feeds.NewTips(settings.Ensembles) }

// Tips returns the node's. It may be called on any goroutine.
func Tips(c *Core) feeds.Tips { return c.env.Tips }

// SurveyFeeds looks at what each peer holds of the feeds, or returns nil if there are none, and nothing is left of any.
// It may be called on any goroutine. It locks one peer at a time, and no lane.
func SurveyFeeds(c *Core) *feeds.Survey {
	settings := c.Meta().Cluster
	if settings.Feeds == "" && FeedBytes(c) == 0 {
		return nil
	}
	survey, at := feeds.NewSurvey(settings), c.instant()
	for i := range c.peers {
		if h := c.peers[i].Load(); h != nil && h.id != quorum.Root {
			h.mu.Lock()
			basis, serves := h.Inspect(at)
			survey.Add(h.id, &h.Keys, serves, basis.Committed)
			h.mu.Unlock()
		}
	}
	return survey
}

// FeedBytes returns the memory that all the node's peers have for feeds. It may be called on any goroutine.
func FeedBytes(c *Core) int64 {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	return c.ledger.needs.feeds
}

// reserveForFeeds follows the settings. What a node needs includes all the room of its feeds, and not their entries.
// So a feed that grows refuses no write.
func (c *Core) reserveForFeeds() {
	bytes := c.Meta().Cluster.Feeds.Reserved()
	more := usage{needed: bytes - c.reservedForFeeds}
	c.whole.needs.replace(&needs{}, &needs{memory: more, disk: more})
	c.reservedForFeeds = bytes
	c.whole.measureRoom()
}
