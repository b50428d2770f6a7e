package server

import (
	"context"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// A machine whose memory lacks the logbook has the same boot id and clocks, as a clone has.
func TestAHoldRunsOnWhileItsProcessIsDownOnlyOnTheSameMachine(t *testing.T) {
	t.Parallel()
	const hold, downtime = time.Hour, 3 * time.Second
	for name, m := range map[string]struct{ runtimeDirs, isClone bool }{"shared memory": {}, "runtime directory": {true, false}, "clone": {true, true}} {
		t.Run(name, func(t *testing.T) {
			ctx, c := devtest.Context(t), devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, RuntimeDirs: m.runtimeDirs})
			gateway, err := c.AddGateway(ctx)
			must(t, err)
			door, n := redis.NewClient(&redis.Options{Addr: gateway.Addr}), c.Node("n0")
			defer door.Close()
			sent := time.Now()
			must(t, door.Set(ctx, "seat", "ann", hold).Err())
			if n.Kill(); m.isClone {
				must(t, n.LoseMemory())
			}
			time.Sleep(downtime)
			must(t, n.Start(ctx))
			left := timeLeft(ctx, t, door, "seat")
			if counted := hold - left; m.isClone && counted > time.Since(sent)-downtime || !m.isClone && counted < downtime*99/100 {
				t.Errorf("the hold has run for %v, of %v", counted, time.Since(sent))
			}
		})
	}
}

func timeLeft(ctx context.Context, t *testing.T, door *redis.Client, key string) (left time.Duration) {
	must(t, devcluster.Until(ctx, 20*time.Millisecond, func() (err error) {
		left, err = door.PTTL(ctx, key).Result()
		return err
	}))
	return left
}
