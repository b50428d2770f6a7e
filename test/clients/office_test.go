// Package clients tests unmodified Redis clients against real clusters. The tests that need
// more than Go are behind the build tag "clients"; .ci/install-clients installs what they need.
package clients

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/internal/devcluster"
	"github.com/brightgate/tutti/internal/devcluster/devtest"
)

func TestMain(m *testing.M) {
	logging.Disable()
	devtest.Main(m)
}

// order is one fan's attempt at some seats.
type order struct {
	id      string
	seats   []string
	version int64 // of its hold
}

// office takes one step of the hold pattern in docs/clients.md. For "hold" and "confirm", zero
// means refused; a hold's result is its version.
type office func(ctx context.Context, step string, o order) (int64, error)

// library is a stock client. Tuned selects the settings of docs/clients.md over its defaults.
type library struct {
	name string
	open func(t testing.TB, addrs []string, tuned bool) office
}

var libraries = []library{{"go-redis", openGoRedis}, {"rueidis", openRueidis}}

const clientTimeout = 500 * time.Millisecond

func newGoRedis(t testing.TB, addrs []string, tuned bool) *redis.ClusterClient {
	options := &redis.ClusterOptions{Addrs: addrs}
	if tuned {
		options.DialTimeout, options.ReadTimeout, options.WriteTimeout = clientTimeout, clientTimeout, clientTimeout
		options.MaxRedirects = 1
	}
	c := redis.NewClusterClient(options)
	t.Cleanup(func() { c.Close() })
	return c
}

func openGoRedis(t testing.TB, addrs []string, tuned bool) office {
	c := newGoRedis(t, addrs, tuned)
	return sender(func(ctx context.Context, words ...string) (any, error) {
		args := make([]any, len(words))
		for i, word := range words {
			args[i] = word
		}
		reply, err := c.Do(ctx, args...).Result()
		if err == redis.Nil {
			return nil, nil
		}
		if err != nil && tuned {
			c.ReloadState(ctx)
		}
		return reply, err
	}).step
}

func newRueidis(t testing.TB, addrs []string, tuned bool) rueidis.Client {
	options := rueidis.ClientOption{InitAddress: addrs}
	if tuned {
		options.Dialer, options.ConnWriteTimeout = net.Dialer{Timeout: clientTimeout, KeepAlive: clientTimeout / 2}, clientTimeout
	}
	c, err := rueidis.NewClient(options)
	devtest.Must(t, err)
	t.Cleanup(c.Close)
	return c
}

func openRueidis(t testing.TB, addrs []string, tuned bool) office {
	return rueidisSender(newRueidis(t, addrs, tuned)).step
}

func rueidisSender(c rueidis.Client) sender {
	return func(ctx context.Context, words ...string) (any, error) {
		reply, err := c.Do(ctx, c.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()).ToAny()
		if rueidis.IsRedisNil(err) {
			return nil, nil
		}
		return reply, err
	}
}

// sender sends one command, whose first argument is a key. A null reply is not an error.
type sender func(ctx context.Context, words ...string) (any, error)

func (send sender) step(ctx context.Context, step string, o order) (int64, error) {
	name, value, expiry := "CAS.SET", []string{"sold:" + o.id}, []string(nil)
	switch step {
	case "hold":
		value, expiry = []string{"hold:" + o.id}, []string{"PX", "600000"}
	case "release":
		name, value = "CAS.DEL", nil
	}
	words := []string{name}
	for _, seat := range o.seats {
		words = append(append(words, seat, fmt.Sprint(o.version)), value...)
	}
	reply, err := send.persist(ctx, append(words, expiry...)...)
	if n, ok := reply.(int64); ok || err != nil {
		return n, err
	}
	// What refused this request may be an earlier copy of it.
	if reply, err = send.persist(ctx, "CAS.GET", o.seats[0]); err != nil {
		return 0, err
	}
	if found := reply.([]any)[0].([]any); found[0] == value[0] {
		return found[1].(int64), nil
	}
	return 0, nil
}

// persist repeats a command until it is answered, or refused for a reason that will not pass.
func (send sender) persist(ctx context.Context, words ...string) (reply any, err error) {
	gaveUp := devcluster.Until(ctx, 50*time.Millisecond, func() error {
		if reply, err = send(ctx, words...); err != nil && !strings.HasPrefix(err.Error(), "ERR") {
			return err
		}
		return nil
	})
	if gaveUp != nil {
		return nil, gaveUp
	}
	return reply, err
}
