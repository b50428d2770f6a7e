//go:build clients

package clients

import (
	"errors"
	"fmt"
	"strings"
	"sync"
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

// The gateway takes 1.4 s to give up in an outage, which is longer than this worker waits.
func TestPhpredisKeepsItsPlaceIfItSendsARequestAgainBeforeItsReply(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	s.open("hasty", "700")
	s.fail(kv.NoQuorum)
	for range 2 {
		if reply, err := s.step("send", "-", "CAS.DO,{f}req,IFVER,f,0,SET,f,ann"); err == nil {
			t.Fatalf("in an outage, a hold gives %v", reply)
		}
	}
	s.handOver()
	keepsItsPlace(t, s.send, "its timeouts")
}

func TestKnownK17PhpredisGivesAnEmptyArrayForAFailedTransactionInAPipeline(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	seat := s.open()
	s.fail(kv.Unknown)
	var failure error
	if reply, err := s.step("piped", "ann", seat); err == nil {
		failure = fmt.Errorf("a transaction that may have applied gives %v, and nothing is thrown", reply)
	}
	keepsItsPlace(t, s.send, "the pipeline")
	knownbug.Expect(t, "K17", failure)
}

func TestKnownK17PhpredisGivesFalseForAFailedMgetInAPipeline(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	seat := s.open()
	s.fail(kv.PrefixClosed)
	var failure error
	if reply, err := s.step("pipedMget", "-", seat); err == nil {
		failure = fmt.Errorf("a refused read gives %v, and nothing is thrown", reply)
	}
	knownbug.Expect(t, "K17", failure)
}

func TestPhpredisThrowsAndKeepsItsPlaceAtCommandsThatTuttiLacksOrRefuses(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	s.open()
	for _, step := range [][]string{{"hScan", "f"}, {"sScan", "f"}, {"zScan", "f"}, {"acl", "log"}, {"send", "CAS.CANCEL," + strings.Repeat("k", 2000)}} {
		if reply, err := s.step(step[0], "-", step[1]); err == nil {
			t.Errorf("%s gives %v", step[0], reply)
		}
		keepsItsPlace(t, s.send, step[0])
	}
}

// One worker is in a wait when the gateway stalls for longer than its timeout. The other's pipeline comes during the stall, and has time enough.
func TestPhpredisNeitherLosesItsPlaceNorHangsAtAStalledGateway(t *testing.T) {
	t.Parallel()
	gateway := devtest.Gateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Lease: 2 * time.Second}))
	ctx, waiter, pipeliner := devtest.Context(t), phpredis.start(t, gateway.Addr, "plain"), phpredis.start(t, gateway.Addr, "plain")
	_, err := waiter(ctx, "open", "hasty", "3000")
	devtest.Must(t, err)
	_, err = pipeliner(ctx, "open", "-")
	devtest.Must(t, err)
	var running sync.WaitGroup
	running.Go(func() { _, _ = waiter(ctx, "send", "-", "CAS.WAIT,1000,seat,0") })
	time.Sleep(300 * time.Millisecond)
	gateway.Freeze()
	running.Go(func() {
		if _, err := pipeliner(ctx, "pipedReads", "-", "seat"); err != nil && !strings.Contains(err.Error(), "NOTAPPLIED") {
			t.Errorf("the pipeline gives %v", err)
		}
	})
	time.Sleep(3500 * time.Millisecond)
	gateway.Thaw()
	running.Wait()
	time.Sleep(500 * time.Millisecond)
	keepsItsPlace(t, waiter, "the wait")
}

// The gateway answers in time, and sees nothing more of the client until then.
func TestKnownF20PhpredisLosesItsPlaceAfterAShortTimeoutUnlessItCloses(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s := newStall(t, phpredis, "plain")
	s.open("hasty", "100")
	for _, n := range s.nodes {
		n.with(func() { n.slowness = 300 * time.Millisecond })
	}
	if _, err := s.step("send", "-", "CAS.GET,f"); err == nil {
		t.Skip("the machine is so busy that the timeout came late")
	}
	time.Sleep(time.Second)
	var failure error
	if reply, err := s.step("send", "-", "ECHO,mine"); err == nil && reply != "mine" {
		failure = fmt.Errorf("ECHO gives %v", reply)
	}
	knownbug.Expect(t, "F20", failure)
}

func TestTheCallsOfIoredisClusterFailWithTheReason(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	gateway, other := devtest.Gateway(t, cluster).Addr, devtest.Gateway(t, cluster).Addr
	for _, version := range []string{"ioredis", "ioredis5"} {
		library := scriptBuyer(version, "node", "testdata/buyer.mjs", version)
		for address, remedy := range map[string]string{gateway: "new Redis(address)", gateway + "," + other: "new Redis(address)", cluster.Addrs()[0]: "tutti gateway"} {
			for _, how := range []string{"-", "nameless"} {
				if _, err := library.start(t, address, "cluster")(devtest.Context(t), "open", how); err == nil || !strings.Contains(err.Error(), remedy) {
					t.Errorf("the first call of %s (%s) at %s gives %v", version, how, address, err)
				}
			}
		}
	}
}

func TestAGatewayLogsWhyItRefusesAClusterClient(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	for remedy, library := range map[string]buyerLibrary{"new Redis(address)": ioredis, "plain client": phpredis} {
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
