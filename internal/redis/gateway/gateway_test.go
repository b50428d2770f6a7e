package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/knownbug"
)

var discard = slog.New(slog.DiscardHandler)

func TestEachReplyIsInItsCallersProtocol(t *testing.T) {
	_, g, c := setUp(t)
	other := call(t, g)
	for range 20 {
		other.send("GET k", "CAS.GET k")
		c.send("GET k", "HELLO 3", "GET k", "MGET k k", "MULTI", "GET k", "EXEC", "HELLO 2", "GET k")
		c.expect("nil", "[server tutti...", "null", "[null null]", "OK", "QUEUED", "[null]", "[server tutti...", "nil")
		other.expect("nil", "[[nil 0]]")
	}
}

func TestItIsOneServerToEveryLibraryThatIsNotKnownToBeSafeWithAMap(t *testing.T) {
	_, g, _ := setUp(t)
	for _, opening := range []string{"PING => PONG", "HELLO 2 => [...", "CLIENT SETINFO LIB-NAME rueidis => OK", "CLIENT SETINFO LIB-NAME go-redis2 => OK"} {
		call(t, g).script(opening + `
			CLUSTER SLOTS => ERR This instance has cluster support disabled...
			CLUSTER SHARDS => ERR This instance has cluster support disabled...
			CLUSTER NODES => ERR This instance has cluster support disabled...
			CLUSTER INFO => ERR This instance has cluster support disabled...
			CLUSTER KEYSLOT x{c} => 7365
			CONFIG GET cluster-enabled => [cluster-enabled no]`)
	}
}

func TestItIsAClusterOfOneNodeThatPretendsNothing(t *testing.T) {
	_, g, c := setUp(t)
	host, port, _ := net.SplitHostPort(g.Addrs()[0])
	c.script(fmt.Sprintf(`
		CLUSTER SLOTS => [[0 16383 [%s %s ...
		CLUSTER KEYSLOT x{c} => 7365
		CLUSTER SHARDS => ERR unknown subcommand...
		RENAME a b => CROSSSLOT...
		MULTI => OK
		SET a 1 => QUEUED
		SET b 2 => QUEUED
		EXEC => CROSSSLOT...
		SET a x => OK
		INCR a => ERR value is not an integer or out of range
		TUTTI.FRAMES => ERR this is a gateway...`, host, port))
}

func TestScanAndDBSizeCoverEveryEnsembleThroughRefusals(t *testing.T) {
	const keys = 300
	n, _, c := setUp(t)
	for i := range keys {
		c.script(fmt.Sprintf("SET k%d 1 => OK", i))
	}
	n.decide(func(earlier int) kv.Outcome {
		if earlier%5 == 0 {
			return kv.Moved
		}
		return kv.Done
	})
	c.script(fmt.Sprint("DBSIZE => ", keys))
	found, cursor := map[string]bool{}, "0"
	for done := false; !done; done = cursor == "0" {
		c.send("SCAN " + cursor + " MATCH k1*")
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(c.reply()))
		cursor = words[0]
		for _, key := range words[1:] {
			found[key] = true
		}
	}
	if len(found) != 111 {
		t.Errorf("found %d keys that start with k1", len(found))
	}
}

func TestAScanOfOneTagAsksOnlyItsEnsemble(t *testing.T) {
	n, _, c := setUp(t)
	c.script("SET {row7}:a 1 => OK\nSET {row8}:a 1 => OK")
	var asked atomic.Int32
	n.decide(func(int) kv.Outcome {
		asked.Add(1)
		return kv.Done
	})
	c.script("SCAN 0 MATCH {row7}:* COUNT 1000 => [0 [{row7}:a]]\nSCAN 0 MATCH {row8}:* COUNT 1000 => [0 [{row8}:a]]")
	if asked.Load() != 2 {
		t.Errorf("two scans made %d requests", asked.Load())
	}
}

