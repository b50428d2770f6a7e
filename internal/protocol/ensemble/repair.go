package ensemble

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Package repair works out what to copy. This file says from whom, how fast, and where the copy
// goes. The same exchange serves a follower that is being sealed (Pull, Seal) and a candidate that
// takes a state (Fetch, State). A leader also sends its writes to a follower that is being repaired.
//
// A peer with a mark may have acknowledged what it holds, and an election may yet need that. So its
// Keys stay as they are while a repair changes a fork of them, the Draft. When the Draft has the
// digest that the source announced, it replaces Keys in the step that sets the mark. A peer without
// a mark, or with a hollow one, has nothing to protect, and repairs Keys directly. Either way the work
// so far is on disk, and outlasts a restart or a change of leader.
//
// If Keys turn out to be the right state after all, the Draft must be taken off the disk again, in
// small steps too. That is one more repair, whose source is the peer's own Keys.

// copier is a peer's part in repairs, on either side.
type copier struct {
	peer   *Peer
	repair *repairing // nil unless catching up, or giving up a Draft
}

// repairing is a repair under way.
type repairing struct {
	repair.Receiver

	// source is this node while the Draft is being given up. Of the fields below, only copiedAt and unaffordable are then used.
	source quorum.NodeID
	ask    Kind // Pull or Fetch
	epoch  quorum.Epoch
	// summary, urgent and serial are from the source's last message, which came at heardAt.
	summary repair.Summary
	urgent  bool
	serial  uint64
	heardAt mono.Time
	// seq is the last of the leader's writes in epoch that this peer has heard of.
	seq table.Seq
	// misses counts the seals in epoch that told of writes which had not arrived.
	misses int
	// unfed counts those of them that brought a step, since a write last arrived.
	unfed int

	// copiedAt is when the last reply was taken in.
	copiedAt mono.Time
	// unaffordable is set if the disk had no credit for all of that.
	unaffordable bool

	askedAt mono.Time // zero unless an answer is outstanding
	// charged is what the throttle has been paid in advance for the reply that is awaited.
	charged int
	// unsyncedKeys and unsyncedBytes count what replies have brought since a request last waited for the disk.
	unsyncedKeys, unsyncedBytes int
	// unsyncedOriginals is the size of the originals that have been saved in that time.
	unsyncedOriginals int
}

// The throttle counts bytes. A key costs it at least keyCost, since small keys take time out of
// proportion to their size, and a step at least stepCost.
const (
	keyCost  = 128
	stepCost = 4 << 10
)

func costOf(keys, bytes int) int { return max(bytes, keys*keyCost, stepCost) }

func (c *copier) summary() repair.Summary { return repair.Summarize(&c.peer.Keys) }

// answer takes repair.Source.Streamed.
func (c *copier) answer(request *repair.Request, streamed table.Seq) repair.Reply {
	return repair.Source{Keys: &c.peer.Keys, Limits: c.peer.env.RepairLimits, Streamed: streamed}.Answer(request)
}

// repaired returns the table that a repair has made so far.
func (c *copier) repaired() *table.Table {
	p := c.peer
	if p.Draft != nil {
		return p.Draft
	}
	return &p.Keys
}

func (c *copier) repairsFrom(leader quorum.Epoch) bool {
	return c.repair != nil && c.repair.ask == Pull && c.repair.epoch == leader
}

// copying reports whether this peer is in the middle of a repair of several steps, and getting on.
func (c *copier) copying() bool {
	p := c.peer
	r := c.repair
	// A repair misses some writes as it begins. One that goes on missing them may never end.
	const missesAtStart = 3
	if r == nil || r.misses > missesAtStart {
		return false
	}
	return r.source != p.env.Self && r.copiedAt != 0 && p.env.Now < r.copiedAt.Add(p.env.Leases.Period())
}

func (c *copier) newRepair(source quorum.NodeID) *repairing {
	since := c.peer.Mark.Seq
	if source == c.peer.env.Self {
		since = 0 // What a Draft lacks is old.
	}
	// Numbering requests from the time keeps a late reply to an earlier repair out of this one.
	return &repairing{Receiver: repair.NewReceiver(c.peer.env.RepairLimits, uint64(c.peer.env.Now), since), source: source}
}

// catchUp takes in a Seal or a State, and reports whether this peer's keys now equal the state
// that it describes. If so the caller must set the mark; if not, the rest has been asked for.
func (c *copier) catchUp(source quorum.NodeID, m *Message) bool {
	if m.Summary.Digest == c.peer.Keys.Digest() {
		c.endRepair()
		return true
	}
	r := c.repairFrom(source, m)
	if r.Awaits(&m.Reply) {
		c.takeReply(&m.Reply)
	}
	if m.Summary.Digest != c.repaired().Digest() {
		c.tickRepair()
		return false
	}
	c.peer.Keys = *c.repaired()
	c.dropDraft()
	c.repair = nil
	return true
}

