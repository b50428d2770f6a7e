package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// startRedis runs five masters with one replica each. Every write is synced on its master before
// the reply, and reaches the replica afterwards: the safest that Redis Cluster is commonly run.
func (t *trial) startRedis(ctx context.Context) error {
	if _, err := exec.LookPath("redis-server"); err != nil {
		return fmt.Errorf("install Debian's redis-server: %w", err)
	}
	const servers = 10
	var addrs []string
	for i := range servers {
		name, port := fmt.Sprint("redis", i), t.ports.First+i
		dir := filepath.Join(t.data, name)
		if err := os.Mkdir(dir, 0o755); err != nil {
			return err
		}
		err := t.spawn(name, "redis-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", dir,
			"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+servers),
			"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0")
		if err != nil {
			return err
		}
		addrs = append(addrs, t.addr(i))
	}
	if err := awaitRedis(ctx, addrs, "PONG", "PING"); err != nil {
		return err
	}
	create := append(append([]string{"--cluster", "create"}, addrs...), "--cluster-replicas", "1", "--cluster-yes")
	if out, err := exec.CommandContext(ctx, "redis-cli", create...).CombinedOutput(); err != nil {
		return fmt.Errorf("redis-cli: %w: %s", err, out)
	}
	t.cluster.connect = func(connections int) connector { return connectRueidis(addrs, connections, luaCommand) }
	return errors.Join(
		awaitRedis(ctx, addrs, "cluster_state:ok", "CLUSTER", "INFO"),
		awaitRedis(ctx, addrs[servers/2:], "master_link_status:up", "INFO", "replication"))
}

func awaitRedis(ctx context.Context, addrs []string, want string, command ...string) error {
	return devcluster.Until(ctx, 100*time.Millisecond, func() error {
		for _, addr := range addrs {
			out, _ := exec.CommandContext(ctx, "redis-cli", append([]string{"-u", "redis://" + addr}, command...)...).CombinedOutput()
			if !strings.Contains(string(out), want) {
				return fmt.Errorf("%s answers %q", addr, out)
			}
		}
		return nil
	})
}

// Redis has no versions, so a value starts with one, from a counter of its row. A read stays a
// plain MGET, and a write is this script. The last key is the counter.
var compareAndSet = rueidis.NewLuaScript(`
local seats = #KEYS - 1
for i = 1, seats do
  local value = redis.call('GET', KEYS[i])
  if (value and string.match(value, '^%d+') or '0') ~= ARGV[1] then return 0 end
end
if ARGV[2] == '' then return redis.call('DEL', unpack(KEYS, 1, seats)) end
local version = redis.call('INCR', KEYS[seats + 1])
local value = version .. ' ' .. ARGV[2]
for i = 1, seats do
  if ARGV[3] == '0' then redis.call('SET', KEYS[i], value) else redis.call('SET', KEYS[i], value, 'PX', ARGV[3]) end
end
return version`)

func luaCommand(ctx context.Context, c rueidis.Client, op *onsale.Op) (onsale.Outcome, error) {
	if op.Kind == onsale.Read {
		values, err := c.Do(ctx, c.B().Mget().Key(op.Keys...).Build()).ToArray()
		for i := range values {
			var item client.Item
			if stored, err := values[i].AsBytes(); err == nil {
				for ; len(stored) > 0 && stored[0] != ' '; stored = stored[1:] {
					item.Version = item.Version*10 + client.Version(stored[0]-'0')
				}
				item.Value = stored[min(1, len(stored)):]
			}
			op.Found = append(op.Found, item)
		}
		return onsale.Done, err
	}
	row := op.Keys[0][:strings.IndexByte(op.Keys[0], '}')+1]
	keys := append(op.Keys[:len(op.Keys):len(op.Keys)], row)
	args := []string{strconv.FormatUint(op.Expect, 10), string(op.Value), strconv.FormatInt(op.TTL.Milliseconds(), 10)}
	return written(op, compareAndSet.Exec(ctx, c, keys, args))
}

// connectRueidis is the one stock client through which both Redis and Tutti are measured.
func connectRueidis(addrs []string, connections int, run func(context.Context, rueidis.Client, *onsale.Op) (onsale.Outcome, error)) connector {
	return func(context.Context) (onsale.Store, error) {
		o := rueidis.ClientOption{InitAddress: addrs, DisableCache: true}
		if connections > 0 {
			o.DisableAutoPipelining, o.BlockingPoolSize = true, connections
			o.ReadBufferEachConn, o.WriteBufferEachConn = 4<<10, 4<<10
		}
		c, err := rueidis.NewClient(o)
		if err != nil {
			return nil, err
		}
		return newBlockingStore(c.Close, func(ctx context.Context, op *onsale.Op) (onsale.Outcome, error) {
			return run(ctx, c, op)
		}), nil
	}
}

// written interprets the reply to a write: null or zero for a refusal, or else the version.
func written(op *onsale.Op, reply rueidis.RedisResult) (onsale.Outcome, error) {
	version, err := reply.ToInt64()
	refusal, isRefusal := rueidis.IsRedisErr(err)
	switch {
	case rueidis.IsRedisNil(err) || err == nil && version == 0:
		return onsale.Refused, nil
	case err == nil:
		op.Version = uint64(version)
		return onsale.Done, nil
	case isRefusal && strings.HasPrefix(refusal.Error(), "TIMEOUT"):
		return onsale.Unknown, err
	case isRefusal:
		return onsale.NotApplied, err
	}
	return onsale.Unsettled, err
}
