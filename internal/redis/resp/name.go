package resp

import (
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is how a client shows which cluster and which node it means. What it has shown is its kv.Pass, which
// goes with each of its requests. The Go client knows the errors that begin with "wrong cluster" and "renamed".

// afterLoss ends the refusals of a slot that may have lost the saved reply of a request whose writes stand elsewhere.
const afterLoss = "; a write that was sent before may have applied then; see tutti status"

var (
	errClosed = wire.Errorf(wire.ClusterDown, "closed to clients, because these keys have been restored from a backup or have lost data"+afterLoss)
	// errRenamed does not give the new name. Whoever hands that over must first see to what the client remembers.
	errRenamed = wire.Errorf(wire.ClusterDown, "renamed: this slot's data was given up, which has changed the cluster's name, "+
		"and this client or gateway has an earlier one"+afterLoss)
	errReplayRole = wire.Errorf(wire.NoPerm, "only the admin password may use a cluster that is closed")
	errLoading    = wire.Errorf(wire.ClusterDown, "the backup has not been loaded in full")
)

// identify serves TUTTI.CLUSTER [address [name]], and replies with the id, name and generation to which the connection is now held.
// The address is the one that the client has dialled. With a name it comes before the login, so that no other cluster
// judges the password. A refusal ends the connection, so nothing that was sent behind it runs.
// A client that gives no address compares whole replies, so that one never changes in a cluster's life.
func (l *local) identify(args command.Args) *wire.Error {
	c := l.conn
	state := c.server.Backend.Meta()
	name, err := l.checkName(state, args)
	if err == nil && len(args) > 1 {
		err = checkNode(state, c.server.Backend.Self(), string(args[1]))
	}
	if err != nil {
		c.quitting = true
		return err
	}
	l.holdTo(state, name)
	l.closePassage()
	id := name.Cluster.String()
	called, generation := name.String(), max(name.Generation, state.Cluster.Generation)
	if len(args) == 1 {
		called, generation = id[:8], state.Cluster.Generation
	}
	c.out.Array(3)
	c.out.Text(id)
	c.out.Text(called)
	c.out.Int(int64(generation))
	return nil
}

// checkName returns the name that the client has given, or else the present one.
func (l *local) checkName(state *meta.State, args command.Args) (meta.Name, *wire.Error) {
	switch {
	case len(args) > 3:
		return meta.Name{}, command.ErrArity(args[0])
	case len(args) < 3 && l.conn.role == auth.None:
		return meta.Name{}, errNoAuth
	case state.Cluster == nil:
		return meta.Name{}, errNoRoutes
	case len(args) < 3:
		return state.Name(), nil
	}
	name, err := meta.ParseName(string(args[2]))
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
// It is held to a name, so that it cannot stray into a later loss.
func (l *local) replay(command.Args) *wire.Error {
	state := l.conn.server.Backend.Meta()
	switch {
	case l.conn.role < auth.Admin:
		return errReplayRole
	case state.Cluster == nil:
		return errNoRoutes
	case state.Cluster.Restoring != 0:
		return errLoading
	}
	l.holdTo(state, state.Name())
	l.tx.Pass.Early = true
	l.closePassage()
	return confirm(l.conn.out, nil)
}

// checkPass refuses a watch that would never start. The leader would only turn it down, as it does during an election.
func checkPass(pass kv.Pass, state *meta.State, id quorum.EnsembleID) *wire.Error {
	if e := state.Ensemble(id); e != nil && !pass.Covers(e.View.Generation) {
		return errRenamed
	}
	return nil
}
