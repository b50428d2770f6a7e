package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// TimeOfDay implements resp.Upstream. It asks a node.
func (c *caller) TimeOfDay(arrived time.Time) (now table.Wall, failure *wire.Error) {
	failure = c.survey(arrived, readsNothing, func(cluster surveyed) *wire.Error {
		ctx, cancel := context.WithDeadline(context.Background(), cluster.deadline)
		defer cancel()
		reply, err := cluster.Do(ctx, "TIME")
		if err != nil {
			return cmp.Or(lastingError(err), notApplied(err))
		}
		var seconds, microseconds table.Wall
		if _, err := fmt.Sscanf(fmt.Sprintf("%s", reply), "[%d %d]", &seconds, &microseconds); err != nil {
			return errMalformed
		}
		now = seconds*1e6 + microseconds
		return nil
	})
	return now, failure
}
