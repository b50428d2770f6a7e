package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestALongRequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	n := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}).Node("n0")
	for _, c := range []struct {
		path    string
		bytes   int
		refused bool
	}{{"/v1/ok-to-stop", 60 << 10, false}, {"/v1/ok-to-stop", 70 << 10, true}, {"/v1/command", 1000 << 10, false}, {"/v1/command", 1030 << 10, true}} {
		res, err := http.Post(n.URL+c.path, "application/json; charset=utf-8", strings.NewReader(`{"nodes":[`+strings.Repeat(`"n0",`, c.bytes/5)+`"n0"]}`))
		must(t, err)
		if res.Body.Close(); (res.StatusCode == http.StatusRequestEntityTooLarge) != c.refused {
			t.Errorf("%d bytes to %s: %s", c.bytes, c.path, res.Status)
		}
	}
}