// repairFrom points the repair at a source. One that had another source goes on where it was.
func (c *copier) repairFrom(source quorum.NodeID, m *Message) *repairing {
	if c.repair == nil {
		c.repair = c.newRepair(source)
	}
	r := c.repair
	if r.epoch != m.Epoch || r.source != source {
		r.seq = 0
		r.misses, r.unfed = 0, 0
		r.askedAt = 0
	}
	r.source = source
	r.epoch = m.Epoch
	r.summary = m.Summary
	r.heardAt = c.peer.env.Now
	if m.Kind == State {
		r.ask = Fetch
		r.urgent = true
		return r
	}
	r.ask = Pull
	r.urgent = m.Urgent
	r.serial = m.Serial
	if m.Seq > r.seq {
		r.seq = m.Seq
		r.misses++
		if r.Awaits(&m.Reply) {
			r.unfed++
		}
	}
	// Every seal is answered, in case the last pull or its reply was lost. The leader can tell.
	r.askedAt = 0
	return r
}

// maxUnfed is far more than a sound link shows, since writes travel ahead of the step that tells of them.
const maxUnfed = 32

func (c *copier) takeReply(reply *repair.Reply) {
	p := c.peer
	r, env := c.repair, p.env
	if p.hasLargeDraft() {
		env.largeRepair, env.largeRepairAt = p, env.Now
	}
	changes := r.Take(c.repaired(), reply)
	originals := 0
	for i, change := range changes {
		if r.unaffordable = !p.affordsToDraft(change); r.unaffordable || originals >= p.originalsLimit() {
			changes = changes[:i] // A later pass finds the rest.
			break
		}
		originals += p.originalSize(change.Key)
		c.draft(change)
	}
	r.unsyncedOriginals += originals
	_, bytes := reply.Size()
	cost := costOf(len(changes), bytes)
	env.RepairedBytes += uint64(bytes)
	env.Repairs.charge(cost - r.charged)
	r.copiedAt = env.Now
	if r.unfed > maxUnfed {
		// Without the writes it may never draw level, so its steps must not pass for progress (stranded.go).
		r.SkipNumber()
	} else if bytes >= stepCost {
		env.copiedAt = env.Now
	}
	r.unsyncedKeys += len(changes)
	r.unsyncedBytes += bytes
	r.charged = 0
	r.askedAt = 0
}

// draftWrite takes in a write of the leader that is repairing this peer, so that what has been
// copied stays current. It acknowledges nothing.
func (c *copier) draftWrite(m *WriteMessage) {
	c.repair.unfed = 0
	// The leader packs no more of them once it has had a pull.
	if m.Seq <= c.repair.seq || m.Write.IsPacked() {
		return
	}
	changes, originals := m.Write.Changes(), 0
	for _, change := range changes {
		originals += c.peer.originalSize(change.Key)
	}
	if originals > 0 && c.repair.unsyncedOriginals+originals > c.peer.originalsLimit() || !c.peer.affordsToDraft(changes...) {
		return // as if the write had been lost
	}
	c.repair.unsyncedOriginals += originals
	c.repair.seq = m.Seq
	for _, change := range changes {
		c.draft(change)
	}
}

// draft makes one change of a repair. On disk, every key on which Draft and Keys differ has its
// original saved, and every saved original agrees with Keys.
func (c *copier) draft(change table.Entry) {
	p := c.peer
	if !p.Mark.NamesState() {
		if p.change(change); p.Mark == hollow {
			p.env.SaveMark(p.id) // with the digest
		}
		return
	}
	if p.Draft == nil {
		p.Draft = p.Keys.Fork()
	}
	marked, _ := p.Keys.Get(change.Key)
	drafted, _ := p.Draft.Get(change.Key)
	if marked.Equal(drafted) {
		marked.Key = change.Key
		p.env.SaveOriginal(p.id, marked)
	} else if change.Equal(marked) {
		p.env.DropOriginal(p.id, change.Key) // or giving a draft up would keep the key twice
	}
	p.drafted += draftedSize(change, marked) - draftedSize(drafted, marked)
	p.Draft.Apply(change)
	p.env.SaveKey(p.id, change)
}

