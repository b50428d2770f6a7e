package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// record adds the feeds' entries to the changes of a write that is about to be applied. The leader's horizon must be
// that of the write already. Only a request settles marks, so the transaction that ran last is the one that tells their fates.
func (l *leadership) record(seq table.Seq, changes []table.Entry) []table.Entry {
	p, env := l.peer, l.peer.env
	if l.renewal.writing {
		return changes // No client has changed those keys, and every reader gets a gap.
	}
	w := recorder.Write{Keys: &p.Keys, Horizon: l.expiry.horizon, Seq: seq, Now: p.times(env.Instant),
		Applied: kv.Raw{Txn: &env.txn}.Applied(), Request: kv.Raw{Txn: &env.txn}.NamedRequest(), Tips: env.Tips, Ensemble: p.id}
	if env.Gate.InUse() >= compat.V4 {
		w.Generation, w.MayDoubt = p.View.Generation, true
	}
	return l.recorder.Record(&w, changes, &env.recording)
}
