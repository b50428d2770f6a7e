package root

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Downtimes is how long one node has seen others recorded as down. Every node keeps its own, so
// whichever comes to lead the root need not begin the wait for healing again.
type Downtimes map[quorum.NodeID]downtime

// downtime goes with one revision of a record. Gossip may skip revisions, and in one of those the node may have been up.
type downtime struct {
	revision meta.Revision
	since    mono.Time
}

// Note must be called with the metadata at a start, and whenever a node's record has changed.
func (d Downtimes) Note(now mono.Time, s *meta.State) {
	for _, n := range s.Nodes() {
		if !n.Down {
			delete(d, n.ID)
		} else if last, known := d[n.ID]; !known || last.revision != n.Revision {
			d[n.ID] = downtime{n.Revision, now}
		}
	}
}

func (d Downtimes) of(now mono.Time, id quorum.NodeID) time.Duration {
	if last, known := d[id]; known {
		return now.Sub(last.since)
	}
	return 0
}
