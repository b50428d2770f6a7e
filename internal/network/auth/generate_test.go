package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"testing"
)

func TestPasswordsAreMadeOnceBesideAnAuthorityOfYourOwn(t *testing.T) {
	dir := t.TempDir()
	own := &x509.Certificate{Subject: pkix.Name{CommonName: "Brightgate"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	if err := issue(own, year, nil, filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile)); err != nil {
		t.Fatal(err)
	}
	if made := generated(t, dir, year).passwords.Get().passwords; len(made) != 3 {
		t.Fatalf("there are %d passwords", len(made))
	}
	for role := Read; role <= Admin; role++ {
		os.Remove(role.passwordFile(dir))
	}
	if err := Generate(dir, nil, year); err != nil || exists(Admin.passwordFile(dir)) {
		t.Errorf("a renewal has made a password, or gave %v", err)
	}
}
