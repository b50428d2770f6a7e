package gateway

import (
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// TimeOfDay implements resp.Upstream. It asks a node.
func (c *caller) TimeOfDay(arrived time.Time) (now table.Wall, failure *wire.Error) {
	failure = c.survey(arrived, readsNothing, func(cluster surveyed) *wire.Error {
		reply, err := cluster.Do(cluster.ctx, "TIME")
		if err != nil {
			return failureOf(err)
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
