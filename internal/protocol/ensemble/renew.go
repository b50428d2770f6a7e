package ensemble

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The state that survives a loss may have writes that never committed, whose seqs the lost peers went on to give to
// others. So before the founding view ends, and any client is served, its leader gives every key the seq at which the generation starts
// as its version. It does that by ordinary writes, and a successor goes on with the keys that still have old ones.

// renewalBytes is about the size of one of those writes.
const renewalBytes = 64 << 10

// renewal is a leader's pass over the keys.
type renewal struct {
	cursor   int
	complete bool
	// writing is set during its own writes.
	writing bool
}

// startSeq returns the least seq from which a new leader goes on. Only a founding view may skip any,
// and the root's are its revisions, which no client keeps.
func (p *Peer) startSeq() table.Seq {
	if p.View.Founding() && p.id != quorum.Root {
		return table.StartSeq(p.View.Generation, uint64(p.env.Meta().Cluster.ID))
	}
	return table.FirstSeq(p.View.Generation)
}

func (p *Peer) needsRenewal() bool {
	return p.View.Founding() && p.id != quorum.Root && p.Keys.Len() > 0
}

// holdsBack reports whether the founding view must not end yet.
func (r *renewal) holdsBack(l *leadership) bool {
	return l.peer.needsRenewal() && (!r.complete || l.committed < l.peer.Mark.Seq)
}

func (r *renewal) tick(l *leadership) mono.Time {
	p, env := l.peer, l.peer.env
	if !p.needsRenewal() || r.complete || l.handover.heir != 0 {
		return mono.Never
	}
	allowed := sweepAllowance(env)
	if allowed <= 0 || p.Mark.Seq-l.committed >= sweepsInFlight {
		return env.Now
	}
	var changes []table.Entry
	cursor, complete, work, bytes := r.cursor, false, 0, 0
	for ; !complete && bytes < renewalBytes && work < allowed; complete = cursor == 0 {
		cursor = p.Keys.Scan(cursor, 1, func(e table.Entry) {
			work++
			if e, changed := l.expiry.horizon.Renewed(e, p.startSeq()); changed {
				changes, bytes = append(changes, e), bytes+size(e)
			}
		})
	}
	if env.sweptWork += work; len(changes) > 0 {
		if p.afford(savedSize(changes), true) != kv.Done {
			return env.Now.Add(env.retry())
		}
		r.writing = true
		l.write(changes, 0)
		r.writing = false
	}
	r.cursor, r.complete = cursor, complete
	return env.Now
}
