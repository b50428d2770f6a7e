package core

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// hostFounder starts the root's peer as proven in a process that is older than the cluster. No earlier run can have
// promised or acknowledged anything, so it has forgotten nothing. A majority of such peers elect the first leader.
func (c *Core) hostFounder(state *meta.State) {
	rec := state.Ensemble(quorum.Root)
	if c.cfg.Founder && rec != nil && rec.View.Version == 1 && rec.View.Has(c.cfg.Self) && c.peer(quorum.Root) == nil {
		c.host(quorum.Root, ensemble.Durable{Keys: table.NewTable(c.hasher)}, true)
	}
}
