//go:build audit

package main

// Stories of examples/boxoffice, whose web servers, consumers and database are processes too. The record is what
// each fan asked and was told. In the end it must agree with the seats, the accounts and the rows of the database.

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const seatLimit = 6

// floor is the standing room.
type floor struct {
	Pool            string
	Capacity, Price int
}

// These are the JSON of the box office's requests and replies.
type (
	hold struct {
		ID                       string
		Block, Row, First, Count int
		Standing                 bool
		After                    int // in a request, the last Asked that she had been told
	}
	order struct {
		ID    string
		Holds []hold
		Price int
	}
	quote struct {
		Order string
		Holds []string
		Price int
	}
	account struct {
		Order   *order
		Bought  []order
		Refusal string
		Asked   int
	}
	block struct {
		Name                  string
		Rows, RowSeats, Price int
	}
)

func (o order) quote() quote {
	q := quote{Order: o.ID, Price: o.Price}
	for _, h := range o.Holds {
		q.Holds = append(q.Holds, h.ID)
	}
	return q
}
func (q quote) equal(other quote) bool { return fmt.Sprint(q) == fmt.Sprint(other) }

func (a account) orders() []order {
	if a.Order == nil || a.bought(a.Order.ID) {
		return a.Bought
	}
	return append(slices.Clone(a.Bought), *a.Order)
}
func (a account) bought(id string) bool {
	return slices.ContainsFunc(a.Bought, func(o order) bool { return o.ID == id })
}
func (a account) seats() (n int) {
	for _, o := range a.orders() {
		for _, h := range o.Holds {
			n += h.Count
		}
	}
	return n
}

// A shop is a story's box office.
type shop struct {
	*story
	webs, parts []*Proc
	hall        []block
	floor       floor
	fans        []*fan
}

// openShop gives the story a cluster, without TLS, of which the box office knows nothing.
func (s *story) openShop(sc scenario) *shop {
	need(*office != "", "-office names no box office")
	useNoCredentials()
	s.open(sc)
	return &shop{story: s}
}
func (o *shop) close() { kill(o.parts...) }

// add starts one of the box office's processes.
func (o *shop) add(part string, flags ...string) *Proc {
	p := o.newProc(fmt.Sprint(part, len(o.parts)), o.base+700+10*len(o.parts))
	p.program = []string{"env", "-C", filepath.Dir(p.dir), *office}
	p.args = append([]string{"-addr", o.address(o.addrs()), "-only", part, "-fans", "0", "-listen", p.addr()}, flags...)
	o.parts = append(o.parts, p)
	if start(p); part == "web" {
		o.webs = append(o.webs, p)
	}
	return p
}

// awaitHall reports whether a web server tells what the hall is like.
func (o *shop) awaitHall(p *Proc) bool {
	var hall struct {
		Blocks []block
		Floor  floor
	}
	ok := until(15*time.Second, func() bool { return !p.alive() || json.Unmarshal(fetch(p, "/hall"), &hall) == nil }) && p.alive()
	if ok {
		o.hall, o.floor = hall.Blocks, hall.Floor
	}
	return ok
}

var shopper = http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}

func fetch(p *Proc, path string) []byte {
	r, err := shopper.Get("http://" + p.addr() + path)
	if err != nil {
		return nil
	}
	defer r.Body.Close()
	b, _ := io.ReadAll(r.Body)
	return b
}

// keys returns the names of a hold's tickets, which for seats are their keys.
func (o *shop) keys(h hold) (keys []string) {
	for i := range h.Count {
		if h.Standing {
			keys = append(keys, fmt.Sprintf("%s:%s:%d", o.floor.Pool, h.ID, i+1))
		} else {
			keys = append(keys, fmt.Sprintf("%s:%d:%d", o.hall[h.Block].Name, h.Row, h.First+i))
		}
	}
	return keys
}

