//go:build audit

package main

// A proxy in front of each client port, at PORT+5. It delays and cuts connections, and hides hang-ups for a while.

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// proxyFault has the chances of what happens to each chunk.
type proxyFault struct {
	hold     time.Duration
	stall    float64 // it waits for up to hold, and is then delivered even if the client has gone
	cutLate  float64 // the client is reset now, and its request delivered up to hold later
	cutReply float64 // the request is delivered, and the client is reset in place of the reply
	cutMid   float64 // only the first bytes are delivered
}

var proxyFaults atomic.Pointer[proxyFault]

func proxy(port int) {
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+5))
	must(err)
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				s, err := net.DialTimeout("tcp", fmt.Sprintf("127.0.0.1:%d", port), time.Second)
				if err != nil {
					reset(c)
					return
				}
				go pump(c, s, true)
				pump(s, c, false)
			}()
		}
	}()
}

func reset(c net.Conn) {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	c.(*net.TCPConn).SetLinger(0)
	c.Close()
}

func pump(from, to net.Conn, up bool) {
	type chunk struct {
		b  []byte
		at time.Time
	}
	q := make(chan chunk, 256)
	go func() {
		for c := range q {
			time.Sleep(time.Until(c.at))
			to.Write(c.b)
		}
		if up {
			time.Sleep(time.Second)
		}
		to.Close()
	}()
	defer close(q)
	hit := func(p float64) bool { return rand.Float64() < p }
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		c := chunk{b: append([]byte(nil), buf[:n]...)}
		if f := proxyFaults.Load(); f != nil {
			switch {
			case hit(f.stall):
				c.at = time.Now().Add(rand.N(f.hold))
			case up && hit(f.cutLate):
				c.at = time.Now().Add(rand.N(f.hold))
				q <- c
				reset(from)
				return
			case up && hit(f.cutMid):
				c.b = c.b[:rand.IntN(n)]
				q <- c
				reset(from)
				return
			case !up && hit(f.cutReply):
				reset(to)
				return
			}
		}
		q <- c
	}
}
