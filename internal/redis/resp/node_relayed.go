package resp

import (
	"net/netip"
	"strconv"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file has the commands that a node serves only so that a gateway can serve its own. gateway.go is the gateway's end.

var errRelayed = wire.Errorf(wire.Err, "a gateway's transaction is malformed, or holds a command that cannot be part of one")

// splitCommands cuts a list of commands, each preceded by the number of its arguments.
func splitCommands(list command.Args) (commands []command.Args, wellFormed bool) {
	for len(list) > 0 {
		n, ok := wire.ParseInt(list[0])
		if !ok || n < 1 || n >= int64(len(list)) {
			return nil, false
		}
		commands = append(commands, list[1:1+n])
		list = list[1+n:]
	}
	return commands, true
}

// execRelayed serves TUTTI.EXEC n argument... [n argument...], which is a whole transaction.
func (l *local) execRelayed(args command.Args) *wire.Error {
	c := l.conn
	commands, wellFormed := splitCommands(args[1:])
	if !wellFormed || c.multi != nil {
		return errRelayed
	}
	defer c.endTransaction()
	t := c.beginTransaction()
	for _, queued := range commands {
		h := lookup(queued[0])
		at, err := c.check(h, queued)
		if err == nil {
			err = t.makeRoom(&c.call)
		}
		if err != nil {
			return err
		}
		if !h.queueable() {
			return errRelayed
		}
		t.addCall(&c.call)
		t.addSlot(at)
	}
	return c.exec(nil)
}

// lastGroup bounds how many addresses one can pass for. No group adds to its user's share.
const lastGroup = 5

// joinGroup serves TUTTI.GROUP number, by which a gateway says that a connection carries one group of its callers.
// The group takes its turns as if it had an address of its own. Memory is still charged to the gateway's.
func (l *local) joinGroup(args command.Args) *wire.Error {
	c := l.conn
	number, ok := wire.ParseInt(args[1])
	if !ok || number < 1 || number > lastGroup || l.grouped {
		return wire.Errorf(wire.Err, "a connection may join one group, from 1 to %d", lastGroup)
	}
	c.budget.Member.Move(inGroup(c.chargedAs, number))
	l.grouped = true
	return wire.Confirm(c.out, nil)
}

func inGroup(id fair.ClientID, number int64) fair.ClientID {
	id.Address = netip.AddrFrom16(id.Address.As16()).WithZone(strconv.FormatInt(number, 10))
	return id
}

// tellCrowd serves TUTTI.CROWD, by which a client that has got in learns to leave the node's time to those who have not.
func (s *Server) tellCrowd(out *wire.Output, _ command.Args) *wire.Error {
	out.Int(int64(s.lobby.Waiting()))
	return nil
}

// namedEnsemble checks the number of an ensemble, and also returns how many there are. A survey calls it for
// every ensemble, so it must not ask for the routes, which stop all writes while they are worked out.
func (s *Server) namedEnsemble(number uint64) (ensemble, ensembles int, err *wire.Error) {
	ensembles = s.Backend.Meta().Cluster.Ensembles
	if number >= uint64(ensembles) {
		return 0, 0, wire.Errorf(wire.Err, "there is no such ensemble")
	}
	return int(number), ensembles, nil
}

// surveyOne reads one ensemble, and redirects the client if another node leads it.
func (l *local) surveyOne(number uint64, read func(*kv.Txn)) *wire.Error {
	ensemble, ensembles, err := l.server.namedEnsemble(number)
	if err != nil {
		return err
	}
	if l.conn.terms.shared {
		return errCostly
	}
	l.submitUnsent()
	first, _ := slot.Range(ensemble, ensembles)
	return l.readNow(first, read)
}

// countEnsemble serves TUTTI.COUNT ensemble, which is DBSIZE for one ensemble.
func (l *local) countEnsemble(args command.Args) *wire.Error {
	number, parseErr := strconv.ParseUint(string(args[1]), 10, 64)
	if parseErr != nil {
		return command.ErrInteger
	}
	var census table.Census
	err := l.surveyOne(number, func(tx *kv.Txn) { census = tx.Census() })
	if err != nil {
		return err
	}
	return l.writeCount(census)
}

// scanEnsemble serves TUTTI.SCAN, which is SCAN up to the end of the cursor's ensemble. Its cursor
// then points at the next ensemble, even after the last.
func (l *local) scanEnsemble(args command.Args) *wire.Error {
	c := l.conn
	cursor, o, err := scan.Parse(args)
	if err != nil {
		return err
	}
	if err := c.pay(c.budget.Store, o.Price()); err != nil {
		return err
	}
	var keys [][]byte
	var next int
	err = l.surveyOne(cursor/mux.ScanPlaces, func(tx *kv.Txn) {
		keys = keys[:0]
		next, _ = c.names(tx, o).Scan(int(cursor%mux.ScanPlaces), o.Count, func(e table.Entry) { keys = append(keys, e.Key) })
	})
	if err != nil {
		return err
	}
	return l.writeMatching(scan.Advance(cursor, next), keys, o)
}
