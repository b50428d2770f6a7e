package operate_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/lab/devtest"
)

// overhear carries out a command, and returns the request as the node got it.
func (c cluster) overhear(command admin.Command) []byte {
	request, err := c.intercept(command, false)
	must(c.t, err)
	return request
}

// intercept gives a command, and returns its first copy and its outcome. With withhold, that copy reaches no node.
func (c cluster) intercept(command admin.Command, withhold bool) (first []byte, outcome error) {
	target, err := url.Parse(c.Node("n0").URL)
	must(c.t, err)
	requests := make(chan []byte, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/command" {
			body, _ := io.ReadAll(r.Body)
			requests <- body
			if withhold && len(requests) == 1 {
				w.WriteHeader(http.StatusGatewayTimeout)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	at := address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: proxy.Listener.Addr().(*net.TCPAddr).Port}
	// A client that has learned of other nodes turns to them if the first is slow.
	for len(requests) == 0 {
		operator, err := admin.NewClient([]string{at.String()}, auth.Client{})
		must(c.t, err)
		_, outcome = operator.Do(devtest.Context(c.t), command)
		operator.Close()
		if !withhold || !rpc.Refused(outcome) {
			must(c.t, outcome)
		}
	}
	return <-requests, outcome
}

func TestALateCopyOfACommandUndoesNoLaterOne(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 4, Peers: 3, Ensembles: 4})
	operator, err := admin.NewClient(c.Addrs(), auth.Client{})
	must(t, err)
	defer operator.Close()
	for _, pair := range [][2]admin.Command{
		{{Verb: admin.SetHealAfter, HealAfter: time.Minute}, {Verb: admin.SetHealAfter, HealAfter: time.Hour}},
		{{Verb: admin.Undrain, Node: "n3"}, {Verb: admin.Drain, Node: "n3"}},
		{{Verb: admin.Drain, Node: "n3"}, {Verb: admin.Undrain, Node: "n3"}},
	} {
		late := c.overhear(pair[0])
		before, err := operator.Do(devtest.Context(t), pair[1])
		must(t, err)
		answer, err := http.Post(c.Node("n0").URL+"/v1/command", "application/json; charset=utf-8", bytes.NewReader(late))
		must(t, err)
		answer.Body.Close()
		after, err := operator.Do(devtest.Context(t), admin.Command{Verb: admin.CancelMoves, DryRun: true})
		must(t, err)
		if answer.StatusCode == http.StatusOK || after.Ordered != before.Ordered || after.Load("n3").State != before.Load("n3").State {
			t.Errorf("%s was carried out after %+v", late, pair[1])
		}
	}
}
