//go:build clients

package clients

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

func scriptBuyer(name string, declarations [][]string, interpreter string, args ...string) buyerLibrary {
	return buyerLibrary{name, func(t testing.TB, addr, kind string) sender {
		return scriptSender(kind, interpreter, args...)(t, addr)
	}, declarations}
}

var (
	ioredis   = scriptBuyer("ioredis 6", eitherWay, "node", "testdata/buyer.mjs", "ioredis")
	nodeRedis = scriptBuyer("node-redis", eitherWay, "node", "testdata/buyer.mjs", "node-redis")
	phpredis  = scriptBuyer("phpredis", nil, "php", "testdata/buyer.php")
)

func init() {
	buyerLibraries = append(buyerLibraries, ioredis, nodeRedis, phpredis,
		scriptBuyer("ioredis 5", eitherWay, "node", "testdata/buyer.mjs", "ioredis5"),
		scriptBuyer("valkey-glide", eitherWay, "node", "testdata/buyer.mjs", "valkey-glide"),
		scriptBuyer("redis-py 4", nil, python, "testdata/buyer.py"),
		scriptBuyer("redis-py 7", eitherWay, "env", withRedisPy7, python, "testdata/buyer.py"),
		scriptBuyer("redis-rb", nil, "ruby", "testdata/buyer.rb"))
}

// The library sends the write again on a new connection, which has had no MULTI.
func TestTheWritesOfAnUnbatchedTransactionDoNotApplyBare(t *testing.T) {
	t.Parallel()
	s := newStall(t, ioredis, plainAtGateway)
	seat := s.open(byName...)
	s.must("watch", "ann", seat)
	s.atLeader("SET", seat, "bob")
	s.breakAt("set")
	s.step("buyUnbatched", "ann", seat)
	s.expectOwner(seat, "bob", "after a reconnection within MULTI")
}

func TestPhpredisThrowsOnAnOutage(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	for _, in := range settings {
		t.Run(fmt.Sprint(in), func(t *testing.T) {
			t.Parallel()
			s := newStall(t, phpredis, in)
			seat := s.open()
			s.atLeader("SET", seat, "ann")
			for _, n := range s.nodes {
				n.with(func() { n.fate = func(int) kv.Outcome { return kv.NoQuorum } })
			}
			if owner, err := s.step("get", "bob", seat); err == nil {
				t.Errorf("a sold seat reads as %v", owner)
			}
		})
	}
}

// The program has declared that its client serves one transaction at a time, and shares it all the same.
// Bob ends Ann's watch, and her EXEC passes under Cy's.
func TestKnownW14AProgramSharesAConnectionThatItHasDeclaredItsOwn(t *testing.T) {
	t.Parallel()
	s := newStall(t, ioredis, plainAtGateway)
	seat := s.open(byName...)
	s.must("watch", "ann", seat)
	s.must("unwatch", "bob", seat)
	s.atLeader("SET", seat, "dee")
	s.must("watch", "cy", seat)
	var err error
	if ann, _ := s.step("buy", "ann", seat); ann == true {
		err = errors.New("the seat was sold to both")
	}
	knownbug.Expect(t, "W14", err)
}

func TestKnownR16IoredisClusterSendsUnwatchToTheWrongNode(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "R16", watchByTurns(t, "unwatch"))
}

func TestIoredisClusterCanEndAWatchWithATransaction(t *testing.T) {
	t.Parallel()
	if err := watchByTurns(t, "buy"); err != nil {
		t.Error(err)
	}
}

// watchByTurns watches two slots of one node by turns, and ends each watch with the given step. It returns the first refusal.
func watchByTurns(t *testing.T, end string) error {
	keys, s := []string{"b", "f"}, newStall(t, ioredis, clusterAtNodes)
	s.open(byName...)
	// A command without a key goes to either node, so all of these reach the right one once in 2^63 runs.
	for i, key := range slices.Repeat(keys, 32) {
		if _, err := s.step("watch", "ann", key); err != nil {
			return fmt.Errorf("WATCH number %d: %w", i+1, err)
		}
		s.must(end, "ann", key)
	}
	return nil
}
