package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// OneHolder is the promise that Locks checks.
const OneHolder = "a lock never has two holders"

// Locks uses locks as the usual Redis libraries do, and notes when each holder believed that it had one.
// It knows nothing of the store, so Redis can be judged by it too. The zero value is ready.
type Locks struct {
	mu      sync.Mutex
	tenures map[string][]tenure
}

// A tenure starts when the grant arrives. It ends when the release is sent, or when the lock's time is
// up, counted from the sending of the last request that was granted.
type tenure struct {
	holder      string
	from, until time.Time
}

// Use tries once for a lock. If it gets it, it works, extends the lock, works again and releases it. The
// holder must be unique. Do sends a command, and reports whether it was answered as done.
func (l *Locks) Use(name, holder string, ttl time.Duration, work func(), do func(Command) bool) {
	asked := time.Now()
	if !do(set(history.Access{Key: name, If: history.Absent, Then: history.Set, Value: holder, TTL: ttl})) {
		return
	}
	t := tenure{holder: holder, from: time.Now(), until: asked.Add(ttl)}
	work()
	asked = time.Now()
	if do(ifStillHeld(history.Access{Key: name, IfValue: holder, Then: history.Expire, TTL: ttl}, "PEXPIRE", name, milliseconds(ttl))) {
		t.until = asked.Add(ttl)
	}
	work()
	if now := time.Now(); now.Before(t.until) {
		t.until = now
	}
	do(ifStillHeld(history.Access{Key: name, IfValue: holder, Then: history.Delete}, "DEL", name))

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tenures == nil {
		l.tenures = make(map[string][]tenure)
	}
	if t.from.Before(t.until) {
		l.tenures[name] = append(l.tenures[name], t)
	}
}

func ifStillHeld(a history.Access, command ...string) Command {
	const source = `if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call(unpack(ARGV, 2)) end return 0`
	a.If = history.ValueIs
	return single(a, oneOrRefused, eval(source, []string{a.Key}, append([]string{a.IfValue}, command...)...)...)
}

// Verdict looks for tenures that overlap. Call it when every Use has returned.
func (l *Locks) Verdict() history.Verdict {
	v := history.Verdict{Promise: OneHolder}
	for name, tenures := range l.tenures {
		slices.SortFunc(tenures, func(a, b tenure) int { return a.from.Compare(b.from) })
		var lastToEnd tenure
		for _, t := range tenures {
			v.Checked++
			if t.from.Before(lastToEnd.until) {
				v.Fail("%s was granted to %s while %s had it for another %v", name, t.holder, lastToEnd.holder, lastToEnd.until.Sub(t.from))
			}
			if t.until.After(lastToEnd.until) {
				lastToEnd = t
			}
		}
	}
	return v
}

const lockers, firstLocker = 6, 83

// startLockers adds clients that race for three locks through the gateways. Some work for longer than their
// lock lasts. The locks change their names now and then, which keeps the checker's searches short.
func (l *Load) startLockers(run string) {
	const nameLasts = 5 * time.Second
	for i := range lockers {
		a := &actor{Load: l, random: rand.New(rand.NewPCG(l.cfg.Seed, uint64(firstLocker+i)))}
		work := func() { a.sleep(a.think() * time.Duration(1+a.random.IntN(40))) }
		l.repeat(every(10*time.Millisecond), func() {
			conn, err := a.connectAny(l.cfg.Gateways)
			if err != nil {
				return
			}
			defer conn.Close()
			do := func(c Command) bool {
				_ = conn.SetDeadline(time.Now().Add(clientTimeout))
				return conn.brokeAt == 0 && conn.Do(c).Outcome == history.Done
			}
			for conn.brokeAt == 0 && a.sleep(4*a.think()) {
				name := fmt.Sprintf("lock%s.%d.%d", run, l.Now()/nameLasts, a.random.IntN(3))
				l.locks.Use(name, l.Unique("holder"), time.Duration(100+a.random.IntN(1400))*time.Millisecond, work, do)
			}
		})
	}
}
