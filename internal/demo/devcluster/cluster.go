// Package devcluster runs a cluster of real node processes on this machine, for tutti dev,
// demo and chaos, and for tests. It uses only what an operator can: the binary's serve, init
// and status commands, signals, files and HTTP.
package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/memory"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Config describes a local cluster. Only Dir is required.
type Config struct {
	// Binary is the tutti executable; by default, the running one.
	Binary string
	// Dir holds a data directory and a log for each node. A cluster already there is resumed,
	// with the nodes that it had.
	Dir string
	// Nodes is how many nodes found the cluster; five by default.
	Nodes int
	// Ensembles, Peers and Lease are passed to init, unless zero. With few nodes, Peers is by default their number.
	Ensembles, Peers int
	Lease            time.Duration
	// Backup, if set, is a directory from which a new cluster is restored, and then opened.
	Backup string
	// Port is the first node's, and node i gets Port+3i. Zero reserves free ports.
	Port int
	// Zones deals the nodes out to this many zones.
	Zones int
	// Credentials, if set, is a directory that tutti certs made. The cluster then uses TLS and passwords.
	Credentials string
	// RuntimeDirs gives each node a runtime directory in memory, until the cluster is stopped.
	RuntimeDirs bool
	// ServeArgs are added to every node's command line.
	ServeArgs []string
	// Attach, if set, may change the command before every start of a node. The node inherits
	// the command's ExtraFiles, which are then closed in this process.
	Attach func(*Node, *exec.Cmd) error
}

// Cluster is a set of node processes. Its methods, and its nodes', may be called concurrently.
type Cluster struct {
	// over is set once the ports are given up, after which another cluster may answer on them.
	// Polls of views hold polling, so that every answer before then is recorded.
	over    bool
	polling sync.RWMutex

	cfg     Config
	resumed bool
	admin   auth.Client
	http    *http.Client

	mu       sync.Mutex
	name     meta.Name
	nodes    []*Node
	gateways []*Node
	ports    portPool
}

const (
	defaultNodes = 5
	// seedCount is how many other nodes a node is told to join.
	seedCount = 4
	// fanOut bounds how many nodes are started or asked at once.
	fanOut = 32
)

