package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestARollingRestartFailsNoRequest(t *testing.T) {
	// The long lease and the client's patience keep a busy machine from looking like a frozen one.
	c, ctx := devtest.Start(t, devcluster.Config{Lease: 2 * time.Second}), devtest.Context(t)
	stop, selling := make(chan struct{}), make(chan struct{}, 1)
	sale := onsale.Defaults()
	sale.Connect = onsale.Tutti(client.Options{Addrs: c.Address(), Timeout: time.Minute, StartWithin: 2 * time.Second})
	sale.Seats, sale.Reads, sale.Writes, sale.Stop = 9000, 500, 500, stop
	sale.Progress = func(time.Duration, onsale.Summary) {
		select {
		case selling <- struct{}{}:
		default:
		}
	}
	restarts, ctx := errgroup.WithContext(ctx)
	restarts.Go(func() error {
		defer close(stop)
		<-selling
		for _, n := range c.Nodes() {
			if err := n.Restart(ctx); err != nil {
				return err
			}
			if err := c.WaitHealthy(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	report, err := onsale.Run(devtest.Context(t), sale)
	close(selling)
	devtest.Must(t, restarts.Wait())
	devtest.Must(t, err)
	devtest.Must(t, report.Err())
	if len(report.Failures) > 0 {
		t.Errorf("requests failed: %v", report.Failures)
	}
}

// The pool is small, so that sold places are given back too.
func TestNoRequestOfBenchForStandingRoomIsRefusedAsBlind(t *testing.T) {
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	sale := onsale.Defaults()
	sale.Connect = onsale.Tutti(client.Options{Addrs: c.Address(), Timeout: time.Minute, StartWithin: 2 * time.Second})
	sale.Seats, sale.Standing, sale.Pool, sale.Reads, sale.Writes, sale.Duration = 900, 1, 200, 0, 500, 2*time.Second
	report, err := onsale.Run(devtest.Context(t), sale)
	devtest.Must(t, err)
	devtest.Must(t, report.Err())
	if len(report.Failures) > 0 || report.Summary.Standing.Count < 100 {
		t.Errorf("%d places were won, and these requests failed: %v", report.Summary.Standing.Count, report.Failures)
	}
}

func TestTwoCopiesOfBenchShareASale(t *testing.T) {
	c, ctx := devtest.Start(t, devcluster.Config{}), devtest.Context(t)
	merge := []string{"bench", "merge", "--json", "--phase", "all=0"}
	var copies errgroup.Group
	for i := range 2 {
		record := filepath.Join(t.TempDir(), "record")
		merge = append(merge, record)
		copies.Go(func() error {
			flags := fmt.Sprint("bench --duration 2s --seats 900 --reads 1000 --writes 500 --hold 500ms --sale gig --copies 2 --copy ", i)
			_, err := c.Admin(ctx, append(strings.Fields(flags), "--record", record)...)
			return err
		})
	}
	devtest.Must(t, copies.Wait())
	out, err := c.Exec(ctx, merge...)
	devtest.Must(t, err)
	var r onsale.Report
	devtest.Must(t, json.Unmarshal([]byte(out), &r))
	if a := r.Audit; !r.CrossChecked || a.Sold+a.Held+a.Free != 900 || r.Summary.Lag.Count != 6000 || r.Phases[0].Summary != r.Summary {
		t.Errorf("cross-checked %v, audit %+v, summary %+v, phases %+v", r.CrossChecked, a, r.Summary, r.Phases)
	}

	// The same name again finds seats that none of its fans took.
	if _, err := c.Admin(ctx, strings.Fields("bench --duration 1s --seats 900 --sale gig")...); err == nil || !strings.Contains(err.Error(), "wrong answers") {
		t.Errorf("a sale on used keys ended with %v", err)
	}
}
