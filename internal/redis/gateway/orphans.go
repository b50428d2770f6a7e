package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/tcp"
)

// A stock client ends its wait for a write by hanging up, and may then read the key on another connection. If the
// write is under way by then, it is an orphan: nobody waits for it, yet it may still apply. So every command waits for
// the orphans of its slot, and the client's own timeout is as final as the gateway's.
//
// A write is listed before its caller is last asked whether it is still there. So a command that comes after
// a hang-up either finds the write listed, or the write is never sent.

// flight is a run with writes, from before it is sent until they have applied or never will.
type flight struct {
	caller *caller
	// listedAt is a time by which it was listed, or zero while it is not.
	listedAt mono.Time
	// These are under the lock of its slot. landed is nil until somebody waits for it to be closed.
	previous, next *flight
	landed         chan struct{}
}

// flights lists a gateway's flights by slot.
type flights struct {
	now func() mono.Time
	// crowd has the callers' sockets. While all are there, a busy slot's callers need not be asked one by one.
	crowd *tcp.Crowd
	// counts spares most commands the lock, and is apart from it so as to stay in the processor's cache.
	counts [slot.Count]atomic.Int32
	slots  [slot.Count]struct {
		sync.Mutex
		first *flight
	}
}

// prefetch has the memory loaded that a command on the slot will need.
func (fs *flights) prefetch(at int, writes bool) {
	if prefetch.Value(&fs.counts[at]); writes {
		prefetch.Value(&fs.slots[at])
	}
}

func (fs *flights) anyIn(at int) bool { return fs.counts[at].Load() > 0 }

func (fs *flights) list(at int, f *flight) {
	f.caller.socket.Watch()
	s := &fs.slots[at]
	s.Lock()
	f.previous, f.next = nil, s.first
	if f.next != nil {
		f.next.previous = f
	}
	s.first = f
	fs.counts[at].Add(1)
	s.Unlock()
	f.listedAt = fs.now()
}

// land takes a flight off its list, if it is on it.
func (fs *flights) land(at int, f *flight) {
	if f.listedAt == 0 {
		return
	}
	s := &fs.slots[at]
	s.Lock()
	defer s.Unlock()
	if f.next != nil {
		f.next.previous = f.previous
	}
	if f.previous != nil {
		f.previous.next = f.next
	} else {
		s.first = f.next
	}
	fs.counts[at].Add(-1)
	if f.landed != nil {
		close(f.landed)
	}
	f.caller.socket.Unwatch()
	*f = flight{}
}

// orphans are closed as their writes are settled.
type orphans []<-chan struct{}

// orphansIn returns the flights of a slot whose callers have hung up by now.
func (fs *flights) orphansIn(at int) orphans { return fs.orphansBy(at, fs.now()) }

// orphansBy may leave out those whose callers hung up after a time. A flood's callers are all in doubt, and each has
// to be asked. This way one round of questions serves every command that had been sent before it.
func (fs *flights) orphansBy(at int, since mono.Time) (found orphans) {
	if !fs.anyIn(at) || fs.crowd.AllThere() {
		return nil
	}
	s := &fs.slots[at]
	s.Lock()
	defer s.Unlock()
	now := fs.now()
	for f := s.first; f != nil; f = f.next {
		if c := f.caller; !c.socket.InDoubt() || c.sender.SeenAfter(since) || c.sender.Connected(now) {
			continue
		}
		if f.landed == nil {
			f.landed = make(chan struct{})
		}
		found = append(found, f.landed)
	}
	return found
}

// CutOff implements resp.Upstream.
func (c *caller) CutOff() {
	c.sender.Leave()
	c.socket.CutOff()
}

// Close implements resp.Upstream.
func (c *caller) Close() {
	c.Logout()
	c.socket.Leave()
	c.gateway.sources.leave(c.source)
}

// allOrphans is orphansIn for every slot.
func (fs *flights) allOrphans() (found orphans) {
	for at := range slot.Count {
		found = append(found, fs.orphansIn(at)...)
	}
	return found
}

// await reports whether all were settled before ctx ended.
func (o orphans) await(ctx context.Context) bool {
	for _, landed := range o {
		select {
		case <-landed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
