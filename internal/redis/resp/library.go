package resp

import (
	"net"
	"strings"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A gateway is one server to every client but go-redis's. Given a map of slots, other cluster clients split commands
// that must be atomic, or repeat or reorder writes, and no server can see that. lab/clients tests each library for it.

// librarySigns are what a connection has shown of the library behind it.
type librarySigns struct {
	// introduced is set by HELLO and CLIENT SETINFO.
	introduced bool
	// library is the name from CLIENT SETINFO, without what wrappers add in brackets.
	library string
	// sentReadOnly is set by READONLY, and listedCommands by COMMAND, with which redis-cli opens at a terminal.
	sentReadOnly, listedCommands bool
	// smallLetters is set once one of Redis's commands has been written so, as redis-rb and ioredis do and phpredis does not.
	// redis-rb sends a pipeline in pieces, of which any may seem alone, and sends it all again after a close.
	smallLetters bool
}

// silent reports whether the client has not said what it is. Then it may be phpredis.
func (l *librarySigns) silent() bool { return !l.introduced }

func (l *librarySigns) getsMap() bool { return l.library == "go-redis" }

// tookDecoy reports whether the client may be ioredis's Cluster, and have come by the map that cluster gives it. Then it gets no keys.
func (l *librarySigns) tookDecoy() bool {
	return l.sentReadOnly && (l.library == "" || l.library == "ioredis")
}

// noteInfo is told of CLIENT SETINFO.
func (l *librarySigns) noteInfo(attribute, value []byte) {
	l.introduced = true
	if wire.Is(attribute, "lib-name") {
		l.library, _, _ = strings.Cut(string(value[:min(len(value), maxClientName)]), "(")
	}
}

// readOnly serves READONLY.
func (c *conn) readOnly(command.Args) *wire.Error {
	c.signs.sentReadOnly = true
	return wire.Confirm(c.out, nil)
}

var (
	errIoredisCluster = wire.Errorf(wire.Err, "ioredis's Cluster can put writes out of order when it reconnects, so a gateway does not "+
		"serve it: use `new Redis(address)`, without the option readOnly")
	// errNoCluster begins with Redis's words, on which rueidis becomes a plain client.
	errNoCluster = wire.Errorf(wire.Err, "This instance has cluster support disabled: use your library's plain client, "+
		"since most cluster clients split commands or repeat them")
)

// cluster serves CLUSTER.
func (c *conn) cluster(args command.Args) *wire.Error {
	asksForMap := len(args) == 2 && wire.Is(args[1], "slots")
	switch {
	case asksForMap && strings.HasPrefix(c.name, "ioredis-cluster("):
		// Without a map it would try for ever, and its calls would hang. This one has only a replica, to which it sends READONLY first.
		c.adviseOnce(errIoredisCluster.Text)
		c.writeMap(func() { wire.WriteArray(c.out, "", 0) }, c.writeSelf)
	case wire.Is(args[1], "info") && c.signs.tookDecoy():
		c.out.Verbatim("") // After an error it would start again.
	case c.server.isNode():
		return errNotGateway
	case len(args) == 3 && wire.Is(args[1], "keyslot"):
		c.out.Int(int64(slot.Of(args[2])))
	case asksForMap && c.signs.getsMap():
		c.writeMap(c.writeSelf)
	case c.signs.getsMap():
		return command.ErrSubcommand(args)
	default:
		if c.signs.library != "rueidis" {
			c.adviseOnce("a client has asked for a map of slots, and is refused: use its library's plain client") // Most libraries hide the error.
		}
		return errNoCluster
	}
	return nil
}

// writeMap replies to CLUSTER SLOTS with one shard, whose first node is its primary.
func (c *conn) writeMap(nodes ...any) {
	c.out.Array(1)
	wire.WriteArray(c.out, append([]any{0, slot.Count - 1}, nodes...)...)
}

// writeSelf writes this server as a node of a map. Gateways are interchangeable, so they all have the same name.
func (c *conn) writeSelf() {
	var host string
	var port int
	if !c.server.isNode() {
		host, port = c.server.Gateway.Address(c.socket)
	} else if at, isTCP := c.socket.LocalAddr().(*net.TCPAddr); isTCP {
		host, port = at.IP.String(), at.Port
	}
	wire.WriteArray(c.out, host, port, "0000000000000001000000000000000000000000")
}

func (c *conn) adviseOnce(advice string) {
	if _, given := c.server.advised.LoadOrStore(advice, nil); !given {
		c.server.Log.Warn(advice, "client", c.address)
	}
}

// describeCommands serves COMMAND.
func describeCommands(c *conn, args command.Args) *wire.Error {
	c.signs.listedCommands = true
	return described.Serve(c.out, args)
}