// Start launches the nodes, creates the cluster unless Dir holds one, and returns when every
// ensemble is serving. The context bounds only the start; the nodes run until Stop.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := Launch(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if !c.resumed {
		err = c.Init(ctx)
	}
	if err == nil {
		err = c.WaitServing(ctx)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

// Launch starts the nodes and returns when they listen, without creating a cluster.
func Launch(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := open(cfg)
	if err != nil {
		return nil, err
	}
	if c.resumed {
		// A node that has been removed refuses to start, and the others do not need it.
		if err = StartAll(ctx, c.Nodes()...); len(c.Live()) > 0 {
			err = ctx.Err()
		}
	} else {
		_, err = c.Add(ctx, c.cfg.Nodes)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func open(cfg Config) (c *Cluster, err error) {
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, err
	}
	cfg.Nodes = cmp.Or(cfg.Nodes, defaultNodes)
	c = &Cluster{cfg: cfg}
	if cfg.Credentials != "" {
		if c.cfg.Credentials, err = filepath.Abs(cfg.Credentials); err != nil {
			return nil, err
		}
		if c.admin, err = auth.LoadClient(auth.ClientFiles(cfg.Credentials, auth.Admin)); err != nil {
			return nil, err
		}
	}
	c.http = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{IdleConnTimeout: 2 * time.Second, TLSClientConfig: c.admin.TLS}}
	if err := c.load(); err != nil {
		return nil, err
	}
	c.shareMemory()
	return c, nil
}

// shareMemory gives each node its part of the machine's memory, where it would take the whole for
// its own. A limit in ServeArgs comes later on the command line, and so wins.
func (c *Cluster) shareMemory() {
	if os.Getenv("TUTTI_MEMORY_LIMIT") != "" {
		return
	}
	nodes := cmp.Or(len(c.nodes), c.cfg.Nodes)
	limit := fmt.Sprintf("--memory-limit=%dMiB", memory.LimitFor(memory.Available(), nodes)>>20)
	c.cfg.ServeArgs = append([]string{limit}, c.cfg.ServeArgs...)
}

// Init creates the cluster from all its nodes.
func (c *Cluster) Init(ctx context.Context) error {
	peers := c.cfg.Peers
	if nodes := len(c.Addrs()); peers == 0 && nodes < defaultNodes {
		peers = nodes
	}
	args := []string{"init", "--addr", hosts(c.Live())}
	if c.cfg.Backup != "" {
		args = append([]string{"restore", c.cfg.Backup, "--peers-in=", "--leaders-in="}, args[1:]...)
		if peers != 0 && peers < quorum.MinToExcuse {
			args = append(args, "--resume-after", "0") // The backup's setting would be refused.
		}
	}
	if c.cfg.Ensembles != 0 {
		args = append(args, "--ensembles", strconv.Itoa(c.cfg.Ensembles))
	}
	if peers != 0 {
		args = append(args, "--peers", strconv.Itoa(peers))
	}
	if c.cfg.Lease != 0 {
		args = append(args, "--lease", c.cfg.Lease.String())
	}
	if _, err := c.Exec(ctx, args...); err != nil {
		return err
	}
	if c.cfg.Backup != "" {
		if _, err := c.Admin(ctx, "open"); err != nil {
			return err
		}
	}
	return c.save()
}

// Add starts more nodes, and returns them when they listen. They join by themselves, and
// hold nothing until a rebalance.
func (c *Cluster) Add(ctx context.Context, count int) ([]*Node, error) {
	added, err := c.plan(count)
	if err != nil {
		return nil, err
	}
	// A node that has started is bound to its address, so check them all before starting any.
	if err := each(added, (*Node).portsFree); err != nil {
		return nil, err
	}
	if err := StartAll(ctx, added...); err != nil {
		return nil, err
	}
	if added[0].Index == 0 {
		return added, nil
	}
	return added, c.save()
}

// plan gives new nodes their names, ports and seeds.
func (c *Cluster) plan(count int) ([]*Node, error) {
	if count < 1 {
		return nil, fmt.Errorf("cannot start %d nodes", count)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	seeds := slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return !n.Running() })
	first := len(c.nodes)
	for i := first; i < first+count; i++ {
		port := c.cfg.Port + portsPerNode*i
		if c.cfg.Port == 0 {
			var err error
			if port, err = c.ports.take(); err != nil {
				return nil, err
			}
		}
		spec := nodeSpec{Name: "n" + strconv.Itoa(i), Port: port}
		if c.cfg.Zones > 0 {
			spec.Zone = "z" + strconv.Itoa(i%c.cfg.Zones)
		}
		c.nodes = append(c.nodes, c.newNode(i, spec))
	}
	added := slices.Clone(c.nodes[first:])
	if len(seeds) == 0 {
		seeds = added
	}
	for _, n := range added {
		for j := 1; j <= len(seeds) && len(n.spec.Seeds) < seedCount; j++ {
			if seed := seeds[(n.Index+j)%len(seeds)]; seed != n {
				n.spec.Seeds = append(n.spec.Seeds, seed.Addr)
			}
		}
	}
	return added, nil
}

// Dir returns the directory that holds the nodes' data and logs.
func (c *Cluster) Dir() string { return c.cfg.Dir }

// runtimeRoot returns the directory of the nodes' runtime directories, or "" if they have none.
func (c *Cluster) runtimeRoot() string {
	const memory = "/dev/shm"
	_, err := os.Stat(memory)
	if !c.cfg.RuntimeDirs || err != nil {
		return ""
	}
	name := sha256.Sum256([]byte(c.cfg.Dir))
	return filepath.Join(memory, fmt.Sprintf("tutti-dev-%d-%x", os.Getuid(), name[:8]))
}

// Resumed reports whether Dir held a cluster already.
func (c *Cluster) Resumed() bool { return c.resumed }

// Nodes returns every node that was ever added, running or not, in order.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Live returns the nodes that are running and not frozen.
func (c *Cluster) Live() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return !n.Running() || n.Frozen() })
}

