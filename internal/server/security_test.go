package server

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/network/transport"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

// secured is a running cluster with credentials.
type secured struct {
	*devcluster.Cluster
	dir string
	// at is the address of the node that leads the only ensemble.
	at address.Address
}

func newCredentials(t *testing.T) string {
	dir := t.TempDir()
	must(t, tutti(t, "certs", "--dir", dir))
	return dir
}

// as returns the credentials of a role. Those of None are a wrong password.
func (s secured) as(t *testing.T, role auth.Role) auth.Client {
	c, err := auth.LoadClient(auth.ClientFiles(s.dir, max(role, auth.Read)))
	must(t, err)
	if role == auth.None {
		c.Password = "guess"
	}
	return c
}

func (s secured) status(t *testing.T) *admin.Status {
	c, err := admin.NewClient(s.Addrs(), s.as(t, auth.Read))
	must(t, err)
	defer c.Close()
	status, err := c.Status(devtest.Context(t), true)
	must(t, err)
	return status
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	s := secured{dir: newCredentials(t)}
	s.Cluster = devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 1, Credentials: s.dir, ServeArgs: []string{"--pprof", "--log-level=debug"}})
	placement, err := s.Locate(devtest.Context(t), "seat")
	must(t, err)
	s.at, err = address.Parse(placement.Leader.Addr)
	must(t, err)
	before := s.status(t)

	t.Run("keys", s.testKeys)
	t.Run("HTTP", s.testHTTP)
	t.Run("peer port", s.testPeerPort)

	after := s.status(t)
	if len(after.Nodes) != 3 || after.Nodes[0].State != "active" || after.Details[1].Version != before.Details[1].Version {
		t.Errorf("a stranger has changed the cluster: %+v", after)
	}
	eventually(t, func() error {
		if log, _ := os.ReadFile(placement.Leader.Log); !regexp.MustCompile(`was refused.* caller=admin .*finalize.* and not 200`).Match(log) {
			return errors.New("a version that no node knows was not refused, or that was not logged with its caller")
		}
		return nil
	})
	for role := auth.Read; role <= auth.Admin; role++ {
		for _, n := range s.Nodes() {
			log, _ := os.ReadFile(n.Log)
			if strings.Contains(fmt.Sprint(string(log), n.Argv()), s.as(t, role).Password) {
				t.Errorf("%s shows the %s password", n, role)
			}
		}
	}
	_, err = s.Add(devtest.Context(t), 1)
	must(t, err)
	eventually(t, func() error { _, err := s.Node("n3").Views(t.Context()); return err })
}

// converse sends commands to every node, and returns the last reply, on which all must agree.
// A node may instead redirect a command that succeeds, but must itself refuse one that does not.
func (s secured) converse(t *testing.T, c auth.Client, commands ...string) (reply string) {
	eventually(t, func() error {
		reply = ""
		redirected := false
		for _, addr := range s.Addrs() {
			earlier := reply
			conn, err := tls.Dial("tcp", addr, c.TLS)
			if err != nil {
				return err
			}
			defer conn.Close()
			if err := workload.Greet(conn, s.Name()+"@"+addr); err != nil {
				return err
			}
			replies := bufio.NewReader(conn)
			for _, command := range commands {
				fmt.Fprintf(conn, "%s\r\n", command)
				reply, _ = replies.ReadString('\n')
			}
			if strings.HasPrefix(reply, "-MOVED") {
				reply, redirected = earlier, true
			} else if earlier != "" && reply != earlier || strings.Contains(reply, "TRYAGAIN ") || strings.Contains(reply, "CLUSTERDOWN ") {
				return fmt.Errorf("%s says %q, after %q", addr, reply, earlier)
			}
		}
		if redirected && (reply == "" || reply[0] == '-') {
			return fmt.Errorf("a node redirects a command to which the others reply %q", reply)
		}
		return nil
	})
	return reply
}

func (s secured) testKeys(t *testing.T) {
	for _, c := range []struct {
		role          auth.Role
		command, want string
	}{
		{auth.None, "GET seat", "-NOAUTH"},
		{auth.None, "SET seat stolen", "-NOAUTH"},
		{auth.None, "TUTTI.MAP", "-NOAUTH"},
		{auth.Read, "SET seat stolen", "-NOPERM"},
		{auth.Read, "EXISTS seat", ":0"},
		{auth.Write, "SET seat sold", "+OK"},
		{auth.Read, "EXISTS seat", ":1"},
	} {
		credentials := s.as(t, c.role)
		if got := s.converse(t, credentials, "AUTH "+credentials.Password, c.command); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s as %s: got %q, want %s", c.command, c.role, got, c.want)
		}
	}
	plain, err := net.Dial("tcp", s.at.Client())
	must(t, err)
	defer plain.Close()
	fmt.Fprintf(plain, "AUTH %s\r\nGET seat\r\n", s.as(t, auth.Read).Password)
	if reply, _ := io.ReadAll(plain); strings.Contains(string(reply), "sold") {
		t.Error("a key was served without TLS")
	}
}

