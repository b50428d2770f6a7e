package ensemble

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Keys end when a write advances the ensemble's horizon (kv.Horizon). A request that meets a key
// whose time is up makes that write there and then (kv.Txn.Get).
//
// A sweep is a write that advances the horizon and deletes keys that have ended. Where nobody asks
// for such keys it only frees memory, so it waits and works in bulk. But a read that advances the
// horizon must wait for a commit, and so must every reply behind it. So once that has happened, keys
// are swept as they expire, which costs no more writes than the reads would have made.
const (
	promptFor = time.Minute
	// Most takers wait at their gateways, where the leader cannot see them. So a pool counts as sold out for a while after each that finds too few.
	soldOutFor = time.Second
	// While a pool is sold out, a sweep is prompt only for a subscriber's sake. The leader looks for such a key every so often,
	// since an expiry must wake a subscriber within 100 ms. It gives up, and sweeps, after mostLookedAt others.
	lookEvery, mostLookedAt = 40 * time.Millisecond, 4096

	// The work of sweeping is counted in keys deleted. One call of kv.Table.Expired costs searchWork.
	searchWork = 8
	// tickWork is how much sweeping one step does in a round of ticks, in all its ensembles
	// together. It bounds how long a lane's lock is held.
	tickWork = 1024
	// Writers could set timers faster than ticks sweep them. So while a sweep is due, each timer
	// that is set adds workPerTimer to a debt, which is paid off whenever it reaches debtLimit.
	workPerTimer = 2
	debtLimit    = 256
	// sweepsInFlight is how many sweeps may be uncommitted before ticks start no more.
	sweepsInFlight = 8
)

// expiring is a leader's part in ending keys.
type expiring struct {
	lead *leadership

	// horizon is the one in the peer's keys, and committedHorizon the last that is committed.
	// uncommittedHorizons lists all that come after the latter, oldest first.
	horizon, committedHorizon *table.Horizon
	uncommittedHorizons       []*table.Horizon

	// No key is swept before nextExpiry. It stays in the past until a pass over the table is complete.
	nextExpiry table.Times
	debt       int
	// deletes lets scripts notice the keys that have been swept since they began.
	deletes    kv.Deletes
	standstill kv.Standstill
	*sweeping
}

// sweeping is the part of that which only sweeps use.
type sweeping struct {
	// cursor is how far the pass has come.
	cursor int
	// promptUntil is how long expired keys are swept without delay.
	promptUntil mono.Time
	// soldOutUntil is soldOutFor after a take has last found too few.
	soldOutUntil mono.Time
	// lookAt is when the leader next looks for a due key that has a subscriber.
	lookAt mono.Time
	// passingAdvanceAt is when a sweep in a watched ensemble last advanced the horizon without need.
	passingAdvanceAt mono.Time
	// lastSweeps holds the seqs of the latest sweeps, oldest first.
	lastSweeps [sweepsInFlight]table.Seq
}

// newExpiring takes over a state. Its horizon counts as committed, as its keys do: nothing is
// served before a quorum holds them.
func newExpiring(l *leadership) expiring {
	p := l.peer
	horizon := p.Keys.Horizon()
	return expiring{lead: l, horizon: horizon, committedHorizon: horizon, nextExpiry: p.Keys.NextExpiry(), sweeping: new(sweeping)}
}

// noteChange follows every change that the leader makes, other than a delete.
func (x *expiring) noteChange(change *table.Entry) {
	if change.Expiry != 0 {
		x.nextExpiry = table.Earliest(x.nextExpiry, change.Expiry.Due())
		x.debt = min(x.debt+workPerTimer, tickWork+debtLimit)
	} else if table.IsHorizon(change.Key) {
		x.horizon = table.ReadHorizon(*change)
		x.uncommittedHorizons = append(x.uncommittedHorizons, x.horizon)
	}
}

func (x *expiring) noteCommit(committed table.Seq) {
	done := 0
	for done < len(x.uncommittedHorizons) && x.uncommittedHorizons[done].Seq <= committed {
		x.committedHorizon = x.uncommittedHorizons[done]
		done++
	}
	x.uncommittedHorizons = slices.Delete(x.uncommittedHorizons, 0, done)
}

// nextSweep returns when one is due.
func (x *expiring) nextSweep() mono.Time {
	l := x.lead
	due := x.firstDue()
	switch {
	case due == mono.Never:
	case x.isSoldOut():
		due = min(max(due.Add(lookEvery), x.lookAt), x.bulkSweepAfter(due))
	case l.peer.env.Now >= x.promptUntil && !l.feed.Wanted():
		due = x.bulkSweepAfter(due)
	}
	return max(due, l.peer.env.Now)
}

