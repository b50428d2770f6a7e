package core

import (
	"slices"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// lineageKeeper saves the node's lineage.Book at most once in a lease, and has the heartbeats say only what is on the disk.
// Saving the book is no progress of the disk, or two idle neighbours would keep each other saving.
type lineageKeeper struct {
	core *Core
	book *lineage.Book
	// saved is the last record to have been saved, and notes is of the last that is on the disk.
	saved  lineage.Record
	notes  lineage.Notes
	saveAt mono.Time
	// progress rises whenever the node saves a peer's record or new metadata. This is its value at the last save.
	progress uint64
	// disproved is set once a neighbour has shown that the peers' proofs are worthless, and over once that is on the disk.
	disproved bool
	over      atomic.Bool
}

// Disproved reports whether the node must stop, because a neighbour has shown that its peers count as proven although they
// may lack writes. Only a new boot is rid of all that rests on that. Any goroutine may call it.
func (c *Core) Disproved() bool { return c.lineage.over.Load() }

// Lineage returns what the node knows of its disk's past, for checkers to look at.
func (c *Core) Lineage() *lineage.Book { return c.lineage.book }

func newLineageKeeper(c *Core, image *Image) lineageKeeper {
	disk := image.lineage
	disk.Finalized = image.inUse >= compat.V4
	return lineageKeeper{core: c, book: lineage.Open(disk, c.cfg.Boot, int64(c.cfg.Clock.Read().System/1e3)), saved: disk, notes: lineage.Notes{Record: disk}}
}

func (k *lineageKeeper) hear(from quorum.NodeID, n lineage.Note, finding lineage.Finding) {
	wasOld := k.book.Old()
	if k.book.Hear(from, n); finding == lineage.NothingNew {
		return
	}
	if !k.disproved && (finding == lineage.OldMemory || k.hasVoidProof(n.Seen)) {
		k.disproved = true
		k.core.cfg.Token.Forget()
		k.book.Condemn(max(n.Seen.Step, k.book.Step()))
	}
	if k.saveAt = 0; k.book.Old() && !wasOld {
		k.core.cfg.Log.Warn("this node's disk seems to be an old copy: a neighbour has seen it get further than it remembers, so it counts as an empty one until it has caught up", "neighbour", from)
	}
}

// hasVoidProof reports whether a peer has kept its proof from before a position that the disk lacks, in a token or in a
// snapshot of this process.
func (k *lineageKeeper) hasVoidProof(lacked lineage.Position) bool {
	void := func(h *hosted) bool { return h.Proven() && h.ProvenAt != 0 && h.ProvenAt <= lacked.Step }
	return lacked.Ordered() && slices.ContainsFunc(k.core.hosted, void)
}

func (k *lineageKeeper) tick() {
	c := k.core
	if c.env.Now < k.saveAt {
		return
	}
	progress := uint64(c.gossip.Saved().Revision)
	for _, l := range c.lanes {
		progress += l.records.ofPeers
	}
	if progress != k.progress {
		k.progress = progress
		k.book.Advance()
	}
	if slices.ContainsFunc(c.hosted, (*hosted).Proven) {
		k.book.Count()
	}
	if k.book.Old() && k.hasCaughtUp() {
		c.cfg.Log.Info("this node has caught up, and its disk no longer counts as old")
		k.book.CaughtUp()
	}
	if !k.book.Unsaved() {
		return
	}
	k.saveAt = c.env.Now.Add(c.env.Leases.Period())
	notes := k.book.Take(func(id quorum.NodeID) bool {
		n := c.Meta().Node(id)
		return n == nil || n.State == meta.Removed
	})
	if k.saved = notes.Record; !c.env.DatesProofs() {
		k.saved.Lacked = 0
	}
	c.home.open.saved += c.home.records.lineage(k.saved)
	if k.disproved {
		// The heartbeats never learn of this verdict, so they go on ignoring whoever has the evidence.
		c.home.afterSync(func() { k.over.Store(true) })
	} else {
		c.home.afterSync(func() { k.notes = notes })
	}
}

// hasCaughtUp reports whether every peer's proof is on the disk. Old metadata might not know all the peers.
func (k *lineageKeeper) hasCaughtUp() bool {
	c := k.core
	return c.Confirmed() && !slices.ContainsFunc(c.hosted, func(h *hosted) bool { return h.Members() != nil && !c.cfg.Token.vouchesFor(h.id) })
}
