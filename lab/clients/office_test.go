// Package clients tests unmodified Redis clients against real clusters. The tests that need
// more than Go are behind the build tag "clients"; .ci/install-clients installs what they need.
package clients

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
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

func newGoRedis(t testing.TB, addrs ...string) *redis.ClusterClient {
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})
	t.Cleanup(func() { c.Close() })
	return c
}

func newRueidis(t testing.TB, addrs ...string) rueidis.Client {
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs})
	devtest.Must(t, err)
	t.Cleanup(c.Close)
	return c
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

// step takes one step of the hold pattern in docs/clients.md. For "hold" and "confirm", zero means refused. A hold's
// result is its version.
func (send sender) step(ctx context.Context, step string, o order) (int64, error) {
	switch step {
	case "hold":
		return send.hold(ctx, o)
	case "release":
		return send.swap(ctx, "CAS.DEL", o.seats, o.version, nil)
	}
	sold := fmt.Sprintf("sold:%s:%d:%d", o.id, o.version, len(o.seats))
	version, err := send.swap(ctx, "CAS.SET", o.seats, o.version, []string{sold})
	if version != 0 || err != nil {
		return version, err
	}
	return send.find(ctx, o.seats, sold)
}

func (send sender) hold(ctx context.Context, o order) (version int64, err error) {
	key := []string{"order:" + o.seats[0] + ":" + o.id} // The seat gives the key its hash tag.
	opened, err := send.swap(ctx, "CAS.SET", key, 0, []string{"open"}, "PX", "600000")
	if opened == 0 && err == nil {
		opened, err = send.find(ctx, key, "open")
	}
	if opened != 0 {
		version, err = send.swap(ctx, "CAS.SET", o.seats, 0, []string{"hold:" + o.id}, key[0], fmt.Sprint(opened), "held", "PX", "600000")
		if version == 0 && err == nil {
			_, err = send.swap(ctx, "CAS.SET", key, opened, []string{"closed"}, "PX", "600000")
		}
	}
	if version != 0 || err != nil {
		return version, err
	}
	return send.find(ctx, o.seats, "hold:"+o.id)
}

// swap names each key with the version and the value, if there is one. It returns 0 for a refusal.
func (send sender) swap(ctx context.Context, command string, keys []string, version int64, value []string, more ...string) (int64, error) {
	words := []string{command}
	for _, key := range keys {
		words = append(append(words, key, fmt.Sprint(version)), value...)
	}
	reply, err := send.persist(ctx, append(words, more...)...)
	n, _ := reply.(int64)
	return n, err
}

// find returns the version of a write that gave all the keys the value. What refused a step may be another copy of it.
func (send sender) find(ctx context.Context, keys []string, value string) (version int64, err error) {
	reply, err := send.persist(ctx, append([]string{"CAS.GET"}, keys...)...)
	if err != nil {
		return 0, err
	}
	for i, pair := range reply.([]any) {
		found := pair.([]any)
		if found[0] != value || i > 0 && found[1] != version {
			return 0, nil
		}
		version = found[1].(int64)
	}
	return version, nil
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
