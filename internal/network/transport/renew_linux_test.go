package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"
)

// A certified node shows whichever certificate it has last been given.
type certified struct {
	*node
	own atomic.Pointer[tls.Certificate]
	// While wary is set, it refuses every handshake, and counts those.
	wary    atomic.Bool
	refused atomic.Int64
}

func certify(t *testing.T, n *node) *certified {
	c := &certified{node: n}
	c.replaceCertificate(t)
	n.cfg.TLS = &tls.Config{
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.own.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.own.Load(), nil },
		ClientAuth:           tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		VerifyConnection: func(tls.ConnectionState) error {
			if c.wary.Load() {
				c.refused.Add(1)
				return errors.New("unknown authority")
			}
			return nil
		},
	}
	n.spawn(n.renewLanes)
	go n.Serve(ListenTLS(n.listener, n.cfg.TLS))
	return c
}

func (c *certified) replaceCertificate(t *testing.T) {
	public, key, errKey := ed25519.GenerateKey(nil)
	der, errSign := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, key)
	leaf, err := x509.ParseCertificate(der)
	if err = errors.Join(errKey, errSign, err); err != nil {
		t.Fatal(err)
	}
	c.own.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf})
}

// sees reports whether c writes to a connection on which the other has shown its present certificate.
func (c *certified) sees(other *certified, lane Lane) bool {
	conn := c.link(route{other.id, lane}).current()
	return conn != nil && conn.stream.(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(other.own.Load().Leaf)
}

// awaitLanes dials only lanes that have no connection.
func awaitLanes(t *testing.T, a, b *certified) {
	for _, lane := range []Lane{Control, Data, flashes} {
		eventually(t, "the present certificates on the lane of "+lane.String(), func() bool {
			if a.link(route{b.id, lane}).current() == nil {
				a.Send(b.id, lane, nil)
				a.Flush()
			}
			return a.sees(b, lane) && b.sees(a, lane)
		})
	}
}

func TestQuietLanesMoveToTheNewCertificateOfEitherEnd(t *testing.T) {
	lower, higher := newPair(t)
	a, b := certify(t, lower), certify(t, higher)
	for _, renewed := range [][]*certified{nil, {a}, {b}, {a, b}} {
		for _, n := range renewed {
			n.replaceCertificate(t)
		}
		awaitLanes(t, a, b)
	}
}

func TestALaneKeepsItsConnectionWhileTheNewCertificateIsRefused(t *testing.T) {
	lower, higher := newPair(t)
	a, b := certify(t, lower), certify(t, higher)
	a.reach(t, b.node, "before")
	old := a.link(route{b.id, Control}).current()
	b.wary.Store(true)
	a.replaceCertificate(t)
	eventually(t, "a second attempt", func() bool { return b.refused.Load() >= 2 })
	if a.reach(t, b.node, "meanwhile"); old.closed.Load() {
		t.Error("the old connection was closed with none to replace it")
	}
	b.wary.Store(false)
	eventually(t, "the new certificate", func() bool { return b.sees(a, Control) })
}
