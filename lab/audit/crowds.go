//go:build audit

package main

// Stories of crowds: of busy connections, of strangers, of writers at one row, and of scripts at one key.

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// crowd calls a function again and again on many goroutines, until the function that it returns is called.
func crowd(n int, f func(i int)) (stop func()) {
	var over atomic.Bool
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() {
			for !over.Load() {
				f(i)
			}
		})
	}
	return sync.OnceFunc(func() { over.Store(true); wg.Wait() })
}

// busyConnections has thousands of connections queue PINGs at one node, which has two cores to itself.
// Another client writes through a gateway meanwhile.
func busyConnections(s *story) {
	const conns = 6000
	s.Cluster = s.machines(scenario{ens: 64})
	cores := myCores()
	for i := range 5 {
		if n := s.addNode(); len(cores) >= 4 {
			n.program = []string{"taskset", "-c", strings.Join(cores[2*min(i, 1):][:2], ","), *bin}
		}
	}
	start(s.nodes...)
	s.found()
	polite, n := dial(s.openGateway().addr()), s.nodes[0]
	defer polite.Close()
	var writes [][]string
	for e := range s.ens {
		writes = append(writes, []string{"SET", "{" + s.tagIn("t", e) + "}", "1"})
	}
	busy := make([]*conn, conns)
	parallel(conns, 16, func(i int) { busy[i] = dialFrom(greedyAddress, n.addr(), false) })
	busy = slices.DeleteFunc(busy, func(c *conn) bool { return c == nil })
	need(len(busy) >= conns/2, "only %d connections were taken", len(busy))
	time.Sleep(2 * time.Second)

	elections, end := s.total("tutti_elections_total"), time.Now().Add(8*time.Second)
	batch := []byte("MULTI\r\n" + strings.Repeat("PING\r\n", 2000) + "DISCARD\r\nECHO end\r\n")
	var wg sync.WaitGroup
	for _, c := range busy {
		wg.Go(func() {
			defer reset(c.Conn)
			c.SetDeadline(end)
			var tail []byte
			buf := make([]byte, 20<<10)
			for _, err := c.Write(batch); err == nil; {
				var n int
				n, err = c.Read(buf)
				if tail = append(tail[max(0, len(tail)-5):], buf[max(0, n-5):n]...); bytes.HasSuffix(tail, []byte("end\r\n")) {
					_, err = c.Write(batch)
				}
			}
		})
	}
	failed, from := map[string]int64{}, now()
	for ; time.Now().Before(end); time.Sleep(d(20)) {
		replies, err := polite.do(patience, writes...)
		need(err == nil, "the gateway: %v", err)
		for _, x := range replies {
			if countAnswer("story"); x != "OK" {
				failed[codeOf(x)]++
			}
		}
		checked("P64", "ordinary requests beside thousands of busy connections", len(writes))
	}
	wg.Wait()
	elections = s.total("tutti_elections_total") - elections
	logf("%v elections; the harness stalled %.2f s, and its disk %.2f s", elections, secs(overlap("stall", "", from, now())), secs(overlap("disk", "", from, now())))
	expect("P64", len(failed) == 0, "in %s, another client's writes failed beside %d busy connections: %v, with %v elections", s.name, len(busy), failed, elections)
}

