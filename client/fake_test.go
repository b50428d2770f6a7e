package client

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/protocol/mux"
)

// fakeCluster is scripted nodes with one ensemble, on in-memory connections. Tests run it in a
// synctest bubble, so that times are exact and cost nothing.
type fakeCluster struct {
	t     testing.TB
	nodes []*fakeNode
	tls   *tls.Config

	mu      sync.Mutex
	items   map[string]Item
	version Version
	dials   int // by clients
}

// fakeNode's fields are under the cluster's lock.
type fakeNode struct {
	cluster *fakeCluster
	addr    string
	who     string // the name of its cluster
	boot    time.Time
	rate    float64 // of its clock
	leader  int
	epoch   uint32
	thaw    chan struct{} // non-nil while frozen
	down    bool
	// cut holds back all that the client sends to the node directly, and refusing turns its dials away.
	cut, refusing bool
	lag           time.Duration // of each reply on the direct path
	distance      time.Duration // delays each reply on every path
	tunnels       int           // open through this node
	tunnelRefusal string        // its reply to TUTTI.TUNNEL, unless empty
	crowd         int           // its reply to TUTTI.CROWD
	sockets       []net.Conn
	seen          map[string]int // commands, by name
	startBy       int64          // of the latest write
	frames        []mux.Request  // the last few, without their bodies' memory
	// overtakes has it answer frames in any order. Otherwise a script that sleeps stands for a node that is busy.
	overtakes bool
	// gap is that of its replies.
	gap time.Duration
	// script may answer in the node's place. It runs without the lock, and may sleep.
	script func(args []string) (reply string)
}

const hangUp = "hang up"

func inCluster(t *testing.T, test func(t *testing.T, f *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeCluster{t: t, items: map[string]Item{}}
		for i := range 3 {
			f.nodes = append(f.nodes, &fakeNode{cluster: f, addr: fmt.Sprintf("n%d:7379", i), who: ours, rate: 1, epoch: 1,
				boot: time.Now().Add(-time.Duration(i+1) * time.Hour), seen: map[string]int{}})
		}
		test(t, f)
		for _, n := range f.nodes {
			n.kill()
			n.wake()
		}
		time.Sleep(time.Minute) // lets scripts end
	})
}

func (f *fakeCluster) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeCluster) options(o Options) Options {
	for _, n := range f.nodes {
		o.Addrs = append(o.Addrs, n.addr)
	}
	o.Addrs[0] = ours + "@" + o.Addrs[0]
	o.Dial = f.connect
	return o
}

func (f *fakeCluster) dial(o Options) *Client {
	c, err := Dial(f.t.Context(), f.options(o))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { c.Close() })
	return c
}

// elect tells some nodes of a new leader.
func (f *fakeCluster) elect(leader int, epoch uint32, told ...int) {
	f.with(func() {
		for _, i := range told {
			f.nodes[i].leader, f.nodes[i].epoch = leader, epoch
		}
	})
}

func (f *fakeCluster) count(command string, nodes ...int) (total int) {
	f.with(func() {
		for _, i := range nodes {
			total += f.nodes[i].seen[command]
		}
	})
	return total
}

func (f *fakeCluster) connect(_ context.Context, _, addr string) (net.Conn, error) {
	f.with(func() { f.dials++ })
	return f.open(addr, true)
}

func (f *fakeCluster) open(addr string, direct bool) (net.Conn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.nodes, func(n *fakeNode) bool { return n.addr == addr })
	if i < 0 || f.nodes[i].down || direct && f.nodes[i].refusing {
		return nil, fmt.Errorf("dial %s: connection refused", addr)
	}
	ours, theirs := net.Pipe()
	f.nodes[i].sockets = append(f.nodes[i].sockets, ours)
	go f.nodes[i].serve(ours, direct)
	return theirs, nil
}

// tunnel passes a connection's requests on to another node, until either end closes.
func (n *fakeNode) tunnel(to string, near io.Writer, requests <-chan fakeRequest) {
	far, err := n.cluster.open(to, false)
	if err != nil {
		io.WriteString(near, "-TRYAGAIN cannot reach it either\r\n")
		return
	}
	defer far.Close()
	n.cluster.with(func() { n.tunnels++ })
	defer n.cluster.with(func() { n.tunnels-- })
	io.WriteString(near, "+OK\r\n")
	go func() {
		defer far.Close()
		for request := range requests {
			n.waitForThaw()
			far.Write(request.raw)
		}
	}()
	io.Copy(near, far)
}

