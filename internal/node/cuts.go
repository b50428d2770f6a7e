package node

import (
	"context"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// ReserveCut is core.Cuts.Reserve.
func (n *Node) ReserveCut(id uint64, urgent bool) error {
	n.lock()
	defer n.unlock()
	return n.core.Cuts.Reserve(id, urgent)
}

// CancelCut is core.Cuts.Cancel.
func (n *Node) CancelCut(id uint64) {
	n.lock()
	defer n.unlock()
	n.core.Cuts.Cancel(id)
}

// Pin is core.Cuts.Order, and waits for its result.
func (n *Node) Pin(ctx context.Context, id uint64, boot quorum.Boot, w cut.Window) (pinned core.Pinned, generation uint32, err error) {
	var made struct {
		keys       core.Pinned
		generation uint32
	}
	if err := n.await(ctx, func(done func(error)) {
		if err := n.core.Cuts.Order(id, boot, w, func(p core.Pinned) { made.keys, made.generation = p, n.core.Cuts.Generation(); done(nil) }); err != nil {
			done(err)
		}
	}); err != nil {
		return nil, 0, err
	}
	return made.keys, made.generation, nil
}
