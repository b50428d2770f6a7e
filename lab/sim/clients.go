package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

type action uint8

const (
	get action = iota
	set
	// compareAndSet sets its keys if they all have the versions that a client last saw.
	compareAndSet
	// hold sets its keys, with an expiry, if they are all absent.
	hold
	erase
	// readBack sets its keys and also collects every receipt.
	readBack
)

// lens is a way to read keys. All of them must agree on when a hold ends.
type lens uint8

const (
	byName lens = iota
	byScan
	bySnapshot
	lenses
)

// request is one client's call, and the kv.Op that carries it out.
//
// Whatever writes also sets a key of its own, its receipt, which nothing ever removes. So the
// last read tells exactly which writes took effect and in what order, and checking a history
// needs no search (outside.go).
type request struct {
	id       int
	ensemble quorum.EnsembleID
	action   action
	keys     []int
	expect   []table.Seq
	value    []byte
	ttl      time.Duration
	timer    timerKind
	// mayPass is set if it comes from a connection with no write outstanding.
	mayPass bool
	// looksUp is set if a plain read is tried as a kv.Lookup first.
	looksUp bool
	// submission is what the node is handed.
	submission *kv.Request
	// keepsTimers makes a write leave the keys' timers as they are, as KEEPTTL does.
	keepsTimers bool
	// lens is how it looks at its keys.
	lens lens
	// pass, unless nil, takes the place of replaying.
	pass *kv.Pass

	// What the last run saw and did. seen and left have one entry for each key: the versions
	// before and after, zero for absent.
	seen, left []table.Seq
	seenValues []int
	version    table.Seq
	ranAt      time.Duration
	// clockLost is timekeeping.lost as of then.
	clockLost time.Duration
	wrote     bool
	receipts  map[int]table.Seq

	node *node
	link clientLink
	// If they are set, committed is called when the node answers that it is done, and then when the
	// client stops waiting.
	committed, then func()
	// movedTo is where it was redirected.
	movedTo quorum.NodeID
	// began and ended are moments of clients.moment; ended is zero until the client has an answer.
	began, ended     int
	beganAt, endedAt time.Duration
	outcome          kv.Outcome
}

// replaying is the pass of most clients, so that they go on after a loss and check what has become of the keys.
var replaying = kv.Pass{Early: true}

type clients struct {
	// moment orders the starts and ends of requests, also within one instant.
	moment  int
	pending []*request
	// lastSeen is the version of each key of each ensemble that a client was last shown.
	lastSeen map[[2]int]table.Seq
}

func keyName(key int) []byte { return []byte{'k', byte(key)} }

func receiptName(id int) []byte { return binary.BigEndian.AppendUint32([]byte{'r'}, uint32(id)) }

// Run implements kv.Op.
func (r *request) Run(tx *kv.Txn) {
	entries := r.look(tx)
	r.see(entries, tx.Version())
	for i, key := range r.keys {
		switch {
		case r.action == erase:
			tx.Delete(keyName(key))
			r.left = append(r.left, 0)
		case r.action == get || r.expect != nil && !slices.Equal(r.seen, r.expect):
			r.left = append(r.left, r.seen[i])
		case r.keepsTimers:
			tx.Replace(keyName(key), r.value, entries[i])
			r.left = append(r.left, r.version)
		default:
			tx.Set(keyName(key), r.value, r.stamp(tx))
			r.left = append(r.left, r.version)
		}
	}
	if r.action == readBack {
		r.collectReceipts(tx)
	}
	if r.wrote = len(tx.Changes()) > 0; r.wrote {
		tx.Set(receiptName(r.id), nil, 0)
	}
}

// see begins a run, in which the request's keys have these entries and a write would get this version.
func (r *request) see(entries []table.Entry, version table.Seq) {
	r.seen, r.left, r.seenValues, r.version = r.seen[:0], r.left[:0], r.seenValues[:0], version
	w, l := r.node.w, r.node.w.ledger(r.ensemble)
	w.noteLag(r.node, l)
	r.ranAt, r.clockLost = w.now, l.lost
	for _, e := range entries {
		writer := 0
		if e.Version != 0 {
			writer = int(binary.BigEndian.Uint32(e.Value))
		}
		r.seen, r.seenValues = append(r.seen, e.Version), append(r.seenValues, writer)
	}
}

// lookUp tries a plain read as a kv.Lookup first, and reports whether that answered the request.
func (r *request) lookUp(pass kv.Pass, arrived mono.Time) bool {
	if r.action != get || r.lens != byName || !r.looksUp {
		return false
	}
	lookups := []table.Lookup{{Ensemble: r.ensemble}}
	for _, key := range r.keys {
		lookups[0].Keys = append(lookups[0].Keys, table.Sought{Key: keyName(key)})
	}
	if r.node.core.LookUp(lookups, pass, arrived); !lookups[0].Done {
		return false
	}
	var entries []table.Entry
	for _, found := range lookups[0].Keys {
		entries = append(entries, table.Entry{Value: found.Value, Version: found.Version})
	}
	r.see(entries, r.node.peer(r.ensemble).Mark.Seq+1)
	r.left = append(r.left, r.seen...)
	r.node.w.reach("read by a lookup")
	return true
}

