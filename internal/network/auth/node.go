package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// The files in a directory of credentials. Each role also has a file, ROLE.password.
const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	nodeFile         = "node.crt"
	nodeKeyFile      = "node.key"
	// These are the names that Kubernetes and cert-manager give to a node's.
	managedFile    = "tls.crt"
	managedKeyFile = "tls.key"
	gatewayFile    = "gateway.crt"
	gatewayKeyFile = "gateway.key"
)

// Node is a node's credentials, which its copies share. The zero Node has none, and lets everyone do everything.
type Node struct {
	// FleetTime, unless nil, returns the time on which the nodes agree, if this one knows it.
	FleetTime func() (now time.Time, known bool)
	// Meta, unless nil, returns the metadata with the named users, or nil while the node is in no cluster.
	Meta func() *meta.State

	certificates *Watched[certificates]
	passwords    *Watched[rolePasswords]
	logins       *logins
	peers        *peerConns
	ended        *atomic.Bool
}

// LoadNode reads the credentials in dir. A role's password that has no file there comes from
// TUTTI_READ_PASSWORD, TUTTI_WRITE_PASSWORD or TUTTI_ADMIN_PASSWORD. If dir is empty the node has
// no credentials, and may have no passwords either: only certificates guard the peer port, where
// anybody could otherwise do all that the admin can.
func LoadNode(dir string) (n Node, err error) {
	if dir == "" {
		for role := Read; role <= Admin; role++ {
			if password, err := readVariable(role.passwordVariable()); password != "" || err != nil {
				return Node{}, errors.New("passwords are set in the environment, but without certificates they would travel in clear and leave the peer port open to anybody: " +
					"make credentials with `tutti certs` and give --credentials, or unset TUTTI_READ_PASSWORD, TUTTI_WRITE_PASSWORD and TUTTI_ADMIN_PASSWORD")
			}
		}
		return Node{}, nil
	}
	if n.passwords, err = watchPasswords(dir); err != nil {
		return Node{}, err
	}
	if n.certificates, err = watchCertificates(dir); err != nil {
		return Node{}, err
	}
	n.peers, n.ended = new(peerConns), new(atomic.Bool)
	n.logins = &logins{builtIn: grants{}, named: grants{}}
	n.logins.builtIn.keepTo(n.passwords.Get().passwords)
	return n, nil
}

// Follow keeps up with the node's files and users until ctx ends. The host is the one that the node advertises.
// Each part goes by itself, so that a bad certificate or a stalled volume holds up no revocation.
func (n Node) Follow(ctx context.Context, host string, log *slog.Logger) {
	if !n.HasTLS() {
		return
	}
	n.passwords.Get().warn(log)
	go n.passwords.follow(ctx, log, func(next *rolePasswords) error {
		if err := next.mayReplace(n.passwords.Get()); err != nil {
			return err
		}
		next.warn(log)
		n.logins.adoptBuiltIn(next.passwords)
		return nil
	})
	go n.reviewPeers(ctx, n.certificates.Get(), log)
	go n.certificates.follow(ctx, log, func(next *certificates) error {
		now, known := n.fleetTime()
		if !known {
			now = time.Now()
		}
		return errors.Join(mayReplace(n.own().Leaf, next.own.Leaf, now), next.own.Leaf.VerifyHostname(host))
	})
	for wait.For(ctx, lookEvery) {
		n.RefreshUsers()
		now, known := n.fleetTime()
		ended := known && !now.Before(n.Expiry())
		if was := n.ended.Swap(ended); ended && !was {
			log.Error("the node's certificate has ended, so clients refuse it, and it leads only where nobody else will: renew it with `tutti certs`", "ended", n.Expiry())
		}
	}
}

// HasEnded reports whether Follow has found the node past its Expiry, by the fleet's time. It takes no lock.
func (n Node) HasEnded() bool { return n.HasTLS() && n.ended.Load() }

func (n Node) fleetTime() (now time.Time, known bool) {
	if n.FleetTime == nil {
		return now, false
	}
	return n.FleetTime()
}

// HasPasswords reports whether callers must authenticate.
func (n Node) HasPasswords() bool { return n.logins != nil }

// HasTLS reports whether the node has a certificate. It then has passwords too.
func (n Node) HasTLS() bool { return n.certificates != nil }

func (n Node) own() *tls.Certificate { return n.certificates.Get().own }

// Expiry returns when the node's certificate ends, or its authority if that is sooner. The node must have one.
func (n Node) Expiry() time.Time { return n.certificates.Get().expiry }

// IsCurrent reports whether the system clock is within the life of the node's certificate, which it must have.
func (n Node) IsCurrent() bool { return currentAt(n.own().Leaf, time.Now()) }

// Covers returns an error if clients that dial the host would refuse the node's certificate.
func (n Node) Covers(host string) error {
	if !n.HasTLS() {
		return nil
	}
	return n.own().Leaf.VerifyHostname(host)
}

// CheckWildcards returns an error if some clients would ignore a name in the node's certificate.
func (n Node) CheckWildcards() error {
	if !n.HasTLS() {
		return nil
	}
	return checkWildcards(n.own().Leaf.DNSNames)
}

// PublicTLS is for the listeners of clients and of HTTP. It is nil without a certificate.
func (n Node) PublicTLS() *tls.Config {
	if !n.HasTLS() {
		return nil
	}
	return ServerTLS(n.own)
}

// PeerTLS is for both ends of a connection between nodes. It is nil without a certificate.
func (n Node) PeerTLS() *tls.Config {
	if !n.HasTLS() {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			n.peers.add(hello.Context())
			return n.own(), nil
		},
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			n.peers.add(request.Context())
			return n.own(), nil
		},
		MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAnyClientCert,
		// Each end asks whether the other is a node, not what its host is called. So verifyNode
		// replaces the library's check, and runs on every handshake.
		InsecureSkipVerify:     true,
		VerifyConnection:       n.verifyNode,
		SessionTicketsDisabled: true,
	}
}

func (n Node) verifyNode(state tls.ConnectionState) error {
	c := n.certificates.Get()
	now, known := n.fleetTime()
	if !known {
		now = c.ownTimeFor(state.PeerCertificates)
	}
	_, err := c.goodUntil(state.PeerCertificates, now)
	return err
}
