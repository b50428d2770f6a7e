package ensemble

import (
	"github.com/brightgate/tutti/internal/base/room"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/quorum"
)

// hasRoomFor reports whether a quorum has room for a write.
func (p *Peer) hasRoomFor(changes []kv.Entry) bool {
	return !p.env.AnyFull || p.quorumBelow(p.refusedAt(changes))
}

// findsRoomFor is hasRoomFor for a client's write. A full cluster still gives keys timers, since that
// is a way to delete them, but it reserves nothing for their confirms.
func (p *Peer) findsRoomFor(changes []kv.Entry) bool {
	if p.hasRoomFor(changes) {
		return true
	}
	for i := range changes {
		if old, _ := p.Keys.Get(changes[i].Key); old.ConfirmAllowance() == 0 {
			changes[i].ForgoConfirmAllowance()
		}
	}
	return p.hasRoomFor(changes)
}

// quorumBelow reports whether the members that are up, and have more room than a level, make a quorum.
func (p *Peer) quorumBelow(level room.Level) bool { return p.rule.Met(p.membersBelow(level)) }

func (p *Peer) membersBelow(level room.Level) quorum.Set {
	return p.membersWhere(func(_ int, id quorum.NodeID) bool {
		n := p.env.neighbour(id)
		return n.Up && n.Room < level
	})
}

// refusedAt returns the first level that has no room for a write. The keys have been counted with their
// allowances, so a write that stays within those is no growth.
func (p *Peer) refusedAt(changes []kv.Entry) room.Level {
	if len(changes) == 1 && kv.IsHorizon(changes[0].Key) {
		return room.None + 1 // A read has met a hold whose time is up, and reads are never refused.
	}
	growth, reserves := 0, 0
	overwrites := false
	for _, change := range changes {
		if kv.IsHorizon(change.Key) {
			continue // Holds must end even when there is no room.
		}
		old, _ := p.Keys.Get(change.Key)
		longer := countedSize(change) - countedSize(old)
		confirms := !change.Deletes() && old.Expiry != 0 && change.Expiry == 0 && longer <= old.ConfirmAllowance()
		if confirms {
			growth += min(longer, 0)
			continue
		}
		growth += longer
		reserves += change.ConfirmAllowance() - old.ConfirmAllowance()
		overwrites = overwrites || !change.Deletes()
	}
	switch {
	case growth+max(reserves, 0) > 0:
		return room.Full
	case overwrites:
		return room.Exhausted
	}
	return room.None
}

// countedSize is an entry's size as if its value were not short, or zero if it is absent.
func countedSize(e kv.Entry) int {
	if e.Deletes() {
		return 0
	}
	return size(e) + e.ShortAllowance()
}

// A follower that took every write while the others had room would run out of memory, or of the
// disk space that it needs even to delete. So an overfull one sits growth out, as if the messages
// were lost, for as long as the ensemble can do without it. It catches up when it has room again,
// or when the ensemble has shrunk to what it holds.

// sparing is what a peer remembers in order to spare an overfull node.
type sparing struct {
	// urgedSince is when the seals that it sits out became urgent, or zero.
	urgedSince mono.Time
	// drafted is the size of the entries that the Draft has and Keys have not.
	drafted int
}

// Drafted returns how many bytes a repair keeps beside Keys.
func (p *Peer) Drafted() int { return p.drafted }

func draftedSize(drafted, marked kv.Entry) int {
	if drafted.Deletes() || drafted.Equal(marked) {
		return 0
	}
	return size(drafted)
}

// originalSize returns what drafting a change of a key would save besides the change.
func (p *Peer) originalSize(key []byte) int {
	marked, found := p.Keys.Get(key)
	if drafted, _ := p.repaired().Get(key); !found || p.Mark.IsZero() || !drafted.Equal(marked) {
		return 0
	}
	return size(marked)
}

// originalsLimit bounds the originals that a repair saves at a time. A delete is a few bytes in a
// message, but its original may be a MiB, and a nearly full disk has no room for a large batch.
func (p *Peer) originalsLimit() int {
	if p.env.Health.Room >= room.Overfull {
		return 2 * repair.DefaultLimits.Bytes
	}
	return 2 * kv.MaxWriteBytes
}

// A cramped node lets a repair keep this part of a peer's size, or leastProofBytes, beside its keys.
const crampedDivisor = 64

// lacksRoomToCopy reports whether a repair must pause, even one that the ensemble is waiting for.
// It would take the room that the node needs to delete, and stall every other ensemble for good.
// It goes on when there is room, or when the source has shrunk to what has been copied.
func (p *Peer) lacksRoomToCopy(source repair.Summary) bool {
	if !p.env.Cramped || p.id == quorum.Root {
		return false
	}
	if p.Mark.IsZero() {
		return source.Bytes > p.slightlyGrown()
	}
	return p.drafted > max(p.Keys.Bytes()/crampedDivisor, leastProofBytes) && source.Bytes > p.drafted
}

