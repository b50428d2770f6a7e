//go:build audit

package main

// The clients that send a group's requests: a plain RESP client, to a gateway or with the cluster's name to the nodes, and the Go client.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/brightgate/tutti/client"
	"golang.org/x/sys/unix"
)

// A value is its id, padded to a size that the id's low bits give. Reads verify every byte.
var (
	pad = func() string {
		b := make([]byte, 2<<20)
		for i := range b {
			b[i] = byte(rand.IntN(256))
		}
		return string(b)
	}()
	sizes  = [4]int{0, 300, 6 << 10, 1 << 20}
	nextID atomic.Int64
)

func itoa[N int | int64](n N) string { return strconv.FormatInt(int64(n), 10) }
func atoi(x any) int64               { n, _ := strconv.ParseInt(fmt.Sprint(x), 10, 64); return n }
func newID(class int) int64          { return nextID.Add(1)*4 + int64(class) }
func value(id int64) string {
	s := itoa(id) + ":"
	if n := sizes[id&3]; n > 0 {
		at := int(id * 7919 % (1 << 20))
		return s + pad[at:at+n-len(s)]
	}
	return s
}
func idOf(x any) int64 {
	if x == nil {
		return 0
	}
	s, _ := x.(string)
	head, _, _ := strings.Cut(s, ":")
	if id := atoi(head); id > 0 && value(id) == s {
		return id
	}
	return -1
}

func slotOf(tag string) int {
	var crc uint16
	for i := range len(tag) {
		crc ^= uint16(tag[i]) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc) % 16384
}
func keyOf(tag string, i int) string { return "{" + tag + "}" + string(rune('a'+i)) }

func (m Micro) args(tag string) []string {
	name := map[string]string{"get": "MGET", "casget": "CAS.GET", "casset": "CAS.SET", "casdel": "CAS.DEL", "wait": "CAS.WAIT", "keepttl": "MSETEX"}[m.Op]
	if name == "" {
		name = strings.ToUpper(m.Op)
	}
	a := []string{name}
	if name == "MSETEX" {
		a = append(a, itoa(len(m.K)))
	} else if m.Op == "wait" {
		a = append(a, itoa(m.PX))
	}
	for j, i := range m.K {
		if a = append(a, keyOf(tag, i)); m.Ver != nil {
			a = append(a, itoa(m.Ver[j]))
		}
		if m.V != 0 {
			a = append(a, value(m.V))
		}
	}
	if m.Cond != "" {
		if a = append(a, m.Cond); m.Cond[0] == 'I' {
			a = append(a, value(m.Old))
		}
	}
	switch {
	case m.Op == "pexpire":
		return append(a, itoa(m.PX))
	case m.Op == "keepttl":
		return append(a, "KEEPTTL")
	case m.Op == "copy":
		return append(a, "REPLACE")
	case m.PX > 0 && m.Op != "wait":
		return append(a, "PX", itoa(m.PX))
	}
	return a
}

func (m Micro) result(x any) (r Res) {
	defer func() {
		if recover() != nil {
			broken("P16", "%v was answered %.200q", m, fmt.Sprint(x))
			r = Res{N: -99, Vals: make([]int64, NK), Vers: make([]int64, NK)}
		}
	}()
	switch {
	case m.Op == "get":
		for j := range m.K {
			r.Vals = append(r.Vals, idOf(x.([]any)[j]))
		}
	case m.Op == "casget" || m.Op == "wait" && x != nil:
		for j := range m.K {
			p := x.([]any)[j].([]any)
			r.Vals, r.Vers = append(r.Vals, idOf(p[0])), append(r.Vers, p[1].(int64))
		}
		r.N = b2i(m.Op == "wait")
	case m.Op == "getset" || m.Op == "getdel":
		r.Vals = []int64{idOf(x)}
	case x == "OK":
		r.N = 1
	case x != nil:
		r.N = x.(int64)
	}
	return r
}

// script runs the commands in its arguments, and then fails if it was asked to.
const script = `local out, i = {}, 2
while i <= #ARGV do local n = tonumber(ARGV[i]); out[#out+1] = redis.call(unpack(ARGV, i+1, i+n)); i = i+n+1 end
if ARGV[1] == 'raise' then error('asked to fail') end
if ARGV[1] == 'reply' then return redis.error_reply('SOLDOUT asked to fail') end
return out`

var scriptSHA = fmt.Sprintf("%x", sha1.Sum([]byte(script)))

