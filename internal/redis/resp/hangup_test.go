package resp

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// holdingGateway keeps all commands until they are released.
type holdingGateway struct {
	fakeGateway

	mu   sync.Mutex
	held []*Forwarded
}

func (g *holdingGateway) Open(net.Conn, *Sender, *fair.Account) Upstream { return g }
func (g *holdingGateway) Count(time.Time) (int, *wire.Error)             { return 0, nil }

func (g *holdingGateway) Forward(requests []*Forwarded) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = append(g.held, requests...)
}

// awaitSender returns that of the first command.
func (g *holdingGateway) awaitSender(f *fixture) (sender *Sender) {
	f.await("a command has been forwarded", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		if len(g.held) > 0 {
			sender = &g.held[0].request.conn.sender
		}
		return sender != nil
	})
	return sender
}

// release answers the commands so far, and returns their number.
func (g *holdingGateway) release() int {
	g.mu.Lock()
	held := g.held
	g.held = nil
	g.mu.Unlock()
	for _, f := range held {
		f.Reply([]byte("+OK\r\n"))
	}
	return len(held)
}

// dialTLS gives the server a second port, wrapped as a secured gateway's is, and connects to it.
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
				gateway := new(holdingGateway)
				f := start(t, Config{Gateway: gateway})
				c := dial(f)
				defer c.Close()
				// DBSIZE waits for the write, and the connection is not read meanwhile.
				c.Write([]byte("SET a 1\r\nDBSIZE\r\n"))
				sender := gateway.awaitSender(f)
				defer gateway.release()
				if sender.HungUp() {
					t.Fatal("a client that is connected has hung up")
				}
				c.Write([]byte(strings.Repeat("PING\r\n", 1500)))
				hangUp(tcp.Underlying(c).(*net.TCPConn))
				f.await("the hang-up is seen", sender.HungUp)
			})
		}
	}
}
