// Package lineage lets a node learn from its neighbours that its disk is an old copy.
//
// Every heartbeat says how far the sender's disk has got, and the receiver saves that. It also says how far the sender has
// seen the receiver's disk get. A node whose disk never got that far knows that it is old, and saves that too.
//
// A count of saves would not do, since an old disk that runs on counts up again. So a position names the run that reached it,
// and a disk remembers where each of its last runs ended.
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

// keptRuns is how many runs a disk remembers. What a neighbour has seen before those counts as a veto, since nothing shows otherwise.
const keptRuns = 32

// Record is what a node keeps on its disk.
type Record struct {
	// runs has the last position of each run, oldest first.
	runs []Position
	// old is set from a veto until the node has caught up.
	old  bool
	seen map[quorum.NodeID]Position
}

// Has reports whether the disk is known to have got as far as a position.
func (r Record) Has(p Position) bool {
	return p.Boot == 0 || slices.ContainsFunc(r.runs, func(end Position) bool { return end.Boot == p.Boot && end.Step >= p.Step })
}

// Seen returns how far a neighbour's disk is known to have got.
func (r Record) Seen(id quorum.NodeID) Position { return r.seen[id] }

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
	b = codec.AppendUint(b, len(r.seen))
	for _, id := range slices.Sorted(maps.Keys(r.seen)) {
		b = r.seen[id].append(codec.AppendFixed(b, id))
	}
	return b
}

// ReadRecord decodes what Record.Append wrote.
func ReadRecord(r *codec.Reader) Record {
	rec := Record{old: r.Bool(), seen: map[quorum.NodeID]Position{}}
	for range r.UintUpTo(keptRuns) {
		rec.runs = append(rec.runs, readPosition(r))
	}
	for range r.UintUpTo(meta.MaxNodes) {
		id := quorum.NodeID(r.Fixed())
		rec.seen[id] = readPosition(r)
	}
	return rec
}

// Notes is what heartbeats say while a record is the newest on the disk. It never changes.
type Notes struct {
	Record
	heeded map[quorum.NodeID]Position
}

// For returns the note for a neighbour.
func (n Notes) For(id quorum.NodeID) Note { return Note{n.own(), n.seen[id], n.heeded[id]} }

// Book is one run's account of its own disk and its neighbours'.
type Book struct {
	// notes is ahead of the disk while unsaved is set.
	notes   Notes
	unsaved bool
	// heard has the neighbours that have had their say in this run.
	heard map[quorum.NodeID]bool
}

// Open begins a run on a disk that holds the given record.
func Open(disk Record, boot quorum.Boot) *Book {
	b := &Book{unsaved: true, heard: map[quorum.NodeID]bool{}}
	earlier := disk.runs[max(0, len(disk.runs)-keptRuns+1):]
	b.notes = Notes{
		Record: Record{slices.Concat(earlier, []Position{{Boot: boot}}), disk.old, map[quorum.NodeID]Position{}},
		heeded: map[quorum.NodeID]Position{},
	}
	maps.Copy(b.notes.seen, disk.seen)
	return b
}

// Old reports whether the disk is known to lack something that it has had.
func (b *Book) Old() bool { return b.notes.old }

// Heard reports whether a neighbour has had its say on this run's disk.
func (b *Book) Heard(id quorum.NodeID) bool { return b.heard[id] }

// Hear takes in a neighbour's note, and reports whether it is the first to show that this disk is old.
func (b *Book) Hear(from quorum.NodeID, n Note) (veto bool) {
	own := &b.notes
	b.heard[from] = true
	if n.Seen.Boot == own.own().Boot || n.Seen.Boot == 0 {
		delete(own.heeded, from)
	} else if own.heeded[from] != n.Seen {
		own.heeded[from], b.unsaved = n.Seen, true
		if !own.Has(n.Seen) {
			veto, own.old = !own.old, true
			b.Advance()
		}
	}
	// What was seen of another run is evidence, and is kept until the neighbour's disk has the verdict on it.
	seen := own.seen[from]
	further := n.Own.Boot == seen.Boot && n.Own.Step > seen.Step
	if further || n.Own.Boot != seen.Boot && n.Own.Boot != 0 && (seen.Boot == 0 || n.Heeded == seen) {
		own.seen[from], b.unsaved = n.Own, true
	}
	return veto
}

// Advance says that the node has saved something besides this book, which an older copy of the disk would lack.
func (b *Book) Advance() {
	b.notes.runs[len(b.notes.runs)-1].Step++
	b.unsaved = true
}

// CaughtUp says that the disk again holds all that the node has ever reported.
func (b *Book) CaughtUp() {
	b.notes.old = false
	b.Advance()
}

// Unsaved reports whether Take has anything new.
func (b *Book) Unsaved() bool { return b.unsaved }

// Take returns the record to save, with the notes to send once it is on the disk. It forgets the nodes that are gone.
func (b *Book) Take(gone func(quorum.NodeID) bool) Notes {
	own := &b.notes
	maps.DeleteFunc(own.seen, func(id quorum.NodeID, _ Position) bool { return gone(id) })
	b.unsaved = false
	return Notes{Record{slices.Clone(own.runs), own.old, maps.Clone(own.seen)}, maps.Clone(own.heeded)}
}
