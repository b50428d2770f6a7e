package resp

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// maxScanCount bounds the work of one SCAN, much of which is done under a lock.
const maxScanCount = 1000

// maxScanMatching bounds a SCAN's count times the length of its pattern. Matching one key can take
// the product of their lengths.
const maxScanMatching = 32 * maxScanCount

// perSurvey is the price of asking one ensemble.
const perSurvey = 2 * time.Microsecond

// survey is a request about a whole ensemble. It is served like any other, so that SCAN and DBSIZE
// agree with other commands on which keys have ended.
type survey struct {
	ensemble int
	read     func(*kv.Txn)
	outcome  kv.Outcome
	leader   quorum.NodeID // if the outcome is Moved
}

// Run implements kv.Op.
func (s *survey) Run(tx *kv.Txn) { s.read(tx) }

// reader reads a node's keys for one connection, and waits for the result.
type reader struct {
	server *Server
	// tx serves all of the connection's reads, so that they allocate nothing. Its Pass is the connection's.
	tx kv.Txn
}

// survey runs surveys side by side, and reports whether any had to wait for a commit. Clients are
// being sent here for their ensembles, so one that fails must not be left out silently.
func (r *reader) survey(ensembles int, surveys ...*survey) (waited bool, err *wire.Error) {
	var requests []*kv.Request
	var finished sync.WaitGroup
	r.tx.MayPass = false
	for _, s := range surveys {
		r.server.announcements.Survey(slot.Range(s.ensemble, ensembles))
		first, _ := slot.Range(s.ensemble, ensembles)
		if r.server.Backend.Read(first, &r.tx, s) {
			continue
		}
		finished.Add(1)
		requests = append(requests, &kv.Request{Op: s, Slot: first, Pass: r.tx.Pass, Finish: func(outcome kv.Outcome, leader quorum.NodeID) {
			s.outcome = outcome
			s.leader = leader
			finished.Done()
		}})
	}
	for batch := range slices.Chunk(requests, mostSubmitted) {
		r.server.Backend.Submit(batch)
	}
	finished.Wait()
	for _, s := range surveys {
		if s.outcome == kv.Closed || s.outcome == kv.Renamed || s.outcome == kv.Undecided {
			return true, failures[s.outcome]
		}
		if s.outcome != kv.Done {
			return true, wire.Errorf(wire.TryAgain, "ensemble %d is not being served at the moment", s.ensemble)
		}
	}
	return len(requests) > 0, nil
}

// dbsize counts the keys of the ensembles that this node leads.
func (l *local) dbsize() *wire.Error {
	c := l.conn
	c.settle()
	leaders := c.server.Backend.Routes().Leaders
	var surveys []*survey
	var censuses []table.Census
	for ensemble, leader := range leaders {
		if leader.Node == c.server.Backend.Self() {
			i := len(censuses)
			censuses = append(censuses, table.Census{})
			surveys = append(surveys, &survey{ensemble: ensemble, read: func(tx *kv.Txn) { censuses[i] = tx.Census() }})
		}
	}
	if err := c.pay(c.budget.store, priceOf(len(surveys), 0, perSurvey)); err != nil {
		return err
	}
	if _, err := l.survey(len(leaders), surveys...); err != nil {
		return err
	}
	return l.writeCount(censuses...)
}

// writeCount is charged for its time, since a census may have any number of keys to look at.
func (l *local) writeCount(censuses ...table.Census) *wire.Error {
	c := l.conn
	m := meter{budget: &c.budget}
	defer m.settle()
	keys := 0
	for _, census := range censuses {
		if !census.Known() {
			if err := m.nextSlice(c.pay); err != nil {
				return err
			}
		}
		keys += census.Count()
	}
	c.out.Int(int64(keys))
	return nil
}

type scanOptions struct {
	pattern []byte
	literal []byte // how every key that it matches begins
	slot    int    // of every key that the pattern matches, or command.NoSlot
	count   int
	none    bool // the client wants a type that no key has
}

func parseScanOptions(args command.Args) (scanOptions, *wire.Error) {
	o := scanOptions{pattern: []byte("*"), count: 10}
	for ; len(args) > 0; args = args[2:] {
		switch {
		case len(args) < 2:
			return o, command.ErrSyntax
		case wire.Is(args[0], "match") && len(args[1]) <= table.MaxKeyBytes:
			o.pattern = args[1]
		case wire.Is(args[0], "type"):
			o.none = !wire.Is(args[1], "string")
		case wire.Is(args[0], "count"):
			n, ok := wire.ParseInt(args[1])
			if !ok {
				return o, command.ErrInteger
			}
			if o.count = int(min(n, maxScanCount)); n < 1 {
				return o, command.ErrSyntax
			}
		default:
			return o, command.ErrSyntax
		}
	}
	o.count = min(o.count, maxScanMatching/max(len(o.pattern), 1))
	o.literal, o.slot = startOfPattern(o.pattern), slotOfPattern(o.pattern)
	return o, nil
}

