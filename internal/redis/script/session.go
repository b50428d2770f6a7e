package script

import (
	"fmt"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Session runs the scripts of one request, which share a transaction and one set of limits.
type Session struct {
	// Draft is nil if Slot is command.NoSlot. The scripts can then use no keys.
	Draft *kv.Draft
	Slot  int
	// TimeOfDay takes the place of the Draft's if there is none. It must always give the same answer.
	TimeOfDay func() (table.Wall, *wire.Error)
	// MayWrite is false for a client whose credentials are read-only.
	MayWrite bool
	// Permit, unless nil, returns why the client may not use the keys of a call.
	Permit func(*command.Call) *wire.Error
	// Pause is called after each Slice and before much memory is taken, and may block. If it returns an error, the script fails with it.
	Pause func() *wire.Error
	// RoundsLikeRedis is as in lua.Machine, and only for tests.
	RoundsLikeRedis bool

	// used and keys are what its scripts have used so far.
	used  lua.Usage
	keys  int
	pacer pacer
}

// Invocation is a script with its arguments.
type Invocation struct {
	Script     *Script
	Keys, Argv command.Args
	// ReadOnly is set for EVAL_RO and EVALSHA_RO.
	ReadOnly bool
}

// Allocated returns about how much memory the session's scripts have allocated. What they asked for
// beyond the limit, which may be gigabytes, they never got.
func (s *Session) Allocated() int { return min(s.used.Memory, MaxMemory) }

// Run runs a script. It writes one reply, or else returns an error having written and changed nothing.
func (s *Session) Run(call Invocation, out *wire.Output) *wire.Error {
	if s.used.Steps > MaxSteps {
		return errSteps
	}
	m := machines.Get().(*machine)
	m.RoundsLikeRedis = s.RoundsLikeRedis
	// Time between scripts, as for compiling, counts for nothing.
	s.pacer.resume()
	defer s.pacer.suspend()
	start := out.Mark()
	var before kv.Savepoint
	if s.Draft != nil {
		before = s.Draft.Save()
	}
	err := m.runOnFittingStack(s, call, out)
	machines.Put(m)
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
	if call.Spec.IsInternal() {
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

// runOnFittingStack spares a flat script the microseconds that a new stack takes. Most brief scripts are flat.
func (m *machine) runOnFittingStack(s *Session, call Invocation, out *wire.Output) *wire.Error {
	if call.Script.program.IsFlat {
		return m.run(s, call, out)
	}
	var err *wire.Error
	onOwnStack(func() { err = m.run(s, call, out) })
	return err
}

func (m *machine) run(s *Session, call Invocation, out *wire.Output) (err *wire.Error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = reasonFor(failure)
		}
		s.used = m.Used
		m.forget()
	}()
	m.session = s
	m.readOnly = call.ReadOnly || call.Script.NoWrites
	m.Used = s.used
	m.planCheck()
	if s.Draft != nil {
		m.Spend(len(s.Draft.Changes())) // for the savepoint
	}
	m.SetGlobal(keysName, m.stringList(call.Keys))
	m.SetGlobal(argvName, m.stringList(call.Argv))

	m.Push(m.Load(call.Script.program))
	if thrown, failed := m.Try(0, nil); failed {
		return m.errorReply(fmt.Sprintf("%s script: %s, on @%s:%d.", m.thrownText(thrown.Value), call.Script.SHA, lua.ChunkName, thrown.Line))
	}
	result := m.Take(0)
	if text, isError := stringField(result, errField); isError {
		return m.errorReply(text)
	}
	m.writeReply(out, result, 0)
	return s.CheckWrite()
}

// thrownText words an error that a script has not caught. It leaves room on the line for the place.
func (m *machine) thrownText(thrown lua.Value) string {
	const longest = 900
	text, isReply := stringField(thrown, errField)
	if isReply {
		return lua.CString(text[:min(len(text), longest)])
	}
	text = m.plainText(thrown)
	return "ERR " + lua.CString(text[:min(len(text), longest)])
}

func (m *machine) stringList(items command.Args) lua.Value {
	list := m.newList(len(items))
	for i, item := range items {
		m.AllocateString(len(item))
		list.SetAt(i+1, lua.String(string(item)))
	}
	return list.Value()
}
