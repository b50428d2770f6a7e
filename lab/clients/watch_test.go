package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// listener hands over the messages of a channel until ctx ends.
type listener func(ctx context.Context, t *testing.T, addr, channel string, messages chan<- string)

var listeners = map[string]listener{
	"go-redis": goRedisListener(func(addr string) redis.UniversalClient { return redis.NewClient(&redis.Options{Addr: addr}) }),
	"go-redis RESP2": goRedisListener(func(addr string) redis.UniversalClient {
		return redis.NewClient(&redis.Options{Addr: addr, Protocol: 2})
	}),
	"go-redis cluster": goRedisListener(func(addr string) redis.UniversalClient {
		return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
	}),
}

func goRedisListener(open func(addr string) redis.UniversalClient) listener {
	return func(ctx context.Context, t *testing.T, addr, channel string, messages chan<- string) {
		c := open(addr)
		feed := c.Subscribe(ctx, channel)
		devtest.Must(t, feed.Ping(ctx))
		t.Cleanup(func() {
			feed.Close()
			c.Close()
		})
		go func() {
			for message := range feed.Channel() {
				select {
				case messages <- message.Payload:
				case <-ctx.Done():
				}
			}
		}()
	}
}

var keyOrValue = regexp.MustCompile(`"(key|value)(_base64)?":"[^"]*"|"deleted":true|"expires"`)

// expectMessage skips progress, and compares a message's type and what it says of its items.
func expectMessage(ctx context.Context, t *testing.T, messages <-chan string, want string) {
	t.Helper()
	for {
		var text string
		select {
		case text = <-messages:
		case <-ctx.Done():
			t.Fatalf("no message came, and %s is owed", want)
		}
		var message struct{ Type string }
		devtest.Must(t, json.Unmarshal([]byte(text), &message))
		if message.Type == "progress" {
			continue
		}
		if got := fmt.Sprint(message.Type, keyOrValue.FindAllString(text, -1)); got != want {
			t.Fatalf("got %s, want %s", text, want)
		}
		return
	}
}

func TestWatchThroughAGateway(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Lease: 2 * time.Second})
	gateway, err := cluster.AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	tutti, err := client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Address()})
	devtest.Must(t, err)
	defer tutti.Close()
	for name, listen := range listeners {
		t.Run(name, func(t *testing.T) {
			ctx, row := devtest.Context(t), "{"+name+"}"
			messages := make(chan string)
			expect := func(format string, args ...any) {
				t.Helper()
				expectMessage(ctx, t, messages, fmt.Sprintf(format, args...))
			}
			set := func(ttl time.Duration, seat, value string) {
				_, err := tutti.CompareAndSet(ctx, ttl, client.Item{Key: row + seat, Value: []byte(value)})
				devtest.Must(t, err)
			}
			listen(ctx, t, gateway.Addr, "watch:"+row, messages)
			expect("start[]")
			expect("snapshot[]")
			set(50*time.Millisecond, "a", "ann")
			expect(`changes["key":"%sa" "value":"ann" "expires"]`, row)
			expect(`changes["key":"%sa" "deleted":true]`, row)

			// The library reconnects by itself, and what it has missed comes as a snapshot.
			gateway.Kill()
			set(0, "b", "\xff")
			devtest.Must(t, gateway.Start(ctx))
			expect("start[]")
			expect(`snapshot["key":"%sb" "value_base64":"/w=="]`, row)
			set(0, "c", "line\n")
			expect(`changes["key":"%sc" "value":"line\u000a"]`, row)
		})
	}
}

// At its defaults the library keeps 100 messages, and waits for a minute before it drops one.
func TestKnownL46TheChannelOfGoRedisDropsChangesForASlowReader(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}))
	ctx, c := devtest.Context(t), redis.NewClient(&redis.Options{Addr: gateway})
	defer c.Close()
	watch := c.Subscribe(ctx, "watch:")
	defer watch.Close()
	messages := watch.Channel(redis.WithChannelSize(1), redis.WithChannelSendTimeout(time.Millisecond))
	readUpTo := func(text string) (read string) {
		for !strings.Contains(read, text) {
			select {
			case message := <-messages:
				read += message.Payload
			case <-time.After(100 * time.Millisecond):
				c.Set(ctx, "last", text, 0)
			case <-ctx.Done():
				t.Fatalf("%s never came", text)
			}
		}
		return read
	}
	readUpTo("ready")
	var missed error
	for try := 0; try < 10 && missed == nil; try++ {
		sold := fmt.Sprint("sold", try)
		time.Sleep(600 * time.Millisecond) // Progress fills the channel.
		devtest.Must(t, c.Set(ctx, "seat", sold, 0).Err())
		time.Sleep(300 * time.Millisecond)
		if !strings.Contains(readUpTo(fmt.Sprint("later", try)), sold) {
			missed = errors.New("a later change has come, and the sale has not")
		}
	}
	knownbug.Expect(t, "L46", missed)
}
