package node

import (
	"errors"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

// This file keeps a node's compat.Gate up to date.

func (n *Node) followCluster() { n.heed(n.Meta().Cluster.Apply(n.Gate)) }

// mayRead reports whether frames of a version may be read.
func (n *Node) mayRead(needs compat.Version) bool { return n.heed(n.Gate.Use(needs)) }

// heed reports whether the Gate has agreed. A disk that refuses a stamp may only be full, so the node goes on trying.
func (n *Node) heed(err error) bool {
	if errors.Is(err, compat.ErrRelease) {
		n.fail(err)
	} else if err != nil {
		n.cfg.Log.Warn("cannot yet stamp the data directory with the cluster's new version", "err", err)
	}
	return err == nil
}
