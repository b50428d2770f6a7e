package gateway

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// sendUntilStuck pipelines a command until the gateway, which is waiting for an earlier one, takes no more.
func (c *testCaller) sendUntilStuck(command string) {
	many := bytes.Repeat([]byte(command+"\r\n"), 1<<12)
	for {
		c.Conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		if _, err := c.Conn.Write(many); err != nil {
			return
		}
	}
}

func TestAHangUpCountsThoughItIsStuckBehindAPipeline(t *testing.T) {
	g, writer, letThrough := writeSlowly(t)
	next := call(t, g)
	writer.sendUntilStuck("SET k later")
	writer.Conn.Close()
	next.send("GET k")
	letThrough()
	next.expect("late")
	next.script("GET k => late")
}

func TestAWriteThatWaitsBehindACountStartsUnlessTLSHasBeenClosed(t *testing.T) {
	t.Parallel()
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	n := startNode(t, listenAnywhere(t), nil)
	g := startGateway(t, Config{Addrs: []string{n.addr}, TLS: &tls.Config{Certificates: withCertificate.TLS.Certificates}})
	for _, write := range []string{"SET k 1", "MSET k 1 other 1"} {
		for closes, want := range map[bool]string{true: errHungUp.String(), false: "OK"} {
			c := callTLS(t, g.Addrs()[0], &tls.Config{InsecureSkipVerify: true})
			c.script("HELLO 2 => [...\nEXISTS none => 0")
			n.mu.Lock()
			c.send("PING", "DBSIZE", write)
			c.expect("PONG")
			io.WriteString(c.Conn, strings.Repeat("\r\n", 1000))
			if closes {
				c.Conn.(*tls.Conn).CloseWrite()
			} else {
				io.WriteString(c.Conn, "\r\n")
			}
			n.mu.Unlock()
			c.expect("...", want)
		}
	}
}
