//go:build clients

package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

var lockRounds = flag.Int("lock-rounds", 1, "how many times the tests of locks repeat each fault")

// lockStore is a cluster that locks are kept in.
type lockStore interface {
	// connect returns a client, as one instance of an application would have.
	connect() redis.UniversalClient
	// strike kills, freezes or cuts off the node that leads a key. Clients can still reach a node that is cut off.
	strike(how, key string) (mend func())
	awaitHealth()
}

var lockFaults = []string{"kill", "freeze", "cut off"}

func TestALockHasOneHolderThroughFailovers(t *testing.T) {
	t.Parallel()
	store := startTuttiLocks(t)
	for _, how := range lockFaults {
		verdict := raceForLocks(t, store, how)
		if verdict.Err() != nil || verdict.Checked == 0 {
			t.Errorf("%s: of %d grants: %v", how, verdict.Checked, verdict.Err())
		}
	}
}

// BenchmarkLocksOnRedisCluster is the same test of Redis Cluster. It only reports what it finds.
func BenchmarkLocksOnRedisCluster(b *testing.B) {
	store := startRedisLocks(b)
	for b.Loop() {
		for _, how := range lockFaults {
			raceForLocks(b, store, how)
		}
	}
}

// raceForLocks has two applications contend for locks that share a slot, while its leader is struck. The
// locks are held for longer than a failover takes.
func raceForLocks(t testing.TB, store lockStore, how string) history.Verdict {
	const names, ttl, longestWork, outage = 100, 5 * time.Second, 2 * time.Second, 5 * time.Second
	ctx, stop := context.WithCancel(t.Context())
	var locks workload.Locks
	var holders atomic.Int64
	var racers sync.WaitGroup
	defer racers.Wait()
	defer stop()
	for range 2 {
		c := store.connect()
		t.Cleanup(func() { c.Close() })
		send := goRedisSender(c)
		do := func(command workload.Command) bool {
			reply, _ := send(t.Context(), command.Args()...)
			return reply == "OK" || reply == int64(1)
		}
		work := func() { wait.For(ctx, rand.N(longestWork)) }
		for i := range names {
			racers.Go(func() {
				for wait.For(ctx, rand.N(2*longestWork)) {
					locks.Use(fmt.Sprint("{locks}", how, i), fmt.Sprint("holder ", holders.Add(1)), ttl, work, do)
				}
			})
		}
	}
	for range *lockRounds {
		time.Sleep(longestWork)
		mend := store.strike(how, "{locks}")
		time.Sleep(outage)
		mend()
		store.awaitHealth()
	}
	time.Sleep(longestWork)
	stop()
	racers.Wait()
	verdict := locks.Verdict()
	t.Logf("%s, %d times: %d of %d grants went to a second holder", how, *lockRounds, verdict.Broken, verdict.Checked)
	return verdict
}

// tuttiLocks is five nodes behind two gateways.
type tuttiLocks struct {
	t        testing.TB
	cluster  *devcluster.Cluster
	switches sync.Map
	gateways []string
	clients  int
}

func startTuttiLocks(t testing.TB) *tuttiLocks {
	s := &tuttiLocks{t: t}
	s.cluster = devtest.Start(t, devcluster.Config{Attach: func(n *devcluster.Node, cmd *exec.Cmd) error { return s.switchOf(n).Attach(cmd) }})
	s.gateways = []string{startGateway(t, s.cluster), startGateway(t, s.cluster)}
	return s
}

func (s *tuttiLocks) switchOf(n *devcluster.Node) *fault.Switch {
	found, _ := s.switches.LoadOrStore(n, new(fault.Switch))
	return found.(*fault.Switch)
}

func (s *tuttiLocks) connect() redis.UniversalClient {
	s.clients++
	return redis.NewClient(&redis.Options{Addr: s.gateways[s.clients%len(s.gateways)]})
}

func (s *tuttiLocks) awaitHealth() { devtest.Must(s.t, s.cluster.WaitHealthy(devtest.Context(s.t))) }

func (s *tuttiLocks) strike(how, key string) func() {
	place, err := s.cluster.Locate(devtest.Context(s.t), key)
	devtest.Must(s.t, err)
	leader := place.Leader
	switch how {
	case "kill":
		leader.Kill()
		return func() { devtest.Must(s.t, leader.Start(devtest.Context(s.t))) }
	case "freeze":
		leader.Freeze()
		return leader.Thaw
	}
	setLinks := func(link fault.Link) {
		fromFollowers := make(map[string]fault.Link)
		for _, n := range place.Followers {
			fromFollowers[n.Name] = link
			s.switchOf(n).Change(func(state *fault.State) { state.From = map[string]fault.Link{leader.Name: link} })
		}
		s.switchOf(leader).Change(func(state *fault.State) { state.From = fromFollowers })
	}
	setLinks(fault.Link{Held: true})
	return func() { setLinks(fault.Link{}) }
}