func (o *shop) standing() (held, sold int) {
	x := ask(20*time.Second, o.gates[0], "POOL.GET", o.floor.Pool)
	need(codeOf(x) == "", "the floor cannot be read: %v", x)
	if sums, ok := x.([]any); ok {
		return int(atoi(sums[1])), int(atoi(sums[2]))
	}
	return 0, 0
}

// seatValues reads the whole hall, and returns the seats that are not free, and a letter for each seat.
func (o *shop) seatValues() (values map[string]string, letters string) {
	values = map[string]string{}
	for b, block := range o.hall {
		var keys []string
		for row := range block.Rows {
			keys = append(keys, o.keys(hold{Block: b, Row: row + 1, First: 1, Count: block.RowSeats})...)
		}
		x := ask(20*time.Second, o.gates[0], append([]string{"MGET"}, keys...)...)
		list, ok := x.([]any)
		need(ok, "the hall cannot be read: %v", x)
		for i, x := range list {
			v, _ := x.(string)
			if letters += (v + "f")[:1]; v != "" {
				values[keys[i]] = v
			}
		}
	}
	return values, letters
}

// A fan is one customer, with any number of tabs, and the record of all that she has asked and been told.
type fan struct {
	*shop
	name string
	sync.Mutex
	wishes  int              // requests for seats, of which copies count once
	asked   int              // the count of them that she was last told
	holds   map[string]bool  // those that she has been shown
	offered []quote          // the payments that she has sent
	has     map[string]quote // the orders that she was told she has bought
	ended   map[string]bool  // and those that she was told have ended
}

func (o *shop) newFan() *fan {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := &fan{shop: o, name: "fan" + itoa(len(o.fans)), holds: map[string]bool{}, has: map[string]quote{}, ended: map[string]bool{}}
	o.fans = append(o.fans, f)
	return f
}

func (f *fan) request(p *Proc, path string, body any) *http.Request {
	b, _ := json.Marshal(body)
	q, _ := http.NewRequest("POST", "http://"+p.addr()+path, bytes.NewReader(b))
	q.Header.Set("Cookie", "customer="+f.name)
	return q
}

// post sends a request once, and checks what can be checked of its answer alone.
func (f *fan) post(path string, body any) (a account, ok bool) {
	p, began := pick(f.webs...), now()
	f.Lock()
	had := slices.Collect(maps.Keys(f.has))
	f.Unlock()
	q, reply := f.request(p, path, body), []byte("no answer")
	if r, err := shopper.Do(q); err == nil {
		reply, err = io.ReadAll(r.Body)
		r.Body.Close()
		ok = err == nil && r.StatusCode == 200 && json.Unmarshal(reply, &a) == nil
	}
	countAnswer("fan")
	observe(&Answer{Who: f.name, At: p.name, What: fmt.Sprintf("%s %+v", path, body), Call: began, Ret: now(), Code: fmt.Sprintf("%q", reply)})
	if !ok {
		return a, false
	}
	checked("P94", "answers to fans", 1)
	if a.seats() > seatLimit {
		broken("P94", "in %s, %s was shown %d seats of her own", f.story.name, f.name, a.seats())
	}
	for _, id := range had {
		if !a.bought(id) {
			broken("P94", "in %s, %s had been told that she has bought order %s, and then that she has not", f.story.name, f.name, id)
		}
	}
	f.Lock()
	defer f.Unlock()
	f.asked = max(f.asked, a.Asked)
	for _, o := range a.orders() {
		for _, h := range o.Holds {
			f.holds[h.ID] = true
		}
	}
	for _, o := range a.Bought {
		f.has[o.ID] = o.quote()
	}
	return a, true
}

// hangUp sends a request, and leaves before its answer.
func (f *fan) hangUp(path string, body any, after time.Duration) {
	p := pick(f.webs...)
	if c, err := net.DialTimeout("tcp", p.addr(), time.Second); err == nil {
		f.request(p, path, body).Write(c)
		time.Sleep(after)
		c.Close()
		checked("P94", "requests of fans who hung up", 1)
	}
}

