package fair

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// Brake slows floods of writes while anybody else is writing. Turns are not enough, since a write that has started cannot be
// overtaken: on the links, in the followers, in the kernel or on the disks. It is for the members of one Rota.
//
// A sale that wants more than the process can do looks just like a flood, so what a flood loses depends on its size. As a rule
// it only keeps to a window, which leaves the queues short and the processors busy. Beside much larger writers it
// yields, and gets the processors' headroom. Either way it may keep its own usual rate.
type Brake struct {
	now      func() time.Duration
	headroom *headroom
	// sinceFailover is as in NewBrake.
	sinceFailover func() time.Duration
	// quickestNow is the time.Duration of the quickest commit since the last review.
	quickestNow atomic.Int64

	mu sync.Mutex
	// writers has the floods, and the clients that have lately written. floods counts those that yield.
	writers    []*writer
	floods     int
	reviewedAt time.Duration
	// flooding is their writes a second, in all.
	flooding float64
	// quickest is about the least that a commit has lately taken, and at least quickCommit.
	quickest time.Duration
}

const (
	reviewEvery, windowPoll = 20 * time.Millisecond, 500 * time.Microsecond
	// A client may keep usualWrites under way for each processor. Where no commit is as quick as quickCommit, that grows in proportion.
	usualWrites, quickCommit = 32, time.Millisecond
	// excusedFor is how long a backlog may be due to an outage. By then the Go client has given up on all of it.
	excusedFor = 5 * time.Second
)

// NewBrake returns a brake that knows of no flood. behind is as in Capacity. sinceFailover says how long ago an outage ended here, and takes no lock.
func (l *Ledger) NewBrake(behind func() bool, sinceFailover func() time.Duration) *Brake {
	b := &Brake{now: l.Now, sinceFailover: sinceFailover, headroom: &headroom{processors: float64(runtime.GOMAXPROCS(0)), demand: processDemand, behind: behind}}
	b.quickestNow.Store(math.MaxInt64)
	return b
}

// Writes stands for a client's writes that are under way.
type Writes struct {
	of *writer
	// steps is zero unless they are those of one request across slots.
	steps int64
}

// Begin counts so many more of a member's writes as under way. End must follow for each.
func (b *Brake) Begin(m *Member, writes int) Writes {
	w, now := m.writer(), b.now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.review(now); !w.listed {
		w.listed, b.writers = true, append(b.writers, w)
	}
	if w.begin(writes, m.Backlog, now); w.braked {
		m.owed, w.slowed = m.owed+writes, true
	} else {
		w.earn(w.income, now)
		w.credit = max(w.credit-float64(writes), 0)
	}
	return Writes{of: w}
}

// BeginSpan is Begin for one request that takes so many writes, which one End follows.
func (b *Brake) BeginSpan(m *Member, writes int) Writes {
	w := b.Begin(m, writes)
	w.steps = int64(writes)
	w.of.inSpans.Add(w.steps)
	return w
}

// End may be called on any goroutine, under any lock. On the zero Writes it does nothing.
func (w Writes) End() {
	if w.of != nil {
		w.of.underWay.Add(-max(w.steps, 1))
	}
	if w.steps > 0 {
		w.of.inSpans.Add(-w.steps)
	}
}

// Refused comes before End for a write that has been turned down because its user is at a limit.
func (w Writes) Refused() {
	if w.of != nil {
		w.of.refusals.Add(max(w.steps, 1))
	}
}

// Lapsed comes before End for a write whose deadline had passed, so that it never started. It is not paid for. Otherwise a flood's
// backlog would be turned down no faster than it could have been run, and its sender would not hear in time that nothing had happened.
func (w Writes) Lapsed() {
	if w.of != nil {
		w.of.lapsed.Add(1)
	}
}

// Committed is told how long a write took. It may be called on any goroutine.
func (b *Brake) Committed(took time.Duration) {
	// A race only leaves a slightly slower one.
	if int64(took) < b.quickestNow.Load() {
		b.quickestNow.Store(int64(took))
	}
}