// bulkSweepAfter adds from half a second to one and a half. That differs between ensembles, or after a
// rush of holds they would all sweep in the same moment, again and again.
func (x *expiring) bulkSweepAfter(due mono.Time) mono.Time {
	return due.Add(time.Duration(500_000+uint32(x.lead.peer.id)*0x9e3779b9>>12) * time.Microsecond)
}

// noteTakes follows the run of each request.
func (x *expiring) noteTakes(tx *kv.Txn, now mono.Time) {
	if tx.FoundTooFew() {
		x.soldOutUntil = now.Add(soldOutFor)
	}
}

func (x *expiring) isSoldOut() bool { return x.lead.peer.env.Now < x.soldOutUntil }

// yieldsToTakers reports whether a sweep that is due can wait after all. It would give units back in the middle of a round (kv/soldout.go).
func (x *expiring) yieldsToTakers() bool {
	l := x.lead
	p := l.peer
	if !x.isSoldOut() || x.cursor != 0 || p.env.Now >= x.bulkSweepAfter(x.firstDue()) {
		return false
	}
	x.lookAt = p.env.Now.Add(lookEvery)
	if !l.feed.Wanted() {
		return true
	}
	// That includes keys that have ended already, since only the sweep of a claim tells its pool's subscribers.
	basis, looked := l.basis(p.env.Instant), 0
	for e := range p.Keys.Due(basis.EndsUpTo()) {
		if looked++; looked > mostLookedAt || l.feed.HearsOfEnd(e) {
			x.lookAt = 0
			return false
		}
	}
	return true
}

// firstDue returns when the first key is, unless no sweep is possible for now.
func (x *expiring) firstDue() mono.Time {
	l := x.lead
	p, env := l.peer, l.peer.env
	if l.handover.heir != 0 || x.nextExpiry == table.NoExpiry || !p.serving(env.Now) {
		return mono.Never
	}
	// A sweep is a delete like any other, and the last of the room is kept for elections.
	if env.AnyFull.Load() && !p.quorumBelow(room.None) {
		return mono.Never
	}
	const minute = 60_000_000
	now := p.Keys.EndsUpTo(p.times(env.Instant))
	wait := min(int64(x.nextExpiry.Elapsed-now.Elapsed), minute)
	if now.Wall != 0 {
		wait = min(wait, int64(x.nextExpiry.Wall-now.Wall))
	}
	return env.Now.Add(time.Duration(max(wait, -minute)) * time.Microsecond)
}

func (x *expiring) tick() mono.Time {
	l := x.lead
	p, env := l.peer, l.peer.env
	if due := x.nextSweep(); due > env.Now {
		return due
	}
	congested := x.lastSweeps[0] > l.committed || p.Mark.Seq-l.committed >= maxUncommitted/2
	if allowed := sweepAllowance(env); !congested && allowed > 0 {
		env.sweptWork += x.sweep(allowed)
	}
	return env.Now
}

// sweepAllowance returns what is left of tickWork in this step.
func sweepAllowance(env *Env) int {
	if env.sweptAt != env.Now {
		env.sweptAt, env.sweptWork = env.Now, 0
	}
	return tickWork - env.sweptWork
}

// payDebt follows a client's write.
func (x *expiring) payDebt() {
	if x.debt < debtLimit {
		return
	}
	if x.nextSweep() <= x.lead.peer.env.Now {
		x.sweep(x.debt)
	}
	x.debt = 0
}

// sweep carries on the pass over the table until it has done about the given work, and returns
// how much it did.
func (x *expiring) sweep(allowed int) (work int) {
	l := x.lead
	p, env := l.peer, l.peer.env
	basis := l.basis(env.Instant)
	if x.standstill.Holds(basis.Now) || x.yieldsToTakers() {
		return 0
	}
	// Clients can tell that the keys in ending are deleted. Those in ended are absent already.
	var ending, ended []table.Entry
	collect := func(e table.Entry) {
		if x.committedHorizon.Ends(e) {
			ended = append(ended, table.Entry{Key: e.Key})
		} else {
			ending = append(ending, table.Entry{Key: e.Key})
		}
		work++
	}
	for complete := false; !complete && work < allowed; complete = x.cursor == 0 {
		x.cursor = p.Keys.Expired(basis.EndsUpTo(), x.cursor, collect)
		work += searchWork
	}
	if len(ending)+len(ended) > 0 && p.afford(savedSize(ending)+savedSize(ended), true) == kv.Done {
		// Deleting some of a hold's keys must end the rest of them too.
		if len(ending) > 0 || x.advancesInPassing() {
			ending = append(ending, basis.Advance())
		}
		l.undo.record(&p.Keys, basis.Next, ending, mono.Never)
		l.replicate(append(ended, ending...))
		copy(x.lastSweeps[:], x.lastSweeps[1:])
		x.lastSweeps[sweepsInFlight-1] = p.Mark.Seq
	}
	if x.cursor == 0 {
		x.nextExpiry = p.Keys.NextExpiry()
	}
	return work
}
