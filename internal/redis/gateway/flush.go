package gateway

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const flushesAtOnce = 512

// flush empties every ensemble.
func (g *Gateway) flush(cluster surveyed) *wire.Error {
	// The second pass is for the pools that the first has met before their claims.
	for range 2 {
		for first := 0; first < cluster.ensembles; first += flushesAtOnce {
			if err := g.flushSome(cluster, first, min(first+flushesAtOnce, cluster.ensembles)); err != nil && err.Code != wire.Err {
				// The other codes would say that nothing has changed, or that nothing more will.
				return wire.Errorf(wire.Err, "only some keys may have been deleted, so send it again: %s", err.Text)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// flushSome makes one pass over the ensembles from first up to end, side by side. Each step has the time of a command.
func (g *Gateway) flushSome(cluster surveyed, first, end int) *wire.Error {
	var cursors []uint64
	for ensemble := first; ensemble < end; ensemble++ {
		cursors = append(cursors, uint64(ensemble)*mux.ScanPlaces)
	}
	for len(cursors) > 0 {
		var steps []question
		for _, cursor := range cursors {
			steps = append(steps, atCursor("TUTTI.FLUSH", cursor))
		}
		cluster.deadline = g.answerBy(time.Now())
		places, err := cluster.askNumbers(1, steps)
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