// declinesFetch reports whether a candidate should leave the election to a peer that need copy
// nothing. If it comes to that again, the others have had their turn and failed. But at the last level it
// never takes on much more than it has, which would stall the disk, and every other ensemble with it.
func (p *Peer) declinesFetch(source repair.Summary) bool {
	if p.lacksRoomToCopy(source) {
		return true
	}
	env := p.env
	tooLarge := env.Health.Room >= room.None && source.Bytes > p.slightlyGrown()
	return env.Health.Room >= room.Overfull && p.id != quorum.Root && (!p.gaveWay || tooLarge)
}

func (p *Peer) sitsOutWrite(m *Message) bool {
	own := p.env.Health.Room
	repeated := p.Mark.Epoch == m.Epoch && m.Seq <= p.Mark.Seq
	if own < room.Overfull || p.id == quorum.Root || repeated {
		return false
	}
	level := p.refusedAt(m.Changes)
	return own >= level && p.quorumBelow(level)
}

func (p *Peer) sitsOutSeal(m *Message) bool {
	env := p.env
	if p.lacksRoomToCopy(m.Summary) && m.Summary.Digest != p.Keys.Digest() && m.Summary.Digest != p.repaired().Digest() {
		return true
	}
	// The root's few keys say where all the others are, so it is never sat out.
	if env.Health.Room < room.Overfull || p.id == quorum.Root || m.Summary.Digest == p.Keys.Digest() {
		return false
	}
	// Every election begins with urgent seals, so only an urgency that lasts shows that this peer is needed.
	// A founding view needs every member.
	urgent := m.Urgent || p.View.Founding()
	if !urgent {
		p.urgedSince = 0
	} else if p.urgedSince == 0 {
		p.urgedSince = env.Now
	}
	needed := urgent && env.Now >= p.urgedSince.Add(env.stall())
	// At the last level a repair would stall the disk, and every other ensemble with it.
	if needed && env.Health.Room < room.None {
		return false
	}
	affordable := max(p.Keys.Bytes(), p.repaired().Bytes())
	if p.mustBeProven() {
		affordable = max(affordable, p.slightlyGrown())
	}
	if env.Health.Room >= room.Exhausted {
		// Only a repair that frees much is worth the little room that is left.
		affordable = p.Keys.Bytes() / 2
	}
	return m.Summary.Bytes > affordable || !p.takeRepairTurn()
}

// A peer may grow by this part of its size, or by leastProofBytes, in order to be proven. That is a third
// of what an overfull disk has left. One that is further behind would fill the disk, and then could not even delete.
const proofDivisor, leastProofBytes = 16, 1 << 10

// slightlyGrown returns the size to which that lets the keys grow.
func (p *Peer) slightlyGrown() int {
	return p.Keys.Bytes() + max(p.Keys.Bytes()/proofDivisor, leastProofBytes)
}

// mustBeProven reports whether this peer is unproven, and cannot wait until a quorum needs it: it takes
// a quorum to prove it. That is so once the members with room have none to spare, unless there are
// none at all, when a copy would only use up what the cluster has left.
func (p *Peer) mustBeProven() bool {
	withRoom := p.membersBelow(room.Overfull)
	noneToSpare := withRoom != 0 && !p.rule.Spares(withRoom) && p.View.Votes(p.env.Self)
	return !p.proven && noneToSpare
}

// seekFloor follows a seal that this peer sits out. If it waited until it had room to be proven, there
// might by then be no quorum to do that, and no way to elect one.
func (p *Peer) seekFloor(leader quorum.NodeID, m *Message) {
	switch {
	case p.proven || !p.floor.IsZero():
	case m.Vouch == p.env.Boot:
		p.floor = Mark{m.Epoch, m.Seq}
	default:
		p.reply(leader, m, &Message{Kind: SitsOut, Round: m.Round})
	}
}

// takeRepairTurn lets an overfull node repair one ensemble at a time. Until a repair ends it keeps
// both the old and the new value of each key, and there is no room for that in all of them at once.
func (p *Peer) takeRepairTurn() bool {
	env := p.env
	holder := env.repairTurn
	taken := holder != nil && holder != p && holder.repair != nil && env.Now < holder.repair.heardAt.Add(env.stall())
	if !taken {
		env.repairTurn = p
	}
	return !taken
}

// suspendRepair stops copying from a leader, and so stops drafting its writes. What has been copied stays.
func (p *Peer) suspendRepair(leader quorum.Epoch) {
	if p.repairsFrom(leader) {
		p.repair = nil
	}
}
