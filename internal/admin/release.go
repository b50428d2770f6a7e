package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
)

var errUnversioned = errors.New("runs release 0.2 or earlier, which this command does not understand: upgrade the nodes, or use their own release's command")

// checkRelease returns errUnversioned for a node from before there were cluster versions. Such a node ignores the fields that it does not know,
// so it would seem to obey a command and do something else. Later ones check for themselves what a request needs.
//
// No node of that time names its release until it is in a cluster. But the path of cuts is as old as cluster versions,
// and asking for it by the wrong method does nothing, and needs no password.
func checkRelease(ctx context.Context, caller rpc.Caller, at address.Address) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	caller.Cluster = 0
	err := caller.Call(ctx, at.HTTP(), cutPath, nil, nil)
	switch answer, answered := errors.AsType[*rpc.Error](err); {
	case answered && answer.Code == http.StatusMethodNotAllowed:
		return nil
	case isUnknownPath(err):
		return fmt.Errorf("node %s %w", at, errUnversioned)
	}
	return fmt.Errorf("cannot tell which release node %s runs: %v", at, err)
}

func refuseOldRelease(node string) error {
	return rpc.Refuse("nothing has changed, because node %s runs a release before 0.4, which cannot safely recover from a loss of data: "+
		"restart every node that is left on this release first", node)
}

// isUnknownPath reports whether a node has answered that its release has no such call.
func isUnknownPath(err error) bool {
	answer, answered := errors.AsType[*rpc.Error](err)
	return answered && answer.Code == http.StatusNotFound
}
