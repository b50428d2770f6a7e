package e2e

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/lab/devtest"
)

// volume is a directory whose files change all at once, as those of a Kubernetes secret do.
type volume struct {
	t     *testing.T
	dir   string
	files map[string]string
}

func (v volume) publish() {
	version := v.t.TempDir()
	for name, text := range v.files {
		devtest.Must(v.t, os.WriteFile(filepath.Join(version, name), []byte(text), 0o600))
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(v.dir, name)); !os.IsExist(err) {
			devtest.Must(v.t, err)
		}
	}
	devtest.Must(v.t, os.Symlink(version, filepath.Join(v.dir, "..next")))
	devtest.Must(v.t, os.Rename(filepath.Join(v.dir, "..next"), filepath.Join(v.dir, "..data")))
}

func (v volume) read(dir, name string) string {
	text, err := os.ReadFile(filepath.Join(dir, name))
	devtest.Must(v.t, err)
	return string(text)
}

func (v volume) takeCertificates(dir string) {
	for _, kind := range []string{".crt", ".key"} {
		v.files["tls"+kind], v.files["gateway"+kind] = v.read(dir, "node"+kind), v.read(dir, "gateway"+kind)
	}
}

// startTLSGateway returns the address of a gateway, and the path of its log.
func (s secured) startTLSGateway() (addr, logPath string) {
	log, err := os.Create(filepath.Join(s.t.TempDir(), "gateway.log"))
	devtest.Must(s.t, err)
	defer log.Close()
	gateway := exec.CommandContext(s.ctx, devtest.Binary(s.t), "gateway", "--addr", s.Address()[0], "--listen", "127.0.0.1:0",
		"--ca", "ca.crt", "--cert", "gateway.crt", "--key", "gateway.key")
	gateway.Dir, gateway.Stderr = s.credentials, log
	out, err := gateway.StdoutPipe()
	devtest.Must(s.t, err)
	devtest.Must(s.t, gateway.Start())
	s.t.Cleanup(func() { gateway.Wait() })
	_, err = fmt.Fscanf(out, "ready: gateway at %s\n", &addr)
	devtest.Must(s.t, err)
	return addr, log.Name()
}

// The Go clients keep their connections until a revocation closes them. The stock clients never retry, and renew theirs often.
func TestEveryPasswordAndCertificateChangesUnderLoad(t *testing.T) {
	t.Parallel()
	const connectionLife = 100 * time.Millisecond
	before, after, roles := newCredentials(t), newCredentials(t), []string{"read", "write", "admin"}
	v := volume{t, t.TempDir(), map[string]string{}}
	var passwords sync.Map
	for _, role := range roles {
		v.files[role+".password"] = rand.Text()
		passwords.Store(role, v.files[role+".password"])
	}
	var roots atomic.Pointer[x509.CertPool]
	trust := func(authorities string) {
		pool := x509.NewCertPool()
		pool.AppendCertsFromPEM([]byte(authorities))
		roots.Store(pool)
		v.files["ca.crt"] = authorities
	}
	trust(v.read(before, "ca.crt"))
	v.takeCertificates(before)
	v.publish()
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 8, Credentials: v.dir})
	passwords.Store("shop", s.run("user add shop --role write --prefix shop:"))
	gateway, gatewayLog := s.startTLSGateway()

	var load sync.WaitGroup
	var over atomic.Bool
	var served atomic.Int64
	defer load.Wait()
	defer over.Store(true)
	keepAsking := func(user, way string, do func(verb, key string) (any, error)) {
		const keys = 16
		for i := int64(0); !over.Load(); i++ {
			verb, want := "INCR", i/keys+1
			if user == "read" {
				verb, want = "EXISTS", 0
			}
			if got, err := do(verb, fmt.Sprint(user, ":", way, i%keys)); err != nil || got != want {
				t.Errorf("request %d of %s, %s, got %v and not %d: %v", i, user, way, got, want, err)
				return
			}
			served.Add(1)
		}
	}
	for _, user := range append(roles, "shop") {
		password := func() string {
			current, _ := passwords.Load(user)
			return current.(string)
		}
		direct, err := client.Dial(s.ctx, client.Options{Addrs: s.Address(), TLS: new(tls.Config), CurrentRootCAs: roots.Load, User: user, CurrentPassword: password})
		devtest.Must(t, err)
		stock := redis.NewClient(&redis.Options{
			MaxRetries: -1, DialerRetries: 1, ConnMaxLifetime: connectionLife,
			CredentialsProvider: func() (string, string) { return user, password() },
			Dialer: func(context.Context, string, string) (net.Conn, error) {
				return tls.Dial("tcp", gateway, &tls.Config{RootCAs: roots.Load()})
			},
		})
		load.Go(func() {
			defer direct.Close()
			keepAsking(user, "direct", func(verb, key string) (any, error) { return direct.Do(s.ctx, verb, key) })
		})
		load.Go(func() {
			defer stock.Close()
			keepAsking(user, "gateway", func(verb, key string) (any, error) { return stock.Do(s.ctx, verb, key).Result() })
		})
	}

	reloads := map[string]int{}
	publish := func(logs ...string) {
		v.publish()
		for _, n := range s.Nodes() {
			logs = append(logs, n.Log)
		}
		for _, log := range logs {
			reloads[log]++
			devtest.Must(t, devcluster.Until(s.ctx, 20*time.Millisecond, func() error {
				if text := v.read("", log); strings.Count(text, "reloaded the") < reloads[log] {
					return fmt.Errorf("reload %d is not in:\n%s", reloads[log], text)
				}
				return nil
			}))
		}
	}
	for _, role := range roles {
		v.files[role+".next.password"] = rand.Text()
	}
	publish()
	passwords.Store("shop", s.run("user rotate shop"))
	for _, role := range roles {
		passwords.Store(role, v.files[role+".next.password"])
	}
	trust(v.read(before, "ca.crt") + v.read(after, "ca.crt"))
	publish(gatewayLog)
	v.takeCertificates(after)
	publish(gatewayLog)
	s.run("user revoke shop --old-passwords")
	oldPassword := v.files["write.password"]
	for _, role := range roles {
		v.files[role+".password"] = v.files[role+".next.password"]
		delete(v.files, role+".next.password")
	}
	publish()
	// A password that the gateway has never seen makes it dial the nodes afresh.
	passwords.Store("shop", s.run("user rotate shop"))
	trust(v.read(after, "ca.crt"))
	publish(gatewayLog)
	over.Store(true)
	load.Wait()
	t.Log(served.Load(), "requests")

	_, err := s.dial("", oldPassword)
	wantError(t, err, "WRONGPASS")
	node, err := address.Parse(s.Addrs()[0])
	devtest.Must(t, err)
	for dir, welcome := range map[string]bool{before: false, after: true} {
		fellow, err := auth.LoadNode(dir)
		devtest.Must(t, err)
		config := fellow.PeerTLS()
		config.VerifyConnection = nil // It is the running node's verdict that matters.
		err = rpc.NewCaller(config).Call(s.ctx, node.Peer(), "/", nil, nil)
		if _, answered := err.(*rpc.Error); answered != welcome {
			t.Errorf("a node that should be welcome (%t) gets: %v", welcome, err)
		}
	}
	devtest.Must(t, s.WaitHealthy(s.ctx))
}