func (o *Op) scriptArgs(tag string, bySHA bool) []string {
	a := []string{"EVAL", script, "1", keyOf(tag, 0), "ok"}
	if bySHA {
		a[0], a[1] = "EVALSHA", scriptSHA
	}
	if !o.writes() && rand.IntN(2) == 0 {
		a[0] += "_RO"
	}
	if o.Via == "fail" {
		a[4] = pick("raise", "reply")
	}
	for _, m := range o.M {
		args := m.args(tag)
		a = append(append(a, itoa(len(args))), args...)
	}
	return a
}

// answer fills in a request's replies.
func (o *Op) answer(x any) {
	if o.Out, o.R = OK, nil; o.Via == "" {
		o.R = []Res{o.M[0].result(x)}
		return
	}
	if o.Via == "fail" {
		broken("P14", "a script that fails was answered %v", x)
	}
	list, _ := x.([]any)
	for _, m := range o.M {
		if len(list) == 0 {
			o.R = append(o.R, m.result(respErr("too few replies")))
		} else {
			o.R, list = append(o.R, m.result(list[0])), list[1:]
		}
	}
}

// record adds a request to its group's history, and to the record of answers.
func (o *Op) record(g *Group, from int64, patience time.Duration) {
	a := &Answer{Who: o.Who, At: o.At, What: o.Via, Call: o.Call, From: from, Ret: o.Ret, Patience: int64(patience), Write: o.writes(), Ordinary: true}
	if a.What == "" {
		a.What = o.M[0].Op
	}
	if o.Out != OK && o.Err != "asked" {
		a.Code = o.Err
	}
	size := 0
	for n, m := range o.M {
		size += len(m.K) * (sizes[m.V&3] + sizes[m.Old&3])
		a.Changed = a.Changed || o.Out == OK && m.V != 0 && o.R[n].N > 0
		if m.Op == "wait" {
			if a.From += m.PX * ms; o.Out == OK && o.R[0].N == 0 && o.Ret-o.Call < m.PX*ms {
				broken("P25", "null came before its time: %v", o)
			}
		}
		a.Ordinary = a.Ordinary && m.Op != "wait" && size < 1800 && g.small
	}
	observe(a)
	g.add(o)
}

type respErr string

// code gives ERR for both forms of that word.
func (e respErr) code() string {
	code, _, _ := strings.Cut(string(e), " ")
	return cmp.Or(map[string]string{"REFUSED": "ERR"}[code], code)
}
func codeOf(x any) string { e, _ := x.(respErr); return e.code() }

type conn struct {
	net.Conn
	r      *bufio.Reader
	sent   int64 // when the last request had been written
	loaded bool  // the script was loaded on this connection
}

// login is set in a scenario with credentials. Nodes then need TLS, and gateways only the password.
var login struct {
	tls             *tls.Config
	password, admin string
}

var outOfPorts sync.Once

// bindNoPort leaves the choice of a port to connect, which can use one again whose last connection has closed. bind waits a minute for that.
func bindNoPort(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { must(unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)) })
}

// dialer returns a way to connect from an address of its own, directly or through the proxies.
func dialer(from string, proxied bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, addr string) (net.Conn, error) {
		dialer, secure := &net.Dialer{Timeout: 2 * time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}, Control: bindNoPort}, login.tls != nil && nameAt(addr)[0] != 'g'
		if proxied {
			_, port, _ := net.SplitHostPort(addr)
			addr = "127.0.0.1:" + itoa(atoi(port)+5)
		}
		if secure {
			return (&tls.Dialer{NetDialer: dialer, Config: login.tls}).DialContext(ctx, "tcp", addr)
		}
		return dialer.DialContext(ctx, "tcp", addr)
	}
}
func wrap(c net.Conn) *conn { return &conn{Conn: c, r: bufio.NewReader(c)} }
func dialFrom(from, addr string, proxied bool) *conn {
	c := dialNameless(from, addr, proxied)
	if c != nil && !c.greet(procAt(addr)) {
		c.Close()
		return nil
	}
	return c
}
func dialNameless(from, addr string, proxied bool) *conn {
	c, err := dialer(from, proxied)(context.Background(), "tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		outOfPorts.Do(func() { problem("the harness has run out of ports: %v", err) })
	}
	if err != nil {
		return nil
	}
	if n := wrap(c); login.password == "" || n.call("AUTH", login.password) == "OK" {
		return n
	}
	c.Close()
	return nil
}
func dial(addr string) *conn { return dialFrom("127.0.0.1", addr, false) }

