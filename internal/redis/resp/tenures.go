package resp

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// tenures knows for how long each ensemble's route has been as it is.
type tenures struct{ byEnsemble atomic.Pointer[[]tenure] }

type tenure struct {
	route meta.Route
	since time.Time
	// onceOwn is set if the route has ever named this node.
	onceOwn bool
}

// follow looks at a node's routes until ctx ends.
func (all *tenures) follow(ctx context.Context, node Backend) {
	var seen *meta.Routes
	var last []tenure
	for wait.For(ctx, settledAfter/4) {
		routes := node.Routes()
		if routes == seen {
			continue
		}
		next, now := make([]tenure, len(routes.Leaders)), time.Now()
		copy(next, last)
		for i, route := range routes.Leaders {
			if next[i].route != route {
				next[i] = tenure{route, now, next[i].onceOwn || route.Node == node.Self()}
			}
		}
		seen, last = routes, next
		all.byEnsemble.Store(&next)
	}
}

// of returns zero for a route that is new.
func (all *tenures) of(routes *meta.Routes, at int, now time.Time) (lasted time.Duration, onceOwn bool) {
	if known := all.byEnsemble.Load(); known != nil && len(*known) > 0 {
		if t := (*known)[slot.Ensemble(at, len(*known))]; t.route == routeOf(routes, at) {
			return now.Sub(t.since), t.onceOwn
		}
	}
	return 0, false
}
