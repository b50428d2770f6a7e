package admit

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

const patience = 10 * time.Second

// port is a listener with four places for strangers and two for the trusted, and what is beneath it.
type port struct {
	net.Listener
	arrivals chan any // a net.Conn or an error
	accepted chan net.Conn
}

func (p *port) Addr() net.Addr { return &net.TCPAddr{} }

func (p *port) Accept() (net.Conn, error) {
	switch arrival := (<-p.arrivals).(type) {
	case net.Conn:
		return arrival, nil
	case error:
		return nil, arrival
	}
	return nil, net.ErrClosed
}

type socket struct {
	net.Conn
	from   string
	closed chan struct{}
}

func (s *socket) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(s.from + ":1"))
}

// Read has no end of bytes.
func (s *socket) Read(b []byte) (int, error) { return len(b), nil }

func (s *socket) Close() error {
	select {
	case s.closed <- struct{}{}:
	default:
	}
	return nil
}

func isOpen(c *Conn) bool {
	synctest.Wait()
	return len(c.Conn.(*socket).closed) == 0
}

// connect returns once the connection has a place.
func (p *port) connect(from string) *Conn {
	p.arrivals <- &socket{from: from, closed: make(chan struct{}, 1)}
	return Of(<-p.accepted)
}

func withPort(t *testing.T, test func(*testing.T, *port)) {
	synctest.Test(t, func(t *testing.T) {
		p := &port{arrivals: make(chan any), accepted: make(chan net.Conn, 1)}
		defer close(p.arrivals)
		l := Listen(p, Limits{Strangers: 4, Trusted: 2, Patience: patience}, slog.New(slog.DiscardHandler))
		go func() {
			for {
				c, err := l.Accept()
				if err != nil {
					return
				}
				p.accepted <- c
			}
		}()
		test(t, p)
	})
}

func TestAFloodCostsOnlyItsOwnSource(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		const attacker, other = "10.0.0.66", "10.0.0.1"
		trusted := p.connect(attacker)
		trusted.Trust()
		var flood []*Conn
		for range 100 {
			flood = append(flood, p.connect(attacker))
		}
		slow := p.connect(other)
		for range 1000 {
			time.Sleep(time.Millisecond)
			flood = append(flood, p.connect(attacker))
		}
		open := 0
		for _, c := range flood {
			if isOpen(c) {
				open++
			}
		}
		if open != 3 || !isOpen(slow) || !isOpen(trusted) {
			t.Errorf("open: %d of the flood; another source's: %v; a trusted one: %v", open, isOpen(slow), isOpen(trusted))
		}
	})
}

func TestHeldPlacesAreTakenButHandshakesAreNotCutShort(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		first := p.connect("10.0.0.1")
		for range 3 {
			p.connect("10.0.0.1")
		}
		began := time.Now()
		if !isOpen(p.connect("10.0.0.1")) || isOpen(first) {
			t.Error("idle connections keep out a newcomer from the same address")
		}
		if time.Since(began) < 4*gracePerPlace {
			t.Error("a newcomer ended a handshake that had just begun")
		}
	})
}

func TestStrangersRunOutOfTimeAndTheTrustedOutOfPlaces(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		stranger, operator := p.connect("10.0.0.1"), p.connect("10.0.0.1")
		operator.Trust()
		time.Sleep(patience)
		if isOpen(stranger) || !isOpen(operator) {
			t.Errorf("after the deadline, the stranger is open: %v; the operator: %v", isOpen(stranger), isOpen(operator))
		}
		stranger.Trust() // too late to take a place
		p.connect("10.0.0.2").Close()
		second := p.connect("10.0.0.2")
		second.Trust()
		if !isOpen(operator) {
			t.Error("a closed connection has kept its place")
		}
		p.connect("10.0.0.3").Trust()
		if isOpen(operator) || !isOpen(second) {
			t.Error("the oldest trusted connection has not made room")
		}
	})
}

func TestAFloodWithOnePasswordTakesNoPlaceOfAnotherAtItsAddress(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		const shared = "10.0.0.1"
		operator := p.connect(shared)
		operator.listener.limits.Trusted = 3
		operator.TrustAs(auth.Admin)
		for range 10 {
			p.connect(shared).TrustAs(auth.Read)
		}
		if !isOpen(operator) {
			t.Error("the operator's connection was closed")
		}
	})
}

func TestACrowdOfReadersTakesNoPlaceOfAnAdminThatHasMore(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		backup := p.connect("10.0.0.1")
		backup.listener.limits.Trusted = 4
		backup.TrustAs(auth.Admin)
		p.connect("10.0.0.1").TrustAs(auth.Admin)
		for _, reader := range []string{"10.0.1.1", "10.0.1.2", "10.0.1.3", "10.0.1.4"} {
			p.connect(reader).TrustAs(auth.Read)
		}
		if !isOpen(backup) {
			t.Error("the backup's connection was closed")
		}
	})
}

func TestAnAdminWithVeryManyConnectionsPaysForThem(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		reader := p.connect("10.0.0.2")
		reader.listener.limits.Trusted = 2 * modestAdmin
		reader.TrustAs(auth.Read)
		for range 3 * modestAdmin {
			p.connect("10.0.0.1").TrustAs(auth.Admin)
		}
		if !isOpen(reader) {
			t.Error("the reader's connection was closed")
		}
	})
}

func TestAdminsAtManyAddressesCannotKeepEveryPlace(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		reader := p.connect("10.0.0.2")
		reader.listener.limits.Trusted = 256
		reader.TrustAs(auth.Read)
		for i := range 8 * modestAdmin {
			p.connect(fmt.Sprint("10.0.1.", i%8)).TrustAs(auth.Admin)
		}
		if !isOpen(reader) {
			t.Error("the reader's connection was closed")
		}
	})
}

func TestOnlyTheTrustedMaySendMuch(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		c := p.connect("10.0.0.1")
		if read, _ := io.CopyN(io.Discard, c, 1<<20); read != strangerBytes {
			t.Errorf("%d bytes were read from a stranger", read)
		}
		c.Trust()
		if _, err := io.CopyN(io.Discard, c, 1<<20); err != nil {
			t.Error(err)
		}
	})
}

func TestAcceptOutlastsAWantOfDescriptors(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		for _, err := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM} {
			p.arrivals <- err
		}
		if !isOpen(p.connect("10.0.0.1")) {
			t.Error("the port has stopped accepting")
		}
	})
}
