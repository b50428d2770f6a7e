package ensemble

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Budgets is what a node's leaders go by, besides its own room.Budget, when they admit saved replies and marks.
type Budgets struct {
	// Any lane changes shares.
	shares [room.Purposes]room.Shares
	// fills has the last word of each neighbour whose Fill is not zero.
	fills map[quorum.NodeID]room.Fill
}

// NoteFill takes in what a neighbour's heartbeat says, in a step of the whole node.
func (b *Budgets) NoteFill(id quorum.NodeID, fill room.Fill) {
	if b.fills == nil {
		b.fills = map[quorum.NodeID]room.Fill{}
	}
	if delete(b.fills, id); fill > 0 {
		b.fills[id] = fill
	}
}

// marksLast is how long marks count against their client. Most go much sooner, but not those that are abandoned.
const marksLast = 3 * time.Second

// admitRecords returns why a write may not add its saved replies and marks, or Done.
func (l *leadership) admitRecords(pass *kv.Pass, tx *kv.Txn) kv.Outcome {
	p, env, changes := l.peer, l.peer.env, tx.Changes()
	var saved, marked int64
	var keep time.Duration
	for i := range changes {
		if change := &changes[i]; change.Kind == kv.Saved {
			saved, keep = saved+change.Charge(), max(keep, time.Duration(tx.Left(change.Expiry))*time.Microsecond)
		} else {
			marked += change.Charge()
		}
	}
	take := func(purpose room.Purpose, elsewhere room.Fill, bytes int64) bool {
		need := room.Need{Client: pass.Client, Caller: cmp.Or(tx.Caller(), pass.Caller, pass.Connection), Bytes: bytes, Copies: len(p.members), Lasts: keep, Elsewhere: elsewhere}
		if purpose == room.Marks {
			need.Lasts = marksLast
		}
		return bytes == 0 || env.Budgets.shares[purpose].Take(env.Now, &env.Budget, purpose, need)
	}
	var fullest room.Fill
	for _, id := range p.members {
		if fill := env.Budgets.fills[id]; fill > fullest && env.neighbour(id).Up {
			fullest = fill
		}
	}
	switch plenty := !env.AnyFull || p.quorumBelow(room.Exhausted); {
	case tx.Urgency() >= kv.Restoring:
	case !take(room.Marks, 0, marked):
		return kv.Overloaded // Marks soon go.
	case saved == 0 || plenty && take(room.Replies, fullest, saved):
	case (tx.Urgency() == kv.Closing || slices.ContainsFunc(changes, l.closes)) && take(room.Reserve, 0, saved):
		for i := range changes {
			changes[i].UseReserve()
		}
	case plenty:
		return kv.OverBudget
	default:
		return kv.Full
	}
	return kv.Done
}

func (l *leadership) closes(change kv.Entry) bool {
	old, _ := l.peer.Keys.Get(change.Key)
	return kv.Closes(&old, &change)
}
