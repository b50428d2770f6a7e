package operate_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

// expectShutOut delivers a late copy of a command.
func (c cluster) expectShutOut(late []byte) {
	answer, err := http.Post(c.Node("n0").URL+"/v1/command", "application/json; charset=utf-8", bytes.NewReader(late))
	must(c.t, err)
	answer.Body.Close()
	if answer.StatusCode != http.StatusPreconditionFailed {
		c.t.Errorf("the late copy %s got %s", late, answer.Status)
	}
}

func TestARefusalShutsOutTheCopiesThatWentUnanswered(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 4})
	late, err := c.intercept(admin.Command{Verb: admin.Remove, Node: "n2"}, true)
	if err == nil || !strings.Contains(err.Error(), "join another node first") {
		t.Fatal("the removal was not refused:", err)
	}
	c.expectShutOut(late)
}

func TestLateCopiesOfOpenAndFinalizeAreShutOut(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 4})
	c.expectShutOut(c.overhear(admin.Command{Verb: admin.Open}))
	c.expectShutOut(c.overhear(admin.Command{Verb: admin.Finalize, Version: compat.Base}))
}
