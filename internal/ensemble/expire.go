package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
)

// A request that meets an expired key deletes it there and then (kv.Txn.Get). Sweeping only
// frees the memory of keys that nobody asks for, so it can afford to wait and to batch.
const (
	sweepDelay kv.Wall = kv.Grace + 1_000_000
	sweepKeys          = 128
)

func (p *Peer) tickExpiry() mono.Time {
	l, env := p.lead, p.env
	if l == nil || env.Wall == 0 || l.heir != 0 || !p.serving(env.Now) {
		return mono.Never
	}
	if wait := l.nextExpiry - (env.Wall - sweepDelay); wait > 0 {
		if l.nextExpiry == kv.NoExpiry {
			return mono.Never
		}
		return env.Now.Add(time.Duration(min(wait, 60_000_000)) * time.Microsecond)
	}
	if p.Mark.Seq-l.committed >= maxUncommitted/2 {
		return env.Now.Add(env.retry())
	}
	var changes []kv.Entry
	for e := range p.Keys.Expired(env.Wall - kv.Grace) {
		if changes = append(changes, kv.Entry{Key: e.Key}); len(changes) == sweepKeys {
			break
		}
	}
	if len(changes) > 0 {
		p.write(changes, mono.Never)
	}
	if len(changes) < sweepKeys {
		l.nextExpiry = max(p.Keys.NextExpiry(), env.Wall-kv.Grace)
	}
	return env.Now
}
