package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"runtime"
	"sync"
	"weak"

	"github.com/brightgate/tutti/internal/base/wait"
)

// A handshake judges a certificate once, and a connection between nodes may last for years. So a node judges its
// open ones again when it has new grounds: other authorities, or the fleet's time in place of its own.

// peerConns has a weak.Pointer to each *tls.Conn, so that their owners need not say when they end.
type peerConns struct{ all sync.Map }

type connKey struct{}

// HandshakeWithPeer runs the handshake of a connection that has Node.PeerTLS, at either end.
// That node closes it if it ceases to trust the other end.
func HandshakeWithPeer(c *tls.Conn) error {
	return c.HandshakeContext(context.WithValue(context.Background(), connKey{}, c))
}

// add takes the context of a handshake, any number of times.
func (p *peerConns) add(handshake context.Context) {
	if c, ok := handshake.Value(connKey{}).(*tls.Conn); ok {
		key := any(weak.Make(c))
		if _, known := p.all.LoadOrStore(key, nil); !known {
			runtime.AddCleanup(c, p.all.Delete, key)
		}
	}
}

// review closes the connections whose other end has shown certificates to which there is an objection.
func (p *peerConns) review(log *slog.Logger, objection func(shown []*x509.Certificate) error) {
	for key := range p.all.Range {
		c := key.(weak.Pointer[tls.Conn]).Value()
		if c == nil {
			continue
		}
		// ConnectionState waits for a handshake that is under way, which a stranger can draw out.
		go func() {
			state := c.ConnectionState()
			if !state.HandshakeComplete {
				return
			}
			if why := objection(state.PeerCertificates); why != nil && c.NetConn().Close() == nil {
				log.Info("closed a connection that was made with a certificate which is no longer accepted", "with", c.RemoteAddr(), "why", why)
			}
		}()
	}
}

// reviewPeers runs until ctx ends. A certificate that merely runs out keeps its connections, since
// they outlast renewals, and carry the cluster through a time when most clocks are wrong.
func (n Node) reviewPeers(ctx context.Context, reviewed *certificates, log *slog.Logger) {
	for knewTime := false; wait.For(ctx, lookEvery); {
		c := n.certificates.Get()
		if !c.authority.Equal(reviewed.authority) {
			reviewed = c
			n.peers.review(log, func(shown []*x509.Certificate) error {
				if _, err := c.goodUntil(shown, latestStart(shown)); err == nil {
					return nil
				}
				return n.verifyNode(tls.ConnectionState{PeerCertificates: shown})
			})
		}
		if now, known := n.fleetTime(); known && !knewTime && currentAt(c.own.Leaf, now) {
			knewTime = true
			n.peers.review(log, func(shown []*x509.Certificate) error {
				_, err := c.goodUntil(shown, now)
				return err
			})
		}
	}
}
