package server

import (
	"log/slog"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// narrate logs, once a second, what has changed: a hundred elections make one line.
func (s *server) narrate() {
	n := s.member.Load()
	var stats core.Stats
	state := n.Meta()
	warnIfLost := true
	for wait.For(s.ctx, time.Second) {
		was, before := stats, state
		stats, state = n.Stats(), n.Meta()
		elected, handed := stats.Elections-was.Elections, stats.Handovers-was.Handovers
		if elected+handed > 0 || stats.Leading != was.Leading {
			s.Log.Info("leaderships changed", "elected", elected, "handed_in", handed, "leading", stats.Leading, "hosted", stats.Hosted)
		}
		if warnIfLost && state.Node(s.self.ID).State == meta.Lost {
			warnIfLost = false
			s.Log.Warn("this node is recorded as lost, and must rejoin with an empty data directory; " +
				"its disk may still be needed, so keep it running until `tutti status` names it as the next to be emptied")
		}
		if c := state.Cluster; c.Version != before.Cluster.Version {
			s.Log.Info("the upgrade is finalized", "cluster_version", c.Version)
		}
		if state != before {
			logNodeChanges(s.Log, before, state)
		}
	}
}

func logNodeChanges(log *slog.Logger, before, after *meta.State) {
	for _, n := range after.Nodes() {
		switch was := before.Node(n.ID); {
		case was == nil:
			log.Info("a node has joined", "node", n.Name, "addr", n.ClientAddr)
		case was.State != n.State:
			log.Info("a node has changed state", "node", n.Name, "state", n.State)
		case n.Down && !was.Down:
			log.Warn("a node is down", "node", n.Name)
		case was.Down && !n.Down:
			log.Info("a node is up", "node", n.Name)
		}
	}
}