func get(t *testing.T, client *http.Client, url, password string) (int, string) {
	request, err := http.NewRequest("GET", url, nil)
	must(t, err)
	request.SetBasicAuth("", password)
	response, err := client.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func TestItStartsBeforeTheCluster(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	g := startGateway(t, Config{Addrs: []string{l.Addr().String()}, HTTP: "127.0.0.1:0"})
	status := func(path string) int {
		code, _ := get(t, http.DefaultClient, "http://"+g.listeners.http.Addr().String()+path, "")
		return code
	}
	c := call(t, g)
	c.script("PING => PONG\nSET k 1 => NOTAPPLIED no leader...")
	if status("/healthz") != http.StatusOK || status("/readyz") != http.StatusServiceUnavailable {
		t.Error("without a cluster, the gateway should be alive and not ready")
	}
	startNode(t, l, nil)
	await(t, "the gateway is ready", func() bool { return status("/readyz") == http.StatusOK })
	c.script("GET k => nil")
}

// beginStop returns when the gateway has begun to stop.
func beginStop(t *testing.T, g *Gateway) <-chan error {
	stopped := make(chan error, 1)
	go func() { stopped <- g.Stop() }()
	await(t, "the port has closed", func() bool {
		probe, err := net.Dial("tcp", g.Addrs()[0])
		if err == nil {
			probe.Close()
		}
		return err != nil
	})
	return stopped
}

func TestAStopAnswersWhatHasBeenRead(t *testing.T) {
	n, g, c := setUp(t)
	n.always(kv.Electing)
	c.send("INCR k")
	await(t, "the write has been tried", func() bool { return n.seen() > 0 })
	stopped := beginStop(t, g)
	n.always(kv.Done)
	c.expect("1", "closed")
	must(t, <-stopped)
}

// A wait reads by calls that cannot be cancelled, so each must be bounded by the stop as well.
func TestAWaitReadsNothingOnceAStopsTimeIsUp(t *testing.T) {
	n, g, c := setUp(t)
	c.script("SET k 1 => OK")
	n.inTurn(kv.Electing) // Only a read that has time for a second try can succeed.
	g.stoppedAt.Store(new(time.Now().Add(-answerWithin)))
	before := n.seen()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := client.Dial(ctx, client.Options{Addrs: []string{n.addr}})
	must(t, err)
	defer cluster.Close()
	if _, err := (&caller{gateway: g}).readForWait(ctx, cluster, []string{"k"}); err == nil {
		t.Errorf("it was served, after %d tries", n.seen()-before)
	}
}

func TestAUnixSocketReplacesOnlyADeadOne(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "") // The test's own directory can be too long for a socket's path.
	must(t, err)
	defer os.RemoveAll(dir)
	cfg := Config{Addrs: []string{startNode(t, listenAnywhere(t), nil).addr}, Socket: filepath.Join(dir, "socket")}
	dead, err := net.ListenUnix("unix", &net.UnixAddr{Name: cfg.Socket})
	must(t, err)
	dead.SetUnlinkOnClose(false)
	dead.Close()

	g := startGateway(t, cfg)
	if _, err := Start(cfg); err == nil {
		t.Error("a second gateway took a socket that is in use")
	}
	call(t, g).script("INCR k => 1")
}

