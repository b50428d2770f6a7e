package server

import (
	"context"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/quorum"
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

// beginGeneration returns the generation of a cluster that is being restored: the next Unix second.
// It waits for that second to begin, or the next restore could pick the same one.
func beginGeneration(ctx context.Context, clocks map[quorum.NodeID]clockReading, least uint32) (uint32, error) {
	now := medianTime(clocks)
	begins := now.Truncate(time.Second).Add(time.Second)
	if begins.Unix() < int64(least) {
		return 0, rpc.Refuse("the nodes' clocks say %s, but the backup was made at about %s, and new versions start from the time of day. "+
			"If these clocks are wrong, correct them. If they are right, leave them: a clock was ahead when the backup was made, and it can be restored from that time on",
			now.UTC().Format(time.RFC3339), time.Unix(int64(least), 0).UTC().Format(time.RFC3339))
	}
	if !wait.For(ctx, begins.Sub(now)) {
		return 0, ctx.Err()
	}
	return uint32(begins.Unix()), nil
}
