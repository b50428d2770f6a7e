package resp

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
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

// survey is a read that is no command. It is served like any other, so that SCAN and DBSIZE agree with
// other commands on which keys have ended.
type survey struct {
	read    func(*kv.Txn)
	outcome kv.Outcome
	leader  quorum.NodeID // if the outcome is Moved
}

// Run implements kv.Op.
func (s *survey) Run(tx *kv.Txn) { s.read(tx) }

// reader reads a node's keys for one connection, and waits for the result.
type reader struct {
	server *Server
	// tx serves all of the connection's reads, so that they allocate nothing. Its Pass is the connection's.
	tx kv.Txn
}

// readNow runs a read as a request like any other, and returns when its result may be shown.
func (r *reader) readNow(at int, read func(*kv.Txn)) *wire.Error {
	if r.tx.MayPass = false; r.server.Backend.Read(at, &r.tx, &survey{read: read}) {
		return nil
	}
	return r.submitNow(at, read)
}

// submitNow is readNow without the trial. What it runs may write, if that is safe to repeat.
func (r *reader) submitNow(at int, read func(*kv.Txn)) *wire.Error {
	op, backend, finished := &survey{read: read}, r.server.Backend, make(signal, 1)
	request := &kv.Request{Op: op, Slot: at, Pass: r.tx.Pass, Finish: func(outcome kv.Outcome, leader quorum.NodeID) {
		op.outcome = outcome
		op.leader = leader
		finished.send()
	}}
	backend.Submit([]*kv.Request{request})
	<-finished
	switch op.outcome {
	case kv.PrefixClosed:
		return &wire.Error{Code: wire.PrefixClosed, Text: request.Reason}
	case kv.Moved:
		return r.server.redirect(backend.Meta(), at, op.leader)
	case kv.Unknown:
		// It may be repeated: all that a read can have written is the end of keys whose time is up.
		return failures[kv.Electing]
	}
	return failures[op.outcome]
}

// writeCount is charged for its time, since a census may have any number of keys to look at.
func (l *local) writeCount(census table.Census) *wire.Error {
	c := l.conn
	m := meter{budget: &c.budget}
	defer m.settle()
	if !census.Known() {
		if err := m.nextSlice(c.pay); err != nil {
			return err
		}
	}
	c.out.Int(int64(census.Count()))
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
	}, Reaches: func(job kv.Job) bool {
		return job.Overlaps(string(o.literal)) && (len(c.identity.prefixes) == 0 || slices.ContainsFunc(c.identity.prefixes, job.Overlaps))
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

// ScanSpan returns the cursors that a SCAN has yet to go through, if it wants the keys of one slot or, with command.NoSlot, of all.
func ScanSpan(cursor uint64, wanted, ensembles int) (from, end uint64) {
	if wanted == command.NoSlot || ensembles == 0 {
		return cursor, uint64(ensembles) * mux.ScanPlaces
	}
	first := uint64(slot.Ensemble(wanted, ensembles)) * mux.ScanPlaces
	return max(cursor, first), first + mux.ScanPlaces
}

// advanceCursor moves a cursor to the next place in its ensemble or, if that is zero, to the next ensemble.
func advanceCursor(cursor uint64, next int) uint64 {
	start := cursor - cursor%mux.ScanPlaces
	if next == 0 {
		return start + mux.ScanPlaces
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
