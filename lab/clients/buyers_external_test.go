//go:build clients

package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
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

// The library's own timeout is a minute, and would end in other words.
func TestPhpredisHearsWhyItsTransactionFailed(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	for word, outcome := range map[string]kv.Outcome{"NOTAPPLIED": kv.NoQuorum, "TIMEOUT": kv.Unknown, "OOM": kv.Full, "EXECABORT": kv.TooLarge} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			s := newStall(t, phpredis, "plain")
			s.send = phpredis.start(t, *s.path.to.Load(), "plain") // A proxy would part the last reply from the close.
			seat := s.open()
			s.fail(outcome)
			if reply, err := s.step("exec", "ann", seat); err == nil || !strings.HasPrefix(err.Error(), word) {
				t.Errorf("exec gave %v, %v", reply, err)
			}
			s.handOver()
			s.must("exec", "ann", seat)
		})
	}
}

func TestTheCallsOfIoredisClusterFailWithTheReason(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	gateway, other := devtest.Gateway(t, cluster).Addr, devtest.Gateway(t, cluster).Addr
	for _, version := range []string{"ioredis", "ioredis5"} {
		library := scriptBuyer(version, "node", "testdata/buyer.mjs", version)
		for address, remedy := range map[string]string{gateway: "new Redis(address)", gateway + "," + other: "new Redis(address)", cluster.Addrs()[0]: "tutti gateway"} {
			if _, err := library.start(t, address, "cluster")(devtest.Context(t), "open", "-"); err == nil || !strings.Contains(err.Error(), remedy) {
				t.Errorf("the first call of %s at %s gives %v", version, address, err)
			}
		}
	}
}

func TestKnownW100PhpredisGivesFalseForAFailedMget(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	seat := s.open()
	s.atLeader("SET", seat, "ann")
	s.fail(kv.NoQuorum)
	var failure error
	if owners, err := s.step("mget", "-", seat); err == nil {
		failure = fmt.Errorf("in an outage, a sold seat reads as %v, and nothing is thrown", owners)
	}
	knownbug.Expect(t, "W100", failure)
}

func TestAGatewayLogsWhyItRefusesAClusterClient(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	for remedy, library := range map[string]buyerLibrary{"new Redis(address)": ioredis, "use its class Redis": phpredis} {
		gateway := devtest.Gateway(t, cluster)
		if _, err := library.start(t, gateway.Addr, "cluster")(devtest.Context(t), "open", "-"); err == nil {
			t.Errorf("%s has connected", library.name)
		}
		devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() error {
			if log := gateway.LogTail(10); !strings.Contains(log, remedy) {
				return errors.New(log)
			}
			return nil
		}))
	}
}
