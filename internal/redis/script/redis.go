package script

import (
	"strconv"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
)

var redisLibrary = library{
	"call":         redisCall,
	"pcall":        redisProtectedCall,
	"error_reply":  makeErrorReply,
	"status_reply": func(c call) int { return c.results(c.newRecord("ok", c.text(1))) },
	"sha1hex":      redisSHA1,
	"setresp":      setProtocol,
	// Only a script's effects are ever replicated, and all of them are.
	"replicate_commands": func(c call) int { return c.results(lua.LTrue) },
	"set_repl":           func(call) int { return 0 },
	// Any client could fill the node's log, or forge lines in it.
	"log": func(call) int { return 0 },
}

var redisConstants = map[string]lua.LValue{
	"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(3),
	"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2),
	"REPL_ALL": lua.LNumber(3), "REDIS_VERSION": lua.LString("7.2.0"), "REDIS_VERSION_NUM": lua.LNumber(0x070200),
}

// timeSpec is TIME, which in a script reads the transaction's clock.
var timeSpec = &command.Spec{Name: "time", Arity: 1}

// callable holds the commands that a script may call.
var callable = func() map[string]*command.Spec {
	specs := map[string]*command.Spec{timeSpec.Name: timeSpec}
	for _, spec := range command.All {
		if spec != command.Unwatch && !isInternal(spec) {
			specs[spec.Name] = spec
		}
	}
	return specs
}()

// isInternal reports whether a command is for gateways. Those may use what a draft cannot do.
func isInternal(spec *command.Spec) bool { return strings.HasPrefix(spec.Name, "tutti.") }

var (
	errNoCommand = wire.Errorf(wire.Err, "Please specify at least one argument for this redis lib call")
	errArgument  = wire.Errorf(wire.Err, "Lua redis lib command arguments must be strings or integers")
	errArity     = wire.Errorf(wire.Err, "Wrong number of args calling Redis command from script")
	errReadOnly  = wire.Errorf(wire.Err, "Write commands are not allowed from read-only scripts.")
	errOtherSlot = wire.Errorf(wire.Err, "Script attempted to access keys that do not hash to the same slot")
	errNoSlot    = wire.Errorf(wire.Err, "Script attempted to access a key, but was given none; pass at least one key of its slot in KEYS")
	errManyKeys  = overLimit("named more than %d keys in its commands", command.MaxKeys)
)

// The price of a command, and of each key that it names.
const commandSteps, keySteps = 10, 10

// A key counts once more for each longKey bytes, since it is looked up again under the node's lock.
const longKey = 256

func redisCall(c call) int {
	reply, err := c.runCommand()
	if err != nil {
		return c.throw(c.newRecord("err", err.String()))
	}
	return c.results(reply)
}

func redisProtectedCall(c call) int {
	reply, err := c.runCommand()
	if err != nil {
		return c.results(c.newRecord("err", err.String()))
	}
	return c.results(reply)
}

func (c call) runCommand() (lua.LValue, *wire.Error) {
	c.spend(commandSteps)
	args, err := c.commandArguments()
	if err != nil {
		return nil, err
	}
	var word wire.Word
	request := command.Call{Spec: callable[string(word.Lower(args[0]))], Args: args}
	if err := c.admit(&request); err != nil {
		return nil, err
	}
	out := &c.commandReply
	out.Rewind(wire.Mark{})
	out.RESP3 = c.resp3
	if request.Spec == timeSpec {
		c.writeTime(out)
	} else if err := c.execute(&request, out); err != nil {
		return nil, err
	}
	// The reply holds long values by reference, so it is paid for before they are copied.
	c.allocate(out.Len())
	var reply strings.Builder
	reply.Grow(out.Len())
	out.Send(&reply) // cannot fail
	value, _ := c.readReply(reply.String())
	return value, nil
}

