package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/beacon"
)

// An underlay lies between TLS and a socket. It lets signs of life be encrypted before they are due,
// and notices bytes that TLS has been given and has not vouched for.
type underlay struct {
	net.Conn
	born time.Time
	// stock, once it is set, takes what TLS writes.
	stock atomic.Pointer[beacon.Stock]
	// fed says that TLS has had bytes since it last yielded any, which was vouchedAt after born. It is the reader's.
	fed       bool
	vouchedAt atomic.Int64
	// wanting is set while TLS waits for more although it has been fed.
	wanting atomic.Bool
	// outdated is set in the handshake, unless this end's certificate cannot change: see show.
	outdated func() bool
}

func newUnderlay(c net.Conn) *underlay { return &underlay{Conn: c, born: time.Now()} }

// NetConn returns the connection beneath, as tls.Conn does.
func (u *underlay) NetConn() net.Conn { return u.Conn }

func (u *underlay) Read(b []byte) (int, error) {
	u.wanting.Store(u.fed)
	n, err := u.Conn.Read(b)
	u.fed = true
	u.wanting.Store(false)
	return n, err
}

func (u *underlay) Write(b []byte) (int, error) {
	if stock := u.stock.Load(); stock != nil {
		return stock.Write(b)
	}
	return u.Conn.Write(b)
}

// vouch is called by the reader when TLS has yielded something.
func (u *underlay) vouch() {
	u.fed = false
	u.vouchedAt.Store(int64(time.Since(u.born)))
}

func (u *underlay) sinceVouched() time.Duration {
	return time.Since(u.born) - time.Duration(u.vouchedAt.Load())
}

// clientTLS is tls.Client for a connection that has been dialled to addr.
func clientTLS(c net.Conn, config *tls.Config, addr string) *tls.Conn {
	u := newUnderlay(c)
	if config = config.Clone(); config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	if pick := config.GetClientCertificate; pick != nil {
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return show(u, pick, request)
		}
	}
	return tls.Client(u, config)
}

// ListenTLS is tls.NewListener for a port that a Transport serves.
func ListenTLS(l net.Listener, config *tls.Config) net.Listener {
	if pick := config.GetCertificate; pick != nil {
		config = config.Clone()
		config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return show(hello.Conn.(*underlay), pick, hello)
		}
	}
	return tls.NewListener(underlaid{l}, config)
}

type underlaid struct{ net.Listener }

func (l underlaid) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newUnderlay(c), nil
}
