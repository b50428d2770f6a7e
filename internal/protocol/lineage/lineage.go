// Package lineage lets a node learn from its neighbours that its disk is an old copy.
//
// Every heartbeat says how far the sender's disk has got, and the receiver saves that. It also says how far the sender has
// seen the receiver's disk get. A node whose disk never got that far knows that it is old, and saves that too.
//
// A count of saves would not do, since an old disk that runs on counts up again. So a position names the run that reached it,
// and a disk remembers where each of its last runs ended. Steps rise from run to run as well. That shows a neighbour which has itself
// gone back, and names a run that is long forgotten. It also shows which peers have been proven since the disk went back.
package lineage

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Position is a moment in the life of a disk. The zero Position is on every disk.
type Position struct {
	// Boot is that of a run of the node, and Step rises as that run saves.
	Boot quorum.Boot
	Step uint64
}

// firstStep is beyond the reach of release 0.5, whose runs each count from zero.
const firstStep = 1 << 36

// Ordered reports whether p's step is above all that its disk had had, or had been told of.
func (p Position) Ordered() bool { return p.Step >= firstStep }

func (p Position) append(b []byte) []byte {
	if b = codec.AppendBool(b, p.Boot != 0); p.Boot == 0 {
		return b
	}
	return codec.AppendUint(codec.AppendFixed(b, p.Boot), p.Step)
}

func readPosition(r *codec.Reader) (p Position) {
	if r.Bool() {
		p.Boot, p.Step = quorum.Boot(r.Fixed()), r.Uint()
	}
	return p
}

// Note is the part of a heartbeat that speaks of disks.
type Note struct {
	// Own is on the sender's disk, and Seen is how far it has seen the receiver's get.
	Own, Seen Position
	// Heeded is the receiver's last Seen, if that was of another run. Any disk that has Own has the verdict on it.
	Heeded Position
}

// Append encodes n.
func (n Note) Append(b []byte) []byte { return n.Heeded.append(n.Seen.append(n.Own.append(b))) }

// ReadNote decodes what Note.Append wrote.
func ReadNote(r *codec.Reader) Note { return Note{readPosition(r), readPosition(r), readPosition(r)} }

// keptRuns is how many of its last runs a disk remembers, besides those that a neighbour with a good disk may have.
const keptRuns = 8

// mostUnnamedRuns bounds those for one neighbour that goes on naming an earlier run, as over a one-way link.
const mostUnnamedRuns = 64

// Record is what a node keeps on its disk.
type Record struct {
	// runs has the last position of each run, oldest first.
	runs []Position
	// old is set from a veto until the node has caught up.
	old bool
	// Lacked is the highest step that an old disk is known to have lost, or zero. Append leaves it out.
	Lacked uint64
	// Finalized says that the disk has been at cluster version 4, and so is later than every run of release 0.5. Append leaves it out too.
	Finalized  bool
	neighbours map[quorum.NodeID]neighbour
}

type neighbour struct {
	// seen is how far its disk has got.
	seen Position
	// What it has seen of this disk is of a run from the latest that it has named to the one in which it was last heard.
	named, heardIn quorum.Boot
}

// end returns the last position of a run, or the zero Position if the disk does not remember that run.
func (r Record) end(run quorum.Boot) Position {
	if i := slices.IndexFunc(r.runs, func(end Position) bool { return end.Boot == run }); i >= 0 {
		return r.runs[i]
	}
	return Position{}
}

// isOutdated reports whether what a neighbour has seen is no later than the last run that it has named, or than this disk's release.
func (r Record) isOutdated(from quorum.NodeID, seen Position) bool {
	named := r.end(r.neighbours[from].named)
	return seen.Boot == 0 || r.Finalized && !seen.Ordered() || named.Ordered() && seen.Step <= named.Step
}

// Lacks reports whether what a neighbour has seen shows the disk to be old.
func (r Record) Lacks(from quorum.NodeID, seen Position) bool {
	end := r.end(seen.Boot)
	return !r.isOutdated(from, seen) && (end.Boot == 0 || end.Step < seen.Step)
}

// Seen returns how far a neighbour's disk is known to have got.
func (r Record) Seen(id quorum.NodeID) Position { return r.neighbours[id].seen }

func (r Record) own() Position {
	if len(r.runs) == 0 {
		return Position{}
	}
	return r.runs[len(r.runs)-1]
}

// Append encodes r.
func (r Record) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendBool(b, r.old), len(r.runs))
	for _, end := range r.runs {
		b = end.append(b)
	}
	b = codec.AppendUint(b, len(r.neighbours))
	for _, id := range slices.Sorted(maps.Keys(r.neighbours)) {
		n := r.neighbours[id]
		b = codec.AppendFixed(codec.AppendFixed(n.seen.append(codec.AppendFixed(b, id)), n.named), n.heardIn)
	}
	return b
}

// ReadRecord decodes what Record.Append wrote.
func ReadRecord(r *codec.Reader) Record {
	rec := Record{old: r.Bool(), neighbours: map[quorum.NodeID]neighbour{}}
	for range r.UintUpTo(keptRuns + 2*meta.MaxNodes) {
		rec.runs = append(rec.runs, readPosition(r))
	}
	for range r.UintUpTo(meta.MaxNodes) {
		id := quorum.NodeID(r.Fixed())
		rec.neighbours[id] = neighbour{readPosition(r), quorum.Boot(r.Fixed()), quorum.Boot(r.Fixed())}
	}
	return rec
}
