package resp

import (
	"math"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// again serves TUTTI.AGAIN place command, which runs a command that marks have held up before. With the same
// number each time, it keeps its place in the queue for their keys.
func (l *local) again(args command.Args) *wire.Error {
	place, ok := wire.ParseInt(args[1])
	h := lookup(args[2])
	switch {
	case !ok || place <= 0 || place > math.MaxUint32:
		return command.ErrInteger
	case h != nil && h.run != nil && h != relayHandler && h.flags&relayable == 0:
		return wire.Errorf(wire.Err, "TUTTI.AGAIN is only for a command on keys")
	}
	l.tx.Pass.Place = uint32(place)
	err := l.conn.dispatch(args[2:])
	endPlace(l)
	return err
}

// endPlace follows the command that has a place. If that was answered without its leader, as a costly script is, its
// keys would otherwise be kept for it.
func endPlace(l *local) {
	if c := l.conn; l.tx.Pass.Place != 0 && !c.queued && c.slot != command.NoSlot {
		l.tx.MayPass = true
		c.server.Backend.Read(c.slot, &l.tx, &survey{read: func(*kv.Txn) {}})
	}
	l.tx.Pass.Place = 0
}
