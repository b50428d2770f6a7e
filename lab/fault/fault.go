// Package fault makes a real node's disk, network and wall clock misbehave, for tutti chaos.
//
// The hooks exist only in a process whose parent handed it one end of a socket pair when it
// started. The pair has no name, so nothing else can reach it: no port, command or file turns
// a fault on in a running node.
package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/gossip"
)

// descriptorVariable names the inherited descriptor. The hooks that it turns on let a test fail syncs and cut the
// power without being root; there is no gain to measure. They are off because they destroy data on command. Only
// tests, "tutti chaos" and "tutti scenario" should set it. See journal/chaos.md.
const descriptorVariable = "TUTTI_FAULT_FD"

// State is everything that is wrong with a node. The zero value is health.
type State struct {
	// SyncDelay is added to every sync.
	SyncDelay time.Duration
	// Stalled disks finish no write or sync. With LowSpace they report no room; Full ones fail writes.
	Stalled, LowSpace, Full bool
	// FailSyncs makes syncs fail and throw away what they should have saved, as Linux may.
	FailSyncs bool
	// Irreplaceable is the name of a file onto which every rename fails.
	Irreplaceable string
	// LastStep, unless it is zero, ends the process in place of that change to its disk, counted from its start. It is
	// killed, or with PowerCut it also loses unsynced writes.
	LastStep int64
	PowerCut bool
	// From has what happens to messages from other nodes, by the sender's name.
	From map[string]Link
	// To has which of the node's own messages are lost, by the receiver's name.
	To map[string]Filter
	// Uncallable lists the peer addresses at which the node's calls, such as for a status, go unanswered.
	Uncallable []string
	// Gossip is what happens to the gossip that the node sends, besides. It cannot be Held.
	Gossip Link
	// GossipMode swaps the node's way of gossiping for a worse one.
	GossipMode gossip.Mode
	// WallOffset is added to the time of day.
	WallOffset time.Duration
}

// Link is the condition of the network in one direction.
type Link struct {
	// Loss is the share of frames that vanish.
	Loss float64
	// Frames arrive after Delay and up to Jitter more, in order.
	Delay, Jitter time.Duration
	// Resent is the share of frames that TCP has to send again, which holds up those behind them.
	Resent float64
	// BytesPerSecond limits each connection, unless it is zero. So heartbeats pass data, as in a fair queue.
	BytesPerSecond int
	// Held frames wait in the socket until the link heals, as TCP makes them in a short cut.
	Held bool
}

// order is a message from the parent. The node answers with Number once it has obeyed.
type order struct {
	Number int
	State  State
	// PowerCut ends the node instead. Seed picks which unsynced writes survive.
	PowerCut bool
	Seed     uint64
}

// Hooks is the node's side of the control channel.
type Hooks struct {
	disk    *disk
	network network
	state   atomic.Pointer[version]
	die     func()
}

type version struct {
	State
	replaced chan struct{}
}

// Inherit returns the hooks that this process was started with, or nil as in production.
func Inherit() (*Hooks, error) {
	value := os.Getenv(descriptorVariable)
	if value == "" {
		return nil, nil
	}
	fd, err := strconv.ParseUint(value, 10, 16)
	var conn net.Conn
	if err == nil {
		file := os.NewFile(uintptr(fd), "fault channel")
		defer file.Close()
		conn, err = net.FileConn(file)
	}
	if _, local := conn.(*net.UnixConn); !local {
		return nil, fmt.Errorf("%s=%s is not a socket pair (%v): only tutti chaos should set it", descriptorVariable, value, err)
	}
	return obey(conn, func() {
		self, _ := os.FindProcess(os.Getpid())
		_ = self.Kill()
	})
}

// obey returns once the first order is in force, so that faults can outlast a restart.
func obey(conn net.Conn, die func()) (*Hooks, error) {
	h := &Hooks{die: die, network: network{delayed: make(map[string][]frame)}}
	h.disk = newDisk(h)
	orders, answers := json.NewDecoder(conn), json.NewEncoder(conn)
	next := func() error {
		var o order
		if err := orders.Decode(&o); err != nil {
			return fmt.Errorf("read the fault channel: %w", err)
		}
		if o.PowerCut {
			h.cutPower(o.Seed)
		}
		h.set(o.State)
		return answers.Encode(o.Number)
	}
	if err := next(); err != nil {
		return nil, err
	}
	go func() {
		for next() == nil {
		}
		h.set(State{})
	}()
	return h, nil
}

func (h *Hooks) cutPower(seed uint64) {
	if err := h.disk.cutPower(seed); err != nil {
		panic(fmt.Errorf("simulate a power cut: %w", err))
	}
	h.die()
}

func (h *Hooks) set(s State) {
	if old := h.state.Swap(&version{s, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

func (h *Hooks) now() State { return h.state.Load().State }

// await returns the state as soon as it is ready, unless the context ends first.
func (h *Hooks) await(ctx context.Context, ready func(State) bool) (State, bool) {
	for {
		v := h.state.Load()
		if ready(v.State) {
			return v.State, true
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return v.State, false
		}
	}
}

// WallOffset returns how wrong the time of day should be.
func (h *Hooks) WallOffset() time.Duration { return h.now().WallOffset }

// GossipMode returns how the node should gossip.
func (h *Hooks) GossipMode() gossip.Mode { return h.now().GossipMode }
