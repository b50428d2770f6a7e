package ensemble

import (
	"strconv"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// unheeded takes the effects of a lone leader's writes, and does nothing.
type unheeded struct{ Effects }

func (unheeded) Answer(quorum.NodeID, *Message)      {}
func (unheeded) SaveMark(quorum.EnsembleID)          {}
func (unheeded) SaveKey(quorum.EnsembleID, kv.Entry) {}

// Every sweep looks at all the keys that are in their skew allowance, and holds the node's lock meanwhile.
func TestKeysInTheirSkewAllowanceAreNotSweptAtEveryTick(t *testing.T) {
	const keys, tick, first = 400, 5 * time.Millisecond, kv.Wall(1e9)
	const step = kv.Wall(tick / time.Microsecond)
	env := &Env{Effects: unheeded{}, Self: 1, Leases: lease.New(1, 400*time.Millisecond, 0), Wall: first}
	var p Peer
	p.Start(env, 0, Durable{View: quorum.View{Version: 2, Old: quorum.List{1}}, Mark: Mark{Seq: 1}}, false)
	for i := range keys {
		p.Keys.Apply(kv.Entry{Key: []byte(strconv.Itoa(i)), Version: 1, Expiry: first + kv.Wall(i)*step})
	}
	p.lead = newLeadership(&p, new(campaign))
	p.lead.leasedUntil, p.lead.expiry.promptUntil = mono.Never, mono.Never

	for ; p.Keys.ClientKeys() > 0; env.Now, env.Wall = env.Now.Add(tick), env.Wall+step {
		p.lead.expiry.tick()
		p.lead.committed = p.Mark.Seq
		ended := int(max(env.Wall-first-kv.SkewAllowance+step, 0) / step)
		if gone := keys - p.Keys.ClientKeys(); gone > ended || gone < ended-int(env.retry()/tick) {
			t.Fatalf("%d keys have ended, and %d are gone", ended, gone)
		}
	}
	if most := uint64(keys*tick/env.retry()) + 2; p.writes > most {
		t.Errorf("%d sweeps, where %d would do", p.writes, most)
	}
}