// look returns the entries of the request's keys. That of an absent key is zero.
func (r *request) look(tx *kv.Txn) []table.Entry {
	entries := make([]table.Entry, len(r.keys))
	present := 0
	note := func(e table.Entry) {
		present++
		if i := slices.IndexFunc(r.keys, func(key int) bool { return bytes.Equal(keyName(key), e.Key) }); i >= 0 {
			entries[i] = e
		}
	}
	switch r.lens {
	case byName:
		for i, key := range r.keys {
			entries[i], _ = tx.Get(keyName(key))
		}
	case byScan:
		tx.Scan(0, math.MaxInt, note)
	case bySnapshot:
		snapshot := tx.Snapshot()
		for e := range snapshot.All() {
			if snapshot.Present(e) {
				note(e)
			}
		}
		counted := tx.Census().Count()
		r.node.w.require(counted == present, "miscount: %v counts %d keys, and finds %d", r, counted, present)
	}
	return entries
}

func (r *request) collectReceipts(tx *kv.Txn) {
	r.receipts = map[int]table.Seq{r.id: r.version}
	for _, o := range r.node.w.ledger(r.ensemble).requests {
		if e, ok := tx.Get(receiptName(o.id)); ok {
			r.receipts[o.id] = e.Version
		}
	}
}

func (r *request) done() bool { return r.ended != 0 && r.outcome == kv.Done }

func (r *request) String() string {
	name := [...]string{"get", "set", "compare-and-set", "hold", "erase", "read back"}[r.action]
	return fmt.Sprintf("request %d (%s %v ensemble=%d at %v)", r.id, name, r.keys, r.ensemble, r.node)
}

func (w *world) newRequest(n *node, id quorum.EnsembleID, a action, keys ...int) *request {
	w.moment++
	r := &request{id: w.moment, ensemble: id, action: a, keys: keys, node: n, began: w.moment, beganAt: w.now}
	r.value = make([]byte, 4+w.rand.IntN(w.valueBytes))
	binary.BigEndian.PutUint32(r.value, uint32(r.id))
	switch a {
	case hold:
		r.expect, r.ttl = make([]table.Seq, len(keys)), w.leases(0.2)+w.upTo(w.leases(4))
	case compareAndSet:
		for _, key := range keys {
			r.expect = append(r.expect, w.lastSeen[[2]int{int(id), key}])
		}
	}
	return r
}

// shop makes one random request. It goes to any node that thinks it leads, deposed or not.
func (w *world) shop() {
	id := quorum.EnsembleID(w.rand.IntN(w.ensembles))
	n := w.anyNode(func(n *node) bool { return n.peer(id) != nil && !n.peer(id).Committed().IsZero() })
	if n == nil || w.chance(0.1) {
		n = w.anyNode((*node).up)
	}
	if n == nil {
		return
	}
	for range pick(w.rand, 1, 1, 1, 2, 4) {
		a := pick(w.rand, get, get, get, set, set, compareAndSet, compareAndSet, erase)
		if w.holds && w.chance(0.3) {
			a = hold
		}
		r := w.newRequest(n, id, a, w.rand.Perm(w.keys)[:1+w.rand.IntN(min(w.keys, 3))]...)
		r.mayPass, r.looksUp = r.id%2 == 0, r.id%11 < 6
		if a == hold {
			r.timer = pick(w.rand, duration, duration, duration, duration, date, oldTimer)
		}
		r.keepsTimers = w.holds && a != hold && r.id%7 < 2
		if w.holds && a == get && r.id%5 == 0 {
			r.lens = lens(r.id / 5 % int(lenses))
		}
		r.link = n.clientLink
		var timeout time.Duration
		if w.chance(0.4) {
			timeout = w.leases(pick(w.rand, 0.02, 0.2, 1))
		}
		delay := w.upTo(w.latency)
		if w.chance(w.straggling) {
			delay = w.upTo(w.lease)
		}
		w.send(r, delay, timeout)
		if a == hold && w.chance(0.3) {
			w.after(delay+longest(r.ttl), func() { w.watchEnd(r) })
		}
	}
}

// settleDoubt reads the keys of a write that has timed out, as its client would. Often another
// client's write gets in first, so that the read has two to pass.
func (w *world) settleDoubt(write *request) {
	if !w.stormy || write.outcome != kv.Unknown || !write.node.up() {
		return
	}
	if w.chance(0.5) {
		w.send(w.newRequest(write.node, write.ensemble, set, w.rand.IntN(w.keys)), 0, 0)
	}
	r := w.newRequest(write.node, write.ensemble, get, write.keys...)
	r.mayPass, r.looksUp = true, r.id%2 == 0
	w.send(r, w.upTo(w.latency), 0)
}

