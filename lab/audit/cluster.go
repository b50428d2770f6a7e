//go:build audit

package main

// Nodes and gateways as processes, and what can be done to them from outside.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// faults and link are the JSON of the channel that a node inherits as TUTTI_FAULT_FD.
type faults struct {
	SyncDelay, WallOffset time.Duration
	Stalled, FailSyncs    bool
	LowSpace              bool // the disk reports no room
	From                  map[string]link
	To                    map[string]filter
	Gossip                link // what it sends
}
type filter struct {
	Over  int   // longer messages are lost
	Data  bool  // all but heartbeats are
	Kinds []int // these kinds of an ensemble's messages are
}

// These are kinds of message, as the fault channel numbers them.
const poll, prepare, seal = 0, 3, 9

type link struct {
	Loss, Resent   float64
	Delay, Jitter  time.Duration
	BytesPerSecond int
}

// Proc is a node or a gateway. Each runs with a group id of its own, by which nftables knows its packets.
type Proc struct {
	cluster         *Cluster
	name, dir, host string
	port, gid       int
	args, env       []string
	program         []string // what runs the arguments, if it is not just the binary
	log             *os.File // takes its output in place of the usual file
	hooked          bool
	cmd             *exec.Cmd
	done            chan struct{}
	killed          atomic.Bool // the harness has ended it
	mayExit         atomic.Bool // it has a reason to exit by itself
	code            int
	snaps           []string // old copies of its directory
	hook            net.Conn
	acks            *json.Decoder
	orders          int
	faults          faults
	frozen          *span
}

type Cluster struct {
	name          string // under mu; empty until a command has printed it
	dir, host     string // the host is that of the nodes, if it is not 127.0.0.1
	nodes, gates  []*Proc
	ens, base     int
	hooks, tokens bool
	flags         []string // more for each node
	zones         string   // a letter for each node that has a zone
	mu            sync.Mutex
}

var (
	procsMu sync.Mutex
	procs   = map[string]*Proc{} // by address
)

func procAt(addr string) *Proc {
	procsMu.Lock()
	defer procsMu.Unlock()
	return procs[addr]
}

func nameAt(addr string) string {
	if p := procAt(addr); p != nil {
		return p.name
	}
	return addr
}

func (p *Proc) addr() string       { return fmt.Sprintf("%s:%d", p.host, p.port) }
func (p *Proc) String() string     { return p.name }
func (p *Proc) runtimeDir() string { return filepath.Join(p.dir, "../../run", p.name) }
func (p *Proc) logPath() string    { return outPath(fmt.Sprintf("%s-%d.log", p.name, p.port)) }

func (c *Cluster) newProc(name string, port int) *Proc {
	p := &Proc{cluster: c, name: name, host: "127.0.0.1", dir: filepath.Join(c.dir, name, "data"), port: port, gid: port}
	if c.host != "" && name[0] == 'n' {
		p.host = c.host
	}
	must(os.MkdirAll(filepath.Dir(p.dir), 0o755))
	procsMu.Lock()
	procs[p.addr()] = p
	procsMu.Unlock()
	return p
}

// addNode and addGateway do not start what they add.
func (c *Cluster) addNode() *Proc {
	i := len(c.nodes)
	p := c.newProc(fmt.Sprint("n", i), c.base+10*i)
	p.hooked = c.hooks
	join := fmt.Sprintf("%s:%d,%[1]s:%[3]d,%[1]s:%[4]d,%[1]s:%[5]d,%[1]s:%[6]d", p.host, c.base, c.base+10, c.base+20, c.base+30, c.base+40)
	p.args = append([]string{"serve", "--name", p.name, "--data", p.dir, "--listen", p.addr(), "--join", join}, c.flags...)
	if i < len(c.zones) {
		p.args = append(p.args, "--zone", c.zones[i:i+1])
	}
	if c.tokens {
		p.args = append(p.args, "--runtime-dir", p.runtimeDir())
	}
	c.mu.Lock()
	c.nodes = append(c.nodes, p)
	c.mu.Unlock()
	return p
}
func (c *Cluster) addGateway(flags ...string) *Proc {
	i := len(c.gates)
	p := c.newProc(fmt.Sprint("g", i), c.base+500+10*i)
	p.args = append([]string{"gateway", "--addr", c.address(c.addrs()), "--listen", p.addr(), "--http", fmt.Sprintf("127.0.0.1:%d", p.port+2)}, slices.Concat(gateFlags, flags)...)
	c.gates = append(c.gates, p)
	return p
}

func (c *Cluster) addrs() (a []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		a = append(a, n.addr())
	}
	return a
}
func (c *Cluster) ensembleOf(tag string) int { return slotOf(tag) * c.ens / 16384 }

