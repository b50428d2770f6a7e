package e2e

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/devtest"
)

var hotScript = []string{"EVAL", "return redis.call('incr', KEYS[1])", "1", "hot"}

// offering is what became of some calls. Times are in milliseconds.
type offering struct {
	answered, refused []float64
	unknown           int
}

// offerHotScripts starts scripts on one key at a steady rate, however they are answered. Those of the first second do not count.
func offerHotScripts(c *client.Client, perSecond float64, counted time.Duration) (o offering) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for began, sent := time.Now(), 0; time.Since(began) < time.Second+counted; time.Sleep(time.Millisecond) {
		var due []*client.Call
		for asked := time.Now(); float64(sent) < asked.Sub(began).Seconds()*perSecond; sent++ {
			call := &client.Call{Timeout: time.Second, Done: func(call *client.Call) {
				defer calls.Done()
				mu.Lock()
				defer mu.Unlock()
				switch taken := time.Since(asked).Seconds() * 1000; {
				case errors.Is(call.Err, client.ErrUnknown):
					o.unknown++
				case asked.Sub(began) < time.Second:
				case call.Err == nil:
					o.answered = append(o.answered, taken)
				default:
					o.refused = append(o.refused, taken)
				}
			}}
			call.Do(hotScript...)
			due = append(due, call)
		}
		calls.Add(len(due))
		c.Start(due...)
	}
	calls.Wait()
	return o
}

// BenchmarkOverloadOfAHotKeysScripts offers the Go client four times what a closed loop gets.
func BenchmarkOverloadOfAHotKeysScripts(b *testing.B) {
	const lasting = 3 * time.Second
	s := newStorm(b, false, 0)
	c, err := client.Dial(b.Context(), client.Options{Addrs: s.Address()})
	devtest.Must(b, err)
	defer c.Close()
	var loop sync.WaitGroup
	var done atomic.Int64
	end := time.Now().Add(lasting)
	for range 256 {
		loop.Go(func() {
			for time.Now().Before(end) {
				if _, err := c.Do(b.Context(), hotScript...); err == nil {
					done.Add(1)
				}
			}
		})
	}
	loop.Wait()
	peak, before := float64(done.Load())/lasting.Seconds(), s.elections(b)
	o := offerHotScripts(c, 4*peak, lasting)
	b.ReportMetric(peak, "peak/s")
	b.ReportMetric(100*float64(len(o.answered))/float64(done.Load()), "%-of-peak")
	b.ReportMetric(quantile(o.answered, 0.99), "answer-p99-ms")
	b.ReportMetric(quantile(o.refused, 0.99), "refusal-p99-ms")
	b.ReportMetric(float64(o.unknown), "unknown")
	b.ReportMetric(s.elections(b)-before, "elections")
}
