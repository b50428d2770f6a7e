package onsale

import "time"

// uptime is a clock that runs only while one slot is seen to answer. A timer may stand still while its ensemble
// is out, so it is by this clock that a hold is found to have lasted too long.
type uptime struct {
	// run is its reading at the time of the latest answer.
	run, latest int64
}

const (
	// longestSilence is the most that counts of the time between two answers. A request that takes longer may have met an outage.
	longestSilence = int64(500 * time.Millisecond)
	// lateness allows a second each for changes of leader, for the marks of a basket, and for outages that no request met.
	lateness = 3 * time.Second
)

// note takes in the end of a request.
func (u *uptime) note(e *event) {
	if e.ended > u.latest && e.outcome <= Refused && e.ended-e.sent <= longestSilence {
		u.run += min(e.ended-u.latest, longestSilence)
	}
	u.latest = max(u.latest, e.ended)
}

// after returns the reading by which a timer that has already begun must end.
func (u *uptime) after(ttl time.Duration) int64 { return u.run + int64(ttl+ttl/1000+lateness) }

// passed reports whether the clock was certainly beyond a reading at some time. Zero is a reading that never comes.
func (u *uptime) passed(reading, at int64) bool {
	return reading != 0 && u.run-max(u.latest-at, 0) > reading
}
