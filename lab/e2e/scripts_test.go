package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// startGateway runs a gateway in this process, and returns its address.
func startGateway(t testing.TB, c *devcluster.Cluster) string {
	g, err := gateway.Start(gateway.Config{Addrs: c.Address(), Listen: "127.0.0.1:0"})
	devtest.Must(t, err)
	t.Cleanup(func() { g.Stop() })
	return g.Addrs()[0]
}

// plainClient never sends a command twice.
func plainClient(t testing.TB, addr string, connections int) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: addr, Dialer: workload.Dial, MaxRetries: -1, PoolSize: connections, ReadTimeout: devtest.Patience})
	t.Cleanup(func() { client.Close() })
	return client
}

// Scripts and plain writes count on one key while its leader is killed and the next is frozen. The
// script is loaded once. No number may be given out twice, and none that was given out may be lost.
func TestScriptsThroughAGatewaySurviveFailovers(t *testing.T) {
	t.Parallel()
	const key, workers = "{row}count", 8
	const source = `local n = (redis.call('get', KEYS[1]) or 0) + 1
		for i = 1, ARGV[1] do end
		redis.call('mset', KEYS[1], n, '{row}copy', n)
		return n`
	c, ctx := devtest.Start(t, devcluster.Config{Ensembles: 4}), devtest.Context(t)
	client := plainClient(t, startGateway(t, c), workers)
	sha, err := client.ScriptLoad(ctx, source).Result()
	devtest.Must(t, err)

	var given sync.Map
	var acknowledged, unknown, byScript atomic.Int64
	working, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for worker := range workers {
		running.Go(func() {
			for working.Err() == nil {
				request := []any{"EVALSHA", sha, 1, key, worker * 5000}
				if worker%4 == 3 {
					request = []any{"INCR", key}
				}
				n, err := client.Do(ctx, request...).Int64()
				if err == nil {
					acknowledged.Add(1)
					if len(request) > 2 {
						byScript.Add(1)
					}
					if _, twice := given.LoadOrStore(n, true); twice {
						t.Errorf("%d was given out twice", n)
					}
					continue
				}
				switch code, _, _ := strings.Cut(err.Error(), " "); code {
				case "TIMEOUT":
					unknown.Add(1)
				case "NOTAPPLIED":
				default:
					t.Errorf("%s: %v", request[0], err)
					return
				}
			}
		})
	}
	awaitScripts := func() {
		for goal := byScript.Load() + 100; byScript.Load() < goal; time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil || t.Failed() {
				t.Fatal("scripts make no progress")
			}
		}
	}
	leader := func() *devcluster.Node {
		place, err := c.Locate(ctx, key)
		devtest.Must(t, err)
		return place.Leader
	}

	awaitScripts()
	leader().Kill()
	awaitScripts()
	frozen := leader()
	frozen.Freeze()
	awaitScripts()
	frozen.Thaw()
	awaitScripts()
	stop()
	running.Wait()

	var total int64
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() (err error) {
		total, err = client.Get(ctx, key).Int64()
		return err
	}))
	if total < acknowledged.Load() || total > acknowledged.Load()+unknown.Load() {
		t.Errorf("the count is %d after %d acknowledged writes and %d timeouts", total, acknowledged.Load(), unknown.Load())
	}
}

func TestAReleaseAndACancelShareATransactionWithAScript(t *testing.T) {
	t.Parallel()
	c, ctx := devtest.Start(t, devcluster.Config{Ensembles: 4}), devtest.Context(t)
	client := plainClient(t, startGateway(t, c), 1)
	devtest.Must(t, client.Do(ctx, "CAS.SET", "{row7}:a", 0, "hold:ann").Err())
	var release, cancel, count *redis.Cmd
	client.TxPipelined(ctx, func(p redis.Pipeliner) error {
		release = p.Do(ctx, "CAS.DO", "req:{row7}:release", "IFEQ", "{row7}:a", "hold:ann", "DEL", "{row7}:a")
		cancel = p.Do(ctx, "CAS.CANCEL", "req:{row7}:pay")
		count = p.Eval(ctx, "return redis.call('INCR', KEYS[1])", []string{"{row7}:released"})
		return nil
	})
	if fmt.Sprint(release.Val(), count.Val()) != "[1 0] 1" || cancel.Err() != redis.Nil {
		t.Fatal(release, cancel, count)
	}
	if late := client.Do(ctx, "CAS.DO", "req:{row7}:pay", "SET", "{row7}:a", "sold:ann"); !redis.HasErrorPrefix(late.Err(), "CANCELLED") {
		t.Error(late)
	}
}
