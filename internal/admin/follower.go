package admin

import (
	"context"
	"errors"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
)

// followerPatience is how long a node may be silent before a follower turns to another. It takes the place of
// callTimeout and stallTimeout, either of which would make a cut later than is promised.
const followerPatience = reportTimeout

var errFellSilent = errors.New("the node has stopped answering")

// A Follower has the Client of a backup that follows, which runs for months and cannot wait long for any node.
type Follower struct{ client *Client }

// NewFollower has all the steps of a series share one place on each node, and the client's calls give up on a silent node.
// The series must not be zero.
func NewFollower(c *Client, series uint64) Follower {
	c.series = series
	return Follower{c}
}

// Renew has later calls use credentials that were read again from the same files, and reports whether they differ.
func (f Follower) Renew(fresh auth.Client) (changed bool) {
	c, old := f.client, f.client.caller
	if changed = fresh.TLS != nil && !fresh.TLS.RootCAs.Equal(c.credentials.TLS.RootCAs); changed {
		old.Close()
		c.caller = rpc.NewCaller(fresh.TLS)
		c.caller.Cluster, c.caller.Generation = old.Cluster, old.Generation
	}
	c.credentials, c.caller.User, c.caller.Password = fresh, fresh.User, fresh.Password
	return changed || fresh.Password != old.Password
}

// cancelIfSilent tells a node that has frozen from one that is waiting for others, which may take seconds.
func cancelIfSilent(ctx context.Context, cancel context.CancelCauseFunc, caller rpc.Caller, at address.Address) {
	for wait.For(ctx, retryEvery) {
		asking, stop := context.WithTimeout(ctx, followerPatience)
		if probe(asking, caller, at, false) != nil && asking.Err() != nil {
			cancel(errFellSilent)
		}
		stop()
	}
}
