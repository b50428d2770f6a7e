package resp

import (
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A watch belongs to its connection. But libraries change connections unseen, and a transaction that has lost its watch
// looks just like one that never had any. So a client may watch only if each of its connections declares, as it opens,
// that it writes nothing but what it watches. A transaction that comes on the wrong one is then refused.

const (
	// keepsWatch declares it as a connection's name, within a library's handshake.
	keepsWatch = "keeps-watch"
	// watcherSuffix declares it at the end of a user's name. Where there are passwords that needs no handshake,
	// since a connection on which the login is not repeated can write nothing.
	watcherSuffix = "~" + keepsWatch
)

// watchGrace is how long a shutdown waits for the transactions that have begun with WATCH.
const watchGrace = time.Second

var (
	errWatchRefused = wire.Errorf(wire.NoWatch, "WATCH is refused, because this client could lose the watch unseen, and then write unguarded. "+
		"Use CAS.SET or a script. Or make a separate client for watched transactions, and set its library's option for the connection's name to "+
		keepsWatch+". Never send that by hand, since the library would not repeat it. Older libraries must instead use a gateway that runs with --"+keepsWatch+
		" or, where there are passwords, log in as default"+watcherSuffix)
	errSecondWatch = wire.Errorf(wire.NoWatch, "a "+keepsWatch+" connection takes one WATCH for each transaction, because a second would hide "+
		"the loss of the first; start again, with all the keys in one WATCH")
	errUnwatchedKey = wire.Errorf(wire.NoWatch, "a "+keepsWatch+" connection writes only keys that it watches, because its client may have lost "+
		"an earlier WATCH; name every key that the transaction writes in its WATCH")
	errBareWrite = wire.Errorf(wire.NoWatch, "a "+keepsWatch+" connection writes only between MULTI and EXEC. "+
		"If this was part of a transaction, start again from WATCH; send other writes through another client")

	errAfterRefusal = wire.Errorf(wire.ExecAbort, "Transaction discarded, as is every one on a connection that has been refused a WATCH: %s", errWatchRefused.Text)
	errOverlapped   = wire.Errorf(wire.ExecAbort, "Transaction discarded because two WATCH commands on this connection have overlapped. Start again from WATCH.")
	errUnwatched    = wire.Errorf(wire.ExecAbort, "Transaction discarded because this connection has no watch, and its client may have lost one. "+
		"Start again from WATCH, which every transaction of this client needs.")
)

// guard decides whether a connection may watch. RESET does not clear it, since other callers may be relying on it.
type guard struct {
	// declared is set for good once the connection's opening, or its address, has made the declaration.
	declared bool
	// suffixed is set if its first command was a login with watcherSuffix.
	suffixed bool
	// refused is set for good by a WATCH without the declaration. Any later transaction may be that of a caller who has overlooked the error.
	refused bool
	// overlapped counts the two WATCH commands that last overlapped, less the MULTI and UNWATCH commands since. Each may be
	// that of another caller, whose transaction would pass under the next watch.
	overlapped int
	// hasWatched is set from WATCH to UNWATCH.
	hasWatched bool
}

// noteHandshake is told whether all that the connection has sent is its library's handshake.
func (s *session) noteHandshake(inHandshake bool) {
	s.guard.declared = s.guard.declared || inHandshake && (s.name == keepsWatch || s.guard.suffixed)
}

// heldToWatch reports whether the connection may write only what it watches. A name that was sent by hand
// gives no right to watch, but it shows that no other write is meant.
func (s *session) heldToWatch() bool { return s.guard.declared || s.name == keepsWatch }

// admitWatch returns the refusal of a WATCH, or nil.
func (s *session) admitWatch() *wire.Error {
	switch {
	case !s.guard.declared:
		return errWatchRefused
	case s.multi.guarded:
		// The first may be a leftover, so it goes too.
		s.endTransaction()
		s.guard.overlapped = 2 // Nobody ends a leftover, so earlier overlaps must not add up.
		return errSecondWatch
	}
	return nil
}

// admitTransaction comes at MULTI, and returns the error with which its EXEC must abort, or nil.
func (s *session) admitTransaction() *wire.Error {
	switch {
	case s.guard.refused:
		return errAfterRefusal
	case s.guard.overlapped > 0:
		s.guard.overlapped--
		return errOverlapped
	case s.heldToWatch() && !s.watching():
		return errUnwatched
	}
	return nil
}

func (g *guard) noteWatch()   { g.refused, g.hasWatched = !g.declared, true }
func (g *guard) noteUnwatch() { g.overlapped, g.hasWatched = max(g.overlapped-1, 0), false }

// admitWrite returns the refusal of a call that is to be queued, or that a queued script makes, or nil.
func (t *transaction) admitWrite(call *command.Call) *wire.Error {
	if !t.confined || !call.Spec.Writes || t.failed {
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

// confine adds admitWrite to the check of a script's calls. The transaction, the check and the result may each be nil.
func (t *transaction) confine(permit func(*command.Call) *wire.Error) func(*command.Call) *wire.Error {
	if t == nil || !t.confined {
		return permit
	}
	return func(call *command.Call) *wire.Error {
		if err := t.admitWrite(call); err != nil || permit == nil {
			return err
		}
		return permit(call)
	}
}

func (s *session) watching() bool { return s.multi != nil && s.multi.followsWatch() }

// mayBeRedirected reports false if a redirect of the call in hand could part a client from its watch. And go-redis reports success if
// its last attempt at a watched transaction ends in one, even after EXEC has replied null. So unless the library is known to
// be another, all up to UNWATCH counts as part of that.
func mayBeRedirected(c *conn) bool {
	mayBeGoRedis := c.card.library == "" || strings.HasPrefix(c.card.library, "go-redis")
	return !c.watching() && !(c.guard.declared && c.guard.hasWatched && mayBeGoRedis)
}

// graceEnd returns until when a server that is shutting down goes on serving the connection.
func (s *session) graceEnd(server *Server) time.Time {
	if !s.watching() {
		return time.Time{}
	}
	return server.closedAt.Load().Add(watchGrace)
}
