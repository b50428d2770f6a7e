package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// ErrNotRoot means that a command must be sent to the root's leader.
var ErrNotRoot = errors.New("this node does not lead the root")

// Every decision costs every node a sync, so larger clusters decide less often, in larger batches.
// A plan keeps decisions flowing for many seconds, so its steps are batched further.
const (
	decisionGapPerNode = 750 * time.Microsecond
	planGapPerNode     = 2500 * time.Microsecond
	longestDecisionGap = 250 * time.Millisecond
)

// term is this node's time as the root's leader. It has one write in flight at most, and goes
// round in a loop: decide, commit, publish to its own metadata, wait for that to be on disk.
// So each decision sees exactly the committed state, and nothing uncommitted ever gets out.
type term struct {
	*root.Root
	epoch    quorum.Epoch
	due      mono.Time
	decideAt mono.Time
	// adopted is set once the root's keys and this node's metadata are known to agree.
	adopted, deciding bool
	// writing is set until the last write has an outcome, and refused if it never started.
	writing, refused bool
	watching         quorum.List
	toConfirm        []booted
	// sealedUnder is the last view of the root in which its founders were all seen to be sealed.
	sealedUnder quorum.Version
	inquiry
	patrol patrol
}

type booted struct {
	node quorum.NodeID
	boot quorum.Boot
}

// Command asks the root for a decision. done is called once, perhaps at once.
func (c *Core) Command(cmd root.Command, done func(error)) {
	if c.term == nil {
		done(ErrNotRoot)
		return
	}
	c.term.Submit(cmd, done)
	c.term.due = 0
}

func (c *Core) onReport(from quorum.NodeID, report meta.Report, boot quorum.Boot) {
	t := c.term
	if t == nil {
		c.relayReport(report)
		return
	}
	if c.Meta().Era() > 0 {
		// A report does not say of which era it is. Gossip does, and brings every loss here too.
		report.Lost = slices.DeleteFunc(report.Lost, func(id quorum.NodeID) bool { return !c.env.Lost.Has(id) })
	}
	t.Report(c.env.Now, from, report)
	if boot != 0 && len(t.toConfirm) < meta.MaxNodes {
		t.toConfirm = append(t.toConfirm, booted{from, boot})
	}
	t.due = min(t.due, max(c.env.Now, t.decideAt))
}

func (c *Core) tickRoot() {
	h, now := c.peer(quorum.Root), c.env.Now
	if h == nil {
		return
	}
	committed := h.Committed()
	if c.term != nil && (c.term.epoch != committed.Epoch || c.term.refused) {
		c.term.Stop()
		c.term, c.pulse.regroup = nil, true
	}
	if c.term == nil && !committed.IsZero() {
		c.cfg.Log.Info("leading the root", "epoch", committed.Epoch.Number)
		c.term, c.repeatAt = &term{Root: root.New(now), epoch: committed.Epoch}, 0
		c.term.Downtimes = c.downtimes
	}
	t := c.term
	if t == nil {
		return
	}
	if t.due = mono.Never; t.writing {
		return
	}
	basis, serving := h.Inspect(c.env.Instant)
	// After a refounding, gossip must first bring what the refounding node knew.
	if !serving || !basis.Settled || c.Meta().Ensemble(quorum.Root).View.Generation < h.View.Generation {
		return
	}
	revision := meta.Revision(committed.Seq)
	if from := c.gossip.Merged(); from < revision {
		c.gossip.Publish(meta.Delta{From: from, To: revision, Records: recordsSince(basis.Keys, from)})
	}
	if c.Meta().Revision != revision {
		return
	}
	if t.deciding {
		t.deciding = false
		t.Committed()
	}
	if !t.adopted {
		if records := disputed(basis.Keys, c.Meta()); len(records) > 0 {
			c.commit(h, records)
			return
		}
		t.adopted = true
	}
	c.confirm(revision)
	c.decide(h)
}

// confirm answers the nodes that asked before this leader checked its lease. No earlier boot
// of theirs can have seen a later revision.
func (c *Core) confirm(revision meta.Revision) {
	for _, b := range c.term.toConfirm {
		c.buf = codec.AppendUint(codec.AppendFixed(c.start(tagConfirm), b.boot), revision)
		c.transmit(b.node, DataTraffic, c.buf)
	}
	c.term.toConfirm = nil
}