func (s secured) testHTTP(t *testing.T) {
	for _, c := range []struct {
		path   string
		body   any
		needed auth.Role
	}{
		{"/healthz", nil, auth.None},
		{"/metrics", nil, auth.Read},
		{"/v1/views", nil, auth.Read},
		{"/v1/status", nil, auth.Read},
		{"/v1/plan", nil, auth.Read},
		{"/v1/users", nil, auth.Read},
		{"/v1/users/latest", nil, auth.Admin},
		{"/v1/users", admin.UserChange{}, auth.Admin},
		{"/", nil, auth.Read},
		{"/console/main.js", nil, auth.Read},
		{"/v1/overview", nil, auth.Read},
		{"/v1/activity", nil, auth.Read},
		{"/v1/ensemble?id=0", nil, auth.Read},
		{"/v1/leaders", nil, auth.Read},
		{"/v1/export?ensemble=0", nil, auth.Read},
		{"/v1/changes", nil, auth.Read},
		{"/v1/cut", struct{}{}, auth.Read},
		{"/v1/cut/keep", struct{}{}, auth.Read},
		{"/v1/cut/drop", struct{}{}, auth.Read},
		{"/v1/import", struct{}{}, auth.Admin},
		{"/v1/guard", struct{}{}, auth.Admin},
		{"/debug/pprof/", nil, auth.Admin},
		{"/v1/init", admin.InitRequest{}, auth.Admin},
		{"/v1/refound-root", struct{}{}, auth.Admin},
		{"/v1/lost", map[string]string{"node": "nobody"}, auth.Admin},
		{"/v1/command", admin.Command{Verb: admin.Drain, Node: "nobody"}, auth.Admin},
		{"/v1/command", admin.Command{Verb: admin.Finalize, Version: 200}, auth.Admin},
	} {
		for role := auth.None; role <= auth.Admin; role++ {
			credentials := s.as(t, role)
			caller := rpc.NewCaller(credentials.TLS)
			caller.Password = credentials.Password
			err := caller.Call(devtest.Context(t), s.at.HTTP(), c.path, c.body, nil)
			caller.Close()
			answer, ok := errors.AsType[*rpc.Error](err)
			denied := ok && (answer.Code == http.StatusUnauthorized || answer.Code == http.StatusForbidden)
			if denied != (role < c.needed) || err != nil && !ok {
				t.Errorf("%s as %s: %v", c.path, role, err)
			}
		}
	}
	wantError(t, tutti(t, "status", "--addr", s.at.String()), "give --ca")
}

// applicationCertificate is signed by the cluster's own authority, but not as a node's.
func (s secured) applicationCertificate(t *testing.T) tls.Certificate {
	ca, err := tls.LoadX509KeyPair(filepath.Join(s.dir, "ca.crt"), filepath.Join(s.dir, "ca.key"))
	must(t, err)
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "box office"}, NotAfter: time.Now().Add(time.Hour),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, public, ca.PrivateKey)
	must(t, err)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}
}

// Gossip, votes and joins all need the peer port. The strangers here know every id.
func (s secured) testPeerPort(t *testing.T) {
	presenting := func(certificates ...tls.Certificate) *tls.Config {
		return &tls.Config{InsecureSkipVerify: true, Certificates: certificates}
	}
	nodeOf := func(dir string) *tls.Config {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key"))
		must(t, err)
		return presenting(certificate)
	}
	for name, config := range map[string]*tls.Config{
		"no TLS":                 nil,
		"no certificate":         presenting(),
		"an application":         presenting(s.applicationCertificate(t)),
		"another cluster's node": nodeOf(newCredentials(t)),
		"a node":                 nodeOf(s.dir),
	} {
		caller := rpc.NewCaller(config)
		err := caller.Call(devtest.Context(t), s.at.Peer(), helloPath, hello{}, nil)
		caller.Close()
		if calls, speaks := err == nil, s.speaksToPeers(t, config); calls != (name == "a node") || speaks != calls {
			t.Errorf("%s: can call: %v; can send messages: %v", name, calls, speaks)
		}
	}
}

