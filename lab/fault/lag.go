package fault

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// Lag is one way for a machine to limp: everything still works, but late.
type Lag struct {
	Name, About string
	// Sends is what happens to all that the machine sends. Its BytesPerSecond is for all links together.
	Sends     Link
	SyncDelay time.Duration
	// The process is stopped for about Pause, and then runs for about Gap, again and again.
	Pause, Gap time.Duration
}

// Lags lists the ways. A lack of CPU or of memory is imitated by what it does to a process.
var Lags = []Lag{
	{Name: "late-sends", About: "sends everything 100 ms late", Sends: Link{Delay: 100 * time.Millisecond}},
	{Name: "slightly-late", About: "sends everything 20 ms late", Sends: Link{Delay: 20 * time.Millisecond}},
	{Name: "lost-packets", About: "TCP has to send a tenth of its frames again", Sends: Link{Resent: 0.1}},
	{Name: "thin-link", About: "can send 1 Mbit/s", Sends: Link{BytesPerSecond: 125_000}},
	{Name: "slow-syncs", About: "syncs take 60 ms", SyncDelay: 60 * time.Millisecond},
	{Name: "starved", About: "gets a tenth of the CPU, as under a quota", Pause: 90 * time.Millisecond, Gap: 10 * time.Millisecond},
	{Name: "short-pauses", About: "pauses for 100 ms three times a second", Pause: 100 * time.Millisecond, Gap: 230 * time.Millisecond},
	{Name: "thrashing", About: "pauses for half of the time, and syncs take 15 ms, as when memory is short",
		SyncDelay: 15 * time.Millisecond, Pause: 70 * time.Millisecond, Gap: 70 * time.Millisecond},
}

// Link returns the condition of each of the machine's links, if it has the given number.
func (l Lag) Link(links int) Link {
	link := l.Sends
	link.BytesPerSecond /= links
	return link
}

// Stutter makes the pauses, if there are any, until the context ends.
func (l Lag) Stutter(ctx context.Context, freeze, thaw func()) {
	about := func(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }
	for l.Pause != 0 && ctx.Err() == nil {
		freeze()
		wait.For(ctx, about(l.Pause))
		thaw()
		wait.For(ctx, about(l.Gap))
	}
}

// resendDelay is about how long Linux takes to send a lost packet again, if a heartbeat follows it.
const resendDelay = 45 * time.Millisecond

// delay returns how late the next frame is.
func (l Link) delay() time.Duration {
	delay := l.Delay + rand.N(l.Jitter+1)
	if rand.Float64() < l.Resent {
		delay += resendDelay
	}
	return delay
}

// throttle takes as long as some bytes would on a link, but ends soon after the link has healed.
func throttle(ctx context.Context, bytes int, link func() Link) {
	for bytes > 0 && ctx.Err() == nil {
		rate := link().BytesPerSecond
		if rate == 0 {
			return
		}
		piece := min(bytes, rate/10+1)
		wait.For(ctx, time.Duration(piece)*time.Second/time.Duration(rate))
		bytes -= piece
	}
}