// tagIn returns a hash tag that lies in an ensemble.
func (c *Cluster) tagIn(prefix string, e int) string {
	for j := 0; ; j++ {
		if tag := prefix + strconv.Itoa(j); c.ensembleOf(tag) == e {
			return tag
		}
	}
}

func (p *Proc) alive() bool {
	if p.done == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *Proc) lastWords() string {
	b, _ := os.ReadFile(p.logPath())
	s := string(b)
	s = s[strings.LastIndex(s, "---- start"):]
	for _, crash := range []string{"\npanic: ", "\nfatal error: "} {
		if i := strings.Index(s, crash); i >= 0 {
			return "CRASH " + oneLine(s[i:])
		}
	}
	lines := strings.Split(strings.TrimSpace(s), "\n")
	return oneLine(lines[len(lines)-1])
}

func start(ps ...*Proc) {
	for _, p := range ps {
		if p.alive() {
			continue
		}
		log, err := os.OpenFile(p.logPath(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		must(err)
		fmt.Fprintf(log, "---- start at %.3f\n", secs(now()))
		cmd := exec.Command(*bin, p.args...)
		if p.program != nil {
			cmd = exec.Command(p.program[0], slices.Concat(p.program[1:], p.args)...)
		}
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), p.env...)
		if p.log != nil {
			cmd.Stderr = p.log
		}
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(p.gid), NoSetGroups: true}}
		if p.hooked {
			fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
			must(err)
			ours, theirs := os.NewFile(uintptr(fds[0]), "ours"), os.NewFile(uintptr(fds[1]), "theirs")
			if p.hook != nil {
				p.hook.Close()
			}
			p.hook, err = net.FileConn(ours)
			must(err)
			ours.Close()
			defer theirs.Close()
			p.acks = json.NewDecoder(p.hook)
			cmd.ExtraFiles, cmd.Env = []*os.File{theirs}, append(cmd.Env, "TUTTI_FAULT_FD=3")
			p.order(false)
		}
		must(cmd.Start())
		log.Close()
		done := make(chan struct{})
		p.cmd, p.done = cmd, done
		p.killed.Store(false)
		go func() {
			cmd.Wait()
			p.code = cmd.ProcessState.ExitCode()
			if words := p.lastWords(); strings.Contains(words, "simulate a power cut") {
				problem("%s: %s", p, words)
			} else if strings.HasPrefix(words, "CRASH") || !p.killed.Load() && !p.mayExit.Load() {
				broken("P63", "%s exited by itself (%v) in %s: %s", p, cmd.ProcessState, episodeAt(now()), words)
			} else if !p.killed.Load() {
				logf("%s exited (%v): %s", p, cmd.ProcessState, words)
			}
			close(done)
		}()
	}
}

func (p *Proc) order(powerCut bool) {
	p.orders++
	json.NewEncoder(p.hook).Encode(map[string]any{"Number": p.orders, "State": p.faults, "PowerCut": powerCut, "Seed": rand.Uint64() >> 12})
}

// afflict changes a node's faults, and returns once they are in force. They outlast a restart.
func (p *Proc) afflict(change func(*faults)) {
	if !p.hooked {
		must(errors.New("this scenario's nodes have no fault channel"))
	}
	change(&p.faults)
	if !p.alive() {
		return
	}
	p.order(false)
	for n := 0; n < p.orders && p.frozen == nil && p.acks.Decode(&n) == nil; {
	}
}

func (p *Proc) signal(sig syscall.Signal) {
	if p.alive() {
		p.cmd.Process.Signal(sig)
	}
}

func end(how func(*Proc), ps ...*Proc) {
	for _, p := range ps {
		if p.killed.Store(true); p.alive() {
			how(p)
		}
	}
	for _, p := range ps {
		if p.done != nil {
			select {
			case <-p.done:
			case <-time.After(45 * time.Second):
				broken("P63", "%s had not exited 45 s after it was told to, in %s", p, episodeAt(now()))
				p.signal(syscall.SIGQUIT)
				time.Sleep(time.Second)
				p.signal(syscall.SIGKILL)
				<-p.done
			}
		}
		p.frozen.end()
		p.frozen = nil
	}
}
func kill(ps ...*Proc) { end(func(p *Proc) { p.signal(syscall.SIGKILL) }, ps...) }
func term(ps ...*Proc) {
	thaw(ps...)
	for _, p := range ps {
		defer begin("term", p.name).end()
	}
	end(func(p *Proc) { p.signal(syscall.SIGTERM) }, ps...)
}

