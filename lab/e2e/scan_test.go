package e2e

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestAScanFindsEveryKeyOnceWhileLeadersChange(t *testing.T) {
	t.Parallel()
	const keys = 6000
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 2})
	stock := redis.NewClient(&redis.Options{Addr: devtest.Gateway(t, c).Addr})
	defer stock.Close()
	own, err := client.Dial(ctx, client.Options{Addrs: c.Address(), Timeout: time.Minute})
	devtest.Must(t, err)
	defer own.Close()
	again := func(try func() error) { devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, try)) }
	// Slow nodes would refuse the end of one pipeline of all the keys as late, however often it was sent.
	const batch = 100
	for first := 0; first < keys; first += batch {
		again(func() error {
			load := stock.Pipeline()
			for i := range batch {
				load.Set(ctx, fmt.Sprint("seat", first+i), "sold", 0)
			}
			_, err := load.Exec(ctx)
			return err
		})
	}

	throughGateway := func(yield func(string, error) bool) {
		for cursor, first := uint64(0), true; first || cursor != 0; first = false {
			var page []string
			again(func() error {
				found, next, err := stock.Scan(ctx, cursor, "seat*", 100).Result()
				if err == nil {
					page, cursor = found, next
				}
				return err
			})
			for _, key := range page {
				yield(key, nil)
			}
		}
	}
	for name, scan := range map[string]iter.Seq2[string, error]{"a gateway": throughGateway, "the Go client": own.Scan(ctx, "seat*")} {
		var dead *devcluster.Node
		seen := map[string]bool{}
		for key, err := range scan {
			devtest.Must(t, err)
			if seen[key] {
				t.Fatalf("%s has given %s twice", name, key)
			}
			// In the middle of each ensemble, its leader dies. That comes back when the scan has gone on without it.
			switch seen[key] = true; len(seen) % (keys / 2) {
			case 500:
				at, err := c.Locate(ctx, key)
				devtest.Must(t, err)
				dead = at.Leader
				devcluster.Kill(dead)
			case 2200:
				devtest.Must(t, devcluster.StartAll(ctx, dead))
				devtest.Must(t, c.WaitHealthy(ctx))
			}
		}
		if len(seen) != keys {
			t.Errorf("%s has found %d keys of %d", name, len(seen), keys)
		}
	}
}
