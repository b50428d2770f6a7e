package resp

import (
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Here one command of a pipeline can be refused while the others apply. But some stock clients take
// TRYAGAIN or CLUSTERDOWN to mean that the server ran nothing, and send the whole pipeline again:
// go-redis if its first command gets either, and redis-py's cluster client if any gets CLUSTERDOWN.
// A server cannot see where a pipeline begins or ends, so stock clients never get those words.

// audience is who reads a connection's errors.
type audience uint8

const (
	// stockClient is any client that has not shown itself to be something else.
	stockClient audience = iota
	// silentReader is a stock client that has not said what it is, and reads or watches. It may be phpredis's
	// cluster client, to which an ordinary error is an absent key, or a watch that holds.
	silentReader
	// smartClient has opened as the Go client does, and so knows that a refusal is of one command.
	smartClient
	// bareCaller has sent a TUTTI command with no sign of a library around it. It gets TRYAGAIN, which those commands
	// promise, and on which no library that opens silently sends other commands again.
	bareCaller
	// loggedOut can have had nothing run that would matter.
	loggedOut
)

func (s *session) audience() audience {
	switch {
	case s.smart, s.opening.bound && !s.opening.over:
		return smartClient
	case s.addition && s.opening.silent():
		return bareCaller
	case s.role == auth.None:
		return loggedOut
	}
	return stockClient
}

// audienceFor returns who reads the error of a call.
func (s *session) audienceFor(call *command.Call) audience {
	a := s.audience()
	if a == stockClient && s.opening.silent() && call.Spec != nil && call.Reveals() {
		return silentReader
	}
	return a
}

func (a audience) isStock() bool { return a == stockClient || a == silentReader }

// word returns what is sent for an error.
func (a audience) word(err *wire.Error) *wire.Error {
	misleads := err.Code == wire.ClusterDown && a != smartClient || err.Code == wire.TryAgain && a.isStock()
	refuses := misleads || err.Code == wire.NoWatch
	if misleads {
		err = &wire.Error{Code: wire.Custom, Text: wire.NotApplied + " " + err.Text}
	}
	if refuses && a == silentReader {
		err = &wire.Error{Code: wire.Custom, Text: wire.Loud + err.String()}
	}
	return err
}
