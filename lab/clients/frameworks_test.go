//go:build clients

package clients

import (
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestPopularLibrariesFareAsTheManualSays(t *testing.T) {
	t.Parallel()
	const want = `Keyv: works
Keyv in bulk: CROSSSLOT
Keyv in bulk, with a tag: works
connect-redis: works
connect-redis with many sessions: slots
connect-redis with many sessions, and a tag: works
redlock on several keys: quorum
redlock on several keys, with a tag: works
rate-limit-redis: works
BullMQ: cmsgpack
Socket.IO's emitter: no channels
`
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1024}))
	if out := run(t, "node", "testdata/frameworks.mjs", gateway); out != want {
		t.Errorf("it printed:\n%s", out)
	}
}

func TestKeyvReadsManyKeysWithoutATag(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4}))
	if out := run(t, "node", "testdata/keyv-defaults.mjs", gateway); out != "ann\n" {
		t.Errorf("among many keys, one that is set reads as %s", out)
	}
}
