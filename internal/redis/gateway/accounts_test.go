package gateway

import (
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

func certify(t *testing.T) (server, trust *tls.Config) {
	dir := t.TempDir()
	must(t, auth.Generate(dir, []string{"127.0.0.1"}, time.Hour))
	credentials, err := auth.LoadNode(dir)
	must(t, err)
	caFile, _ := auth.ClientFiles(dir, auth.Read)
	trust, err = auth.ClientTLS(caFile)
	must(t, err)
	return credentials.PublicTLS(), trust
}

// startSecureNode returns a node with TLS, to which the password "right" gives the read role, and the means to trust it.
func startSecureNode(t *testing.T) (*testNode, *tls.Config) {
	server, trust := certify(t)
	return startNode(t, tls.NewListener(listenAnywhere(t), server), func(_, password string) *auth.Grant {
		return map[string]*auth.Grant{"right": auth.NewGrant(auth.Rights{Role: auth.Read})}[password]
	}), trust
}

func TestALoginSaysThatTheGatewayHasAnotherClustersName(t *testing.T) {
	t.Parallel()
	n, trust := startSecureNode(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	g := startGateway(t, Config{Addrs: []string{"0123456789abcdef@" + n.addr}, ClusterTLS: trust, Log: slog.New(slog.NewTextHandler(log, nil))})
	call(t, g).script("AUTH right => NOTAPPLIED wrong cluster...")
	logged, err := os.ReadFile(log.Name())
	must(t, err)
	if !strings.Contains(string(logged), "wrong cluster") || strings.Contains(string(logged), "wrong passwords") {
		t.Errorf("the log says:\n%s", logged)
	}
}

func TestAGatewayLogsEachNewReasonWhyItCannotUseTheCluster(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	count := func(text string) int {
		logged, err := os.ReadFile(log.Name())
		must(t, err)
		return strings.Count(string(logged), text)
	}
	g, err := Start(Config{Addrs: []string{"0123456789abcdef@" + l.Addr().String()}, Listen: "127.0.0.1:0", Log: slog.New(slog.NewTextHandler(log, nil))})
	must(t, err)
	defer g.Stop()
	await(t, "the node's silence is logged", func() bool { return count("cannot use the cluster yet") == 1 })
	startNode(t, l, nil)
	await(t, "its refusal is logged", func() bool { return count("wrong cluster") == 1 })
}