// Slowed returns how many floods are yielding to larger writers.
func (b *Brake) Slowed() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.review(b.now())
	return b.floods
}

// review decides, if it is time to, who is a flood and what each client earns.
func (b *Brake) review(now time.Duration) {
	passed := now - b.reviewedAt
	if passed < reviewEvery {
		return
	}
	b.reviewedAt = now
	// It rises slowly, so that a flood is found before its own queue passes for slow disks.
	if quickest := time.Duration(b.quickestNow.Swap(math.MaxInt64)); quickest < math.MaxInt64 {
		b.quickest = max(min(quickest, cmp.Or(b.quickest+b.quickest/256, quickest)), quickCommit)
	}
	excused := b.sinceFailover() < excusedFor
	usual, largest := usualWrites*b.headroom.processors*ratio(b.quickest, quickCommit), 0
	for _, w := range b.writers {
		w.endPeriod(now, passed)
		if w.user.fastest = 0; !w.flood {
			largest = max(largest, w.backlog)
		}
	}
	var others float64
	for _, w := range b.writers {
		excess := float64(w.backlog)/usual - 1
		if w.backlog < largest*3/4 || excused && !w.flood {
			// A flood makes everybody's writes pile up, so this counts only once that has been slowed. So does an outage.
			excess = min(excess, 0)
		}
		if w.judge(passed, excess); !w.flood {
			w.user.fastest, others = max(w.user.fastest, w.recent), others+w.load
		}
		w.user.fastest = max(w.user.fastest, w.pace)
	}
	b.floods, b.flooding = 0, 0
	b.writers = slices.DeleteFunc(b.writers, func(w *writer) bool {
		if w.restrain(usual, others); w.yields() {
			b.floods, b.flooding = b.floods+1, b.flooding+w.finishing
		}
		w.listed = w.strikes > 0 || w.recent >= 1
		return !w.listed
	})
}

// Hold waits until a member that Owes may write again, or until ctx ends.
func (b *Brake) Hold(ctx context.Context, m *Member) {
	w := m.writer()
	select {
	case w.gate <- struct{}{}:
		defer func() { <-w.gate }()
	case <-ctx.Done():
		return
	}
	for {
		short, flooding := b.settle(w, m.owed)
		if b.headroom.adjust(b.now(), flooding); short == 0 {
			m.owed = 0
			return
		}
		if !wait.For(ctx, short) {
			return
		}
	}
}

// settle takes a debt from a client's credit, unless its window has room. Or else it returns how long to wait before asking again.
func (b *Brake) settle(w *writer, owed int) (short time.Duration, flooding float64) {
	now := b.now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.review(now); !w.braked || w.underWay.Load() < w.window {
		return 0, b.flooding
	}
	rate, longest := w.income, windowPoll
	if w.yields() {
		rate, longest = max(rate, b.headroom.rate()/float64(b.floods)), reviewEvery
	}
	if w.earn(rate, now); w.credit < 0 {
		w.held, w.slowed = true, true
		return min(times(-w.credit/rate, time.Second)+1, longest), b.flooding
	}
	w.credit -= float64(int64(owed) - w.lapsed.Swap(0))
	return 0, b.flooding
}

func (m *Member) writer() *writer { return m.share.parent.writer }

// Owes reports whether the member is a flood's, and should go to Brake.Hold as soon as it keeps nobody else waiting.
func (m *Member) Owes() bool {
	const worthAWait = 32 // Smaller batches cost more for each write.
	return m.owed >= worthAWait
}

// Congested reports whether the member's client has so many writes under way that its pipelines should wait for their own.
// Requests across slots do not count, since they wait unsent in a window of their own.
func (m *Member) Congested() bool {
	w := m.writer()
	return w.underWay.Load()-w.inSpans.Load() > max(w.mostUnderWay.Load(), leastBacklog)
}

// CountReads is told of the member's reads.
func (m *Member) CountReads(n int) { m.writer().reads.Add(int64(n)) }

func times(x float64, d time.Duration) time.Duration { return time.Duration(x * float64(d)) }
func ratio(a, b time.Duration) float64               { return float64(a) / float64(b) }
