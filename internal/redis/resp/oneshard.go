package resp

import (
	"fmt"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// gatewayID is the name of the one node that a gateway shows. Gateways are interchangeable, so they all have the same.
const gatewayID = "0000000000000001000000000000000000000000"

// describeCluster serves CLUSTER. It shows the gateway as a cluster of one node with every slot, so a cluster client needs only its address.
func (g *forwarder) describeCluster(args command.Args) *wire.Error {
	const first, last = 0, slot.Count - 1
	out := g.conn.out
	host, port := g.conn.server.Gateway.Address(g.conn.socket)
	var word wire.Word
	switch sub, n := string(word.Lower(args[1])), len(args)-2; {
	case sub == "keyslot" && n == 1:
		out.Int(int64(slot.Of(args[2])))
	case n > 0:
		return errSubcommand(args)
	case sub == "myid" || sub == "myshardid":
		out.Text(gatewayID)
	case sub == "info":
		out.Verbatim(fields("cluster_state", "ok", "cluster_slots_assigned", slot.Count, "cluster_slots_ok", slot.Count,
			"cluster_slots_pfail", 0, "cluster_slots_fail", 0, "cluster_known_nodes", 1, "cluster_size", 1))
	case sub == "nodes":
		out.Verbatim(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected %d-%d\n", gatewayID, host, port, first, last))
	case sub == "slots":
		return g.conn.writeSlots(host, port)
	case sub == "shards":
		out.Array(1)
		writeMap(out, "slots", func() { writeArray(out, first, last) }, "nodes", func() {
			out.Array(1)
			writeMap(out, "id", gatewayID, "port", port, "ip", host, "endpoint", host, "role", "master", "replication-offset", 0, "health", "online")
		})
	default:
		return errSubcommand(args)
	}
	return nil
}