func (n *fakeNode) waitForThaw() {
	var thaw chan struct{}
	n.cluster.with(func() { thaw = n.thaw })
	if thaw != nil {
		<-thaw
	}
}

func (n *fakeNode) freeze() { n.cluster.with(func() { n.thaw = make(chan struct{}) }) }

func (n *fakeNode) wake() {
	n.cluster.with(func() {
		if n.thaw != nil {
			close(n.thaw)
			n.thaw = nil
		}
	})
}

func (n *fakeNode) kill() {
	n.cluster.with(func() {
		for _, s := range n.sockets {
			s.Close()
		}
		n.down, n.sockets = true, nil
	})
}

func (n *fakeNode) restart() { n.cluster.with(func() { n.down, n.boot = false, time.Now() }) }

// on scripts the replies to one command.
func (n *fakeNode) on(command string, reply func() string) {
	n.cluster.with(func() {
		n.script = func(args []string) string {
			if args[0] != command {
				return ""
			}
			return reply()
		}
	})
}

func (n *fakeNode) clock() int64 { return int64(float64(time.Since(n.boot)) * n.rate) }

// serve buffers requests as a kernel would, even while the node is frozen.
func (n *fakeNode) serve(raw net.Conn, direct bool) {
	defer raw.Close()
	var socket io.ReadWriter = raw
	if n.cluster.tls != nil && direct {
		socket = tls.Server(raw, n.cluster.tls)
	}
	requests := make(chan fakeRequest, 4096)
	go readRequests(socket, requests)
	for request := range requests {
		args := request.args
		var lag time.Duration
		for cut := direct; cut; {
			var down bool
			if n.cluster.with(func() { cut, lag, down = n.cut, n.lag, n.down }); down {
				return
			} else if cut {
				time.Sleep(tick)
			}
		}
		if args[0] == "TUTTI.TUNNEL" {
			n.waitForThaw()
			var refusal string
			if n.cluster.with(func() { n.seen[args[0]]++; refusal = n.tunnelRefusal }); refusal != "" {
				io.WriteString(socket, refusal+"\r\n")
				return
			}
			n.tunnel(args[1], socket, requests)
			return
		}
		answer := func() (goesOn bool) {
			reply := n.handle(request)
			var gap time.Duration
			n.cluster.with(func() { lag, gap = lag+n.distance, n.gap })
			if time.Sleep(lag); reply == hangUp {
				return false
			} else if body := []byte(reply + "\r\n"); request.frame == nil || !strings.Contains("+-:$*", reply[:1]) {
				socket.Write(body)
			} else {
				socket.Write(mux.AppendReply(nil, mux.Reply{ID: request.frame.ID, Status: statusOf(args[0], reply), Gap: gap, Body: body}))
			}
			return true
		}
		var overtakes bool
		if n.cluster.with(func() { overtakes = n.overtakes }); overtakes && request.frame != nil {
			go answer()
		} else if !answer() {
			return
		}
	}
}

// fakeRequest has no frame before TUTTI.FRAMES.
type fakeRequest struct {
	args  []string
	frame *mux.Request
	raw   []byte
}

func readRequests(from io.Reader, requests chan<- fakeRequest) {
	defer close(requests)
	framed := false
	for r, err := (replyReader{from: from}), error(nil); ; {
		var request fakeRequest
		rest, size := r.buf[r.used:], 0
		command := parser{rest: rest}
		if framed {
			request.frame = new(mux.Request)
			size, _ = mux.ReadRequest(rest, request.frame)
			command.rest = request.frame.Body
		}
		args, whole := command.checkedValue().([]any)
		if !whole {
			if err != nil {
				return
			}
			err = r.fill()
			continue
		} else if !framed {
			size = len(rest) - len(command.rest)
		}
		for _, arg := range args {
			request.args = append(request.args, arg.(string))
		}
		request.raw, r.used, framed = slices.Clone(rest[:size]), r.used+size, framed || args[0] == "TUTTI.FRAMES"
		requests <- request
	}
}

