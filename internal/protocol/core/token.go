package core

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A restarted peer is unproven because its disk may be an old copy. A node that can show that its
// disk is current has no need of that: it has forgotten only what it never reported.
//
// So every batch writes a stamp to the disk: the node's random boot plus the number of batches
// that this boot has cut. Two disks with one stamp hold the same, even if they once diverged.
// The stamp is also kept in a token, in memory that outlives the process but not the machine.

// Token is what one run of a node leaves for the next. The zero Token vouches for nothing.
//
// The process may die between any two stores to it, so every store is of one word, and leaves this
// true: on a disk whose stamp is synced or syncing, each peer in proven was proven, and has all
// that it has ever reported since.
type Token struct {
	// synced is the stamp of the last batch whose answers may have left.
	synced atomic.Uint64
	// syncing is the stamp of the last batch that was cut. It may or may not be on the disk.
	syncing atomic.Uint64
	// proven has a bit for each ensemble, at its id plus one.
	proven [slot.Count/64 + 1]atomic.Uint64
}

// Forget makes the token vouch for nothing.
func (t *Token) Forget() {
	for i := range t.proven {
		t.proven[i].Store(0)
	}
}

// Accepts reports whether a disk is current, according to the token.
func (t *Token) Accepts(image *Image) bool {
	return image.stamp == t.synced.Load() || image.stamp == t.syncing.Load()
}

func (t *Token) bit(id quorum.EnsembleID) (word *atomic.Uint64, mask uint64) {
	return &t.proven[(id+1)/64], 1 << ((id + 1) % 64)
}

func (t *Token) vouchesFor(id quorum.EnsembleID) bool {
	word, mask := t.bit(id)
	return word.Load()&mask != 0
}

// adoptToken compares the token with the disk that has just been read, before anything is answered.
func (c *Core) adoptToken(image *Image, state *meta.State) {
	t := c.cfg.Token
	diskIsCurrent := t.Accepts(image)
	self := state.Node(c.cfg.Self)
	givenUp := image.lost.Has(c.cfg.Self) || self != nil && self.State >= meta.Lost
	if !diskIsCurrent || givenUp {
		t.Forget()
	}
	// From now on this disk is the only current one, whichever of the two stamps it had.
	t.syncing.Store(image.stamp)
	t.synced.Store(image.stamp)
	c.Syncs.stamp = uint64(c.cfg.Boot)
}

// noteProof brings the token up to date with a peer that has become proven, or has ceased to be.
// The token must vouch neither for a seal that is not yet on the disk, nor for a peer whose keys
// may already have been deleted from it. So the first waits for the sync, and the second does not.
func (c *Core) noteProof(h *hosted) {
	word, mask := c.cfg.Token.bit(h.id)
	h.proofChanges++
	if !h.Proven() {
		word.And(^mask)
		return
	}
	changes := h.proofChanges
	c.LaneOf(h.id).afterSync(func() {
		if h.proofChanges == changes && !c.lineage.disproved {
			word.Or(mask)
		}
	})
}
