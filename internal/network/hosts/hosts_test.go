package hosts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// dns gives every name one address, or an error if that is empty, after a delay.
type dns struct {
	mu      sync.Mutex
	ip      string
	delay   time.Duration
	queries int
}

func (d *dns) set(ip string, delay time.Duration) {
	time.Sleep(repeatEvery)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ip, d.delay, d.queries = ip, delay, 0
}

func (d *dns) lookUp(string) ([]netip.Addr, error) {
	d.mu.Lock()
	ip, delay := d.ip, d.delay
	d.queries++
	d.mu.Unlock()
	time.Sleep(delay)
	if ip == "" {
		return nil, errors.New("no such host")
	}
	return []netip.Addr{netip.MustParseAddr(ip)}, nil
}

// withDNS runs a test on a simulated clock.
func withDNS(t *testing.T, test func(*testing.T, *dns, *Book)) {
	synctest.Test(t, func(t *testing.T) {
		d := &dns{ip: "10.0.0.1", delay: time.Millisecond}
		defer time.Sleep(time.Hour) // for the last look-ups to end
		test(t, d, NewBook(d.lookUp))
	})
}

func finds(t *testing.T, b *Book, want string, within time.Duration) {
	t.Helper()
	began := time.Now()
	got, err := b.Find(t.Context(), "n1")
	if took := time.Since(began); err != nil || got[0].String() != want || took > within {
		t.Fatalf("found %v, %v after %v; want %s within %v", got, err, took, want, within)
	}
}

func TestSoundDNSDecidesAndFailingDNSDoesNot(t *testing.T) {
	withDNS(t, func(t *testing.T, d *dns, b *Book) {
		finds(t, b, "10.0.0.1", time.Millisecond)
		d.set("10.0.0.2", time.Millisecond)
		finds(t, b, "10.0.0.2", time.Millisecond)
		d.set("", time.Millisecond)
		finds(t, b, "10.0.0.2", time.Millisecond)

		d.set("", 10*time.Second)
		finds(t, b, "10.0.0.2", headStart)
		for range 3000 {
			time.Sleep(10 * time.Millisecond)
			finds(t, b, "10.0.0.2", 0)
		}
		if synctest.Wait(); d.queries > 31 {
			t.Errorf("%d look-ups in 30 s", d.queries)
		}
	})
}

func TestASlowAnswerIsKeptUnlessALaterOneHasOvertakenIt(t *testing.T) {
	withDNS(t, func(t *testing.T, d *dns, b *Book) {
		d.set("10.0.0.1", 5*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := b.Find(ctx, "n1"); err == nil || !strings.Contains(err.Error(), "DNS has not answered for n1") {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		finds(t, b, "10.0.0.1", headStart)
		d.set("10.0.0.2", time.Millisecond)
		finds(t, b, "10.0.0.1", 0)
		d.set("", time.Millisecond)
		time.Sleep(5 * time.Second)
		finds(t, b, "10.0.0.2", time.Millisecond)
	})
}

func TestAnExpectedNameIsKnownBeforeItsFirstDial(t *testing.T) {
	withDNS(t, func(t *testing.T, d *dns, b *Book) {
		b.Expect("n1:7379")
		d.set("", time.Millisecond)
		finds(t, b, "10.0.0.1", time.Millisecond)
		if got, err := b.Find(t.Context(), "n2"); err == nil {
			t.Errorf("an unknown name is at %v", got)
		}
	})
}

func TestAnExpectedNameFollowsItsHostWithoutADial(t *testing.T) {
	for _, others := range []int{0, 200} {
		withDNS(t, func(t *testing.T, d *dns, b *Book) {
			expect := func(seconds int) {
				for range seconds {
					for i := range 1 + others {
						b.Expect(fmt.Sprintf("n%d:7379", 1+i))
					}
					time.Sleep(time.Second)
				}
			}
			expect(1)
			d.set("10.0.0.2", time.Millisecond)
			expect(60)
			d.mu.Lock()
			if d.queries > 60*4 {
				t.Errorf("%d names took %d look-ups in a minute", 1+others, d.queries)
			}
			d.mu.Unlock()
			d.set("", time.Millisecond)
			finds(t, b, "10.0.0.2", time.Millisecond)
		})
	}
}

func TestRetryWaitsForNewAddressesOnly(t *testing.T) {
	withDNS(t, func(t *testing.T, d *dns, b *Book) {
		finds(t, b, "10.0.0.1", time.Millisecond)
		for _, at := range []struct {
			ip    string
			tries int
		}{{"10.0.0.2", 2}, {"10.0.0.3", 1}} {
			d.set("10.0.0.2", 5*time.Second)
			tries := 0
			err := b.Retry(t.Context(), func() error {
				tries++
				if got, _ := b.Find(t.Context(), "n1"); got[0].String() != at.ip {
					return errors.New("a stranger answers")
				}
				return nil
			})
			if tries != at.tries || (err == nil) != (at.ip == "10.0.0.2") {
				t.Errorf("a node at %s: %v after %d tries", at.ip, err, tries)
			}
		}
	})
}

func TestAddressesOutliveTheProcess(t *testing.T) {
	for _, damaged := range []string{"", `{"n1":["10.0.0.9","x"]}`, `{"n1":[]}`, "\x00\x00"} {
		path, log := filepath.Join(t.TempDir(), "hosts"), slog.New(slog.DiscardHandler)
		if err := os.WriteFile(path, []byte(damaged), 0o600); err != nil {
			t.Fatal(err)
		}
		withDNS(t, func(t *testing.T, d *dns, _ *Book) {
			run := func(answer string, delay time.Duration, want string, within time.Duration) {
				d.set(answer, delay)
				b := NewBook(d.lookUp)
				defer b.Keep(path, log)()
				finds(t, b, want, within)
			}
			run("10.0.0.1", time.Second, "10.0.0.1", time.Second)
			run("", 10*time.Second, "10.0.0.1", firstHeadStart)
			run("10.0.0.2", firstHeadStart/2, "10.0.0.2", firstHeadStart)
			run("", 0, "10.0.0.2", 0)
		})
	}
}
