package client

import "time"

// searchPace slows a long search for leaders while the nodes are busy. Their slow answers are what keeps such a search
// going, so hundreds of clients that each asked at full speed would keep them busy for ever. Each client gets a share
// by the calls that it has at stake, so one with thousands is not slowed.
type searchPace struct {
	// The present run of searches began at began, and was last wanted at wanted.
	began, wanted instant
	// delay is a moving average of how much longer answers take than their nodes' quickest.
	delay time.Duration
}

const (
	// A search runs at full speed for as long as a failover takes.
	fullSpeedFor = 600 * time.Millisecond
	// After that it rests for restPerDelay times the delay beyond usualDelay, divided by the calls.
	usualDelay, restPerDelay = 5 * time.Millisecond, 1000
	longestSearchRest        = 500 * time.Millisecond
)

func (p *searchPace) noteDelay(delay time.Duration) { p.delay += (delay - p.delay) / 4 }

// allows reports whether a search that is wanted now may be made, after it has rested for so long.
func (p *searchPace) allows(now instant, rested time.Duration, calls int) bool {
	if now-p.wanted > longestSearchRest {
		p.began, p.delay = now, 0
	}
	p.wanted = now
	rest := restPerDelay * (p.delay - usualDelay) / time.Duration(max(calls, 1))
	return now-p.began < fullSpeedFor || rested >= min(rest, longestSearchRest)
}
