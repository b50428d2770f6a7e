package e2e

import (
	"bufio"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// The pause is far shorter than the lease, so the node itself has no reason to notice it.
func TestAWriteWhoseSenderHungUpDuringAPauseNeverApplies(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Lease: 2 * time.Second})
	node := c.Nodes()[0]
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", node.Addr)
		devtest.Must(t, err)
		devtest.Must(t, conn.SetDeadline(time.Now().Add(devtest.Patience)))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	ask := func(conn net.Conn, request string) string {
		fmt.Fprintf(conn, "%s\r\n", request)
		reply, err := bufio.NewReader(conn).ReadString('\n')
		devtest.Must(t, err)
		return reply
	}
	reader, accepted := dial(), dial()
	ask(accepted, "PING")

	node.Freeze()
	time.Sleep(100 * time.Millisecond)
	for i, writer := range []net.Conn{accepted, dial()} { // The second waits in the accept queue.
		for seat := range 500 {
			fmt.Fprintf(writer, "CAS.SET seat:%d:%d 0 ann\r\n", i, seat)
		}
		writer.Close()
	}
	time.Sleep(100 * time.Millisecond)
	node.Thaw()

	time.Sleep(300 * time.Millisecond)
	if reply := ask(reader, "DBSIZE"); reply != ":0\r\n" {
		t.Errorf("DBSIZE is %q after writes whose senders had hung up", reply)
	}
}
