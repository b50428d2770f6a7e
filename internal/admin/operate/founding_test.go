package operate

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// watchFounding follows one that shows the statuses in turn, and takes several times as long as it may stand still.
func watchFounding(t *testing.T, status func(step, left int) admin.Status) error {
	const steps = 12
	var asked atomic.Int64
	mux := http.NewServeMux()
	node := httptest.NewUnstartedServer(mux)
	at := address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: node.Listener.Addr().(*net.TCPAddr).Port}
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"member":true,"cluster_versions":{"oldest":1,"newest":255}}`)
	})
	mux.Handle("/v1/status", rpc.Get(func(*http.Request) (admin.Status, error) {
		s := admin.Status{Confirmed: true, Available: true}
		if step := int(asked.Add(1)); step < steps {
			s = status(step, steps-step)
		}
		s.Address.Nodes = []address.Address{at}
		return s, nil
	}))
	node.Start()
	defer node.Close()
	client, err := admin.NewClient([]string{at.String()}, auth.Client{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, err = Operator{Client: client}.followFounding(t.Context(), 250*time.Millisecond)
	return err
}

func electing(led, _ int) admin.Status {
	return admin.Status{Confirmed: true, Ensembles: admin.Totals{Serving: led}, Unavailable: []*admin.Outage{{}}}
}

func TestInitWaitsForAFoundingThatIsGettingOn(t *testing.T) {
	for what, status := range map[string]func(step, left int) admin.Status{
		"elects leaders": electing,
		"gains peers": func(step, left int) admin.Status {
			return admin.Status{Confirmed: true, Available: true, Ensembles: admin.Totals{Serving: step + left}, Survives: &admin.Survival{Short: left}}
		},
		"is closed for a restore": func(step, _ int) admin.Status {
			return admin.Status{Confirmed: true, Unavailable: []*admin.Outage{{}, {Reason: admin.Closed, Ensembles: make([]quorum.EnsembleID, step)}}}
		},
	} {
		if err := watchFounding(t, status); err != nil {
			t.Errorf("a founding that %s is given up: %v", what, err)
		}
	}
}

func TestKnownS84InitGivesUpAFoundingThatStandsStillAndThenEnds(t *testing.T) {
	err := watchFounding(t, func(step, left int) admin.Status { return electing(step%3, left) })
	if err != nil && !strings.Contains(err.Error(), "not every ensemble is serving") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "S84", err)
}
