//go:build audit

package main

// The scenario "contract": direct checks, without load, of promises that a record of load does not show.

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

func contract(c *Cluster) {
	w := dialGo(c, "127.0.0.1", false)
	for t := now(); codeOf(dial(c.gates[0].addr()).call("SET", "ready", "1", "PX", "1")) != "" && now()-t < 10000*ms; {
		time.Sleep(d(50))
	}
	for _, f := range []func(*Cluster, goClient){scanning, timers, refusals, deadlines, shortStalls, refusedWatch, doors, directories} {
		f(c, w)
		c.cli(patience, "status", "--healthy", "--wait", "30s")
	}
	kill(append(c.nodes, c.gates...)...)
	useNoCredentials() // It has its own.
	secured(filepath.Join(c.dir, "secured"))
}

func leaderOf(c *Cluster, w goClient, key string) *Proc {
	w.insist("GET", key)
	return procs[w.Leader(key)]
}

func scanning(c *Cluster, w goClient) {
	g := dial(c.gates[0].addr())
	for i := range 300 {
		g.call("SET", fmt.Sprint("scan", i), "1", "PX", []string{"600000", "30"}[i%2])
	}
	time.Sleep(d(40))
	found := map[any]bool{}
	for cursor := "0"; ; {
		page, _ := g.call("SCAN", cursor, "COUNT", "7").([]any)
		if !expect("P18", len(page) == 2, "SCAN failed") {
			return
		}
		for _, k := range page[1].([]any) {
			found[k] = true
		}
		if cursor = page[0].(string); cursor == "0" {
			break
		}
	}
	size := g.call("DBSIZE")
	expect("P18", len(found) == 150 && size == int64(150), "of 150 live keys and 150 that had ended, SCAN found %d and DBSIZE %v", len(found), size)
}

// timers are exact while leaders stay.
func timers(c *Cluster, w goClient) {
	changes := func() float64 { return c.total("tutti_elections_total", "tutti_handovers_total") }
	before, failures := changes(), map[string]string{}
	parallel(4, 4, func(worker int) {
		g := dial(c.gates[0].addr())
		for i := range 25 {
			key, t := fmt.Sprint("timer", worker, "-", i), now()
			v := g.call("CAS.SET", key, "0", "hold", "PX", "40")
			due, id, failure := now()+41*ms, "P9", ""
			if i%2 == 0 {
				time.Sleep(time.Duration(due - now()))
				if x := g.call("GET", key); x != nil {
					failure = fmt.Sprintf("%s is %v after its time, under one leader", key, x)
				}
				checked("P9", "holds read just after their time, under one leader", 1)
			} else {
				x := g.call("CAS.WAIT", "2000", key, fmt.Sprint(v))
				late := now() - due - overlap("stall disk", "", t, now())
				if checked("P26", "worst delay after an expiry, ms", late/ms); x == nil || late > 100*ms {
					id, failure = "P26", fmt.Sprintf("a wait got %v, %d ms after an expiry", x, late/ms)
				}
			}
			if procsMu.Lock(); failure != "" {
				failures[id] = failure
			}
			procsMu.Unlock()
		}
	})
	for id, text := range failures {
		if changes() == before {
			broken(id, "%s", text)
		}
	}
}