// execute runs a command. Some make or search a value far longer than their arguments and their
// reply, so it pays for the values that they set, and then looks at the clock.
func (c call) execute(request *command.Call, out *wire.Output) *wire.Error {
	draft := c.session.Draft
	if draft == nil {
		return request.Exec(nil, out)
	}
	before := draft.BytesSet()
	err := request.Exec(&draft.Txn, out)
	c.allocate(draft.BytesSet() - before)
	c.checkLimits()
	return err
}

// commandArguments copies the arguments, since the transaction keeps them.
func (c call) commandArguments() (command.Args, *wire.Error) {
	if c.count() == 0 {
		return nil, errNoCommand
	}
	texts, size := make([]string, 0, 8), 0
	for i := 1; i <= c.count(); i++ {
		var text string
		switch v := c.arg(i).(type) {
		case lua.LString:
			text = string(v)
		case lua.LNumber:
			c.spend(conversionSteps)
			text = formatExactly(float64(v))
		default:
			return nil, errArgument
		}
		texts = append(texts, text)
		size += len(text)
	}
	const headerBytes = 40
	c.allocate(size + headerBytes*len(texts))
	args, buffer := make(command.Args, len(texts)), make([]byte, 0, size)
	for i, text := range texts {
		buffer = append(buffer, text...)
		args[i] = buffer[len(buffer)-len(text) : len(buffer) : len(buffer)]
	}
	return args, nil
}

// admit returns why a script may not make a request, or nil.
func (c call) admit(request *command.Call) *wire.Error {
	spec, session := request.Spec, c.session
	switch {
	case spec == nil:
		if reason, ok := command.WhyUnknown(request.Args[0]); ok {
			return wire.Errorf(wire.Err, "Unknown Redis command called from script: '%s': %s", request.Args[0], reason)
		}
		return wire.Errorf(wire.Err, "Unknown Redis command called from script")
	case !spec.Accepts(len(request.Args)):
		return errArity
	case spec.Writes && !session.MayWrite:
		c.stop(wire.Errorf(wire.NoPerm, "these credentials are read-only, and the script called '%s', which writes", spec.Name))
	case spec.Writes && c.readOnly:
		return errReadOnly
	}
	keys := 0
	for key := range request.Keys() {
		keys += 1 + min(len(key), kv.MaxKeyBytes)/longKey
	}
	session.keys += keys
	if session.keys > command.MaxKeys {
		c.stop(errManyKeys)
	}
	c.spend(keySteps * keys)
	slot, err := request.Slot()
	switch {
	case err == command.ErrCrossSlot:
		return errOtherSlot
	case err != nil:
		return err
	case slot == command.NoSlot || slot == session.Slot:
		return nil
	case session.Slot == command.NoSlot:
		return errNoSlot
	}
	return errOtherSlot
}

func (c call) writeTime(out *wire.Output) {
	const microsecondsPerSecond = 1_000_000
	var now int64
	if draft := c.session.Draft; draft != nil {
		now = int64(draft.Now())
	} else {
		// Without keys a script belongs to no ensemble, and can store nothing. It is told what TIME tells.
		now = time.Now().UnixMicro()
	}
	out.Array(2)
	out.Text(strconv.FormatInt(now/microsecondsPerSecond, 10))
	out.Text(strconv.FormatInt(now%microsecondsPerSecond, 10))
}

// makeErrorReply takes the first word for the error's code, as Redis does, unless it is the only one.
func makeErrorReply(c call) int {
	text := strings.TrimPrefix(c.text(1), "-")
	c.scan(len(text))
	if !strings.Contains(text, " ") {
		text = "ERR " + text
	}
	return c.results(c.newRecord("err", strings.TrimRight(text, "\r\n")))
}

func redisSHA1(c call) int {
	const hashedPerStep = 8
	text, _ := c.toString(c.value(1))
	c.spend(20 + len(text)/hashedPerStep)
	return c.results(lua.LString(sha1Hex(text)))
}

func setProtocol(c call) int {
	version := c.number(1)
	if version != 2 && version != 3 {
		c.throw(c.newRecord("err", "ERR RESP version must be 2 or 3."))
	}
	c.resp3 = version == 3
	return 0
}
