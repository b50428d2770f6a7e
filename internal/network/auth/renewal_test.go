package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

const year = 365 * 24 * time.Hour

func generated(t *testing.T, dir string, life time.Duration, hosts ...string) Node {
	t.Helper()
	if err := Generate(dir, hosts, life); err != nil {
		t.Fatal(err)
	}
	n, err := LoadNode(dir)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (n Node) accepts(other Node) error {
	return n.PeerTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{other.own().Leaf}})
}

func TestARenewalKeepsTheHostsAndThePasswords(t *testing.T) {
	dir := t.TempDir()
	generated(t, dir, year, "*.tutti.example.com", "10.0.0.7")
	os.Remove(Read.passwordFile(dir))
	t.Setenv("TUTTI_READ_PASSWORD", "from the vault")
	renewed := generated(t, dir, year)
	for _, host := range []string{"n1.tutti.example.com", "10.0.0.7"} {
		if err := renewed.Covers(host); err != nil {
			t.Error(err)
		}
	}
	if renewed.roleOf("", "from the vault") != Read {
		t.Error("the password in the environment no longer works")
	}

	for _, file := range []string{Write.passwordFile(dir), Admin.passwordFile(dir), filepath.Join(dir, nodeFile)} {
		os.Remove(file)
	}
	if err := Generate(dir, nil, year); err != nil || exists(Admin.passwordFile(dir)) {
		t.Errorf("where only the authority is kept, a password was made, or the renewal gave %v", err)
	}

	for _, hosts := range [][]string{{"gateway.example.com"}, nil} {
		err := GenerateGateway(dir, hosts, year)
		if made, _ := readKeyPair(filepath.Join(dir, gatewayFile), filepath.Join(dir, gatewayKeyFile)); err != nil || made.Leaf.VerifyHostname("gateway.example.com") != nil {
			t.Errorf("with the hosts %v, the gateway's certificate lacks its name: %v", hosts, err)
		}
	}
}

// The authority's key is kept apart from the rest, so a renewal may well be tried without ca.crt.
func TestARenewalWithoutTheAuthoritysCertificateOverwritesNothing(t *testing.T) {
	for _, file := range []string{authorityKeyFile, nodeFile, nodeKeyFile} {
		dir := t.TempDir()
		path := filepath.Join(dir, file)
		if err := os.WriteFile(path, []byte("the only copy"), 0o600); err != nil {
			t.Fatal(err)
		}
		err := Generate(dir, []string{"localhost"}, year)
		if kept, _ := os.ReadFile(path); err == nil || string(kept) != "the only copy" || InUse(dir) || exists(Admin.passwordFile(dir)) {
			t.Errorf("beside %s, new credentials were made: %v", file, err)
		}
	}
}

// A bubble's clock starts in the year 2000.
func TestTheEndOfTheAuthorityIsSeenComingAndIsNotRenewedAway(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		generated(t, dir, year)
		time.Sleep(authorityLife - year)
		if left := time.Until(generated(t, dir, 2*year).Expiry()); left != year {
			t.Errorf("the certificate is said to have %v left, though its authority has a year", left)
		}
		time.Sleep(2 * year)
		if Generate(dir, nil, year) == nil {
			t.Error("a renewal succeeds with an authority that has ended")
		}
	})
}

func TestAnAuthorityThatHasEndedSignsForNoGateway(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		generated(t, dir, year)
		time.Sleep(authorityLife - year)
		if err := GenerateGateway(dir, nil, year); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * year)
		if GenerateGateway(dir, nil, year) == nil {
			t.Error("a gateway gets a certificate from an authority that has ended")
		}
	})
}

func TestAWrongClockCutsNoNodeOff(t *testing.T) {
	dir := t.TempDir()
	older, renewed := generated(t, dir, year), generated(t, dir, 2*year)
	for _, wrongBy := range []time.Duration{0, 100 * year} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(wrongBy)
			if _, err := LoadNode(dir); err != nil {
				t.Errorf("in %d it cannot start: %v", time.Now().Year(), err)
			}
			if err := errors.Join(older.accepts(renewed), renewed.accepts(older)); err != nil {
				t.Errorf("in %d it refuses the others: %v", time.Now().Year(), err)
			}
		})
	}
}

func TestACertificateThatEndedBeforeARenewalIsRefusedByAnyClock(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ended := generated(t, dir, year)
		time.Sleep(2 * year)
		current := generated(t, dir, year)
		for range 2 {
			if current.accepts(ended) == nil {
				t.Errorf("in %d it is accepted", time.Now().Year())
			}
			time.Sleep(2 * year)
		}
	})
}

// So a renewal on a machine whose clock is ahead stops at the first node, before any client is locked out.
func TestACertificateThatHasNotBegunIsRefusedByASoundNode(t *testing.T) {
	dir := t.TempDir()
	sound := generated(t, dir, year)
	var early Node
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(sound.Expiry()) - year/2)
		early = generated(t, dir, year)
	})
	if early.IsCurrent() || sound.accepts(early) == nil {
		t.Error("it is taken for current")
	}
}

// A renewal is under way, and each clock here is wrong but within the life of its own node's certificate.
func TestTheFleetsTimeOverrulesAWrongClockDuringARenewal(t *testing.T) {
	dir := t.TempDir()
	var older, renewed, early Node
	synctest.Test(t, func(t *testing.T) {
		older = generated(t, dir, year)
		time.Sleep(year / 2)
		renewed = generated(t, dir, year)
		right := time.Now()
		older.FleetTime = func() (time.Time, bool) { return right, true }
		renewed.FleetTime = older.FleetTime
		time.Sleep(year / 4)
		early = generated(t, dir, year)
	})
	stranger := generated(t, t.TempDir(), year)
	// Each bubble's clock starts at the same time.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(year/2 - year/12)
		if err := older.accepts(renewed); err != nil {
			t.Error("with a clock that is behind:", err)
		}
		if older.accepts(early) == nil || older.accepts(stranger) == nil {
			t.Error("a certificate that has not begun by either time, or another authority's, is accepted")
		}
		time.Sleep(year * 3 / 4)
		if err := renewed.accepts(older); err != nil {
			t.Error("with a clock that is ahead:", err)
		}
	})
}

// By its system clock, each of these nodes would take the other certificate: the first because its own has ended too.
func TestTheFleetsTimeRefusesACertificateThatHasEnded(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		replaced := generated(t, dir, year)
		time.Sleep(year / 2)
		n := generated(t, dir, year)
		right := time.Now().Add(2 * year)
		n.FleetTime = func() (time.Time, bool) { return right, true }
		for range 2 {
			if n.accepts(replaced) == nil {
				t.Errorf("with a clock that is %v behind, it is accepted", time.Until(right))
			}
			time.Sleep(2 * year)
		}
	})
}
