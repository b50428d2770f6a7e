package resp

import (
	"bytes"
	"fmt"
	"net"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// redisVersion is the version that clients are told.
const redisVersion = "7.2.0"

const maxClientName = 256

// ErrWrongPass has Redis's words.
var ErrWrongPass = wire.Errorf(wire.WrongPass, "invalid username-password pair or user is disabled.")

// errNoPasswords begins with Redis's words, which libraries look for.
var errNoPasswords = wire.Errorf(wire.Err, "AUTH <password> called without any password configured for the default user. This cluster checks no passwords, so give it none")

func (c *conn) hello(args command.Args) *wire.Error {
	resp3 := c.resp3
	if len(args) > 1 {
		switch version, ok := wire.ParseInt(args[1]); {
		case !ok:
			return wire.Errorf(wire.Err, "Protocol version is not an integer or out of range")
		case version != 2 && version != 3:
			return wire.Errorf(wire.NoProto, "unsupported protocol version")
		default:
			resp3 = version == 3
		}
		if err := c.helloOptions(args[2:]); err != nil {
			return err
		}
	}
	if c.role == auth.None {
		return wire.Errorf(wire.NoAuth, "Authentication required: send AUTH first, or HELLO <version> AUTH <user> <password>.")
	}
	c.signs.introduced = true
	c.resp3, c.out.RESP3 = resp3, resp3
	proto := 2
	if resp3 {
		proto = 3
	}
	wire.WriteMap(c.out, "server", "tutti", "version", redisVersion, "proto", proto, "id", int(c.id),
		"mode", "standalone", "role", "master", "modules", []string{})
	return nil
}

func (c *conn) helloOptions(options command.Args) (err *wire.Error) {
	for err == nil && len(options) > 0 {
		switch {
		case wire.Is(options[0], "auth") && len(options) >= 3:
			err, options = c.login(string(options[1]), string(options[2])), options[3:]
		case wire.Is(options[0], "setname") && len(options) >= 2:
			err, options = c.setName(options[1]), options[2:]
		default:
			// The option is not quoted, since it may be a misplaced password.
			err = wire.Errorf(wire.Err, "Syntax error in HELLO option")
		}
	}
	return err
}

func (c *conn) auth(args command.Args) *wire.Error {
	var err *wire.Error
	switch {
	case len(args) == 2 && !c.server.checksPasswords():
		err = errNoPasswords
	case len(args) == 2:
		err = c.login(auth.DefaultUser, string(args[1]))
	case len(args) == 3:
		err = c.login(string(args[1]), string(args[2]))
	default:
		err = command.ErrSyntax
	}
	return wire.Confirm(c.out, err) // The login may have started a new output.
}

func (s *session) setName(name []byte) *wire.Error {
	if len(name) > maxClientName || bytes.ContainsFunc(name, func(r rune) bool { return r < '!' || r > '~' }) {
		return wire.Errorf(wire.Err, "Client names cannot contain spaces, newlines or special characters.")
	}
	s.name = string(name)
	return nil
}

// client serves CLIENT.
func (s *session) client(out *wire.Output, id uint64, socket net.Conn, args command.Args) *wire.Error {
	var word wire.Word
	switch sub, n := string(word.Lower(args[1])), len(args)-2; {
	case sub == "id" && n == 0:
		out.Int(int64(id))
	case sub == "setname" && n == 1:
		return wire.Confirm(out, s.setName(args[2]))
	case sub == "getname" && n == 0 && s.name == "":
		out.Null()
	case sub == "getname" && n == 0:
		out.Text(s.name)
	case sub == "info" && n == 0:
		out.Verbatim(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0\n", id, socket.RemoteAddr(), socket.LocalAddr(), s.name))
	case sub == "setinfo" && n == 2:
		s.signs.noteInfo(args[2], args[3])
		out.OK()
	case sub == "no-evict" && n == 1, sub == "no-touch" && n == 1, sub == "capa" && n > 0:
		out.OK()
	case sub == "tracking" && n > 0:
		// rueidis will not connect without OPTIN. It promises nothing until the client opts
		// in with CLIENT CACHING.
		optIn := n == 2 && wire.Is(args[2], "on") && wire.Is(args[3], "optin")
		if !optIn && !wire.Is(args[2], "off") {
			return errCaching
		}
		out.OK()
	case sub == "caching" && n == 1:
		// rueidis ignores this error and would cache the read behind it, so that fails too.
		s.caching = true
		return errCaching
	default:
		return command.ErrSubcommand(args)
	}
	return nil
}

func selectDatabase(out *wire.Output, args command.Args) *wire.Error {
	if string(args[1]) != "0" {
		return wire.Errorf(wire.Err, "DB index is out of range")
	}
	return wire.Confirm(out, nil)
}

// agree answers the commands that change nothing here, where only leaders serve.
func agree(out *wire.Output, _ command.Args) *wire.Error { return wire.Confirm(out, nil) }

func (c *conn) quit(command.Args) *wire.Error {
	c.quitting = true
	return wire.Confirm(c.out, nil)
}

func (c *conn) reset(command.Args) *wire.Error {
	c.subscriptions.endAll(c.executor)
	c.endTransaction()
	c.executor.logout()
	c.identity.forget()
	c.session = session{lasting: c.lasting}
	c.setRole(c.server.firstRole())
	c.out.RESP3 = false
	c.out.Status("RESET")
	return nil
}