// strangers crowds every port of a node that has few descriptors with callers who never log in.
func strangers(s *story) {
	const files = 1024
	useCredentials(filepath.Join(s.home, "credentials"))
	s.Cluster = s.machines(scenario{ens: 16, tokens: true})
	for range 5 {
		s.addNode().program = []string{"prlimit", "--nofile=" + itoa(files), *bin}
	}
	start(s.nodes...)
	s.found()
	s.sell(at(s.nodes[0], d(2000)), seats("early", 50), "ann")
	ns := s.shuffled()
	n, quiet := ns[0], ns[1]
	call := func(from string, p *Proc, port int) net.Conn {
		c, _ := (&net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", fmt.Sprint(p.host, ":", p.port+port))
		return c
	}

	// At a node that is not crowded, a stranger's time and bytes are bounded all the same.
	var wg sync.WaitGroup
	defer wg.Wait()
	for port, allowed := range []time.Duration{15 * time.Second, 10 * time.Second, 10 * time.Second} {
		silent := call(greedyAddress, quiet, port)
		need(silent != nil, "%s takes no connection", quiet)
		wg.Go(func() {
			defer silent.Close()
			silent.SetDeadline(time.Now().Add(allowed + 3*time.Second))
			_, err := io.Copy(io.Discard, silent)
			expect("P88", !os.IsTimeout(err), "in %s, a silent stranger kept a connection to port +%d for 3 s over its %v", s.name, port, allowed)
		})
	}
	for port, head := range map[int]string{0: "*2\r\n$4\r\nAUTH\r\n$1000000\r\n", 2: "GET / HTTP/1.1\r\nHost: x\r\nX: "} {
		c, err := tls.Dial("tcp", fmt.Sprint(quiet.host, ":", quiet.port+port), login.tls)
		need(err == nil, "%v", err)
		c.SetDeadline(time.Now().Add(4 * time.Second))
		io.WriteString(c, head+strings.Repeat("x", 200<<10))
		_, err = io.Copy(io.Discard, c)
		c.Close()
		expect("P88", !os.IsTimeout(err), "in %s, port +%d took 200 KiB from a stranger, and waited for more", s.name, port)
	}

	var opened atomic.Int64
	stop := crowd(3*files, func(i int) {
		if c := call(greedyAddress, n, i%3); c != nil {
			opened.Add(1)
			c.SetDeadline(time.Now().Add(4 * time.Second))
			c.Write([]byte("\x16\x03\x01\x40\x00")[:i%2*5]) // nothing, or the start of a handshake
			io.Copy(io.Discard, c)
			reset(c)
		}
		nap(200, 600)
	})
	defer stop()
	most := 0
	defer crowd(1, func(int) {
		open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.cmd.Process.Pid))
		most = max(most, len(open))
		if time.Sleep(d(100)); most >= files {
			broken("P88", "in %s, strangers took all %d descriptors", s.name, files)
			time.Sleep(10 * time.Second)
		}
	})()
	time.Sleep(2 * time.Second)
	kill(ns[2]) // it must connect to the crowded node again
	start(ns[2])
	for round := range 5 {
		code, _ := n.get("/healthz")
		expect("P88", code == 200, "in %s, a health check got %d", s.name, code)
		c := dial(n.addr())
		if expect("P88", c != nil, "in %s, a client could not log in", s.name) {
			c.Close()
		}
		out, code := tutti(patience, "status", "--healthy", "--wait", "15s", "--addr", n.addr())
		if !expect("P88", code == 0, "in %s, an operator was kept out, or a peer was: %s", s.name, oneLine(out)) {
			break
		}
		sold := s.sell(at(n, 5*time.Second), seats(fmt.Sprint("seat", round, "-"), 20), "bob")
		expect("P88", sold == 20, "in %s, new clients sold %d seats of 20", s.name, sold)
		time.Sleep(time.Second)
	}
	stop()
	checked("P88", "connections of strangers", opened.Load())
	s.settle("P88", n, "after a flood of strangers")
}

