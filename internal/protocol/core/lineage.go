package core

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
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
}

func newLineageKeeper(c *Core, disk lineage.Record) lineageKeeper {
	return lineageKeeper{core: c, book: lineage.Open(disk, c.cfg.Boot), saved: disk, notes: lineage.Notes{Record: disk}}
}

func (k *lineageKeeper) hear(from quorum.NodeID, n lineage.Note) {
	if k.book.Hear(from, n) {
		k.core.cfg.Log.Warn("this node's disk seems to be an old copy: a neighbour has seen it get further than it remembers, so it counts for less until it has caught up", "neighbour", from)
		k.saveAt = 0
	}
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
	k.saved = notes.Record
	c.home.open.saved += c.home.records.lineage(k.saved)
	c.home.afterSync(func() { k.notes = notes })
}

// hasCaughtUp reports whether every peer's proof is on the disk. Old metadata might not know all the peers.
func (k *lineageKeeper) hasCaughtUp() bool {
	c := k.core
	return c.Confirmed() && !slices.ContainsFunc(c.hosted, func(h *hosted) bool { return h.Members() != nil && !c.cfg.Token.vouchesFor(h.id) })
}
