package gateway

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const flushesAtOnce = 512

// flushStep deletes some keys from each cursor on, and returns the places at which to go on, as TUTTI.FLUSH does.
type flushStep func(cursors []uint64) ([]int, *wire.Error)

// flushCluster empties all of so many ensembles.
func flushCluster(ensembles int, step flushStep) *wire.Error {
	all := make([]int, ensembles)
	for ensemble := range all {
		all[ensemble] = ensemble
	}
	// The second pass is for the pools that the first has met before their claims.
	for range 2 {
		for some := range slices.Chunk(all, flushesAtOnce) {
			if err := step.pass(some); err != nil && err.Code != wire.Err {
				// The other codes would say that nothing has changed, or that nothing more will.
				return wire.Errorf(wire.Err, "only some keys may have been deleted, so send it again: %s", err.Text)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (step flushStep) pass(ensembles []int) *wire.Error {
	var cursors []uint64
	for _, ensemble := range ensembles {
		cursors = append(cursors, uint64(ensemble)*mux.ScanPlaces)
	}
	for len(cursors) > 0 {
		places, err := step(cursors)
		if err != nil {
			return err
		}
		unfinished := cursors[:0]
		for i, place := range places {
			if place != 0 {
				unfinished = append(unfinished, scan.Advance(cursors[i], place))
			}
		}
		cursors = unfinished
	}
	return nil
}
