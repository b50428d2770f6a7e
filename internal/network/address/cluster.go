package address

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/brightgate/tutti/internal/network/hosts"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// DefaultPort is a node's client port, unless its address has another.
const DefaultPort = 7379

// listed is how many nodes OfCluster names. Any one that answers is enough.
const listed = 5

// Cluster is how people point at a cluster: NAME@HOST:PORT,HOST:PORT. The hosts say only where to look. A machine
// can pass to another cluster, and a cluster can be replaced on the same machines, so the name says which is meant.
type Cluster struct {
	// Name is zero if it was left out.
	Name  meta.Name
	Nodes []Address
}

// ParseCluster reads an address, whole or split at its commas. It takes them as they come from shells and files of
// settings: with spaces, line ends, spare commas or quotes, in either case, and without the default port.
func ParseCluster(parts ...string) (Cluster, error) {
	text := strings.ToLower(strings.Join(parts, ","))
	if strings.Contains(text, "://") {
		return Cluster{}, errors.New("a cluster's address is not a URL: write NAME@HOST:PORT,HOST:PORT")
	}
	var c Cluster
	between := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,"'`, r) }
	fields := strings.FieldsFunc(strings.ReplaceAll(text, "@", " @ "), between)
	// The names go first, so that no error quotes a password that has been put in the place of one.
	for at := slices.Index(fields, "@"); at >= 0; at = slices.Index(fields, "@") {
		if at == 0 {
			return Cluster{}, errors.New("the cluster's name is missing before the @")
		}
		name, err := meta.ParseName(fields[at-1])
		if err != nil {
			return Cluster{}, fmt.Errorf("what comes before the @ is no name: %w", err)
		}
		if c.Named() && c.Name != name {
			return Cluster{}, fmt.Errorf("the address has two names, %s and %s: give only the one that is meant", c.Name, name)
		}
		c.Name = name
		fields = slices.Delete(fields, at-1, at+1)
	}
	for _, field := range fields {
		node, err := parseNode(field)
		if err != nil {
			return Cluster{}, err
		}
		if !slices.Contains(c.Nodes, node) {
			c.Nodes = append(c.Nodes, node)
		}
	}
	if len(c.Nodes) == 0 {
		return Cluster{}, errors.New("the cluster's address lists no node: write NAME@HOST:PORT,HOST:PORT")
	}
	return c, nil
}

func parseNode(text string) (Address, error) {
	_, notName := meta.ParseName(text)
	_, notNumber := strconv.Atoi(text)
	ip, _ := netip.ParseAddr(text)
	switch {
	case notName == nil:
		return Address{}, fmt.Errorf("%s is a cluster's name, which needs an @ and some nodes after it: write %[1]s@HOST:PORT,HOST:PORT", text)
	case notNumber == nil:
		return Address{}, fmt.Errorf("%s is a port without a host: write HOST:%[1]s", text)
	case ip.Is6() || strings.Count(text, ":") > 2 && !strings.HasPrefix(text, "["):
		return Address{}, fmt.Errorf("%q is not an address: put an IPv6 host in brackets, as in [::1]:%d, and commas between nodes", text, DefaultPort)
	case strings.ContainsAny(text, "=;$"):
		return Address{}, fmt.Errorf("%q is not an address: write HOST:PORT, with commas between nodes", text)
	case strings.HasPrefix(text, ":") && !strings.HasPrefix(text, "::"):
		// A dialler takes that for this machine, but a URL or a certificate needs a host.
		text = "127.0.0.1" + text
	}
	return Parse(WithPort(text))
}

// WithPort adds DefaultPort to a bare host, and returns anything else as it is.
func WithPort(text string) string {
	if strings.Trim(text, "0123456789") != "" && !strings.ContainsAny(text, ":/, ") || strings.HasSuffix(text, "]") {
		return net.JoinHostPort(strings.Trim(text, "[]"), strconv.Itoa(DefaultPort))
	}
	return text
}

// Named reports whether the address has a name.
func (c Cluster) Named() bool { return c.Name != meta.Name{} }

// NameNeeded tells a caller that has given some hosts, and no name, what to do.
func NameNeeded(hosts string) error {
	return fmt.Errorf("the address needs the cluster's name, as in NAME@%s, since another cluster may come to answer at those hosts. "+
		"`tutti init` and `tutti restore` have printed it. `tutti status --addr %[1]s` shows that of the cluster which answers there now: make sure that it is yours", hosts)
}

// CheckName returns an error if the address lacks a name and leads beyond this machine. Only a cluster of `tutti dev`
// does without a name, and that is on loopback. So the mistake is known before any node has answered.
func (c Cluster) CheckName(ctx context.Context) error {
	remote := func(a Address) bool {
		if a.Wildcard() || Loopback(a.Host) {
			return false
		}
		// A host that cannot be found now may turn out to be anywhere.
		ips, err := hosts.Known.Find(ctx, a.Host)
		return err != nil || slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !ip.IsLoopback() })
	}
	if c.Named() || !slices.ContainsFunc(c.Nodes, remote) {
		return nil
	}
	return NameNeeded(c.String())
}

// String returns a form that ParseCluster reads as c.
func (c Cluster) String() string {
	var nodes []string
	for _, node := range c.Nodes {
		nodes = append(nodes, node.String())
	}
	if !c.Named() {
		return strings.Join(nodes, ",")
	}
	return c.Name.String() + "@" + strings.Join(nodes, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (c Cluster) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cluster) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCluster(string(text))
	return err
}

// OfCluster returns the address to hand to clients. It has the nodes that are likeliest to stay, from as many zones as possible.
func OfCluster(state *meta.State) Cluster {
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes()), func(n *meta.Node) bool { return n.State == meta.Removed })
	slices.SortFunc(nodes, func(m, n *meta.Node) int {
		return cmp.Or(cmp.Compare(m.State, n.State), len(m.Name)-len(n.Name), strings.Compare(m.Name, n.Name))
	})
	turn, inZone := map[*meta.Node]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n] = inZone[n.Zone]
		inZone[n.Zone]++
	}
	slices.SortStableFunc(nodes, func(m, n *meta.Node) int { return cmp.Or(cmp.Compare(m.State, n.State), turn[m]-turn[n]) })
	c := Cluster{Name: state.Name()}
	for _, n := range nodes {
		isSpare := n.State == meta.Lost && nodes[0].State != meta.Lost
		if len(c.Nodes) < listed && !isSpare {
			c.Nodes = append(c.Nodes, Of(n))
		}
	}
	return c
}
