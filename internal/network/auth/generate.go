package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	authorityLife = 10 * 365 * 24 * time.Hour
	// authorityName begins the name of each authority that Generate makes.
	authorityName = "Tutti authority "
)

// Generate fills dir with a cluster's credentials: an authority, a password for each role, and a
// node's certificate for the given hosts. Running it again renews that certificate or makes another
// node's, and changes nothing else. Without hosts, it keeps those that the certificate had.
func Generate(dir string, hosts []string, life time.Duration) error {
	if err := checkWildcards(hosts); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := hideFromGit(dir); err != nil {
		return fmt.Errorf("keeping the credentials out of Git: %w", err)
	}
	// A password that is missing from a directory in use may be in the nodes' environment, which a file would override.
	inUse := InUse(dir)
	authority, err := ensureAuthority(dir)
	if err != nil {
		return err
	}
	for role := Read; role <= Admin; role++ {
		if !inUse && !exists(role.passwordFile(dir)) {
			// A line end would become part of the password in a Secret that is made from the file.
			if err := os.WriteFile(role.passwordFile(dir), []byte(rand.Text()), 0o600); err != nil {
				return err
			}
		}
	}
	node := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Tutti node", OrganizationalUnit: []string{nodeUnit}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if err := addHosts(node, hosts, filepath.Join(dir, nodeFile)); err != nil {
		return err
	}
	return issue(node, life, &authority, filepath.Join(dir, nodeFile), filepath.Join(dir, nodeKeyFile))
}

// GenerateGateway adds a gateway's certificate to a directory that Generate has filled. Unlike a
// node's, it opens no peer port, so it may be kept on an application's machine.
func GenerateGateway(dir string, hosts []string, life time.Duration) error {
	if err := checkWildcards(hosts); err != nil {
		return err
	}
	authority, err := readKeyPair(filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return fmt.Errorf("%w; run this where the cluster's %s is kept", err, authorityKeyFile)
	}
	if err := checkNotEnded(authority, filepath.Join(dir, authorityFile)); err != nil {
		return err
	}
	if err := hideFromGit(dir); err != nil {
		return fmt.Errorf("keeping the credentials out of Git: %w", err)
	}
	gateway := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Tutti gateway"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if err := addHosts(gateway, hosts, filepath.Join(dir, gatewayFile)); err != nil {
		return err
	}
	return issue(gateway, life, &authority, filepath.Join(dir, gatewayFile), filepath.Join(dir, gatewayKeyFile))
}

// checkWildcards refuses a wildcard that only Go would honour, so that the nodes would work and the applications not.
func checkWildcards(hosts []string) error {
	for _, host := range hosts {
		if domain, wild := strings.CutPrefix(host, "*."); wild && !strings.Contains(strings.TrimSuffix(domain, "."), ".") {
			return fmt.Errorf("OpenSSL, Node.js and rustls refuse the wildcard %q, which needs two labels after the star: "+
				"list each host, or use longer names, as in *.tutti.example.com", host)
		}
	}
	return nil
}

// InUse reports whether Generate would only renew the certificate in dir. An authority of the operator's own
// is no sign of use, unless a node's certificate or a password is beside it.
func InUse(dir string) bool {
	path := filepath.Join(dir, authorityFile)
	authorities, err := readFiles(path).certificates(path)
	generated := func(c *x509.Certificate) bool { return strings.HasPrefix(c.Subject.CommonName, authorityName) }
	signs := []string{filepath.Join(dir, nodeFile), filepath.Join(dir, managedFile), Read.passwordFile(dir), Write.passwordFile(dir), Admin.passwordFile(dir)}
	return err == nil && (slices.ContainsFunc(authorities, generated) || slices.ContainsFunc(signs, exists))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// addHosts gives a certificate the hosts, or else those of the one that it replaces, or else this machine's loopback.
func addHosts(certificate *x509.Certificate, hosts []string, replaced string) error {
	if len(hosts) == 0 && exists(replaced) {
		old, err := readFiles(replaced).certificates(replaced)
		if err != nil {
			return fmt.Errorf("cannot tell which hosts %s is for, so give --hosts: %w", replaced, err)
		}
		certificate.DNSNames, certificate.IPAddresses = old[0].DNSNames, old[0].IPAddresses
		return nil
	}
	if len(hosts) == 0 {
		hosts = []string{"localhost", "127.0.0.1", "::1"}
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			certificate.IPAddresses = append(certificate.IPAddresses, ip)
		} else {
			certificate.DNSNames = append(certificate.DNSNames, host)
		}
	}
	return nil
}

// hideFromGit lists the credentials in dir's own .gitignore, which works in whatever repository
// dir is in. It names each file and keeps the lines that are there, since dir may hold other things.
func hideFromGit(dir string) error {
	path := filepath.Join(dir, ".gitignore")
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(text) > 0 && text[len(text)-1] != '\n' {
		text = append(text, '\n')
	}
	listed := strings.Split(string(text), "\n")
	for _, file := range []string{authorityFile, authorityKeyFile, nodeFile, nodeKeyFile, gatewayFile, gatewayKeyFile, "*.password"} {
		if !slices.Contains(listed, "/"+file) {
			text = fmt.Appendf(text, "/%s\n", file)
		}
	}
	return os.WriteFile(path, text, 0o644)
}

func ensureAuthority(dir string) (tls.Certificate, error) {
	certFile, keyFile := filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile)
	if !exists(certFile) {
		// A new authority would overwrite keys that may have no other copy, and its certificates would be of no use to their cluster.
		for _, file := range []string{authorityKeyFile, nodeFile, nodeKeyFile} {
			if exists(filepath.Join(dir, file)) {
				return tls.Certificate{}, fmt.Errorf("%s has %s but no %s, so no credentials were made; copy %[3]s there from any node, or use an empty directory for a new cluster", dir, file, authorityFile)
			}
		}
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: authorityName + rand.Text()[:8]},
			KeyUsage: x509.KeyUsageCertSign,
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := issue(template, authorityLife, nil, certFile, keyFile); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := readKeyPair(certFile, keyFile)
	if err != nil {
		return authority, fmt.Errorf("%w; run this where %s is kept, or use an empty directory for a new cluster", err, authorityKeyFile)
	}
	return authority, checkNotEnded(authority, certFile)
}

func checkNotEnded(authority tls.Certificate, certFile string) error {
	if ends := authority.Leaf.NotAfter; time.Now().After(ends) {
		return fmt.Errorf("the authority in %s ended on %s, so nothing that it signs is accepted. If this machine's clock is right, "+
			"change the authority as docs/security.md says", certFile, ends.Format(time.DateOnly))
	}
	return nil
}

// issue writes a new key and its certificate, which signs itself if signer is nil.
func issue(template *x509.Certificate, life time.Duration, signer *tls.Certificate, certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// An hour's head start allows for clocks that are behind this one.
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(life)
	certBytes, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certBytes}), 0o644)
}
