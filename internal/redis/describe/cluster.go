package describe

import (
	"fmt"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Cluster serves CLUSTER. It shows the gateway as a cluster of one node with every slot, so a cluster client needs only its address.
func Cluster(out *wire.Output, args command.Args, host string, port int) *wire.Error {
	const first, last = 0, slot.Count - 1
	var word wire.Word
	switch sub, n := string(word.Lower(args[1])), len(args)-2; {
	case sub == "keyslot" && n == 1:
		out.Int(int64(slot.Of(args[2])))
	case n > 0:
		return command.ErrSubcommand(args)
	case sub == "slots":
		out.Array(1)
		wire.WriteArray(out, first, last, func() { wire.WriteArray(out, host, port, GatewayID) })
	case sub == "myid" || sub == "myshardid":
		out.Text(GatewayID)
	case sub == "info":
		out.Verbatim(Fields("cluster_state", "ok", "cluster_slots_assigned", slot.Count, "cluster_slots_ok", slot.Count,
			"cluster_slots_pfail", 0, "cluster_slots_fail", 0, "cluster_known_nodes", 1, "cluster_size", 1))
	case sub == "nodes":
		out.Verbatim(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected %d-%d\n", GatewayID, host, port, first, last))
	case sub == "shards":
		out.Array(1)
		wire.WriteMap(out, "slots", func() { wire.WriteArray(out, first, last) }, "nodes", func() {
			out.Array(1)
			wire.WriteMap(out, "id", GatewayID, "port", port, "ip", host, "endpoint", host, "role", "master", "replication-offset", 0, "health", "online")
		})
	default:
		return command.ErrSubcommand(args)
	}
	return nil
}

// GatewayID is the name of the one node that a gateway shows. Gateways are interchangeable, so they all have the same.
const GatewayID = "0000000000000001000000000000000000000000"