// insist sends a request until it is answered, as the page does. Now and then there is another copy of it.
func (f *fan) insist(path string, body any) (a account, ok bool) {
	var wg sync.WaitGroup
	defer wg.Wait()
	switch rand.IntN(5) {
	case 0:
		f.hangUp(path, body, rand.N(d(10)))
	case 1:
		wg.Go(func() { nap(0, 20); f.post(path, body) })
	}
	until(30*time.Second, func() bool { a, ok = f.post(path, body); return ok })
	return a, ok
}

// wish makes the body of a new request for seats.
func (f *fan) wish(h hold) any {
	f.Lock()
	defer f.Unlock()
	f.wishes++
	h.ID, h.After = "wish"+itoa(f.wishes), f.asked
	return map[string]any{"Hold": h}
}
func (f *fan) anySeats() hold {
	h := hold{Block: rand.IntN(len(f.hall)), Count: 1 + rand.IntN(3)}
	if b := f.hall[h.Block]; rand.IntN(2) == 0 {
		h.Row, h.First = 1+rand.IntN(b.Rows), 1+rand.IntN(b.RowSeats-h.Count+1)
	} else {
		h.Standing = rand.IntN(3) > 0 // enough to sell the floor out
	}
	return h
}

// pay and cancel note what their answers say of the order.
func (f *fan) pay(q quote) (a account, ok bool) {
	f.Lock()
	f.offered = append(f.offered, q)
	f.Unlock()
	if a, ok = f.insist("/pay", map[string]any{"Quote": q}); ok {
		if a.Refusal == "" && !slices.ContainsFunc(a.Bought, func(o order) bool { return o.quote().equal(q) }) {
			broken("P94", "in %s, %s's payment of %+v was accepted, and she has bought %+v", f.story.name, f.name, q, a.Bought)
		}
		f.noteEnd(a, q.Order)
	}
	return a, ok
}
func (f *fan) cancel(id string) {
	if a, ok := f.insist("/cancel", map[string]any{"Order": id}); ok {
		f.noteEnd(a, id)
	}
}
func (f *fan) noteEnd(a account, id string) {
	f.Lock()
	defer f.Unlock()
	if !slices.ContainsFunc(a.orders(), func(o order) bool { return o.ID == id }) {
		f.ended[id] = true
	}
}

// visit is one tab: it holds seats in a few rows or standing room, may drop a ticket, and then pays, releases them, does both at once, or goes away.
func (f *fan) visit(mayPay bool) {
	var shown *order
	for range 1 + rand.IntN(3) {
		if a, ok := f.insist("/hold", f.wish(f.anySeats())); ok && a.Order != nil && (shown == nil || rand.IntN(6) > 0) {
			shown = a.Order // otherwise her screen is out of date
		}
	}
	if shown != nil && rand.IntN(5) == 0 {
		h := pick(shown.Holds...)
		h.First += rand.IntN(h.Count)
		if a, ok := f.insist("/drop", map[string]any{"Order": shown.ID, "Hold": h}); ok && rand.IntN(6) > 0 {
			shown = a.Order
			checked("P94", "tickets dropped", 1)
		}
	}
	switch n := rand.IntN(20); {
	case shown == nil || n == 0:
	case !mayPay:
		f.cancel(shown.ID)
	case n < 5:
		parallel(2, 2, func(i int) { nap(0, 5); []func(){func() { f.cancel(shown.ID) }, func() { f.pay(shown.quote()) }}[i]() })
	default:
		f.pay(shown.quote())
	}
}

