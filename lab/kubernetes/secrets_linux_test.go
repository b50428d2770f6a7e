package kubernetes

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	certs "github.com/cert-manager/cert-manager/pkg/apis/certmanager/v1"

	"github.com/brightgate/tutti/internal/network/auth"
)

// makeSecrets returns the files of each Secret. Those for TLS are as cert-manager would make them from its manifest.
func makeSecrets(t *testing.T) map[string]map[string][]byte {
	spec := manifests[*certs.Certificate](t)[1].Spec
	wanted := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: spec.Subject.OrganizationalUnits}, DNSNames: spec.DNSNames}
	for _, usage := range spec.Usages {
		switch usage {
		case certs.UsageDigitalSignature:
			wanted.KeyUsage |= x509.KeyUsageDigitalSignature
		case certs.UsageServerAuth:
			wanted.ExtKeyUsage = append(wanted.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		case certs.UsageClientAuth:
			wanted.ExtKeyUsage = append(wanted.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
		}
	}
	authority := selfSigned(t, machineIP)
	node := issue(t, wanted, &authority)
	key, err := x509.MarshalECPrivateKey(node.PrivateKey.(*ecdsa.PrivateKey))
	must(t, err)
	return map[string]map[string][]byte{
		spec.SecretName:   {"ca.crt": asPEM("CERTIFICATE", authority.Leaf.Raw), "tls.crt": asPEM("CERTIFICATE", node.Leaf.Raw), "tls.key": asPEM("EC PRIVATE KEY", key)},
		"tutti-passwords": generatedPasswords(t),
	}
}

// generatedPasswords returns the files of `tutti certs` byte for byte, as `kubectl create secret --from-file` takes them.
func generatedPasswords(t *testing.T) map[string][]byte {
	dir, files := t.TempDir(), map[string][]byte{}
	err := auth.Generate(dir, nil, time.Hour)
	for _, name := range []string{"read.password", "write.password", "admin.password"} {
		must(t, err)
		files[name], err = os.ReadFile(filepath.Join(dir, name))
	}
	must(t, err)
	return files
}

func selfSigned(t *testing.T, ip string) tls.Certificate {
	return issue(t, &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, IPAddresses: []net.IP{net.ParseIP(ip)}}, nil)
}

func issue(t *testing.T, wanted *x509.Certificate, by *tls.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	if by == nil {
		by = &tls.Certificate{Leaf: wanted, PrivateKey: key}
	}
	wanted.NotBefore, wanted.NotAfter = time.Now(), time.Now().Add(90*24*time.Hour)
	signed, err := x509.CreateCertificate(rand.Reader, wanted, by.Leaf, key.Public(), by.PrivateKey)
	must(t, err)
	leaf, err := x509.ParseCertificate(signed)
	must(t, err)
	return tls.Certificate{Certificate: [][]byte{signed}, Leaf: leaf, PrivateKey: key}
}

func asPEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}