// speaksToPeers reports whether a transport with the given TLS is let in.
func (s secured) speaksToPeers(t *testing.T, config *tls.Config) bool {
	status := s.status(t)
	cluster, _ := strconv.ParseUint(status.Cluster, 16, 64)
	id, _ := strconv.ParseUint(status.Nodes[0].ID, 16, 64)
	target := &meta.Node{ID: quorum.NodeID(id), PeerAddr: status.Nodes[0].Addr.Peer()}
	state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{&meta.Cluster{ID: meta.ClusterID(cluster), Lease: time.Second}, target}})
	tr := transport.New(transport.Config{
		Self: 1, Cluster: state.Cluster.ID, TLS: config, InUse: compat.BaseGate().InUse, MayRead: func(compat.Version) bool { return true },
		Meta: func() *meta.State { return state }, Receive: func(quorum.NodeID, []byte) {},
	})
	defer tr.Close()
	eventually(t, func() error {
		tr.Send(target.ID, transport.Control, []byte{0xff})
		tr.Flush()
		if stats := tr.Stats(); stats.SentFrames == 0 && stats.Dials < 3 {
			return errors.New("still dialling")
		}
		return nil
	})
	return tr.Stats().SentFrames > 0
}

// One process's system clock cannot be set. So here it is the fleet's time that is moved, to two days ahead of it.
func TestANodeWhoseClockIsBehindTheFleetsAcceptsARenewedNode(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	dir, ahead := newCredentials(t), new(fault.Switch)
	ahead.Change(func(s *fault.State) { s.WallOffset = 2 * day })
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: dir,
		Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error { return ahead.Attach(cmd) }})
	at, err := address.Parse(c.Addrs()[0])
	must(t, err)
	ca, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	must(t, err)
	callWithOneThatBegins := func(after time.Duration) error {
		public, private, _ := ed25519.GenerateKey(nil)
		signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{OrganizationalUnit: []string{"tutti-node"}}, NotBefore: time.Now().Add(after), NotAfter: time.Now().Add(10 * day),
		}, ca.Leaf, public, ca.PrivateKey)
		must(t, err)
		caller := rpc.NewCaller(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: private}}})
		defer caller.Close()
		return caller.Call(devtest.Context(t), at.Peer(), helloPath, hello{}, nil)
	}
	eventually(t, func() error { return callWithOneThatBegins(day) })
	if callWithOneThatBegins(3*day) == nil {
		t.Error("a certificate that has not begun by either time is accepted")
	}
}

func TestNoListeningBeyondLoopbackWithoutCredentials(t *testing.T) {
	t.Parallel()
	at := spareAddrs(t)[0]
	everywhere := strings.Replace(at, "127.0.0.1", "0.0.0.0", 1)
	wantRefusal(t, "--insecure", serveArgs("n0", newData(t), everywhere, "--advertise", at)...)
	wantRefusal(t, "--advertise", serveArgs("n0", newData(t), everywhere, "--insecure")...)
}

func TestACertificateMustCoverTheAdvertisedHost(t *testing.T) {
	t.Parallel()
	credentials := t.TempDir()
	must(t, auth.Generate(credentials, []string{"elsewhere.example.com"}, time.Hour))
	wantRefusal(t, "--hosts", serveArgs("n0", newData(t), spareAddrs(t)[0], "--credentials", credentials)...)
}

func TestWebPagesCannotUseANodeOnLoopback(t *testing.T) {
	t.Parallel()
	n := devtest.Start(t, devcluster.Config{Nodes: 1}).Node("n0")
	at, err := address.Parse(n.Addr)
	must(t, err)
	for name, c := range map[string]struct{ method, url, host, origin string }{
		"a cross-site post": {"POST", n.URL + "/v1/command", "", "https://evil.example"},
		"a rebound name":    {"GET", n.URL + "/v1/status", "evil.example", ""},
		"the peer port":     {"POST", "http://" + at.Peer() + helloPath, "evil.example", "http://evil.example"},
	} {
		req, err := http.NewRequestWithContext(context.Background(), c.method, c.url, strings.NewReader("{}"))
		must(t, err)
		req.Host, req.Header["Origin"] = c.host, strings.Fields(c.origin)
		res, err := http.DefaultClient.Do(req)
		must(t, err)
		if res.Body.Close(); res.StatusCode != http.StatusForbidden {
			t.Errorf("%s: %s", name, res.Status)
		}
	}
}
