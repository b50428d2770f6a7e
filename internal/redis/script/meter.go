package script

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// What one request may use. The scripts of one transaction share it.
const (
	// MaxSteps counts instructions. Library functions pay for their work in the same unit.
	MaxSteps = 500_000
	// MaxMemory counts all that is allocated, whether or not it is still in use.
	MaxMemory = 8 << 20
	// MaxTime catches what steps miss: a few instructions, such as a comparison of long strings, are
	// slow without taking memory.
	MaxTime = 50 * time.Millisecond
	// A script's write is applied under the node's lock, so it must be smaller than a command's.
	MaxChangedKeys  = 1024
	MaxChangedBytes = kv.MaxValueBytes + 64<<10

	maxString = 2 << 20
)

const (
	// Slice is how long a script runs between calls of Session.Pause.
	Slice = 200 * time.Microsecond
	// longestSlice is the most that one slice counts towards MaxTime. A longer one is probably the
	// fault of a busy machine.
	longestSlice = 2 * time.Millisecond
	briefSteps   = 2000

	// briefMemory is what may be allocated before the first pause, in which many scripts may be kept waiting.
	briefMemory = 256 << 10

	// The clock is read every usualStride steps, but more often once there is something that can make
	// instructions slow: a long string or list, a chain of metatables, or whatever made a slice overrun.
	usualStride, shortStride, shortestStride = 64, 4, 1
	longString, longList                     = 16 << 10, 1 << 10
	// hugeString makes a comparison take about as long as a Slice.
	hugeString = 256 << 10

	// bytesPerStep is how much can be copied or searched in the time of one instruction.
	bytesPerStep = 64
)

var (
	errSteps    = overLimit("took more than %d steps", MaxSteps)
	errMemory   = overLimit("allocated more than %d bytes", MaxMemory)
	errTime     = overLimit("ran for more than %v", MaxTime)
	errString   = overLimit("made a string of more than %d bytes", maxString)
	errLongList = overLimit("made a list of more than %d elements", maxList)
	errChanges  = overLimit("wrote more than %d keys or %d bytes", MaxChangedKeys, MaxChangedBytes)
)

func overLimit(what string, limits ...any) *wire.Error {
	return wire.Errorf(wire.Err, "the script "+what+", so it was stopped and has changed nothing", limits...)
}

// usage is what the scripts of a Session have used so far.
type usage struct {
	steps, memory, keys int
	time                time.Duration
	// sliceBegan is measured from epoch.
	sliceBegan time.Duration
	// sliceUsed is how much of the slice had passed when the last script ended.
	sliceUsed time.Duration
	// At step nextLook, the limits are checked.
	nextLook, stride int
	// With both of these, one instruction can hash a long string for each of a hundred tables.
	hasLongString, hasMetatable bool
}

var epoch = time.Now()

// spend pays for work that is about to be done. Past a limit it does not return.
func (m *machine) spend(steps int) {
	m.session.steps += steps
	if m.session.steps >= m.session.nextLook {
		m.checkLimits()
	}
}

func (m *machine) checkLimits() {
	s := m.session
	if s.steps > MaxSteps {
		m.stop(errSteps)
	}
	s.nextLook = s.steps + s.stride
	ran := time.Since(epoch) - s.sliceBegan
	if ran < Slice {
		return
	}
	// One slow slice in which little was done is the fault of a busy machine too.
	excused := s.time == 0 && s.steps < briefSteps
	s.time += min(ran, longestSlice)
	if ran > longestSlice {
		m.lookEvery(shortStride)
	}
	if s.time > MaxTime {
		m.stop(errTime)
	}
	if excused {
		s.sliceBegan = time.Since(epoch)
	} else {
		m.pause()
	}
}

func (m *machine) pause() {
	if err := m.session.Pause(); err != nil {
		m.stop(err)
	}
	m.session.sliceBegan = time.Since(epoch)
}

// scan pays for looking at bytes.
func (m *machine) scan(bytes int) { m.spend(1 + bytes/bytesPerStep) }

// allocate pays for memory.
func (m *machine) allocate(bytes int) {
	s := m.session
	wasBrief := s.memory <= briefMemory
	s.memory += bytes
	if s.memory > MaxMemory {
		m.stop(errMemory)
	}
	if wasBrief && s.memory > briefMemory {
		m.pause()
	}
	m.scan(bytes)
}

// allocateString pays for a new string.
func (m *machine) allocateString(length int) {
	const header = 16
	m.noteString(length)
	m.allocate(header + length)
}

// noteString must see every long string that a script can reach, or one that it is a part of.
func (m *machine) noteString(length int) {
	if length > maxString {
		m.stop(errString)
	}
	if length > hugeString {
		m.lookEvery(shortestStride)
	}
	if length > longString && !m.session.hasLongString {
		m.session.hasLongString = true
		m.expectSlowLookups()
	}
}

func (m *machine) noteMetatable() {
	if !m.session.hasMetatable {
		m.session.hasMetatable = true
		m.expectSlowLookups()
	}
}

func (m *machine) expectSlowLookups() {
	m.lookEvery(shortStride)
	if m.session.hasLongString && m.session.hasMetatable {
		m.lookEvery(shortestStride)
		m.pause()
	}
}

// noteList is told how long a table's array has become. To find a length, gopher-lua may search all of it.
func (m *machine) noteList(length int) {
	if length > longList {
		m.lookEvery(shortStride)
	}
}

// noteCaptures is told how many variables a script's functions capture. For each of those, making a
// function searches a list of all that are captured already, which recursion can make long.
func (m *machine) noteCaptures(captures int) {
	const some, many = 16, 64
	if captures > many {
		m.lookEvery(shortestStride)
	} else if captures > some {
		m.lookEvery(shortStride)
	}
}

// lookEvery has the clock read at least that often from now on.
func (m *machine) lookEvery(steps int) {
	s := m.session
	s.stride = min(s.stride, steps)
	s.nextLook = min(s.nextLook, s.steps+s.stride)
}

// instructionHook is how the interpreter is metered: it asks its context whether it is done before
// every instruction.
type instructionHook struct {
	context.Context
	machine *machine
}

func (h *instructionHook) Done() <-chan struct{} {
	h.machine.spend(1)
	return nil
}

// builder makes a string whose length is not known beforehand, and pays as it grows.
type builder struct {
	machine *machine
	bytes   []byte
}

func (b *builder) add(s string) {
	needed := len(b.bytes) + len(s)
	if needed > cap(b.bytes) {
		room := max(needed, min(2*cap(b.bytes), maxString), 64)
		b.machine.allocateString(room)
		b.bytes = append(make([]byte, 0, room), b.bytes...)
	}
	b.bytes = append(b.bytes, s...)
}

func (b *builder) finish() string {
	b.machine.allocateString(len(b.bytes))
	return string(b.bytes)
}
