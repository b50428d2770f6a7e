//go:build audit

package main

// Stories of a greedy client that needs a cluster to itself.

import (
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// narrowConn is a connection whose unread replies soon back up into the server.
func narrowConn(p *Proc) net.Conn {
	c, err := (&net.Dialer{Timeout: 5 * time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}}).Dial("tcp", p.addr())
	need(err == nil, "%v", err)
	if login.tls != nil && p.name[0] != 'g' {
		config := login.tls.Clone()
		config.ServerName = p.host
		c = tls.Client(c, config)
	}
	if login.password != "" {
		need(wrap(c).call("AUTH", login.password) == "OK", "%s refused a login", p)
	}
	need(wrap(c).greet(p), "%s refused a greeting", p)
	c.SetDeadline(time.Time{})
	return c
}

// bounded watches a process's memory for a while, or until it has grown by more than the limit.
func (s *story) bounded(p *Proc, limitMB int64, length time.Duration, greed func()) {
	before, most := p.residentMB(), int64(0)
	var wg sync.WaitGroup
	wg.Go(greed)
	until(length, func() bool { most = max(most, p.residentMB()-before); return most >= limitMB })
	kill(p)
	wg.Wait()
	checked("P65", "worst growth of a process, MB", most)
	expect("P65", most < limitMB, "in %s, %s grew by %d MB, and was then stopped", s.name, p, most)
}

// leaderOf returns the node that answers for a key, and another.
func (s *story) leaderOf(key string) (leader, other *Proc) {
	for _, n := range s.nodes {
		c := dial(n.addr())
		if codeOf(c.call("EXISTS", key)) == "" {
			leader = n
		} else {
			other = n
		}
		c.Close()
	}
	need(leader != nil && other != nil, "%s has no leader", key)
	return leader, other
}

// queuedScripts stops reading, and then sends large scripted transactions for a slot that is led elsewhere.
func queuedScripts(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	_, n := s.leaderOf("k")
	c := narrowConn(n)
	defer c.Close()
	s.bounded(n, 1000, 8*time.Second, func() {
		for range 40 {
			c.Write(encode([]string{"COMMAND"}, []string{"GET", "k"}))
			time.Sleep(d(5))
		}
		b := encode([]string{"TUTTI.EXEC", "2", "ECHO", strings.Repeat("x", 8<<20), "4", "EVAL_RO", "return 1", "1", "k"})
		c.SetDeadline(time.Now().Add(8 * time.Second))
		for range 300 {
			c.Write(b)
		}
	})
}

// unreadSnapshots opens many watches of one large value on a node, and reads none.
func unreadSnapshots(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	need(ask(5*time.Second, s.gates[0], "SET", "poster", pad[:1<<20]) == "OK", "a write failed")
	n, _ := s.leaderOf("poster")
	var conns []net.Conn
	for range 1000 {
		conns = append(conns, narrowConn(n))
		defer conns[len(conns)-1].Close()
	}
	s.bounded(n, 1000, 8*time.Second, func() {
		for _, c := range conns {
			c.Write(encode([]string{"TUTTI.STREAM", ""}, []string{"TUTTI.WATCH", itoa(s.ensembleOf("poster"))}))
		}
	})
}

// largeSubscriptions subscribes to 24 MiB of keys many times at a gateway. The limit is over twice what security.md gives it.
func largeSubscriptions(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	const prefix = "{gig:stalls}:seat-map:of-the-section-that-is-numbered:"
	for _, key := range seats(prefix, 24) {
		need(codeOf(ask(5*time.Second, s.gates[0], "SETBIT", key, itoa(8<<20-1), "1")) == "", "a write failed")
	}
	for _, distinct := range []int{0, 1} {
		g := s.openGateway()
		var conns []net.Conn
		for range 40 {
			conns = append(conns, narrowConn(g))
			defer conns[len(conns)-1].Close()
		}
		s.bounded(g, 2600, 8*time.Second, func() {
			for i, c := range conns {
				c.Write(encode([]string{"SUBSCRIBE", "watch:" + prefix[:len(prefix)-i*distinct]}))
			}
		})
	}
}

// lateUploads gives up on large writes at a gateway that is busy with others. The caller is on the gateway's machine,
// where clients.md says to close the connection and wait 1.5 s.
func lateUploads(s *story) {
	s.open(scenario{nodes: 5, ens: 64})
	g, end := s.gates[0], now()+8000*ms
	var wg sync.WaitGroup
	for i := range 64 {
		wg.Go(func() {
			for now() < end {
				if c := dial(g.addr()); c != nil {
					for now() < end && codeOf(c.call("SET", "k"+itoa(i), pad[:1<<20])) != "conn" {
					}
					c.Close()
				}
			}
		})
	}
	var late atomic.Int64
	parallel(12, 12, func(i int) {
		time.Sleep(d(1000 + 300*i))
		c, key := dial(g.addr()), "given-up"+itoa(i)
		if c == nil {
			return
		}
		more := []string{"SET", "other", pad[:1<<20]}
		c.do(d(300), []string{"SET", key, pad[:1<<20]}, more, more, more)
		c.Close()
		time.Sleep(d(1600))
		checked("P47", "large writes abandoned at a busy gateway", 1)
		if ask(5*time.Second, s.nodes[0], "EXISTS", key) == int64(0) {
			time.Sleep(time.Duration(end + 3000*ms - now()))
			late.Add(b2i(ask(5*time.Second, s.nodes[0], "EXISTS", key) == int64(1)))
		}
	})
	wg.Wait()
	expect("B3 P47", late.Load() == 0, "in %s, %d writes were absent over 1.5 s after their caller had hung up, and then applied", s.name, late.Load())
}
