package succession

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// When thousands of ensembles lack a leader at once, a node that is short of CPU must not stand in all of
// them. Its messages would queue for longer than an election may take, every election would time out, and
// all would be tried again, for ever. So each campaign costs a token, and one that wins gives it
// back. A node whose elections succeed starts new ones as fast as they end, and any other falls to a slow rate.
//
// Even that rate, and the repeats of campaigns under way, can be too much. So a node that falls behind while it
// campaigns slows all its elections down, until it keeps up.
const (
	campaignBurst = 256
	// TokenEvery is the time that it takes to earn a token, at full speed.
	TokenEvery = 10 * time.Millisecond
	// The speed halves in each round in which the node is behind, up to maxHalvings times, and doubles after calmRounds.
	maxHalvings, calmRounds = 6, 4
)

// Pace is the tokens that all the peers of a node share. The zero value has a full burst. Stretch and Asked may be called in a step of one lane.
type Pace struct {
	// fullAt is when no token will be missing any more.
	fullAt mono.Time
	// asked is set if a campaign or a leader has asked for anything in this round.
	asked          atomic.Bool
	halvings, calm int
}

// Stretch returns how long one of the waits in an election lasts at the present speed.
func (p *Pace) Stretch(wait time.Duration) time.Duration { return wait << p.halvings }

// Slowed reports whether that is longer than usual.
func (p *Pace) Slowed() bool { return p.halvings > 0 }

// Asked notes that a campaign has sent a request, or a leader a seal.
func (p *Pace) Asked() { p.asked.Store(true) }

// EndRound adjusts the speed.
func (p *Pace) EndRound(behind bool) {
	if p.asked.Swap(false) && behind {
		p.halvings, p.calm = min(p.halvings+1, maxHalvings), 0
	} else if p.calm++; p.calm >= calmRounds {
		p.halvings, p.calm = max(p.halvings-1, 0), 0
	}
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
	p.fullAt = max(p.fullAt, now).Add(p.Stretch(TokenEvery))
	return true
}

// Refund gives back the token of a campaign that was won.
func (p *Pace) Refund() { p.fullAt = p.fullAt.Add(-p.Stretch(TokenEvery)) }
