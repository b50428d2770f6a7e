package gateway

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// patience is for how long trouble elsewhere may hold up a write that another command waits for. Most failovers are shorter.
const patience = 400 * time.Millisecond

// reserve is the command's Reserve.
func (c *caller) reserve(f *resp.Forwarded, size int, done func(waited bool, err *wire.Error)) {
	c.mu.Lock()
	if c.cramped++; c.cramped == 1 {
		c.crampedAt = time.Now()
	}
	c.mu.Unlock()
	f.Reserve(size, func(waited bool, err *wire.Error) {
		c.mu.Lock()
		c.cramped, c.crampedAt = c.cramped-1, time.Now()
		c.mu.Unlock()
		done(waited, err)
	})
}

// isStuck is for admission.Connection.
func (c *caller) isStuck(write admission.Footprint, age time.Duration, slot int) bool {
	cluster := c.account.client.Load()
	if cluster == nil {
		return false
	}
	isDown := cluster.Outage(patience)
	if isDown != nil && isDown(slot) {
		return false
	}
	if isDown != nil && slices.ContainsFunc(write, func(u admission.Use) bool { return isDown(u.Slot()) }) {
		return true
	}
	if age < patience {
		return false
	}
	// These can make its caller's commands wait for anything but their own slots.
	c.mu.Lock()
	defer c.mu.Unlock()
	return isDown != nil && c.sequence.SpansAny(isDown) || c.cramped > 0 && time.Since(c.crampedAt) >= patience
}
