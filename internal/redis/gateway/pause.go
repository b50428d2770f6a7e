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
	// drainTime is how long it takes, after a pause, to read what has waited in the sockets.
	drainTime = 200 * time.Millisecond
)

// pauseWatch notices that the process has been frozen. The writes that waited meanwhile are overdue,
// and their senders may have given up without hanging up, so they are refused.
type pauseWatch struct {
	log   *slog.Logger
	start time.Time
	// These are durations since start. woke is the end of the last pause, or zero.
	pulse, woke atomic.Int64
	count       atomic.Uint64
}

func newPauseWatch(log *slog.Logger) *pauseWatch { return &pauseWatch{log: log, start: time.Now()} }

// instant puts a time on the clock that callers' senders go by. To them zero is "never", so it starts well above that.
func (p *pauseWatch) instant(t time.Time) mono.Time { return mono.Time(t.Sub(p.start) + time.Second) }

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
	elapsed := now.Sub(p.start)
	gap := elapsed - time.Duration(p.pulse.Load())
	if gap > longestGap {
		// This comes before the pulse, so that sleptOn sees one sign of the pause or the other.
		p.woke.Store(int64(elapsed))
		p.count.Add(1)
		p.log.Warn("this gateway was paused", "for", gap.Round(time.Millisecond))
	}
	p.pulse.Store(int64(elapsed))
}

// sleptOn reports whether a command that was read at the given time may have sat out a pause.
func (p *pauseWatch) sleptOn(received, now time.Time) bool {
	if now.Sub(p.start)-time.Duration(p.pulse.Load()) > longestGap {
		return true
	}
	woke := time.Duration(p.woke.Load())
	return woke != 0 && received.Sub(p.start) < woke+drainTime
}