func (c *conn) read() (any, error) {
	line, err := c.r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	body := strings.TrimSuffix(line[1:], "\r\n")
	n, _ := strconv.ParseInt(body, 10, 64)
	switch kind := line[0]; {
	case kind == '_' || n < 0 && (kind == '$' || kind == '*'):
		return nil, nil
	case kind == '+':
		return body, nil
	case kind == '-':
		return respErr(body), nil
	case kind == ':':
		return n, nil
	case kind == '$':
		b := make([]byte, n+2)
		_, err := io.ReadFull(c.r, b)
		return string(b[:n]), err
	case kind == '*' || kind == '>' || kind == '%':
		a := make([]any, n<<b2i(kind == '%'))
		for i := range a {
			if a[i], err = c.read(); err != nil {
				return nil, err
			}
		}
		return a, nil
	}
	broken("P16", "malformed reply %.100q", line)
	return nil, errors.New("malformed")
}

func encode(cmds ...[]string) []byte {
	var b bytes.Buffer
	for _, a := range cmds {
		b.WriteString("*" + itoa(len(a)) + "\r\n")
		for _, s := range a {
			b.WriteString("$" + itoa(len(s)) + "\r\n")
			b.WriteString(s)
			b.WriteString("\r\n")
		}
	}
	return b.Bytes()
}
func (c *conn) send(timeout time.Duration, cmds ...[]string) error {
	b := encode(cmds...)
	c.SetDeadline(time.Now().Add(timeout))
	_, err := c.Write(b)
	c.sent = now()
	return err
}
func (c *conn) do(timeout time.Duration, cmds ...[]string) (out []any, err error) {
	out, err = make([]any, len(cmds)), c.send(timeout, cmds...)
	for i := 0; i < len(out) && err == nil; i++ {
		out[i], err = c.read()
	}
	return out, err
}

// call sends one command. A failure of the connection comes back as the error "conn".
func (c *conn) call(args ...string) any {
	if c == nil {
		return respErr("conn refused")
	}
	return c.callWithin(10*time.Second, args)
}

func (c *conn) callWithin(patience time.Duration, args []string) any {
	out, err := c.do(patience, args)
	if err != nil {
		return respErr("conn " + err.Error())
	}
	return out[0]
}

func failureCode(err error) string {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return "gaveup"
	}
	return "conn"
}

// doer sends one request and records it.
type doer interface {
	do(g *Group, via string, m ...Micro) *Op
}

// plain is a RESP client of the nodes or of the gateways. Each has its own, often stale, idea of the leaders.
type plain struct {
	c        *Cluster
	who      string // "direct" or "gateway"
	proxied  bool
	from     string
	patience time.Duration
	conns    map[string]*conn
	route    map[int]string
}

func newPlain(c *Cluster, who string, patience time.Duration) *plain {
	return &plain{c: c, who: who, from: "127.0.0.1", patience: patience, conns: map[string]*conn{}, route: map[int]string{}}
}

// connect returns the connection on which to try a key, or nil.
func (w *plain) connect(tag string) (c *conn, addr string) {
	e := w.routeOf(tag)
	if w.route[e] == "" && w.who == "gateway" {
		w.route[e] = pick(w.c.gates...).addr()
	} else if w.route[e] == "" {
		w.route[e] = pick(w.c.addrs()...)
	}
	addr = w.route[e]
	if c = w.conns[addr]; c == nil {
		if c = dialFrom(w.from, addr, w.proxied); c == nil {
			delete(w.route, e)
			nap(1, 10)
			return nil, addr
		}
		w.conns[addr] = c
		if rand.IntN(3) == 0 {
			if out, err := c.do(w.patience, []string{"HELLO", "3"}); err != nil || codeOf(out[0]) != "" {
				w.hangUp(tag, addr)
				return nil, addr
			}
		}
	}
	return c, addr
}
func (w *plain) routeOf(tag string) int { return w.c.ensembleOf(tag) * int(b2i(w.who == "direct")) }
func (w *plain) hangUp(tag, addr string) {
	w.conns[addr].Close()
	delete(w.conns, addr)
	delete(w.route, w.routeOf(tag))
}

