package ensemble

import (
	"math"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// hasRoomFor reports whether a quorum has room for a write.
func (l *leadership) hasRoomFor(changes []table.Entry) bool {
	p := l.peer
	return !p.env.AnyFull.Load() || p.quorumBelow(p.refusedAt(changes))
}

// findsRoomFor is hasRoomFor for a client's write. A full cluster still gives keys timers, since that
// is a way to delete them, but it reserves nothing for their confirms.
func (l *leadership) findsRoomFor(changes []table.Entry) bool {
	if l.hasRoomFor(changes) {
		return true
	}
	l.forgoNewAllowances(changes)
	return l.hasRoomFor(changes)
}

func (l *leadership) forgoNewAllowances(changes []table.Entry) {
	for i := range changes {
		if old, _ := l.peer.Keys.Get(changes[i].Key); old.ConfirmAllowance() == 0 {
			changes[i].ForgoConfirmAllowance()
		}
	}
}

// mostGrowth returns what a write would add to the room that the keys need, if they were all new.
func mostGrowth(changes []table.Entry) (bytes int64) {
	for i := range changes {
		bytes += int64(changes[i].CountedSize() + changes[i].HoldAllowance())
	}
	return bytes
}

// paceGrowth returns why a write must not start although the levels allow it, or Done. Those come by
// heartbeat, and meanwhile a burst of holds could be promised far more room than there is. So a leader
// also goes by its own node, and by what a quorum has probably got left, and leaves most of that room to other
// leaders. Once its own node has been full for a lease, the others have had time to say that they are too.
func (l *leadership) paceGrowth(changes []table.Entry) kv.Outcome {
	p, env := l.peer, l.peer.env
	headroom := l.quorumHeadroom()
	settled := env.Health.Room > room.Plenty && env.Now >= env.FullSince.Add(env.Leases.Period())
	if !settled {
		headroom = min(headroom, env.Headroom)
	}
	most, share := mostGrowth(changes), env.Margin/4
	fits := headroom > -share && env.growing+most <= max(headroom, 0)/4+share
	switch {
	case fits || p.refusedAt(changes) != room.Full:
		return kv.Done
	case env.growing > 0 || headroom <= -share:
		return kv.Overloaded
	case most > headroom+env.Margin:
		return kv.Full
	}
	return kv.Done
}

// ampleRoom stands for room without a limit.
const ampleRoom = math.MaxInt64 / 4

// shortage is how much a neighbour may grow before it is full, and how many nodes may make it grow.
type shortage struct {
	headroom, sharers int64
	// latest is what Env.Needed was when it said so. Its figure lacks the writes that were still on their way,
	// so growth counts from needed, which is latest of the heartbeat before.
	needed, latest int64
}

// NoteHeadroom takes in what a neighbour's heartbeat says of its room.
func (e *Env) NoteHeadroom(id quorum.NodeID, short bool, headroom int64, sharers int) {
	if !short {
		delete(e.shortages, id)
		return
	}
	if e.shortages == nil {
		e.shortages = map[quorum.NodeID]shortage{}
	}
	now := shortage{headroom, int64(max(sharers, 1)), e.Needed, e.Needed}
	if before, known := e.shortages[id]; known {
		now.needed = min(before.latest, e.Needed)
	}
	e.shortages[id] = now
}

// quorumHeadroom returns the most by which a quorum can probably still grow. It takes each of a member's
// neighbours to have made it grow as much, since its last heartbeat but one, as this node has grown.
func (l *leadership) quorumHeadroom() int64 {
	env := l.peer.env
	return l.headroomBy(func(said shortage) int64 { return said.headroom - said.sharers*max(env.Needed-said.needed, 0) })
}

// headroomBy is quorumHeadroom with any estimate of what a neighbour has left.
func (l *leadership) headroomBy(left func(shortage) int64) int64 {
	p, env := l.peer, l.peer.env
	if len(env.shortages) == 0 {
		return ampleRoom
	}
	var each [2 * quorum.MaxPeers]int64
	for i, id := range p.members {
		said, short := env.shortages[id]
		switch {
		case id == env.Self:
			each[i] = env.Headroom
		case !env.neighbour(id).Up:
			each[i] = -ampleRoom
		case short:
			each[i] = left(said)
		default:
			each[i] = ampleRoom
		}
	}
	best := int64(-ampleRoom)
	for _, least := range each[:len(p.members)] {
		if least > best && p.rule.Met(p.membersWhere(func(i int, _ quorum.NodeID) bool { return each[i] >= least })) {
			best = least
		}
	}
	if best == -ampleRoom {
		return ampleRoom // No quorum is up, which is no matter of room.
	}
	return best
}

// quorumBelow reports whether the members that are up, and have more room than a level, make a quorum.
func (p *Peer) quorumBelow(level room.Level) bool { return p.rule.Met(p.membersBelow(level)) }

func (p *Peer) membersBelow(level room.Level) quorum.Set {
	return p.membersWhere(func(_ int, id quorum.NodeID) bool {
		n := p.env.neighbour(id)
		return n.Up && n.Room < level
	})
}

// refusedAt returns the first level that has no room for a write. A payment that its hold has reserved room for counts as a confirm.
func (p *Peer) refusedAt(changes []table.Entry) room.Level {
	if len(changes) == 1 && table.IsHorizon(changes[0].Key) {
		return room.None + 1 // A read has met a hold whose time is up, and reads are never refused.
	}
	switch g := table.GrowthOf(&p.Keys, changes); {
	case g.Bytes() > 0:
		return room.Full
	case g.Overwrites && g.Freed <= 0:
		return room.Exhausted
	}
	return room.None
}

// A follower that took every write while the others had room would run out of memory, or of the
// disk space that it needs even to delete. So an overfull one sits growth out, as if the messages
// were lost, for as long as the ensemble can do without it. It catches up when it has room again,
// or when the ensemble has shrunk to what it holds.

// sparing is what a peer remembers in order to spare an overfull node.
type sparing struct {
	peer *Peer
	// vouchedAt is the state in which a leader first vouched for this boot, if the peer had no room to
	// copy it and is still unproven. Otherwise it is zero.
	vouchedAt Mark
	// urgedSince is when the seals that it sits out became urgent, or zero.
	urgedSince mono.Time
	// drafted is the size of the entries that the Draft has and Keys have not.
	drafted int
	// keepsDraftUntil is when it may next give its Draft up for another's sake.
	keepsDraftUntil mono.Time
	// waitsUntil is how long it leaves the room to other drafts, after its own has been found not to fit.
	waitsUntil mono.Time
	// outgrownUntil ends a pause after a copy has outgrown the Margin. Without this pause, a copy that cannot fit restarts for ever.
	outgrownUntil mono.Time
}

// repairTurns says which of a node's peers may use the little room that it has for repairs.
type repairTurns struct {
	// repairTurn is the last peer that was allowed a repair while the node was overfull.
	repairTurn *Peer
	// revertTurn is the last peer to have taken a step in giving up its draft.
	revertTurn *Peer
	// largeRepair is the last peer with a large draft to take a step, which it did at largeRepairAt.
	largeRepair   *Peer
	largeRepairAt mono.Time
}

// Drafted returns how many bytes a repair keeps beside Keys.
func (s *sparing) Drafted() int { return s.drafted }

func draftedSize(drafted, marked table.Entry) int {
	if drafted.Deletes() || drafted.Equal(marked) {
		return 0
	}
	return size(drafted)
}

// originalSize returns what drafting a change of a key would save besides the change.
func (s *sparing) originalSize(key []byte) int {
	p := s.peer
	marked, found := p.Keys.Get(key)
	if drafted, _ := p.repaired().Get(key); !found || !p.Mark.NamesState() || !drafted.Equal(marked) {
		return 0
	}
	return size(marked)
}

// originalsLimit bounds the originals that a repair saves at a time. A delete is a few bytes in a
// message, but its original may be a MiB, and a nearly full disk has no room for a large batch.
// Nor has a small disk, at any level: a batch is in the log and in the snapshot at once.
func (s *sparing) originalsLimit() int {
	least := 2 * repair.DefaultLimits.Bytes
	if s.peer.env.Health.Room >= room.Overfull {
		return least
	}
	return max(min(2*table.MaxWriteBytes, int(s.peer.env.Margin)), least)
}

// A draft is large once it keeps this part of the peer's size, or leastProofBytes, beside its keys.
const largeDraftDivisor = 64

func (s *sparing) hasLargeDraft() bool {
	return s.drafted > max(s.peer.Keys.Bytes()/largeDraftDivisor, leastProofBytes)
}

// lacksRoomToCopy reports whether a repair must pause, even one that the ensemble is waiting for.
// On a cramped node it would take the room that is needed to delete, and stall every other ensemble
// for good. It goes on when there is room, or when the source has shrunk to what has been copied.
//
// Unfinished drafts must not share all the room among them, or none could end and give its own back.
// So a repair goes on freely only while it could end even if every key differed. That holds of
// whichever took the last step. One that might not fit is tried when no other is at work.
//
// A stall can leave a majority a few writes behind, and on cramped nodes nothing would then free any
// room. So if the ensemble waits for this peer, that one repair may still keep half of the Margin.
func (s *sparing) lacksRoomToCopy(source repair.Summary, awaited bool) bool {
	p := s.peer
	env := p.env
	cramped := env.RepairRoom < 0
	switch rest := int64(source.Bytes + source.Keys*entryOverhead - s.drafted); {
	case p.id == quorum.Root:
		return false
	case !p.Mark.NamesState():
		return cramped && source.Bytes > s.slightlyGrown()
	case !s.hasLargeDraft() || rest <= max(env.RepairRoom, 0):
		return false
	}
	other := env.largeRepair
	slight := awaited && int64(s.drafted) < env.Margin/2 && env.Now >= s.outgrownUntil
	return cramped && !slight || other != nil && other != p && other.hasLargeDraft() && env.Now < env.largeRepairAt.Add(env.repairPatience())
}

// yieldDraft follows a seal that this peer sits out. The room can shrink under repairs that fitted, and
// then they hold what each other need. So on a cramped node all large drafts but one are given up.
// If that one then still cannot go on, it does not fit even alone, and another has its turn.
func (s *sparing) yieldDraft() {
	p := s.peer
	env := p.env
	if env.RepairRoom >= 0 || !s.hasLargeDraft() {
		return
	}
	if int64(s.drafted) >= env.Margin/2 {
		s.outgrownUntil = env.Now.Add(misfitPatience * env.repairPatience())
	}
	switch keeper := env.largeRepair; {
	case keeper == nil || !keeper.hasLargeDraft():
		env.largeRepair, env.largeRepairAt = p, env.Now
	case keeper == p:
		s.waitsUntil = env.Now.Add(misfitPatience * env.repairPatience())
	case env.Now >= env.largeRepairAt.Add(2*env.repairPatience()) && env.Now >= s.waitsUntil:
		env.largeRepair, env.largeRepairAt = p, env.Now
	}
	if env.largeRepair != p && env.Now >= s.keepsDraftUntil {
		// If the node stays cramped, this peer would otherwise draft a step and give it up without a pause.
		s.keepsDraftUntil = env.Now.Add(env.repairPatience())
		p.endRepair()
	}
}

// misfitPatience is for how many times repairPatience a draft that did not fit displaces no other: six minutes.
// Otherwise two that can never fit would be copied and given up in turn without a pause.
const misfitPatience = 64

// takeRevertTurn lets an overfull node give up one draft at a time, which keeps its batches small.
func (t *repairTurns) takeRevertTurn(p *Peer) bool {
	env, holder := p.env, t.revertTurn
	if env.Health.Room >= room.Overfull && holder != nil && holder != p && holder.repair != nil && holder.repair.source == env.Self {
		return false
	}
	t.revertTurn = p
	return true
}

// declinesFetch reports whether a candidate should leave the election to a peer that need copy
// nothing. If it comes to that again, the others have had their turn and failed.
func (s *sparing) declinesFetch(source repair.Summary) bool {
	p := s.peer
	return s.lacksRoomToFetch(source) || p.env.Health.Room >= room.Overfull && p.id != quorum.Root && !p.gaveWay
}

// lacksRoomToFetch is lacksRoomToCopy for a peer that an election waits for. At the last level it never
// takes on much more than it has, which would stall the disk, and every other ensemble with it.
func (s *sparing) lacksRoomToFetch(source repair.Summary) bool {
	tooLarge := s.peer.env.Health.Room >= room.None && source.Bytes > s.slightlyGrown()
	return s.lacksRoomToCopy(source, true) || tooLarge && s.peer.id != quorum.Root
}

func (p *Peer) sitsOutWrite(m *WriteMessage) bool {
	own := p.env.Health.Room
	next := p.Mark == Mark{m.Epoch, m.Seq - 1}
	if next && p.affordWrite(len(m.Write.Records()), m.Write.Changes) != kv.Done {
		return true
	}
	repeated := p.Mark.Epoch == m.Epoch && m.Seq <= p.Mark.Seq
	if own < room.Overfull || p.id == quorum.Root || repeated {
		return false
	}
	level := p.refusedAt(m.Write.Changes())
	return own >= level && p.quorumBelow(level)
}

func (s *sparing) sitsOutSeal(m *Message) bool {
	p := s.peer
	env := p.env
	if s.lacksRoomToCopy(m.Summary, m.Urgent) && m.Summary.Digest != p.Keys.Digest() && m.Summary.Digest != p.repaired().Digest() {
		s.askToHollow(m)
		return true
	}
	// The root's few keys say where all the others are, so it is never sat out. Drafts go only when repairs end.
	if env.Health.Room < room.Overfull || env.OnlyDraftsOverfill || p.id == quorum.Root || m.Summary.Digest == p.Keys.Digest() {
		return false
	}
	// Every election begins with urgent seals, so only an urgency that lasts shows that this peer is needed.
	// A founding view needs every member.
	urgent := m.Urgent || p.View.Founding()
	if !urgent {
		s.urgedSince = 0
	} else if s.urgedSince == 0 {
		s.urgedSince = env.Now
	}
	needed := urgent && env.Now >= s.urgedSince.Add(env.stall())
	// At the last level a repair would stall the disk, and every other ensemble with it.
	// A hollow peer is no copy at all until its repair ends.
	if needed && env.Health.Room < room.None || p.Mark == hollow && env.Health.Room == room.Overfull {
		return false
	}
	affordable := max(p.Keys.Bytes(), p.repaired().Bytes())
	if !p.quorumBelow(room.Full) && m.Summary.Keys <= p.Keys.Len() {
		// Only confirms can make the keys grow now, and their room is counted already.
		affordable = max(affordable, p.Keys.Bytes()+p.Keys.Reserved())
	}
	if s.mustBeProven() {
		affordable = max(affordable, s.slightlyGrown())
	}
	if env.Health.Room >= room.Exhausted {
		// Only a repair that frees much is worth the little room that is left.
		affordable = p.Keys.Bytes() / 2
	}
	return m.Summary.Bytes > affordable || !env.takeRepairTurn(p)
}

// A peer may grow by this part of its size, or by leastProofBytes, in order to be proven. That is a third
// of what an overfull disk has left. One that is further behind would fill the disk, and then could not even delete.
const proofDivisor, leastProofBytes = 16, 1 << 10

// slightlyGrown returns the size to which that lets the keys grow.
func (s *sparing) slightlyGrown() int {
	return s.peer.Keys.Bytes() + max(s.peer.Keys.Bytes()/proofDivisor, leastProofBytes)
}

// mustBeProven reports whether this peer is unproven, and cannot wait until a quorum needs it: it takes
// a quorum to prove it. That is so once the members with room have none to spare, unless there are
// none at all, when a copy would only use up what the cluster has left.
func (s *sparing) mustBeProven() bool {
	p := s.peer
	withRoom := p.membersBelow(room.Overfull)
	noneToSpare := withRoom != 0 && !p.rule.Spares(withRoom) && p.View.Votes(p.env.Self)
	return !p.proven && noneToSpare
}

// takeRepairTurn lets an overfull node repair one ensemble at a time. Until a repair ends it keeps
// both the old and the new value of each key, and there is no room for that in all of them at once.
func (t *repairTurns) takeRepairTurn(p *Peer) bool {
	env, holder := p.env, t.repairTurn
	taken := holder != nil && holder != p && holder.repair != nil && env.Now < holder.repair.heardAt.Add(env.stall())
	if !taken {
		t.repairTurn = p
	}
	return !taken
}

// suspendRepair stops copying from a leader, and so stops drafting its writes. What has been copied stays.
func (c *copier) suspendRepair(leader quorum.Epoch) {
	if c.repairsFrom(leader) {
		c.repair = nil
	}
}
