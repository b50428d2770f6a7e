package server

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// showsView matches every form in which a node shows a view or a revision.
var showsView = regexp.MustCompile(`"(version|revision)": ?\d|"(lists|target|from)"|revision \d|n\d,n\d|\*[1-9]\r\n\$`)

// outputs returns all that a node will say about its cluster, by the request that asks for it.
func outputs(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) map[string]string {
	ctx := devtest.Context(t)
	said := map[string]string{}
	for _, path := range []string{"/v1/views", "/v1/status?ensembles", "/v1/plan", "/v1/overview", "/v1/ensemble?id=0", "/metrics"} {
		_, body, err := n.Get(ctx, path)
		must(t, err)
		said[path] = string(body)
	}
	dryRun, err := http.Post(n.URL+"/v1/command", "application/json; charset=utf-8", strings.NewReader(`{"verb": "rebalance", "dry_run": true}`))
	must(t, err)
	defer dryRun.Body.Close()
	body, err := io.ReadAll(dryRun.Body)
	must(t, err)
	said["a dry run"] = string(body)

	for _, command := range []string{"status", "status --details", "status --details --json"} {
		out, err := c.Exec(ctx, append(strings.Fields(command), "--addr", n.Addr)...)
		said[command] = fmt.Sprint(out, err)
	}
	conn, err := workload.Dial(ctx, "tcp", c.AddressOf(n))
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "TUTTI.PEERS 0\r\nECHO #\r\n")
	said["TUTTI.PEERS"], err = bufio.NewReader(conn).ReadString('#')
	must(t, err)
	return said
}

func TestNothingShowsTheViewsOfAnOldDisk(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 6, Ensembles: 4})
	must(t, c.WaitHealthy(ctx))
	n := c.Node("n0")
	old, err := n.Snapshot()
	must(t, err)
	_, err = c.Admin(ctx, "drain", "n5")
	must(t, err)
	must(t, c.WaitHealthy(ctx))
	for request, said := range outputs(t, c, n) {
		if !showsView.MatchString(said) {
			t.Errorf("%s shows no view even when it may, so this test is blind to it:\n%s", request, said)
		}
	}

	devcluster.Kill(c.Nodes()...)
	must(t, n.Restore(old))
	must(t, n.Start(ctx))
	eventually(t, func() error {
		_, err := statusAt(t, n.Addr)
		return err
	})
	all := outputs(t, c, n)
	for request, said := range all {
		if found := showsView.FindString(said); found != "" {
			t.Errorf("%s shows %q from an old disk", request, found)
		}
	}
	if !strings.Contains(all["status"], "no majority of the peers is up") {
		t.Errorf("status no longer explains the outage:\n%s", all["status"])
	}
}

// The console shares one survey of the nodes for a second, but must not share its views.
func TestTheConsoleIsNeverBehindTheViews(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 6, Ensembles: 4})
	must(t, c.WaitHealthy(ctx))
	n := c.Node("n0")
	get := func(path string, into any) {
		_, body, err := n.Get(ctx, path)
		must(t, err)
		must(t, json.Unmarshal(body, into))
	}
	drained := make(chan error, 1)
	go func() {
		_, err := c.Admin(ctx, "drain", "n5")
		drained <- err
	}()
	for len(drained) == 0 {
		var views admin.Views
		get("/v1/views", &views)
		var overview admin.Overview
		get("/v1/overview", &overview)
		if overview.Revision < views.Revision {
			t.Fatalf("the console shows revision %d after %d", overview.Revision, views.Revision)
		}
		for _, view := range views.Ensembles {
			var inspected admin.Inspection
			get(fmt.Sprint("/v1/ensemble?id=", view.ID), &inspected)
			if inspected.Version < view.Version {
				t.Fatalf("the console shows view %d of ensemble %d after %d", inspected.Version, view.ID, view.Version)
			}
		}
	}
	must(t, <-drained)
}

// The new root starts from one survivor's records, which may be older than those that another has shown.
func TestNothingShowsTheViewsOfARecoveryThatIsHalfDone(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 2})
	must(t, c.WaitHealthy(ctx))
	n := c.Node("n2")
	devcluster.Kill(c.Nodes()...)
	must(t, errors.Join(c.Node("n0").Wipe(), c.Node("n1").Wipe(), devcluster.StartAll(ctx, c.Nodes()...)))
	operator, err := admin.NewClient([]string{n.Addr}, auth.Client{})
	must(t, err)
	defer operator.Close()
	eventually(t, func() error {
		status, err := c.Exec(ctx, "status", "--addr", n.Addr)
		if said := fmt.Sprint(status, err); !strings.Contains(said, "the disks of n0, n1 are lost") {
			return errors.New(said)
		}
		return nil
	})
	must(t, operator.RefoundRoot(ctx, false))
	eventually(t, func() error {
		if code, body, _ := n.Get(ctx, "/readyz"); code == 0 || strings.Contains(string(body), "not yet confirmed") {
			return errors.New("the new root has not confirmed the survivor's metadata")
		}
		return nil
	})
	all := outputs(t, c, n)
	for _, request := range []string{"/v1/views", "/v1/overview", "/v1/ensemble?id=0", "status --details", "status --details --json"} {
		if found := regexp.MustCompile(`"version": ?\d|"lists"|n\d,n\d`).FindString(all[request]); found != "" {
			t.Errorf("%s shows %q before the census", request, found)
		}
	}
	_, err = c.Exec(ctx, "recover", "--accept-data-loss", "--yes", "--addr", c.AddressOf(n))
	must(t, err)
	eventually(t, func() error {
		if _, views, err := n.Get(ctx, "/v1/views"); !showsView.Match(views) {
			return fmt.Errorf("after the recovery, the views are %s, %v", views, err)
		}
		return nil
	})
}
