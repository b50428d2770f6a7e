package resp

import (
	"strconv"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// FLUSHALL and FLUSHDB are for applications' tests. They delete a page of keys at a time, guarded ones too.
const keysPerFlush = 128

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
