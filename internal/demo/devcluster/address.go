package devcluster

import (
	"regexp"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Name returns the latest name that a command has printed for the cluster. It is empty until the cluster has been
// created, or a resumed one has been asked for its status.
func (c *Cluster) Name() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.name == (meta.Name{}) {
		return ""
	}
	return c.name.String()
}

// Address returns the cluster's name and its live nodes, as the Go client and gateways take them.
func (c *Cluster) Address() []string { return []string{c.AddressOf(c.Live()...)} }

// AddressOf returns the cluster's name and the given nodes, as --addr takes them.
func (c *Cluster) AddressOf(nodes ...*Node) string {
	if name := c.Name(); name != "" {
		return name + "@" + hosts(nodes)
	}
	return hosts(nodes)
}

func hosts(nodes []*Node) string {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return strings.Join(addrs, ",")
}

var printedName = regexp.MustCompile(`([0-9a-f-]{16,})@`)

// noteName takes the name from a command's output, as an operator would. Giving up data renames the cluster, and a node
// that has not heard of that may still give the earlier name.
func (c *Cluster) noteName(command, output string) {
	found := printedName.FindStringSubmatch(output)
	if found == nil || !slices.Contains([]string{"init", "restore", "recover", "status"}, command) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if name, err := meta.ParseName(found[1]); err == nil && !c.name.Continues(name) {
		c.name = name
	}
}
