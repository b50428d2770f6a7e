package e2e

import (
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
	watchers := redis.NewClient(&redis.Options{Addr: gateway.Addr, ClientName: "keeps-watch"})
	defer watchers.Close()
	// watch watches a key, and returns a transaction that depends on it.
	watch := func(key string) func() error {
		conn := watchers.Conn()
		t.Cleanup(func() { conn.Close() })
		devtest.Must(t, conn.Do(ctx, "WATCH", key).Err())
		return func() error {
			_, err := conn.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, key).Err() })
			return err
		}
	}
	// Only the node sees what a script writes.
	err = watchers.Watch(ctx, func(tx *redis.Tx) error {
		_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
			return p.Eval(ctx, "return redis.call('SET', '{row}unwatched', 1)", []string{"{row}kept"}).Err()
		})
		return err
	}, "{row}kept")
	if err == nil || c.Exists(ctx, "{row}unwatched").Val() != 0 {
		t.Errorf("a script has written a key that was not watched, and its caller was told %v", err)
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

	devtest.Must(t, kept())
	for name, transact := range map[string]func() error{"rewritten": rewritten, "set and deleted before": cameBefore, "set and deleted after": cameAfter} {
		if err := transact(); !errors.Is(err, redis.TxFailedErr) {
			t.Errorf("with a key that was %s, EXEC gave %v", name, err)
		}
	}
}
