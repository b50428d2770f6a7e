package resp

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var errNotices = wire.Errorf(wire.Err, "%s takes up to %d steps that are notices, each of %d words", basket.TellCommand, basket.MostNotices, basket.NoticeWords)

// takeNotices serves basket.TellCommand. It drops those that cannot run on the spot, as at a node that no longer leads.
func (l *local) takeNotices(args command.Args) *wire.Error {
	c, notices := l.conn, args[1:]
	if len(notices)%basket.NoticeWords != 0 || len(notices) > basket.NoticeWords*basket.MostNotices {
		return errNotices
	}
	unheard := newOutput()
	defer freeOutput(unheard)
	run := survey{read: func(tx *kv.Txn) { c.call.Exec(tx, unheard) }}
	for notice := range slices.Chunk(notices, basket.NoticeWords) {
		h := lookup(notice[0])
		if h == nil || !basket.IsNotice(h.Name) {
			return errNotices
		}
		slot, err := c.check(h, notice)
		if err != nil {
			return err
		}
		l.tx.MayPass = true
		c.server.Backend.Read(slot, &l.tx, &run)
	}
	return wire.Confirm(c.out, nil)
}
