package operate_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

type directive func(context.Context, *admin.Client) error

func command(c admin.Command) directive {
	return func(ctx context.Context, operator *admin.Client) error {
		_, err := operator.Do(ctx, c)
		return err
	}
}

func changeOfAnn(verb admin.Verb) directive {
	return func(ctx context.Context, operator *admin.Client) error {
		_, err := operator.ChangeUser(ctx, admin.UserChange{Verb: verb, User: admin.User{Name: "ann", Role: "read"}}, "")
		return err
	}
}

func (c cluster) connect(addrs ...string) *admin.Client {
	operator, err := admin.NewClient(addrs, auth.Client{})
	must(c.t, err)
	c.t.Cleanup(operator.Close)
	return operator
}

// loseAnswer gives an order that is carried out but not confirmed, and returns its outcome. Meanwhile comes before any repeat.
func (c cluster) loseAnswer(give, meanwhile directive) (outcome error) {
	target, err := url.Parse(c.Node("n0").URL)
	must(c.t, err)
	ctx, other, node := devtest.Context(c.t), c.connect(c.Addrs()...), httputil.NewSingleHostReverseProxy(target)
	var lost atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || lost.Load() {
			node.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		if node.ServeHTTP(answer, r); !strings.HasPrefix(answer.Body.String(), `{"error"`) {
			lost.Store(true)
			if err := meanwhile(ctx, other); err != nil {
				c.t.Error(err)
			}
		}
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	at := address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: proxy.Listener.Addr().(*net.TCPAddr).Port}
	// A client that has learned of other nodes turns to them if the first is slow.
	for !lost.Load() {
		must(c.t, ctx.Err())
		outcome = give(ctx, c.connect(at.String()))
	}
	return outcome
}

const notRepeated = "was not carried out again"

func TestACommandThatLostItsAnswerUndoesNoLaterOne(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 4, Peers: 3, Ensembles: 4})
	nothing := func(context.Context, *admin.Client) error { return nil }
	for name, pair := range map[string][2]directive{
		"drain":  {command(admin.Command{Verb: admin.Drain, Node: "n3"}), command(admin.Command{Verb: admin.Undrain, Node: "n3"})},
		"set":    {healAfterAnHour, command(admin.Command{Verb: admin.SetHealAfter})},
		"prefer": {command(admin.Command{Verb: admin.Prefer, Node: "n0", Count: 4}), command(admin.Command{Verb: admin.Prefer, Node: "n1", Count: 4})},
		"user":   {changeOfAnn(admin.AddUser), changeOfAnn(admin.RevokeUser)},
	} {
		if err := c.loseAnswer(pair[0], pair[1]); err == nil || !strings.Contains(err.Error(), notRepeated) {
			t.Errorf("%s, which was undone meanwhile, ends with %v", name, err)
		}
		for _, give := range pair {
			if err := c.loseAnswer(give, nothing); err != nil {
				t.Errorf("%s, which only lost its answer, ends with %v", name, err)
			}
		}
	}
}

func TestARebalanceIsNotPlannedAgainAfterACancelThatItHasNotSeen(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 16})
	c.grow()
	c.load()
	ctx, follower := devtest.Context(t), operate.Operator{Client: c.connect(c.Addrs()...), Out: t.Output()}
	last, err := follower.Client.Plan(ctx)
	must(t, err)
	must(t, command(admin.Command{Verb: admin.CancelMoves})(ctx, c.connect(c.Addrs()...)))
	if _, err := operate.PlanAgain(follower, ctx, last); err == nil || !strings.Contains(err.Error(), notRepeated) {
		t.Error("it ends with", err)
	}
}
