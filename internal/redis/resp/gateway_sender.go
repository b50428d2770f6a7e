package resp

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Sender is the connection of a gateway's caller, which gives its writes no deadline. It ends its
// wait by hanging up, so the hang-up does the work of a deadline: once it has reached this machine,
// and a later request has been answered without the write, the write must never apply.
//
// Asking a connection costs a system call, so a Sender remembers the answer. Its methods may be
// called on any goroutine.
type Sender struct {
	// HungUp reports whether the client's hang-up has reached this machine. It must not block.
	HungUp func() bool
	// CatchUp also finds a client that has closed only its TLS session. It is for the connection's own goroutine, once
	// writes have entered the fence and before they start. A command that comes after a later close then waits for them.
	CatchUp func()

	// connectedAt is a mono.Time by which no hang-up had arrived. Racing calls may leave it lower
	// than it could be, which costs only another question.
	connectedAt atomic.Int64
	gone        atomic.Bool
}

// Connected asks the connection whether the client is still there. The time must have been read
// before the call.
func (s *Sender) Connected(now mono.Time) bool {
	if s.gone.Load() {
		return false
	}
	if s.HungUp() {
		s.Leave()
		return false
	}
	s.connectedAt.Store(int64(now))
	return true
}

// Leave records that the client has hung up.
func (s *Sender) Leave() { s.gone.Store(true) }

// SeenAfter reports whether the client is known, without asking, to have been there later than t,
// and is not known to have left since.
func (s *Sender) SeenAfter(t mono.Time) bool {
	return mono.Time(s.connectedAt.Load()) > t && !s.gone.Load()
}
