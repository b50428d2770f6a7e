package scan

import (
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/command"
)

// Span returns the cursors that a SCAN has yet to go through, if it wants the keys of one slot or, with command.NoSlot, of all.
func Span(cursor uint64, wanted, ensembles int) (from, end uint64) {
	if wanted == command.NoSlot || ensembles == 0 {
		return cursor, uint64(ensembles) * mux.ScanPlaces
	}
	first := uint64(slot.Ensemble(wanted, ensembles)) * mux.ScanPlaces
	return max(cursor, first), first + mux.ScanPlaces
}

// Advance moves a cursor to the next place in its ensemble or, if that is zero, to the next ensemble.
func Advance(cursor uint64, next int) uint64 {
	start := cursor - cursor%mux.ScanPlaces
	if next == 0 {
		return start + mux.ScanPlaces
	}
	return start + uint64(next)
}
