package health

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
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
}

// ShortBelow is more than any burst of writes can be promised between two heartbeats.
const ShortBelow = 1 << 30

// Figures is what a node measures of itself.
type Figures struct {
	// SyncTime is how long its syncs have lately taken.
	SyncTime time.Duration
	// Load is how many requests a second it has lately served.
	Load uint64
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

// stopwatch is one end of the stamps on one connection.
type stopwatch struct {
	// unechoed is the Sent of the first stamp since this end's last, which arrived at unechoedAt, or
	// zero. The first is the one that a pause or a lost packet has held up longest.
	unechoed, unechoedAt mono.Time
	// echoedAt is when a stamp of this end's last came back.
	echoedAt mono.Time
	// trips has the round trips of the current round, less the distance.
	trips mean
}

func (w *stopwatch) stamp(now mono.Time) Stamp {
	s := Stamp{Sent: now}
	if w.unechoed != 0 {
		s.Echo = w.unechoed
		s.Held = now.Sub(w.unechoedAt)
		w.unechoed = 0
	}
	return s
}

// receive returns the round trip that a stamp completes, or zero. The other end sends a stamp at least
// once in gap, so if it has held this end's for longer it was paused, and that counts.
func (w *stopwatch) receive(now mono.Time, s Stamp, gap time.Duration) time.Duration {
	if w.unechoed == 0 {
		w.unechoed = s.Sent
		w.unechoedAt = now
	}
	if s.Echo == 0 {
		return 0
	}
	w.echoedAt = now
	return now.Sub(s.Echo) - min(s.Held, gap)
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
const accusesFlag, shortFlag, wideLossFlag = 1, 2, 4

// Append encodes n.
func (n Note) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(n.Stamp.Append(b), n.SyncTime), n.Load)
	b = codec.AppendUint(b, int(n.Loss*lossParts))
	b = codec.AppendUint(b, flagIf(n.Accuses, accusesFlag)|flagIf(n.Short, shortFlag)|flagIf(n.WideLoss > 0, wideLossFlag))
	if n.Short {
		b = codec.AppendUint(codec.AppendInt(b, n.Headroom), n.Sharers)
	}
	if n.WideLoss > 0 {
		b = codec.AppendUint(b, int(n.WideLoss*lossParts))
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
	n := Note{Stamp: ReadStamp(r), Figures: Figures{SyncTime: time.Duration(r.Int()), Load: r.Uint()}}
	n.Loss = float64(r.UintUpTo(lossParts)) / lossParts
	flags := r.UintUpTo(accusesFlag | shortFlag | wideLossFlag)
	n.Accuses, n.Short = flags&accusesFlag != 0, flags&shortFlag != 0
	if n.Short {
		n.Headroom, n.Sharers = r.Int(), r.UintUpTo(maxSharers)
	}
	if flags&wideLossFlag != 0 {
		n.WideLoss = float64(r.UintUpTo(lossParts)) / lossParts
	}
	return n
}