// balance waits for every hold to end, without any fan's help, and compares the hall with the accounts and the record.
// It returns the rows that the database must have.
func (o *shop) balance(holdTime time.Duration) (rows []string) {
	var values map[string]string
	var letters string
	until(holdTime+25*time.Second, func() bool { values, letters = o.seatValues(); return strings.Trim(letters, "fs") == "" })
	unsold := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(k string) bool { return strings.HasPrefix(values[k], "sold:") })
	if checked("P94", "seats read after a sale", len(letters)); len(unsold) > 0 {
		broken("P94", "in %s, %d seats are neither free nor sold 25 s after the last hold's time, such as %s: %s", o.name, len(unsold), unsold[0], values[unsold[0]])
	}
	owners, standing := map[string]string{}, 0
	parallel(len(o.fans), 16, func(i int) {
		f := o.fans[i]
		a, ok := f.insist("/account", struct{}{})
		wrong := func(format string, args ...any) {
			broken("P94", "in %s, %s %s", o.name, f.name, fmt.Sprintf(format, args...))
		}
		if !ok {
			wrong("cannot see her account")
		}
		if len(f.holds) > f.wishes {
			wrong("got %d holds for %d requests", len(f.holds), f.wishes)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, bought := range a.Bought {
			var keys []string
			price := 0
			for _, h := range bought.Holds {
				if keys = append(keys, o.keys(h)...); h.Standing {
					price, standing = price+h.Count*o.floor.Price, standing+h.Count
				} else {
					price += h.Count * o.hall[h.Block].Price
				}
			}
			if !slices.ContainsFunc(f.offered, bought.quote().equal) || price != bought.Price {
				wrong("has bought %+v, which is worth %d, and sent only the payments %+v", bought, price, f.offered)
			}
			if f.ended[bought.ID] {
				wrong("was told that order %s had ended, and has bought it", bought.ID)
			}
			for _, key := range keys {
				if values[key] != "sold:"+bought.ID && !strings.HasPrefix(key, o.floor.Pool) || owners[key] != "" {
					wrong("has bought %s in order %s, and the seat says %q", key, bought.ID, values[key])
				}
				owners[key] = f.name
			}
			rows = append(rows, fmt.Sprintf("%s|%s|%s|%d", bought.ID, fmt.Sprintf("%.16x", sha256.Sum256([]byte(f.name))), strings.Join(keys, " "), bought.Price))
			checked("P94", "orders across rows that were bought", b2i(len(bought.Holds) > 1))
		}
	})
	for key, v := range values {
		if owners[key] == "" && strings.HasPrefix(v, "sold:") {
			broken("P94", "in %s, %s is %s, and nobody has bought it", o.name, key, v)
		}
	}
	var held, sold int
	until(holdTime+5*time.Second, func() bool { held, sold = o.standing(); return held == 0 })
	checked("P94 P115", "places on the floor that were bought", standing)
	expect("P94 P115", held == 0 && sold == standing && sold <= o.floor.Capacity, "in %s, fans have bought %d places on the floor, which has %d held and %d sold", o.name, standing, held, sold)
	for _, p := range o.webs {
		var frame struct {
			Seats    string
			Standing int
		}
		expect("P94", until(10*time.Second, func() bool {
			return json.Unmarshal(fetch(p, "/frame"), &frame) == nil && frame.Seats == letters && frame.Standing == o.floor.Capacity-sold
		}), "in %s, the map of %s does not show the hall as it is", o.name, p)
	}
	if len(result.Broken) > 0 || *record {
		saveRecord()
	}
	slices.Sort(rows)
	return rows
}

// database is a PostgreSQL whose files are in memory. Its own durability is not on trial.
type database struct {
	dir, url string
	port     int
	cmd      *exec.Cmd
}

// newDatabase returns nil if PostgreSQL is not installed. It does not start it.
func newDatabase(port int) *database {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(found) == 0 {
		return nil
	}
	db := &database{dir: found[0], port: port, url: fmt.Sprintf("postgres://shop@127.0.0.1:%d/postgres?sslmode=disable", port)}
	sh("mount -t tmpfs -o mode=777 none /mnt") // it will not run as root, and so cannot reach the scenario's directory
	out, err := db.command("initdb", "-D", "/mnt/data", "-U", "shop", "-A", "trust").CombinedOutput()
	need(err == nil, "initdb: %s", out)
	return db
}
func (db *database) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(db.dir, name), args...)
	cmd.Dir, cmd.SysProcAttr = "/mnt", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	return cmd
}
func (db *database) start() {
	db.cmd = db.command("postgres", "-D", "/mnt/data", "-p", itoa(db.port), "-k", "/mnt", "-c", "dynamic_shared_memory_type=mmap")
	must(db.cmd.Start())
}

