package health

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Note is what travels with each heartbeat.
type Note struct {
	Stamp
	Figures
	// Loss is the share of the sender's packets for the receiver that were lost in its last round.
	Loss float64
	// Accuses is set if the receiver keeps doing worse than the sender's other neighbours.
	Accuses bool
	// Short is set if the sender's keys may grow by less than ShortBelow before it is full. Headroom is then by how much.
	Short    bool
	Headroom int64
	// Sharers is, with Short, how many nodes may be leading the sender's peers.
	Sharers int
	// Replies is how full the sender's budget for saved replies is.
	Replies room.Fill
	// Hoard is zero until replies have owners, and so is never sent to a release that cannot read it.
	Hoard room.Hoard
}

// ShortBelow is more than any burst of writes can be promised between two heartbeats.
const ShortBelow = 1 << 30

// Figures is what a node measures of itself.
type Figures struct {
	// SyncTime is how long its syncs have lately taken.
	SyncTime time.Duration
	// Load is how many reads a second it has lately served, with a write counting as in placement.Heat.
	Load uint64
	// Heat is a placement.Heat.
	Heat uint64
	// WideLoss is the share of packets that its links lost in its last round, leaving out those that lose far more than most.
	WideLoss float64
}

// Stamp times round trips in both directions, with no message that is only an answer.
type Stamp struct {
	Sent mono.Time
	// Echo is the Sent of one of the receiver's stamps, or zero. The sender had it for Held before sending this.
	Echo mono.Time
	Held time.Duration
}

// trip returns the round trip that s completes, or zero. The other end sends a stamp at least
// once in gap, so if it has held this end's for longer it was paused, and that counts.
func (s Stamp) trip(now mono.Time, gap time.Duration) time.Duration {
	if s.Echo == 0 {
		return 0
	}
	return now.Sub(s.Echo) - min(s.Held, gap)
}

// echo is the Sent of the first stamp on a connection since this end's last, or zero, and when that arrived.
// The first is the one that a pause or a lost packet has held up longest.
type echo struct{ sent, arrived mono.Time }

func (e *echo) hold(now mono.Time, s Stamp) {
	if e.sent == 0 {
		*e = echo{s.Sent, now}
	}
}

func (e *echo) stamp(now mono.Time) Stamp {
	s := Stamp{Sent: now}
	if e.sent != 0 {
		s.Echo, s.Held = e.sent, now.Sub(e.arrived)
	}
	*e = echo{}
	return s
}

// Echoes stamps a node's heartbeats. It is apart from the Judge, so that they need not wait for that.
type Echoes struct {
	period time.Duration
	held   map[quorum.NodeID]echo
}

// NewEchoes returns those of a node that has just started. period is the lease's.
func NewEchoes(period time.Duration) Echoes { return Echoes{period, map[quorum.NodeID]echo{}} }

// Hold takes in the stamp on a neighbour's heartbeat.
func (es Echoes) Hold(now mono.Time, from quorum.NodeID, s Stamp) {
	e := es.held[from]
	e.hold(now, s)
	es.held[from] = e
}

// Stamp returns the one for a heartbeat that is about to be sent.
func (es Echoes) Stamp(now mono.Time, to quorum.NodeID) Stamp {
	e := es.held[to]
	delete(es.held, to)
	// A silence that long is the lease's business.
	if now.Sub(e.arrived) > es.period {
		return Stamp{Sent: now}
	}
	return e.stamp(now)
}

// Opinions is what a judge had to say at the end of a round. It never changes.
type Opinions struct {
	own Figures
	of  map[quorum.NodeID]opinion
}

type opinion struct {
	loss    float64
	accuses bool
}

// Note returns their part of what goes with a heartbeat.
func (o Opinions) Note(to quorum.NodeID) Note {
	return Note{Figures: o.own, Sharers: len(o.of), Loss: o.of[to].loss, Accuses: o.of[to].accuses}
}

// Append encodes s.
func (s Stamp) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(b, s.Sent), s.Echo), s.Held)
}

// ReadStamp decodes what Stamp.Append wrote.
func ReadStamp(r *codec.Reader) Stamp {
	return Stamp{Sent: mono.Time(r.Int()), Echo: mono.Time(r.Int()), Held: time.Duration(r.Int())}
}

// lossParts is how finely a loss is encoded.
const lossParts = 1000

// maxSharers is more than any cluster has nodes.
const maxSharers = 1 << 16

// The flags of a note share a byte.
const accusesFlag, shortFlag, wideLossFlag, repliesFlag, hoardFlag = 1, 2, 4, 8, 16

// Append encodes n.
func (n Note) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(n.Stamp.Append(b), n.SyncTime), n.Load)
	b = codec.AppendUint(codec.AppendUint(b, n.Heat), int(n.Loss*lossParts))
	b = codec.AppendUint(b, flagIf(n.Accuses, accusesFlag)|flagIf(n.Short, shortFlag)|flagIf(n.WideLoss > 0, wideLossFlag)|flagIf(n.Replies > 0, repliesFlag)|
		flagIf(n.Hoard.Fill > 0, hoardFlag))
	if n.Short {
		b = codec.AppendUint(codec.AppendInt(b, n.Headroom), n.Sharers)
	}
	if n.WideLoss > 0 {
		b = codec.AppendUint(b, int(n.WideLoss*lossParts))
	}
	if n.Replies > 0 {
		b = codec.AppendUint(b, n.Replies)
	}
	if n.Hoard.Fill > 0 {
		b = codec.AppendUint(codec.AppendUint(b, n.Hoard.Client), n.Hoard.Fill)
	}
	return b
}

func flagIf(set bool, flag int) int {
	if set {
		return flag
	}
	return 0
}

// ReadNote decodes what Note.Append wrote.
func ReadNote(r *codec.Reader) Note {
	n := Note{Stamp: ReadStamp(r), Figures: Figures{SyncTime: time.Duration(r.Int()), Load: r.Uint(), Heat: r.Uint()}}
	n.Loss = float64(r.UintUpTo(lossParts)) / lossParts
	flags := r.UintUpTo(accusesFlag | shortFlag | wideLossFlag | repliesFlag | hoardFlag)
	n.Accuses, n.Short = flags&accusesFlag != 0, flags&shortFlag != 0
	if n.Short {
		n.Headroom, n.Sharers = r.Int(), r.UintUpTo(maxSharers)
	}
	if flags&wideLossFlag != 0 {
		n.WideLoss = float64(r.UintUpTo(lossParts)) / lossParts
	}
	if flags&repliesFlag != 0 {
		n.Replies = room.Fill(r.UintUpTo(256))
	}
	if flags&hoardFlag != 0 {
		n.Hoard = room.Hoard{Client: uint32(r.Uint()), Fill: room.Fill(r.UintUpTo(256))}
	}
	return n
}
