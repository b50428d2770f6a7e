package core

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// maxUnsyncedBytes bounds the batches of a leader whose followers commit faster than its own disk does.
const maxUnsyncedBytes = 3 * maxBacklogBytes

// SetDiskCredit says how much may be saved beyond the batches that are on the disk. It must come between the
// sync of a batch and the lanes' hearing of that.
func (g *ledger) SetDiskCredit(credit room.Credit) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.credit = credit
	g.publish()
}

// TakeWantedCredit returns the size of the largest save that has been put off since the last call.
func (g *ledger) TakeWantedCredit() int64 { return g.wantedCredit.Swap(0) }

// WantsCredit reports whether TakeWantedCredit would return more than zero.
func (g *ledger) WantsCredit() bool { return g.wantedCredit.Load() > 0 }

func (e *peerEffects) Afford(bytes int, freeing bool) kv.Outcome {
	l := e.lane()
	if l.countBacklog(); !l.alone() {
		for _, other := range l.core.lanes {
			other.countBacklog()
		}
	}
	credit := l.step.disk.credit.For(freeing)
	if int64(l.step.backlog.unsynced+bytes) <= min(credit, maxUnsyncedBytes) {
		return kv.Done
	}
	if l.step.disk.credit.Final && int64(bytes) > credit {
		return kv.Full
	}
	wanted := &l.core.ledger.wantedCredit
	wanted.Store(max(wanted.Load(), int64(bytes)))
	return kv.Overloaded
}
