package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// BenchmarkSlowDisk sends 500 orders, holds and reads a second to five nodes, of which one gets a bad disk after a calm start.
func BenchmarkSlowDisk(b *testing.B) {
	const perSecond, calm, troubled = 500, 5 * time.Second, 12 * time.Second
	for _, spoil := range []struct {
		name string
		at   func(s *fault.State, since time.Duration)
	}{
		{"stalls-a-tenth-of-each-second", func(s *fault.State, since time.Duration) { s.Stalled = since%time.Second < 100*time.Millisecond }},
		{"three-syncs-a-second", func(s *fault.State, _ time.Duration) { s.SyncDelay = time.Second / 3 }},
	} {
		b.Run(spoil.name, func(b *testing.B) {
			var disk fault.Switch
			cluster := devtest.Start(b, devcluster.Config{Nodes: 5, Ensembles: 4096, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
				if n.Index > 0 {
					return nil
				}
				return disk.Attach(cmd)
			}})
			c, err := client.Dial(b.Context(), client.Options{Addrs: cluster.Address()})
			devtest.Must(b, err)
			defer c.Close()
			time.Sleep(5 * time.Second) // for the leaders to take their places

			var mu sync.Mutex
			var calls sync.WaitGroup
			waits, failed := map[string][]float64{}, 0
			began := time.Now()
			for n := 0; time.Since(began) < calm+troubled; n++ {
				time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / perSecond)))
				phase := "calm"
				if since := time.Since(began) - calm; since > 0 {
					if phase = "bad"; n%5 == 0 {
						disk.Change(func(s *fault.State) { spoil.at(s, since) })
					}
				}
				for kind, call := range requestsOfEachKind(b.Context(), c, n) {
					calls.Go(func() {
						sent := time.Now()
						err := call()
						mu.Lock()
						defer mu.Unlock()
						if waits[phase+"-"+kind] = append(waits[phase+"-"+kind], time.Since(sent).Seconds()*1000); err != nil {
							failed++
						}
					})
				}
			}
			calls.Wait()
			disk.Change(func(s *fault.State) { *s = fault.State{} })
			for name, all := range waits {
				b.ReportMetric(quantile(all, 0.99), name+"-p99-ms")
				b.ReportMetric(slices.Max(all), name+"-longest-ms")
			}
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// requestsOfEachKind returns some whose keys are fresh.
func requestsOfEachKind(ctx context.Context, c *client.Client, n int) map[string]func() error {
	do := func(args ...string) func() error {
		return func() error { _, err := c.Do(ctx, args...); return err }
	}
	return map[string]func() error{
		"read": do("GET", fmt.Sprint("map", n)),
		"hold": do("CAS.SET", fmt.Sprint("seat", n), "0", "held", "PX", "60000"),
		"order": func() error {
			hold, _ := orderOf(fmt.Sprint("fan", n), anyRow, nil)
			_, err := c.Do(ctx, hold...)
			return err
		},
	}
}
