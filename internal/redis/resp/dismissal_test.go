package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// strand cuts the node off from the two other peers of the ensemble of the key b.
func (n *fakeNode) strand() {
	state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
		&meta.Cluster{Ensembles: fakeEnsembles},
		&meta.Node{ID: self, ClientAddr: "10.0.0.1:7379"},
		&meta.Node{ID: other, ClientAddr: "10.0.0.2:7379"},
		&meta.Node{ID: 3, ClientAddr: "10.0.0.3:7379"},
		&meta.Ensemble{ID: 0, View: quorum.View{Old: quorum.List{self, other, 3}}},
	}})
	n.with(func() {
		n.routes, n.outcome = &meta.Routes{State: state, Leaders: newFakeNode().routes.Leaders, Stranded: true}, kv.NoQuorum
	})
}

// A client sends each redirected command on by itself, so an earlier write could overwrite a later one.
func TestAStrandedNodeSendsAConnectionToOnePeerAndThenClosesIt(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	f.node.strand()
	c, pipeline := f.dial(), slices.Repeat([]string{"SET b 1"}, 50)
	c.script("SET b 1 => NOTAPPLIED too few...")
	replies := map[string]bool{}
	for _, want := range slices.Repeat([]string{"MOVED", "NOTAPPLIED"}, 4) {
		c.send(pipeline...)
		for range pipeline {
			got := c.reply()
			if replies[got] = true; !strings.HasPrefix(got, want) {
				t.Fatalf("got %q, want %s", got, want)
			}
		}
	}
	var lastRedirected time.Time
	f.await("the connection is closed", func() bool {
		sent := time.Now()
		c.send("SET b 1")
		got := c.reply()
		if replies[got] = true; strings.HasPrefix(got, "MOVED") {
			lastRedirected = sent
		}
		return got == "closed"
	})
	if quiet := time.Since(lastRedirected); len(replies) != 3 || quiet < 500*time.Millisecond {
		t.Errorf("the replies are %v, and the last redirect came %v before the close", replies, quiet)
	}
}

func TestNothingRunsBehindARedirectThoughTheNodeLeadsAgain(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	leading, c := f.node.Routes(), f.dial()
	f.node.strand()
	c.script("SET b 0 => NOTAPPLIED...\nSET b 1 => MOVED...")
	f.node.with(func() { f.node.routes, f.node.outcome = leading, kv.Done })
	f.runFor(2 * quietAfterRedirect)
	c.send("GET b", "SET b 2")
	c.expect("CLUSTERDOWN_NOTAPPLIED...", "closed")
	f.dial().script("GET b => nil")
}

func TestANodeThatIsStoppingRedirectsForGood(t *testing.T) {
	const moved = " => MOVED 15495 10.0.0.2:7379\n"
	f := start(t, Config{})
	leading, c := f.node.Routes(), f.dial()
	f.node.giveAway(3)
	f.Dismiss()
	c.script("SET a 1" + moved + "SET b 1 => OK")
	f.node.with(func() { f.node.routes = leading })
	c.script("SET a 2" + moved + "GET a" + moved + "CAS.WAIT 0 a 0" + moved + "MULTI => OK\nSET a 3" + moved + "EXEC => EXECABORT...")
}