// powerCut ends nodes as a power cut would: what they have not synced is lost, and so are their runtime directories.
func powerCut(ps ...*Proc) {
	thaw(ps...)
	end(func(p *Proc) {
		if p.hooked {
			p.order(true)
		} else {
			p.signal(syscall.SIGKILL)
		}
	}, ps...)
	for _, p := range ps {
		os.RemoveAll(p.runtimeDir())
	}
}
func freeze(ps ...*Proc) {
	for _, p := range ps {
		if p.frozen == nil && p.alive() {
			p.frozen = begin("frozen", p.name)
			p.signal(syscall.SIGSTOP)
		}
	}
}
func thaw(ps ...*Proc) {
	for _, p := range ps {
		p.signal(syscall.SIGCONT)
		p.frozen.end()
		p.frozen = nil
	}
}

var operatorFlags []string

// tutti runs the command line, and returns what it printed and its exit status, which is -1 if time ran out.
func tutti(limit time.Duration, args ...string) (string, int) {
	args, printed := withName(args)
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	if !slices.Contains([]string{"serve", "gateway", "certs"}, args[0]) {
		args = slices.Concat(args, operatorFlags)
	}
	cmd := exec.CommandContext(ctx, *bin, args...)
	out, _ := cmd.CombinedOutput()
	printed(string(out))
	return strings.TrimSpace(string(out)), cmd.ProcessState.ExitCode()
}

// launch starts the command line, and does not wait for it. The function that it returns ends it.
func launch(args ...string) (stop func()) {
	args, _ = withName(args)
	cmd := exec.Command(*bin, append(args, operatorFlags...)...)
	must(cmd.Start())
	return sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
}

func (c *Cluster) cli(limit time.Duration, args ...string) (string, int) {
	a := c.addrs()
	rand.Shuffle(len(a), func(i, j int) { a[i], a[j] = a[j], a[i] })
	return tutti(limit, append(args, "--addr", strings.Join(a, ","))...)
}

func sh(f string, a ...any) {
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(f, a...)).CombinedOutput(); err != nil {
		must(fmt.Errorf("%s: %s", fmt.Sprintf(f, a...), out))
	}
}

var web = http.Client{Timeout: 2 * time.Second}

func (p *Proc) get(path string) (int, []byte) {
	q, _ := http.NewRequest("GET", fmt.Sprintf("http://%s:%d%s", p.host, p.port+2, path), nil)
	if login.tls != nil {
		q.URL.Scheme = "https"
		q.Header.Set("Authorization", "Bearer "+login.password)
	}
	r, err := web.Do(q)
	if err != nil {
		return 0, nil
	}
	defer r.Body.Close()
	b, err := io.ReadAll(r.Body)
	if err != nil {
		return 0, nil
	}
	return r.StatusCode, b
}

func (p *Proc) ready() bool { code, _ := p.get("/readyz"); return code == 200 }

// metrics returns nil if the process does not answer.
func (p *Proc) metrics() map[string]float64 {
	code, b := p.get("/metrics")
	if code != 200 {
		return nil
	}
	return parseMetrics(b)
}
func parseMetrics(b []byte) map[string]float64 {
	m := map[string]float64{}
	for line := range strings.Lines(string(b)) {
		if f := strings.Fields(line); len(f) == 2 {
			m[f[0]], _ = strconv.ParseFloat(f[1], 64)
		}
	}
	return m
}
func (c *Cluster) total(names ...string) (sum float64) {
	for _, n := range c.nodes {
		m := n.metrics()
		for _, name := range names {
			sum += m[name]
		}
	}
	return sum
}

func (p *Proc) residentMB() int64 {
	b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid))
	var size, pages int64
	fmt.Sscan(string(b), &size, &pages)
	return pages * int64(os.Getpagesize()) >> 20
}

// snapshot keeps a copy of a running node's directory, as of one instant.
func (p *Proc) snapshot() {
	to := fmt.Sprintf("%s.at%d", p.dir, now()/ms)
	freeze(p)
	time.Sleep(d(30))
	sh("cp -a --sparse=always %s %s", p.dir, to)
	thaw(p)
	if p.snaps = append(p.snaps, to); len(p.snaps) > 2 { // keep the oldest
		os.RemoveAll(p.snaps[1])
		p.snaps = append(p.snaps[:1], p.snaps[2:]...)
	}
}
func (p *Proc) wipe() {
	for _, s := range append(p.snaps, p.dir) {
		os.RemoveAll(s)
	}
	p.snaps = nil
}

