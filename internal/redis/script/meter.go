package script

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// What one request may use. The scripts of one transaction share it.
const (
	// MaxSteps counts operators and statements. All other work is paid for in the same unit, so this
	// bounds a script's running time too. BenchmarkHostile shows how well.
	MaxSteps = 500_000
	// MaxMemory counts all that is allocated, whether or not it is still in use.
	MaxMemory = 8 << 20
	// A script's write is applied under a lane's lock, so it must be smaller than a command's.
	MaxChangedKeys  = 1024
	MaxChangedBytes = table.MaxValueBytes + 64<<10
)

const (
	// Slice is how long a script runs between calls of Session.Pause.
	Slice = 200 * time.Microsecond
	// stride is how many steps pass between looks at the clock.
	stride = 256
	// briefSteps take far less than a Slice, unless the machine is busy.
	briefSteps = 2000
	// briefMemory is what may be allocated before the first pause, in which many scripts may be kept waiting.
	briefMemory = 256 << 10
)

var (
	errSteps   = overLimit("took more than %d steps", MaxSteps)
	errMemory  = overLimit("allocated more than %d bytes", MaxMemory)
	errChanges = overLimit("wrote more than %d keys or %d bytes", MaxChangedKeys, MaxChangedBytes)
)

func overLimit(what string, limits ...any) *wire.Error {
	return wire.Errorf(wire.Err, "the script "+what+stopped, limits...)
}

const stopped = ", so it was stopped and has changed nothing"

// IsFailure tells the error of a script that has failed, or was stopped at a limit, from one that a script has returned.
func IsFailure(err *wire.Error) bool {
	return strings.HasSuffix(err.Text, stopped) || strings.Contains(err.Text, lua.ChunkName+":")
}

// stop ends a run or a compilation, in a way that pcall cannot catch.
func stop(reason *wire.Error) { panic(reason) }

// reasonFor words what a run or a compilation has panicked with.
func reasonFor(failure any) *wire.Error {
	switch failure := failure.(type) {
	case *wire.Error:
		return failure
	case lua.Excess:
		return overLimit("%s", failure)
	}
	return errorReply(fmt.Sprintf("ERR the Lua interpreter failed, and the script has changed nothing: %.200v", failure))
}

// onOwnStack does work on a goroutine that ends with it, and whose stack is then freed. The caller's
// belongs to a connection, which would keep megabytes of stack for as long as it is idle. iter.Pull
// switches goroutines directly, without a wait in Go's scheduler, and passes a panic on.
func onOwnStack(work func()) {
	run, _ := iter.Pull(func(func(struct{}) bool) { work() })
	run()
}

// flatGlobals lead to no function that can recurse, except as far as one pattern does.
var flatGlobals = strings.Fields("KEYS ARGV redis server string math bit assert error ipairs next pairs select tonumber tostring type unpack")

func isFlatGlobal(name string) bool { return slices.Contains(flatGlobals, name) }

var epoch = time.Now()

// pacer cuts running time into slices. It never decides whether a script succeeds.
type pacer struct {
	// sliceBegan is measured from epoch.
	sliceBegan time.Duration
	// sliceUsed is how much of the slice had passed at suspend.
	sliceUsed time.Duration
}

func (p *pacer) resume()  { p.sliceBegan = time.Since(epoch) - p.sliceUsed }
func (p *pacer) suspend() { p.sliceUsed = time.Since(epoch) - p.sliceBegan }

// pace pauses if the slice is over, after that many steps in all.
func (p *pacer) pace(steps int, pause func() *wire.Error) {
	if time.Since(epoch)-p.sliceBegan < Slice {
		return
	}
	// If little has been done, a slow slice is the fault of a busy machine.
	if steps < briefSteps {
		p.sliceBegan = time.Since(epoch)
	} else {
		p.pause(pause)
	}
}

func (p *pacer) pause(pause func() *wire.Error) {
	if err := pause(); err != nil {
		stop(err)
	}
	p.sliceBegan = time.Since(epoch)
}

// checkLimits is the interpreter's Check.
func (m *machine) checkLimits() {
	s := m.session
	s.used = m.Used
	switch {
	case m.Used.Memory > MaxMemory:
		stop(errMemory)
	case m.Used.Steps > MaxSteps:
		stop(errSteps)
	case m.Used.Memory > m.CheckAt.Memory:
		s.pacer.pause(s.Pause)
	default:
		s.pacer.pace(m.Used.Steps, s.Pause)
	}
	m.planCheck()
}

func (m *machine) planCheck() {
	m.CheckAt = lua.Usage{Steps: min(m.Used.Steps+stride, MaxSteps), Memory: MaxMemory}
	if m.Used.Memory <= briefMemory {
		m.CheckAt.Memory = briefMemory
	}
}

// inPieces does slow work on a string a little at a time, so that there can be pauses in between.
func (m *machine) inPieces(s string, bytesPerStep int, work func(piece string)) {
	for s != "" {
		piece := s[:min(len(s), stride*bytesPerStep)]
		m.Spend(1 + len(piece)/bytesPerStep)
		work(piece)
		s = s[len(piece):]
	}
}

// builder makes a string whose length is not known beforehand, and pays as it grows.
type builder struct {
	machine *machine
	text    strings.Builder
}

func (b *builder) add(s string) {
	b.reserve(len(s))
	b.text.WriteString(s)
}

func (b *builder) reserve(more int) {
	needed := b.text.Len() + more
	if needed <= min(b.text.Cap(), lua.MaxString) {
		return
	}
	room := max(needed, min(2*b.text.Cap(), lua.MaxString), 32)
	b.machine.AllocateString(room)
	sofar := b.text.String()
	b.text.Reset()
	b.text.Grow(room)
	b.text.WriteString(sofar)
}

func (b *builder) value() lua.Value { return lua.String(b.text.String()) }
