package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/lab/devtest"
)

// post sends one request to one node, and returns where its outcome will be.
func (s secured) post(n *devcluster.Node, user, password, path string, request any) <-chan error {
	trust, err := auth.ClientTLS(filepath.Join(s.credentials, "ca.crt"))
	devtest.Must(s.t, err)
	at, err := address.Parse(n.Addr)
	devtest.Must(s.t, err)
	caller, outcome := rpc.NewCaller(trust), make(chan error, 1)
	caller.User, caller.Password = user, password
	s.t.Cleanup(caller.Close)
	go func() { outcome <- caller.Call(s.ctx, at.HTTP(), path, request, nil) }()
	return outcome
}

func TestARevokedAdminChangesNothingThroughANodeThatHasNotHeard(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 1, Credentials: newCredentials(t)})
	stale, others := s.Nodes()[0], s.Nodes()[1:]
	password := s.run("user add olga --role admin")
	s.revokeUnheard("olga", password)
	lost := map[string]any{"nodes": []string{others[0].Name}, "sure": true}
	wantError(t, <-s.post(stale, "olga", password, "/v1/lost", lost), "the root cannot confirm that olga is still an admin: give the nodes' own admin.password")

	outcome := s.post(stale, "olga", password, "/v1/command", admin.Command{Verb: admin.SetHealAfter})
	devtest.Must(t, devcluster.Until(s.ctx, 20*time.Millisecond, func() error {
		if !strings.Contains(stale.LogTail(1000), string(admin.SetHealAfter)) {
			return errors.New("the command has not arrived")
		}
		return nil
	}))
	for _, n := range others {
		n.Thaw()
	}
	wantError(t, <-outcome, "has been revoked")
}

// revokeUnheard revokes a user while the first node is paused, and then lets only that node run.
func (s secured) revokeUnheard(user, password string) {
	stale, others := s.Nodes()[0], s.Nodes()[1:]
	devtest.Must(s.t, s.WaitHealthy(s.ctx))
	cl, err := s.dial(user, password)
	devtest.Must(s.t, err)
	cl.Close()
	stale.Freeze()
	// Until then, the revocation would be pushed into its sockets.
	devtest.Must(s.t, devcluster.Until(s.ctx, 20*time.Millisecond, func() error {
		if _, metrics, _ := others[0].Get(s.ctx, "/metrics"); !strings.Contains(string(metrics), "\ntutti_cluster_nodes_down 1\n") {
			return errors.New("it is not recorded as down")
		}
		return nil
	}))
	_, err = s.Admin(s.ctx, "user", "revoke", user)
	wantError(s.t, err, "back in touch: "+stale.Name)
	for _, n := range others {
		n.Freeze()
	}
	stale.Thaw()
}

// awaitLogin returns the first answer to a login, over HTTP and from the Go client, once the node has read its disk.
func (s secured) awaitLogin(n *devcluster.Node, user, password string) (overHTTP, byClient error) {
	trust, err := auth.ClientTLS(filepath.Join(s.credentials, "ca.crt"))
	devtest.Must(s.t, err)
	devtest.Must(s.t, devcluster.Until(s.ctx, time.Millisecond, func() error {
		overHTTP = <-s.post(n, user, password, "/v1/users", nil)
		if _, answered := errors.AsType[*rpc.Error](overHTTP); answered {
			return nil
		}
		return overHTTP
	}))
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	cl, byClient := client.Dial(ctx, client.Options{Addrs: []string{s.AddressOf(n)}, TLS: trust, User: user, Password: password})
	if byClient == nil {
		cl.Close()
	}
	return overHTTP, byClient
}

func TestANodeThatWasStoppedNeverTakesARevokedPassword(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 5, Ensembles: 1, Credentials: newCredentials(t)})
	stale, informed := s.Nodes()[0], s.Nodes()[1]
	leaked, good := s.run("user add olga --role write"), s.run("user add shop --role write")
	stale.Kill()
	// Nothing says whom it will find when it starts, so it may take the password.
	_, err := s.Admin(s.ctx, "user", "revoke", "olga")
	wantError(t, err, "back in touch: "+stale.Name)
	devcluster.Kill(s.Nodes()[2:]...)
	informed.Freeze()
	devtest.Must(t, stale.Start(s.ctx))
	overHTTP, byClient := s.awaitLogin(stale, "olga", leaked)
	wantError(t, overHTTP, "may have missed a revocation")
	if byClient == nil {
		t.Error("the client port has taken the revoked password")
	}

	informed.Thaw() // Two nodes of five have no root.
	devtest.Must(t, devcluster.Until(s.ctx, 20*time.Millisecond, func() error { return errors.Join(s.awaitLogin(stale, "shop", good)) }))
	overHTTP, byClient = s.awaitLogin(stale, "olga", leaked)
	wantError(t, overHTTP, "missing or wrong")
	wantError(t, byClient, "knows no such user")
}