// damage flips a bit in one file, or truncates it, zeroes a part of it or removes it.
func (p *Proc) damage(r *rand.Rand) string {
	var files []string
	filepath.WalkDir(p.dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if i, err := e.Info(); err == nil && i.Size() > 50000 {
				files = append(files, path, path, path)
			} else if err == nil && i.Size() > 0 {
				files = append(files, path)
			}
		}
		return nil
	})
	if len(files) == 0 {
		return "nothing"
	}
	path := files[r.IntN(len(files))]
	b, _ := os.ReadFile(path)
	used := len(b)
	for used > 1 && b[used-1] == 0 {
		used--
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(err)
	defer f.Close()
	at, how := r.IntN(used), []string{"flip", "flip", "truncate", "zero-tail", "zero-4k", "remove"}[r.IntN(6)]
	switch how {
	case "flip":
		f.WriteAt([]byte{b[at] ^ 1<<r.IntN(8)}, int64(at))
	case "truncate":
		f.Truncate(int64(at))
	case "zero-tail":
		f.WriteAt(make([]byte, used-at), int64(at))
	case "zero-4k":
		at &^= 4095
		f.WriteAt(make([]byte, min(4096, len(b)-at)), int64(at))
	case "remove":
		os.Remove(path)
	}
	return fmt.Sprintf("%s %s at %d of %d", how, strings.TrimPrefix(path, p.dir+"/"), at, used)
}

// drop makes the packets that match any of the rules vanish, and all others pass. They are marked as they
// leave and dropped as they arrive, so that the sender learns nothing.
func drop(rules ...string) {
	s := "table inet audit\ndelete table inet audit\n"
	if len(rules) > 0 {
		s += "table inet audit {\n chain o {\n type filter hook output priority 0;\n" + strings.Join(rules, " meta mark set 9\n") +
			" meta mark set 9\n}\n chain i {\n type filter hook input priority 0;\n meta mark 9 drop\n}\n}\n"
	}
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(s)
	if out, err := cmd.CombinedOutput(); err != nil {
		must(fmt.Errorf("nft: %v: %s", err, out))
	}
}

// toward matches what some nodes send on the connections that they have opened to others, on any port.
func toward(from, to []*Proc) (rules []string) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				rules = append(rules, fmt.Sprintf("meta skgid %d tcp dport %d-%d", a.gid, b.port, b.port+2))
			}
		}
	}
	return rules
}
func between(a, b []*Proc) []string { return append(toward(a, b), toward(b, a)...) }

// views polls /v1/views on every node.
type view struct {
	ID, Version int64
	Lists       [][]string
	Next        []string // the list that is being prepared
	Leader      string
}
type viewsDoc struct {
	Revision  int64
	Ensembles []view
}
type views struct {
	sync.Mutex
	last     map[string]map[int64]int64
	lists    map[[2]int64]string
	latest   viewsDoc
	joint    int
	complain func(ids, f string, a ...any)
}

func newViews() *views {
	return &views{last: map[string]map[int64]int64{}, lists: map[[2]int64]string{}, complain: broken}
}

func (v *views) see(node string, doc viewsDoc) {
	v.Lock()
	defer v.Unlock()
	if v.last[node] == nil {
		v.last[node] = map[int64]int64{}
	}
	last, joint, back, example := v.last[node], 0, 0, ""
	if len(doc.Ensembles) < len(last) {
		v.complain("B4", "%s shows %d views after %d, in %s", node, len(doc.Ensembles), len(last), episodeAt(now()))
	}
	for _, e := range doc.Ensembles {
		if e.Version < last[e.ID] {
			back, example = back+1, fmt.Sprintf("ensemble %d has %d after %d", e.ID, e.Version, last[e.ID])
		}
		if e.Version != last[e.ID] {
			l, k := fmt.Sprint(e.Lists), [2]int64{e.ID, e.Version}
			if old, ok := v.lists[k]; ok && old != l {
				v.complain("P66", "version %d of ensemble %d is %s on %s, and was %s", e.Version, e.ID, l, node, old)
			}
			v.lists[k], last[e.ID] = l, e.Version
		}
		joint += len(e.Lists) - 1
	}
	if back > 0 {
		v.complain("B4 P67", "%d views went backwards on %s in %s: %s", back, node, episodeAt(now()), example)
	}
	if doc.Revision >= v.latest.Revision {
		v.latest, v.joint = doc, joint
	}
}

func (v *views) poll(n *Proc) (doc viewsDoc, ok bool) {
	code, b := n.get("/v1/views")
	if code == 503 {
		checked("P67", "polls of views answered 503", 1)
	}
	return doc, code == 200 && json.Unmarshal(b, &doc) == nil
}

func (v *views) watch(n *Proc, pause time.Duration) {
	go func() {
		for ; !closing.Load(); time.Sleep(pause) {
			if doc, ok := v.poll(n); ok {
				v.see(n.name, doc)
				checked("B4 P66", "polls of a node's views", 1)
			}
		}
	}()
}
func (v *views) joints() int { v.Lock(); defer v.Unlock(); return v.joint }
func (v *views) leads() map[string]int {
	v.Lock()
	defer v.Unlock()
	m := map[string]int{}
	for _, e := range v.latest.Ensembles {
		m[e.Leader]++
	}
	return m
}
