// Package address is how people name a node: one HOST:PORT, from which its three ports follow.
package address

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Address is where a node is found.
type Address struct {
	Host                           string
	ClientPort, PeerPort, HTTPPort int
}

// Parse reads HOST:PORT, which puts peers at PORT+1 and HTTP at PORT+2, or HOST:PORT/PEER/HTTP.
func Parse(s string) (Address, error) {
	malformed := fmt.Errorf("%q is not an address: write HOST:PORT, or HOST:PORT/PEERPORT/HTTPPORT, with three different ports below 65536", s)
	host, rest, err := net.SplitHostPort(strings.TrimSpace(s))
	if err != nil {
		return Address{}, malformed
	}
	var ports []int
	for field := range strings.SplitSeq(rest, "/") {
		port, err := strconv.ParseUint(field, 10, 16)
		if err != nil || port == 0 {
			return Address{}, malformed
		}
		ports = append(ports, int(port))
	}
	if len(ports) == 1 {
		ports = append(ports, ports[0]+1, ports[0]+2)
	}
	if len(ports) != 3 || ports[2] > 65535 || ports[0] == ports[1] || ports[0] == ports[2] || ports[1] == ports[2] {
		return Address{}, malformed
	}
	return Address{host, ports[0], ports[1], ports[2]}, nil
}

// Of returns the address that a node advertises.
func Of(n *meta.Node) Address {
	host, client := Split(n.ClientAddr)
	_, peer := Split(n.PeerAddr)
	_, http := Split(n.HTTPAddr)
	return Address{host, client, peer, http}
}

// Split takes apart a HOST:PORT that has been checked.
func Split(hostPort string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(hostPort)
	port, _ = strconv.Atoi(digits)
	return host, port
}

// Client returns the HOST:PORT for Redis clients.
func (a Address) Client() string { return a.at(a.ClientPort) }

// Peer returns the HOST:PORT for other nodes.
func (a Address) Peer() string { return a.at(a.PeerPort) }

// HTTP returns the HOST:PORT for operators.
func (a Address) HTTP() string { return a.at(a.HTTPPort) }

func (a Address) at(port int) string { return net.JoinHostPort(a.Host, strconv.Itoa(port)) }

// String returns the shortest form that Parse reads as a.
func (a Address) String() string {
	if a.PeerPort == a.ClientPort+1 && a.HTTPPort == a.ClientPort+2 {
		return a.Client()
	}
	return fmt.Sprintf("%s/%d/%d", a.Client(), a.PeerPort, a.HTTPPort)
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = Parse(string(text))
	return err
}

// Wildcard reports whether a stands for every interface, so that nobody can be sent to it.
func (a Address) Wildcard() bool {
	ip, err := netip.ParseAddr(a.Host)
	return a.Host == "" || err == nil && ip.IsUnspecified()
}

// Movable reports whether the host is a name that may come to lead elsewhere.
func (a Address) Movable() bool {
	_, notIP := netip.ParseAddr(a.Host)
	return notIP != nil && !Loopback(a.Host)
}

// Loopback reports whether a host is certain to be this machine. Names are not looked up,
// since what they resolve to can change.
func Loopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}
