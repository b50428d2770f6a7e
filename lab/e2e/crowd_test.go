package e2e

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/subscribers"
)

// joinCrowd has subscribers join one prefix at a gateway over half a second, beside one that is already there. Each must get one
// snapshot of every ensemble, with the write that was acknowledged before it came. It returns how far behind the first has been.
func joinCrowd(t testing.TB, crowd, ensembles int) (worstLag time.Duration) {
	ctx, cancel := context.WithCancel(devtest.Context(t))
	defer cancel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: ensembles})
	gateway, err := c.AddGateway(ctx)
	devtest.Must(t, err)
	tutti, err := client.Dial(ctx, client.Options{Addrs: c.Address()})
	devtest.Must(t, err)
	defer tutti.Close()

	heard := make(chan struct{}, 1)
	go subscribers.Subscribe(ctx, gateway.Addr, "hall:", func(event client.Event) {
		if len(event.Items) > 0 {
			heard <- struct{}{}
		}
	})
	written := 0
	write := func() time.Duration {
		written++
		_, err := tutti.Do(ctx, "SET", "hall:seat", strconv.Itoa(written))
		devtest.Must(t, err)
		acknowledged := time.Now()
		select {
		case <-heard:
		case <-ctx.Done():
			t.Fatal("the first subscriber has not heard of a write")
		}
		return time.Since(acknowledged)
	}
	write()

	const waves = 10
	var joining sync.WaitGroup
	for range waves {
		for range crowd / waves {
			least := written
			joining.Go(func() { followUntilComplete(ctx, t, gateway.Addr, ensembles, least) })
		}
		time.Sleep(500 * time.Millisecond / waves)
		worstLag = max(worstLag, write())
	}
	joined := make(chan struct{})
	go func() {
		joining.Wait()
		close(joined)
	}()
	for {
		select {
		case <-joined:
			return worstLag
		case <-time.After(50 * time.Millisecond):
			worstLag = max(worstLag, write())
		}
	}
}

func followUntilComplete(ctx context.Context, t testing.TB, gateway string, ensembles, least int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshots, seat, complete := 0, 0, false
	subscribers.Subscribe(ctx, gateway, "hall:", func(event client.Event) {
		switch {
		case complete:
		case event.Kind == client.Snapshot:
			if snapshots++; len(event.Items) > 0 {
				seat, _ = strconv.Atoi(string(event.Items[0].Value))
			}
		case event.Kind == client.Progress && !event.AsOf.IsZero():
			complete = true
			cancel()
		}
	})
	if !complete || snapshots != ensembles || seat < least {
		t.Errorf("a subscriber got %d snapshots of %d, with write %d after write %d; complete is %t", snapshots, ensembles, seat, least, complete)
	}
}

func TestEachOfACrowdOfSubscribersGetsFreshSnapshots(t *testing.T) {
	t.Parallel()
	joinCrowd(t, 100, 64)
}

func BenchmarkACrowdOfSubscribersJoins(b *testing.B) {
	var worst time.Duration
	for b.Loop() {
		worst = max(worst, joinCrowd(b, 2000, 4096))
	}
	b.ReportMetric(worst.Seconds(), "s-behind")
}
