package resp

import (
	"bytes"
	"time"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A watch belongs to its connection. But many libraries share a connection among their callers, or change
// it unseen, and a transaction that has lost its watch looks just like one that never had any. So a client
// may watch only if it is known to keep its watch, or if it can be held to having one.

// keepsWatch is the name by which a connection declares that it serves one watched transaction at a time.
const keepsWatch = "keeps-watch"

// watchGrace is how long a shutdown waits for the transactions that have begun with WATCH.
const watchGrace = time.Second

var (
	errWatchRefused = wire.Errorf(wire.NoWatch, "WATCH is refused, because this client could lose the watch unseen, and then write unguarded. "+
		"Use CAS.SET or a script. Or give each transaction a client that nothing else is using, and have that send "+
		"CLIENT SETNAME "+keepsWatch+" whenever it connects, by its library's option for the connection's name")
	errNamedLate = wire.Errorf(wire.NoWatch, "a name that is sent by hand is gone when the library reconnects; "+
		"give "+keepsWatch+" as its option for the connection's name, such as connectionName or clientName")
	errSecondWatch = wire.Errorf(wire.NoWatch, "a connection named "+keepsWatch+" takes one WATCH for each transaction, because a second would hide "+
		"the loss of the first; start again, with all the keys in one WATCH")
	errUnwatchedKey = wire.Errorf(wire.NoWatch, "on a node, a transaction of redis-py writes only keys that it watches, because its client may have lost "+
		"an earlier WATCH; watch every key that it writes, or use a gateway")
	errBareWrite = wire.Errorf(wire.NoWatch, "a connection named "+keepsWatch+" writes only between MULTI and EXEC. "+
		"If this was part of a transaction, start again from WATCH; send other writes through a client without that name")

	errAfterRefusal = wire.Errorf(wire.ExecAbort, "Transaction discarded because a WATCH on this connection was refused: %s", errWatchRefused.Text)
	errUnwatched    = wire.Errorf(wire.ExecAbort, "Transaction discarded because this connection has no watch, and its client may have lost one. "+
		"Start again from WATCH, which every transaction of this client needs.")
	errWatchLost = wire.Errorf(wire.TryAgain, "the watched keys may have a new leader; send UNWATCH, and start again from WATCH")
)

// library is what CLIENT SETINFO has told of a client. lab/clients tests those that are trusted.
type library uint8

const (
	unnamedLibrary library = iota
	otherLibrary
	// goRedis keeps a transaction on one connection, or fails it.
	goRedis
	// redisPy does so too, but its cluster client, which gives the same name, moves on to a new connection.
	redisPy
)

func (g *guard) libraryNamed(name []byte) library {
	// What is built on a library adds its own name in brackets.
	name, _, _ = bytes.Cut(name, []byte("("))
	switch string(name) {
	case "go-redis":
		return goRedis
	case "redis-py":
		if !g.pingedFirst {
			return redisPy
		}
	}
	return otherLibrary
}

// guard decides whether a connection may watch, and whether it may write without doing so.
type guard struct {
	library library
	// introduced is set once input has come after that which named the library, so its handshake is over.
	introduced bool
	// pingedFirst is set if a PING came before the library's name. That is how redis-py begins with health_check_interval,
	// whose checks replace a connection unseen, even one that has a watch.
	pingedFirst bool
	// declared is set while the connection is named keepsWatch.
	declared bool
	// refusals counts the refused WATCH commands that no MULTI or UNWATCH has followed yet. Callers who share
	// the connection may all have overlooked theirs, so each costs one transaction.
	refusals int
}

func (g *guard) noteInput() { g.introduced = g.library != unnamedLibrary }

func (g *guard) trusted() bool { return g.library == goRedis || g.library == redisPy }

// noteName is told of a new name for the connection, and returns an error if it must not take it.
func (g *guard) noteName(name string) *wire.Error {
	declares := name == keepsWatch
	if declares && !g.declared && g.introduced && !g.trusted() {
		return errNamedLate
	}
	g.declared = declares
	return nil
}

// admitWatch returns the refusal of a WATCH, or nil.
func (s *session) admitWatch() *wire.Error {
	if s.guard.declared && s.multi.guarded {
		// The first may be a leftover, so it goes too.
		s.endTransaction()
		s.guard.refusals++
		return errSecondWatch
	}
	if s.guard.declared || s.guard.trusted() || s.smart {
		return nil
	}
	s.guard.refusals++
	return errWatchRefused
}

// admitTransaction comes at MULTI, and returns the error with which its EXEC must abort, or nil. Only
// cluster clients go straight to the nodes, so redis-py is held to a watch there.
func (g *guard) admitTransaction(followsWatch, onNode bool) *wire.Error {
	switch {
	case g.refusals > 0:
		g.refusals--
		return errAfterRefusal
	case !followsWatch && (g.declared || g.library == redisPy && onNode):
		return errUnwatched
	}
	return nil
}

// admitWrite returns the refusal of a call that is to be queued, or nil. redis-py's cluster client takes its next WATCH to
// a new leader without the earlier ones.
func (g *guard) admitWrite(t *transaction, call *command.Call, onNode bool) *wire.Error {
	if g.library != redisPy || g.declared || !onNode || !call.Spec.Writes || t.failed {
		return nil
	}
	if t.watched == nil {
		t.watched = map[string]bool{}
		for _, w := range t.Watches {
			for _, key := range w.Keys() {
				t.watched[string(key)] = true
			}
		}
	}
	for key := range call.Keys() {
		if !t.watched[string(key)] {
			return errUnwatchedKey
		}
	}
	return nil
}

func (g *guard) noteUnwatch() { g.refusals = max(g.refusals-1, 0) }

// screensClusterClients reports whether COMMAND says that only the server can find the keys of a WATCH.
// At a gateway redis-py's two clients look alike, but the cluster client then asks before each WATCH,
// and is refused there.
func (g *guard) screensClusterClients(onNode bool) bool {
	return g.library == redisPy && !onNode && !g.declared
}

func (s *session) watching() bool { return s.multi != nil && s.multi.followsWatch() }

// mayLoseWatch reports whether a redirect for the slot would part the client from its watch.
func (s *session) mayLoseWatch(slot int) bool {
	return s.multi != nil && s.multi.guarded && s.multi.slot == slot
}

// graceEnd returns until when a server that is shutting down goes on serving the connection.
func (s *session) graceEnd(server *Server) time.Time {
	if !s.watching() {
		return time.Time{}
	}
	return server.closedAt.Load().Add(watchGrace)
}
