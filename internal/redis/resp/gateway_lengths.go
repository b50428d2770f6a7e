package resp

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/redis/budget"
)

// replyLengths remembers that a gateway's caller has lately had a reply beyond smallReply. Its next reads are then given
// room for another, since each would otherwise need one trip to be told its length, and a second for the reply.
// Its methods may be called on any goroutine.
type replyLengths struct {
	// readsLeft is how many more reads get that room.
	readsLeft atomic.Int32
}

// note is told of a long reply. One that is not ordinary needs a second trip in any case.
func (l *replyLengths) note(length int) {
	const remembered = 32
	if length <= budget.FreeReadBytes {
		l.readsLeft.Store(remembered)
	}
}

func (l *replyLengths) areLong() bool { return l.readsLeft.Load() > 0 }

// next returns the room that the next read gets beyond smallReply.
func (l *replyLengths) next() int {
	if !l.areLong() {
		return 0
	}
	l.readsLeft.Add(-1)
	return budget.FreeReadBytes - smallReply
}
