package marks

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A part that is applied without a position joins all the writes since its prepare into one message. That must then wait for the
// parts that are still open, and those may be applied without one too. A chain follows such a message, in links that each last as long as a part.
type chain struct {
	// links is zero unless a message is waiting for the parts that began up to the write joined.
	links int
	// The present link ends with the parts that began up to linked.
	joined, linked table.Seq
	// since is when the message's first write was made.
	since elapsed.Time
}

// New parts need positions once a chain has mostLinks, or a message has waited for longestChain. It then ends within two more links.
const mostLinks, longestChain = 3, elapsed.Time(300_000)

// noteSettled is given a part that is no longer open.
func (ds *OpenParts) noteSettled(d *followedPart) {
	c := &ds.chain
	if d.Applied && d.Position == 0 {
		if c.joined = ds.seq; c.links == 0 || d.beganAt < c.since {
			c.since = d.beganAt
		}
	} else if c.links == 0 {
		return
	}
	oldest := ds.seq + 1
	for _, open := range ds.parts {
		oldest = min(oldest, open.began)
	}
	if oldest > c.joined {
		*c = chain{}
	} else if oldest > c.linked {
		c.links, c.linked = c.links+1, ds.seq
	}
}

// IsChained reports whether messages might never end if one more part had no position. The spans of refusals could bridge any gap.
func (ds *OpenParts) IsChained(now elapsed.Time) bool {
	for _, open := range ds.parts {
		if now-open.beganAt > longestChain {
			return true
		}
	}
	return ds.chain.links >= mostLinks || ds.chain.links > 0 && now-ds.chain.since > longestChain || len(ds.locks) > 0
}
