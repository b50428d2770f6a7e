package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

func TestARollingRestartFailsNoRequest(t *testing.T) {
	f := start(t, 5, 32)
	if sale := f.play(f.roll); sale.Summary.Failed.Count+sale.Summary.Unknown.Count > 0 {
		t.Errorf("requests failed: %v", sale.Failures)
	}
}

// roll restarts the nodes one by one, as an operator would, and waits for their leaders to return.
func (f *fleet) roll() {
	for _, n := range f.Nodes() {
		f.must(n.Restart(f.ctx()))
		f.must(f.WaitHealthy(f.ctx()))
	}
	f.awaitEven()
}

// BenchmarkChange compares the sale during a change of the fleet with the sale before it.
// Run it with -long, for the full rate.
func BenchmarkChange(b *testing.B) {
	for _, change := range []struct {
		name string
		join int
		make func(*fleet)
	}{
		{"rebalance", 5, func(f *fleet) { f.tutti("rebalance", "--wait") }},
		{"rolling restart", 0, (*fleet).roll},
	} {
		b.Run(change.name, func(b *testing.B) {
			const calm = 5 * time.Second
			f := launch(b, 5, 4096)
			f.Load.Stop()
			if change.join > 0 {
				f.add(change.join)
			}
			var began, ended time.Time
			sale := f.play(func() {
				time.Sleep(calm + time.Second)
				began = time.Now()
				change.make(f)
				ended = time.Now()
			})
			before, during := sale.Between(began.Add(-calm), began), sale.Between(began, ended.Add(time.Second))
			b.ReportMetric(float64(ended.Sub(began)), "ns/op")
			b.ReportMetric(float64(during.Failed.Count+during.Unknown.Count), "failed")
			for phase, s := range map[string]onsale.Summary{"before": before, "during": during} {
				b.ReportMetric(s.Holds.P99, "hold-p99-ms-"+phase)
				b.ReportMetric(max(s.Holds.Max, s.Reads.Max), "max-ms-"+phase)
			}
		})
	}
}

// BenchmarkFailover measures how long an ensemble answers nothing after its leader freezes,
// lease included. Sealing costs what differs, so the number of keys should not matter.
func BenchmarkFailover(b *testing.B) {
	for _, keys := range []int{200, 1_000_000} {
		b.Run(fmt.Sprint("keys=", keys), func(b *testing.B) {
			f := launch(b, 5, 1)
			c, err := client.Dial(f.ctx(), client.Options{Addrs: f.Address()})
			f.must(err)
			defer c.Close()
			for first := 0; first < keys; first += 200 {
				args := []string{"MSET"}
				for i := first; i < first+200; i++ {
					args = append(args, fmt.Sprintf("{%d}%d", first, i), "sold")
				}
				_, err := c.Do(f.ctx(), args...)
				f.must(err)
			}
			for b.Loop() {
				b.StopTimer()
				f.must(f.WaitHealthy(f.ctx()))
				f.tutti("rebalance", "--wait")
				leader := f.leaderOf("seat")
				leader.Freeze()
				b.StartTimer()
				_, err := c.Do(f.ctx(), "GET", "seat")
				f.must(err)
				leader.Thaw()
			}
			f.must(f.Audit(f.ctx()).Err())
		})
	}
}
