package resp

import (
	"bytes"
	"net"
	"strings"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/describe"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// librarySigns are what a connection has shown of the library behind it.
type librarySigns struct {
	// introduced is set by HELLO and CLIENT SETINFO.
	introduced bool
	// ioredis is set if CLIENT SETINFO has named that library.
	ioredis bool
	// ioredisCluster is set if it has a name that this client gives, or is ioredis's and has sent READONLY. Then it gets no keys.
	ioredisCluster bool
	// listedCommands is set by COMMAND, with which redis-cli opens at a terminal.
	listedCommands bool
}

// silent reports whether the client has not said what it is. Then it may be phpredis.
func (l *librarySigns) silent() bool { return !l.introduced }

func (l *librarySigns) noteName(name string) {
	l.ioredisCluster = l.ioredisCluster || strings.HasPrefix(name, "ioredis-cluster(")
}

// noteInfo is told of CLIENT SETINFO. Wrappers add their own name in brackets.
func (l *librarySigns) noteInfo(attribute, value []byte) {
	l.introduced = true
	if wire.Is(attribute, "lib-name") {
		l.ioredis = bytes.HasPrefix(value, []byte("ioredis"))
	}
}

// readOnly serves READONLY.
func (c *conn) readOnly(command.Args) *wire.Error {
	c.signs.ioredisCluster = c.signs.ioredisCluster || c.signs.ioredis
	return wire.Confirm(c.out, nil)
}

// Two cluster clients give wrong answers even at a gateway, so it gives them no map that they can use.

var errIoredisCluster = wire.Errorf(wire.Err, "ioredis's Cluster can put writes out of order when it reconnects, so a gateway does not "+
	"serve it: use `new Redis(address)`, without the option readOnly")

const phpredisAdvice = "a client that does not name its library has asked for the map. If it is phpredis's RedisCluster, it cannot " +
	"connect, since it takes a write that may have applied for one that failed: use its class Redis"

// writeSlots serves CLUSTER SLOTS. Nothing tells phpredis from other silent clients, but only it demands that the host is a bulk string.
func (c *conn) writeSlots(host string, port int) *wire.Error {
	const first, last = 0, slot.Count - 1
	writeHost := func() { c.out.Text(host) }
	if c.signs.ioredisCluster {
		if c.adviseOnce(errIoredisCluster.Text); !c.signs.ioredis {
			return errIoredisCluster // Its other connections could not be told from anybody's.
		}
		// Without a map it would try for ever, and its calls would hang. It sends READONLY to a replica before any of those.
		c.out.Array(1)
		wire.WriteArray(c.out, first, last, func() { wire.WriteArray(c.out, "", 0) }, func() { wire.WriteArray(c.out, host, port, describe.GatewayID) })
		return nil
	} else if c.signs.silent() {
		c.adviseOnce(phpredisAdvice)
		writeHost = func() { c.out.Status(host) }
	}
	c.out.Array(1)
	wire.WriteArray(c.out, first, last, func() { wire.WriteArray(c.out, writeHost, port, describe.GatewayID) })
	return nil
}

// cluster serves CLUSTER. A node gets here only for ioredis, and says just enough for its calls to be sent, and refused.
func (c *conn) cluster(args command.Args) *wire.Error {
	if !c.server.isNode() {
		host, port := c.server.Gateway.Address(c.socket)
		if len(args) == 2 && wire.Is(args[1], "slots") {
			return c.writeSlots(host, port)
		}
		return describe.Cluster(c.out, args, host, port)
	}
	switch at, isTCP := c.socket.LocalAddr().(*net.TCPAddr); {
	case wire.Is(args[1], "slots") && c.signs.ioredisCluster && isTCP:
		return c.writeSlots(at.IP.String(), at.Port)
	case wire.Is(args[1], "info"):
		c.out.Verbatim("")
		return nil
	}
	return errNotGateway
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
