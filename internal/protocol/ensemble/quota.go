package ensemble

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A user at its limit of memory is treated as a full cluster treats everybody. A request across slots is judged for its memory when
// its keys are marked, and as a write when it is decided. Either refusal comes before it has taken effect, and settling meets neither.

// limiting is a leader's view of one user's account. That is nil if nobody is bounded.
type limiting struct {
	lead    *leadership
	account *quota.Account
}

func (l *leadership) limitsOf(pass *kv.Pass) limiting {
	if pass.Early {
		return limiting{} // A replay puts back what was there.
	}
	return limiting{l, l.peer.env.Quotas.Of(pass.User)}
}

// isCramped reports whether the user's growth may be refused.
func (u limiting) isCramped() bool {
	if u.account == nil {
		return false
	}
	_, may := u.account.MayGrow(u.free(), quota.ForAnything)
	return !may || u.mustWait()
}

// mustWait reports whether the user may well be over its limit of memory, although this node has yet to be told.
func (u limiting) mustWait() bool {
	env := u.lead.peer.env
	return u.account.IsInDoubt(env.Now, env.Meta().Cluster.Ensembles)
}

// free returns the room that a quorum has left. If there is none, the ensemble is full for everybody. A refusal is final,
// so this takes a member to have grown only as much as this node has since it last spoke.
func (u limiting) free() int64 {
	env := u.lead.peer.env
	free := u.lead.headroomBy(func(said shortage) int64 { return said.headroom - max(env.Needed-said.latest, 0) })
	if free <= 0 {
		return ampleRoom
	}
	return free
}

// admit returns why the user may not make a request's write, or Done.
func (u limiting) admit(req *kv.Request, tx *kv.Txn) kv.Outcome {
	if u.account == nil || tx.Urgency() >= kv.Restoring {
		return kv.Done
	}
	if !u.isWithinRate(tx) {
		req.Reason = u.account.Refuse(quota.OverWrites)
		return kv.OverQuota
	}
	// A decision adds only what it has locked, which it could do only while there was room.
	if !tx.Pass.Cramped || tx.Decides() || tx.IsPaidFor() {
		return kv.Done
	}
	switch reason, may := u.account.MayGrow(u.free(), u.purposeOf(tx)); {
	case may && !u.mustWait(), !u.grows(tx.Changes()):
		return kv.Done
	case may:
		return kv.Overloaded
	default:
		req.Reason = u.account.Refuse(reason)
		return kv.OverQuota
	}
}

func (u limiting) purposeOf(tx *kv.Txn) quota.Growth {
	switch effect := u.effectOf(tx); {
	case effect&table.EndsAHold != 0:
		return quota.ForAPayment
	case effect&table.AddsHolds != 0:
		return quota.ForHolds
	}
	return quota.ForAnything
}

// grows reports whether a full cluster would refuse some changes. Like that, it takes away their allowances if they then fit.
func (u limiting) grows(changes []table.Entry) bool {
	p := u.lead.peer
	if p.refusedAt(changes) != room.Full {
		return false
	}
	u.lead.forgoNewAllowances(changes)
	return p.refusedAt(changes) == room.Full && !p.growsOnlyByUnreservedConfirms(changes)
}

// isWithinRate reports whether the user's writes a second allow this one.
func (u limiting) isWithinRate(tx *kv.Txn) bool {
	if u.account.MayWrite(u.lead.peer.env.Now) || !isRequest(tx) {
		return true
	}
	effect := u.effectOf(tx)
	if effect.WindsDown() || effect == 0 && onlyCancels(tx.Changes()) {
		return true
	}
	if effect&table.EndsAHold != 0 && u.lead.peer.env.Gate.InUse() < compat.V4 {
		return true // The leaders of release 0.5 do not say how their slots end holds.
	}
	// A payment that leaves a receipt with a timer looks like a link in an endless chain of confirms. Only their number tells them apart.
	return effect&table.Settles != 0 && u.account.Borrow(table.LeastHoldUse)
}

func (u limiting) effectOf(tx *kv.Txn) table.Effect {
	if tx.Decides() {
		return tx.NotedEffect() // It covers the part that is applied here.
	}
	return tx.NotedEffect() | u.lead.peer.Keys.EffectOf(tx.Changes())
}

// isRequest reports whether a write is the one by which a client's request takes effect.
func isRequest(tx *kv.Txn) bool {
	isClients := func(e table.Entry) bool { return !table.IsReserved(e.Key) }
	isPart := func(e table.Entry) bool { return table.IsPartName(e.Key) }
	return tx.Decides() || slices.ContainsFunc(tx.Changes(), isClients) && !slices.ContainsFunc(tx.Changes(), isPart)
}

// count follows a write that has been admitted.
func (u limiting) count(tx *kv.Txn) {
	if u.account != nil && isRequest(tx) {
		u.account.CountWrite()
	}
}
