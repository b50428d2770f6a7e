package core

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The methods in this file may be called on any goroutine, at any time. They take no lock
// but that of the one ensemble concerned.

// Read runs an op and reports whether that settled it. If not, nothing has happened, and the
// op must be submitted.
func (c *Core) Read(id quorum.EnsembleID, tx *kv.Txn, op kv.Op) bool {
	h := c.peer(id)
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.refusal(&tx.Pass) == kv.Done && h.Read(c.instant(), tx, op)
}

func (c *Core) instant() ensemble.Instant {
	now, awake := c.cfg.Clock.Awake()
	return ensemble.Instant{Now: now, Mileage: c.Odometer.At(awake), Wall: c.wall.At(now)}
}

// Meta returns this node's metadata. All of it is on disk.
func (c *Core) Meta() *meta.State { return c.state.Load() }

// Confirmed reports whether the root has confirmed, since this node started, that Meta is at
// least as new as anything that an earlier boot can have shown.
func (c *Core) Confirmed() bool { return c.confirmed.Load() }

// CachedRoutes returns what Routes would, or nil if that has to be worked out again.
func (c *Core) CachedRoutes() *meta.Routes { return c.routes.Load() }
