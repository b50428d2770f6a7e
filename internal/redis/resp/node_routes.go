package resp

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is how a node tells the Go client who leads what.

var errNoRoutes = wire.Errorf(wire.ClusterDown, "the cluster has no ensembles yet; see tutti status")

// routeMap is the reply to TUTTI.MAP for one set of routes. After a failover all clients ask at once, so it is encoded only once.
type routeMap struct {
	routes  *meta.Routes
	encoded func() (etag string, reply []byte)
}

// tellMap serves TUTTI.MAP [etag].
func (s *Server) tellMap(out *wire.Output, args command.Args) *wire.Error {
	routes, self := s.Backend.Routes(), s.Backend.Self()
	if len(args) > 2 {
		return command.ErrArity(args[0])
	}
	if len(routes.Leaders) == 0 || routes.State.Node(self) == nil {
		return errNoRoutes
	}
	m := s.latestMap.Load()
	if m == nil || m.routes != routes {
		m = &routeMap{routes, sync.OnceValues(func() (string, []byte) { return encodeMap(routes, self) })}
		s.latestMap.Store(m)
	}
	if etag, reply := m.encoded(); len(args) == 2 && string(args[1]) == etag {
		out.Null()
	} else {
		out.Encoded(reply)
	}
	return nil
}

func encodeMap(routes *meta.Routes, self quorum.NodeID) (etag string, reply []byte) {
	var addresses []string
	places := map[quorum.NodeID]uint32{}
	for _, n := range routes.State.Nodes() {
		if n.State != meta.Removed || n.ID == self {
			places[n.ID] = uint32(len(addresses))
			addresses = append(addresses, n.ClientAddr)
		}
	}
	leaders := make([]byte, 0, 8*len(routes.Leaders))
	for _, route := range routes.Leaders {
		place, known := places[route.Node]
		if !known {
			place = places[self] // The leader's record has not arrived.
		}
		leaders = binary.BigEndian.AppendUint32(leaders, place)
		leaders = binary.BigEndian.AppendUint32(leaders, uint32(route.Epoch))
	}
	etag = fmt.Sprintf("%016x.%d", xxh3.HashSeed(leaders, xxh3.HashString(strings.Join(addresses, " "))), routes.State.Cluster.Version)
	return etag, wire.Encode(false, func(out *wire.Output) { wire.WriteArray(out, etag, addresses, string(leaders)) })
}

// peers serves TUTTI.PEERS slot.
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
	for _, id := range state.Succession(new(meta.Order), e.ID, e.View.Members(), e.Preferred) {
		if n := state.Node(id); n != nil {
			addresses = append(addresses, n.ClientAddr)
		}
	}
	wire.WriteEach(out, []any{addresses})
	return nil
}
