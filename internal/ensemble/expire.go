package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
)

// A request that meets an expired key deletes it there and then (kv.Txn.Get). Where nobody asks for
// such keys, sweeping only frees memory, so it waits and works in bulk. But a read that deletes must
// wait for a commit, and so must every reply behind it. So once that has happened, keys are swept as
// they expire, which costs no more writes than the reads would have made.
const (
	sweepKeys = 128
	promptFor = time.Minute
)

// sweepDelay is from half a second to one and a half. It differs between ensembles, or after a
// rush of holds they would all sweep in the same moment, again and again.
func (p *Peer) sweepDelay() kv.Wall {
	if p.env.Now < p.lead.promptUntil {
		return 0
	}
	return 500_000 + kv.Wall(uint32(p.id)*0x9e3779b9>>12)
}

func (p *Peer) tickExpiry() mono.Time {
	l, env := p.lead, p.env
	if l == nil || env.Wall == 0 || l.heir != 0 || l.nextExpiry == kv.NoExpiry || !p.serving(env.Now) {
		return mono.Never
	}
	if wait := l.nextExpiry - (env.Wall - p.sweepDelay()); wait > 0 {
		return env.Now.Add(time.Duration(min(wait, 60_000_000)) * time.Microsecond)
	}
	if p.Mark.Seq-l.committed >= maxUncommitted/2 {
		return env.Now.Add(env.retry())
	}
	var changes []kv.Entry
	basis, inGrace := p.basis(env.Wall), false
	for e := range p.Keys.Expired(env.Wall) {
		if !basis.Ended(e) {
			inGrace = true
		} else if changes = append(changes, kv.Entry{Key: e.Key}); len(changes) == sweepKeys {
			break
		}
	}
	if len(changes) > 0 {
		p.write(changes, mono.Never)
	}
	if len(changes) < sweepKeys {
		l.nextExpiry = max(p.Keys.NextExpiry(), env.Wall)
		if inGrace {
			// The next sweep looks at all of those again, so it must not come at the next tick.
			l.nextExpiry += kv.Wall(env.retry().Microseconds())
		}
	}
	return env.Now
}
