package script

import (
	"crypto/sha1"
	"encoding/hex"
	"io"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var redisLibrary = library{
	"call":         redisCall,
	"pcall":        redisProtectedCall,
	"error_reply":  makeErrorReply,
	"status_reply": makeStatusReply,
	"sha1hex":      redisSHA1,
	"setresp":      setProtocol,
	// Only a script's effects are ever replicated, and all of them are.
	"replicate_commands": func(c call) int { return c.results(lua.Boolean(true)) },
	"set_repl":           func(call) int { return 0 },
	// Any client could fill the node's log, or forge lines in it.
	"log": func(call) int { return 0 },
}

var redisConstants = fields{
	"LOG_DEBUG": lua.Number(0), "LOG_VERBOSE": lua.Number(1), "LOG_NOTICE": lua.Number(2), "LOG_WARNING": lua.Number(3),
	"REPL_NONE": lua.Number(0), "REPL_AOF": lua.Number(1), "REPL_SLAVE": lua.Number(2), "REPL_REPLICA": lua.Number(2),
	"REPL_ALL": lua.Number(3), "REDIS_VERSION": lua.String("7.2.0"), "REDIS_VERSION_NUM": lua.Number(0x070200),
}

// timeSpec is TIME, which in a script reads the transaction's clock.
var timeSpec = &command.Spec{Name: "time", Arity: 1}

// callable holds the commands that a script may call. The internal ones may use what a draft cannot do.
var callable = func() map[string]*command.Spec {
	specs := map[string]*command.Spec{timeSpec.Name: timeSpec}
	for _, spec := range command.All {
		if spec != command.Unwatch && !spec.IsInternal() && !spec.NamesItself() {
			specs[spec.Name] = spec
		}
	}
	return specs
}()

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

// A key counts once more for each longKey bytes, since it is looked up again under a lane's lock.
const longKey = 256

func redisCall(c call) int {
	reply, err := c.runCommand()
	if err != nil {
		c.failCommand(err.String())
	}
	return c.results(reply)
}

// failCommand throws an error as Redis's own functions do.
func (c call) failCommand(text string) { c.Throw(c.newRecord(errField, text)) }

func redisProtectedCall(c call) int {
	reply, err := c.runCommand()
	if err != nil {
		return c.results(c.newRecord(errField, err.String()))
	}
	return c.results(reply)
}

func (c call) runCommand() (lua.Value, *wire.Error) {
	c.Spend(commandSteps)
	request, out := &c.request, &c.commandReply
	if err := c.readArguments(request); err != nil {
		return lua.Nil, err
	}
	request.Spec = callable[string(c.word.Lower(request.Args[0]))]
	if err := c.admit(request); err != nil {
		return lua.Nil, err
	}
	out.Rewind(wire.Mark{})
	out.RESP3 = c.resp3
	var err *wire.Error
	if request.Spec == timeSpec {
		err = c.writeTime(out)
	} else {
		err = c.execute(request, out)
	}
	if err != nil {
		return lua.Nil, err
	}
	// The reply holds long values by reference, so it is paid for before they are copied.
	c.Allocate(out.Len())
	c.replyText.Reset()
	c.replyText.Grow(out.Len())
	out.Send(&c.replyText) // cannot fail
	value, _ := c.readReply(c.replyText.String())
	return value, nil
}

// execute runs a command. Some make or search a value far longer than their arguments and their
// reply, and that is paid for afterwards.
func (c call) execute(request *command.Call, out *wire.Output) *wire.Error {
	draft := c.session.Draft
	if draft == nil {
		return request.Exec(nil, out)
	}
	set, work := draft.BytesSet(), draft.Work()
	err := request.Exec(&draft.Txn, out)
	set, work = draft.BytesSet()-set, draft.Work()-work
	if request.Spec.Writes {
		// It works on copies, even if it then stores nothing.
		c.Allocate(max(set, work-set))
	}
	c.Scan(work)
	return err
}

// readArguments copies the arguments' bytes, since the transaction keeps them.
func (c call) readArguments(request *command.Call) *wire.Error {
	const headerBytes = 24
	if c.Count() == 0 {
		return errNoCommand
	}
	size := 0
	for n := 1; n <= c.Count(); n++ {
		switch argument := c.Arg(n); argument.Kind() {
		case lua.StringKind:
			size += len(argument.Text())
		case lua.NumberKind:
			size += lua.NumeralBytes
		default:
			return errArgument
		}
	}
	c.Spend(c.Count() / 2)
	c.Allocate(size + headerBytes*c.Count())
	request.Args = slices.Grow(request.Args[:0], c.Count())
	buffer := make([]byte, 0, size)
	for n := 1; n <= c.Count(); n++ {
		start := len(buffer)
		if argument := c.Arg(n); argument.Kind() == lua.NumberKind {
			buffer = c.AppendNumber(buffer, argument.Float(), allDigits)
		} else {
			buffer = append(buffer, argument.Text()...)
		}
		request.Args = append(request.Args, slices.Clip(buffer[start:]))
	}
	return nil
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
		stop(wire.Errorf(wire.NoPerm, "these credentials are read-only, and the script called '%s', which writes", spec.Name))
	case spec.Writes && c.readOnly:
		return errReadOnly
	}
	keys := 0
	for key := range request.Keys() {
		keys += 1 + min(len(key), table.MaxKeyBytes)/longKey
	}
	session.keys += keys
	if session.keys > command.MaxKeys {
		stop(errManyKeys)
	}
	c.Spend(keySteps * keys)
	if session.Permit != nil {
		if err := session.Permit(request); err != nil {
			stop(err)
		}
	}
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

func (c call) writeTime(out *wire.Output) (err *wire.Error) {
	var now table.Wall
	if draft := c.session.Draft; draft != nil {
		now = draft.Now()
	} else if now, err = c.session.TimeOfDay(); err != nil {
		return err
	}
	command.WriteTime(out, now)
	return nil
}

// isOneString reports whether the arguments are right for status_reply and error_reply. If they are
// not, those return an error, and do not throw it.
func (c call) isOneString() bool { return c.Count() == 1 && c.Arg(1).Kind() == lua.StringKind }

const notOneString = "ERR wrong number or type of arguments"

func makeStatusReply(c call) int {
	if !c.isOneString() {
		return c.results(c.newRecord(errField, notOneString))
	}
	return c.results(c.newRecord(okField, c.text(1)))
}

// makeErrorReply takes the first word for the error's code, as Redis does, unless it is the only one.
func makeErrorReply(c call) int {
	if !c.isOneString() {
		return c.results(c.newRecord(errField, notOneString))
	}
	text := strings.TrimPrefix(c.cString(c.text(1)), "-")
	c.Spend(len(text) / 16)
	code, message, hasCode := strings.Cut(text, " ")
	if !hasCode {
		code, message = "ERR", text
	}
	return c.results(c.newRecord(errField, code+" "+strings.Trim(message, "\r\n")))
}

func redisSHA1(c call) int {
	const hashSteps, hashedPerStep, hashBytes = 15, 8, 256
	if c.Count() != 1 {
		c.failCommand("ERR wrong number of arguments")
	}
	text, _ := c.ToString(c.Arg(1))
	c.Spend(hashSteps)
	c.Allocate(hashBytes + len(text))
	digest := sha1.New()
	c.inPieces(text, hashedPerStep, func(piece string) { io.WriteString(digest, piece) })
	return c.results(lua.String(hex.EncodeToString(digest.Sum(nil))))
}

func setProtocol(c call) int {
	if c.Count() != 1 {
		c.failCommand("ERR redis.setresp() requires one argument.")
	}
	version, isNumber := c.ToNumber(c.Arg(1))
	isKnown := isNumber && version >= 2 && version < 4
	if !isKnown {
		c.failCommand("ERR RESP version must be 2 or 3.")
	}
	c.resp3 = version >= 3
	return 0
}