// redisLocks is three masters with a replica each, which sync every write and suspect a node after a second.
// Each node calls from an address of its own and is called through relays, so that it can be cut off.
type redisLocks struct {
	t     testing.TB
	nodes []*redisNode
	// cutOff is the node whose links to the others hold their traffic, or nil.
	cutOff atomic.Pointer[redisNode]
}

type redisNode struct {
	addr, source string
	argv         []string
	process      *exec.Cmd
}

func startRedisLocks(t testing.TB) *redisLocks {
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	s := &redisLocks{t: t}
	create := []string{"--cluster-yes", "--cluster-replicas", "1", "--cluster", "create"}
	for i := range 6 {
		port := func(offset int) string { return strconv.Itoa(ports.First + 4*i + offset) }
		n := &redisNode{addr: "127.0.0.1:" + port(2), source: fmt.Sprint("127.0.0.", 10+i)}
		n.argv = []string{"--bind", "127.0.0.1", "--protected-mode", "no", "--port", port(0), "--cluster-port", port(1), "--bind-source-addr", n.source,
			"--cluster-announce-ip", "127.0.0.1", "--cluster-announce-port", port(2), "--cluster-announce-bus-port", port(3),
			"--cluster-enabled", "yes", "--cluster-node-timeout", "1000", "--repl-diskless-sync-delay", "0",
			"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--dir", t.TempDir()}
		s.relay(n, port(2), port(0))
		s.relay(n, port(3), port(1))
		s.start(n)
		s.nodes = append(s.nodes, n)
		create = append(create, n.addr)
	}
	devtest.Must(t, devcluster.Until(devtest.Context(t), 500*time.Millisecond, func() error {
		return exec.CommandContext(devtest.Context(t), "redis-cli", create...).Run()
	}))
	s.awaitHealth()
	return s
}

func (s *redisLocks) start(n *redisNode) {
	process := exec.CommandContext(s.t.Context(), "redis-server", n.argv...)
	devtest.Must(s.t, process.Start())
	s.t.Cleanup(func() { process.Wait() })
	n.process = process
}

func (s *redisLocks) relay(to *redisNode, fromPort, toPort string) {
	listener, err := net.Listen("tcp", "127.0.0.1:"+fromPort)
	devtest.Must(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			callee, err := net.Dial("tcp", "127.0.0.1:"+toPort)
			if err != nil {
				caller.Close()
				continue
			}
			source, _, _ := net.SplitHostPort(caller.RemoteAddr().String())
			isHeld := func() bool {
				n, isClient := s.cutOff.Load(), source == "127.0.0.1"
				return n != nil && !isClient && (n == to || n.source == source)
			}
			go copyUnless(isHeld, caller, callee)
			go copyUnless(isHeld, callee, caller)
		}
	}()
}

func copyUnless(isHeld func() bool, to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		for isHeld() {
			time.Sleep(10 * time.Millisecond)
		}
		to.Write(buffer[:n])
		if err != nil {
			return
		}
	}
}

func (s *redisLocks) connect() redis.UniversalClient {
	var addrs []string
	for _, n := range s.nodes {
		addrs = append(addrs, n.addr)
	}
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, ReadTimeout: clientTimeout})
	go func() {
		// By default it would keep to the old master for the whole outage, and take no lock at all.
		for wait.For(s.t.Context(), 200*time.Millisecond) {
			c.ReloadState(s.t.Context())
		}
	}()
	return c
}

func (n *redisNode) ask(words ...string) string {
	out, _ := exec.Command("redis-cli", append(endpoint(n.addr), words...)...).CombinedOutput()
	return string(out)
}

func (s *redisLocks) awaitHealth() {
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), 200*time.Millisecond, func() error {
		replicas := 0
		for _, n := range s.nodes {
			if !strings.Contains(n.ask("CLUSTER", "INFO"), "cluster_state:ok") || strings.Contains(n.ask("CLUSTER", "NODES"), "fail") {
				return errors.New(n.addr + " is not well")
			}
			replicas += strings.Count(n.ask("INFO", "replication"), "master_link_status:up")
		}
		if replicas != len(s.nodes)/2 {
			return errors.New("a replica is not in step")
		}
		return nil
	}))
}

func (s *redisLocks) strike(how, key string) func() {
	var master *redisNode
	for _, n := range s.nodes {
		if strings.TrimSpace(n.ask("EXISTS", key)) == "0" {
			master = n
		}
	}
	if master == nil {
		s.t.Fatal("no master serves ", key)
	}
	switch how {
	case "kill":
		master.process.Process.Kill()
		return func() { s.start(master) }
	case "freeze":
		master.process.Process.Signal(syscall.SIGSTOP)
		return func() { master.process.Process.Signal(syscall.SIGCONT) }
	}
	s.cutOff.Store(master)
	return func() { s.cutOff.Store(nil) }
}
