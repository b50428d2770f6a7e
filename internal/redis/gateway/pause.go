package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

const (
	pulseEvery = 100 * time.Millisecond
	// longestGap is the longest that the process may stand still without it counting as a pause.
	longestGap = time.Second
	// longestStall is the longest that it may do so without reads having to wait for the writes in the sockets.
	longestStall = 250 * time.Millisecond
	// drainTime is how long it takes, after a pause, to read what has waited in the sockets.
	drainTime = 200 * time.Millisecond
)

// pauseWatch notices that the process has been frozen. The writes that waited meanwhile are overdue,
// and their senders may have given up without hanging up, so they are refused.
type pauseWatch struct {
	log   *slog.Logger
	start time.Time
	// pulse is when the process was last seen to run.
	pulse atomic.Pointer[time.Time]
	// pause is the last gap of over longestGap, and stall the last of over longestStall. Each is nil until then.
	pause, stall atomic.Pointer[gap]
	count        atomic.Uint64
}

func newPauseWatch(log *slog.Logger) *pauseWatch {
	p := &pauseWatch{log: log, start: time.Now()}
	p.pulse.Store(&p.start)
	return p
}

// gap is the time between two signs of life.
type gap struct{ from, to time.Time }

// length goes by the time of day as well, since Go's own clock stands still while the machine is suspended.
func (g gap) length() time.Duration { return max(g.to.Sub(g.from), g.to.Round(0).Sub(g.from)) }

// mayHaveHeld reports whether a command that was read at the given time may have sat out the gap.
func (g *gap) mayHaveHeld(received time.Time) bool { return g != nil && received.Sub(g.to) < drainTime }

// instant puts a time on the clock that callers' senders go by. To them zero is "never", so it starts well above that.
func (p *pauseWatch) instant(t time.Time) mono.Time { return mono.Time(t.Sub(p.start) + time.Second) }

// timeOf undoes instant.
func (p *pauseWatch) timeOf(t mono.Time) time.Time {
	return p.start.Add(time.Duration(t) - time.Second)
}

func (p *pauseWatch) run(ctx context.Context) {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.beat(time.Now())
		case <-ctx.Done():
			return
		}
	}
}

func (p *pauseWatch) beat(now time.Time) {
	// A gap is noted before the pulse, so that whoever asks sees one sign of it or the other.
	last := &gap{*p.pulse.Load(), now}
	if last.length() > longestStall {
		p.stall.Store(last)
	}
	if last.length() > longestGap {
		p.pause.Store(last)
		p.count.Add(1)
		p.log.Warn("this gateway was paused", "for", last.length().Round(time.Millisecond))
	}
	p.pulse.Store(&last.to)
}

// sleptOn reports whether a command that was read at the given time may have sat out a pause.
func (p *pauseWatch) sleptOn(received, now time.Time) bool {
	return gap{*p.pulse.Load(), now}.length() > longestGap || p.pause.Load().mayHaveHeld(received)
}

// stallBefore returns the stall through which input that is read now may have sat in its socket, or nil.
func (p *pauseWatch) stallBefore(now time.Time) *gap {
	if open := (gap{*p.pulse.Load(), now}); open.length() > longestStall {
		return new(open)
	}
	if last := p.stall.Load(); last.mayHaveHeld(now) {
		return last
	}
	return nil
}

// untilDrained returns for how much longer the sockets may hold writes that have sat out a stall, and will still be sent.
// Those that have sat out a pause are refused if they are read in time, so then nothing may delay the reading.
func (p *pauseWatch) untilDrained(now time.Time) time.Duration {
	if stall := p.stallBefore(now); stall != nil && !p.sleptOn(now, now) {
		return drainTime - now.Sub(stall.to)
	}
	return 0
}
