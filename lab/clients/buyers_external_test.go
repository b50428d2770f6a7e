//go:build clients

package clients

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func scriptBuyer(name string, interpreter string, args ...string) buyerLibrary {
	return buyerLibrary{name, func(t testing.TB, addr, kind string) sender {
		return scriptSender(kind, interpreter, args...)(t, addr)
	}}
}

var (
	ioredis   = scriptBuyer("ioredis 6", "node", "testdata/buyer.mjs", "ioredis")
	nodeRedis = scriptBuyer("node-redis", "node", "testdata/buyer.mjs", "node-redis")
	phpredis  = scriptBuyer("phpredis", "php", "testdata/buyer.php")
)

func init() {
	buyerLibraries = append(buyerLibraries, ioredis, nodeRedis, phpredis,
		scriptBuyer("ioredis 5", "node", "testdata/buyer.mjs", "ioredis5"),
		scriptBuyer("valkey-glide", "node", "testdata/buyer.mjs", "valkey-glide"),
		scriptBuyer("redis-py 4", python, "testdata/buyer.py"),
		scriptBuyer("redis-py 7", "env", withRedisPy7, python, "testdata/buyer.py"),
		scriptBuyer("redis-rb", "ruby", "testdata/buyer.rb"))
}

func TestPhpredisThrowsOnAnOutage(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	for _, kind := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := newStall(t, phpredis, kind)
			seat := s.open()
			s.atLeader("SET", seat, "ann")
			for _, n := range s.nodes {
				n.with(func() { n.fate = func(int) kv.Outcome { return kv.NoQuorum } })
			}
			if owner, err := s.step("browse", "-", seat); err == nil {
				t.Errorf("a sold seat reads as %v", owner)
			}
		})
	}
}
