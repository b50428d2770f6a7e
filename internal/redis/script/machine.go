package script

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"github.com/brightgate/tutti/internal/resp/wire"
)

const (
	maxCallDepth = 256
	// maxValues bounds a thread's stack of values, and maxResults what one function may put on it.
	maxValues, maxResults = 16 << 10, 8000
	// maxList bounds the length of a list. It is enough for any request's ARGV.
	maxList = 1 << 15
	// maxProtected bounds how deep calls of pcall may be nested.
	maxProtected = 16
)

func init() {
	// A table stores every integer key below this in an array, however sparse it is.
	lua.MaxArrayIndex = maxList + 1
	// Lua 5.0's "arg" would be a table that no guard sees.
	lua.CompatVarArg = false
}

// machine is an interpreter with its libraries. It is reused, so nothing that one run can change
// may outlive it: every table that is made beforehand is frozen, and forget resets the rest.
type machine struct {
	// threads holds a Lua thread for the script, and one for each level of pcall. On any error,
	// gopher-lua detaches all of a thread's closures from the variables that they share, which is
	// right only if the whole thread ends.
	threads []*lua.LState
	hook    instructionHook
	// entry is what a thread runs first. It calls its first argument with the others.
	entry *lua.LFunction
	// onError is throwTop as a value, so that setting it allocates nothing.
	onError func(*lua.LState)
	globals *lua.LTable
	// sealedGlobals shows the globals, but has none of its own that an assignment could replace.
	sealedGlobals *lua.LTable
	// A table is frozen if it has one of these metatables.
	frozen, frozenGlobals *lua.LTable
	jsonNull              *lua.LUserData
	// commandReply is where redis.call has a command write.
	commandReply wire.Output

	runState
}

// runState is all that a run changes in its machine.
type runState struct {
	session  *Session
	main     lua.LFunction
	readOnly bool
	// resp3 is set by redis.setresp(3).
	resp3 bool
	// protected is the number of calls of pcall under way.
	protected int
	// paidElements is how long an array has been paid for by the constructor that began last.
	paidElements int
	// thrownAt is the place in the script of the last error.
	thrownAt string
	random   *rand.Rand
	// stopped is why the run has been stopped for good.
	stopped *wire.Error
}

var machines = sync.Pool{New: func() any { return newMachine() }}

// library is a set of functions for scripts. Each returns how many results it has pushed.
type library map[string]func(call) int

func newMachine() *machine {
	m := new(machine)
	m.hook = instructionHook{context.Background(), m}
	thread := m.addThread()
	m.entry = m.function(enter)
	m.onError = m.throwTop
	m.jsonNull = thread.NewUserData()
	m.globals = thread.G.Global
	m.frozen = thread.CreateTable(0, 0)
	m.frozenGlobals = m.fill(thread.NewTable(), library{"__index": missingGlobal})

	m.fill(m.globals, baseLibrary)
	m.fill(m.globals, guards)
	m.globals.Metatable = m.frozenGlobals
	m.globals.RawSetString("_G", m.globals)
	m.globals.RawSetString("_VERSION", lua.LString("Lua 5.1"))
	m.globals.RawSetString("pairs", m.function(iterate(m.function(next), lua.LNil)))
	m.globals.RawSetString("ipairs", m.function(iterate(m.function(nextIndex), lua.LNumber(0))))
	m.open("table", tableLibrary, nil)
	m.open("math", mathLibrary, mathConstants)
	m.open("bit", bitLibrary, nil)
	m.open("cjson", jsonLibrary, map[string]lua.LValue{"null": m.jsonNull})
	m.globals.RawSetString("server", m.open("redis", redisLibrary, redisConstants))

	stringMeta := m.fill(thread.NewTable(), stringArithmetic)
	stringMeta.RawSetString("__index", m.open("string", stringLibrary, nil))
	stringMeta.Metatable = m.frozen
	thread.SetMetatable(lua.LString(""), stringMeta)

	seal := m.fill(thread.NewTable(), library{"__newindex": call.failFrozen})
	seal.RawSetString("__index", m.globals)
	m.sealedGlobals = thread.CreateTable(0, 0)
	m.sealedGlobals.Metatable = seal
	return m
}