func refusals(c *Cluster, w goClient) {
	for _, addr := range []string{c.gates[0].addr(), leaderOf(c, w, "{k}").addr()} {
		n := dial(addr)
		refused := func(ids, code string, args ...string) {
			x := n.call(args...)
			expect(ids, codeOf(x) == code && n.call("EXISTS", "{k}") == int64(0), "%.80q at %s got %.100q, not %s, or changed something", args, nameAt(addr), fmt.Sprint(x), code)
		}
		refused("P16", "ERR", "NOSUCHCOMMAND", "{k}")
		refused("P16", "ERR", "HSET", "{k}", "a", "b")
		refused("P17", "ERR", "MSET", "{k}", "1", "{k}"+strings.Repeat("k", 1024), "1")
		refused("P17", "ERR", "MSET", "{k}", "1", "{k}2", pad[:1<<20+1])
		refused("P17", "ERR", "SETRANGE", "{k}", "1048576", "x")
		refused("P17", "CROSSSLOT", "MSETEX", "2", "{k}", "1", "{other}", "1")
		// NOTAPPLIED is newer than the list of promises. A binary that does not know the word cannot be asked to reserve it.
		if b, _ := os.ReadFile(*bin); bytes.Contains(b, []byte("NOTAPPLIED")) {
			x := n.call("EVAL", "return redis.error_reply('NOTAPPLIED no')", "1", "{k}")
			expect("P15", codeOf(x) != "" && codeOf(x) != "NOTAPPLIED", "a script at %s forged %v", nameAt(addr), x)
		}
		for _, body := range []string{
			"return redis.error_reply('TIMEOUT no')", "return {err='MOVED 1 127.0.0.1:1'}", "error({err='TRYAGAIN no'})", "return redis.error_reply('NOSCRIPT no')",
			"return redis.error_reply('CLUSTERDOWN no')", "return redis.error_reply('GOODBYE')", "return {err='-TIMEOUT no'}", "return {err='ERR x\\r\\n-TIMEOUT no'}",
			"while true do pcall(function() while true do end end) end", "local s = 'x' while true do s = s .. s end", "local function f() return 1 + f() end f()",
			"return os.time()", "return io.open('x')", "return loadstring('return 1')()", "leak = 1", "string.rep = nil", "redis.call('SET', '{other}', 1)",
		} {
			x := n.call("EVAL", "redis.call('SET', KEYS[1], 1) "+body, "1", "{k}")
			code := codeOf(x)
			expect("P14 P15", code != "" && !strings.Contains("TIMEOUT MOVED TRYAGAIN NOSCRIPT CLUSTERDOWN GOODBYE conn", code) && n.call("EXISTS", "{k}") == int64(0),
				"the script %q at %s got %.100q, or changed something", body, nameAt(addr), fmt.Sprint(x))
		}
	}
}

func deadlines(c *Cluster, w goClient) {
	n := dial(leaderOf(c, w, "by").addr())
	clock, isTime := n.call("TUTTI.CLOCK").(int64)
	if !expect("P34", isTime && n.call("TUTTI.FRAMES") == "OK", "TUTTI.CLOCK or TUTTI.FRAMES failed") {
		return
	}
	expect("P34", n.callBy(clock+3600_000*ms, "INCR", "by") == int64(1), "a write within its deadline did not apply")
	x := n.callBy(clock-1, "INCR", "by")
	v, _ := w.insist("GET", "by")
	expect("P34", codeOf(x) == "TRYAGAIN" && v == "1", "a write past its deadline got %v, and the counter is %v", x, v)
}

// callBy is call for a connection that speaks in frames, as docs/wire.md describes them.
func (c *conn) callBy(deadline int64, args ...string) any {
	const hasTerms, replyHeader = 32, 9
	body := encode(args)
	c.SetDeadline(time.Now().Add(10 * time.Second))
	binary.Write(c, binary.LittleEndian, struct {
		Length, ID                    uint32
		Flags                         uint8
		ReplyLimit                    uint32
		StartBy                       int64
		Caller, Payer, Place, Backlog uint32
	}{Length: uint32(len(body)), Flags: hasTerms, StartBy: deadline})
	c.Write(body)
	c.r.Discard(replyHeader)
	reply, err := c.read()
	if err != nil {
		return respErr("conn " + err.Error())
	}
	return reply
}

func shortStalls(c *Cluster, w goClient) {
	for _, n := range c.nodes {
		before, t := c.total("tutti_elections_total"), now()
		freeze(n)
		time.Sleep(d(120))
		thaw(n)
		took := now() - t
		if time.Sleep(d(400)); took < 140*ms && overlap("stall disk", "", t, now()) == 0 {
			expect("P56", c.total("tutti_elections_total") == before, "a stall of %d ms of %s caused elections", took/ms, n)
		}
	}
}

// refusedWatch needs ioredis, which .ci/install-clients installs. It has the name with which release 0.4.0 let it watch,
// and goes on whatever its WATCH is told.
func refusedWatch(c *Cluster, w goClient) {
	modules, _ := filepath.Abs(filepath.Join(*root, "lab/clients/testdata/node_modules/ioredis"))
	if _, err := os.Stat(modules); err != nil {
		logf("no ioredis, so P42 is not checked")
		return
	}
	g := c.gates[1]
	cmd := exec.Command("timeout", "30", "node", "-e", `const r = new (require(process.argv[1]))(+process.argv[2], {connectionName: 'keeps-watch', password: process.argv[3]}); r.on('error', () => {});
		(async () => { console.log(await r.watch('seat').catch(() => 'refused')); await new Promise(go => process.stdin.once('data', go));
		console.log(await r.multi().set('seat', 'ann').exec() ? 'applied' : 'refused'); process.exit() })().catch(() => { console.log('refused'); process.exit() })`, modules, itoa(g.port), login.password)
	in, _ := cmd.StdinPipe()
	pipe, _ := cmd.StdoutPipe()
	must(cmd.Start())
	defer cmd.Wait()
	lines := bufio.NewScanner(pipe)
	lines.Scan()
	expect("P42", lines.Text() == "refused", "the WATCH of ioredis got %q", lines.Text())
	w.insist("SET", "seat", "bob", "NX")
	in.Write([]byte("go\n"))
	lines.Scan()
	owner, _ := w.insist("GET", "seat")
	expect("P42", lines.Text() == "refused" && owner == "bob", "after a WATCH, the transaction of ioredis was %s, and the seat is %v's", lines.Text(), owner)
}

