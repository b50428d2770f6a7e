package node

import (
	"context"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/transport"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// heartbeats runs the core's Heart. Nothing here takes a lane's lock, and nothing else takes this one.
type heartbeats struct {
	clock *clock
	// beatNow has a token when the Heart must tick before its time, and tickNow when the core must.
	beatNow, tickNow chan struct{}

	mu    sync.Mutex
	heart *core.Heart
}

func newHeartbeats(heart *core.Heart, clock *clock) *heartbeats {
	return &heartbeats{heart: heart, clock: clock, beatNow: make(chan struct{}, 1), tickNow: make(chan struct{}, 1)}
}

func (h *heartbeats) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-h.beatNow:
		case <-ctx.Done():
			return
		}
		h.mu.Lock()
		h.heart.Tick()
		due := h.heart.Due()
		h.mu.Unlock()
		timer.Reset(due.Sub(h.clock.Now()))
		signalIf(h.heart.Prompts(), h.tickNow)
	}
}

func (h *heartbeats) receive(from quorum.NodeID, payload []byte) error {
	h.mu.Lock()
	before := h.heart.Due()
	err := h.heart.Receive(from, payload)
	sooner := h.heart.Due() < before
	h.mu.Unlock()
	signalIf(h.heart.Prompts(), h.tickNow)
	signalIf(sooner, h.beatNow)
	return err
}

// coreTicked passes on what the core has had to say.
func (h *heartbeats) coreTicked() { signalIf(h.heart.Prompted(), h.beatNow) }

func signalIf(needed bool, c chan<- struct{}) {
	if needed {
		wait.Wake(c)
	}
}

// signs is a Node as its Heart sees it: core.Beacon.
type signs Node

func (s *signs) beacon() *transport.Beacon { return (*transport.Beacon)(s.transport) }

func (s *signs) Aim(to quorum.NodeID) { s.beacon().Aim(to) }

func (s *signs) Rest() int { return s.beacon().Rest() }

func (s *signs) Silence(from quorum.NodeID) (heartbeat, flash time.Duration) {
	if s.cfg.Faults != nil && s.cfg.Faults.Hinders((*Node)(s).nameOf(from)) {
		return time.Hour, time.Hour
	}
	return s.beacon().Silence(from)
}

// Quiet reports whether the node has started so lately that it may promise nothing yet.
func (n *Node) Quiet() bool { return n.clock.Now() < n.core.Leases().QuietUntil() }