func TestItIsClosedBeyondLoopback(t *testing.T) {
	for name, cfg := range map[string]Config{
		"nothing":              {Listen: "0.0.0.0:0"},
		"an open cluster":      {Listen: ":0", TLS: new(tls.Config)},
		"passwords in clear":   {Listen: "0.0.0.0:0", ClusterTLS: new(tls.Config)},
		"only HTTP is exposed": {Listen: "127.0.0.1:0", HTTP: "0.0.0.0:0"},
	} {
		cfg.Addrs = []string{"127.0.0.1:1"}
		_, err := Start(cfg)
		if _, refused := errors.AsType[Refusal](err); !refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestACallerHasJustItsOwnRights(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, auth.Generate(dir, []string{"127.0.0.1", "localhost"}, time.Hour))
	credentials, err := auth.LoadNode(dir)
	must(t, err)
	caFile, _ := auth.ClientFiles(dir, auth.Read)
	trust, err := auth.ClientTLS(caFile)
	must(t, err)
	grants := map[string]*auth.Grant{"r": auth.NewGrant(auth.Rights{Role: auth.Read}), "w": auth.NewGrant(auth.Rights{Role: auth.Write})}
	n := startNode(t, tls.NewListener(listenAnywhere(t), credentials.PublicTLS()), func(_, password string) *auth.Grant {
		if grant := grants[password]; grant != nil && !grant.Revoked() {
			return grant
		}
		return nil
	})
	must(t, auth.GenerateGateway(dir, []string{"127.0.0.1", "localhost"}, time.Hour))
	certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, "gateway.crt"), filepath.Join(dir, "gateway.key"))
	must(t, err)
	own := &tls.Config{Certificates: []tls.Certificate{certificate}}
	g := startGateway(t, Config{Addrs: []string{n.addr}, ClusterTLS: trust, TLS: own, HTTP: "127.0.0.1:0"})
	_, port, _ := net.SplitHostPort(g.Addrs()[0])
	addr := "localhost:" + port

	callTLS(t, addr, trust).script("AUTH w => OK\nSET k 1 => OK\nCLIENT SETINFO LIB-NAME go-redis => OK\nCLUSTER SLOTS => [[0 16383 [localhost ...")
	c := callTLS(t, addr, trust)
	c.script(`
		GET k => NOAUTH...
		DBSIZE => NOAUTH...
		AUTH guess => WRONGPASS...
		GET k => NOAUTH...
		HELLO 2 AUTH default r => [server tutti...
		GET k => 1
		SET k 2 => NOPERM...
		MULTI => OK
		SET k 2 => NOPERM...
		EXEC => EXECABORT...`)
	c.send("SET k 2", "AUTH w", "INCR k", "AUTH r", "INCR k", "RESET", "GET k")
	c.expect("NOPERM...", "OK", "2", "OK", "NOPERM...", "RESET", "NOAUTH...")

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	url := "https://" + g.listeners.http.Addr().String()
	if code, _ := get(t, web, url+"/metrics", "guess"); code != http.StatusUnauthorized {
		t.Errorf("a stranger's /metrics got %d", code)
	}
	if _, body := get(t, web, url+"/metrics", "r"); !strings.Contains(body, `tutti_errors_total{code="NOPERM"} 4`) {
		t.Errorf("/metrics has:\n%s", body)
	}
	await(t, "the gateway is ready", func() bool {
		code, _ := get(t, web, url+"/readyz", "")
		return code == http.StatusOK
	})

	const returnOneSHA = "930269f31393d0be681588b6ab08dccee7d6bb67"
	c.script(`
		AUTH w => OK
		SCRIPT LOAD return(1) => ` + returnOneSHA + `
		AUTH r => OK
		SCRIPT FLUSH => NOPERM...
		SCRIPT EXISTS ` + returnOneSHA + ` => [1]
		AUTH w => OK
		SCRIPT FLUSH => OK`)

	grants["w"].Revoke()
	c.expect("NOAUTH this connection's user or password has been revoked...")
	await(t, "a withdrawn password opens nothing", func() bool {
		time.Sleep(trustFor / 4)
		late := callTLS(t, addr, trust)
		late.send("AUTH w")
		return strings.HasPrefix(late.reply(), "WRONGPASS")
	})
}

// A first login cannot be told from a first guess, and the cluster checks only so many guesses a second.
func TestKnownA16GuessesFromEverNewAddressesKeepAFirstLoginOut(t *testing.T) {
	t.Parallel()
	n, trust := startSecureNode(t)
	accounts := startGateway(t, Config{Addrs: []string{n.addr}, ClusterTLS: trust}).accounts
	login := func(from int, password string, patience time.Duration) *wire.Error {
		_, err := accounts.login(time.Now().Add(patience), netip.AddrFrom4([4]byte{10, 0, byte(from >> 8), byte(from)}), "default", password)
		return err
	}
	var guessing sync.WaitGroup
	defer guessing.Wait()
	// The node checks 50 a second, so these would take it 40 s.
	const guesses = 2000
	for from := range guesses {
		guessing.Go(func() { login(1+from, fmt.Sprint("wrong", from), 3*answerWithin) })
	}
	await(t, "the guesses are in line", func() bool {
		accounts.guessers.mu.Lock()
		defer accounts.guessers.mu.Unlock()
		return len(accounts.guessers.sources) == guesses
	})
	var failure error
	if refusal := login(0, "right", answerWithin); refusal != nil {
		failure = errors.New(refusal.String())
	}
	knownbug.Expect(t, "A16", failure)
}

func TestAFlushThatNeverBeganSaysThatNothingWasDeleted(t *testing.T) {
	t.Parallel()
	g := startGateway(t, Config{Addrs: []string{listenAnywhere(t).Addr().String()}})
	call(t, g).script("CLIENT SETINFO LIB-NAME go-redis => OK\nFLUSHALL => NOTAPPLIED...")
}
