package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// lags is the ways in which a machine can limp: everything still works, but late.
var lags = map[string]func(*node){
	"late sends":    func(n *node) { n.limp.delay = n.w.scaled(100 * time.Millisecond) },
	"slightly late": func(n *node) { n.limp.delay = n.w.scaled(10 * time.Millisecond) },
	"lost packets":  func(n *node) { n.limp.resendOdds = 0.1 },
	"thin link":     func(n *node) { n.limp.perByte = n.w.scaled(8 * time.Microsecond) },
	"thin link with a fair queue": func(n *node) {
		n.limp.perByte = n.w.scaled(8 * time.Microsecond)
		n.limp.fair = true
	},
	"slow syncs":     func(n *node) { n.limp.sync = n.w.scaled(100 * time.Millisecond) },
	"starved of CPU": func(n *node) { n.stutter(45*time.Millisecond, 5*time.Millisecond) },
	"short pauses":   func(n *node) { n.stutter(100*time.Millisecond, 200*time.Millisecond) },
	"memory pressure": func(n *node) {
		n.limp.sync = n.w.scaled(15 * time.Millisecond)
		n.stutter(70*time.Millisecond, 70*time.Millisecond)
	},
}

func init() {
	for name, lag := range lags {
		lastingFaults["lasting lag: "+name] = lag
	}
}

// limp is how a machine lags. The zero value is health.
type limp struct {
	// delay is added to all that it sends, and sync to every sync.
	delay, sync time.Duration
	// resendOdds is the chance that TCP has to send a packet again, which holds up those behind it.
	resendOdds float64
	// busy makes that take no time, as it nearly does when the next packet follows at once.
	busy bool
	// packets counts those for each node, since its node last asked.
	packets [maxNodes]struct{ sent, repeated int }
	// perByte is how long its link takes over each byte. The link is busy until wireFreeAt.
	perByte, wireFreeAt time.Duration
	// fair lets heartbeats pass the data that waits for the link.
	fair bool
	// stutter identifies the series of pauses that it is in, if any.
	stutter *int
}

// scaled turns a time that suits the default lease into one that suits this world's.
func (w *world) scaled(d time.Duration) time.Duration { return d * w.lease / (350 * time.Millisecond) }

// holdUp returns how much later than usual a packet from this node arrives, or false if its queue is full.
func (n *node) holdUp(to *node, class core.Traffic, bytes int) (time.Duration, bool) {
	const headerBytes = 66
	w, l := n.w, &n.limp
	late := l.delay
	count := &l.packets[to.id-1]
	count.sent++
	if w.chance(l.resendOdds) {
		count.sent++
		count.repeated++
		if !l.busy {
			late += w.scaled(pick[time.Duration](w.rand, 45, 45, 45, 200) * time.Millisecond)
		}
	}
	passes := l.fair && class == core.LeaseTraffic
	if l.perByte == 0 || passes {
		return late, true
	}
	if l.wireFreeAt > w.now+w.leases(4) {
		return 0, false
	}
	l.wireFreeAt = max(l.wireFreeAt, w.now) + time.Duration(bytes+headerBytes)*l.perByte
	return late + l.wireFreeAt - w.now, true
}

// Loss implements core.Net.
func (n *node) Loss(to quorum.NodeID) float64 {
	count := &n.limp.packets[to-1]
	loss := float64(count.repeated) / float64(max(count.sent, 1))
	count.sent, count.repeated = 0, 0
	return loss
}

// stutter pauses a node again and again, for about the given times, until it stops limping.
func (n *node) stutter(pause, gap time.Duration) {
	w, series := n.w, new(int)
	about := func(d time.Duration) time.Duration { return w.scaled(d*3/4 + w.upTo(d/2)) }
	var next func()
	next = func() {
		if n.limp.stutter != series {
			return
		}
		length := about(pause)
		if n.awake() {
			n.pause(length)
		}
		w.after(length+about(gap), next)
	}
	n.limp.stutter = series
	next()
}

// lagAWhile lasts long enough, at times, for the node to be set aside in the middle of a storm.
func (n *node) lagAWhile() {
	w := n.w
	name := pick(w.rand, slices.Sorted(maps.Keys(lags))...)
	w.say(n, "%s", name)
	lags[name](n)
	w.after(2*w.while(), func() { n.limp = limp{} })
}
