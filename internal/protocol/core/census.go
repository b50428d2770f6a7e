package core

import "github.com/brightgate/tutti/internal/protocol/quorum"

// Census is what a node's peers add up to.
type Census struct {
	// Hosted counts the ensembles that it is a member of, and Leading those that it leads.
	Hosted, Leading int
	// Keys is those of all its peers. ServedKeys and ServedTimers are those of the Served ensembles: all that it leads but the root.
	Keys, Served, ServedKeys, ServedTimers int
}

// Census may be called on any goroutine. It takes milliseconds, so it locks one peer at a time, and no lane.
func (c *Core) Census() (sum Census) {
	for i := range c.peers {
		if h := c.peers[i].Load(); h != nil {
			sum.add(h)
		}
	}
	return sum
}

func (sum *Census) add(h *hosted) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Members() == nil {
		return
	}
	keys := h.Keys.ClientKeys()
	sum.Hosted, sum.Keys = sum.Hosted+1, sum.Keys+keys
	if h.Committed().IsZero() {
		return
	}
	if sum.Leading++; h.id != quorum.Root {
		sum.Served++
		sum.ServedKeys, sum.ServedTimers = sum.ServedKeys+keys, sum.ServedTimers+h.Keys.Timers()
	}
}
