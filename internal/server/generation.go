package server

import (
	"context"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// clockReading is what a founder's system clock said, and when this node heard it.
type clockReading struct{ said, heard time.Time }

// medianTime returns the time of day by the founders' clocks. If most of those are right, so is it.
func medianTime(clocks map[quorum.NodeID]clockReading) time.Time {
	var times []time.Time
	for _, c := range clocks {
		times = append(times, c.said.Add(time.Since(c.heard)))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// beginGeneration returns the generation of a cluster that is being restored, which is not below least.
// It waits for the next second to begin, or the next restore could pick the same one.
func beginGeneration(ctx context.Context, clocks map[quorum.NodeID]clockReading, least uint32) (uint32, error) {
	for {
		now := medianTime(clocks)
		begins := now.Truncate(time.Second).Add(time.Second)
		if !wait.For(ctx, begins.Sub(now)) {
			return 0, ctx.Err()
		}
		if generation, ready := root.GenerationAfter(max(least, 1)-1, uint32(begins.Unix())); ready {
			return generation, nil
		}
	}
}