// crash ends all its processes at once, so that the next start has to recover.
func (db *database) crash() {
	if db.cmd != nil {
		db.cmd.Process.Signal(syscall.SIGQUIT)
		db.cmd.Wait()
	}
}
func (db *database) rows(query string) (rows []string) {
	out, _ := db.command("psql", "-XAtc", query, db.url).Output()
	rows = strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' })
	slices.Sort(rows)
	return rows
}

// onSale has a crowd buy while web servers, consumers, nodes and the database are killed and frozen.
func onSale(s *story) {
	const holdTime, length = 3 * time.Second, 50 * time.Second
	o := s.openShop(scenario{nodes: 5, ens: 16, hooks: true})
	defer o.close()
	flags, db := []string{"-hold", holdTime.String()}, newDatabase(s.port+900)
	if db == nil {
		logf("no PostgreSQL, so P95 is not checked")
	} else {
		defer syscall.Unmount("/mnt", syscall.MNT_DETACH)
		defer db.crash()
		flags = append(flags, "-postgres", db.url)
	}
	// Selling does not wait for the database.
	first := o.add("web", flags...)
	first.mayExit.Store(true)
	expect("P94", o.awaitHall(first), "in %s, a web server does not start while the database is down", s.name)
	first.mayExit.Store(false)
	var consumers []*Proc
	if db != nil {
		db.start()
		need(until(20*time.Second, func() bool { return len(db.rows("SELECT 1")) > 0 }), "PostgreSQL did not start")
		consumers = []*Proc{o.add("consumer", flags...), o.add("consumer", flags...)}
	}
	start(first)
	need(o.awaitHall(first) && o.awaitHall(o.add("web", flags...)), "the box office did not start")
	// One more is left alone, with a request whose body never comes. It stands apart, so that no fault reaches it.
	apart := s.stalledBody()
	defer apart()

	began := now()
	var over atomic.Bool
	var payers atomic.Int64
	var wg sync.WaitGroup
	for range 24 {
		wg.Go(func() {
			for ; !over.Load(); nap(0, 400) {
				// About 300 fans pay, at an even pace, so that the hall lasts.
				f, mayPay := o.newFan(), payers.Load()*int64(length) < 300*(now()-began)
				payers.Add(b2i(mayPay))
				tabs := pick(1, 1, 1, 2, 4)
				parallel(tabs, tabs, func(int) { f.visit(mayPay) })
			}
		})
	}
	wait := func(lo, hi int) { time.Sleep(d(lo + s.r.IntN(hi-lo+1))) }
	// Slow syncs stretch each step, and a payment is sent just before the fault, so that some are cut short.
	midPayment := func(fault func()) {
		var fans []*fan
		var quotes []quote
		for range 6 {
			f := o.newFan()
			f.insist("/hold", f.wish(hold{Block: s.r.IntN(3), Count: 1}))
			if a, _ := f.insist("/hold", f.wish(hold{Block: 3 + s.r.IntN(3), Count: 1})); a.Order != nil {
				fans, quotes = append(fans, f), append(quotes, a.Order.quote())
			}
		}
		for _, n := range s.nodes {
			n.afflict(func(f *faults) { f.SyncDelay = d(20) })
		}
		for i, f := range fans {
			f.offered = append(f.offered, quotes[i])
			wg.Go(func() { f.post("/pay", map[string]any{"Quote": quotes[i]}) }) // she never comes back
			time.Sleep(d(30))
		}
		fault()
		for _, n := range s.nodes {
			n.afflict(func(f *faults) { f.SyncDelay = 0 })
		}
	}
	outlast := func() { time.Sleep(holdTime + d(500)) }
	episodes := []func(){
		func() { midPayment(func() { kill(o.webs...); outlast(); start(o.webs...) }) },
		func() {
			midPayment(func() { freeze(o.webs...); outlast(); thaw(o.webs[0]); wait(500, 1000); thaw(o.webs[1]) })
		},
		func() { midPayment(func() { kill(o.webs[0]); wait(200, 1000); start(o.webs[0]) }) },
		func() { midPayment(func() { freeze(o.webs[1]); outlast(); thaw(o.webs[1]) }) },
		func() { midPayment(func() { powerCut(s.nodes...); wait(0, 1000); start(s.nodes...) }) },
		func() { n := s.shuffled()[0]; midPayment(func() { kill(n); wait(1000, 1500); start(n) }) },
		func() { ns := s.shuffled()[:2]; midPayment(func() { freeze(ns...); wait(1000, 2500); thaw(ns...) }) },
	}
	if db != nil {
		episodes = append(episodes,
			func() { db.crash(); wait(1000, 2000); kill(consumers[0]); db.start(); start(consumers[0]) },
			func() {
				freeze(consumers[0])
				wait(1000, 1500)
				kill(consumers[1])
				thaw(consumers[0])
				start(consumers[1])
			})
	}
	for now()-began < int64(length)*3/4 {
		for _, i := range s.r.Perm(len(episodes)) {
			if wait(300, 700); now()-began < int64(length)*3/2 {
				logf("fault %d of the sale", i)
				episodes[i]()
				checked("P94", "faults during a sale", 1)
			}
		}
	}
	over.Store(true)
	wg.Wait()
	sales := o.balance(holdTime)
	need(len(sales) >= 20, "only %d orders were bought", len(sales))
	if db == nil {
		return
	}

	const all = "SELECT id, customer, seats, price FROM orders"
	var rows []string
	until(30*time.Second, func() bool { rows = db.rows(all); return slices.Equal(rows, sales) })
	checked("P95", "sales looked up in the database", len(sales))
	expect("P95", slices.Equal(rows, sales), "in %s, the database's %d rows are not the %d sales", s.name, len(rows), len(sales))
	// A sale of another cluster has one of these seats.
	const key = "outbox:{intruder}:other"
	seat := strings.Fields(strings.Split(sales[0], "|")[2])[0]
	ask(5*time.Second, s.gates[0], "SET", key, fmt.Sprintf(`{"Order": "other", "Customer": "intruder", "Seats": [%q], "Price": 1}`, seat))
	until(15*time.Second, func() bool { return ask(time.Second, s.gates[0], "EXISTS", key) == int64(0) })
	refused := db.rows("SELECT id FROM refused_orders")
	expect("P95", len(db.rows(all)) == len(rows) && slices.Equal(refused, []string{"other"}),
		"in %s, a seat in a second order was not refused, or others were: %v", s.name, refused)
}

