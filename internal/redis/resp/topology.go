package resp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// topology presents one set of routes in the forms that clients ask for. After a failover they
// all ask at once, and an answer can be hundreds of kilobytes, so each is encoded only once.
//
// To Redis clients every node is a master with no replicas: they cannot cope with a node that
// leads some ranges and follows in others.
type topology struct {
	routes  *meta.Routes
	self    quorum.NodeID
	masters []*master // ordered by id
	byID    map[quorum.NodeID]*master

	// spans are in order, with no gaps. The Go client never needs them, and while leaders are moving
	// it asks for maps many times a second.
	spans                          func() []span
	leading                        func() int
	slots, nodes, shards2, shards3 func() []byte
	routeMap                       func() (etag string, reply []byte)
}

type master struct {
	*meta.Node
	index int
	id    string
	host  string
	port  int
}

// span is a run of slots with one leader.
type span struct {
	first, last int
	leader      *master
}

var errNoRoutes = wire.Errorf(wire.ClusterDown, "the cluster has no ensembles yet; see tutti status")

func (s *Server) currentTopology() *topology {
	routes := s.Backend.Routes()
	t := s.topology.Load()
	if t == nil || t.routes != routes {
		self := s.Backend.Self()
		t = newTopology(routes, self, mastersOf(routes.State, self))
		s.topology.Store(t)
	}
	return t
}

func mastersOf(state *meta.State, self quorum.NodeID) (masters []*master) {
	for _, n := range state.Nodes() {
		if n.State != meta.Removed || n.ID == self {
			m := &master{Node: n, index: len(masters), id: redisID(n.ID)}
			m.host, m.port = hostPort(n.ClientAddr)
			masters = append(masters, m)
		}
	}
	return masters
}

func newTopology(routes *meta.Routes, self quorum.NodeID, masters []*master) *topology {
	t := &topology{routes: routes, self: self, masters: masters, byID: make(map[quorum.NodeID]*master)}
	for _, m := range masters {
		t.byID[m.ID] = m
	}
	t.spans = sync.OnceValue(t.findSpans)
	t.leading = sync.OnceValue(func() int { return len(t.spansByLeader()) })
	once := func(resp3 bool, write func(*wire.Output)) func() []byte {
		return sync.OnceValue(func() []byte { return wire.Encode(resp3, write) })
	}
	t.slots, t.nodes = once(false, t.writeSlots), once(false, t.writeNodes)
	t.shards2, t.shards3 = once(false, t.writeShards), once(true, t.writeShards)
	t.routeMap = sync.OnceValues(t.encodeRouteMap)
	return t
}

// empty reports whether there are no routes to give, as before the ensembles exist.
func (t *topology) empty() bool { return len(t.routes.Leaders) == 0 || t.byID[t.self] == nil }

func (t *topology) findSpans() (spans []span) {
	if t.empty() {
		return nil
	}
	for ensemble := range t.routes.Leaders {
		first, last := slot.Range(ensemble, len(t.routes.Leaders))
		if n := len(spans); n > 0 && spans[n-1].leader == t.leader(ensemble) {
			spans[n-1].last = last
		} else {
			spans = append(spans, span{first, last, t.leader(ensemble)})
		}
	}
	return spans
}

// spansByLeader has an entry for each master that leads anything.
func (t *topology) spansByLeader() map[*master][]span {
	led := make(map[*master][]span)
	for _, s := range t.spans() {
		led[s.leader] = append(led[s.leader], s)
	}
	return led
}

// leader falls back on this node while the leader's record has not arrived, because some
// clients reject a map with gaps.
func (t *topology) leader(ensemble int) *master {
	return cmp.Or(t.byID[t.routes.Leaders[ensemble].Node], t.byID[t.self])
}

func (t *topology) writeSlots(out *wire.Output) {
	out.Array(len(t.spans()))
	for _, s := range t.spans() {
		out.Array(3)
		out.Int(int64(s.first))
		out.Int(int64(s.last))
		out.Array(3)
		out.Text(s.leader.host)
		out.Int(int64(s.leader.port))
		out.Text(s.leader.id)
	}
}

func (t *topology) writeShards(out *wire.Output) {
	led := t.spansByLeader()
	out.Array(len(t.masters))
	for _, m := range t.masters {
		var slots []any
		for _, s := range led[m] {
			slots = append(slots, s.first, s.last)
		}
		health := "online"
		if m.Down {
			health = "fail"
		}
		writeMap(out, "slots", func() { writeArray(out, slots...) }, "nodes", func() {
			out.Array(1)
			writeMap(out, "id", m.id, "port", m.port, "ip", m.host, "endpoint", m.host,
				"role", "master", "replication-offset", 0, "health", health)
		})
	}
}

