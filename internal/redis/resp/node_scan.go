package resp

import (
	"bytes"
	"slices"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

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
	op, backend, finished := &survey{read: read}, r.server.Backend, make(chan struct{}, 1)
	request := &kv.Request{Op: op, Slot: at, Pass: r.tx.Pass, Finish: func(outcome kv.Outcome, leader quorum.NodeID) {
		op.outcome = outcome
		op.leader = leader
		wait.Wake(finished)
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
	m := budget.Meter{Budget: &c.budget}
	defer m.Settle()
	if !census.Known() {
		if err := m.NextSlice(c.pay); err != nil {
			return err
		}
	}
	c.out.Int(int64(census.Count()))
	return nil
}

// names returns a view that waits for no mark of a key which is plainly not wanted.
func (c *conn) names(tx *kv.Txn, o scan.Options) kv.Names {
	return kv.Names{Txn: tx, Wanted: func(key []byte) bool {
		return !o.None && bytes.HasPrefix(key, o.Literal) && c.identity.prefixes.Cover(key)
	}, Reaches: func(job kv.Job) bool {
		return job.Overlaps(string(o.Literal)) && (len(c.identity.prefixes) == 0 || slices.ContainsFunc(c.identity.prefixes, job.Overlaps))
	}}
}

// writeMatching writes a SCAN's reply, with the keys that match. It is charged for its time.
func (l *local) writeMatching(cursor uint64, keys [][]byte, o scan.Options) *wire.Error {
	c := l.conn
	// stepsPerSlice is how many pairs of bytes can be compared in about a script.Slice.
	const stepsPerSlice = 64 << 10
	m := budget.Meter{Budget: &c.budget}
	defer m.Settle()
	matching, steps := keys[:0], 0
	for _, key := range keys {
		steps += len(key) * len(o.Pattern)
		if steps > stepsPerSlice {
			steps = 0
			if err := m.NextSlice(c.pay); err != nil {
				return err
			}
		}
		if !o.None && c.identity.prefixes.Cover(key) && scan.Matches(o.Pattern, key) {
			matching = append(matching, key)
		}
	}
	return c.writeScan(cursor, matching)
}
