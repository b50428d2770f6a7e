package monitor

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// SlowAfter and slowEntries are Redis's defaults.
	SlowAfter   = 10 * time.Millisecond
	slowEntries = 128
	// slowGap is the least time between entries. In an overload every request is slow, and noting them all would add to it.
	slowGap = 10 * time.Millisecond
)

// SlowLog has the latest requests that were slow, from being read until their replies were next to be sent.
type SlowLog struct {
	// opensAt is the time.Duration since the server's start from which there may be another entry.
	opensAt atomic.Int64

	mu      sync.Mutex
	entries []slowEntry // the newest first
	nextID  int
}

// slowEntry holds no value, script or password: only a command's name and its first key.
type slowEntry struct {
	id         int
	at         time.Time
	took       time.Duration
	words      []string
	from, name string
}

// Admits reports whether there may be an entry, at a time since the server's start.
func (l *SlowLog) Admits(now time.Duration) bool {
	opens := l.opensAt.Load()
	return int64(now) >= opens && l.opensAt.CompareAndSwap(opens, int64(now+slowGap))
}

// Add notes a request from an address, on a connection with the given name.
func (l *SlowLog) Add(from, name string, took time.Duration, words []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := slowEntry{l.nextID, time.Now(), took, words, from, name}
	l.entries = slices.Insert(l.entries[:min(len(l.entries), slowEntries-1)], 0, entry)
	l.nextID++
}

// DescribeCall names a command and, if call is of that command, its first key.
func DescribeCall(spec *command.Spec, call *command.Call) []string {
	if spec == nil {
		spec = &UnknownCommand
	}
	words := []string{strings.ToUpper(spec.Name)}
	if call.Spec == spec && firstKey(call) != nil {
		words = append(words, Printable(firstKey(call)))
	}
	return words
}

// Serve serves SLOWLOG. Unless noReset is nil, it is the reply to RESET.
func (l *SlowLog) Serve(out *wire.Output, args command.Args, noReset *wire.Error) *wire.Error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case wire.Is(args[1], "len") && len(args) == 2:
		out.Int(int64(len(l.entries)))
	case wire.Is(args[1], "reset") && len(args) == 2:
		if noReset != nil {
			return noReset
		}
		l.entries = nil
		out.OK()
	case wire.Is(args[1], "get") && len(args) <= 3:
		n, ok := int64(10), true
		if len(args) == 3 {
			n, ok = wire.ParseInt(args[2])
		}
		if !ok || n < -1 {
			return wire.Errorf(wire.Err, "count should be greater than or equal to -1")
		}
		if n == -1 || n > int64(len(l.entries)) {
			n = int64(len(l.entries))
		}
		out.Array(int(n))
		for _, e := range l.entries[:n] {
			wire.WriteArray(out, e.id, int(e.at.Unix()), int(e.took.Microseconds()), e.words, e.from, e.name)
		}
	default:
		return command.ErrSubcommand(args)
	}
	return nil
}
