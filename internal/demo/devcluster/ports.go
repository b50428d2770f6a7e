package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"
)

const (
	portsPerNode = 3
	// BlockNodes is how many nodes fit in a PortBlock.
	BlockNodes = 21
	blockPorts = BlockNodes*portsPerNode + 1
	blocks     = 192
)

// firstBlockPort puts the blocks below the range from which the kernel picks the ports of outgoing
// connections, so that a dead node's ports are still free when it comes back. It is given that range
// as Linux shows it, or nothing.
func firstBlockPort(outgoing string) int {
	const usual, privileged = 32768, 1024
	var low int
	if _, err := fmt.Sscan(outgoing, &low); err != nil || low > usual || low < privileged+blocks*blockPorts {
		low = usual
	}
	return low - blocks*blockPorts
}

// PortBlock is a run of free loopback ports. Listening on the port after them keeps other
// processes that use this package away, and needs no cleaning up after a crash.
type PortBlock struct {
	First int
	lock  net.Listener
}

// ReservePorts finds a block with room for BlockNodes nodes.
func ReservePorts() (*PortBlock, error) {
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
search:
	for _, i := range rand.Perm(blocks) {
		first := firstBlockPort(string(outgoing)) + i*blockPorts
		last := first + blockPorts - 1
		lock, err := net.Listen("tcp", loopback(last))
		if err != nil {
			continue
		}
		for port := first; port < last; port++ {
			if listening(loopback(port)) {
				lock.Close()
				continue search
			}
		}
		return &PortBlock{First: first, lock: lock}, nil
	}
	return nil, errors.New("no block of loopback ports is free: stop some local clusters")
}

// Release lets others reserve the block.
func (b *PortBlock) Release() { b.lock.Close() }

// portPool hands out the ports of one node at a time.
type portPool struct {
	blocks []*PortBlock
	taken  int
}

func (p *portPool) take() (int, error) {
	if p.taken == len(p.blocks)*BlockNodes {
		b, err := ReservePorts()
		if err != nil {
			return 0, err
		}
		p.blocks = append(p.blocks, b)
	}
	port := p.blocks[p.taken/BlockNodes].First + p.taken%BlockNodes*portsPerNode
	p.taken++
	return port, nil
}

func (p *portPool) release() {
	for _, b := range p.blocks {
		b.Release()
	}
	*p = portPool{}
}

func (n *Node) portsFree() error {
	for port := n.spec.Port; port < n.spec.Port+portsPerNode; port++ {
		if listening(loopback(port)) {
			return fmt.Errorf("port %d, which %s needs, is in use: is a cluster running already? Stop it, or start a new one on other ports", port, n)
		}
	}
	return nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func listening(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