func (w *plain) close() {
	for _, c := range w.conns {
		c.Close()
	}
}
func (w *plain) learn(tag string, reply any) {
	if e, ok := reply.(respErr); ok && w.who == "direct" && e.code() == "MOVED" {
		w.route[w.routeOf(tag)] = strings.Fields(string(e))[2]
	} else if ok && w.who == "direct" && slices.Contains([]string{"CLUSTERDOWN", "TRYAGAIN", "NOTAPPLIED", "GOODBYE"}, e.code()) {
		delete(w.route, w.routeOf(tag))
	}
}
func (w *plain) at(addr string) string {
	if w.proxied {
		return "~" + nameAt(addr) // no promise about time holds through the proxy
	}
	return nameAt(addr)
}

func (w *plain) do(g *Group, via string, m ...Micro) (o *Op) {
	for range 3 {
		if o = w.once(g, via, m); o.Err != "MOVED" && o.Err != "NOSCRIPT" {
			break
		}
	}
	return o
}

func (w *plain) once(g *Group, via string, m []Micro) *Op {
	c, addr := w.connect(g.tag)
	o := &Op{Who: w.who, At: w.at(addr), Via: via, M: m, Out: No}
	if c == nil {
		return o
	}
	patience := w.patience
	if m[0].Op == "wait" {
		patience += d(int(m[0].PX))
	}
	cmds := [][]string{m[0].args(g.tag)}
	if via == "exec" {
		cmds = [][]string{{"MULTI"}}
		for _, x := range m {
			cmds = append(cmds, x.args(g.tag))
		}
		cmds = append(cmds, []string{"EXEC"})
	} else if via != "" {
		if !c.loaded {
			out, err := c.do(patience, []string{"SCRIPT", "LOAD", script})
			if c.loaded = out[0] == scriptSHA; err != nil {
				w.hangUp(g.tag, addr)
				return o
			}
		}
		cmds[0] = o.scriptArgs(g.tag, c.loaded && rand.IntN(2) == 0)
	}
	o.Call = now()
	out, err := c.do(patience, cmds...)
	if err != nil {
		w.hangUp(g.tag, addr)
	}
	o.Ret = now()
	defer o.record(g, c.sent, w.patience)
	last := out[len(out)-1]
	switch e, refused := last.(respErr); {
	case err != nil:
		o.Out, o.Err = Open, failureCode(err)
		// On loopback the hang-up behind a small request arrives at once. The verdict takes this back if packets were being dropped.
		if !w.proxied && len(encode(cmds...)) < 30000 && w.who == "gateway" {
			o.Out, o.Settled = HungUp, o.Ret+2*ms+1500*ms
		}
	case m[0].Op == "rename" && strings.HasPrefix(string(e), "ERR no such key"):
		o.answer(int64(0))
	case strings.Contains(string(e), "asked to fail") && via == "fail":
		o.Err = "asked"
	case refused:
		if o.Err = e.code(); o.Err == "TIMEOUT" {
			o.Out = Final
		} else if o.Err == "ERR" {
			logf("%s answered %.150q to %v", o.At, e, o.M)
		}
		for _, x := range out {
			if w.learn(g.tag, x); o.Err == "EXECABORT" && codeOf(x) != "" {
				o.Err = codeOf(x)
			}
		}
		if o.Err == "NOSCRIPT" {
			c.loaded = false
		}
	default:
		o.answer(last)
	}
	return o
}

// goClient is the product's Go client.
type goClient struct {
	*client.Client
	at       string
	timeouts []time.Duration
}

func dialGo(c *Cluster, from string, proxied bool, timeouts ...time.Duration) goClient {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cl, err := client.Dial(ctx, client.Options{Addrs: []string{c.address(c.addrs())}, Password: login.password, Dial: dialer(from, proxied)})
	must(err)
	return goClient{cl, map[bool]string{true: "~"}[proxied], timeouts}
}

func outcomeOf(err error) (Outcome, string) {
	is := func(o client.Outcome) int64 { return b2i(errors.Is(err, o)) }
	if err != nil && is(client.ErrRefused)+is(client.ErrNotApplied)+is(client.ErrUnknown)+is(client.ErrCancelled) != 1 {
		broken("P37", "this error does not wrap exactly one Outcome: %v", err)
	}
	var server client.ServerError
	switch {
	case err == nil:
		return OK, ""
	case errors.Is(err, client.ErrUnknown):
		return Final, "ErrUnknown"
	case errors.Is(err, client.ErrNotApplied) && errors.As(err, &server) && (server.Code() == "OOM" || server.Code() == "GUARDED"):
		return No, server.Code()
	case errors.As(err, &server) && server.Code() == "CANCELLED":
		return No, server.Code()
	case errors.Is(err, client.ErrNotApplied):
		return No, "ErrNotApplied"
	}
	return Open, "ErrCancelled"
}

