package resp

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// startPair returns a server, and another that it knows as a member.
func startPair(t *testing.T, c Config) (middle, far *fixture) {
	middle, far = start(t, c), start(t, c)
	middle.node.with(func() {
		routes := *middle.node.routes
		routes.State, _ = new(meta.State).Merge(meta.Delta{Records: []meta.Record{
			&meta.Cluster{ID: 1, Ensembles: fakeEnsembles},
			&meta.Node{ID: self, ClientAddr: middle.address},
			&meta.Node{ID: other, ClientAddr: far.address},
			&meta.Node{ID: 3, ClientAddr: "127.0.0.1:1", State: meta.Removed},
		}})
		middle.node.routes = &routes
	})
	return middle, far
}

func (c *testClient) ask(request, reply string) {
	c.t.Helper()
	c.send(request)
	c.expect(reply)
}

func TestATunnelGivesNoRights(t *testing.T) {
	roles := map[string]auth.Role{"r": auth.Read, "w": auth.Write}
	middle, far := startPair(t, Config{Authenticate: granting(func(_, password string) auth.Role { return roles[password] })})
	c := middle.dial()
	c.ask("TUTTI.TUNNEL "+far.address, "NOAUTH...")
	c.ask("AUTH w", "OK")
	for _, stranger := range []string{middle.address, "127.0.0.1:1", "127.0.0.1:22"} {
		c.ask("TUTTI.TUNNEL "+stranger, "ERR a tunnel can lead only...")
	}
	c.send("TUTTI.TUNNEL "+far.address, "PING")
	c.expect("ERR send nothing...", "PONG")

	c.ask("TUTTI.TUNNEL "+far.address, "OK")
	c.ask("GET a", "NOTGATEWAY...")
	c.greet()
	c.ask("GET a", "NOAUTH...")
	c.ask("AUTH r", "OK")
	c.ask("SET a 1", "NOPERM...")
	c.ask("RESET", "RESET")
	c.ask("AUTH w", "OK")
	c.ask("TUTTI.TUNNEL 10.0.0.2:7379", "ERR this connection comes through a tunnel...")
	c.ask("SET a 2", "OK")
	direct := far.dial()
	direct.ask("AUTH r", "OK")
	direct.ask("EXISTS a", "1")
}

func TestTunnelsAreBoundedAndPassHangUpsOn(t *testing.T) {
	middle, far := startPair(t, Config{MaxConnections: 8})
	first, second, third := middle.dial(), middle.dial(), middle.dial()
	first.ask("TUTTI.TUNNEL "+far.address, "OK")
	second.ask("TUTTI.TUNNEL "+far.address, "OK")
	third.ask("TUTTI.TUNNEL "+far.address, "TRYAGAIN...")

	first.Close()
	far.await("the hang-up has arrived", func() bool { return far.Stats().Connections == 1 })
	second.ask("QUIT", "OK")
	if rest, err := io.ReadAll(second.r); err != nil || len(rest) > 0 {
		t.Errorf("after the far node hung up: %q, %v", rest, err)
	}
	middle.await("both places are free", func() bool { return middle.Stats().Tunnels == 0 })
	third.ask("TUTTI.TUNNEL "+far.address, "OK")
}

// GOODBYE tells the client that the far node will never run its unanswered writes, and only that node knows it.
func TestTheFarNodeSaysGoodbyeWhicheverStops(t *testing.T) {
	for _, way := range []struct{ middleStops, farKnowsClient bool }{{true, false}, {true, true}, {false, true}} {
		middle, far := startPair(t, Config{})
		c := middle.dial()
		c.ask("TUTTI.TUNNEL "+far.address, "OK")
		c.send(map[bool]string{true: greeting, false: "PING"}[way.farKnowsClient])
		c.reply()
		if way.middleStops {
			go middle.Shutdown(t.Context())
		} else {
			go far.Shutdown(t.Context())
		}
		if way.farKnowsClient {
			c.expect("GOODBYE...")
		}
		if rest, err := io.ReadAll(c.r); err != nil || len(rest) > 0 {
			t.Errorf("%+v: the tunnel ended with %q, %v", way, rest, err)
		}
	}
}

// fromAddress is a connection that seems to come from another machine.
type fromAddress struct {
	net.Conn
	host byte
}

func (c fromAddress) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.host), Port: 1}
}

func (f *fixture) dialFrom(host byte) *testClient { return f.greet(f.connectFrom(host)) }

func (f *fixture) connectFrom(host byte) *testClient {
	near, far := net.Pipe()
	f.admit(fromAddress{far, host})
	return f.newClient(near)
}

func TestAClientIsOneThroughAnyNumberOfTunnels(t *testing.T) {
	const tunnels, limit = 8, 1 << 20
	f := start(t, Config{BufferBytes: limit, Patience: time.Hour, Authenticate: granting(func(_, _ string) auth.Role { return auth.Write })})
	for host := range byte(tunnels) {
		c := f.dialFrom(host)
		c.script("TUTTI.TUNNELLED => OK\nAUTH p => OK")
		c.Write(encode("ECHO", strings.Repeat("v", 120_000))[:100_000])
	}
	// The polite client needs more than comes through any one tunnel, and less than through all.
	polite := f.dialFrom(tunnels)
	polite.script("AUTH p => OK")
	go polite.Write(encode("STRLEN", strings.Repeat("k", 200_000)))
	polite.expect("ERR a key may hold at most...")
}

