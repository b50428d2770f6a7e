package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// nodeUnit is the organisational unit that makes a certificate a node's. The authority may
// sign others, for applications say, and they open no peer port.
const nodeUnit = "tutti-node"

// WatchAuthority reads the certificates of one or more authorities.
func WatchAuthority(path string) (*Watched[x509.CertPool], error) {
	return watch("the certificate authority", func(found files) (*x509.CertPool, error) { return found.authority(path) }, path)
}

// FollowCertificate reads a server's certificate and its key, and keeps up with their files until ctx ends.
func FollowCertificate(ctx context.Context, certPath, keyPath string, log *slog.Logger) (*Watched[tls.Certificate], error) {
	w, err := watch("the certificate", func(found files) (*tls.Certificate, error) { return found.keyPair(certPath, keyPath) }, certPath, keyPath)
	if err == nil {
		go w.follow(ctx, log, func(next *tls.Certificate) error { return mayReplace(w.Get().Leaf, next.Leaf, time.Now()) })
	}
	return w, err
}

// mayReplace returns why every client would refuse a server's next certificate, whichever authority it trusts. The time
// counts only if it suits the certificate in use, since otherwise the clock may be wrong.
func mayReplace(used, next *x509.Certificate, now time.Time) error {
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: now}
	if options.Roots.AddCert(next); !currentAt(used, now) {
		options.CurrentTime = next.NotBefore
	}
	if _, err := next.Verify(options); err != nil {
		return fmt.Errorf("clients would refuse the new certificate, which must be current and allow server authentication: %w", err)
	}
	return nil
}

// ServerTLS is for a listener whose callers prove themselves by password.
func ServerTLS(current func() *tls.Certificate) *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current(), nil }, MinVersion: tls.VersionTLS12}
}

func (all files) authority(path string) (*x509.CertPool, error) {
	trusted, err := all.certificates(path)
	if err != nil {
		return nil, fmt.Errorf("reading the certificate authority, such as the ca.crt that `tutti certs` made: %w", err)
	}
	pool := x509.NewCertPool()
	for _, c := range trusted {
		pool.AddCert(c)
	}
	return pool, nil
}

// certificates returns all that a file has, or an error. Go's own readers pass over any that is damaged.
func (all files) certificates(path string) (list []*x509.Certificate, err error) {
	text, err := all.read(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		c, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d of %s: %w", len(list)+1, path, err)
		}
		list = append(list, c)
	}
	if meant := max(strings.Count(text, "BEGIN CERTIFICATE-"), strings.Count(text, "END CERTIFICATE-")); meant > len(list) {
		return nil, fmt.Errorf("only %d of the %d certificates in %s can be read: each must be whole, with BEGIN and END on lines of their own, not indented", len(list), meant, path)
	}
	if len(list) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return list, nil
}

func (all files) keyPair(certPath, keyPath string) (*tls.Certificate, error) {
	_, certErr := all.certificates(certPath)
	cert, _ := all.read(certPath)
	key, keyErr := all.read(keyPath)
	pair, err := tls.X509KeyPair([]byte(cert), []byte(key))
	return &pair, cmp.Or(certErr, keyErr, err)
}

func readKeyPair(certPath, keyPath string) (tls.Certificate, error) {
	pair, err := readFiles(certPath, keyPath).keyPair(certPath, keyPath)
	return *pair, err
}

// certificates is a node's own, and the authorities that it trusts. They change together, and the one always passes the other.
type certificates struct {
	authority *x509.CertPool
	own       *tls.Certificate
	expiry    time.Time
}

func watchCertificates(dir string) (*Watched[certificates], error) {
	in := func(name string) string { return filepath.Join(dir, name) }
	parse := func(found files) (c *certificates, err error) {
		c = new(certificates)
		if c.authority, err = found.authority(in(authorityFile)); err != nil {
			return nil, err
		}
		cert, key := in(nodeFile), in(nodeKeyFile)
		if found[cert].absent && !found[in(managedFile)].absent {
			cert, key = in(managedFile), in(managedKeyFile)
		}
		if c.own, err = found.keyPair(cert, key); err != nil {
			return nil, fmt.Errorf("reading the node's certificate: %w", err)
		}
		chain, err := x509.ParseCertificates(slices.Concat(c.own.Certificate...))
		if err == nil {
			c.expiry, err = c.goodUntil(chain, c.ownTimeFor(chain))
		}
		if err != nil {
			return nil, fmt.Errorf("other nodes would refuse %s: %w; make a new one with `tutti certs`", cert, err)
		}
		return c, nil
	}
	return watch("the certificates", parse, in(authorityFile), in(nodeFile), in(nodeKeyFile), in(managedFile), in(managedKeyFile))
}

func currentAt(cert *x509.Certificate, now time.Time) bool {
	return !now.Before(cert.NotBefore) && now.Before(cert.NotAfter)
}

// ownTimeFor returns the time by which to check a node's certificates while the fleet's is not known.
// The system clock may be wrong in any way, and must not cut the node off. So it is believed only within the life of the node's
// own certificate. Otherwise the time is the latest start that the authority has signed.
func (c *certificates) ownTimeFor(chain []*x509.Certificate) time.Time {
	if now := time.Now(); currentAt(c.own.Leaf, now) {
		return now
	}
	return latestStart(append(slices.Clip(chain), c.own.Leaf))
}

func latestStart(chain []*x509.Certificate) time.Time {
	return slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
}

// goodUntil checks a node's certificate, which intermediates may follow, and returns when it will stop being accepted.
func (c *certificates) goodUntil(shown []*x509.Certificate, now time.Time) (end time.Time, err error) {
	if len(shown) == 0 {
		return end, errors.New("no certificate")
	}
	leaf := shown[0]
	options := x509.VerifyOptions{
		CurrentTime:   now,
		Roots:         c.authority,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, cert := range shown[1:] {
		options.Intermediates.AddCert(cert)
	}
	chains, err := leaf.Verify(options)
	if err != nil {
		return end, err
	}
	if !slices.Contains(leaf.Subject.OrganizationalUnit, nodeUnit) {
		return end, fmt.Errorf("the certificate of %q is not a node's: it lacks OU=%s", leaf.Subject.CommonName, nodeUnit)
	}
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(end) {
			end = first.NotAfter
		}
	}
	return end, nil
}
