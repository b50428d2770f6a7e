package resp

import (
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// go-redis's watching connections can never be redirected, so they would keep an old map for a minute. But under RESP3 they ask
// for notices of maintenance, and one of those, SMIGRATED, makes the library reload its map without sending any command again.

// noticesAlikeFor is how long notices have one number. A client heeds each number once, and remembers them all.
const noticesAlikeFor = 100 * time.Millisecond

// askForNotices serves CLIENT MAINT_NOTIFICATIONS ON. Other clients do without, as they do with Redis.
func askForNotices(c *conn, args command.Args) *wire.Error {
	if !isStockAtNode(c) || !c.resp3 || !c.guard.declared || !mayBeGoRedis(c) {
		return errSubcommand(args)
	}
	c.guard.takesNotices = true
	return confirm(c.out, nil)
}

// noteMigration tells a client that takes notices who leads a slot, ahead of the reply to the request in hand.
func noteMigration(c *conn, routes *meta.Routes, at int) {
	from, to := routes.State.Node(c.server.Backend.Self()), routes.State.Node(routeOf(routes, at).Node)
	if !c.guard.takesNotices || !c.resp3 || c.inMulti() || from == nil || to == nil {
		return
	}
	c.out.Push(3)
	c.out.Text("SMIGRATED")
	c.out.Int(c.arrived.UnixNano() / int64(noticesAlikeFor))
	writeArray(c.out, []string{from.ClientAddr, to.ClientAddr, strconv.Itoa(at)})
}
