package resp

import (
	"slices"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// describeCommands serves COMMAND, from which go-redis and redis-py learn where keys are.
func describeCommands(c *conn, args command.Args) *wire.Error {
	out := c.out
	c.signs.listedCommands = true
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

const (
	varies, everywhere = "nondeterministic_output", "request_policy:all_shards"
	allSucceed         = "response_policy:all_succeeded"
)

// tips are Redis's, but for request_policy:multi_shard. That would have a client split a command by slot, where a
// gateway runs it as a whole.
var tips = map[string][]string{
	"ttl": {varies}, "pttl": {varies}, "time": {varies}, "command": {varies + "_order"},
	"xpending": {varies}, "xclaim": {varies}, "xautoclaim": {varies},
	"scan":     {varies, "request_policy:special"},
	"info":     {varies, everywhere, "response_policy:special"},
	"dbsize":   {everywhere, "response_policy:agg_sum"},
	"ping":     {everywhere, allSucceed},
	"flushall": {everywhere, allSucceed},
	"flushdb":  {everywhere, allSucceed},
}

// describe writes the ten elements that Redis 7 has for a command. There are no categories, since there is no ACL SETUSER.
func (h *handler) describe(out *wire.Output) {
	if h.flags&onFeed != 0 {
		h = h.asOnStream()
	}
	fixed := h.Keys
	if h.hasMovableKeys() {
		fixed = command.Keys{} // Fixed positions cannot describe them.
	}
	out.Array(10)
	writeEach(out, []any{h.Name, h.Arity, statuses(h.describedFlags()), fixed.First, fixed.Last, fixed.Step, statuses{}})
	out.Set(len(tips[h.Name]))
	for _, tip := range tips[h.Name] {
		out.Text(tip)
	}
	if h.Keys.First == 0 {
		out.Set(0)
	} else {
		out.Set(1)
		h.specifyKeys(out)
	}
	if h.Name != "xgroup" {
		out.Set(0)
		return
	}
	out.Array(len(groupSubcommands))
	for _, sub := range groupSubcommands {
		sub.Writes, sub.Keys = true, command.Keys{First: 2, Last: 2, Step: 1}
		(&handler{Spec: &sub}).describe(out)
	}
}

var groupSubcommands = []command.Spec{{Name: "xgroup|create", Arity: -5}, {Name: "xgroup|setid", Arity: -5}, {Name: "xgroup|destroy", Arity: 4},
	{Name: "xgroup|createconsumer", Arity: 5}, {Name: "xgroup|delconsumer", Arity: 5}}

// asOnStream returns a command on a feed as Redis describes it, to which the stream is a key. XGROUP leaves that to its subcommands.
func (h *handler) asOnStream() *handler {
	spec := command.Spec{Name: h.Name, Arity: h.Arity}
	if h.Name != "xgroup" {
		spec.Writes, spec.Keys = h.Name != "xpending", command.Keys{First: 1, Last: 1, Step: 1}
	}
	return &handler{Spec: &spec}
}

func (h *handler) hasMovableKeys() bool { return h.Keys.Counted || h.Name == "xreadgroup" }

func (h *handler) describedFlags() (flags []string) {
	switch {
	case h.Writes && h.flags&lua != 0: // Whether a script writes is known only when it runs.
	case h.Writes:
		flags = append(flags, "write")
	case h.Keys.First > 0 && h.run == nil || h.Name == "scan" || h.Name == "dbsize":
		flags = append(flags, "readonly")
	case h.flags&public != 0:
		flags = append(flags, "no_auth")
	}
	if h.flags&lua == 0 && h.Name != "scan" {
		flags = append(flags, "fast")
	}
	if h.hasMovableKeys() {
		flags = append(flags, "movablekeys")
	}
	return flags
}

// specifyKeys writes a key specification. Like Redis's for a script, that of any write says that its keys may be both read and changed.
func (h *handler) specifyKeys(out *wire.Output) {
	use, k := statuses{"RO", "access"}, h.Keys
	if h.Writes {
		use = statuses{"RW", "access", "update"}
	}
	search := func(kind string, spec ...any) func() {
		return func() { writeMap(out, "type", kind, "spec", func() { writeMap(out, spec...) }) }
	}
	last := k.Last
	if last > 0 {
		last -= k.First
	}
	begin, find := search("index", "index", k.First), search("range", "lastkey", last, "keystep", k.Step, "limit", 0)
	if k.Counted {
		begin, find = search("index", "index", k.First-1), search("keynum", "keynumidx", 0, "firstkey", 1, "keystep", k.Step)
	}
	if h.Name == "xreadgroup" {
		begin, find = search("keyword", "keyword", "STREAMS", "startfrom", 4), search("range", "lastkey", -1, "keystep", 1, "limit", 2)
	}
	writeMap(out, "flags", use, "begin_search", begin, "find_keys", find)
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
	if h.flags&onFeed != 0 {
		keys = append(keys, streamKey(h.Name, args))
	}
	if len(keys) == 0 {
		return wire.Errorf(wire.Err, "The command has no key arguments")
	}
	out.Array(len(keys))
	for _, key := range keys {
		out.Bulk(key)
	}
	return nil
}
