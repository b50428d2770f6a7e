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
	case answered && answer.Code == http.StatusNotFound:
		return fmt.Errorf("node %s %w", at, errUnversioned)
	}
	return fmt.Errorf("cannot tell which release node %s runs: %v", at, err)
}
