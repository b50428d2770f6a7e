package resp

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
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

// local is the executor of a node. Its methods are beside the commands that they serve.
type local struct {
	// likelyReply is what the reply of a request that is about to be submitted held in its trial run,
	// apart from its own loan.
	likelyReply int
	// arrived is a time by which the input in hand had reached this node.
	arrived mono.Time
	grouped bool // by TUTTI.GROUP
	brevity brevity
	streak  streak
	warming warming
	reader
	submitter
}

func newLocal(c *conn, id uint64) *local {
	l := &local{reader: reader{server: c.server}, submitter: submitter{conn: c}}
	l.tx.Pass = kv.Pass{Connection: uint32(id), Waits: true}
	return l
}

func (l *local) noteInput() { l.arrived = l.conn.server.Backend.Now() }

func (l *local) slim() {
	const usualChanges = 32
	l.warming.release()
	l.tx.Begin(kv.Basis{})
	if cap(l.tx.Changes()) > usualChanges {
		l.tx = kv.Txn{Pass: l.tx.Pass}
	}
}

func (l *local) prepareLogin(user, password string) func() (*auth.Grant, *wire.Error) {
	l.tx.Pass.Early = false
	s := l.conn.server
	return func() (*auth.Grant, *wire.Error) {
		refusal := refusalOf(s.Backend, user) // first, so that it claims no newer list than the one that judges
		return s.Authenticate(user, password), refusal
	}
}

// logout leaves the connection held to its cluster's name.
func (l *local) logout() { l.tx.Pass.Early = false }

// A node keeps nothing else for a connection.
func (*local) cutOff() {}
func (*local) close()  {}
