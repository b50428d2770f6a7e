package succession

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// When thousands of ensembles lack a leader at once, a node that is short of CPU must not stand in all of
// them. Its messages would queue for longer than an election may take, every election would time out, and
// all would be tried again, for ever. So each campaign costs a token, and one that wins gives it
// back. A node whose elections succeed starts new ones as fast as they end, and any other falls to a slow rate.
const (
	campaignBurst = 256
	// TokenEvery is the time that it takes to earn a token.
	TokenEvery = 10 * time.Millisecond
)

// Pace is the tokens that all the peers of a node share. The zero value has a full burst.
type Pace struct {
	// fullAt is when no token will be missing any more.
	fullAt mono.Time
}

// Take spends a token if there is one. A peer that is not first in its succession leaves half of them
// alone: its ensemble's first choice is probably just waiting for a token too.
func (p *Pace) Take(now mono.Time, first bool) bool {
	limit := campaignBurst * TokenEvery
	if !first {
		limit /= 2
	}
	if p.fullAt.Sub(now) >= limit {
		return false
	}
	p.fullAt = max(p.fullAt, now).Add(TokenEvery)
	return true
}

// Refund gives back the token of a campaign that was won.
func (p *Pace) Refund() { p.fullAt = p.fullAt.Add(-TokenEvery) }
