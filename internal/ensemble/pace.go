package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
)

// When thousands of ensembles lack a leader at once, a node that is short of CPU must not stand in all of
// them. Its messages would queue for longer than an election may take, every election would time out, and
// all would be tried again, for ever. So each campaign costs a token, and one that wins gives it
// back. A node whose elections succeed starts new ones as fast as they end, and any other falls to a slow rate.
const (
	campaignBurst = 256
	// campaignCost is the time that it takes to earn a token.
	campaignCost = 10 * time.Millisecond
)

// campaignPace is the tokens that all the peers of a node share. The zero value has a full burst.
type campaignPace struct {
	// fullAt is when no token will be missing any more.
	fullAt mono.Time
}

// take spends a token if there is one. A peer that is not first in its succession leaves half of them
// alone: its ensemble's first choice is probably just waiting for a token too.
func (c *campaignPace) take(now mono.Time, first bool) bool {
	limit := campaignBurst * campaignCost
	if !first {
		limit /= 2
	}
	if c.fullAt.Sub(now) >= limit {
		return false
	}
	c.fullAt = max(c.fullAt, now).Add(campaignCost)
	return true
}

// tokenWait is how long a peer that got no token waits before it asks again.
func (e *Env) tokenWait(first bool) time.Duration {
	if first {
		return campaignCost
	}
	return e.retry()
}

func (c *campaignPace) refund() { c.fullAt = c.fullAt.Add(-campaignCost) }
