package resp

import (
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// executor is where one connection's commands run: local on a node, and forwarder in a gateway. The
// connection keeps what is the same in both, which is the input, the session and the order of replies.
// Only the connection's goroutine calls it.
type executor interface {
	// noteInput is called when input has been read, before any of it runs.
	noteInput()
	// prepare is told of the next few requests.
	prepare(a *lookahead)
	// slim is called when that input has been run. It lets go of what an unusually large request left behind.
	slim()

	// try answers the request in hand on the spot, if it can. If not, the request must be submitted.
	try(slot int, body command.Body, writes bool) (done bool, err *wire.Error)
	// tryScripts answers or submits a transaction with scripts or, if t is nil, the script in hand. If the
	// scripts do not run here, it does nothing, and the request must be submitted.
	tryScripts(slot int, writes bool, t *transaction) (done bool, err *wire.Error)
	// submit keeps a place among the replies for the request in hand. The request may not start until submitUnsent.
	submit(j job)
	// submitUnsent starts all that has been submitted. It must come before any wait for their replies.
	submitUnsent()
	// releaseHeldBack keeps earlier scripts from waiting for one that is slow to join them.
	releaseHeldBack()

	// spellOut makes the call in hand carry the text of its script, if that is to run elsewhere.
	spellOut() *wire.Error

	// timeOfDay returns the fleet's.
	timeOfDay() (table.Wall, *wire.Error)

	// prepareLogin returns the check of a password, to be made when it is the client's turn. The check's
	// error is the reply if it gives no grant.
	prepareLogin(user, password string) func() (*auth.Grant, *wire.Error)
	// logout is for RESET, and close for the end of the connection, after its last reply.
	logout()
	close()
	// cutOff comes before the socket is closed early. It alone may be called on any goroutine.
	cutOff()
}

// executors are those of one connection.
type executors struct {
	// executor is local on a node, and forwarder in a gateway. The other of those two is nil.
	executor  executor
	local     *local
	forwarder *forwarder
}

// job is a request that could not be answered on the spot.
type job struct {
	slot   int
	body   command.Body
	writes bool
	// cost is the memory that its arguments hold.
	cost int
}
