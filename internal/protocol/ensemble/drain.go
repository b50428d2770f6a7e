package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Subscribers are shown only states in which no key is marked. If requests across slots keep overlapping there is none, so
// the leader drains them: it lets no new one mark a key until the others are gone. No promise but progress rests on that.
type drain struct {
	// since is when subscribers began to wait, or the last drain failed, and seq was the last write then. Both are zero if nobody waits.
	since mono.Time
	seq   kv.Seq
	// until is when the drain under way is given up, or zero.
	until mono.Time
}

const drainAfter, longestDrain = 100 * time.Millisecond, leastPatience

// steerDrain follows every request's write and every tick.
func (m *marks) steerDrain() {
	d, p := &m.drain, m.lead.peer
	switch now := p.env.Now; {
	case !p.Keys.HasParts() || len(m.queries) == 0 && !m.lead.feed.Withholds():
		*d = drain{}
		m.lulls.AdmitOnly(nil)
	case d.seq == 0 || d.until != 0 && now >= d.until:
		*d = drain{since: now, seq: p.Mark.Seq}
		m.lulls.AdmitOnly(nil)
	case d.until == 0 && now.Sub(d.since) >= drainAfter && !m.hidesBy(d.seq):
		// The parts of that time have all gone. So none is stuck, and these should need no longer.
		d.until = now.Add(min(now.Sub(d.since), max(longestDrain, p.env.Leases.Period())))
		var names [][]byte
		for _, part := range m.parts.entries {
			names = append(names, part.name)
		}
		m.lulls.AdmitOnly(names)
	}
}
