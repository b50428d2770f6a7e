package resp

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
)

// dialTLS gives the server a second port, wrapped as a secured node's is, and connects to it.
func (f *fixture) dialTLS() net.Conn {
	withCertificate := httptest.NewTLSServer(nil)
	defer withCertificate.Close()
	l, err := direct.Listen("127.0.0.1:0")
	if err != nil {
		f.t.Fatal(err)
	}
	go f.Serve(tls.NewListener(l, &tls.Config{Certificates: withCertificate.TLS.Certificates}))
	c, err := tls.Dial("tcp", l.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		f.t.Fatal(err)
	}
	return c
}

func TestAHangUpIsSeenBehindInputThatHasNotBeenRead(t *testing.T) {
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" {
		t.Skip("this system cannot tell")
	}
	transports := map[string]func(*fixture) net.Conn{
		"plain": func(f *fixture) net.Conn { return f.dial().Conn },
		"TLS":   (*fixture).dialTLS,
	}
	hangUps := map[string]func(*net.TCPConn){
		"close":      func(c *net.TCPConn) { c.Close() },
		"half close": func(c *net.TCPConn) { c.CloseWrite() },
		"reset":      func(c *net.TCPConn) { c.SetLinger(0); c.Close() },
	}
	for transport, dial := range transports {
		for how, hangUp := range hangUps {
			t.Run(transport+" "+how, func(t *testing.T) {
				f := start(t, Config{})
				c := dial(f)
				defer c.Close()
				f.node.stall(true)
				// DBSIZE waits for the write, and the connection is not read meanwhile.
				c.Write([]byte("SET a 1\r\nDBSIZE\r\n"))
				f.await("the write has been submitted", func() bool { return f.node.pending() == 1 })
				var write fakeRequest
				f.node.with(func() { write = f.node.waiting[0] })
				if write.Sender.HungUp() {
					t.Fatal("a client that is connected has hung up")
				}
				c.Write([]byte(strings.Repeat("SET a 2\r\n", 1000)))
				hangUp(tcp.Underlying(c).(*net.TCPConn))
				f.await("the hang-up is seen", write.Sender.HungUp)
				f.node.stall(false)
				f.await("the connection has ended", func() bool { return f.Stats().Connections == 0 })
				f.dial().script("GET a => nil")
			})
		}
	}
}

func TestAClientThatHalfClosesIsToldWhatDidNotRun(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET b 1 => OK")
	f.node.stall(true)
	c.send("SET a 1", "GET b", "TUTTI.BY abcdef0123456789 2000 SET c 1")
	c.Conn.(*net.TCPConn).CloseWrite()
	f.await("the writes have been submitted", func() bool { return f.node.pending() == 2 })
	var write fakeRequest
	f.node.with(func() { write = f.node.waiting[0] })
	f.await("the hang-up is seen", func() bool { return !write.Sender.Connected(fakeNow) })
	f.node.stall(false)
	c.expect("ERR the write was not run...", "1", "OK", "closed")
}