// stalledBody sends half a request to a web server on a cluster of its own. The function that it returns checks that it has been given up.
func (s *story) stalledBody() (check func()) {
	other := &story{name: s.name, Cluster: &Cluster{dir: filepath.Join(s.home, "apart"), base: s.port + 100, ens: 1}}
	s.all = append(s.all, other.Cluster)
	n := other.addNode()
	n.args[slices.Index(n.args, "--join")+1] = n.addr()
	start(n)
	other.found("--peers", "1")
	o := &shop{story: other}
	p := o.add("web")
	need(o.awaitHall(p), "the box office did not start")
	c, err := net.Dial("tcp", p.addr())
	need(err == nil, "%v", err)
	io.WriteString(c, "POST /hold HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n{")
	c.SetDeadline(time.Now().Add(40 * time.Second))
	ended := make(chan error, 1)
	go func() { _, err := c.Read(make([]byte, 1)); c.Close(); ended <- err }()
	return func() {
		expect("P94", !os.IsTimeout(<-ended), "in %s, a web server held a request without a body for 40 s", s.name)
		o.close()
	}
}

// hangUpsAtTheOffice has one customer hang up on many requests for seats, and release whatever she is shown.
func hangUpsAtTheOffice(s *story) {
	o := s.openShop(scenario{nodes: 5, ens: 16})
	defer o.close()
	need(o.awaitHall(o.add("web", "-hold", "10m")), "the box office did not start")
	f := o.newFan()
	var granted [2]int // requests without an id, and with one
	for t := now(); now()-t < 6000*ms; {
		body, hasID := f.wish(hold{Block: s.r.IntN(len(o.hall)), Count: seatLimit}), s.r.IntN(2)
		if hasID == 0 {
			body = map[string]any{"Hold": hold{Block: s.r.IntN(len(o.hall)), Count: seatLimit}}
		}
		f.hangUp("/hold", body, rand.N(d(pick(2, 8))))
		if a, _ := f.post("/account", struct{}{}); a.Order != nil {
			f.cancel(a.Order.ID)
			granted[hasID]++
		}
	}
	logf("%v requests were granted", granted)
	var held map[string]string
	var a account
	expect("P94", until(10*time.Second, func() bool {
		a, _ = f.post("/account", struct{}{})
		held, _ = o.seatValues()
		return len(held) == a.seats()
	}), "in %s, one customer, who is shown %d seats, keeps %d off sale", s.name, a.seats(), len(held))
	need(min(granted[0], granted[1]) >= 20, "only %v requests were granted", granted)

	// A copy of a request comes long after its seats were released, and after many others.
	f = o.newFan()
	first := f.wish(hold{Block: 0, Count: 1})
	for i := range 40 {
		body := first
		if i > 0 {
			body = f.wish(hold{Block: 0, Count: 1})
		}
		a, _ = f.insist("/hold", body)
		need(a.Order != nil, "no seat was held: %s", a.Refusal)
		f.cancel(a.Order.ID)
	}
	a, _ = f.insist("/hold", first)
	expect("P94", a.seats() == 0, "in %s, a late copy of a request held seats again", s.name)
}