func request(c *http.Client, method, url string, headers ...string) int {
	r, _ := http.NewRequest(method, url, strings.NewReader("{}"))
	for i := 0; i < len(headers); i += 2 {
		if r.Header.Set(headers[i], headers[i+1]); headers[i] == "Host" {
			r.Host = headers[i+1]
		}
	}
	answer, err := c.Do(r)
	if err != nil {
		return 0
	}
	answer.Body.Close()
	return answer.StatusCode
}

// doors tries what a browser or a tunnel might, where there are no credentials.
func doors(c *Cluster, w goClient) {
	if login.tls != nil {
		return
	}
	p := c.nodes[0]
	for _, p := range []*Proc{p, c.gates[0]} {
		alive, _ := p.get("/healthz")
		ready, _ := p.get("/readyz")
		expect("P82", alive == 200 && ready == 200, "a healthy %s says %d and %d", p, alive, ready)
	}
	url := fmt.Sprintf("http://127.0.0.1:%d", p.port+2)
	code := request(&web, "POST", url+"/v1/rebalance", "Origin", "http://evil.example", "Sec-Fetch-Site", "cross-site")
	expect("P87", code == 403, "a cross-origin POST got %d", code)
	code = request(&web, "GET", url+"/v1/views", "Host", "evil.example")
	expect("P87", code >= 400, "a foreign host name got %d", code)
	n := dial(leaderOf(c, w, "web").addr())
	n.Write([]byte("POST / HTTP/1.1\r\nHost: x\r\n\r\nSET web 1\r\n"))
	time.Sleep(d(100))
	v, _ := w.insist("GET", "web")
	expect("P87", v == nil, "a command in the body of an HTTP request was run")

	far := leaderOf(c, w, "tunnel")
	near := c.nodes[b2i(far == p)]
	for _, to := range []string{c.gates[0].addr(), fmt.Sprintf("127.0.0.1:%d", far.port+2)} {
		x := dial(near.addr()).call("TUTTI.TUNNEL", to)
		expect("P90", codeOf(x) != "", "a tunnel to %s got %v", to, x)
	}
	n = dial(near.addr())
	expect("P90", n.call("TUTTI.TUNNEL", far.addr()) == "OK" && n.greet(far) && n.call("GET", "tunnel") == nil, "a tunnel to a member does not work")
	expect("P90", codeOf(n.call("TUTTI.TUNNEL", near.addr())) != "", "a tunnel was opened through a tunnel")

	for _, args := range [][]string{{"serve", "--name", "open", "--data", filepath.Join(c.dir, "open"), "--listen", "0.0.0.0:17000", "--advertise", "127.0.0.1:17000"}, {"gateway", "--addr", c.address(c.addrs()), "--listen", "0.0.0.0:17010"}} {
		out, code := tutti(3*time.Second, args...)
		expect("P83", code > 0, "tutti %v ran without credentials: %s", args, oneLine(out))
	}
}

func directories(c *Cluster, w goClient) {
	c.cli(patience, "init", "--ensembles", "4")
	v, _ := w.insist("GET", "scan0")
	expect("P77", v == "1" && dialGo(c, "127.0.0.1", false).Ensembles() == c.ens, "a second init changed the cluster")
	p := c.nodes[0]
	p.snapshot()
	out, code := tutti(10*time.Second, append([]string{"serve", "--name", p.name, "--data", p.snaps[0], "--listen", "127.0.0.1:17020", "--join", c.nodes[1].addr()}, nodeFlags...)...)
	expect("P77", code == 78, "a copied directory at another address ended with %d: %s", code, oneLine(out))

	backup := filepath.Join(c.dir, "backup")
	if out, code := c.cli(patience, "backup", backup); !expect("P79", code == 0, "backup: %s", out) {
		return
	}
	files, _ := filepath.Glob(backup + "/*")
	for _, f := range files[:min(len(files), 6)] {
		if b, _ := os.ReadFile(f); len(b) > 0 && !strings.HasSuffix(f, ".json") {
			b[len(b)/2] ^= 1
			os.WriteFile(f, b, 0o600)
			_, code := tutti(patience, "restore", "--check", backup)
			expect("P80", code != 0, "a bit flipped in %s was not noticed", filepath.Base(f))
			b[len(b)/2] ^= 1
			os.WriteFile(f, b, 0o600)
		}
	}
}

