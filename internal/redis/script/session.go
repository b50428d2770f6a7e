package script

import (
	"fmt"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// Session runs the scripts of one request, which share a transaction and one set of limits.
type Session struct {
	// Draft is nil if Slot is command.NoSlot. The scripts can then use no keys.
	Draft *kv.Draft
	Slot  int
	// MayWrite is false for a client whose credentials are read-only.
	MayWrite bool
	// Pause is called after each Slice and before much memory is taken, and may block. If it returns an error, the script fails with it.
	Pause func() *wire.Error

	usage
}

// Invocation is a script with its arguments.
type Invocation struct {
	Script     *Script
	Keys, Argv command.Args
	// ReadOnly is set for EVAL_RO and EVALSHA_RO.
	ReadOnly bool
}

// Allocated returns about how much memory the session's scripts have allocated.
func (s *Session) Allocated() int { return s.memory }

// Run runs a script. It writes one reply, or else returns an error having written and changed nothing.
func (s *Session) Run(call Invocation, out *wire.Output) *wire.Error {
	if s.stride == 0 {
		s.stride = usualStride
	}
	if s.steps > MaxSteps {
		return errSteps
	}
	m := machines.Get().(*machine)
	// Time between scripts, as for compiling, counts for nothing.
	s.sliceBegan = time.Since(epoch) - s.sliceUsed
	defer func() { s.sliceUsed = time.Since(epoch) - s.sliceBegan }()
	start := out.Mark()
	var before kv.Savepoint
	if s.Draft != nil {
		before = s.Draft.Save()
	}
	err := m.run(s, call, out)
	if m.stopped == nil {
		// A machine that was stopped in mid-instruction cannot be trusted again.
		machines.Put(m)
	}
	if err != nil {
		out.Rewind(start)
		if s.Draft != nil {
			s.Draft.RollBack(before)
		}
	}
	return err
}

// Exec runs a command that is queued in a transaction beside scripts.
func (s *Session) Exec(call *command.Call, out *wire.Output) *wire.Error {
	if isInternal(call.Spec) {
		return wire.Errorf(wire.Err, "'%s' cannot share a transaction with a script", call.Spec.Name)
	}
	if s.Draft == nil {
		return call.Exec(nil, out)
	}
	return call.Exec(&s.Draft.Txn, out)
}

// CheckWrite returns an error if the transaction has grown larger than a script's may be.
func (s *Session) CheckWrite() *wire.Error {
	if s.Draft == nil {
		return nil
	}
	if s.Draft.Overspent() {
		return command.ErrWork
	}
	changes, bytes := s.Draft.Changes(), 0
	for _, change := range changes {
		bytes += len(change.Key) + len(change.Value)
	}
	if len(changes) > MaxChangedKeys || bytes > MaxChangedBytes {
		return errChanges
	}
	return nil
}

func (m *machine) run(s *Session, call Invocation, out *wire.Output) (err *wire.Error) {
	defer func() {
		if failure := recover(); failure != nil && m.stopped == nil {
			m.stopped = interpreterFailed(failure)
		}
		if m.stopped != nil {
			err = m.stopped
		}
		m.forget()
	}()
	m.session = s
	m.readOnly = call.ReadOnly || call.Script.NoWrites
	if s.Draft != nil {
		m.spend(len(s.Draft.Changes())) // for the savepoint
	}
	m.noteString(call.Script.longestConstant)
	m.noteCaptures(call.Script.captures)
	m.globals.RawSetString("KEYS", m.stringList(call.Keys))
	m.globals.RawSetString("ARGV", m.stringList(call.Argv))
	m.main = lua.LFunction{Proto: call.Script.code, Env: m.globals}
	if call.Script.assignsGlobals {
		m.main.Env = m.sealedGlobals
	}

	thread := m.threads[0]
	defer thread.SetTop(0)
	thread.Push(m.entry)
	thread.Push(&m.main)
	if thrown := m.protect(thread); thrown != nil {
		return errorReply(fmt.Sprintf("%.900s script: %s, on @%s.", thrownText(thrown), call.Script.SHA, m.thrownAt))
	}
	result := thread.Get(1)
	if text, isError := stringField(result, "err"); isError {
		return errorReply(text)
	}
	m.writeReply(out, result, 0)
	return s.CheckWrite()
}

func interpreterFailed(failure any) *wire.Error {
	return errorReply(fmt.Sprintf("ERR the Lua interpreter failed, and the script has changed nothing: %.200v", failure))
}

// thrownText words an error that a script has not caught.
func thrownText(thrown lua.LValue) string {
	if text, isReply := stringField(thrown, "err"); isReply {
		return text
	}
	if text, isText := asString(thrown); isText {
		return "ERR " + text
	}
	return "ERR the script raised a " + thrown.Type().String() + " as an error"
}

func (m *machine) stringList(items command.Args) *lua.LTable {
	list := m.newList(len(items))
	for i, item := range items {
		m.allocateString(len(item))
		list.RawSetInt(i+1, lua.LString(item))
	}
	return list
}
