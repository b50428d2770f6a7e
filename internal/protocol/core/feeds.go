package core

import (
	"github.com/brightgate/tutti/internal/protocol/quorum"
	feeds "github.com/brightgate/tutti/internal/protocol/recorder"
)

// SurveyFeeds looks at what each peer holds of the feeds, or returns nil if there are none, and nothing is left of any.
// It may be called on any goroutine. It locks one peer at a time, and no lane.
func SurveyFeeds(c *Core) *feeds.Survey {
	settings := c.Meta().Cluster
	if settings.Feeds == "" && !c.ledger.hasFeeds() {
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

func (g *ledger) hasFeeds() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.needs.feeds > 0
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
