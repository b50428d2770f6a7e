package clients

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// TestGoLibraries uses the libraries' own typed calls, with default options.
func TestGoLibraries(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 3}))
	t.Run("go-redis", func(t *testing.T) { testGoRedis(t, newGoRedis(t, gateway)) })
	t.Run("rueidis", func(t *testing.T) { testRueidis(t, newRueidis(t, gateway)) })
}

func testGoRedis(t *testing.T, c *redis.ClusterClient) {
	const keys = 100
	ctx := devtest.Context(t)
	_, err := c.Pipelined(ctx, func(p redis.Pipeliner) error {
		for i := range keys {
			p.SetNX(ctx, fmt.Sprint("seat:", i), i, time.Hour)
		}
		return nil
	})
	devtest.Must(t, err)
	if value, ttl := c.Get(ctx, "seat:7").Val(), c.PTTL(ctx, "seat:7").Val(); value != "7" || ttl < time.Minute {
		t.Errorf("seat:7 is %q, for %v", value, ttl)
	}

	var scanned atomic.Int64
	devtest.Must(t, c.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
		keys := node.Scan(ctx, 0, "seat:*", 7).Iterator()
		for range keys.Vals(ctx) {
			scanned.Add(1)
		}
		return keys.Err()
	}))
	if size := c.DBSize(ctx).Val(); size != keys || scanned.Load() != keys {
		t.Errorf("DBSIZE counts %d keys and SCAN %d, of %d", size, scanned.Load(), keys)
	}
}

func testRueidis(t *testing.T, c rueidis.Client) {
	ctx := devtest.Context(t)
	var commands rueidis.Commands
	for i := range 50 {
		key := fmt.Sprint("row:", i)
		commands = append(commands, c.B().Set().Key(key).Value(key).Nx().Px(time.Hour).Build(), c.B().Get().Key(key).Build())
	}
	for i, result := range c.DoMulti(ctx, commands...) {
		if got, err := result.ToString(); got != []string{"OK", fmt.Sprint("row:", i/2)}[i%2] {
			t.Errorf("reply %d is %q, %v", i, got, err)
		}
	}
	for range 2 {
		err := c.DoCache(ctx, c.B().Get().Key("row:1").Cache(), time.Hour).Error()
		if err == nil || !strings.Contains(err.Error(), "client-side caching") {
			t.Errorf("a cached read gave %v, and should be refused", err)
		}
	}
	devtest.Must(t, c.Do(ctx, c.B().Get().Key("row:1").Build()).Error())
}
