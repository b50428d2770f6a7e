package clients

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// A consumer reads a feed for a group under the name "me". It hands over each entry's key and value until ctx ends.
type consumer struct {
	read func(ctx context.Context, t *testing.T, addr, stream, group string, lines chan<- string)
	// claims is set if it takes over what other consumers have left.
	claims bool
}

var consumers = map[string]consumer{
	"go-redis":         goRedisConsumer(&redis.UniversalOptions{}),
	"go-redis RESP2":   goRedisConsumer(&redis.UniversalOptions{Protocol: 2}),
	"go-redis cluster": goRedisConsumer(&redis.UniversalOptions{IsClusterMode: true}),
}

func goRedisConsumer(options *redis.UniversalOptions) consumer {
	return consumer{claims: true, read: func(ctx context.Context, t *testing.T, addr, stream, group string, lines chan<- string) {
		options.Addrs = []string{addr}
		c := redis.NewUniversalClient(options)
		t.Cleanup(func() { c.Close() })
		go func() {
			for wait.For(ctx, time.Millisecond) {
				entries, _, _ := c.XAutoClaim(ctx, &redis.XAutoClaimArgs{Stream: stream, Group: group, Consumer: "me", MinIdle: 300 * time.Millisecond, Start: "0"}).Result()
				for _, s := range c.XReadGroup(ctx, &redis.XReadGroupArgs{Group: group, Consumer: "me", Streams: []string{stream, ">"}, Block: 200 * time.Millisecond}).Val() {
					entries = append(entries, s.Messages...)
				}
				for _, e := range entries {
					select {
					case lines <- fmt.Sprint(e.Values["key"], " ", e.Values["value"]):
						c.XAck(ctx, stream, group, e.ID)
					case <-ctx.Done():
					}
				}
			}
		}()
	}}
}

func TestLibrariesReadAFeedInOrderThroughTheLossOfTheirGateway(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Lease: 2 * time.Second})
	gateway := devtest.Gateway(t, cluster)
	_, err := cluster.Admin(devtest.Context(t), "feed", "add", "seats", "--prefix", "hall:", "--max-memory", "8MB")
	devtest.Must(t, err)
	tutti, err := client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Address()})
	devtest.Must(t, err)
	defer tutti.Close()
	office := redis.NewClient(&redis.Options{Addr: gateway.Addr})
	defer office.Close()
	for name, c := range consumers {
		t.Run(name, func(t *testing.T) {
			const keys = 5
			ctx, lines, written, last := devtest.Context(t), make(chan string), 0, map[string]int{}
			write := func(rounds int) {
				for range rounds {
					written++
					for key := range keys {
						_, err := tutti.Do(ctx, "SET", fmt.Sprint("hall:", key), fmt.Sprint(written))
						devtest.Must(t, err)
					}
				}
			}
			// An entry may come again, but none may be passed over.
			awaitAll := func() {
				for key := 0; key < keys; {
					if last[fmt.Sprint("hall:", key)] == written {
						key++
						continue
					}
					select {
					case line := <-lines:
						name, text, _ := strings.Cut(line, " ")
						var value int
						if fmt.Sscan(text, &value); value == 0 || value > last[name]+1 {
							t.Fatalf("got %q after %d", line, last[name])
						}
						last[name] = max(last[name], value)
					case <-ctx.Done():
						t.Fatalf("got only %v of %d", last, written)
					}
				}
			}
			devtest.Must(t, office.XGroupCreateMkStream(ctx, "feed:seats", name, "$").Err())
			write(10)
			// These go to a consumer that dies, or to an earlier life of this one.
			earlier := map[bool]string{true: "dead", false: "me"}[c.claims]
			devtest.Must(t, office.XReadGroup(ctx, &redis.XReadGroupArgs{Group: name, Consumer: earlier, Streams: []string{"feed:seats", ">"}, Count: 13, Block: -1}).Err())
			c.read(ctx, t, gateway.Addr, "feed:seats", name, lines)
			write(10)
			awaitAll()
			gateway.Kill()
			write(10)
			devtest.Must(t, gateway.Start(ctx))
			awaitAll()
		})
	}
}