// fullHall fills the cluster while orders are open. They can still be paid for or released.
func fullHall(s *story) {
	o := s.openShop(scenario{nodes: 5, ens: 16, flags: "--memory-limit 16MiB"})
	defer o.close()
	need(o.awaitHall(o.add("web", "-hold", "10m")), "the box office did not start")
	var orders []*order
	for range 12 {
		f := o.newFan()
		f.insist("/hold", f.wish(hold{Block: 1, Count: 2}))
		f.insist("/hold", f.wish(hold{Standing: true, Count: 1}))
		a, _ := f.insist("/hold", f.wish(hold{Block: 4, Count: 3}))
		need(a.Order != nil, "no seats were held")
		orders = append(orders, a.Order)
	}
	s.fill()
	parallel(len(orders), len(orders), func(i int) {
		if f := o.fans[i]; i%3 == 0 {
			f.cancel(orders[i].ID)
			expect("P13 P94", f.ended[orders[i].ID], "in %s, an order could not be released on a full cluster", s.name)
		} else {
			a, _ := f.pay(orders[i].quote())
			expect("P13 P94", a.bought(orders[i].ID), "in %s, an order could not be paid for on a full cluster", s.name)
		}
	})
	o.balance(0)
}

// These use an example's Basket. Ann's hold goes through the proxy, and is sent again until it is answered.
// If she gets the seats she releases them. Otherwise Bob had them, and he does.
const (
	latePython = `import sys
root, near, far, block, rival, ms = sys.argv[1:]
sys.dont_write_bytecode = True
sys.path.insert(0, root + '/examples/python')
import redis, basket
basket.HOLD_MS = int(ms)
seats = [block + ':1:1', block + ':1:2']
ann, bob = (basket.Basket(redis.from_url('redis://' + a), block[1:-1] + fan, seats, '', 0) for a, fan in ((near, 'ann'), (far, 'bob')))
assert not bob.hold()
if rival == 'gone': bob.release()
is_hers = not ann.hold()
assert is_hers == (rival == 'gone')
assert not (ann if is_hers else bob).release()`

	lateJavaScript = `const [root, near, far, block, rival] = process.argv.slice(1);
const { Basket } = await import(root + '/examples/javascript/basket.js');
const { Redis } = (await import('node:module')).createRequire(root + '/examples/javascript/')('ioredis');
const seats = [block + ':1:1', block + ':1:2'];
const [ann, bob] = [[near, 'ann'], [far, 'bob']].map(([a, fan]) => new Basket(new Redis('redis://' + a), block.slice(1, -1) + fan, seats, '', 0));
if (await bob.hold()) process.exit(1);
if (rival == 'gone') await bob.release();
const isHers = !(await ann.hold());
process.exit(isHers != (rival == 'gone') || (await (isHers ? ann : bob).release()) ? 1 : 0);`
)

