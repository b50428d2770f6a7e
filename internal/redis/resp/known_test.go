package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The node becomes the leader between two packets of one pipeline. The client then does as cluster clients
// do: it sends again what was redirected, which brings it back to this node.
func TestKnownW18APipelineAcrossAChangeOfLeaderLosesItsOrder(t *testing.T) {
	f := start(t, Config{})
	var leading *meta.Routes
	f.node.with(func() { leading = f.node.routes })
	for ensemble := range fakeEnsembles {
		f.node.giveAway(ensemble)
	}
	c, pipeline := f.dial(), []string{"SET k 1", "SET k 2"}
	c.send(pipeline[0])
	if _, err := c.r.Peek(1); err != nil {
		t.Fatal(err)
	}
	f.node.with(func() { f.node.routes = leading })
	c.send(pipeline[1])

	var redirected []string
	for _, command := range pipeline {
		if strings.HasPrefix(c.reply(), "MOVED") {
			redirected = append(redirected, command)
		}
	}
	for _, command := range redirected {
		f.dial().script(command + " => OK")
	}
	c.send("GET k")
	var wrong error
	if got := c.reply(); got != "2" {
		wrong = fmt.Errorf("both writes were answered OK, and the key ends as %s", got)
	}
	knownbug.Expect(t, "W18", wrong)
}
