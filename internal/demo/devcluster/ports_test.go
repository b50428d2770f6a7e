package devcluster

import (
	"net"
	"testing"
)

func TestPoolsShareNoPort(t *testing.T) {
	var pools [2]portPool
	seen := make(map[int]bool)
	for i := range 4 * BlockNodes {
		first, err := pools[i%2].take()
		if err != nil {
			t.Fatal(err)
		}
		for port := first; port < first+portsPerNode; port++ {
			l, err := net.Listen("tcp", loopback(port))
			if err != nil || seen[port] {
				t.Fatalf("port %d is not free: %v", port, err)
			}
			l.Close()
			seen[port] = true
		}
	}
	pools[0].release()
	pools[1].release()
}