func parseScan(args command.Args) (uint64, scanOptions, *wire.Error) {
	cursor, parseErr := strconv.ParseUint(string(args[1]), 10, 64)
	if parseErr != nil {
		return 0, scanOptions{}, wire.Errorf(wire.Err, "invalid cursor")
	}
	o, err := parseScanOptions(args[2:])
	return cursor, o, err
}

// price is that of finding the keys.
func (o scanOptions) price() time.Duration { return priceOfArgs(o.count) }

// names returns a view that waits for no mark of a key which is plainly not wanted.
func (o scanOptions) names(tx *kv.Txn, c *conn) kv.Names {
	return kv.Names{Txn: tx, Wanted: func(key []byte) bool {
		return !o.none && bytes.HasPrefix(key, o.literal) && c.identity.prefixes.Cover(key)
	}}
}

// writeMatching writes a SCAN's reply, with the keys that match. It is charged for its time.
func (l *local) writeMatching(cursor uint64, keys [][]byte, o scanOptions) *wire.Error {
	c := l.conn
	// stepsPerSlice is how many pairs of bytes can be compared in about a script.Slice.
	const stepsPerSlice = 64 << 10
	m := meter{budget: &c.budget}
	defer m.settle()
	matching, steps := keys[:0], 0
	for _, key := range keys {
		steps += len(key) * len(o.pattern)
		if steps > stepsPerSlice {
			steps = 0
			if err := m.nextSlice(c.pay); err != nil {
				return err
			}
		}
		if !o.none && c.identity.prefixes.Cover(key) && matches(o.pattern, key) {
			matching = append(matching, key)
		}
	}
	return c.writeScan(cursor, matching)
}

// ScanPlaces is how many cursors each ensemble has. A cursor is an ensemble's number times
// ScanPlaces, plus a place in that ensemble's table.
const ScanPlaces = 1 << table.MaxDepth

// ScanSpan returns the cursors that a SCAN has yet to go through, if it wants the keys of one slot or, with command.NoSlot, of all.
func ScanSpan(cursor uint64, wanted, ensembles int) (from, end uint64) {
	if wanted == command.NoSlot || ensembles == 0 {
		return cursor, uint64(ensembles) * ScanPlaces
	}
	first := uint64(slot.Ensemble(wanted, ensembles)) * ScanPlaces
	return max(cursor, first), first + ScanPlaces
}

// advanceCursor moves a cursor to the next place in its ensemble or, if that is zero, to the next ensemble.
func advanceCursor(cursor uint64, next int) uint64 {
	start := cursor - cursor%ScanPlaces
	if next == 0 {
		return start + ScanPlaces
	}
	return start + uint64(next)
}

func (c *conn) writeScan(cursor uint64, keys [][]byte) *wire.Error {
	out, start := c.out, c.out.Mark()
	out.Array(2)
	out.Text(strconv.FormatUint(cursor, 10))
	out.Array(len(keys))
	for _, key := range keys {
		out.Value(key)
	}
	copied, shared := out.Since(start)
	if !c.budget.cover(&c.replyLoan, copied+shared) {
		out.Rewind(start)
		return errNoBuffer
	}
	return nil
}

func (c *conn) scan(args command.Args) *wire.Error {
	cursor, o, err := parseScan(args)
	if err != nil {
		return err
	}
	c.settle()
	return c.executor.scan(cursor, o, args[2:])
}

// scan goes through the ensembles that this node leads.
func (l *local) scan(cursor uint64, o scanOptions, _ command.Args) (err *wire.Error) {
	c := l.conn
	if err := c.pay(c.budget.store, o.price()); err != nil {
		return err
	}
	routes := c.server.Backend.Routes()
	cursor, end := ScanSpan(cursor, o.slot, len(routes.Leaders))
	var keys [][]byte
	// A call may return few keys, so it stops at the first ensemble for which it has had to wait.
	for left, waited := o.count, false; left > 0 && cursor < end && !waited; {
		ensemble, next := cursor/ScanPlaces, 0
		if routes.Leaders[ensemble].Node == c.server.Backend.Self() {
			limit, earlier := left, len(keys)
			read := func(tx *kv.Txn) {
				keys = keys[:earlier]
				next, left = o.names(tx, c).Scan(int(cursor%ScanPlaces), limit, func(e table.Entry) { keys = append(keys, e.Key) })
			}
			waited, err = l.survey(len(routes.Leaders), &survey{ensemble: int(ensemble), read: read})
			if err != nil {
				return err
			}
		}
		cursor = advanceCursor(cursor, next)
	}
	if cursor >= end {
		cursor = 0
	}
	return l.writeMatching(cursor, keys, o)
}
