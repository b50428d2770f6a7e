package ensemble

import (
	"bytes"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A leader that is stuck on a write which it can send to nobody has the highest mark. Usually the others
// elect without it. But if too few of them are proven they need its vote, and so its state, which they
// cannot get; and the rest cannot be proven without a leader. So such a leader withdraws its uncommitted
// writes as it stops.
//
// That is safe because only the leader counts acknowledgements. It has committed none of those writes, and
// never will, and it has promised no later epoch yet. So nobody can tell this from a crash
// that came before they reached its disk. Their clients are told that the outcome is unknown, and a
// follower that has them may still bring them into the next epoch.

// maxTailBytes bounds what all the tails of a node keep in memory.
const maxTailBytes = 16 << 20

// tail remembers what a leader's uncommitted writes replaced. It does so only while some member cannot
// be counted on, or from a large write on, so that it costs the ordinary writes of a whole ensemble nothing.
type tail struct {
	// wanted is set while some member cannot be counted on.
	wanted bool
	// replaced is oldest first, and covers every write after skipped.
	replaced []replacement
	skipped  table.Seq
	// ahead is kept for every write.
	ahead headStart
}

type replacement struct {
	by table.Seq
	// old has version zero if the key was absent.
	old table.Entry
}

// smallWriteBytes is the size of a write that fits in a packet on any link.
const smallWriteBytes = 512

// remember must come before the write with the given seq and size is applied.
func (l *leadership) remember(seq table.Seq, writeBytes int, changes []table.Entry) {
	p, t := l.peer, &l.tail
	t.ahead.add(seq, copiedSize(changes))
	wanted := t.wanted || writeBytes > smallWriteBytes || len(t.replaced) > 0
	for i := range changes {
		if !wanted || p.env.tailBytes >= maxTailBytes {
			t.skipped = seq
			return
		}
		var old table.Entry
		if p.Keys.Before(&changes[i], &old); old.Deletes() {
			old.Key = bytes.Clone(old.Key)
		}
		t.replaced = append(t.replaced, replacement{seq, old})
		p.env.tailBytes += tailCost(old)
	}
}

// forgetTail drops what the writes up to seq replaced.
func (l *leadership) forgetTail(seq table.Seq) {
	t, count := &l.tail, 0
	t.ahead.commit(seq)
	for ; count < len(t.replaced) && t.replaced[count].by <= seq; count++ {
		l.peer.env.tailBytes -= tailCost(t.replaced[count].old)
	}
	if t.replaced = slices.Delete(t.replaced, 0, count); len(t.replaced) == 0 {
		t.replaced = nil
	}
}

func tailCost(e table.Entry) int {
	const replacementBytes = 96
	return size(e) + replacementBytes
}

// countsOn reports whether a member is up, and is known to be proven.
func (l *leadership) countsOn(f *follower) bool {
	n := l.peer.env.neighbour(f.id)
	return n.Up && f.proven && f.boot == n.Boot
}

// mustWithdraw reports whether this leader is stuck, and must withdraw its writes as it stops.
func (l *leadership) mustWithdraw() bool {
	_, _, stuck := l.peer.Watchdog.Stuck()
	return stuck && l.holdsUpElections()
}

// getsThrough reports whether a write would be committed if only more members were proven. A probe
// that they answer then shows nothing against this leader.
func (l *leadership) getsThrough() bool {
	return l.peer.rule.Met(l.where(func(f *follower) bool { return f.acked.seq > l.committed }))
}

// holdsUpElections reports whether this leader has writes that it could withdraw, and no election could do without it.
func (l *leadership) holdsUpElections() bool {
	p := l.peer
	if !l.established || l.committed == p.Mark.Seq || l.tail.skipped > l.committed {
		return false
	}
	return !p.rule.Met(l.where(func(f *follower) bool { return f.id != p.env.Self && l.countsOn(f) })) &&
		p.afford(l.tail.savedSize(), false) == kv.Done
}

// savedSize returns what a withdrawal would save.
func (t *tail) savedSize() (bytes int) {
	for _, r := range t.replaced {
		bytes += size(r.old) + savedOverhead
	}
	return bytes
}

// givesUpAt returns when a leader that must withdraw does so although no follower has objected. Nobody could
// do better then, so it is its own heir, and the election proves the others. It waits while anything gets on, or if there is nobody left to prove.
func (l *leadership) givesUpAt() mono.Time {
	p, env := l.peer, l.peer.env
	unproven := func(f *follower) bool { return env.neighbour(f.id).Up && !l.countsOn(f) }
	if l.committed == p.Mark.Seq || !l.tail.wanted || l.where(unproven) == 0 {
		return mono.Never
	}
	if !l.mustWithdraw() {
		return env.Now.Add(env.Leases.Period())
	}
	return max(l.advancedAt, p.Watchdog.waitingSince).Add(env.stall() + p.electionPatience())
}

// withdraw takes the peer back to the committed state. The leadership must end in the same step.
func (l *leadership) withdraw() {
	for _, r := range slices.Backward(l.tail.replaced) {
		l.peer.change(r.old)
	}
	l.peer.setMark(Mark{l.epoch, l.committed}, l.peer.Clock)
}