// call runs a command that is no part of a group's history.
func (w goClient) call(timeout time.Duration, args ...string) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return w.Do(ctx, args...)
}

// insist repeats a command that is safe to repeat, for up to 20 s.
func (w goClient) insist(args ...string) (x any, err error) {
	for t := now(); now()-t < 20000*ms; nap(5, 20) {
		if x, err = w.call(5*time.Second, args...); err == nil {
			break
		}
	}
	return x, err
}

// hold sets a key that nobody else writes, with a timer of ten minutes, and returns its version.
func (w goClient) hold(key string) any {
	_, err := w.insist("SET", key, "hold", "PX", "600000")
	must(err)
	read, err := w.insist("CAS.GET", key)
	must(err)
	return read.([]any)[0].([]any)[1]
}

// confirm turns a hold into a sale, and insists for up to 20 s. A copy that ends as unknown may have been applied, and the next
// then fails to match. Only in that case is a mismatch accepted, and only if the key has this value and no timer.
func (w goClient) confirm(key string, hold any, value string) (err error) {
	var unknown error
	for t := now(); now()-t < 20000*ms; nap(5, 20) {
		var version any
		switch version, err = w.call(5*time.Second, "CAS.SET", key, fmt.Sprint(hold), value); {
		case errors.Is(err, client.ErrUnknown):
			unknown = err
		case err == nil && version != nil:
			return nil
		case err == nil:
			has, getErr := w.insist("GET", key)
			timer, ttlErr := w.insist("PTTL", key)
			account := fmt.Sprintf("version %v of %s did not match; it has %v, with the timer %v; the last unknown copy: %v", hold, key, has, timer, unknown)
			if unknown == nil || has != value || timer != int64(-1) {
				return errors.Join(errors.New(account), getErr, ttlErr)
			}
			logf("%s", account)
			return nil
		}
	}
	return err
}

func (w goClient) do(g *Group, via string, m ...Micro) *Op {
	o := &Op{Who: "go", At: w.at, Via: via, M: m}
	var keys []string
	var items []client.Item
	for j, i := range m[0].K {
		if keys = append(keys, keyOf(g.tag, i)); m[0].Ver != nil {
			items = append(items, client.Item{Key: keys[j], Value: []byte(value(m[0].V)), Version: client.Version(m[0].Ver[j])})
		}
	}
	pairs := func(items []client.Item, err error) (any, error) {
		var list []any
		for _, it := range items {
			if list = append(list, []any{string(it.Value), int64(it.Version)}); it.Version == 0 {
				list[len(list)-1] = []any{nil, int64(0)}
			}
		}
		if list == nil {
			return nil, err
		}
		return list, err
	}
	patience, wait := pick(w.timeouts...), d(int(m[0].PX*b2i(m[0].Op == "wait")))
	o.Call = now()
	ctx, cancel := context.WithTimeout(context.Background(), patience+wait)
	var x any
	var err error
	switch {
	case via != "":
		x, err = w.Do(ctx, o.scriptArgs(g.tag, false)...)
	case m[0].Op == "casget":
		x, err = pairs(w.MGet(ctx, keys...))
	case m[0].Op == "wait":
		x, err = pairs(w.Wait(ctx, wait, items...))
	case m[0].Op == "casset":
		var v client.Version
		v, err = w.CompareAndSet(ctx, d(int(m[0].PX)), items...)
		x = int64(v)
	case m[0].Op == "casdel":
		x, err = int64(1), w.CompareAndDelete(ctx, items...)
	default:
		x, err = w.Do(ctx, m[0].args(g.tag)...)
	}
	o.Ret = now()
	cancel()
	if o.Out, o.Err = outcomeOf(err); err == nil {
		o.answer(x)
	} else if errors.Is(err, client.ErrRefused) || m[0].Op == "rename" && strings.Contains(err.Error(), "no such key") {
		o.Err = ""
		o.answer(int64(0))
	} else if via == "fail" && strings.Contains(err.Error(), "asked to fail") {
		o.Err = "asked"
	}
	o.record(g, o.Call, patience)
	return o
}
