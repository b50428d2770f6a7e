package server

import (
	"errors"
	"net"
	"slices"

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
		s.formerUnused = record.Unused()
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
func (s *server) rememberCluster(state *meta.State, founding bool) {
	id := state.Cluster.ID
	allegiance.Own(id)
	record, err := allegiance.OfNode(s.Data)
	if err == nil {
		err = record.Write(id)
	}
	if err != nil && !s.Join.Named() {
		s.warnOfForgetting(err)
	}
	// A restored cluster has keys that no client has written, and a directory that has gone back in time is founded twice.
	if err == nil && founding && !s.Join.Named() && s.former != id && state.Cluster.Generation == 0 {
		place := slices.IndexFunc(state.Nodes(), func(n *meta.Node) bool { return n.ID == s.self.ID })
		_ = record.NoteUnused(allegiance.Unused{Cluster: id, Place: place, Founders: len(state.Nodes())}) // or else init needs --replace
	}
}

// rememberUse comes before the node reads from any client, or admits any node.
func (s *server) rememberUse() {
	s.used.Do(func() {
		if record, err := allegiance.OfNode(s.Data); err == nil {
			if err := record.NoteUsed(); err != nil && !s.Join.Named() {
				s.warnOfForgetting(err)
			}
		}
	})
}

// A notingListener calls note before it hands out a connection.
type notingListener struct {
	net.Listener
	note func()
}

func (l notingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.note()
	}
	return c, err
}

// checkFormer refuses founders that have been in another cluster, unless they show between them that it never had a key.
func checkFormer(emptied []greeting) error {
	var words []allegiance.Unused
	for _, g := range emptied {
		words = append(words, g.FormerUnused)
	}
	for _, g := range emptied {
		if !allegiance.NeverUsed(g.Former, words) {
			return formerMember(g.Node.Name, g.Former)
		}
	}
	return nil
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
