package fault

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"
)

// maxDelayed bounds the frames from one sender that are being delayed. More are lost.
const maxDelayed = 1 << 14

// Network stands between a node's transport and the node. Faults act where frames arrive, so
// each direction of each pair of nodes has its own.
type Network struct {
	hooks *Hooks

	mu sync.Mutex
	// delayed has a sender's queue for as long as a goroutine is emptying it.
	delayed map[string][]frame
}

type frame struct {
	due     time.Time
	payload []byte
	deliver func([]byte)
}

// Network returns a new filter for frames.
func (h *Hooks) Network() *Network { return &Network{hooks: h, delayed: make(map[string][]frame)} }

// Pass delivers a frame now, later or never. The payload need be valid only during the call.
func (n *Network) Pass(sender string, payload []byte, deliver func([]byte)) {
	link := n.hooks.once(func(s State) bool { return s.From[sender].Held }).From[sender]
	if rand.Float64() < link.Loss {
		return
	}
	delay := link.Delay + rand.N(link.Jitter+1)
	n.mu.Lock()
	queue, draining := n.delayed[sender]
	if delay == 0 && !draining {
		n.mu.Unlock()
		deliver(payload)
		return
	}
	if len(queue) < maxDelayed {
		n.delayed[sender] = append(queue, frame{time.Now().Add(delay), bytes.Clone(payload), deliver})
	}
	n.mu.Unlock()
	if !draining {
		go n.drain(sender)
	}
}

func (n *Network) drain(sender string) {
	for {
		n.mu.Lock()
		queue := n.delayed[sender]
		if len(queue) == 0 {
			delete(n.delayed, sender)
			n.mu.Unlock()
			return
		}
		n.delayed[sender] = queue[1:]
		n.mu.Unlock()
		time.Sleep(time.Until(queue[0].due))
		queue[0].deliver(queue[0].payload)
	}
}
