package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// traceSynced notes that the leader's own disk holds its writes up to seq.
func (l *leadership) traceSynced(seq table.Seq) {
	for i := range l.waiters {
		if w := &l.waiters[i]; w.traced && w.seq <= seq && w.Trace.Synced == 0 {
			w.Trace.Synced = l.peer.env.Clock()
		}
	}
}
