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

// keptRuns is how many of its last runs a disk remembers, besides those that a neighbour may have. A position of a run
// that it has forgotten counts as a veto.
const keptRuns = 8

// Record is what a node keeps on its disk.
type Record struct {
	// runs has the last position of each run, oldest first.
	runs []Position
	// old is set from a veto until the node has caught up.
	old        bool
	neighbours map[quorum.NodeID]neighbour
}

type neighbour struct {
	// seen is how far its disk has got.
	seen Position
	// What it has seen of this disk is of one of two runs: the one that it last named, or the one in which it did so.
	named, heardIn quorum.Boot
}

// Has reports whether the disk is known to have got as far as a position.
func (r Record) Has(p Position) bool {
	return p.Boot == 0 || slices.ContainsFunc(r.runs, func(end Position) bool { return end.Boot == p.Boot && end.Step >= p.Step })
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

// Notes is what heartbeats say while a record is the newest on the disk. It never changes.
type Notes struct {
	Record
	heeded map[quorum.NodeID]Position
}

// For returns the note for a neighbour.
func (n Notes) For(id quorum.NodeID) Note { return Note{n.own(), n.Seen(id), n.heeded[id]} }

// Book is one run's account of its own disk and its neighbours'.
type Book struct {
	// notes is ahead of the disk while unsaved is set.
	notes   Notes
	unsaved bool
}

// Open begins a run on a disk that holds the given record.
func Open(disk Record, boot quorum.Boot) *Book {
	own := Record{old: disk.old, neighbours: map[quorum.NodeID]neighbour{}}
	needed := map[quorum.Boot]bool{}
	for id, n := range disk.neighbours {
		own.neighbours[id], needed[n.named], needed[n.heardIn] = n, true, true
	}
	for i, end := range disk.runs {
		if needed[end.Boot] || len(disk.runs)-i < keptRuns {
			own.runs = append(own.runs, end)
		}
	}
	own.runs = append(own.runs, Position{Boot: boot})
	return &Book{notes: Notes{own, map[quorum.NodeID]Position{}}, unsaved: true}
}

// Old reports whether the disk is known to lack something that it has had.
func (b *Book) Old() bool { return b.notes.old }

// Heard reports whether a neighbour has had its say on this run's disk.
func (b *Book) Heard(id quorum.NodeID) bool {
	return b.notes.neighbours[id].heardIn == b.notes.own().Boot
}

// Hear takes in a neighbour's note, and reports whether it is the first to show that this disk is old.
func (b *Book) Hear(from quorum.NodeID, n Note) (veto bool) {
	own := &b.notes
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
	before := own.neighbours[from]
	seen := before.seen
	further := n.Own.Boot == seen.Boot && n.Own.Step > seen.Step
	if further || n.Own.Boot != seen.Boot && n.Own.Boot != 0 && (seen.Boot == 0 || n.Heeded == seen) {
		seen = n.Own
	}
	if now := (neighbour{seen, n.Seen.Boot, own.own().Boot}); now != before {
		own.neighbours[from], b.unsaved = now, true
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
	maps.DeleteFunc(own.neighbours, func(id quorum.NodeID, _ neighbour) bool { return gone(id) })
	b.unsaved = false
	return Notes{Record{slices.Clone(own.runs), own.old, maps.Clone(own.neighbours)}, maps.Clone(own.heeded)}
}
