package lineage

import "github.com/brightgate/tutti/internal/protocol/quorum"

// Notes is what heartbeats may say while a record is the newest on the disk. It never changes.
type Notes struct {
	Record
	// run is the present one, or zero if the record is of an earlier one. counts is set once a peer has been proven in it.
	run    quorum.Boot
	counts bool
	heeded map[quorum.NodeID]Position
}

// awaitsVerdict reports whether a neighbour has evidence from another run that has yet to be acted on.
func (n Notes) awaitsVerdict(from quorum.NodeID, seen Position) bool {
	return seen.Boot != n.run && n.heeded[from] != seen && n.Lacks(from, seen)
}

// Finding is what a heartbeat shows of the node that receives it.
type Finding uint8

const (
	// NothingNew leaves the heartbeat to count as usual. After any other Finding it counts for nothing,
	// so that its sender takes part in no election with this node before the evidence has had its effect.
	NothingNew Finding = iota
	// OldDisk means that the disk lacks something of an earlier run.
	OldDisk
	// OldMemory means that this very run has been further, as when a machine is resumed from a snapshot.
	OldMemory
)

// A Voice is one run's part in the heartbeats. The zero Voice has said nothing.
//
// It tells a neighbour only the position at which it last heard that neighbour. So a run that has gone back
// cannot count up to what the neighbour has seen without hearing of that first.
type Voice struct{ told map[quorum.NodeID]Note }

// Hear judges a neighbour's note, given what is on the disk.
func (v *Voice) Hear(disk Notes, from quorum.NodeID, n Note) Finding {
	switch {
	case n.Seen.Boot != 0 && n.Seen.Boot == disk.run && n.Seen.Step > v.told[from].Own.Step:
		return OldMemory
	case disk.awaitsVerdict(from, n.Seen):
		return OldDisk
	}
	// A neighbour is told of a run only once the disk is sure to remember that for it.
	if disk.counts && disk.neighbours[from].heardIn == disk.run {
		if v.told == nil {
			v.told = map[quorum.NodeID]Note{}
		}
		v.told[from] = Note{Own: disk.own(), Heeded: disk.heeded[from]}
	}
	return NothingNew
}

// Tell returns the note for a neighbour.
func (v *Voice) Tell(disk Notes, to quorum.NodeID) Note {
	n := v.told[to]
	n.Seen = disk.Seen(to)
	return n
}
