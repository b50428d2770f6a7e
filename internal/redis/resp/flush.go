package resp

import (
	"slices"
	"strconv"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// FLUSHALL and FLUSHDB are for applications' tests. They delete a page of keys at a time, guarded ones too.
const (
	keysPerFlush  = 128
	flushesAtOnce = 512
)

var errNoFlush = wire.Errorf(wire.Err, "FLUSHALL and FLUSHDB work only on a cluster that `tutti dev` has started; elsewhere, use `tutti delete --prefix`")

// flush deletes some keys of one ensemble, from a cursor as in SCAN.
type flush uint64

// run returns the place in the ensemble at which to go on, or zero at its end.
func (f flush) run(tx *kv.Txn) (next int) {
	next, _ = tx.Scan(int(f%mux.ScanPlaces), keysPerFlush, func(e table.Entry) { tx.On(kv.Conditional).Delete(e.Key) })
	_ = tx.TakeRefusal() // Saved replies stay, and so does a pool until its claims have gone.
	return next
}

// Exec implements command.Body.
func (f flush) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	out.Int(int64(f.run(tx)))
	return nil
}

// flushAll serves FLUSHALL and FLUSHDB.
func (g *forwarder) flushAll(args command.Args) *wire.Error {
	if len(args) > 2 || len(args) == 2 && !wire.Is(args[1], "sync") && !wire.Is(args[1], "async") {
		return command.ErrSyntax
	}
	g.conn.settle()
	err := g.upstream.Flush(g.arrival())
	return confirm(g.conn.out, err)
}

// FlushStep deletes some keys from each cursor on, and returns the places at which to go on, as TUTTI.FLUSH does.
type FlushStep func(cursors []uint64) ([]int, *wire.Error)

// FlushCluster empties all of so many ensembles.
func FlushCluster(ensembles int, step FlushStep) *wire.Error {
	all := make([]int, ensembles)
	for ensemble := range all {
		all[ensemble] = ensemble
	}
	// The second pass is for the pools that the first has met before their claims.
	for range 2 {
		for some := range slices.Chunk(all, flushesAtOnce) {
			if err := step.pass(some); err != nil && err.Code != wire.Err {
				// The other codes would say that nothing has changed, or that nothing more will.
				return wire.Errorf(wire.Err, "only some keys may have been deleted, so send it again: %s", err.Text)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (step FlushStep) pass(ensembles []int) *wire.Error {
	var cursors []uint64
	for _, ensemble := range ensembles {
		cursors = append(cursors, uint64(ensemble)*mux.ScanPlaces)
	}
	for len(cursors) > 0 {
		places, err := step(cursors)
		if err != nil {
			return err
		}
		unfinished := cursors[:0]
		for i, place := range places {
			if place != 0 {
				unfinished = append(unfinished, advanceCursor(cursors[i], place))
			}
		}
		cursors = unfinished
	}
	return nil
}

// flushPage serves TUTTI.FLUSH cursor, which is one step of a gateway's FLUSHALL.
func flushPage(l *local, args command.Args) *wire.Error {
	cursor, parseErr := strconv.ParseUint(string(args[1]), 10, 64)
	ensemble, ensembles, err := l.server.namedEnsemble(cursor / mux.ScanPlaces)
	switch {
	case !l.server.Dev:
		return errNoFlush
	case parseErr != nil:
		return command.ErrInteger
	case err == nil:
		first, _ := slot.Range(ensemble, ensembles)
		l.submit(job{slot: first, body: flush(cursor), writes: true})
	}
	return err
}
