package describe

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/streams"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Command is what COMMAND tells of one.
type Command struct {
	*command.Spec
	// OnKeys is set if it is run on the keys that it names, and Public if it needs no credentials.
	OnKeys, Public, RunsScript, OnFeed bool
}

// Commands has all that a server knows, by their names in lower case.
type Commands map[string]*Command

func (all Commands) lookup(name []byte) *Command {
	var word wire.Word
	return all[string(word.Lower(name))]
}

// Serve serves COMMAND, from which go-redis and redis-py learn where keys are.
func (all Commands) Serve(out *wire.Output, args command.Args) *wire.Error {
	names := slices.Sorted(maps.Keys(all))
	if len(args) == 1 || len(args) == 2 && wire.Is(args[1], "info") {
		out.Array(len(names))
		for _, name := range names {
			all[name].describe(out)
		}
		return nil
	}
	var word wire.Word
	switch sub, rest := string(word.Lower(args[1])), args[2:]; {
	case sub == "count" && len(rest) == 0:
		out.Int(int64(len(all)))
	case sub == "list" && len(rest) == 0:
		wire.WriteEach(out, []any{names})
	case sub == "docs":
		out.Map(0)
	case sub == "info" && len(rest) > MaxNames:
		return ErrManyNames
	case sub == "info":
		out.Array(len(rest))
		for _, name := range rest {
			if c := all.lookup(name); c != nil {
				c.describe(out)
			} else {
				out.Null()
			}
		}
	case sub == "getkeys" && len(rest) > 0:
		return all.getKeys(out, rest)
	default:
		return command.ErrSubcommand(args)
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
func (c *Command) describe(out *wire.Output) {
	if c.OnFeed {
		c = c.asOnStream()
	}
	fixed := c.Keys
	if c.hasMovableKeys() {
		fixed = command.Keys{} // Fixed positions cannot describe them.
	}
	out.Array(10)
	wire.WriteEach(out, []any{c.Name, c.Arity, wire.Statuses(c.describedFlags()), fixed.First, fixed.Last, fixed.Step, wire.Statuses{}})
	out.Set(len(tips[c.Name]))
	for _, tip := range tips[c.Name] {
		out.Text(tip)
	}
	if c.Keys.First == 0 {
		out.Set(0)
	} else {
		out.Set(1)
		c.specifyKeys(out)
	}
	if c.Name != "xgroup" {
		out.Set(0)
		return
	}
	out.Array(len(groupSubcommands))
	for _, sub := range groupSubcommands {
		sub.Writes, sub.Keys = true, command.Keys{First: 2, Last: 2, Step: 1}
		(&Command{Spec: &sub}).describe(out)
	}
}

var groupSubcommands = []command.Spec{{Name: "xgroup|create", Arity: -5}, {Name: "xgroup|setid", Arity: -5}, {Name: "xgroup|destroy", Arity: 4},
	{Name: "xgroup|createconsumer", Arity: 5}, {Name: "xgroup|delconsumer", Arity: 5}}

// asOnStream returns a command on a feed as Redis describes it, to which the stream is a key. XGROUP leaves that to its subcommands.
func (c *Command) asOnStream() *Command {
	spec := command.Spec{Name: c.Name, Arity: c.Arity}
	if c.Name != "xgroup" {
		spec.Writes, spec.Keys = c.Name != "xpending", command.Keys{First: 1, Last: 1, Step: 1}
	}
	return &Command{Spec: &spec, OnKeys: true}
}

func (c *Command) hasMovableKeys() bool { return c.Keys.Counted || c.Name == "xreadgroup" }

func (c *Command) describedFlags() (flags []string) {
	switch {
	case c.Writes && c.RunsScript: // Whether a script writes is known only when it runs.
	case c.Writes:
		flags = append(flags, "write")
	case c.Keys.First > 0 && c.OnKeys || c.Name == "scan" || c.Name == "dbsize":
		flags = append(flags, "readonly")
	case c.Public:
		flags = append(flags, "no_auth")
	}
	if !c.RunsScript && c.Name != "scan" {
		flags = append(flags, "fast")
	}
	if c.hasMovableKeys() {
		flags = append(flags, "movablekeys")
	}
	return flags
}

// specifyKeys writes a key specification. Like Redis's for a script, that of any write says that its keys may be both read and changed.
func (c *Command) specifyKeys(out *wire.Output) {
	use, k := wire.Statuses{"RO", "access"}, c.Keys
	if c.Writes {
		use = wire.Statuses{"RW", "access", "update"}
	}
	search := func(kind string, spec ...any) func() {
		return func() { wire.WriteMap(out, "type", kind, "spec", func() { wire.WriteMap(out, spec...) }) }
	}
	last := k.Last
	if last > 0 {
		last -= k.First
	}
	begin, find := search("index", "index", k.First), search("range", "lastkey", last, "keystep", k.Step, "limit", 0)
	if k.Counted {
		begin, find = search("index", "index", k.First-1), search("keynum", "keynumidx", 0, "firstkey", 1, "keystep", k.Step)
	}
	if c.Name == "xreadgroup" {
		begin, find = search("keyword", "keyword", "STREAMS", "startfrom", 4), search("range", "lastkey", -1, "keystep", 1, "limit", 2)
	}
	wire.WriteMap(out, "flags", use, "begin_search", begin, "find_keys", find)
}

func (all Commands) getKeys(out *wire.Output, args command.Args) *wire.Error {
	c := all.lookup(args[0])
	switch {
	case c == nil:
		return wire.Errorf(wire.Err, "Invalid command specified")
	case !c.Accepts(len(args)):
		return wire.Errorf(wire.Err, "Invalid number of arguments specified for command")
	}
	call := command.Call{Spec: c.Spec, Args: args}
	keys := slices.Collect(call.Keys())
	if c.OnFeed {
		keys = append(keys, streams.Key(c.Name, args))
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
