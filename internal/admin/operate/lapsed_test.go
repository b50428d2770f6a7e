package operate_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// operatorThrough returns a client that reaches n0 through a proxy.
func (c cluster) operatorThrough(proxy *httptest.Server) *admin.Client {
	at, err := address.Parse(c.Node("n0").Addr)
	must(c.t, err)
	at.HTTPPort = proxy.Listener.Addr().(*net.TCPAddr).Port
	operator, err := admin.NewClient([]string{at.String()}, auth.Client{})
	must(c.t, err)
	return operator
}

// deliverAfterTimeout holds a request back until its sender has timed out, and returns what the node then answers.
func (c cluster) deliverAfterTimeout(path string, give func(context.Context, *admin.Client) error) string {
	target, err := url.Parse(c.Node("n0").URL)
	must(c.t, err)
	type request struct {
		uri  string
		body []byte
	}
	held := make(chan request, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		} else if body, err := io.ReadAll(r.Body); err == nil {
			held <- request{r.RequestURI, body}
			<-r.Context().Done()
		}
	}))
	defer proxy.Close()
	// On a slow machine the client may time out earlier, or turn to another node.
	for patience := devtest.Context(c.t); len(held) == 0; {
		must(c.t, patience.Err())
		operator := c.operatorThrough(proxy)
		ctx, cancel := context.WithTimeout(patience, 3*time.Second)
		c.t.Log(give(ctx, operator))
		cancel()
		operator.Close()
	}
	late := <-held
	answer, err := http.Post(target.String()+late.uri, "application/json; charset=utf-8", bytes.NewReader(late.body))
	must(c.t, err)
	defer answer.Body.Close()
	said, err := io.ReadAll(answer.Body)
	must(c.t, err)
	return string(said)
}

func TestACommandThatHasTimedOutIsNotCarriedOut(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 4, Peers: 3, Ensembles: 4})
	c.Node("n3").Kill()
	for path, give := range map[string]func(context.Context, *admin.Client) error{
		"/v1/lost": func(ctx context.Context, operator *admin.Client) error {
			return operator.MarkLost(ctx, []string{"n3"}, true)
		},
		"/v1/command": healAfterAnHour,
	} {
		if said := c.deliverAfterTimeout(path, give); !strings.Contains(said, "its time had run out") {
			t.Errorf("a late request to %s gives %.200s", path, said)
		}
	}
}

func healAfterAnHour(ctx context.Context, operator *admin.Client) error {
	_, err := operator.Do(ctx, admin.Command{Verb: admin.SetHealAfter, HealAfter: time.Hour})
	return err
}

func TestAnInitThatHasTimedOutFoundsNoCluster(t *testing.T) {
	t.Parallel()
	c := launch(t, devcluster.Config{Nodes: 1})
	said := c.deliverAfterTimeout("/v1/init", func(ctx context.Context, operator *admin.Client) error {
		_, err := operator.Init(ctx, admin.InitRequest{Ensembles: 1, Peers: 1, Lease: admin.DefaultLease})
		return err
	})
	if !strings.Contains(said, "its time had run out") {
		t.Errorf("the late request gives %.200s", said)
	}
}

func TestLimitACommandThatGetsNoAnswerHasBeenCarriedOut(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Peers: 1, Ensembles: 1})
	ctx, giveUp := context.WithCancel(devtest.Context(t))
	defer giveUp()
	target, err := url.Parse(c.Node("n0").URL)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	// The node carries the command out, and its answer never arrives.
	forward.ModifyResponse = func(answer *http.Response) error {
		if answer.Request.URL.Path == "/v1/command" && answer.StatusCode == http.StatusOK {
			giveUp()
			<-answer.Request.Context().Done()
		}
		return nil
	}
	proxy := httptest.NewServer(forward)
	defer proxy.Close()
	operator := c.operatorThrough(proxy)
	defer operator.Close()
	failure := healAfterAnHour(ctx, operator)
	c.succeeds("status --json", time.Hour.String())
	knownbug.Limit(t, failure)
}
