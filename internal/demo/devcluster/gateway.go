package devcluster

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/network/auth"
)

// AddGateway starts a gateway process for the name and the nodes that there are now. It is a Node for the
// sake of signals, restarts and logs, but is not among Nodes and has no disk.
func (c *Cluster) AddGateway(ctx context.Context) (*Node, error) {
	seeds := c.Address()
	c.mu.Lock()
	port, err := c.ports.take()
	if err != nil {
		c.mu.Unlock()
		return nil, err
	}
	index := len(c.gateways)
	g := c.newNode(index, nodeSpec{Name: "gateway" + strconv.Itoa(index), Port: port, Seeds: seeds})
	g.isGateway = true
	g.URL = "http://" + loopback(port+2)
	c.gateways = append(c.gateways, g)
	c.mu.Unlock()
	return g, g.Start(ctx)
}

// Gateways returns those that have been added, running or not.
func (c *Cluster) Gateways() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.gateways)
}

func (n *Node) gatewayArgv() []string {
	cfg := n.cluster.cfg
	argv := []string{cfg.Binary, "gateway", "--addr", strings.Join(n.spec.Seeds, ","), "--listen", n.Addr, "--http", loopback(n.spec.Port + 2)}
	if cfg.Credentials != "" {
		caFile, _ := auth.ClientFiles(cfg.Credentials, auth.Read)
		argv = append(argv, "--ca", caFile)
	}
	return argv
}
