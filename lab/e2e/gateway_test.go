package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestAWatchThroughAGatewayOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{})
	ctx := devtest.Context(t)
	gateway, err := cluster.AddGateway(ctx)
	devtest.Must(t, err)
	c := redis.NewClient(&redis.Options{Addr: gateway.Addr})
	defer c.Close()
	insist := func(command ...any) {
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error { return c.Do(ctx, command...).Err() }))
	}
	// watch returns a connection that watches a key.
	watch := func(key string) *redis.Conn {
		conn := c.Conn()
		t.Cleanup(func() { conn.Close() })
		devtest.Must(t, conn.Do(ctx, "WATCH", key).Err())
		return conn
	}
	insist("MSET", "{row}kept", "1", "{row}rewritten", "1")
	kept, rewritten := watch("{row}kept"), watch("{row}rewritten")
	cameBefore, cameAfter := watch("{row}before"), watch("{row}after")

	insist("SET", "{row}before", "1")
	insist("DEL", "{row}before")
	place, err := cluster.Locate(ctx, "{row}")
	devtest.Must(t, err)
	place.Leader.Kill()
	insist("MSET", "{row}after", "1", "{row}rewritten", "1")
	insist("DEL", "{row}after")

	devtest.Must(t, transact(ctx, kept))
	for name, conn := range map[string]*redis.Conn{"rewritten": rewritten, "set and deleted before": cameBefore, "set and deleted after": cameAfter} {
		if err := transact(ctx, conn); !errors.Is(err, redis.TxFailedErr) {
			t.Errorf("with a key that was %s, EXEC gave %v", name, err)
		}
	}
}

func transact(ctx context.Context, conn *redis.Conn) error {
	_, err := conn.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, "{row}count").Err() })
	return err
}
