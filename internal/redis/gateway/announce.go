package gateway

import (
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The gateway inside a node announces each run of writes to the leader before it looks for its caller's hang-up. So that hang-up is final
// by every route, as it is for a write that the node runs itself. resp/announcements.go is the leader's end.

// firstTruce is what the second announcement of a run asks for. Each further one doubles it.
const firstTruce = 5 * time.Millisecond

// announcing is a line's.
type announcing struct {
	// asked is set while the line's call is an announcement.
	asked bool
	// token is for the next run, or empty. It covers only so many commands, since a later one must void later announcements too.
	token  string
	covers int
	// tries counts the announcements since a command was last answered.
	tries int
}

// prepareAnnouncement makes the line's call one.
func (l *line) prepareAnnouncement() {
	var truce time.Duration
	if tries := l.announcing.tries; tries > 0 {
		truce = firstTruce << min(tries-1, 8)
	}
	l.encoded = wire.AppendBulk(wire.AppendBulkInt(l.encoded[:0], 3), "TUTTI.ANNOUNCE")
	l.encoded = wire.AppendBulkInt(wire.AppendBulkInt(l.encoded, l.turn.Slot), int(truce.Microseconds()))
	group := l.caller.gateway.sources.groupOf(l.caller.source, true)
	l.call.Relay(client.Relay{Slot: l.turn.Slot, Encoded: l.encoded, Args: 4, Commands: 1, ReplyLimit: costlyReply, Hasty: true, Group: group})
	l.announcing.asked, l.announcing.covers = true, len(l.waiting)
	l.announcing.tries++
}

// announced acts on the result of an announcement.
func (l *line) announced() {
	if l.announcing.asked = false; l.call.Err != nil {
		l.notSent(l.call.Err)
		return
	}
	if l.announcing.token, _ = client.DecodeReply(l.call.Replies[0]).(string); l.announcing.token == "" {
		l.failWhere(func(*resp.Forwarded) *wire.Error { return resp.ErrOldLeader })
	}
	l.advance()
}
