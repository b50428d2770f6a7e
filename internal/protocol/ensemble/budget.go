package ensemble

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Budgets is what a node's leaders go by, besides its own room.Budget, when they admit saved replies and marks.
type Budgets struct {
	// Owners sums up those of all the node's tables.
	Owners room.Owners
	// Any lane changes shares.
	shares [room.Purposes]room.Shares
	// cancels counts what CAS.CANCEL has taken of its own allowance in the Reserve.
	cancels room.Shares
	// fills has the last word of each neighbour whose Fill is not zero.
	fills map[quorum.NodeID]filling
	// queued is kv.Queue.Bytes, and tickets is kv.Tickets.Bytes.
	queued, tickets atomic.Int64
}

// Lent returns the memory that the node's leaders have for requests that wait for marks, and for tickets.
func (b *Budgets) Lent() int64 { return b.queued.Load() + b.tickets.Load() }

type filling struct {
	fill  room.Fill
	hoard room.Hoard
}

// NoteFill takes in what a neighbour's heartbeat says, in a step of the whole node.
func (b *Budgets) NoteFill(id quorum.NodeID, fill room.Fill, hoard room.Hoard) {
	if b.fills == nil {
		b.fills = map[quorum.NodeID]filling{}
	}
	if delete(b.fills, id); fill > 0 {
		b.fills[id] = filling{fill, hoard}
	}
}

// marksLast is how long marks count against their client. Most go much sooner, but not those that are abandoned.
const marksLast = 3 * time.Second

// budgeting is a leader's view of one client's shares.
type budgeting struct {
	lead *leadership
	pass *kv.Pass
}

// need returns the client's need for no bytes yet. A caller of zero stands for that of its pass.
func (b budgeting) need(caller uint32) room.Need {
	p, env := b.lead.peer, b.lead.peer.env
	need := room.Need{Client: b.pass.Client, Caller: cmp.Or(caller, b.pass.Caller, b.pass.Connection), Copies: len(p.members)}
	if need.Client != 0 {
		need.Owners = &env.Budgets.Owners
	}
	return need
}

func (b budgeting) standing() room.Standing {
	env := b.lead.peer.env
	if env.Budget.Used[room.Reserve] <= env.Budget.Limit(room.Reserve)/2 {
		return room.WithinShare // Everybody is, so no lock need be taken.
	}
	return env.Budgets.shares[room.Reserve].Standing(env.Now, &env.Budget, b.need(0))
}

// admit returns why a write may not add its saved replies and marks, or Done.
func (b budgeting) admit(tx *kv.Txn) kv.Outcome {
	p, env, changes := b.lead.peer, b.lead.peer.env, tx.Changes()
	saved := b.need(tx.Caller())
	marked := saved
	marked.Owners, marked.Lasts = nil, marksLast
	for i := range changes {
		change := &changes[i]
		if change.Kind != table.Saved {
			marked.Bytes += change.Charge()
			m, _ := change.MarkedReply() // Its apply cannot be refused.
			change = &m.Intent
		}
		if _, lengthens := b.lengthened(change); !lengthens && change.Kind == table.Saved {
			saved.Bytes += change.Charge()
			saved.Lasts = max(saved.Lasts, tx.ReplyLasts(change))
		}
	}
	purpose := room.Replies
	switch plenty := !env.AnyFull.Load() || p.quorumBelow(room.Exhausted); {
	case tx.Urgency() >= kv.Restoring:
		return kv.Done
	case marked.Bytes > 0 && !env.Budgets.shares[room.Marks].Take(env.Now, &env.Budget, room.Marks, marked):
		return kv.Overloaded // Marks soon go.
	case saved.Bytes == 0 || plenty && b.takeReplies(saved):
	case b.takeReserve(saved, tx):
		purpose = room.Reserve
	case plenty:
		return kv.OverBudget
	default:
		return kv.Full
	}
	var owner uint32
	if saved.Owners != nil {
		owner = saved.Client
	}
	for i := range changes {
		if old, lengthens := b.lengthened(&changes[i]); lengthens {
			changes[i].Value = bytes.Clone(old.Value)
		} else {
			changes[i].ChargeReply(purpose, owner)
		}
	}
	return kv.Done
}

// lengthened returns the cancellation that a change only gives a new timer. That needs no room, and stays on the same budget and owner.
func (b budgeting) lengthened(change *table.Entry) (old table.Entry, found bool) {
	if !change.IsCancellation() {
		return old, false
	}
	old, _ = b.lead.peer.Keys.Get(change.Key)
	return old, old.IsCancellation()
}

// takeReplies goes by the fullest of the members.
func (b budgeting) takeReplies(need room.Need) bool {
	p, env := b.lead.peer, b.lead.peer.env
	for _, id := range p.members {
		if said, known := env.Budgets.fills[id]; known && env.neighbour(id).Up {
			need.Elsewhere = max(need.Elsewhere, said.fill)
			if said.hoard.Client == need.Client {
				need.Hoarded = max(need.Hoarded, said.hoard.Fill)
			}
		}
	}
	return env.Budgets.shares[room.Replies].Take(env.Now, &env.Budget, room.Replies, need)
}

// briefReply is the Charge that a hold pays for if its value does not grow.
const briefReply = (table.ConfirmBytes + table.ReplyBytes) * 3 / 2

// takeReserve finds room for the reply of a request that deletes a key or takes a timer away, and for a cancellation.
// If it ends a hold, the client's share does not matter: room for the reply was counted with the hold, and to refuse it would lose the seat.
// A reply that is longer than its holds have paid for is growth, and may use the margin of a full node.
func (b budgeting) takeReserve(need room.Need, tx *kv.Txn) bool {
	p, env := b.lead.peer, b.lead.peer.env
	elsewhere := tx.Urgency() == kv.Closing
	closes, endsHold, paid := elsewhere, elsewhere, int64(0)
	for _, change := range tx.Changes() {
		old, _ := p.Keys.Get(change.Key)
		closes, endsHold = closes || table.Closes(&old, &change), endsHold || table.EndsHold(&old, &change)
		paid += table.Frees(&old, &change)
	}
	shares := &env.Budgets.shares[room.Reserve]
	if endsHold && (need.Bytes <= max(paid, briefReply) || !env.AnyFull.Load() || p.quorumBelow(room.Overfull)) {
		return shares.Overdraw(env.Now, &env.Budget, need, need.Bytes <= paid)
	}
	if onlyCancels(tx.Changes()) {
		// Confirms overdraw the share in the room that their holds have freed, so that is no reason to refuse a cancel.
		// A restart forgets the allowance, and then only the node's margin and the bound on debt remain.
		if closes = true; env.Budgets.cancels.TakeApart(env.Now, env.Budget.Room, need) {
			return shares.Overdraw(env.Now, &env.Budget, need, !env.AnyFull.Load() || p.quorumBelow(room.Overfull))
		}
	}
	return closes && shares.Take(env.Now, &env.Budget, room.Reserve, need)
}

// onlyCancels reports whether a write stops requests, and gives a client nothing else.
func onlyCancels(changes []table.Entry) bool {
	isCancellation := func(e table.Entry) bool { return e.IsCancellation() }
	givesMore := func(e table.Entry) bool { return !e.IsCancellation() && !e.Deletes() && !table.IsReserved(e.Key) }
	return slices.ContainsFunc(changes, isCancellation) && !slices.ContainsFunc(changes, givesMore)
}
