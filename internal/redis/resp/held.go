package resp

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A leader lets no read pass a stock client's write, but knows of none that a node is still holding: for its turn, or at a gate.
// The client may give up meanwhile, without any sign. So its further commands on those keys wait for that write.
// Other clients' do not, or a flood that is being slowed down would slow them down too. Nothing waits for a script, since short
// requests must pass a flood of long ones.

const (
	// heldGrace is for how long a held write may be passed. Ordinary waits are shorter, and so hold nobody up.
	heldGrace = 100 * time.Millisecond
	// heldPatience is longer than any write is held, unless its connection takes no replies.
	heldPatience = costlyPatience + heldGrace
)

var errHeld = wire.Errorf(wire.TryAgain, "an earlier write of these keys by this client is still waiting for its turn")

// heldWrite is one request. Its methods may be called on any goroutine.
type heldWrite struct {
	all     *heldWrites
	keys    []heldKey
	arrived time.Time
	// ended is closed when the backend has the write, or never will.
	ended chan struct{}
}

var heldSeed = maphash.MakeSeed()

type heldKey struct {
	client fair.ClientID
	hash   uint64
}

// heldWrites are those of a node.
type heldWrites struct {
	// count spares other requests the lock.
	count atomic.Int32

	mu    sync.Mutex
	byKey map[heldKey][]*heldWrite
}

// mostHeldKeys bounds the work under the lock. A request is known by its first keys only.
const mostHeldKeys = freeArgs

func appendHeldKeys(keys []heldKey, client fair.ClientID, calls ...command.Call) []heldKey {
	for i := range calls {
		for key := range calls[i].Keys() {
			if len(keys) == mostHeldKeys {
				return keys
			}
			keys = append(keys, heldKey{client, maphash.Bytes(heldSeed, key)})
		}
	}
	return keys
}

// keysOf returns the keys of a request that is the connection's next to run, and whether it may write them, without a script.
func keysOf(c *conn, p *parsed) (keys []heldKey, writes bool) {
	switch {
	case c.inMulti() && p.call.Spec == handlers["exec"].Spec:
		return appendHeldKeys(nil, c.chargedAs, c.multi.Calls...), c.multi.writes && !c.multi.scripted
	case p.hasKeys():
		return appendHeldKeys(nil, c.chargedAs, p.call), p.call.Spec.Writes && !p.call.HasScript()
	}
	return nil, false
}

// holdWrite comes before a connection is kept waiting. It lists the request in hand, or else the next, if that is a stock client's write.
func holdWrite(c *conn) {
	if c.holding != nil || !isStockAtNode(c) || c.visit != nil {
		return
	}
	p := c.parsed
	if p == nil {
		next := c.input[c.ran:]
		if len(next) > 0 && next[0] != '*' {
			next = slices.Clone(next[:min(len(next), idleInput)]) // Parsing an inline request changes it.
		}
		var parser wire.Parser
		args, _, _ := parser.Parse(next, wire.Limits{Args: 2 * freeArgs, Bytes: memberLimits.Bytes})
		if len(args) == 0 || c.parser.Skipping() {
			return
		}
		p = new(parsed)
		p.resolve(args)
	}
	if keys, writes := keysOf(c, p); writes {
		c.holding = c.server.heldWrites.add(keys, time.Now().Add(-c.waited()))
	}
}

// holdSubmitted is holdWrite for requests that have been lined up.
func holdSubmitted(requests []*submitted) {
	for _, s := range requests {
		if s.holding != nil || !s.op.writes || s.op.course.steering == nil {
			continue
		}
		calls := []command.Call{s.call}
		if t, isTransaction := s.op.body.(*transaction); isTransaction {
			calls = t.Calls
		}
		s.holding = s.conn.server.heldWrites.add(appendHeldKeys(nil, s.conn.chargedAs, calls...), s.arrived)
	}
}

func (all *heldWrites) add(keys []heldKey, arrived time.Time) *heldWrite {
	w := &heldWrite{all, keys, arrived, make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.count.Add(1) == 1 {
		all.byKey = make(map[heldKey][]*heldWrite)
	}
	for _, key := range keys {
		all.byKey[key] = append(all.byKey[key], w)
	}
	return w
}

// end does nothing if w is nil.
func (w *heldWrite) end() {
	if w == nil {
		return
	}
	all := w.all
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, key := range w.keys {
		at := slices.Index(all.byKey[key], w)
		if all.byKey[key] = slices.Delete(all.byKey[key], at, at+1); len(all.byKey[key]) == 0 {
			delete(all.byKey, key)
		}
	}
	all.count.Add(-1)
	close(w.ended)
}

// lastBefore returns a write of one of the keys that had arrived by a time, or nil.
func (all *heldWrites) lastBefore(keys []heldKey, by time.Time) *heldWrite {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, key := range keys {
		for _, w := range slices.Backward(all.byKey[key]) {
			if w.arrived.Before(by) {
				return w
			}
		}
	}
	return nil
}

// isHeldUp reports whether a request must wait for a held write.
func isHeldUp(c *conn, p *parsed) bool {
	if c.server.heldWrites.count.Load() == 0 {
		return false
	}
	keys, _ := keysOf(c, p)
	return c.server.heldWrites.lastBefore(keys, c.arrived.Add(-heldGrace)) != nil
}

// awaitHeld returns once the request in hand would pass no held write. It waits only for older ones, so no two wait for each other.
func awaitHeld(c *conn) (err *wire.Error) {
	if !isHeldUp(c, c.parsed) {
		return nil
	}
	keys, _ := keysOf(c, c.parsed)
	by, began := c.arrived, time.Now()
	if holdWrite(c); c.holding != nil {
		by = c.holding.arrived
	}
	betweenBatches(c, func() {
		timeout := time.After(heldPatience - c.waited())
		for w := c.server.heldWrites.lastBefore(keys, by.Add(-heldGrace)); w != nil && err == nil; {
			select {
			case <-w.ended:
				w = c.server.heldWrites.lastBefore(keys, by.Add(-heldGrace))
			case <-timeout:
				err = errHeld
			}
		}
	})
	c.noteHeld(began)
	return err
}
