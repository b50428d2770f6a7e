package operate_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

// The node is back at the third look after the first order. By then the root has stopped waiting, so only a second order moves anything.
func TestARebalanceThatIsFollowedWaitsForANodeThatIsSetAside(t *testing.T) {
	var mu sync.Mutex
	var orders, looks int
	server := httptest.NewUnstartedServer(nil)
	at := address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: server.Listener.Addr().(*net.TCPAddr).Port}
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == "/healthz" {
			fmt.Fprint(w, `{"member":true,"cluster_versions":{"oldest":1,"newest":255}}`)
			return
		}
		if r.URL.Path == "/v1/command" {
			orders++
		} else if orders > 0 {
			looks++
		}
		sound := admin.Load{Name: "n0", ID: "0", Addr: at, State: "active", Peers: 16, PlannedPeers: 16}
		slow := admin.Load{Name: "n1", ID: "1", Addr: at, State: "active", Aside: looks < 3, Awaited: orders > 0 && looks == 0}
		if orders > 1 && !slow.Aside {
			sound.Peers, sound.PlannedPeers, slow.Peers, slow.PlannedPeers = 8, 8, 8, 8
		}
		json.NewEncoder(w).Encode(admin.Plan{Cluster: "00000000000000c1", Revision: 1, Done: true, Nodes: []admin.Load{sound, slow}})
	})
	server.Start()
	operator, err := admin.NewClient([]string{at.String()}, auth.Client{})
	must(t, err)
	var out strings.Builder
	err = operate.Operator{Client: operator, Out: &out}.Rebalance(devtest.Context(t), 0, false, true)
	operator.Close()
	server.Close()
	if said := out.String(); err != nil || orders != 2 || !strings.Contains(said, "n1 is set aside") || !strings.Contains(said, "Done.") {
		t.Errorf("after %d orders, the command ends with %v, and says:\n%s", orders, err, said)
	}
}
