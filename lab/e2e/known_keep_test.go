package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownG2ARequestThatIsRepeatedAfterItsKeepAppliesAgain(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	ctx := devtest.Context(t)
	c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: devtest.Patience})
	devtest.Must(t, err)
	defer c.Close()
	request := client.Request{Key: "{sold}request", Keep: 200 * time.Millisecond}
	first, err := c.Once(ctx, request, "INCR", "sold")
	devtest.Must(t, err)
	for kept := true; kept; time.Sleep(request.Keep) {
		reply, err := c.Get(ctx, request.Key)
		devtest.Must(t, err)
		kept = reply.Version != 0
	}
	second, err := c.Once(ctx, request, "INCR", "sold")
	devtest.Must(t, err)
	var failure error
	if second != first {
		failure = errors.New("the request applied twice")
	}
	knownbug.Expect(t, "G2", failure)
}
