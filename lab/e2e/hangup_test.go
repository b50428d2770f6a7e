package e2e

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// The pause is short, since after a long one the gateway refuses the writes whether or not it has seen the hang-up.
func TestAWriteWhoseSenderHungUpDuringAPauseNeverApplies(t *testing.T) {
	t.Parallel()
	gateway := devtest.Gateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Lease: 2 * time.Second}))
	insist(t, gateway.Addr, "GET seat")
	accepted := dialCaller(t, gateway.Addr)
	accepted.send("PING")
	accepted.expect("+PONG|")

	gateway.Freeze()
	time.Sleep(100 * time.Millisecond)
	for i, writer := range []caller{accepted, dialCaller(t, gateway.Addr)} { // The second waits in the accept queue.
		for seat := range 500 {
			writer.send("CAS.SET seat:%d:%d 0 ann", i, seat)
		}
		writer.Close()
	}
	time.Sleep(100 * time.Millisecond)
	gateway.Thaw()

	time.Sleep(300 * time.Millisecond)
	if size := insist(t, gateway.Addr, "DBSIZE"); size != "0" {
		t.Errorf("DBSIZE is %s after writes whose senders had hung up", size)
	}
}
