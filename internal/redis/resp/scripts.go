package resp

import (
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/describe"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file has the commands for scripts. scripted.go runs them, and package turns keeps them apart.

var errNoScript = wire.Errorf(wire.NoScript, "No matching script. Please use EVAL.")

// scriptSlot is Call.Slot for a script, which may have no keys.
func scriptSlot(call *command.Call) (int, *wire.Error) {
	if err := call.CheckScript(); err != nil {
		return 0, err
	}
	if call.KeyCount() == 0 {
		return command.NoSlot, nil
	}
	return call.Slot()
}

// tryScripts runs only scripts without keys, for which a gateway needs no node.
func (g *forwarder) tryScripts(slot int, writes bool, t *transaction) (done bool, err *wire.Error) {
	if slot != command.NoSlot {
		return false, nil
	}
	return true, newScripted(g.conn, slot, writes, t).serve()
}

// spellOut makes the call in hand carry the text of its script. A gateway forwards every script like
// that, so it does not matter what a node has cached, or which node leads.
func (g *forwarder) spellOut() *wire.Error {
	c := g.conn
	call := c.call.Inner()
	if !call.Spec.BySHA() {
		_, err := c.load(call.Args[1], false)
		return err
	}
	// The leader may have the reply of a request that names itself.
	if !spell(&c.server.scripts, &c.call) && !c.call.Spec.NamesItself() {
		return errNoScript
	}
	return nil
}

// spellOut has nothing to do, since the script runs here.
func (*local) spellOut() *wire.Error { return nil }

// spell replaces the digest in a call with the script's text, and reports whether it did.
func spell(cache *script.Cache, outer *command.Call) bool {
	call := outer.Inner()
	if !call.Spec.BySHA() {
		return false
	}
	known := cache.BySHA(call.Args[1])
	if known == nil {
		return false
	}
	if call.Spec.Writes {
		call.Spec = command.Eval
	} else {
		call.Spec = command.EvalRO
	}
	call.Args[0] = []byte(call.Spec.Name)
	call.Args[1] = known.Source
	if outer.Spec.IsScript() {
		*outer = call
	}
	return true
}

// load makes sure that a script is cached. Loaded says that the client has asked for that.
func (c *conn) load(source []byte, loaded bool) (*script.Script, *wire.Error) {
	compiled := c.server.scripts.BySource(source)
	if compiled != nil && !loaded {
		return compiled, nil
	}
	if compiled == nil {
		s := newScripted(c, command.NoSlot, false, nil)
		defer s.end()
		var err *wire.Error
		compiled, err = s.compile(source)
		if err != nil {
			return nil, err
		}
	}
	c.server.scripts.Add(compiled, loaded)
	return compiled, nil
}

// script serves SCRIPT, which concerns only the node or the gateway that receives it.
func (c *conn) script(args command.Args) *wire.Error {
	var word wire.Word
	switch sub, rest := string(word.Lower(args[1])), args[2:]; {
	case sub == "load" && len(rest) == 1:
		// Read-only credentials must not be able to push out what others have loaded.
		compiled, err := c.load(rest[0], c.role >= auth.Write)
		if err != nil {
			return err
		}
		c.out.Text(compiled.SHA)
	case sub == "exists" && len(rest) > describe.MaxNames:
		return describe.ErrManyNames
	case sub == "exists" && len(rest) > 0:
		c.out.Array(len(rest))
		for _, sha := range rest {
			c.out.Flag(c.server.scripts.BySHA(sha) != nil)
		}
	case sub == "flush" && len(rest) <= 1:
		err := flushScripts(&c.server.scripts, rest, c.role >= auth.Write)
		return wire.Confirm(c.out, err)
	case sub == "kill" && len(rest) == 0:
		return wire.Errorf(wire.Custom, "NOTBUSY No scripts in execution right now.")
	default:
		return command.ErrSubcommand(args)
	}
	return nil
}

func flushScripts(cache *script.Cache, options command.Args, mayWrite bool) *wire.Error {
	if len(options) > 0 && !wire.Is(options[0], "sync") && !wire.Is(options[0], "async") {
		return wire.Errorf(wire.Err, "SCRIPT FLUSH only support SYNC|ASYNC option")
	}
	if !mayWrite {
		return wire.Errorf(wire.NoPerm, "these credentials are read-only, and may not flush scripts")
	}
	cache.Flush()
	return nil
}