// draftAlong must come before any changes of Keys. It makes them in any Draft too, since the two share a key's record on disk.
func (c *copier) draftAlong(changes ...table.Entry) {
	p := c.peer
	if p.Draft == nil {
		return
	}
	for _, e := range changes {
		marked, _ := p.Keys.Get(e.Key)
		drafted, _ := p.Draft.Get(e.Key)
		p.drafted -= draftedSize(drafted, marked)
		p.Draft.Apply(e)
		p.env.DropOriginal(p.id, e.Key)
	}
}

// dropDraft forgets any Draft. The keys' records on disk must by now be those of Keys.
func (c *copier) dropDraft() {
	p := c.peer
	if p.Draft != nil {
		p.Draft, p.drafted = nil, 0
		p.env.DropOriginals(p.id)
	}
}

// endRepair says that Keys are the state that this peer needs, and starts giving up any Draft.
func (c *copier) endRepair() {
	p := c.peer
	switch {
	case p.Draft == nil:
		c.repair = nil
	case c.repair == nil || c.repair.source != p.env.Self:
		c.repair = c.newRepair(p.env.Self)
	}
}

// tickRepair asks for the next step, when the last has come or is overdue and the throttle allows.
func (c *copier) tickRepair() mono.Time {
	p := c.peer
	r, env := c.repair, p.env
	if r == nil {
		return mono.Never
	}
	if r.source == env.Self {
		return c.revertDraft()
	}
	// The repair keeps its place, and goes on when a source next speaks.
	outbid := !r.epoch.IsZero() && r.epoch != p.Promised
	// A seal is answered even if its leader's heartbeats are not heard, as a write is.
	sourceIsUp := env.neighbour(r.source).Up || r.ask == Pull && r.heardAt == env.Now
	sourceIsGone := outbid || !sourceIsUp || env.Now >= r.heardAt.Add(env.repairPatience())
	campaignIsOver := r.ask == Fetch && !p.holds(r.epoch)
	if sourceIsGone || campaignIsOver {
		return mono.Never
	}
	overdue := r.askedAt.Add(env.Leases.Period())
	if r.askedAt != 0 && env.Now < overdue {
		return overdue
	}
	if c.yieldsToDisk() {
		return env.Now
	}
	if !r.urgent && r.charged == 0 {
		cost := costOf(min(r.summary.Keys, env.RepairLimits.Keys), min(r.summary.Size(), env.RepairLimits.Bytes))
		if !env.Repairs.take(env.Now, cost) {
			return env.Now
		}
		r.charged = cost
	}
	c.askSource()
	return env.Now.Add(env.Leases.Period())
}

// yieldsToDisk reports whether the next step should wait. A store that is pushed too far makes every
// ensemble's commits wait, so while it lags a repair slows to a trickle. It does not stop, because
// the lag may not be its doing, and a leader that hears nothing gives up.
func (c *copier) yieldsToDisk() bool {
	env := c.peer.env
	return env.Now < c.repair.copiedAt.Add(env.retry()) && (c.repair.unaffordable || env.DiskLags != nil && env.DiskLags())
}

func (c *copier) askSource() {
	p := c.peer
	r, env := c.repair, p.env
	r.askedAt = env.Now
	m := &Message{Kind: r.ask, Ensemble: p.id, View: p.View, Epoch: r.epoch, Serial: r.serial,
		Request: r.Ask(c.repaired(), r.summary)}
	if r.unsyncedKeys < env.RepairLimits.Keys && max(r.unsyncedBytes, r.unsyncedOriginals) < env.RepairLimits.Bytes {
		env.Send(r.source, m)
		return
	}
	// Waiting for the disk now and then keeps a repair from outrunning it, and so keeps batches small.
	r.unsyncedKeys, r.unsyncedBytes, r.unsyncedOriginals = 0, 0, 0
	env.Answer(r.source, m)
}

// revertDraft takes one step towards making the Draft equal to Keys again.
func (c *copier) revertDraft() mono.Time {
	p := c.peer
	r, env := c.repair, p.env
	if p.Draft.Digest() == p.Keys.Digest() {
		c.dropDraft()
		c.repair = nil
		return mono.Never
	}
	if env.Health.Stalled {
		return mono.Never
	}
	if env.takeRevertTurn(p) && !c.yieldsToDisk() && env.Repairs.take(env.Now, 0) {
		r.copiedAt = env.Now
		request := r.Ask(p.Draft, c.summary())
		reply := c.answer(&request, 0)
		changes := r.Take(p.Draft, &reply)
		for _, change := range changes {
			if r.unaffordable = !p.affordsToDraft(change); r.unaffordable {
				break
			}
			c.draft(change)
		}
		_, bytes := reply.Size()
		env.Repairs.charge(costOf(len(changes), bytes))
	}
	return env.Now
}
