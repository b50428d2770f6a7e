package server

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

func TestShutdownOutlastsAWriteUnderALongLease(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 1, Lease: 3 * time.Second})
	var leader *devcluster.Node
	var conn net.Conn
	var replies *bufio.Reader
	eventually(t, func() (err error) {
		leader = c.Node(waitForNodes(t, 3, c.Addrs()...).Details[1].Leader)
		conn, err = workload.Dial(devtest.Context(t), "tcp", c.AddressOf(leader))
		must(t, err)
		replies = bufio.NewReader(conn)
		fmt.Fprint(conn, "SET seat held\r\n")
		if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
			conn.Close()
			return fmt.Errorf("the leader answered %q, %v", reply, err)
		}
		return nil
	})
	defer conn.Close()

	for _, n := range c.Nodes() {
		if n != leader {
			n.Freeze()
		}
	}
	// The leader reads this long before it stops reading, since it first tries to hand over.
	fmt.Fprint(conn, "SET seat sold\r\n")
	stopped := make(chan error, 1)
	go func() { stopped <- leader.Terminate(devtest.Context(t)) }()
	if reply, err := replies.ReadString('\n'); !strings.HasPrefix(reply, "-") {
		t.Errorf("the write was answered with %q, %v", reply, err)
	}
	conn.Close()
	must(t, <-stopped)
}

// Until then it can neither vote nor lead, so the next node of a roll would stop with nobody to hand over to.
func TestARestartedNodeIsNotHealthyBeforeALeaseHasPassed(t *testing.T) {
	t.Parallel()
	const lease = time.Second
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 1, Lease: lease})
	ctx, n := devtest.Context(t), c.Node("n0")
	must(t, n.Terminate(ctx))
	stopped := time.Now()
	must(t, n.Start(ctx))
	must(t, c.WaitHealthy(ctx))
	if took := time.Since(stopped); took < lease {
		t.Errorf("the cluster was healthy after %v", took)
	}
}
