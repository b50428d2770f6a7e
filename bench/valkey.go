package main

import (
	"cmp"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

const valkeyMasters = 5

// startValkey runs five masters, which divide the slots as five ensembles would. Every server syncs each write
// before it acknowledges it. Without replicas a write is on one disk, and with them it waits for three.
func (t *trial) startValkey(ctx context.Context, replicasEach int) error {
	if _, err := exec.LookPath("valkey-server"); err != nil {
		return fmt.Errorf("put Valkey 9 on PATH, as README.md describes: %w", err)
	}
	servers := valkeyMasters * (1 + replicasEach)
	var addrs []string
	for i := range servers {
		name, port := fmt.Sprint("valkey", i), t.ports.First+i
		dir := filepath.Join(t.data, name)
		if err := os.Mkdir(dir, 0o755); err != nil {
			return err
		}
		threads := 1 // A replica has one busy connection, which its main thread serves.
		if i < valkeyMasters {
			threads = cmp.Or(t.ioThreads, max(len(t.serverCPUs)/valkeyMasters, 1))
		}
		err := t.spawn(name, "valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", dir,
			"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+servers), "--io-threads", strconv.Itoa(threads),
			"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0", "--maxclients", "19000")
		if err != nil {
			return err
		}
		addrs = append(addrs, t.addr(i))
	}
	masters := addrs[:valkeyMasters]
	t.cluster.connect = func(connections int) connector {
		if replicasEach > 0 {
			return connectMajority(masters, connections)
		}
		return stock.Rueidis(rueidis.ClientOption{InitAddress: masters}, connections, luaCommand)
	}
	return t.formValkeyCluster(ctx, addrs)
}

func (t *trial) formValkeyCluster(ctx context.Context, addrs []string) (err error) {
	// tell repeats a command until its reply has some text, since a server takes a while to start, and to hear of the others.
	tell := func(addr, want string, command ...any) (reply string) {
		args := []string{"-u", "redis://" + addr}
		for _, arg := range command {
			args = append(args, fmt.Sprint(arg))
		}
		if err == nil {
			err = devcluster.Until(ctx, 50*time.Millisecond, func() error {
				out, err := exec.CommandContext(ctx, "valkey-cli", args...).CombinedOutput()
				if reply = strings.TrimSpace(string(out)); err != nil || !strings.Contains(reply, want) {
					return errors.Join(fmt.Errorf("%s answers %v with %q", addr, command[0], reply), err)
				}
				return nil
			})
		}
		return reply
	}
	var ids []string
	for i, addr := range addrs[:valkeyMasters] {
		first, last := slot.Range(i, valkeyMasters)
		tell(addr, "OK", "CLUSTER", "SET-CONFIG-EPOCH", i+1)
		tell(addr, "OK", "CLUSTER", "ADDSLOTSRANGE", first, last)
		tell(addr, compareAndSetSHA, "SCRIPT", "LOAD", compareAndSet)
		ids = append(ids, tell(addr, "", "CLUSTER", "MYID"))
	}
	for _, addr := range addrs[1:] {
		tell(addr, "OK", "CLUSTER", "MEET", "127.0.0.1", t.ports.First, t.ports.First+len(addrs))
	}
	replicas := addrs[valkeyMasters:]
	for i, addr := range replicas {
		tell(addr, "OK", "CLUSTER", "REPLICATE", ids[i%valkeyMasters])
	}
	for _, addr := range replicas {
		tell(addr, "master_link_status:up", "INFO", "replication")
		tell(addr, "aof_rewrite_in_progress:0", "INFO", "persistence")
	}
	for _, addr := range addrs {
		tell(addr, "cluster_state:ok", "CLUSTER", "INFO")
	}
	return err
}

// Valkey has no versions, so a value starts with one, from a counter of its row. A read stays a
// plain MGET, and a write is this script. The last key is the counter.
const compareAndSet = `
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
return version`

var compareAndSetSHA = fmt.Sprintf("%x", sha1.Sum([]byte(compareAndSet)))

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
	return stock.Written(op, c.Do(ctx, luaWrite(c, op)))
}

func luaWrite(c rueidis.Client, op *onsale.Op) rueidis.Completed {
	row := op.Keys[0][:strings.IndexByte(op.Keys[0], '}')+1]
	return c.B().Evalsha().Sha1(compareAndSetSHA).Numkeys(int64(len(op.Keys)+1)).Key(op.Keys...).Key(row).
		Arg(strconv.FormatUint(op.Expect, 10), string(op.Value), strconv.FormatInt(op.TTL.Milliseconds(), 10)).Build()
}
