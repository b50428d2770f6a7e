package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The test plays a network that holds back a client's write, and its hang-up for longer still.
func TestLimitAWriteAppliesAfterItsLibraryHasGivenUp(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	ctx := devtest.Context(t)
	reader, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: devtest.Patience})
	devtest.Must(t, err)
	defer reader.Close()
	writer, err := net.Dial("tcp", devtest.Gateway(t, cluster).Addr)
	devtest.Must(t, err)
	defer writer.Close()
	devtest.Must(t, writer.SetDeadline(time.Now().Add(devtest.Patience)))
	replies := bufio.NewReader(writer)

	// A busy machine can make a node refuse any write, which would show nothing. So there are several tries.
	var failure error
	for try := 0; try < 20 && failure == nil; try++ {
		key := fmt.Sprint("seat", try)
		time.Sleep(100 * time.Millisecond) // Meanwhile the client times out, and hangs up.
		before, err := reader.Get(ctx, key)
		devtest.Must(t, err)
		_, err = io.WriteString(writer, "SET "+key+" ann\r\n")
		devtest.Must(t, err)
		_, err = replies.ReadString('\n')
		devtest.Must(t, err)
		after, err := reader.Get(ctx, key)
		devtest.Must(t, err)
		if after.Version != before.Version {
			failure = errors.New("a write applied after its client had given up, and had read that it had not")
		}
	}
	knownbug.Limit(t, failure)
}
