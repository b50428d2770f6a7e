package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

const (
	portsPerNode = 3
	// BlockNodes is how many nodes fit in a PortBlock.
	BlockNodes = 21
	blockPorts = BlockNodes*portsPerNode + 1
	// Blocks lie below the range from which kernels pick the ports of outgoing connections, so
	// a dead node's ports are still free when it comes back.
	firstBlockPort, endBlockPort = 20480, 32768
)

// PortBlock is a run of free loopback ports. Listening on the port after them keeps other
// processes that use this package away, and needs no cleaning up after a crash.
type PortBlock struct {
	First int
	lock  net.Listener
}

// ReservePorts finds a block with room for BlockNodes nodes.
func ReservePorts() (*PortBlock, error) {
search:
	for _, i := range rand.Perm((endBlockPort - firstBlockPort) / blockPorts) {
		first := firstBlockPort + i*blockPorts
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
