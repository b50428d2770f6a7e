package resp

import "github.com/brightgate/tutti/internal/redis/command"

// opening follows the commands with which a connection begins. A library sends its handshake on every connection, before
// any caller's command. So only what is said there holds for all of a client's connections, and for all their callers.
type opening struct {
	// over is set by the first command that belongs to no handshake. Until then nothing has run.
	over bool
	// stock is set by a command that Redis libraries open with, and Tutti's own client does not.
	stock      bool
	loggedIn   bool
	greeted    bool // HELLO has succeeded
	introduced bool // it has sent CLIENT SETINFO
	bound      bool // it has sent TUTTI.CLUSTER
}

// note is shown each request until the opening is over. It reports whether the request completes the handshake of a
// smart client, which is TUTTI.CLUSTER and then TUTTI.CLOCK, with nothing of a Redis library's before them.
func (o *opening) note(args command.Args) (smart bool) {
	var name string
	if h := lookup(args[0]); h != nil {
		name = h.Name
	}
	switch name {
	case "auth", "hello", "tutti.tunnelled", "tutti.replay":
	case "client", "ping", "select", "readonly":
		o.stock = true
	case "tutti.cluster":
		o.bound = true
	default:
		o.over = true
	}
	return name == "tutti.clock" && o.bound && !o.stock
}

// noteLogin reports whether the login is the first thing that the connection has done.
func (o *opening) noteLogin() (first bool) {
	first, o.loggedIn = *o == opening{}, true
	return first
}

// noteHello reports whether the HELLO is a library's own, so that all up to its end is the library's too.
func (o *opening) noteHello() (inHandshake bool) {
	inHandshake = !o.over && o.silent()
	o.greeted, o.stock = true, true
	return inHandshake
}

// noteIntroduction is noteHello for CLIENT SETINFO.
func (o *opening) noteIntroduction() (inHandshake bool) {
	inHandshake, o.introduced = !o.over && !o.introduced, true
	return inHandshake
}

// silent reports whether the client has said nothing of what it is.
func (o *opening) silent() bool { return !o.greeted && !o.introduced }
