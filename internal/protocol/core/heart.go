package core

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// stalledRounds is after how many rounds of heartbeats without a tick of the Core the node asks for no more support: three
// periods. So a node that is slow keeps its leaders, and one that is stuck loses them. Rounds are counted, and not
// time, because a pause of the whole process says nothing of the Core.
const stalledRounds = 24

// strainedRounds replaces that while the node is strained, since the Core's tick then waits for a processor too.
const strainedRounds = 8 * lease.StrainedPeriods

// Beacon gives and takes the signs of life that stand in for late heartbeats. Only the Heart calls it.
type Beacon interface {
	// Aim says that a node is being sent heartbeats, and so must be sent flashes.
	Aim(to quorum.NodeID)
	// Rest puts the next flash off for lease.FlashAfter, and returns how many there have been since the last call.
	Rest() (flashes int)
	// Silence is a lease.Silence.
	Silence(from quorum.NodeID) (heartbeat, flash time.Duration)
}

// Heart sends and receives a node's heartbeats. It is a state machine beside the Core, and shares no lock with it,
// so no amount of data can make a heartbeat late. Calls of Receive, Tick and Due must not overlap each other.
type Heart struct {
	cfg   *Config
	table *lease.Table
	// odometer never changes. The Heart reads it for itself, since leases are renewed for a while after the Core has stuck.
	odometer *elapsed.Odometer
	// heardRoster takes the roster's version from a heartbeat, before that can renew any lease.
	heardRoster func(now mono.Time, version uint64)
	echoes      health.Echoes
	voice       lineage.Voice
	buf         []byte

	desk desk
	// said is the Core's last bulletin, and unattended counts the rounds since it came.
	said       bulletin
	unattended int

	// headroom is the Core's, or health.ShortBelow if that is less. It changes too quickly for bulletins.
	headroom atomic.Int64
	// replies is a room.Fill, for the same reason.
	replies   atomic.Int64
	hoard     atomic.Value // of a room.Hoard
	sentBytes atomic.Uint64
}

// IsForHeart reports whether a payload is LeaseTraffic, which goes to Heart.Receive in place of Core.Receive.
func IsForHeart(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == tagBeat || payload[0] == tagUrgent)
}

// Receive handles a payload from another node. It stops at the first malformed message.
func (h *Heart) Receive(from quorum.NodeID, payload []byte) error {
	now := h.cfg.Clock.Now()
	h.table.NoteRead(now, from)
	r := codec.NewReader(payload)
	for r.Require(from != h.cfg.Self); r.More(); {
		switch r.Byte() {
		case tagBeat:
			b, roster, mileage := lease.ReadBeat(&r), r.Uint(), elapsed.Mileage(r.Int())
			if disks, note := lineage.ReadNote(&r), health.ReadNote(&r); r.Err() == nil {
				finding := h.voice.Hear(h.said.lineage, from, disks)
				if finding == lineage.NothingNew {
					h.heardRoster(now, roster)
					h.table.Receive(now, from, b)
					h.echoes.Hold(now, from, note.Stamp)
				}
				h.desk.leaveNote(heardNote{from, now, ensemble.Milestone{Boot: b.Boot, Mileage: mileage, Arrived: h.mileage()}, disks, finding, note})
			}
		case tagUrgent:
			if messages := r.Bytes(); r.Err() == nil {
				h.desk.leaveMessages(from, messages)
			}
		default:
			r.Require(false)
		}
	}
	h.desk.publish(h.table.Snapshot())
	if err := r.Err(); err != nil {
		return fmt.Errorf("heartbeat from node %v: %w", from, err)
	}
	return nil
}

// Tick sends the heartbeats that are due, and ends the support that has run out.
func (h *Heart) Tick() {
	now := h.cfg.Clock.Now()
	if b := h.desk.readBulletin(); b.serial != h.said.serial {
		if b.grouping != h.said.grouping {
			h.table.Want(now, b.neighbours)
		}
		h.said, h.unattended = b, 0
	}
	h.table.Sense(now, h.cfg.Beacon.Rest(), h.cfg.Beacon.Silence)
	own := h.said.health
	if h.unattended >= stalledRounds && !h.table.Snapshot().Strained() || h.unattended >= strainedRounds {
		own.Stalled, own.Fit = true, false
	}
	round := h.table.Tick(now, own, h.send)
	h.desk.publish(h.table.Snapshot())
	if round {
		h.unattended++
		h.desk.forCore.Store(true)
	}
}

// Due returns when Tick must next be called. Receive may bring it forward.
func (h *Heart) Due() mono.Time {
	if h.Prompted() {
		return 0
	}
	return h.table.Due()
}

// Prompted reports whether the Core has brought the next Tick forward. Any goroutine may call it.
func (h *Heart) Prompted() bool { return h.desk.forHeart.Load() }

// Prompts reports whether the Core's next Tick has been brought forward. Any goroutine may call it.
func (h *Heart) Prompts() bool { return h.desk.forCore.Load() }

// Beliefs returns what the Core will adopt next, for checkers to look at.
func (h *Heart) Beliefs() *lease.Snapshot { return h.table.Snapshot() }

func (h *Heart) mileage() elapsed.Mileage {
	_, awake := h.cfg.Clock.Awake()
	return h.odometer.At(awake)
}

func (h *Heart) send(to quorum.NodeID, b lease.Beat) {
	note := h.said.opinions.Note(to)
	note.Stamp = h.echoes.Stamp(b.Sent, to)
	note.Headroom, note.Replies = h.headroom.Load(), room.Fill(h.replies.Load())
	note.Hoard, _ = h.hoard.Load().(room.Hoard)
	note.Short = note.Headroom < health.ShortBelow
	h.buf = codec.AppendUint(b.Append(append(h.buf[:0], tagBeat)), h.said.roster)
	h.buf = note.Append(h.voice.Tell(h.said.lineage, to).Append(codec.AppendInt(h.buf, h.mileage())))
	if len(h.said.stalls) > 0 {
		h.buf = appendUrgent(h.buf, h.said.stalls)
	}
	h.sentBytes.Add(uint64(len(h.buf)))
	h.cfg.Net.Send(to, LeaseTraffic, h.buf)
	h.cfg.Beacon.Aim(to)
}

// appendUrgent wraps messages for the Core, so that they can travel among heartbeats.
func appendUrgent(b, messages []byte) []byte {
	return codec.AppendBytes(append(b, tagUrgent), messages)
}
