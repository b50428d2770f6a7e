package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Node is one member of a local cluster, through all its restarts.
type Node struct {
	Index      int
	Name, Zone string
	// Addr is for clients, and is the address that commands take.
	Addr string
	// URL is the root of the node's HTTP interface, without a trailing slash.
	URL string
	// Data is the data directory, and Log the file that collects every run's output.
	Data, Log string

	cluster   *Cluster
	spec      nodeSpec
	isGateway bool

	mu   sync.Mutex
	proc *process
}

// process is one run of a node.
type process struct {
	*os.Process
	frozen bool          // under Node.mu
	exited chan struct{} // closed once err is set
	err    error
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (c *Cluster) newNode(index int, spec nodeSpec) *Node {
	data, scheme := filepath.Join(c.cfg.Dir, spec.Name), "http://"
	if c.admin.TLS != nil {
		scheme = "https://"
	}
	return &Node{
		Index: index, Name: spec.Name, Zone: spec.Zone,
		Addr: loopback(spec.Port), URL: scheme + loopback(spec.Port+2),
		Data: data, Log: data + ".log",
		cluster: c, spec: spec,
	}
}

func (n *Node) String() string { return n.Name }

// RuntimeDir returns the node's runtime directory, or "" if it has none.
func (n *Node) RuntimeDir() string {
	root := n.cluster.runtimeRoot()
	if root == "" {
		return ""
	}
	return filepath.Join(root, n.Name)
}

// LoseMemory removes the node's runtime directory, as a reboot of its machine would.
func (n *Node) LoseMemory() error { return os.RemoveAll(n.RuntimeDir()) }

// Argv returns the command line that starts the node.
func (n *Node) Argv() []string {
	if n.isGateway {
		return n.gatewayArgv()
	}
	argv := []string{n.cluster.cfg.Binary, "serve", "--name", n.Name, "--data", n.Data, "--listen", n.Addr}
	if len(n.spec.Seeds) > 0 {
		argv = append(argv, "--join", strings.Join(n.spec.Seeds, ","))
	}
	if dir := n.RuntimeDir(); dir != "" {
		argv = append(argv, "--runtime-dir", dir)
	}
	if n.Zone != "" {
		argv = append(argv, "--zone", n.Zone)
	}
	if dir := n.cluster.cfg.Credentials; dir != "" {
		argv = append(argv, "--credentials", dir)
	}
	return append(argv, n.cluster.cfg.ServeArgs...)
}

// Start runs the node, unless it is running, and returns when it answers over HTTP. If it
// exits instead, the error quotes its log.
func (n *Node) Start(ctx context.Context) error {
	p, err := n.launch()
	if err != nil {
		return fmt.Errorf("start %s: %w", n, err)
	}
	err = Until(ctx, 20*time.Millisecond, func() error {
		if !p.running() {
			return nil
		}
		_, _, err := n.Get(ctx, "/healthz")
		return err
	})
	if !p.running() {
		return fmt.Errorf("%s exited (%w):\n%s", n, cmp.Or(p.err, errors.New("status 0")), n.LogTail(5))
	}
	return err
}

func (n *Node) launch() (*process, error) {
	procs := n.cluster.procs()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proc.running() {
		return n.proc, nil
	}
	// Otherwise whatever listens there would be taken for this node.
	if err := n.portsFree(); err != nil {
		return nil, err
	}
	// The node keeps its records apart from the user's, so it cannot note that its cluster is the user's own.
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	argv := n.Argv()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, childEnv()
	// Whoever deletes the cluster's directory means to be rid of it, so its processes remember it only there.
	cmd.Env = append(cmd.Env, "XDG_STATE_HOME="+filepath.Join(n.cluster.Dir(), "state"))
	if os.Getenv("GOMAXPROCS") == "" {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(procs))
	}
	const crowd = 16
	if os.Getenv("GOGC") == "" && n.cluster.cfg.Nodes > crowd {
		// So many nodes cannot each have the room that one would take for its garbage.
		cmd.Env = append(cmd.Env, "GOGC=100")
	}
	if attach := n.cluster.cfg.Attach; attach != nil && !n.isGateway {
		if err := attach(n, cmd); err != nil {
			return nil, err
		}
	}
	err = spawn(cmd)
	for _, f := range cmd.ExtraFiles {
		f.Close()
	}
	if err != nil {
		return nil, err
	}
	p := &process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	n.proc = p
	return p, nil
}

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.proc
}

