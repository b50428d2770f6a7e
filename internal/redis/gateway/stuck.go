package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// patience is for how long trouble elsewhere may hold up a write that another command waits for. Most failovers are shorter.
const patience = 400 * time.Millisecond

// delays is what can make a caller's commands wait for anything but their own slot. Its lock is taken after that of the fence.
type delays struct {
	mu sync.Mutex
	// spans has the slots of each that is unanswered.
	spans map[*span][]int
	// cramped counts the commands that wait for room for a reply. None has got any since crampedAt.
	cramped   int
	crampedAt time.Time
}

func (d *delays) add(s *span, slots []int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spans == nil {
		d.spans = map[*span][]int{}
	}
	d.spans[s] = slots
}

func (d *delays) remove(s *span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.spans, s); len(d.spans) == 0 {
		d.spans = nil
	}
}

// reserve is the command's Reserve.
func (d *delays) reserve(f *resp.Forwarded, size int, done func(waited bool, err *wire.Error)) {
	d.mu.Lock()
	if d.cramped++; d.cramped == 1 {
		d.crampedAt = time.Now()
	}
	d.mu.Unlock()
	f.Reserve(size, func(waited bool, err *wire.Error) {
		d.mu.Lock()
		d.cramped, d.crampedAt = d.cramped-1, time.Now()
		d.mu.Unlock()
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
	return age >= patience && c.delays.leadNowhere(isDown)
}

// leadNowhere is given what client.Client.Outage returns.
func (d *delays) leadNowhere(isDown func(slot int) bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if isDown != nil {
		for _, slots := range d.spans {
			if slices.ContainsFunc(slots, isDown) {
				return true
			}
		}
	}
	return d.cramped > 0 && time.Since(d.crampedAt) >= patience
}
