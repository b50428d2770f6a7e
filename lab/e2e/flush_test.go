package e2e

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// insist sends commands that may be repeated until none is put off, and returns the last reply as text.
func insist(t *testing.T, addr string, commands ...string) (last string) {
	t.Helper()
	devtest.Must(t, devcluster.Until(devtest.Context(t), workload.ProbeEvery, func() error {
		conn, err := workload.Dial(t.Context(), "tcp", addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		fmt.Fprint(conn, strings.Join(commands, "\r\n")+"\r\n")
		in := bufio.NewReader(conn)
		for range commands {
			reply, err := workload.ReadReply(in)
			if last = fmt.Sprint(reply); err != nil {
				last = err.Error()
			}
			for _, sign := range []string{"NOTAPPLIED", "TIMEOUT", "send it again"} {
				if strings.Contains(last, sign) {
					return fmt.Errorf("got %s", last)
				}
			}
		}
		return nil
	}))
	return last
}

func TestFlushAllEmptiesAClusterThatDevHasStarted(t *testing.T) {
	t.Parallel()
	devtest.Binary(t)
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	gateway := fmt.Sprint("127.0.0.1:", ports.First+9)
	runDev(t, t.TempDir(), ports.First, "--gateway", gateway)

	fill := []string{"POOL.SET {p} 1000", "ONCE {p}request KEEP 600000 INCR {p}counter"}
	for i := range 300 {
		fill = append(fill, fmt.Sprintf("CAS.SET seat%d 0 held PX 600000", i), fmt.Sprintf("POOL.TAKE {p} {p}%d 1", i))
	}
	for _, flush := range []string{"FLUSHALL", "FLUSHDB"} {
		if size := insist(t, gateway, append(fill, "DBSIZE")...); size != "603" {
			t.Fatalf("before the flush, DBSIZE is %s", size)
		}
		if reply := insist(t, gateway, flush); reply != "OK" {
			t.Fatalf("%s gave %s", flush, reply)
		}
		size := insist(t, gateway, "DBSIZE")
		if saved := insist(t, gateway, "EXISTS {p}request"); size != "1" || saved != "1" {
			t.Fatalf("%s keys are left, and %s of them are the saved reply", size, saved)
		}
		fill[1] = "SET {p}counter 1"
	}
}

func TestNoOtherClusterCanBeFlushed(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Peers: 1, Ensembles: 4})
	gateway, err := c.AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	insist(t, gateway.Addr, "SET seat sold")
	for _, try := range [][2]string{{gateway.Addr, "FLUSHALL"}, {gateway.Addr, "FLUSHDB ASYNC"}, {c.Address()[0], "TUTTI.FLUSH 0"}} {
		if reply := insist(t, try[0], try[1]); !strings.Contains(reply, "only on a cluster that `tutti dev` has started") {
			t.Errorf("%s gave %s", try[1], reply)
		}
	}
	if seat := insist(t, gateway.Addr, "GET seat"); seat != "sold" {
		t.Errorf("the seat is %s", seat)
	}
}