func (t *topology) writeNodes(out *wire.Output) {
	var b []byte
	led := t.spansByLeader()
	for _, m := range t.masters {
		flags, link := "master", "connected"
		if m.ID == t.self {
			flags = "myself,master"
		} else if m.Down {
			flags, link = "master,fail", "disconnected"
		}
		_, peerPort := hostPort(m.PeerAddr)
		b = fmt.Appendf(b, "%s %s:%d@%d %s - 0 0 %d %s", m.id, m.host, m.port, peerPort, flags, m.index+1, link)
		for _, s := range led[m] {
			b = fmt.Appendf(b, " %d-%d", s.first, s.last)
		}
		b = append(b, '\n')
	}
	out.Bulk(b)
}

func (t *topology) info() string {
	state, assigned := "fail", 0
	if !t.empty() {
		state, assigned = "ok", slot.Count
	}
	return fields("cluster_state", state, "cluster_slots_assigned", assigned, "cluster_slots_ok", assigned,
		"cluster_slots_pfail", 0, "cluster_slots_fail", 0, "cluster_known_nodes", len(t.masters),
		"cluster_size", t.leading())
}

// clusterView is the cluster as one client should see it.
type clusterView interface {
	topology() *topology
	// clusterInfo is the text of CLUSTER INFO.
	clusterInfo() string
}

func (l *local) topology() *topology { return l.conn.server.currentTopology() }

// clusterInfo gives the revision of the metadata as the epoch, once that may be shown.
func (l *local) clusterInfo() string {
	info := l.topology().info()
	backend := l.conn.server.Backend
	if backend.Confirmed() {
		info += fields("cluster_current_epoch", backend.Meta().Revision)
	}
	return info
}

func (t *topology) encodeRouteMap() (etag string, reply []byte) {
	var addresses []string
	for _, m := range t.masters {
		addresses = append(addresses, m.ClientAddr)
	}
	table := make([]byte, 0, 8*len(t.routes.Leaders))
	for ensemble, route := range t.routes.Leaders {
		table = binary.BigEndian.AppendUint32(table, uint32(t.leader(ensemble).index))
		table = binary.BigEndian.AppendUint32(table, uint32(route.Epoch))
	}
	etag = fmt.Sprintf("%016x", xxh3.HashSeed(table, xxh3.HashString(strings.Join(addresses, " "))))
	return etag, wire.Encode(false, func(out *wire.Output) { writeArray(out, etag, addresses, string(table)) })
}

// describeCluster serves CLUSTER.
func describeCluster(view clusterView, out *wire.Output, args command.Args) *wire.Error {
	var word wire.Word
	switch sub, n := string(word.Lower(args[1])), len(args)-2; {
	case sub == "keyslot" && n == 1:
		out.Int(int64(slot.Of(args[2])))
	case (sub == "myid" || sub == "myshardid") && n == 0:
		out.Text(redisID(view.topology().self))
	case sub == "info" && n == 0:
		out.Text(view.clusterInfo())
	case sub == "nodes" && n == 0:
		out.Encoded(view.topology().nodes())
	case (sub == "slots" || sub == "shards") && n == 0:
		switch t := view.topology(); {
		case t.empty():
			return errNoRoutes
		case sub == "slots":
			out.Encoded(t.slots())
		case out.RESP3:
			out.Encoded(t.shards3())
		default:
			out.Encoded(t.shards2())
		}
	default:
		return errSubcommand(args)
	}
	return nil
}

func (s *Server) routeMap(out *wire.Output, args command.Args) *wire.Error {
	if len(args) > 2 {
		return command.ErrArity(args[0])
	}
	t := s.currentTopology()
	if t.empty() {
		return errNoRoutes
	}
	if etag, reply := t.routeMap(); len(args) == 2 && string(args[1]) == etag {
		out.Null()
	} else {
		out.Encoded(reply)
	}
	return nil
}

func (s *Server) peers(out *wire.Output, args command.Args) *wire.Error {
	at, ok := wire.ParseInt(args[1])
	if !ok || at < 0 || at >= slot.Count {
		return wire.Errorf(wire.Err, "Invalid or out of range slot")
	}
	if !s.Backend.Confirmed() {
		out.Array(0)
		return nil
	}
	state := s.Backend.Meta()
	if state.Cluster == nil {
		return errNoRoutes
	}
	e := state.Ensemble(quorum.EnsembleID(slot.Ensemble(int(at), state.Cluster.Ensembles)))
	if e == nil {
		return errNoRoutes
	}
	var addresses []string
	for id := range meta.Succession(e.ID, e.View.Members(), e.Preferred) {
		if n := state.Node(id); n != nil {
			addresses = append(addresses, n.ClientAddr)
		}
	}
	writeEach(out, []any{addresses})
	return nil
}

// redisID pads an id to the forty digits that Redis tools expect. They abbreviate from the left.
func redisID(id quorum.NodeID) string { return id.String() + strings.Repeat("0", 24) }

// hostPort splits an advertised address, which was checked when its node started.
func hostPort(address string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(digits)
	return host, port
}
