package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A request can wait in a paused node, or in the network, until long after its sender has given up, and the hang-up may
// never arrive. So the sender of a change first reads the node's own clock, and says when by that clock the request lapses.
// A node that passes it on does the same, and the one that acts on it checks at the last moment.

const (
	clockPath         = "/v1/clock"
	deadlineParameter = "until"
	deadlineFormat    = "%d-%d" // the node's boot, and a time on its clock
)

// errLapsed is no refusal, since a sender that is still waiting may send another copy.
var errLapsed = errors.New("the request was not carried out, because its time had run out")

// deadlineKey has a function that returns how long a request has left. A context's own deadline would miss a suspend.
type deadlineKey struct{}

// deadlineAt returns the query that makes a request to a node lapse before ctx's deadline, which it must have.
func deadlineAt(ctx context.Context, caller rpc.Caller, node, clock string) (query string, _ error) {
	var reading clockReading
	if err := caller.Call(ctx, node, clock, nil, &reading); err != nil {
		return "", err
	}
	// The reading is from before this instant, so any delay makes the deadline earlier. A tenth is left for drift, and for the commit.
	until := reading.Now.Add(timeLeft(ctx) / 10 * 9)
	return fmt.Sprintf("?%s="+deadlineFormat, deadlineParameter, reading.Boot, until), checkDeadline(ctx)
}

// unsent is a failure from before the change itself was sent.
type unsent struct{ error }

func (u unsent) Unwrap() error { return u.error }

// passOn sends a change to another node, where it lapses before ctx's deadline.
func passOn(ctx context.Context, caller rpc.Caller, node, path string, in, out any) error {
	query, err := deadlineAt(ctx, caller, node, peerClockPath)
	if err != nil {
		return unsent{err}
	}
	return caller.Call(ctx, node, path+query, in, out)
}

// withDeadline puts a request's deadline, if it has one, in its context.
func withDeadline(clock func(*http.Request) (clockReading, error), next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text := r.URL.Query().Get(deadlineParameter)
		if text == "" {
			next.ServeHTTP(w, r)
			return
		}
		var boot quorum.Boot
		var until mono.Time
		if _, err := fmt.Sscanf(text, deadlineFormat, &boot, &until); err != nil {
			rpc.Fail(w, rpc.Refuse("the parameter %s is malformed: %v", deadlineParameter, err))
			return
		}
		left := func() time.Duration {
			if reading, err := clock(r); err == nil && reading.Boot == boot {
				return until.Sub(reading.Now)
			}
			return 0
		}
		if left() <= 0 {
			rpc.Fail(w, errLapsed)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), deadlineKey{}, left)))
	})
}

func timeLeft(ctx context.Context) time.Duration {
	least := time.Duration(math.MaxInt64)
	if own, ok := ctx.Deadline(); ok {
		least = time.Until(own)
	}
	if left, ok := ctx.Value(deadlineKey{}).(func() time.Duration); ok {
		least = min(least, left())
	}
	return least
}

// checkDeadline fails if the sender of a request has hung up, or may have given up.
func checkDeadline(ctx context.Context) error {
	if timeLeft(ctx) <= 0 {
		return errLapsed
	}
	return ctx.Err()
}
