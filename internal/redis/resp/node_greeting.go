package resp

import (
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a node's door. Keys are served only behind TUTTI.HELLO, by which a gateway or a Go client shows which protocol it
// speaks, and which cluster and node it means. What it has shown is its kv.Pass, which goes with each of its requests. The Go
// client knows the errors that begin with "wrong cluster", "wrong release", "no name" and "renamed".

// afterLoss ends the refusals of a slot that may have lost the saved reply of a request whose writes stand elsewhere.
const afterLoss = "; a write that was sent before may have applied then; see tutti status"

var (
	// errNotGateway has a first word of its own, since phpredis would take an ERR for an absent key.
	errNotGateway = wire.Errorf(wire.NotGateway, "this is a node of a Tutti cluster, and Redis clients connect to a gateway: "+
		"run `tutti gateway --addr NAME@HOST:PORT` with the address that `tutti status` shows, and give the client that gateway's")
	// errOldCaller has the one code whose text an older gateway passes on to its callers, without calling itself ready.
	errOldCaller = wire.Errorf(wire.ClusterDown, "wrong release: this node speaks to no gateway or Go client from before 0.5.0, so upgrade this one")

	errClosed = wire.Errorf(wire.ClusterDown, "closed to clients, because these keys have been restored from a backup or have lost data"+afterLoss)
	// errRenamed does not give the new name. Whoever hands that over must first see to what the client remembers.
	errRenamed = wire.Errorf(wire.ClusterDown, "renamed: this slot's data was given up, which has changed the cluster's name, "+
		"and this client or gateway has an earlier one"+afterLoss)
	errReplayRole = wire.Errorf(wire.NoPerm, "only the admin password may use a cluster that is closed")
	errLoading    = wire.Errorf(wire.ClusterDown, "the backup has not been loaded in full")
)

// isOwnCommand reports whether a name is of the kind that only Tutti's own processes send.
func isOwnCommand(name []byte) bool {
	const prefix = "tutti."
	return len(name) > len(prefix) && wire.Is(name[:len(prefix)], prefix)
}

// greet serves TUTTI.HELLO oldest newest address [name], and replies with the protocol and the name to which the connection is now
// held. The numbers are the range of protocols that the caller speaks, and the address is the one that it has dialled. It comes
// before the login, so that no other cluster judges the password. A refusal ends the connection, so nothing behind it runs.
func (l *local) greet(args command.Args) *wire.Error {
	c := l.conn
	state := c.server.Backend.Meta()
	var name meta.Name
	protocol, err := chooseProtocol(args[1], args[2])
	if err == nil {
		name, err = checkName(state, args[4:], c.server.Dev)
	}
	if err == nil {
		err = checkNode(state, c.server.Backend.Self(), string(args[3]))
	}
	if err != nil {
		c.quitting = true
		return err
	}
	l.holdTo(state, name)
	c.greeted, c.takesGaps = true, protocol >= mux.GapProtocol
	wire.WriteArray(c.out, protocol, name.String())
	return nil
}

// chooseProtocol returns the newest that both ends speak.
func chooseProtocol(from, to []byte) (int, *wire.Error) {
	oldest, isOldest := wire.ParseInt(from)
	newest, isNewest := wire.ParseInt(to)
	if !isOldest || !isNewest {
		return 0, command.ErrInteger
	}
	chosen := min(newest, mux.NewestProtocol)
	if chosen < max(oldest, mux.OldestProtocol) {
		return 0, wire.Errorf(wire.ClusterDown, "wrong release: this node speaks protocols %d to %d, and its caller %d to %d, so upgrade the older one",
			mux.OldestProtocol, mux.NewestProtocol, oldest, newest)
	}
	return int(chosen), nil
}

// checkName returns the name that the caller has given. Only a node of `tutti dev` takes none for its own.
func checkName(state *meta.State, given command.Args, dev bool) (meta.Name, *wire.Error) {
	switch {
	case len(given) > 1:
		return meta.Name{}, command.ErrSyntax
	case state.Cluster == nil:
		return meta.Name{}, errNoRoutes
	case len(given) == 0 && dev:
		return state.Name(), nil
	case len(given) == 0:
		return meta.Name{}, wire.Errorf(wire.ClusterDown, "no name: %v", address.NameNeeded("HOST:PORT"))
	}
	name, err := meta.ParseName(string(given[0]))
	if err != nil {
		return name, wire.Errorf(wire.Err, "%v", err)
	}
	if name.Cluster != state.Cluster.ID {
		return name, wire.Errorf(wire.ClusterDown, "wrong cluster: this node does not belong to %s; see tutti status", name)
	}
	if !state.Name().Continues(name) {
		return name, wire.Errorf(wire.ClusterDown, "this node has not heard that its cluster is now named %s; see tutti status", name)
	}
	return name, nil
}

func checkNode(state *meta.State, self quorum.NodeID, dialled string) *wire.Error {
	if err := address.CheckDialled(state, self, dialled); err != nil {
		return wire.Errorf(wire.ClusterDown, "%v", err)
	}
	return nil
}

// holdTo never widens a pass, so no caller can do that to a connection which it shares.
func (l *local) holdTo(state *meta.State, name meta.Name) {
	if pass, generation := &l.tx.Pass, max(name.Generation, state.Cluster.Generation); pass.Covers(generation) {
		pass.Named, pass.Generation = true, generation
	}
}

// replay serves TUTTI.REPLAY, after which the connection is served by closed ensembles too, until it logs in again.
// It stays held to its name, so it cannot stray into a later loss.
func (l *local) replay(command.Args) *wire.Error {
	state := l.conn.server.Backend.Meta()
	switch {
	case l.conn.role < auth.Admin:
		return errReplayRole
	case state.Cluster.Restoring != 0:
		return errLoading
	}
	l.tx.Pass.Early = true
	return wire.Confirm(l.conn.out, nil)
}

// checkPass refuses a watch that would never start. The leader would only turn it down, as it does during an election.
func checkPass(pass kv.Pass, state *meta.State, id quorum.EnsembleID) *wire.Error {
	if e := state.Ensemble(id); e != nil && !pass.Covers(e.View.Generation) {
		return errRenamed
	}
	return nil
}
