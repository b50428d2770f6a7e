package resp

import (
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// maxDescribed bounds the names, and the length of each pattern, that COMMAND INFO and CONFIG GET
// are asked about, since the work and the reply would otherwise far outgrow the request.
const maxDescribed = 256

var errManyNames = wire.Errorf(wire.Err, "ask about at most %[1]d names at once, of at most %[1]d bytes each", maxDescribed)

// describeCommands serves COMMAND, from which go-redis and redis-py learn where keys are.
func describeCommands(out *wire.Output, args command.Args) *wire.Error {
	if len(args) == 1 || len(args) == 2 && wire.Is(args[1], "info") {
		out.Array(len(handlerNames))
		for _, name := range handlerNames {
			handlers[name].describe(out)
		}
		return nil
	}
	var word wire.Word
	switch sub, rest := string(word.Lower(args[1])), args[2:]; {
	case sub == "count" && len(rest) == 0:
		out.Int(int64(len(handlers)))
	case sub == "list" && len(rest) == 0:
		writeEach(out, []any{handlerNames})
	case sub == "docs":
		out.Map(0)
	case sub == "info" && len(rest) > maxDescribed:
		return errManyNames
	case sub == "info":
		out.Array(len(rest))
		for _, name := range rest {
			if h := lookup(name); h != nil {
				h.describe(out)
			} else {
				out.Null()
			}
		}
	case sub == "getkeys" && len(rest) > 0:
		return commandKeys(out, rest)
	default:
		return errSubcommand(args)
	}
	return nil
}

func (h *handler) describe(out *wire.Output) {
	walksKeys := h.Name == "scan" || h.Name == "dbsize"
	flags := []string{"fast"}
	if h.flags&lua != 0 || h.Name == "scan" {
		flags = []string{}
	}
	switch {
	case h.Writes && h.flags&lua != 0: // Whether a script writes is known only when it runs.
	case h.Writes:
		flags = append(flags, "write")
	case h.Keys.First > 0 && h.run == nil || walksKeys:
		flags = append(flags, "readonly")
	case h.flags&public != 0:
		flags = append(flags, "no_auth")
	}
	keys := h.Keys
	if keys.Counted {
		flags = append(flags, "movablekeys")
		keys = command.Keys{} // Fixed positions cannot describe them.
	}
	none := []string{}
	writeArray(out, h.Name, h.Arity, flags, keys.First, keys.Last, keys.Step, none, none, none, none)
}

func commandKeys(out *wire.Output, args command.Args) *wire.Error {
	h := lookup(args[0])
	switch {
	case h == nil:
		return wire.Errorf(wire.Err, "Invalid command specified")
	case !h.Accepts(len(args)):
		return wire.Errorf(wire.Err, "Invalid number of arguments specified for command")
	}
	call := command.Call{Spec: h.Spec, Args: args}
	keys := slices.Collect(call.Keys())
	if len(keys) == 0 {
		return wire.Errorf(wire.Err, "The command has no key arguments")
	}
	out.Array(len(keys))
	for _, key := range keys {
		out.Bulk(key)
	}
	return nil
}

// fields formats alternating names and values as INFO does.
func fields(pairs ...any) string {
	var b strings.Builder
	for i := 0; i < len(pairs); i += 2 {
		fmt.Fprintf(&b, "%s:%v\r\n", pairs[i], pairs[i+1])
	}
	return b.String()
}

// settings are the Redis settings that come nearest to how Tutti always behaves.
var settings = [][2]string{
	{"save", ""}, {"appendonly", "yes"}, {"appendfsync", "always"}, {"maxmemory-policy", "noeviction"},
	{"databases", "1"}, {"timeout", "0"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
}

func config(out *wire.Output, args command.Args) *wire.Error {
	if !wire.Is(args[1], "get") || len(args) < 3 {
		return errSubcommand(args)
	}
	if len(args[2:]) > maxDescribed || slices.ContainsFunc(args[2:], func(pattern []byte) bool { return len(pattern) > maxDescribed }) {
		return errManyNames
	}
	var pairs []any
	for _, setting := range settings {
		if slices.ContainsFunc(args[2:], func(pattern []byte) bool { return matches(pattern, []byte(setting[0])) }) {
			pairs = append(pairs, setting[0], setting[1])
		}
	}
	writeMap(out, pairs...)
	return nil
}

func replicationRole(out *wire.Output, _ command.Args) *wire.Error {
	writeArray(out, "master", 0, []string{})
	return nil
}
