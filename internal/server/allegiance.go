package server

import (
	"errors"

	"github.com/brightgate/tutti/internal/network/allegiance"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// An empty data directory may be a new node's, or one whose volume is missing. Only a record that is kept elsewhere can tell.

// recallCluster finds out whether an empty data directory stands where a member's used to.
func (s *server) recallCluster() error {
	if s.dir.Cluster != 0 || s.Join.Named() {
		return nil
	}
	record, err := allegiance.OfNode(s.Data)
	if err == nil {
		s.former, err = record.Read()
	}
	switch {
	case errors.Is(err, allegiance.ErrDamaged):
		return refusal("this node has been in a cluster, but %v: put the cluster's name in --join", err)
	case err != nil:
		s.warnOfForgetting(err)
	case s.former != 0:
		s.Log.Warn("the data directory is empty, but this node has been in a cluster; is its volume mounted?", "cluster", s.former)
	}
	return nil
}

// rememberCluster comes before the node serves any client. A failure is no reason to keep a member down.
func (s *server) rememberCluster(state *meta.State) {
	id := state.Cluster.ID
	record, err := allegiance.OfNode(s.Data)
	if err == nil {
		err = record.Write(id)
	}
	if err != nil && !s.Join.Named() {
		s.warnOfForgetting(err)
	}
}

func (s *server) warnOfForgetting(cause error) {
	s.Log.Warn("the node cannot remember its cluster, so on an empty disk it would let `tutti init` found another: "+
		"set XDG_STATE_HOME to a directory that is not on the data's volume, or put the cluster's name in --join", "err", cause)
}

func formerMember(name string, id meta.ClusterID) error {
	return rpc.Refuse("already initialised: node %s has been in cluster %s, and may only have started without its volume. An empty cluster would sell that one's seats again. "+
		"Start the nodes on their own data directories or, if those are gone, use `tutti restore`. "+
		"Only if that whole cluster has been stopped for good, and its data is not wanted, run init with --replace %[2]s", name, id)
}
