package resp

import (
	"slices"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Here one command of a pipeline can be refused while the others apply. But some stock clients take
// TRYAGAIN or CLUSTERDOWN to mean that the server ran nothing, and send the whole pipeline again:
// go-redis if its first command gets either, and redis-py's cluster client if any gets CLUSTERDOWN.
// A gateway cannot see where a pipeline begins or ends, so its callers never get those words.

// audience is who reads a connection's errors.
type audience uint8

const (
	// stockClient is a caller of a gateway.
	stockClient audience = iota
	// silentClient is a stock client that has not said what it is. It may be phpredis, which gives the same false for an error
	// that begins with ERR as for an absent key, and throws nothing. silentScript runs a script, and silentExec ends a transaction.
	silentClient
	silentScript
	silentExec
	// loggedOut is one that can have had nothing run that would matter.
	loggedOut
	// ownClient is a caller of a node. If it is served any key it is the Go client, which knows that a refusal is of one command.
	ownClient
)

// audienceFor returns who reads the error of a call.
func (c *conn) audienceFor(call *command.Call) audience {
	switch {
	case c.local != nil:
		return ownClient
	case c.role == auth.None:
		return loggedOut
	case !c.signs.silent() || call.Spec == nil:
	case call.Spec.Name == "exec":
		return silentExec
	case call.HasScript():
		return silentScript
	case call.Spec.Keys.First > 0 && !slices.Contains([]string{"cas.do", "cas.set", "cas.del"}, call.Spec.Name):
		return silentClient // For those three, false means what it says: nothing has applied.
	}
	return stockClient
}

// longestExecError is what phpredis reads of one in a pipeline. It would take the rest for the next reply.
const longestExecError = 230

// word returns what is sent for an error.
func (a audience) word(err *wire.Error) *wire.Error {
	if a == silentExec && len(err.Text) > longestExecError {
		err = &wire.Error{Code: err.Code, Text: err.Text[:longestExecError]}
	}
	misleads := err.Code == wire.ClusterDown || err.Code == wire.TryAgain && a != loggedOut
	switch {
	case misleads && a != ownClient:
		return &wire.Error{Code: wire.Custom, Text: wire.NotApplied + " " + err.Text}
	case err.Code != wire.Err:
	case a == silentClient && !command.IsRedisError(err), a == silentScript && (script.IsFailure(err) || err.Text == errLongReply.Text || err.Text == failures[kv.TooLarge].Text):
		return &wire.Error{Code: wire.Custom, Text: wire.Refused + " " + err.Text}
	}
	return err
}
