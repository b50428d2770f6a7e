package devcluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// showing returns a node whose root has whatever version the function returns.
func showing(t *testing.T, version func() uint64) *Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(Views{Ensembles: []View{{ID: RootID, Version: version()}}})
	}))
	t.Cleanup(server.Close)
	return &Node{Name: "n0", URL: server.URL, cluster: &Cluster{http: server.Client()}}
}

func into(log *history.ViewLog) func(string, Views) {
	return func(node string, v Views) {
		log.Observe(node, []history.View{{Ensemble: RootID, Version: v.Root().Version}})
	}
}

func TestAPollUnderWayWhenAClusterEndsIsJudged(t *testing.T) {
	var log history.ViewLog
	log.Observe("n0", []history.View{{Ensemble: RootID, Version: 2}})
	asked := make(chan struct{})
	n := showing(t, func() uint64 {
		close(asked)
		time.Sleep(50 * time.Millisecond) // lets Kill go first, if it does not wait
		return 1
	})
	var poll sync.WaitGroup
	defer poll.Wait()
	poll.Go(func() { n.ShowViews(t.Context(), into(&log)) })
	<-asked
	n.cluster.Kill()
	if v := log.Verdict(); v.Broken != 1 {
		t.Errorf("a view went backwards just before the end, and the verdict is %+v", v)
	}
}

func TestTheNextOwnerOfAClustersPortsIsNotJudged(t *testing.T) {
	var log history.ViewLog
	n := showing(t, func() uint64 { return 1 })
	n.ShowViews(t.Context(), into(&log))
	n.cluster.Kill()
	n.ShowViews(t.Context(), into(&log))
	if v := log.Verdict(); v.Checked != 1 {
		t.Errorf("want only the poll from before the end, got %+v", v)
	}
}
