package core

import (
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// desk is where the Heart and the Core leave word for each other.
type desk struct {
	// forCore and forHeart are set while that side has a tick due because of the other.
	forCore, forHeart atomic.Bool

	// mu is held only to copy a few words.
	mu       sync.Mutex
	bulletin bulletin
	beliefs  *lease.Snapshot
	tray     tray
}

// bulletin is what the Core has the heartbeats say. Nothing that it points to is changed later.
type bulletin struct {
	// serial rises with each bulletin, and grouping when the neighbours may have changed.
	serial, grouping uint64
	neighbours       quorum.List
	health           lease.Health
	roster           uint64
	opinions         health.Opinions
	lineage          lineage.Notes
	// stalls is the message about stuck leaders, and empty if there are none.
	stalls []byte
}

// tray is what has come for the Core with the heartbeats.
type tray struct {
	notes    []heardNote
	messages []heardMessages
	bytes    int // of the messages
}

type heardNote struct {
	from      quorum.NodeID
	at        mono.Time
	milestone ensemble.Milestone
	lineage   lineage.Note
	finding   lineage.Finding
	health.Note
}

type heardMessages struct {
	from    quorum.NodeID
	payload []byte
}

// While the Core is stuck, whatever goes beyond these is lost, as it might have been on the network.
const mostNotes, mostMessageBytes = 4096, 1 << 20

func (d *desk) leaveNote(n heardNote) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.tray.notes) < mostNotes {
		d.tray.notes = append(d.tray.notes, n)
	}
	// Other notes can wait for the next round, so that an idle node ticks once for all its neighbours.
	if n.Short || n.Accuses || n.finding != lineage.NothingNew {
		d.forCore.Store(true)
	}
}

func (d *desk) leaveMessages(from quorum.NodeID, payload []byte) {
	payload = append([]byte(nil), payload...)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tray.bytes < mostMessageBytes && len(payload) > 0 {
		d.tray.messages = append(d.tray.messages, heardMessages{from, payload})
		d.tray.bytes += len(payload)
	}
	d.forCore.Store(true)
}

func (d *desk) publish(beliefs *lease.Snapshot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if beliefs != d.beliefs {
		d.beliefs = beliefs
		d.forCore.Store(true)
	}
}

// collect returns the latest beliefs, and exchanges the tray for one that has been dealt with.
func (d *desk) collect(t *tray) *lease.Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forCore.Store(false)
	*t, d.tray = d.tray, tray{notes: t.notes[:0]}
	return d.beliefs
}

func (d *desk) post(b bulletin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := &d.bulletin
	if b.health != old.health || b.grouping != old.grouping {
		d.forHeart.Store(true)
	}
	*old = b
}

func (d *desk) readBulletin() bulletin {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forHeart.Store(false)
	return d.bulletin
}