// PID returns the process id of the node's latest run, or zero.
func (n *Node) PID() int {
	if p := n.current(); p != nil {
		return p.Pid
	}
	return 0
}

// Running reports whether the node's process exists, frozen or not.
func (n *Node) Running() bool { return n.current().running() }

// Frozen reports whether the node is between Freeze and Thaw.
func (n *Node) Frozen() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.proc.running() && n.proc.frozen
}

// Wait returns when the node's process has exited: nil if its status was zero.
func (n *Node) Wait(ctx context.Context) error {
	p := n.current()
	if p == nil {
		return nil
	}
	select {
	case <-p.exited:
		return p.err
	case <-ctx.Done():
		return fmt.Errorf("%s is still running: %w", n, ctx.Err())
	}
}

// Kill ends the node with SIGKILL, and returns when it is gone.
func (n *Node) Kill() { Kill(n) }

// Kill ends the nodes together, and returns when they are gone.
func Kill(nodes ...*Node) {
	var dying []*process
	for _, n := range nodes {
		if p := n.current(); p.running() {
			_ = p.Kill() // fails only if it has just exited
			dying = append(dying, p)
		}
	}
	for _, p := range dying {
		<-p.exited
	}
}

// StartAll starts the nodes together, as Node.Start does.
func StartAll(ctx context.Context, nodes ...*Node) error {
	return each(nodes, func(n *Node) error { return n.Start(ctx) })
}

// Terminate sends SIGTERM, and returns as Wait does.
func (n *Node) Terminate(ctx context.Context) error {
	if p := n.current(); p.running() {
		_ = p.Signal(syscall.SIGTERM)
		n.Thaw()
	}
	return n.Wait(ctx)
}

// Restart terminates the node and starts it again.
func (n *Node) Restart(ctx context.Context) error {
	if n.Running() {
		if err := n.Terminate(ctx); err != nil {
			return fmt.Errorf("terminate %s: %w", n, err)
		}
	}
	return n.Start(ctx)
}

// Freeze stops the node with SIGSTOP, and returns when all its threads have stopped.
func (n *Node) Freeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proc.running() && n.proc.Signal(syscall.SIGSTOP) == nil {
		n.proc.frozen = true
		awaitStop(n.proc.Pid)
	}
}

// Thaw wakes a frozen node.
func (n *Node) Thaw() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proc.running() {
		_ = n.proc.Signal(syscall.SIGCONT)
		n.proc.frozen = false
	}
}

// Snapshot is a copy of a data directory, kept in the cluster's directory.
type Snapshot string

// Remove deletes the copy.
func (s Snapshot) Remove() { _ = os.RemoveAll(string(s)) }

// Snapshot copies the node's disk. A running node is frozen meanwhile, so the copy is what a
// crash would have left.
func (n *Node) Snapshot() (Snapshot, error) {
	if !n.Frozen() {
		n.Freeze()
		defer n.Thaw()
	}
	dir, err := os.MkdirTemp(n.cluster.cfg.Dir, n.Name+".snapshot-")
	if err != nil {
		return "", err
	}
	return Snapshot(dir), os.CopyFS(dir, os.DirFS(n.Data))
}

// Restore replaces the disk of a node that is not running with a snapshot.
func (n *Node) Restore(s Snapshot) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(n.Data, os.DirFS(string(s)))
}

// Wipe empties the disk of a node that is not running.
func (n *Node) Wipe() error {
	if n.Running() {
		return fmt.Errorf("%s is running: kill it before changing its disk", n)
	}
	return os.RemoveAll(n.Data)
}

// LogTail returns the last lines of the node's log.
func (n *Node) LogTail(lines int) string {
	data, _ := os.ReadFile(n.Log)
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,40}`)

func (n *Node) crash() error {
	data, err := os.ReadFile(n.Log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if report := crashReport.Find(data); report != nil {
		return fmt.Errorf("%s crashed:\n%s", n, report)
	}
	return nil
}
