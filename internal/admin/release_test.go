package admin

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
)

// The node has some of the paths of release 0.2, and obeys whatever it is told there.
func TestNoCommandActsOnANodeFromBeforeClusterVersions(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("GET "+healthPath, rpc.Get(func(*http.Request) (health, error) { return health{Member: true}, nil }))
	for _, path := range []string{initPath, statusPath, planPath, commandPath, lostPath, leadersPath} {
		mux.Handle(path, rpc.Get(func(*http.Request) (struct{}, error) {
			t.Errorf("%s was called", path)
			return struct{}{}, nil
		}))
	}
	node := httptest.NewServer(mux)
	defer node.Close()
	c := clientOf(t, address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: node.Listener.Addr().(*net.TCPAddr).Port})
	_, errInit := c.Init(t.Context(), InitRequest{Restoring: 1})
	_, errStatus := c.Status(t.Context(), false)
	_, errDo := c.Do(t.Context(), Command{Verb: AcceptLoss})
	_, errTransfer := c.Transfer(t.Context())
	for i, err := range []error{errInit, errStatus, errDo, errTransfer, c.MarkLost(t.Context(), []string{"n1"}, true)} {
		if !rpc.Refused(err) || !strings.Contains(err.Error(), "release 0.2 or earlier") {
			t.Errorf("command %d: %v", i, err)
		}
	}
}