// watchEnd looks at a hold's keys one by one, for half a second from when its time is up.
// Often the leader is struck as soon as the first has been looked
// at. Faults and requests at random times would seldom meet there.
func (w *world) watchEnd(hold *request) {
	if !hold.done() || hold.left[0] != hold.version {
		return
	}
	look := func(key int) {
		n := w.anyNode(func(n *node) bool { return n.serves(hold.ensemble) })
		if n != nil && w.stormy {
			r := w.newRequest(n, hold.ensemble, get, key)
			r.lens = pick(w.rand, byName, byName, byScan, bySnapshot)
			r.mayPass, r.looksUp = r.id%2 == 0, r.id%11 < 6
			w.send(r, 0, 0)
		}
	}
	w.after(w.upTo(w.latency), func() {
		look(hold.keys[0])
		if w.ambushes > 0 && w.chance(0.5) {
			w.ambushes--
			w.after(w.upTo(4*(w.latency+w.syncTime)), func() { w.strike(hold.node) })
		}
	})
	for range 3 {
		w.after(w.upTo(time.Second/2), func() { look(pick(w.rand, hold.keys...)) })
	}
}

// send starts a request on its way. With a timeout, it is what the Go client would send: the
// client stops waiting when the node's clock has passed the deadline, and takes that as final.
func (w *world) send(r *request, delay, timeout time.Duration) {
	n, l := r.node, w.ledger(r.ensemble)
	l.requests, w.pending = append(l.requests, r), append(w.pending, r)
	w.say(nil, "%v starts", r)
	req := &kv.Request{Op: r, Pass: *cmp.Or(r.pass, &replaying), Finish: func(outcome kv.Outcome, movedTo quorum.NodeID) {
		if outcome == kv.Done {
			w.checkCommit(n, l)
		}
		if outcome == kv.Done && r.committed != nil {
			r.committed()
		}
		r.movedTo = movedTo
		w.reply(r, outcome, timeout != 0)
	}}
	r.submission = req
	if timeout != 0 {
		req.StartBy, req.Incarnation = n.clock.Now().Add(timeout), n.bootID
		w.after(timeout*1000/(1000-maxDrift)+time.Microsecond, func() {
			if w.finish(r, kv.Unknown); r.id%3 == 0 {
				w.settleDoubt(r)
			}
		})
	}
	lag, lost := w.carry(r.link, requestsLost)
	if lost {
		w.finish(r, kv.Unknown)
		return
	}
	// No node could truthfully claim an earlier arrival than this, so it is the hardest case.
	sent := n.clock.Now()
	n.later(delay+lag, func() {
		w.tx.MayPass = r.mayPass
		w.tx.Pass = req.Pass
		if r.lookUp(req.Pass, sent) || r.action != set && r.action != readBack && n.core.Read(r.ensemble, &w.tx, r) {
			w.reach("read on the fast path")
			w.checkRead(r)
			w.reply(r, kv.Done, timeout != 0)
		} else {
			n.takeOn(r.ensemble, req)
		}
	})
}

var outcomeNames = [...]string{kv.Done: "done", kv.Moved: "moved", kv.Electing: "electing", kv.Overloaded: "overloaded",
	kv.Late: "late", kv.NoQuorum: "no quorum", kv.Full: "full", kv.OverBudget: "over budget", kv.OverQuota: "over quota", kv.Undecided: "undecided", kv.TooLarge: "too large",
	kv.Closed: "closed", kv.PrefixClosed: "prefix closed", kv.Renamed: "renamed", kv.Unknown: "unknown"}

// finish gives a client its answer, unless it has stopped waiting.
func (w *world) finish(r *request, outcome kv.Outcome) {
	if r.ended != 0 {
		return
	}
	w.moment++
	r.outcome, r.ended, r.endedAt = outcome, w.moment, w.now
	w.pending = slices.DeleteFunc(w.pending, func(o *request) bool { return o == r })
	w.reach(outcomeNames[outcome])
	if w.trace != nil {
		w.say(nil, "%v is %s: saw %v, left %v", r, outcomeNames[outcome], r.seen, r.left)
	}
	if r.then != nil {
		r.then()
	}
	if outcome != kv.Done {
		return
	}
	if w.lastSeen == nil {
		w.lastSeen = map[[2]int]table.Seq{}
	}
	for i, key := range r.keys {
		w.lastSeen[[2]int{int(r.ensemble), key}] = r.left[i]
	}
}

// dropRequests breaks the connections to a node that has crashed.
func (w *world) dropRequests(n *node) {
	for _, r := range slices.Clone(w.pending) {
		if r.node == n {
			w.finish(r, kv.Unknown)
		}
	}
}