// Each connection borrows a little, leaves its client by saying that it is tunnelled, and then borrows more.
func TestAClientIsOneWhateverItSaysAfterBorrowing(t *testing.T) {
	f := start(t, Config{BufferBytes: 1 << 20, Patience: time.Hour, Authenticate: granting(func(_, _ string) auth.Role { return auth.Write })})
	for range 8 {
		c := f.dialFrom(1)
		c.script("AUTH p => OK")
		// It is one write, so that the input buffer stays borrowed throughout.
		all := slices.Concat(
			encode("STRLEN", strings.Repeat("k", 40_000)),
			encode("TUTTI.TUNNELLED"),
			encode("ECHO", strings.Repeat("v", 120_000))[:100_000])
		written := make(chan struct{})
		go func() {
			c.Write(all)
			close(written)
		}()
		c.expect("ERR a key may hold at most...")
		c.expect("OK")
		<-written
	}
	polite := f.dialFrom(2)
	polite.script("AUTH p => OK")
	go polite.Write(encode("STRLEN", strings.Repeat("k", 200_000)))
	polite.expect("ERR a key may hold at most...")
}

func TestOneClientCannotKeepEveryPlaceThroughTunnels(t *testing.T) {
	const places = 40
	for name, c := range map[string]struct{ addresses, tunnelled byte }{
		"through four nodes":                {4, places},
		"by calling half of them tunnelled": {1, places / 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{MaxConnections: places, Patience: time.Hour, Authenticate: granting(func(_, _ string) auth.Role { return auth.Write })})
			for i := range byte(places) {
				greedy := f.dialFrom(i % c.addresses)
				if i < c.tunnelled {
					greedy.script("TUTTI.TUNNELLED => OK")
				}
				greedy.script("AUTH p => OK")
			}
			polite := f.connectFrom(99)
			go polite.Write(encode("AUTH", "q"))
			polite.expect("OK")
		})
	}
}

// fill opens so many connections from each host, directly or through tunnels.
func (f *fixture) fill(each int, tunnelled bool, hosts ...byte) (opened []*testClient) {
	for _, host := range slices.Repeat(hosts, each) {
		c := f.dialFrom(host)
		if tunnelled {
			c.script("TUTTI.TUNNELLED => OK")
		}
		c.script("PING => PONG")
		opened = append(opened, c)
	}
	return opened
}

// newcomerGets checks the first reply that a new connection is sent.
func (f *fixture) newcomerGets(host byte, reply string) {
	f.t.Helper()
	c := f.connectFrom(host)
	go c.Write(encode("PING"))
	c.expect(reply)
}

func TestOneClientCannotKeepEveryPlaceByEveryWayAtOnce(t *testing.T) {
	const places, greedy, polite = 40, 1, 99
	for name, tunnelsOut := range map[string]int{"half of them through tunnels": 0, "and tunnels to another node": places / 4} {
		t.Run(name, func(t *testing.T) {
			f, far := startPair(t, Config{MaxConnections: places, Patience: time.Hour})
			each := (places - tunnelsOut) / 2
			f.fill(each/5, true, 2, 3, 4, 5, 6)
			for _, c := range f.fill(each, false, greedy)[:tunnelsOut] {
				c.do("TUTTI.TUNNEL", far.address)
				c.expect("OK")
			}
			f.newcomerGets(greedy, "ERR max number of clients reached")
			f.newcomerGets(polite, "PONG")
		})
	}
}

func TestNobodyLosesAPlaceToAnAddressThatHasAsMany(t *testing.T) {
	const places, greedy = 40, 1
	for _, callsThemTunnelled := range []bool{false, true} {
		f := start(t, Config{MaxConnections: places, Patience: time.Hour})
		f.fill(places/2, callsThemTunnelled, greedy)
		f.fill(places/4, true, 2)
		f.fill(places/4, false, 3)
		f.newcomerGets(greedy, "ERR max number of clients reached")
	}
}

func TestAClientCannotMakeAnotherPayByCallingItsOwnConnectionsTunnelled(t *testing.T) {
	const greedy = 1
	f := start(t, Config{MaxConnections: 40, Patience: time.Hour})
	f.fill(4, true, greedy)
	f.fill(18, false, 2)
	f.fill(6, false, 3, 4, 5)
	f.newcomerGets(greedy, "ERR max number of clients reached")
}

// The connection that is evicted takes a moment to end, and newcomers may come faster than that.
func TestAnAddressDoesNotPayTwiceForAPlaceThatItHasLost(t *testing.T) {
	f := start(t, Config{MaxConnections: 40, Patience: time.Hour})
	f.fill(21, false, 1)
	f.fill(19, false, 2)
	newcomer := netip.MustParseAddr("10.0.0.9")
	f.mu.Lock()
	defer f.mu.Unlock()
	f.takePlace(f.hoardedPlace(newcomer))
	if f.hoardedPlace(newcomer) != nil {
		t.Error("an address that is left with half of the places pays again")
	}
}

func TestModestClientsKeepTheirPlaces(t *testing.T) {
	f := start(t, Config{MaxConnections: 40, Patience: time.Hour})
	f.fill(10, true, 1)
	f.fill(10, false, 2, 3, 4)
	f.newcomerGets(99, "ERR max number of clients reached")
}
