package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestTheSharesOfDescriptorsFitTheLimit(t *testing.T) {
	for _, limit := range []int{fewestDescriptors, 1024, 4096, 20_000, 65_536, 1 << 30} {
		d, err := divideDescriptors(limit)
		must(t, err)
		used := spareDescriptors + d.store + d.dialled + d.clients + d.peers.Strangers + d.peers.Trusted + d.http.Strangers + d.http.Trusted
		if used > limit || d.clients < min(limit/5, mostClients) {
			t.Errorf("of %d descriptors, %d are shared out: %+v", limit, used, d)
		}
	}
	_, err := divideDescriptors(fewestDescriptors - 1)
	wantError(t, err, "ulimit")
}

func withFewestDescriptors(_ *devcluster.Node, cmd *exec.Cmd) error {
	cmd.Path = "/bin/sh"
	cmd.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fewestDescriptors), "sh"}, cmd.Args...)
	return nil
}

// hold opens more connections than the node has descriptors. Every other one gets as far as a
// stranger can, and the rest say nothing.
func hold(t *testing.T, addr, request string) {
	for i := range fewestDescriptors + 100 {
		conn, err := net.DialTimeout("tcp", addr, 5*time.Second)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		if i%2 == 0 {
			must(t, conn.SetDeadline(time.Now().Add(20*time.Millisecond)))
			fmt.Fprint(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), request)
		}
	}
}

func TestStrangersCannotStopANodeOrKeepOthersOut(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	s := secured{dir: newCredentials(t)}
	s.Cluster = devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 1, Credentials: s.dir, Attach: withFewestDescriptors})
	target := s.Node("n0")
	at, err := address.Parse(target.Addr)
	must(t, err)
	writer := s.as(t, auth.Write)
	c, err := client.Dial(ctx, client.Options{Addrs: s.Address(), TLS: writer.TLS, Password: writer.Password})
	must(t, err)
	defer c.Close()

	hold(t, at.HTTP(), "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\nGET /healthz HTTP/1.1\r\n")
	hold(t, at.Peer(), "P")
	hold(t, at.Client(), "PING\r\n")

	if code, _, err := target.Get(ctx, "/healthz"); err != nil || code != http.StatusOK {
		t.Errorf("a health check gets %d, %v", code, err)
	}
	// This is enough to make the store open new files.
	value := strings.Repeat("x", 1<<20)
	for i := range 20 {
		eventually(t, func() error {
			_, err := c.Do(ctx, "SET", seat(i), value)
			return err
		})
	}
	// A restarted peer needs new connections, and status calls every node's peer port.
	must(t, s.Node("n1").Restart(ctx))
	for _, n := range s.Nodes() {
		_, err = s.Exec(ctx, "status", "--healthy", "--wait", "30s", "--addr", n.Addr)
		must(t, err)
	}
	must(t, s.Crashes())
	log, err := os.ReadFile(target.Log)
	must(t, err)
	if bytes.Contains(log, []byte("too many open files")) || !bytes.Contains(log, []byte("have not authenticated")) {
		t.Errorf("the node ran out of descriptors, or did not report the strangers:\n%s", target.LogTail(10))
	}
}

func TestGuessesOverHTTPAreLoggedAndCostAConnection(t *testing.T) {
	t.Parallel()
	s := secured{dir: newCredentials(t)}
	s.Cluster = devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: s.dir})
	n := s.Node("n0")
	for role, wantClosed := range map[auth.Role]bool{auth.None: true, auth.Read: false} {
		credentials := s.as(t, role)
		transport := &http.Transport{TLSClientConfig: credentials.TLS}
		defer transport.CloseIdleConnections()
		req, err := http.NewRequestWithContext(devtest.Context(t), http.MethodGet, n.URL+"/metrics", nil)
		must(t, err)
		req.SetBasicAuth("", credentials.Password)
		res, err := transport.RoundTrip(req)
		must(t, err)
		res.Body.Close()
		if res.Close != wantClosed {
			t.Errorf("as %s, the connection is closed: %v", role, res.Close)
		}
	}
	if log := n.LogTail(10); !strings.Contains(log, "wrong passwords") {
		t.Errorf("the guess is not in the log:\n%s", log)
	}
}

func TestNoCommandSendsAPasswordInClear(t *testing.T) {
	t.Parallel()
	at, err := address.Parse(spareAddrs(t)[0])
	must(t, err)
	for _, port := range []string{at.Client(), at.HTTP()} {
		eavesdropper, err := net.Listen("tcp", port)
		must(t, err)
		defer eavesdropper.Close()
		go func() {
			if conn, err := eavesdropper.Accept(); err == nil {
				t.Errorf("a command has connected to %s", port)
				conn.Close()
			}
		}()
	}
	dir := t.TempDir()
	for _, line := range []string{
		"status", "init", "rebalance", "drain n1", "remove n1", "recover --lost n1", "prefer n1", "set --heal-after 1m",
		"backup " + dir + "/new", "restore " + dir, "bench",
	} {
		cmd := exec.CommandContext(devtest.Context(t), devtest.Binary(t), append(strings.Fields(line), "--addr", at.String())...)
		cmd.Env = append(os.Environ(), "TUTTI_PASSWORD=secret")
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "without TLS: give --ca") {
			t.Errorf("tutti %s: %s", line, out)
		}
	}
	caller := rpc.NewCaller(nil)
	caller.Password = "secret"
	if err := caller.Call(devtest.Context(t), at.HTTP(), "/healthz", nil, nil); !errors.Is(err, auth.ErrPasswordInClear) {
		t.Errorf("a call with a password and no TLS: %v", err)
	}
}

func TestPasswordsWithoutCertificatesAreRefused(t *testing.T) {
	t.Setenv("TUTTI_ADMIN_PASSWORD", "secret")
	at := spareAddrs(t)[0]
	wantRefusal(t, "peer port", serveArgs("n0", newData(t), at)...)
	wantRefusal(t, "peer port", serveArgs("n0", newData(t), at, "--insecure")...)
}