// statusOf returns what a real node would send with a reply.
func statusOf(command, reply string) mux.Status {
	for start, status := range map[string]mux.Status{
		"-MOVED": mux.Moved, "-CLUSTERDOWN": mux.Down, "-TIMEOUT": mux.Unknown, "-GOODBYE": mux.Goodbye, "-TOOBIG": mux.TooBig,
		"-OOM": mux.Barred, "-NOAUTH": mux.Barred, "-NOPERM": mux.Barred, "-CROSSSLOT": mux.Barred, "-NOSCRIPT": mux.Barred,
		"-TRYAGAIN undecided": mux.Contended, "-TRYAGAIN the request could not start": mux.Late, "-TRYAGAIN costly": mux.MustWait,
	} {
		if strings.HasPrefix(reply, start) {
			return status
		}
	}
	switch {
	case strings.HasPrefix(reply, "-TRYAGAIN"), strings.HasPrefix(reply, "-LOADING"):
		return mux.Unavailable
	case command == "CAS.SET" && reply[0] == ':':
		return mux.Changed
	}
	return mux.Answered
}

func (n *fakeNode) handle(request fakeRequest) string {
	f, args := n.cluster, request.args
	var startBy int64
	if request.frame != nil {
		startBy = int64(request.frame.StartBy)
	}
	f.mu.Lock()
	if n.seen[args[0]]++; request.frame != nil && args[0] != "TUTTI.CLOCK" {
		n.frames = append(n.frames[max(len(n.frames)-9, 0):], *request.frame)
	}
	n.startBy = max(n.startBy, startBy)
	thaw, script := n.thaw, n.script
	f.mu.Unlock()
	if thaw != nil {
		<-thaw
	}
	if script != nil {
		if reply := script(args); reply != "" {
			return reply
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.run(args, startBy)
}

func bulk(s string) string { return fmt.Sprintf("$%d\r\n%s", len(s), s) }

func (n *fakeNode) run(args []string, startBy int64) string {
	f := n.cluster
	addrs := "*3"
	for i, peer := range f.nodes {
		addr := peer.addr
		if peer.who != n.who {
			addr = fmt.Sprintf("%s-%d:7379", n.who, i) // Another machine has its place in the list.
		}
		addrs += "\r\n" + bulk(addr)
	}
	switch {
	case args[0] == "TUTTI.CLOCK":
		return fmt.Sprint(":", n.clock())
	case args[0] == "TUTTI.FRAMES":
		return "+OK"
	case args[0] == "TUTTI.HELLO" && len(args) > 4 && args[4] != n.who:
		return "-CLUSTERDOWN wrong cluster: this node does not belong to " + args[4]
	case args[0] == "TUTTI.HELLO":
		return "*2\r\n:1\r\n" + bulk(n.who)
	case args[0] == "TUTTI.CROWD":
		return fmt.Sprint(":", n.crowd)
	case args[0] == "TUTTI.PEERS":
		return addrs
	case args[0] == "TUTTI.MAP":
		etag := fmt.Sprint(n.leader, n.epoch)
		if args[len(args)-1] == etag {
			return "$-1"
		}
		packed := binary.BigEndian.AppendUint64(nil, uint64(n.leader)<<32|uint64(n.epoch))
		return "*3\r\n" + bulk(etag) + "\r\n" + addrs + "\r\n" + bulk(string(packed))
	case f.nodes[n.leader] != n:
		return "-MOVED 0 " + f.nodes[n.leader].addr
	case args[0] == "CAS.GET":
		reply := fmt.Sprint("*", len(args)-1)
		for _, key := range args[1:] {
			if item, ok := f.items[key]; ok {
				reply += fmt.Sprintf("\r\n*2\r\n%s\r\n:%d", bulk(string(item.Value)), item.Version)
			} else {
				reply += "\r\n*2\r\n$-1\r\n:0"
			}
		}
		return reply
	case args[0] == "tutti.keep", args[0] == "tutti.close":
		return bulk("")
	case startBy == 0:
		f.t.Errorf("a write came without a start deadline: %q", args)
		return "-ERR"
	case n.clock() > startBy:
		return "-TRYAGAIN the request could not start in time"
	}
	return f.write(args)
}

func (f *fakeCluster) write(args []string) string {
	width, refusal := 3, "$-1"
	if args[0] == "CAS.DEL" {
		width, refusal = 2, ":0"
	}
	groups := slices.Collect(slices.Chunk(args[1:len(args)-(len(args)-1)%width], width))
	for _, g := range groups {
		if fmt.Sprint(f.items[g[0]].Version) != g[1] {
			return refusal
		}
	}
	f.version++
	for _, g := range groups {
		if delete(f.items, g[0]); width == 3 {
			f.items[g[0]] = Item{g[0], []byte(g[2]), f.version}
		}
	}
	return fmt.Sprint(":", f.version)
}
