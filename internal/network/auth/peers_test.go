package auth

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// link connects two nodes, and returns a function that lets them look at their credentials, and says whether they are still connected.
func link(t *testing.T, dialler, listener Node) (lasts func() bool) {
	t.Helper()
	a, b := net.Pipe()
	t.Cleanup(func() { a.Close() })
	var ended atomic.Bool
	for _, c := range []*tls.Conn{tls.Client(a, dialler.PeerTLS()), tls.Server(b, listener.PeerTLS())} {
		go func() {
			for err := HandshakeWithPeer(c); err == nil; {
				_, err = c.Read(make([]byte, 1))
			}
			ended.Store(true)
		}()
	}
	if synctest.Wait(); ended.Load() {
		t.Fatal("the handshake failed")
	}
	return func() bool {
		time.Sleep(10 * lookEvery)
		return !ended.Load()
	}
}

func TestConnectionsEndWithTheirAuthorityButNotWithTheirCertificate(t *testing.T) {
	oldDir, newDir := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		generated(t, oldDir, year)
		brief := generated(t, newDir, time.Minute)
		oldCA, _ := os.ReadFile(filepath.Join(oldDir, authorityFile))
		newCA, _ := os.ReadFile(filepath.Join(newDir, authorityFile))
		trust := func(dir string, authorities ...[]byte) {
			if err := os.WriteFile(filepath.Join(dir, authorityFile), slices.Concat(authorities...), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		trust(oldDir, oldCA, newCA)
		trust(newDir, newCA, oldCA)
		leaked, n := generated(t, oldDir, year), generated(t, newDir, year)
		go n.Follow(t.Context(), "localhost", slog.New(slog.DiscardHandler))
		inbound, outbound, sound := link(t, leaked, n), link(t, n, leaked), link(t, brief, n)
		if time.Sleep(2 * time.Minute); !inbound() || !outbound() || !sound() {
			t.Fatal("a connection has ended while its authority is trusted")
		}
		if trust(newDir, newCA); inbound() || outbound() {
			t.Error("a connection has outlasted its authority")
		}
		if !sound() {
			t.Error("a connection of the remaining authority has ended")
		}
	})
}

func TestAnEndedCertificateLosesItsConnectionWhenTheTimeIsLearned(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ended := generated(t, dir, year)
		time.Sleep(year / 2)
		sound, n := generated(t, dir, year), generated(t, dir, year)
		right := time.Now().Add(year * 3 / 4)
		time.Sleep(2 * year)
		var known atomic.Bool
		n.FleetTime = func() (time.Time, bool) { return right, known.Load() }
		go n.Follow(t.Context(), "localhost", slog.New(slog.DiscardHandler))
		withEnded, withSound := link(t, ended, n), link(t, sound, n)
		if known.Store(true); withEnded() || !withSound() {
			t.Error("not exactly the connection with the ended certificate was closed")
		}
	})
}
