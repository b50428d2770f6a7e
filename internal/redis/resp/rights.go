package resp

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file holds a connection to its user's prefixes, and ends it when its password is revoked.

const revokedText = "this connection's user or password has been revoked, so nothing more will be run from it"

var (
	errRevoked        = wire.Errorf(wire.NoAuth, revokedText)
	errRevokedGoodbye = wire.Errorf(wire.Goodbye, revokedText)
	// errOutside begins with Redis's words.
	errOutside = wire.Errorf(wire.NoPerm, "No permissions to access a key: it starts with none of this user's prefixes")
)

// identity is who has logged in on a connection. It is zero for a stranger, and where there are no passwords.
type identity struct {
	// user is the name that the client gave.
	user  string
	grant *auth.Grant
	// prefixes is the grant's, and is here so that a request follows no pointer to find that there are none.
	prefixes auth.Prefixes
	// ignoreRevoke keeps the end of the grant from ending the connection.
	ignoreRevoke func() bool
}

// assume replaces the identity. If the grant ends before forget, revoked is called on a goroutine of its own.
func (id *identity) assume(user string, grant *auth.Grant, revoked func()) {
	id.forget()
	*id = identity{user: user, grant: grant, prefixes: grant.Prefixes, ignoreRevoke: grant.AfterRevoke(revoked)}
}

func (id *identity) forget() {
	if id.grant != nil {
		id.ignoreRevoke()
	}
	*id = identity{}
}

func (id *identity) revoked() bool { return id.grant != nil && id.grant.Revoked() }

func (id *identity) confined() bool { return len(id.prefixes) > 0 }

// keyless lists the commands that name no key and are open to a user with prefixes, with their open subcommands if not all are.
// Any other is refused, so a new command shows no key to the wrong user because somebody forgot about prefixes.
var keyless = map[string][]string{
	// These tell nothing of any key.
	"hello": nil, "auth": nil, "quit": nil, "reset": nil, "select": nil, "readonly": nil, "readwrite": nil, "asking": nil,
	"ping": nil, "echo": nil, "time": nil, "role": nil, "command": nil, "info": nil,
	"multi": nil, "exec": nil, "discard": nil, "unwatch": nil, "unsubscribe": nil, "punsubscribe": nil, "sunsubscribe": nil,
	"tutti.clock": nil, "tutti.hello": nil, "tutti.crowd": nil, "tutti.frames": nil, "tutti.group": nil, "tutti.map": nil, "tutti.peers": nil, "tutti.role": nil,
	"tutti.stream": nil, "tutti.cancel": nil, "tutti.positions": nil, "tutti.token": nil,
	"acl":     {"whoami"},
	"config":  {"get"},
	"script":  {"load", "exists", "kill"},
	"client":  {"id", "setname", "getname", "info", "setinfo", "no-evict", "no-touch", "capa", "tracking", "caching"},
	"cluster": {"slots", "shards", "nodes", "info", "myid", "myshardid", "keyslot"},
	// The commands inside these are checked in their turn, and the far end of a tunnel has a login of its own.
	"tutti.exec": nil, "tutti.tell": nil, "tutti.tunnel": nil, "tutti.tunnelled": nil,
	// These leave other users' keys out of their replies.
	"scan": nil, "tutti.scan": nil,
	// A node refuses these unless the user's prefixes cover the feed's.
	"xgroup": nil, "xreadgroup": nil, "xack": nil, "xpending": nil, "xautoclaim": nil, "xclaim": nil, "tutti.entries": nil, "tutti.consume": nil,
}

// permit returns why a user with prefixes may not make a call. The stream is the connection's, if it has one.
func (id *identity) permit(call *command.Call, s *stream) *wire.Error {
	name := call.Spec.Name
	switch {
	case call.Spec.Keys.First > 0:
		return id.permitKeys(call)
	case name == "tutti.watch":
		return id.permitKey([]byte(s.prefix))
	case name == "subscribe":
		for _, channel := range call.Args[1:] {
			if err := id.permitKey(channel[min(len(channelPrefix), len(channel)):]); err != nil {
				return err
			}
		}
		return nil
	}
	subcommands, open := keyless[name]
	if open && (subcommands == nil || slices.ContainsFunc(subcommands, func(sub string) bool { return wire.Is(call.Args[1], sub) })) {
		return nil
	}
	return wire.Errorf(wire.NoPerm, "User %s has no permissions to run the '%s' command in this form, because it is confined to prefixes", id.user, name)
}

// permitKeys checks the keys that a call names, whether a client makes it or a script.
func (id *identity) permitKeys(call *command.Call) *wire.Error {
	for key := range call.Keys() {
		if err := id.permitKey(key); err != nil {
			return err
		}
	}
	return nil
}

func (id *identity) permitKey(key []byte) *wire.Error {
	if !id.prefixes.Cover(key) {
		return errOutside
	}
	return nil
}

// forScripts returns script.Session.Permit.
func (id *identity) forScripts() func(*command.Call) *wire.Error {
	if !id.confined() {
		return nil
	}
	return id.permitKeys
}

// serveACL serves ACL WHOAMI.
func serveACL(c *conn, args command.Args) *wire.Error {
	if len(args) != 2 || !wire.Is(args[1], "whoami") {
		return wire.Errorf(wire.Err, "Tutti supports only ACL WHOAMI: manage users with `tutti user`")
	}
	c.out.Text(cmp.Or(c.identity.user, auth.DefaultUser))
	return nil
}

// tellRole serves TUTTI.ROLE, by which a gateway learns its callers' rights. The reply is the role or, for a
// named user, an array of the role, the revision of the users, and the prefixes.
func tellRole(c *conn, _ command.Args) *wire.Error {
	if auth.IsBuiltIn(c.identity.user) {
		c.out.Text(c.role.String())
		return nil
	}
	c.out.Array(2 + len(c.identity.prefixes))
	c.out.Text(c.role.String())
	c.out.Int(int64(root.UsersRevision(c.server.Backend.Meta())))
	for _, prefix := range c.identity.prefixes {
		c.out.Text(prefix)
	}
	return nil
}
