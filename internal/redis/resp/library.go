package resp

import (
	"strings"

	"github.com/brightgate/tutti/internal/redis/wire"
)

// signs are what a connection has shown of the library behind it.
type signs struct {
	// introduced is set by HELLO and CLIENT SETINFO.
	introduced bool
	// ioredisCluster is set if it has the name with which that client asks for the map.
	ioredisCluster bool
	// listedCommands is set by COMMAND, with which redis-cli opens at a terminal.
	listedCommands bool
}

// silent reports whether the client has not said what it is. Then it may be phpredis.
func (l *signs) silent() bool { return !l.introduced }

func (l *signs) noteName(name string) {
	l.ioredisCluster = strings.HasPrefix(name, "ioredis-cluster(")
}

// Two cluster clients give wrong answers even at a gateway, so it gives them no map that they can use. Neither passes on the reason.

var errIoredisCluster = wire.Errorf(wire.Err, "ioredis's Cluster can put writes out of order when it reconnects, so a gateway does not "+
	"give it a map: use `new Redis(address)`")

const phpredisAdvice = "a client that does not name its library has asked for the map. If it is phpredis's RedisCluster, it cannot " +
	"connect, since it takes a write that may have applied for one that failed: use its class Redis"

// writeSlots serves CLUSTER SLOTS. Nothing tells phpredis from other silent clients, but only it demands that the host is a bulk string.
func (c *conn) writeSlots(first, last int, host string, port int) *wire.Error {
	writeHost := func() { c.out.Text(host) }
	if c.signs.ioredisCluster {
		c.adviseOnce(errIoredisCluster.Text)
		return errIoredisCluster
	} else if c.signs.silent() {
		c.adviseOnce(phpredisAdvice)
		writeHost = func() { c.out.Status(host) }
	}
	c.out.Array(1)
	writeArray(c.out, first, last, func() { writeArray(c.out, writeHost, port, gatewayID) })
	return nil
}

func (c *conn) adviseOnce(advice string) {
	if _, given := c.server.advised.LoadOrStore(advice, nil); !given {
		c.server.Log.Warn(advice, "client", c.address)
	}
}
