package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	initClockPath = "/v1/init/clock"
	// InitTimeout is how long a node tries to find and claim the founders.
	InitTimeout = time.Minute
	// initLapsesAfter leaves the node all of that, although a deadline is set a tenth early.
	initLapsesAfter = InitTimeout * 7 / 6
)

// newInitClock returns the clock by which a founding lapses. A node has no other until it is in a cluster.
func newInitClock() func(*http.Request) (clockReading, error) {
	now, run := node.NewClock(), quorum.Boot(rand.Uint64())
	return func(*http.Request) (clockReading, error) { return clockReading{now(), run}, nil }
}

// MayFound is the last check before a node commits a founding. It fails if the operator may have given up.
func MayFound(ctx context.Context) error {
	if err := checkDeadline(ctx); err != nil {
		return fmt.Errorf("no cluster was created, so run this again: %w", err)
	}
	return nil
}

// Init creates a cluster from the client's nodes, waiting a while for the first to start.
func (c *Client) Init(ctx context.Context, req InitRequest) (result InitResult, err error) {
	if c.given.Named() {
		return result, rpc.Refuse("--addr names cluster %s, but a new cluster gets a new name. If a new one is what you want, on these nodes, give only their hosts", c.given.Name)
	}
	req.Addrs = slices.Clone(c.addrs)
	starting, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := retry(starting, func() error { return c.choose(starting, false) }); err != nil {
		return result, err
	}
	at := c.addrs[0].HTTP()
	valid, cancel := context.WithTimeout(ctx, initLapsesAfter)
	defer cancel()
	query, err := deadlineAt(valid, c.caller, at, initClockPath)
	if err != nil {
		return result, err
	}
	// The call may outlast the deadline, since a node that has founded the cluster tells the other founders before it answers.
	err = c.caller.Call(ctx, at, initPath+query, req, &result)
	if _, answered := errors.AsType[*rpc.Error](err); err != nil && !answered {
		// The request lives until it lapses, or the node's process ends.
		for !errors.Is(c.caller.Call(valid, at, healthPath, nil, nil), syscall.ECONNREFUSED) && wait.For(valid, retryEvery) {
		}
		return result, fmt.Errorf("%w; that node may have created the cluster first, so once it is back, run this again on the same nodes", err)
	}
	c.keepTo(result.Cluster)
	return result, err
}