func (c *Core) decide(h *hosted) {
	t, now, state := c.term, c.env.Now, c.Meta()
	if v := h.View; v.Unsealed != 0 && !v.Changing() && t.sealedUnder != v.Version {
		if unsealed := root.StillUnsealed(v, h.Status().Behind); unsealed != v.Unsealed {
			t.sealedUnder = v.Version
			t.Submit(root.NoteSealed(v.Version, unsealed), func(error) {})
		}
	}
	t.patrol.tick(c)
	if now >= max(t.Due(), t.decideAt) {
		records := t.Decide(now, state, c.rootHears)
		if len(records) > 0 {
			t.deciding = true
			c.commit(h, records)
		}
		t.decideAt = now.Add(decisionGap(len(state.Nodes()), records))
	}
	if watching := t.Watching(); !slices.Equal(watching, t.watching) {
		t.watching, c.pulse.regroup = slices.Clone(watching), true
	}
	c.askWitnesses()
	t.due = max(t.Due(), t.decideAt)
}

// decisionGap returns how long to wait after a decision.
func decisionGap(nodes int, decided []meta.Record) time.Duration {
	planned := func(rec meta.Record) bool {
		e, ok := rec.(*meta.Ensemble)
		return ok && len(e.Target) > 0
	}
	perNode := decisionGapPerNode
	if slices.ContainsFunc(decided, planned) {
		perNode = planGapPerNode
	}
	return min(max(tickGap, time.Duration(nodes)*perNode), longestDecisionGap)
}

// commit writes records to the root's keys. The write may be held back, by a handover for one,
// and the keys then look settled although a decision is outstanding. Once it has started it
// commits, unless the leadership ends first.
func (c *Core) commit(h *hosted, records []meta.Record) {
	t := c.term
	t.writing = true
	finish := func(outcome kv.Outcome, _ quorum.NodeID) {
		t.writing, t.refused, t.due = false, outcome != kv.Done && outcome != kv.Unknown, 0
	}
	h.mu.Lock()
	c.release(h, h.Submit(&kv.Request{Op: decision{records, h, t.epoch}, Finish: finish}))
}

// decision writes only in the epoch that decided it: a request that is held back can outlast
// its leadership, and another leader may have decided otherwise since.
type decision struct {
	records []meta.Record
	peer    *hosted
	epoch   quorum.Epoch
}

func (d decision) Run(tx *kv.Txn) {
	if d.peer.Committed().Epoch != d.epoch {
		return
	}
	for _, rec := range d.records {
		tx.Set(rec.Key(), meta.AppendRecord(nil, rec, meta.Revision(tx.Version())), 0)
	}
}

func recordsSince(keys *table.Table, from meta.Revision) (records []meta.Record) {
	for e := range keys.All() {
		if meta.Revision(e.Version) > from {
			r := codec.NewReader(e.Value)
			if rec := meta.ReadRecord(&r); r.Finish() == nil {
				records = append(records, rec)
			}
		}
	}
	return records
}

// disputed returns the newer of each record on which the root's keys and this node's metadata
// differ. The keys lack those of init, and those with which an era has begun.
func disputed(keys *table.Table, state *meta.State) []meta.Record {
	newest, records := state.Merge(meta.Delta{Records: recordsSince(keys, 0)})
	for _, rec := range newest.Since(0).Records {
		if e, ok := keys.Get(rec.Key()); !ok || meta.Revision(e.Version) < meta.RevisionOf(rec) {
			records = append(records, rec)
		}
	}
	return records
}

// RefoundRoot gives up on a root that has lost too many disks, and begins a new era from this node's metadata. It is
// the one change that the root does not decide, so only one node may make it, which must be among the members.
// saved is called once it is on disk. The new root changes no view until it has been given a root.Census.
func (c *Core) RefoundRoot(r root.Refounding, saved func()) error {
	c.begin()
	defer c.end()
	if !r.Members.Has(c.cfg.Self) || len(r.Members) > quorum.MaxPeers {
		return fmt.Errorf("cannot refound the root on %v from node %v", r.Members, c.cfg.Self)
	}
	// Too few nodes may be left to find the time until the root admits more. No key's version depends on this guess.
	c.gossip.Publish(r.Begin(c.gossip.Saved(), c.env.Lost, uint32(c.roughTime()/1e6)))
	c.home.afterSync(saved)
	return nil
}

// Excluded is gossip.Gossip.Excluded.
func (c *Core) Excluded() bool { return c.gossip.Excluded() }
