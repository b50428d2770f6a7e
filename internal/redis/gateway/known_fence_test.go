package gateway

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownW67AReadOfAPoolPassesItsLastReleaseAtAGatewayThatNeverSawThePool(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	n := &slowWay{testNode: newTestNode(l), held: make(chan []*kv.Request, 1)}
	g, other := gatewayTo(t, n, l), startGateway(t, Config{Addrs: []string{l.Addr().String()}})
	call(t, other).script("POOL.TAKE pool {pool}claim 1 OF 5 => [1 4]")
	n.holdsNext.Store(true)
	call(t, g).send("DEL {pool}claim")
	defer n.testNode.Submit(<-n.held)
	var failure error
	if !g.fences("pool") {
		failure = errors.New("a read would find the pool still there")
	}
	knownbug.Expect(t, "W67", failure)
}
