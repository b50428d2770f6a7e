package resp

import (
	"bytes"
	"fmt"

	"github.com/brightgate/tutti/internal/auth"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// redisVersion is the version that clients are told. From 8 on, rueidis would read the map
// from CLUSTER SHARDS, which is several times larger than CLUSTER SLOTS.
const redisVersion = "7.2.0"

const maxClientName = 256

var errWrongPass = wire.Errorf(wire.WrongPass, "invalid username-password pair or user is disabled.")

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
	c.resp3, c.out.RESP3 = resp3, resp3
	proto := 2
	if resp3 {
		proto = 3
	}
	writeMap(c.out, "server", "tutti", "version", redisVersion, "proto", proto, "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", []string{})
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
	switch len(args) {
	case 2:
		return c.confirm(c.login("default", string(args[1])))
	case 3:
		return c.confirm(c.login(string(args[1]), string(args[2])))
	}
	return command.ErrSyntax
}

func (c *conn) setName(name []byte) *wire.Error {
	if len(name) > maxClientName || bytes.ContainsFunc(name, func(r rune) bool { return r < '!' || r > '~' }) {
		return wire.Errorf(wire.Err, "Client names cannot contain spaces, newlines or special characters.")
	}
	c.name = string(name)
	return nil
}

func (c *conn) client(args command.Args) *wire.Error {
	var word wire.Word
	switch sub, n := string(word.Lower(args[1])), len(args)-2; {
	case sub == "id" && n == 0:
		c.out.Int(int64(c.id))
	case sub == "setname" && n == 1:
		return c.confirm(c.setName(args[2]))
	case sub == "getname" && n == 0 && c.name == "":
		c.out.Null()
	case sub == "getname" && n == 0:
		c.out.Text(c.name)
	case sub == "info" && n == 0:
		c.out.Text(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0\n", c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name))
	case sub == "setinfo" && n == 2, sub == "no-evict" && n == 1, sub == "no-touch" && n == 1, sub == "capa" && n > 0:
		c.out.OK()
	case sub == "tracking" && n > 0:
		// rueidis will not connect without OPTIN. It promises nothing until the client opts
		// in with CLIENT CACHING.
		optIn := n == 2 && wire.Is(args[2], "on") && wire.Is(args[3], "optin")
		if !optIn && !wire.Is(args[2], "off") {
			return errCaching
		}
		c.out.OK()
	case sub == "caching" && n == 1:
		// rueidis ignores this error and would cache the read behind it, so that fails too.
		c.caching = true
		return errCaching
	default:
		return errSubcommand(args)
	}
	return nil
}

func (c *conn) selectDatabase(args command.Args) *wire.Error {
	if string(args[1]) != "0" {
		return wire.Errorf(wire.Err, "SELECT is not allowed in cluster mode")
	}
	return c.confirm(nil)
}

// agree answers the commands that change nothing here, where only leaders serve.
func (c *conn) agree(command.Args) *wire.Error { return c.confirm(nil) }

func (c *conn) quit(command.Args) *wire.Error {
	c.quitting = true
	return c.confirm(nil)
}

func (c *conn) reset(command.Args) *wire.Error {
	c.resetSession()
	c.out.RESP3 = false
	c.out.Status("RESET")
	return nil
}

// confirm replies OK unless there is an error.
func (c *conn) confirm(err *wire.Error) *wire.Error {
	if err == nil {
		c.out.OK()
	}
	return err
}

// writeMap writes alternating names and values.
func writeMap(out *wire.Output, pairs ...any) {
	out.Map(len(pairs) / 2)
	writeEach(out, pairs)
}

// writeArray writes a reply that is not worth encoding by hand.
func writeArray(out *wire.Output, items ...any) {
	out.Array(len(items))
	writeEach(out, items)
}

func writeEach(out *wire.Output, items []any) {
	for _, item := range items {
		switch item := item.(type) {
		case string:
			out.Text(item)
		case int:
			out.Int(int64(item))
		case []string:
			out.Array(len(item))
			for _, s := range item {
				out.Text(s)
			}
		case func():
			item()
		default:
			panic(fmt.Sprintf("resp: cannot encode %T", item))
		}
	}
}
