package client

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// keepIdleWaitsFor is how long a connection for waits outlasts the last of them.
const keepIdleWaitsFor = 10 * time.Second

// Wait is CAS.WAIT. It reads keys of one slot, as MGet does, as soon as any of them has a version other
// than its item's. If none has after d, it returns no items and no error. It carries on through changes
// of leader, and holds up no other call: all of a client's waits share one further connection to each node.
func (c *Client) Wait(ctx context.Context, d time.Duration, seen ...Item) ([]Item, error) {
	return c.WaitReading(ctx, d, c.MGet, seen...)
}

// WaitReading is Wait with another function in place of MGet. Like [Relay], it is for a proxy.
func (c *Client) WaitReading(ctx context.Context, d time.Duration, read func(context.Context, ...string) ([]Item, error), seen ...Item) ([]Item, error) {
	end := time.Now().Add(d)
	keys := make([]string, len(seen))
	for i, item := range seen {
		keys[i] = item.Key
	}
	// A node only says when to read again. So the result is always that of an ordinary read.
	for pause := time.Duration(0); ; {
		began := time.Now()
		last := !began.Before(end)
		items, err := read(ctx, keys...)
		if err == nil && anyDiffers(items, seen) {
			return items, nil
		}
		mayPass := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrBusy)
		givesUp := err != nil && (!mayPass || ctx.Err() != nil)
		if last || givesUp {
			return nil, err
		}
		// The pause grows while the wait is refused or woken for nothing, again and again.
		if !wait.For(ctx, min(pause, time.Until(end))) {
			return nil, failure(ErrNotApplied, ctx.Err())
		}
		if err == nil {
			c.sleepOn(ctx, end, seen)
		}
		if time.Since(began) > pause+time.Second {
			pause = 0
		} else {
			pause = min(2*pause+time.Millisecond, 5*tick)
		}
	}
}

func anyDiffers(items, seen []Item) bool {
	for i := range items {
		if items[i].Version != seen[i].Version {
			return true
		}
	}
	return false
}

// sleepOn returns when the keys may have changed, or their leader, or at the end.
func (c *Client) sleepOn(ctx context.Context, end time.Time, seen []Item) {
	s := &sleeper{slot: slot.Of(seen[0].Key), woken: make(chan struct{})}
	room, number := c.waitingRooms.enter(c, s)
	if room == nil {
		return
	}
	args := []string{"TUTTI.AWAIT", strconv.FormatUint(number, 10)}
	for _, item := range seen {
		args = append(args, item.Key, strconv.FormatUint(uint64(item.Version), 10))
	}
	room.send(args...)
	select {
	case <-s.woken:
	case <-time.After(time.Until(end)):
	case <-ctx.Done():
	}
	c.waitingRooms.mu.Lock()
	defer c.waitingRooms.mu.Unlock()
	room.withdraw(number)
}

// waitingRooms holds a client's waits, by the node that is to wake them. Its lock covers the rooms too.
type waitingRooms struct {
	mu         sync.Mutex
	rooms      map[*node]*waitingRoom
	lastNumber uint64
}

type waitingRoom struct {
	*stream
	sleepers map[uint64]*sleeper
	// reviewed is the routes by which every sleeper is known to be at its leader, or nil.
	reviewed *routes
	lastUsed instant
}

type sleeper struct {
	slot  int
	woken chan struct{}
}

// enter returns no room if the leader is not reading. The wait must then poll.
func (w *waitingRooms) enter(c *Client, s *sleeper) (*waitingRoom, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	leader := c.routes.Load().of(s.slot).node
	room := w.rooms[leader]
	if room == nil {
		room = w.open(c, leader)
	}
	if room.congested() {
		return nil, 0
	}
	w.lastNumber++
	room.sleepers[w.lastNumber] = s
	return room, w.lastNumber
}

func (w *waitingRooms) open(c *Client, n *node) *waitingRoom {
	room := &waitingRoom{stream: c.newStream(n), sleepers: map[uint64]*sleeper{}, lastUsed: c.now()}
	if w.rooms == nil {
		w.rooms = map[*node]*waitingRoom{}
	}
	w.rooms[n] = room
	life, end := context.WithCancel(c.life)
	receive := func(chunk []byte) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		r := codec.NewReader(chunk)
		for r.More() && r.Err() == nil {
			if f := frame.Read(&r); f.Kind == frame.Woken {
				room.wake(f.ID)
			}
		}
		return r.Err()
	}
	room.start(life, "", false, receive, func(error) {
		end()
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.rooms, n)
		for number := range room.sleepers {
			room.wake(number)
		}
	})
	go func() {
		for pause := frame.MarkEvery; wait.For(life, pause); {
			w.mu.Lock()
			pause = room.review(c.now())
			w.mu.Unlock()
		}
	}()
	return room
}

// review wakes the sleepers whose leader has changed, and looks for new leaders if the node is silent.
// It returns how soon it should be called again.
func (r *waitingRoom) review(now instant) time.Duration {
	if len(r.sleepers) > 0 {
		r.lastUsed = now
	} else if now-r.lastUsed > keepIdleWaitsFor {
		r.end()
	}
	late := r.overdue(now)
	if late == 0 {
		// A node that is heard wakes its own sleepers when it stops leading.
		return frame.MarkEvery
	}
	if table := r.client.routes.Load(); table != r.reviewed {
		r.reviewed = table
		for number, s := range r.sleepers {
			if table.of(s.slot).node != r.node {
				r.withdraw(number)
			}
		}
	}
	for _, s := range r.sleepers {
		r.client.seekLeader(s.slot, r.node, late)
		break // A map's first element is a random one.
	}
	return tick
}

// wake reports whether the sleeper was still there.
func (r *waitingRoom) wake(number uint64) bool {
	s := r.sleepers[number]
	if s != nil {
		delete(r.sleepers, number)
		close(s.woken)
	}
	return s != nil
}

// withdraw wakes a sleeper without the node's word, and so has the node forget it.
func (r *waitingRoom) withdraw(number uint64) {
	if r.wake(number) {
		r.send("TUTTI.CANCEL", strconv.FormatUint(number, 10))
	}
}