func credentials(dir string, flags ...string) (trust *tls.Config, password map[string]string) {
	if out, code := tutti(patience, append([]string{"certs", "--dir", dir}, flags...)...); code != 0 {
		must(fmt.Errorf("certs: %s", out))
	}
	read := func(name string) string {
		b, _ := os.ReadFile(filepath.Join(dir, name))
		return strings.TrimSpace(string(b))
	}
	trust = &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM([]byte(read("ca.crt")))
	return trust, map[string]string{"read": read("read.password"), "write": read("write.password"), "admin": read("admin.password")}
}

// secured checks the roles on a cluster with credentials.
func secured(dir string) {
	keys := filepath.Join(dir, "credentials")
	trust, password := credentials(keys)
	ca := filepath.Join(keys, "ca.crt")
	c := scenario{nodes: 3, ens: 4, flags: "--credentials " + keys}.create(dir, 18000)
	as := func(role string, args ...string) (string, int) {
		return c.cli(patience, append(args, "--ca", ca, "--password-file", filepath.Join(keys, role+".password"))...)
	}
	if out, code := as("admin", "init", "--expect", "3", "--peers", "3", "--ensembles", "4"); code != 0 {
		must(fmt.Errorf("init: %s", out))
	}
	start(c.addGateway("--ca", ca))
	w, err := client.Dial(context.Background(), client.Options{Addrs: []string{c.address(c.addrs())}, TLS: trust, Password: password["write"]})
	must(err)
	leader := leaderOf(c, goClient{Client: w}, "k")
	for _, p := range []*Proc{leader, c.gates[0]} {
		ids := map[bool]string{true: "P84", false: "P51"}[p == leader]
		open := func(role string) *conn {
			n := dialNameless("127.0.0.1", p.addr(), false)
			if p == leader {
				s, err := tls.Dial("tcp", p.addr(), trust)
				must(err)
				n = wrap(s)
				n.greet(p)
			}
			for t := now(); role != "" && n.call("AUTH", password[role]) != "OK" && now()-t < 5000*ms; {
				time.Sleep(d(500))
			}
			return n
		}
		expect(ids, open("write").call("SET", "k", "1") == "OK" && open("read").call("GET", "k") == "1", "%s does not serve the right roles", p)
		for _, cmd := range [][]string{{"GET", "k"}, {"SET", "k", "2"}, {"CLUSTER", "SLOTS"}, {"INFO"}, {"SUBSCRIBE", "watch:"}, {"TUTTI.MAP"}, {"TUTTI.STREAM", ""}, {"EVAL", "return 1", "0"}} {
			x := open("").call(cmd...)
			expect(ids, codeOf(x) != "", "a stranger's %v at %s got %v", cmd, p, x)
		}
		for _, cmd := range [][]string{{"SET", "k", "2"}, {"GETDEL", "k"}, {"GETEX", "k", "PX", "1"}, {"BITFIELD", "k", "SET", "u8", "0", "50"}, {"EVAL", "return redis.call('DEL', KEYS[1])", "1", "k"},
			{"ONCE", "{k}r", "DEL", "k"}, {"CAS.DO", "{k}r", "DEL", "k"}, {"CAS.DO", "r", "DEL", "k"}, {"MSET", "k", "2", "other", "2"}, {"TUTTI.EXEC", "3", "SET", "k", "2"}} {
			n := open("read")
			n.call(cmd...)
			n.do(5*time.Second, []string{"MULTI"}, cmd, []string{"EXEC"})
			expect(ids, open("read").call("GET", "k") == "1", "a reader's %v at %s changed the key", cmd, p)
		}
		as("admin", "user", "add", "shop", "--role", "write", "--prefix", "{k}", "--new-password-file", filepath.Join(keys, "read.password"))
		shop := open("")
		expect("P109", shop.call("AUTH", "shop", password["read"]) == "OK" && shop.call("SET", "{k}own", "2") == "OK", "%s does not serve a named user", p)
		for _, cmd := range [][]string{{"GET", "k"}, {"RENAME", "{k}own", "k"}, {"CAS.WAIT", "0", "k", "0"}, {"SUBSCRIBE", "watch:k"}, {"EVAL", "return redis.call('DEL', 'k')", "1", "{k}own"},
			{"ONCE", "{k}r", "DEL", "k"}, {"ONCE", "r{k}", "DEL", "{k}own"}, {"CAS.DO", "{k}r", "IFEQ", "k", "1", "DEL", "{k}own"}, {"POOL.TAKE", "p{k}", "{k}c", "1", "OF", "1"}, {"POOL.GET", "p{k}"}} {
			x, onlyAtGateways := shop.call(cmd...), cmd[0] == "CAS.WAIT" || cmd[0] == "SUBSCRIBE"
			expect("P109", codeOf(x) == "NOPERM" || codeOf(x) != "" && onlyAtGateways && p == leader, "a confined user's %v at %s got %v", cmd, p, x)
		}
		// The same command succeeds for a user who differs only in having no prefix.
		as("admin", "user", "add", "free", "--role", "write", "--new-password-file", filepath.Join(keys, "read.password"))
		for user, may := range map[string]bool{"free": true, "shop": false} {
			to := filepath.Join(dir, user+p.name)
			out, code := as("read", "backup", to, "--user", user)
			files, _ := filepath.Glob(to + "/*.keys")
			expect("P109", (code == 0) == may && (files != nil) == may && (may || strings.Contains(out, "prefix")), "the backup of %s ended with %d, and %d files: %s", user, code, len(files), oneLine(out))
		}
		as("admin", "user", "rotate", "free", "--new-password-file", filepath.Join(keys, "write.password"))
		logsIn := func(role string) bool { return open("").call("AUTH", "free", password[role]) == "OK" }
		expect("P121", logsIn("read") && logsIn("write"), "%s does not take both of a user's passwords", p)
		as("admin", "user", "revoke", "free", "--old-passwords")
		expect("P121", until(5*time.Second, func() bool { return !logsIn("read") }) && logsIn("write"), "%s does not take just a user's new password", p)
		as("admin", "user", "revoke", "free")
		expect("P109", shop.call("GET", "{k}own") == "2", "%s has changed a key in a request that it refused, or has dropped the wrong user", p)
		as("admin", "user", "revoke", "shop")
		expect("P109", shop.call("GET", "{k}own") != "2", "%s serves a revoked user", p)
		expect("P109", until(5*time.Second, func() bool { return codeOf(shop.call("PING")) == "conn" }), "%s keeps a revoked user's connection open", p)

		n, tries := open(""), 0
		for tries < 10 && codeOf(n.call("AUTH", "wrong")) == "WRONGPASS" {
			tries++
		}
		expect("P89", tries <= 5 && open("read").call("GET", "k") == "1", "%s took %d wrong passwords on one connection, or locked a reader out", p, tries)
	}

	https := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: 5 * time.Second}
	for _, path := range []string{"/metrics", "/v1/views", "/"} {
		url := fmt.Sprintf("https://127.0.0.1:%d%s", leader.port+2, path)
		expect("P84", request(https, "GET", url) == 401 && request(https, "GET", url, "Authorization", "Bearer "+password["read"]) == 200, "%s is open to strangers, or closed to readers", path)
	}
	for _, args := range [][]string{{"rebalance"}, {"drain", "n0"}, {"remove", "n0"}, {"prefer", "n0"}, {"recover", "--lost", "n0"}, {"set", "--heal-after", "1h"}} {
		out, code := as("write", args...)
		expect("P84", code > 0, "a writer ran tutti %v: %s", args, oneLine(out))
	}
	peerPort := fmt.Sprintf("127.0.0.1:%d", leader.port+1)
	expect("P86", request(https, "GET", "https://"+peerPort+"/") == 0, "the peer port answers a caller without a certificate")

	l, err := net.Listen("tcp", "127.0.0.1:17102")
	must(err)
	called := make(chan bool, 1)
	go func() { _, err := l.Accept(); called <- err == nil }()
	tutti(5*time.Second, "status", "--addr", "127.0.0.1:17100", "--password-file", filepath.Join(keys, "read.password"))
	_, err = client.Dial(context.Background(), client.Options{Addrs: []string{c.address([]string{"127.0.0.1:17102"})}, Password: "secret", Timeout: d(300)})
	l.Close()
	expect("P85", !<-called && err != nil, "a caller with a password and no TLS connected")
	for _, p := range append(c.nodes, c.gates...) {
		b, _ := os.ReadFile(p.logPath())
		for role, secret := range password {
			expect("P85", !strings.Contains(string(b), secret), "%s logged the %s password", p, role)
		}
	}
}