func (m *machine) addThread() *lua.LState {
	thread := lua.NewState(lua.Options{SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: 512, RegistryGrowStep: 2048, RegistryMaxSize: maxValues})
	if len(m.threads) > 0 {
		thread.G = m.threads[0].G
	}
	thread.SetContext(&m.hook)
	m.threads = append(m.threads, thread)
	return thread
}

func (m *machine) function(body func(call) int) *lua.LFunction {
	return &lua.LFunction{IsG: true, GFunction: func(thread *lua.LState) int {
		m.spend(1 + thread.GetTop()/4)
		return body(call{m, thread})
	}}
}

func (m *machine) fill(table *lua.LTable, functions library) *lua.LTable {
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		table.RawSetString(name, m.function(functions[name]))
	}
	return table
}

// open makes a library a frozen, global table.
func (m *machine) open(name string, functions library, constants map[string]lua.LValue) *lua.LTable {
	table := m.fill(m.threads[0].CreateTable(0, len(functions)+len(constants)), functions)
	for _, name := range slices.Sorted(maps.Keys(constants)) {
		table.RawSetString(name, constants[name])
	}
	table.Metatable = m.frozen
	m.globals.RawSetString(name, table)
	return table
}

func (m *machine) isFrozen(table *lua.LTable) bool {
	return table.Metatable == m.frozen || table.Metatable == m.frozenGlobals
}

// forget ends a run.
func (m *machine) forget() {
	const keptBytes = 4 << 10
	// The next run replaces these, so all that matters is the memory that they hold until then.
	if m.session.memory > keptBytes {
		m.globals.RawSetString("KEYS", lua.LFalse)
		m.globals.RawSetString("ARGV", lua.LFalse)
	}
	m.commandReply.Reset(keptBytes)
	m.runState = runState{stopped: m.stopped}
}

// noTraceback keeps gopher-lua from describing the stack, which takes it long.
const noTraceback = "-"

// stop ends the run in a way that pcall cannot catch.
func (m *machine) stop(reason *wire.Error) {
	m.stopped = reason
	panic(&lua.ApiError{Object: lua.LNil, StackTrace: noTraceback})
}

func enter(c call) int {
	c.thread.Panic = c.onError
	c.thread.Call(c.count()-1, lua.MultRet)
	return c.count()
}

// throwTop is how every error that a script can catch is raised.
func (m *machine) throwTop(thread *lua.LState) {
	m.thrownAt = strings.TrimSuffix(position(thread, 0), ": ")
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: thread.Get(-1), StackTrace: noTraceback})
}

// position returns "user_script:line: " for the first Lua function at or above a level of the
// stack, or nothing if there is none.
func position(thread *lua.LState, level int) string {
	for ; level < maxCallDepth; level++ {
		where := thread.Where(level)
		if where == "" {
			break
		}
		if strings.HasPrefix(where, chunkName) {
			return where + " "
		}
	}
	return ""
}

// protect runs a thread whose stack holds entry, a function and its arguments. It leaves the results
// on that stack, or returns what was thrown.
func (m *machine) protect(thread *lua.LState) (thrown lua.LValue) {
	const throwSteps = 100
	err := thread.PCall(thread.GetTop()-1, lua.MultRet, nil)
	if err == nil {
		return nil
	}
	failure := err.(*lua.ApiError)
	if m.stopped != nil {
		m.stop(m.stopped)
	}
	if failure.Type == lua.ApiErrorPanic {
		m.stop(interpreterFailed(failure.Object.String()))
	}
	m.spend(throwSteps)
	m.paidElements = 0
	if text, isText := failure.Object.(lua.LString); isText {
		m.allocateString(len(text))
	}
	return failure.Object
}
