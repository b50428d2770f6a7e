package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"
	apps "k8s.io/api/apps/v1"

	"github.com/brightgate/tutti/client"
)

// An application counts, through its sidecar and with the Go client. So each reply shows whether any write
// has been lost or repeated.
type application struct {
	*pod
	counters []*counter
}

const keysPerCounter = 200

type counter struct {
	name    string
	incr    func(key string) (any, error)
	done    int64
	slowest time.Duration
}

func (c *counter) next() error {
	began := time.Now()
	got, err := c.incr(fmt.Sprint(c.name, ":", c.done%keysPerCounter))
	c.slowest = max(c.slowest, time.Since(began))
	if want := c.done/keysPerCounter + 1; err != nil || got != want {
		return fmt.Errorf("request %d of %s got %v and not %d: %v", c.done, c.name, got, want, err)
	}
	c.done++
	return nil
}

func (c *cluster) startApplication() *application {
	deployment := manifests[*apps.Deployment](c.t)[0]
	a := &application{pod: c.startPod(deployment.Name, deployment.Spec.Template, c.freshIP(), map[string]string{})}
	a.awaitSidecar()
	ctx, password, roots := c.t.Context(), string(c.secrets["tutti-passwords"]["write.password"]), x509.NewCertPool()
	roots.AppendCertsFromPEM(c.secrets["tutti-tls"]["ca.crt"])
	own, err := client.Dial(ctx, client.Options{Addrs: []string{c.address()}, TLS: &tls.Config{RootCAs: roots}, Password: password})
	must(c.t, err)
	stock := redis.NewClient(&redis.Options{Addr: "127.0.0.1:6379", Dialer: a.dial, Password: password, MaxRetries: -1})
	for i := range 4 {
		a.counters = append(a.counters,
			&counter{name: fmt.Sprint("go", i), incr: func(key string) (any, error) { return own.Do(ctx, "INCR", key) }},
			&counter{name: fmt.Sprint("sidecar", i), incr: func(key string) (any, error) { return stock.Incr(ctx, key).Result() }})
	}
	return a
}

// awaitSidecar waits as the kubelet does before it starts the application, which must then be able to connect.
func (a *application) awaitSidecar() {
	if probe := a.main.StartupProbe; probe != nil {
		a.eventually(func() error { return a.command(probe.Exec.Command[1:]...).Run() })
	}
	conn, err := a.dial(a.t.Context(), "tcp", "127.0.0.1:6379")
	must(a.t, err)
	conn.Close()
}

// dial opens a connection from inside the pod.
func (p *pod) dial(ctx context.Context, network, addr string) (conn net.Conn, err error) {
	namespace, err := os.Open("/run/netns/" + p.network)
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	var inside sync.WaitGroup
	inside.Go(func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			conn, err = new(net.Dialer).DialContext(ctx, network, addr)
		}
	})
	inside.Wait()
	return conn, err
}

// during keeps counting while something happens, and then goes once more through all keys. No request may fail.
func (a *application) during(happen func()) {
	var load sync.WaitGroup
	var over atomic.Bool
	for _, c := range a.counters {
		load.Go(func() {
			for left := keysPerCounter; left > 0; time.Sleep(2 * time.Millisecond) {
				if err := c.next(); err != nil {
					a.t.Error(err)
					return
				}
				if over.Load() {
					left--
				}
			}
		})
	}
	defer load.Wait()
	defer over.Store(true)
	happen()
}

func (a *application) countOnce() { a.during(func() {}) }