// withhold is a proxy that keeps back the first request with a mark in it, and resets its sender. The function that it
// returns delivers that request, and reports whether there was one.
func withhold(to, mark string) (addr string, deliver func() bool) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	var taken atomic.Bool
	kept := make(chan func(), 1)
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer reset(near)
				far, err := net.Dial("tcp", to)
				if err != nil {
					return
				}
				answered := make(chan bool)
				go func() { io.Copy(near, far); close(answered) }()
				for buf := make([]byte, 64<<10); ; {
					n, err := near.Read(buf)
					if err != nil {
						far.Close()
						return
					} else if bytes.Contains(buf[:n], []byte(mark)) && !taken.Swap(true) {
						kept <- func() { far.SetDeadline(time.Now().Add(5 * time.Second)); far.Write(buf[:n]); <-answered; far.Close() }
						return
					}
					far.Write(buf[:n])
				}
			}()
		}
	}()
	return l.Addr().String(), func() bool {
		if l.Close(); taken.Load() {
			(<-kept)()
		}
		return taken.Load()
	}
}

// lateCopies has the first copy of a hold arrive when its sender has been answered, and the seats are free again.
func lateCopies(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	g, user, programs := s.gates[0], "", map[string][]string{}
	if login.password != "" {
		user = ":" + login.password + "@"
	}
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import redis").Run() == nil {
			programs["Python"] = []string{python, "-c", latePython}
		}
	}
	if _, err := os.Stat(filepath.Join(*root, "examples/javascript/node_modules/ioredis")); err == nil {
		programs["JavaScript"] = []string{"node", "--input-type=module", "-e", lateJavaScript}
	}
	// try returns how long the copy has taken the seats for.
	try := func(language, rival string, length, delay time.Duration) time.Duration {
		block := fmt.Sprintf("{%s-%s-%d}", language, rival, delay)
		near, deliver := withhold(g.addr(), "CAS.DO")
		out, err := exec.Command("timeout", slices.Concat([]string{"30"}, programs[language],
			[]string{*root, user + near, user + g.addr(), block, rival, itoa(length.Milliseconds())})...).CombinedOutput()
		need(err == nil, "the example in %s failed: %s", language, oneLine(string(out[max(0, len(out)-400):])))
		time.Sleep(delay)
		need(ask(5*time.Second, g, "GET", block+":1:1") == nil, "the seats of %s were not released", block)
		need(deliver(), "no copy of %s was kept back", block)
		checked("B3 P41", "copies of holds that arrived after their repeat had been answered", 1)
		left := atoi(ask(5*time.Second, g, "PTTL", block+":1:1"))
		expect("P41", left != -1 && left <= length.Milliseconds(), "in %s, a late copy took the seats of %s for longer than a hold: %d", s.name, block, left)
		return d(int(max(left, 0)))
	}
	for language := range programs {
		for _, rival := range []string{"gone", "there"} {
			left := try(language, rival, 10*time.Minute, 0)
			expect("B3 P41", left == 0, "in %s, a late copy of the %s example's hold, with a rival %s, took the seats for %v, with nobody told", s.name, language, rival, left)
		}
		if language == "Python" {
			expect("B3 P41", try(language, "gone", d(1000), d(1500)) == 0, "in %s, a copy of a hold that was later than the hold is long took the seats again", s.name)
		}
	}
}