// hotRow gives twelve nodes links of 100 Mbit/s and syncs of 10 ms, and has one client keep one row's leader's link busy.
// Its five nodes are set aside in turn. Nothing has failed, so idle ensembles must go on answering.
func hotRow(s *story) {
	const nodes, shape = 12, "root tbf rate 100mbit burst 256k latency 5ms"
	hosts := seats("10.9.0.", nodes+1)[1:]
	sc := scenario{ens: 128, hooks: true, flags: "--insecure"}
	if login.tls != nil {
		useCredentials(filepath.Join(s.home, "credentials"), "--hosts", strings.Join(hosts, ","))
		sc.flags = ""
	}
	s.Cluster = s.machines(sc)
	sh("ip link add name hall type bridge; ip addr add 10.9.0.254/24 dev hall; ip link set hall up")
	defer sh("ip link del hall")
	for i, host := range hosts {
		s.host = host
		n := s.addNode()
		space := filepath.Join(filepath.Dir(n.dir), "net")
		sh(`touch %s; unshare --net=%[1]s true; ip link add name wire%d type veth peer name eth0 netns %[1]s; ip link set wire%[2]d master hall up; tc qdisc add dev wire%[2]d %s
			nsenter --net=%[1]s sh -ec 'ip link set lo up; ip addr add %[4]s/24 dev eth0; ip link set eth0 up; tc qdisc add dev eth0 %[3]s'`, space, i, shape, host)
		defer sh("ip link del wire%d; umount %s", i, space)
		n.program, n.faults.SyncDelay = []string{"nsenter", "--net=" + space, *bin}, d(10)
	}
	for _, n := range s.nodes {
		n.args[slices.Index(n.args, "--join")+1] = joined(s.nodes, (*Proc).addr)
	}
	start(s.nodes...)
	s.found()
	hot, other := s.openGateway(), s.openGateway()
	defer crowd(8, func(i int) {
		if c := dial(hot.addr()); c != nil {
			var writes [][]string
			for _, key := range seats(fmt.Sprint("{hot}", i, "-"), 4) {
				writes = append(writes, []string{"SET", key, pad[:20000]})
			}
			for range 20 {
				c.do(5*time.Second, writes...)
			}
			c.Close()
		}
	})()
	var reads [][]string
	for e := range s.ens {
		if e != s.ensembleOf("hot") {
			reads = append(reads, []string{"GET", "{" + s.tagIn("t", e) + "}"})
		}
	}
	c, failing, worst, why := dial(other.addr()), map[int]int64{}, int64(0), any(nil)
	defer c.Close()
	until(60*time.Second, func() bool {
		began := now()
		replies, err := c.do(patience, reads...)
		need(err == nil, "the gateway: %v", err)
		for i, x := range replies {
			if countAnswer("story"); codeOf(x) == "" {
				delete(failing, i)
			} else if since, ok := failing[i]; !ok {
				failing[i] = began
			} else if took := began - since - overlap("stall disk", "", since, began); took > worst {
				worst, why = took, x
			}
		}
		return worst > 8000*ms
	})
	logf("nodes were set aside %v times", s.total("tutti_set_aside_total"))
	checked("P52", "worst outage of an idle ensemble beside a hot row, ms", worst/ms)
	expect("P52 P63", worst <= 4000*ms, "in %s, with no fault, reads of an idle ensemble failed for %.1f s: %v", s.name, secs(worst), why)
}

// frozenScripts freezes a leader while scripts and plain writes contend for one key. Once it has woken, scripts must not
// stall for much longer than plain writes do. Only some freezes come at the moment that matters, so there are several.
func frozenScripts(s *story) {
	const pause, script = 5 * time.Second, "local n = redis.call('GET', KEYS[1]) for i = 1, 100000 do n = i * 2 end return redis.call('INCR', KEYS[1])"
	s.Cluster = s.machines(scenario{ens: 16})
	for range 5 {
		s.addNode().env = []string{"GOMAXPROCS=8"} // so that scripts seldom wait for their share
	}
	start(s.nodes...)
	s.found()
	targets := append(slices.Repeat([]*Proc{s.openGateway()}, 4), s.nodes...)
	var last [2]atomic.Int64 // when a script, and a plain write, last succeeded
	conns := make([]*conn, len(targets))
	defer crowd(len(targets), func(i int) {
		args, kind := []string{"INCR", "seats"}, 1
		if i < 3 {
			args, kind = []string{"EVAL", script, "1", "seats"}, 0
		}
		x := conns[i].call(args...)
		if countAnswer("story"); codeOf(x) == "" {
			last[kind].Store(now())
			time.Sleep(d(kind))
		} else if time.Sleep(d(50)); codeOf(x) == "conn" {
			conns[i] = dial(targets[i].addr())
		}
	})()
	for range 4 {
		time.Sleep(time.Second)
		var n *Proc
		need(until(patience, func() bool {
			for _, p := range s.nodes {
				if c := dial(p.addr()); c != nil {
					if codeOf(c.call("GET", "seats")) == "" {
						n = p
					}
					c.Close()
				}
			}
			return n != nil
		}), "the key has no leader")
		freeze(n)
		time.Sleep(pause)
		thaw(n)
		var gaps [2]int64
		for woke := now(); now()-woke < int64(pause+d(500)); time.Sleep(d(20)) {
			for kind := range gaps {
				since := max(woke, last[kind].Load())
				gaps[kind] = max(gaps[kind], now()-since-overlap("stall disk", "", since, now()))
			}
		}
		checked("P63", "worst time without a script after a freeze, ms", gaps[0]/ms)
		if !expect("P63", gaps[0] < gaps[1]+int64(failover), "in %s, after a freeze no script succeeded for %.1f s, and no plain write for %.1f s", s.name, secs(gaps[0]), secs(gaps[1])) {
			return
		}
	}
}
