package lag

import (
	"time"

	"github.com/brightgate/tutti/internal/codec"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// maxAccusations keeps a heartbeat within one small packet.
const maxAccusations = 16

// Note is what travels with each heartbeat.
type Note struct {
	Sent mono.Time
	// Echo is the Sent of one of the receiver's notes, or zero. The sender had it for Held before sending this.
	Echo mono.Time
	Held time.Duration
	// Marker is the one that the sender has sent in its current round, or zero. Backlog is how long
	// it has lately waited for the receiver's.
	Marker  mono.Time
	Backlog time.Duration
	// Load is how many requests a second the sender has lately served.
	Load uint64
	// SyncTime is how long the sender's syncs have lately taken.
	SyncTime    time.Duration
	State       State
	Accusations []Accusation
}

// State says whether a node is set aside, and for what.
type State uint8

const (
	// Well means that it is not set aside.
	Well State = iota
	// Slow means that this package found it slow.
	Slow
	// Stuck means that it could not commit.
	Stuck
)

// Accusation says that a node keeps being slower than the accuser's other neighbours.
type Accusation struct {
	Node    quorum.NodeID
	Symptom Symptom
}

// Symptom is a way of being slow.
type Symptom uint8

const (
	// Late means that all round trips are long.
	Late Symptom = iota
	// Stalling means that some round trips are very long.
	Stalling
	// SlowDisk means that syncs are long.
	SlowDisk
	// Congested means that data arrives long after heartbeats.
	Congested
	symptoms
)

// String says what is wrong with a node, and where to look.
func (s Symptom) String() string {
	return [...]string{
		Late:      "all its answers are late; check its network for delay or congestion, and its CPU",
		Stalling:  "its answers keep stalling; check for lost packets, pauses, and a lack of CPU or memory",
		SlowDisk:  "its syncs are slow; check its disk",
		Congested: "its data queues up; check the bandwidth of its network",
	}[s]
}

// Append encodes n.
func (n Note) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, n.Sent), n.Echo), n.Held)
	b = codec.AppendInt(codec.AppendInt(b, n.Marker), n.Backlog)
	b = codec.AppendUint(codec.AppendInt(b, n.SyncTime), n.State)
	b = codec.AppendUint(codec.AppendUint(b, n.Load), len(n.Accusations))
	for _, a := range n.Accusations {
		b = codec.AppendUint(codec.AppendUint(b, a.Node), a.Symptom)
	}
	return b
}

// ReadNote decodes what Note.Append wrote.
func ReadNote(r *codec.Reader) Note {
	n := Note{Sent: mono.Time(r.Int()), Echo: mono.Time(r.Int()), Held: time.Duration(r.Int()),
		Marker: mono.Time(r.Int()), Backlog: time.Duration(r.Int()), SyncTime: time.Duration(r.Int()), State: State(r.UintUpTo(int(Stuck))),
		Load: r.Uint()}
	for range r.UintUpTo(maxAccusations) {
		n.Accusations = append(n.Accusations, Accusation{quorum.NodeID(r.Uint()), Symptom(r.UintUpTo(int(symptoms - 1)))})
	}
	return n
}
