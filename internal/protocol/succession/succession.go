// Package succession decides which member of an ensemble should try to lead next.
//
// One member at a time has the *turn*: the leader, its heir, or the last candidate that was given a
// promise. When the turn passes to another, the last holder *rests*. While it rests it stands after
// the others, and is not handed the lead. That one penalty serves for every way of failing, as leader,
// heir or candidate, and nobody has to find out which it was.
//
// Each peer keeps its own record, and they need not agree. Nothing here bears on safety.
package succession

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// maxDoublings bounds a rest, which doubles whenever a member loses the turn again soon after its last rest.
const maxDoublings = 5

// Turns is one peer's record of who has had the turn. The zero value is one in which nobody has.
type Turns struct {
	holder quorum.NodeID
	until  mono.Time
	rests  []rest
}

type rest struct {
	id     quorum.NodeID
	length time.Duration
	until  mono.Time
}

// remembered reports whether the rest is under way, or has been over for less than twice its length.
func (r rest) remembered(now mono.Time) bool { return now < r.until.Add(2*r.length) }

// Give passes the turn to a member, which is left undisturbed until the given time. If another had
// the turn, that one rests for at least firstRest.
func (t *Turns) Give(id quorum.NodeID, now, until mono.Time, firstRest time.Duration) {
	last := t.holder
	t.holder = id
	t.until = until
	if last == 0 || last == id {
		return
	}
	length := firstRest
	if earlier := t.restOf(last); earlier.remembered(now) {
		length = min(2*earlier.length, firstRest<<maxDoublings)
	}
	t.rests = slices.DeleteFunc(t.rests, func(r rest) bool { return r.id == last || !r.remembered(now) })
	t.rests = append(t.rests, rest{last, length, now.Add(length)})
}

// Holder returns who has the turn, or zero, and until when it is left undisturbed.
func (t *Turns) Holder() (quorum.NodeID, mono.Time) { return t.holder, t.until }

// RestsUntil returns when a member's rest ends, which is now if it has none. The holder's has yet to begin.
func (t *Turns) RestsUntil(id quorum.NodeID, now mono.Time) mono.Time {
	if id == t.holder {
		return mono.Never
	}
	return max(t.restOf(id).until, now)
}

// Forgive ends every rest.
func (t *Turns) Forgive() { t.rests = nil }

func (t *Turns) restOf(id quorum.NodeID) rest {
	for _, r := range t.rests {
		if r.id == id {
			return r
		}
	}
	return rest{}
}