// Node returns the node with a name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Addrs returns the client addresses of the live nodes. A client needs the name too, which Address adds.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Live() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Exec runs the binary and returns its standard output. An error carries all the output.
func (c *Cluster) Exec(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, c.cfg.Binary, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr, cmd.Env = &stdout, &stderr, childEnv()
	if c.cfg.Credentials != "" {
		ca, password := auth.ClientFiles(c.cfg.Credentials, auth.Admin)
		cmd.Env = append(cmd.Env, "TUTTI_CA="+ca, "TUTTI_PASSWORD_FILE="+password)
	}
	err := spawn(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	c.noteName(args[0], stdout.String())
	if err != nil {
		err = fmt.Errorf("tutti %s: %w\n%s%s", args[0], err, &stdout, &stderr)
	}
	return stdout.String(), err
}

// Admin runs an operator's command, such as "drain", "n3", with --addr set to the name and some live nodes.
func (c *Cluster) Admin(ctx context.Context, args ...string) (string, error) {
	const enough = 8
	live := c.Live()
	if len(live) == 0 {
		return "", errors.New("no node is running")
	}
	live = live[:min(len(live), enough)]
	addr := c.AddressOf(live...)
	if args[0] == "init" || args[0] == "restore" {
		addr = hosts(live)
	}
	return c.Exec(ctx, append(slices.Clone(args), "--addr", addr)...)
}

// WaitServing returns when tutti status finds every ensemble serving.
func (c *Cluster) WaitServing(ctx context.Context) error { return c.waitStatus(ctx, "status") }

// WaitHealthy returns when, besides, every peer is caught up and no view is pending.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	return c.waitStatus(ctx, "status", "--healthy")
}

func (c *Cluster) waitStatus(ctx context.Context, args ...string) error {
	pause := 100*time.Millisecond + time.Duration(len(c.Nodes()))*time.Millisecond
	return Until(ctx, pause, func() error {
		_, err := c.Admin(ctx, args...)
		return err
	})
}

// Stop asks every node to exit, and kills those that have not after a few seconds.
func (c *Cluster) Stop() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var wg sync.WaitGroup
	for _, n := range c.Nodes() {
		wg.Go(func() {
			_ = n.Terminate(ctx)
			n.terminateStandIn(ctx)
		})
	}
	wg.Wait()
	c.Kill()
}

// Kill ends every node at once and gives up the cluster's ports. Its files stay.
func (c *Cluster) Kill() {
	Kill(append(c.Nodes(), c.Gateways()...)...)
	if dir := c.runtimeRoot(); dir != "" {
		_ = os.RemoveAll(dir)
	}
	c.polling.Lock()
	c.over = true
	c.polling.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports.release()
}

// Crashes returns an error that quotes every panic and data race in the nodes' logs.
func (c *Cluster) Crashes() error {
	var errs []error
	for _, n := range append(c.Nodes(), c.Gateways()...) {
		errs = append(errs, n.crash())
	}
	return errors.Join(errs...)
}

// procs shares the machine's cores among the nodes. Left alone, each would start scheduler
// and collector threads for all of them. It rounds down, since a thread that waits for a core holds up the goroutines behind it.
func (c *Cluster) procs() int {
	cores, nodes := runtime.GOMAXPROCS(0), len(c.Nodes())
	if nodes > 8*cores {
		return 1
	}
	return max(2, cores/nodes)
}

// childEnv leaves out the credentials and addresses that an operator's shell has for another cluster. It also spares
// a binary built with -race its one second of sleep at exit.
func childEnv() []string {
	env := slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return slices.Contains([]string{"TUTTI_CA", "TUTTI_USER", "TUTTI_PASSWORD", "TUTTI_PASSWORD_FILE", "TUTTI_JOIN", "TUTTI_ADVERTISE"}, name)
	})
	return append(env, "GORACE=atexit_sleep_ms=0")
}

// Until calls try, with a pause between calls, until it succeeds. If the context ends first,
// the error includes the last failure that was not caused by that.
func Until(ctx context.Context, pause time.Duration, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last: %w", ctx.Err(), last)
		case <-time.After(pause):
		}
	}
}

// each runs f for all the nodes, several at a time, and returns the first error.
func each(nodes []*Node, f func(*Node) error) error {
	var g errgroup.Group
	g.SetLimit(fanOut)
	for _, n := range nodes {
		g.Go(func() error { return f(n) })
	}
	return g.Wait()
}
