package workload

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/lab/history"
)

// A history shows no elections, so its check must let every hold end as late as one could make it. The timekeepers
// find out whether there was any. If not, they allow only what the oscillators cost.

// OnTime is the promise that they check.
const OnTime = "under one leader, a hold is at most 0.04% and 0.15 ms late"

const timekeepers, firstTimekeeper = 4, 60

type punctuality struct {
	mu      sync.Mutex
	verdict history.Verdict
}

// Punctuality returns the timekeepers' verdict so far.
func (l *Load) Punctuality() history.Verdict {
	l.punctuality.mu.Lock()
	defer l.punctuality.mu.Unlock()
	return l.punctuality.verdict
}

func (l *Load) startTimekeepers(run string) {
	l.punctuality.verdict.Promise = OnTime
	for i := range timekeepers {
		// Short holds fit between faults, and long ones show a slow clock.
		a, ttl, turn := l.newActor(firstTimekeeper+i), 50*time.Millisecond<<(2*i), 0
		l.repeat(every(ProbeEvery), func() {
			turn++
			a.timeHold(fmt.Sprintf("{timed%s.%d.%d}", run, i, turn), ttl)
		})
	}
}

// timeHold reads a hold as soon as it must be gone. A busy machine only delays that read, so it cannot fail by chance.
func (a *actor) timeHold(key string, ttl time.Duration) {
	before, known := a.termOf(key)
	if !known || a.do(set(history.Access{Key: key, Then: history.Set, Value: a.Unique("timed"), TTL: ttl})).Outcome != history.Done {
		return
	}
	end := oscillator() + ttl
	for due := end + ttl/2500 + 150*time.Microsecond; oscillator() < due; {
		if !a.sleep(due - oscillator()) {
			return
		}
	}
	late := oscillator() - end
	read := a.do(Read(key))
	if after, known := a.termOf(key); !known || after != before || !read.Answered() {
		return
	}
	a.punctuality.mu.Lock()
	defer a.punctuality.mu.Unlock()
	if a.punctuality.verdict.Checked++; read.Keys[0].Saw.Present {
		a.punctuality.verdict.Fail("a hold of %v is there %v after its time: %v", ttl, late, read)
	}
}

// A term is one leader's time in office.
type term struct {
	generation uint32
	epoch      uint64
}

// termOf reads the present one from a ticket for a request across slots.
func (l *Load) termOf(key string) (_ term, known bool) {
	request := basket.Request{Clauses: []basket.Clause{{Verb: basket.Delete, Key: []byte(key)}}}
	request.Key = []byte(key)
	open := basket.NewCoordinator(&request, [16]byte{}, clientTimeout).Start()[0].Args
	reply, err := l.client.Do(l.ctx, string(open[0]), string(open[1]), string(open[2]))
	body, _ := reply.(string)
	r := codec.NewReader([]byte(body))
	ruling := basket.ReadRuling(&r)
	return term{ruling.Generation, ruling.Ticket.Epoch}, err == nil && r.Finish() == nil && ruling.Standing == basket.Begun
}

// oscillator reads the clock that nodes go by. Go's own may be slewed by more than 0.04%.
func oscillator() time.Duration {
	var raw unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw); err != nil {
		panic(err)
	}
	return time.Duration(raw.Nano())
}
