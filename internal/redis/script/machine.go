package script

import (
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// machine is an interpreter with its libraries. It is reused, so nothing that one run can change
// may outlive it: every table that is made beforehand is frozen, and forget resets the rest.
type machine struct {
	*lua.Machine
	// commandReply is where redis.call has a command write.
	commandReply wire.Output

	runState
}

// runState is all else that a run changes in its machine.
type runState struct {
	session  *Session
	readOnly bool
	// resp3 is set by redis.setresp(3).
	resp3 bool
	// protected is the number of calls of pcall under way.
	protected int
	// random is the state of math.random, once isSeeded is set.
	random   uint64
	isSeeded bool

	// These are redis.call's, and are kept here only so that it need not allocate them.
	request   command.Call
	word      wire.Word
	replyText strings.Builder
}

var machines = sync.Pool{New: func() any { return newMachine() }}

// library is a set of functions for scripts. Each returns how many results it has pushed.
type library map[string]func(call) int

// fields is the contents of a table.
type fields map[string]lua.Value

func newMachine() *machine {
	m := &machine{Machine: lua.NewMachine()}
	m.Check = m.checkLimits
	stringTable, redisTable := m.frozenTable(stringLibrary, nil), m.frozenTable(redisLibrary, redisConstants)
	m.StringMetatable = m.frozenTable(nil, fields{"__index": stringTable.Value()})
	m.Globals.SetMetatable(m.frozenTable(library{"__index": missingGlobal}, nil))
	m.fill(m.Globals, baseLibrary, fields{
		"_G":       m.Globals.Value(),
		"_VERSION": lua.String("Lua 5.1"),
		"KEYS":     lua.Boolean(false),
		"ARGV":     lua.Boolean(false),
		"pairs":    m.function(iterate(m.function(next), lua.Nil)),
		"ipairs":   m.function(iterate(m.function(nextIndex), lua.Number(0))),
		"string":   stringTable.Value(),
		"table":    m.frozenTable(tableLibrary, nil).Value(),
		"math":     m.frozenTable(mathLibrary, mathConstants).Value(),
		"bit":      m.frozenTable(bitLibrary, nil).Value(),
		"cjson":    m.frozenTable(jsonLibrary, fields{"null": lua.Null}).Value(),
		"redis":    redisTable.Value(),
		"server":   redisTable.Value(),
	})
	m.Reset()
	return m
}

func (m *machine) function(body func(call) int) lua.Value {
	return m.NewFunction(func(frame *lua.Frame) int { return body(call{m, frame}) })
}

func (m *machine) frozenTable(functions library, others fields) *lua.Table {
	// The spare room makes collisions rare.
	table := m.NewTable(0, 2*(len(functions)+len(others)))
	m.fill(table, functions, others)
	return table
}

// fill freezes a table. It adds the fields in order, so that pairs finds the same order on every machine.
func (m *machine) fill(table *lua.Table, functions library, others fields) {
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		table.Set(lua.String(name), m.function(functions[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		table.Set(lua.String(name), others[name])
	}
	table.Freeze()
}

// forget ends a run.
func (m *machine) forget() {
	const keptBytes = 4 << 10
	m.Reset()
	m.SetGlobal(keysName, lua.Boolean(false))
	m.SetGlobal(argvName, lua.Boolean(false))
	m.commandReply.Reset(keptBytes)
	m.runState = runState{}
}

var keysName, argvName = lua.Name("KEYS"), lua.Name("ARGV")

// newList returns a table with room for some elements. Redis would add them one by one, which doubles
// the room each time. The length of a list with holes depends on that.
func (m *machine) newList(elements int) *lua.Table {
	if elements == 0 {
		return m.NewTable(0, 0)
	}
	return m.NewTable(1<<bits.Len(uint(elements-1)), 0)
}

// newRecord returns a table with one field.
func (m *machine) newRecord(name lua.Value, text string) lua.Value {
	m.AllocateString(len(text))
	m.Allocate(len(text)) // An error's text is put together twice.
	record := m.NewTable(0, 1)
	record.Set(name, lua.String(text))
	return record.Value()
}
