package lineage

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Book is one run's account of its own disk and its neighbours'.
type Book struct {
	// notes is ahead of the disk while unsaved is set.
	notes   Notes
	unsaved bool
}

// Open begins a run on a disk that holds the given record. Its steps start from the system clock's milliseconds, and so
// usually above any that the disk has lost. If the clock is wrong, a peer may count as old although it has been proven since.
func Open(disk Record, boot quorum.Boot, milliseconds int64) *Book {
	own := Record{old: disk.old, Lacked: disk.Lacked, Finalized: disk.Finalized, neighbours: map[quorum.NodeID]neighbour{}}
	needed := map[quorum.Boot]bool{}
	index := func(run quorum.Boot) int { return slices.Index(disk.runs, disk.end(run)) }
	for id, n := range disk.neighbours {
		own.neighbours[id], needed[n.named] = n, true
		// Its notes may lag behind its disk, so it may have any run in which it was heard since.
		until := index(n.heardIn) + 1
		for _, end := range disk.runs[min(max(index(n.named), until-mostUnnamedRuns, 0), until):until] {
			needed[end.Boot] = true
		}
	}
	last := uint64(max(milliseconds, firstStep))
	for i, end := range disk.runs {
		if last = max(last, end.Step); needed[end.Boot] || len(disk.runs)-i < keptRuns {
			own.runs = append(own.runs, end)
		}
	}
	own.runs = append(own.runs, Position{boot, last + 1})
	return &Book{notes: Notes{Record: own, run: boot, heeded: map[quorum.NodeID]Position{}}, unsaved: true}
}

// Old reports whether the disk is known to lack something that it has had.
func (b *Book) Old() bool { return b.notes.old }

// Step returns the present one.
func (b *Book) Step() uint64 { return b.notes.own().Step }

// OldFor reports whether the disk is known to be old for a peer that was last proven at a step. A verdict
// from before cluster version 4 does not say.
func (b *Book) OldFor(provenAt uint64) bool { return b.notes.Lacked != 0 && provenAt <= b.notes.Lacked }

// Heard reports whether a neighbour has had its say on this run's disk.
func (b *Book) Heard(id quorum.NodeID) bool { return b.notes.neighbours[id].heardIn == b.notes.run }

// Hear takes in a neighbour's note.
func (b *Book) Hear(from quorum.NodeID, n Note) {
	own := &b.notes
	if own.awaitsVerdict(from, n.Seen) {
		b.Condemn(n.Seen.Step)
	}
	if n.Seen.Boot == own.run || n.Seen.Boot == 0 {
		delete(own.heeded, from)
	} else if own.heeded[from] != n.Seen {
		own.heeded[from], b.unsaved = n.Seen, true
	}
	before := own.neighbours[from]
	now := neighbour{before.seen, before.named, own.run}
	if !own.isOutdated(from, n.Seen) {
		now.named = n.Seen.Boot
	}
	// What was seen of another run is evidence, and is kept until the neighbour's disk has the verdict on it.
	seen := before.seen
	further := n.Own.Boot == seen.Boot && n.Own.Step > seen.Step
	if further || n.Own.Boot != seen.Boot && n.Own.Boot != 0 && (seen.Boot == 0 || n.Heeded == seen) {
		now.seen = n.Own
	}
	if now != before {
		own.neighbours[from], b.unsaved = now, true
	}
}

// Condemn says that the disk is old, since a neighbour has seen it get to a step that it lacks.
func (b *Book) Condemn(lacked uint64) {
	own := &b.notes
	own.old, own.Lacked = true, max(own.Lacked, lacked, 1)
	own.runs[len(own.runs)-1].Step = max(b.Step(), lacked)
	b.Advance()
}

// Advance says that the node has saved something besides this book, which an older copy of the disk would lack.
func (b *Book) Advance() {
	b.notes.runs[len(b.notes.runs)-1].Step++
	b.unsaved = true
}

// Count says that a peer is proven. Until then no neighbour learns of this run, since a disk that lacks it lacks no
// write. So a disk that was replaced by an old copy is still a good one if it is put back before that has counted.
func (b *Book) Count() {
	b.unsaved = b.unsaved || !b.notes.counts
	b.notes.counts = true
}

// CaughtUp says that the disk again holds all that the node has ever reported, so that no earlier step is held against it.
func (b *Book) CaughtUp() {
	own := &b.notes
	own.old, own.Lacked = false, 0
	for id, n := range own.neighbours {
		n.named = own.run
		own.neighbours[id] = n
	}
	b.Advance()
}

// Unsaved reports whether Take has anything new.
func (b *Book) Unsaved() bool { return b.unsaved }

// Take returns the record to save, with the notes to send once it is on the disk. It forgets the nodes that are gone.
func (b *Book) Take(gone func(quorum.NodeID) bool) Notes {
	maps.DeleteFunc(b.notes.neighbours, func(id quorum.NodeID, _ neighbour) bool { return gone(id) })
	b.unsaved = false
	n := b.notes
	n.runs, n.neighbours, n.heeded = slices.Clone(n.runs), maps.Clone(n.neighbours), maps.Clone(n.heeded)
	return n
}
