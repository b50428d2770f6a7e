package resp

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is what a node does for gateways, which carry the commands of many callers on one
// connection. No relayed command leaves any state on that connection. forward.go is the gateway's end.

// terms are the conditions on which TUTTI.RELAY runs a command. The zero terms change nothing.
type terms struct {
	// replyLimit, unless zero, is the longest reply for which the gateway has room.
	replyLimit int
	// firstRefused, unless nil, is shared by commands that must take effect in order. It is the
	// position of the first that has been turned down and may be sent again. Those after it do not
	// run. A refusal comes before the next one's turn, unless the command had run and changed nothing.
	firstRefused *atomic.Int32
	position     int32
	// shared is set if other callers' commands may be waiting behind these. A command that is not an
	// ordinary one then gets errCostly.
	shared bool
}

// errCostly tells a gateway to send a command again, on a connection where it may wait for its turn.
var errCostly = wire.Errorf(wire.TooBig, "0")

// relayFor is how long a connection that is not shared goes on starting the commands of one request.
// The rest are turned down, so that the gateway can give the connection to another caller.
const relayFor = 50 * time.Millisecond

var (
	errRelayed      = wire.Errorf(wire.Err, "a gateway's command is malformed, or holds one that cannot be relayed")
	errEarlierFirst = wire.Errorf(wire.TryAgain, "an earlier command was not applied, and this one must follow it")
)

// refuse keeps later commands from overtaking one that was not applied.
func (t terms) refuse() {
	for t.firstRefused != nil {
		first := t.firstRefused.Load()
		if first <= t.position || t.firstRefused.CompareAndSwap(first, t.position) {
			return
		}
	}
}

// wouldOvertake reports whether an earlier command has been refused.
func (t terms) wouldOvertake() bool {
	return t.firstRefused != nil && t.firstRefused.Load() < t.position
}

// splitCommands cuts a list of commands, each preceded by the number of its arguments.
func splitCommands(list command.Args, commands []command.Args) ([]command.Args, bool) {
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

// relay serves TUTTI.RELAY protocol limit n argument... [n argument...]. It runs commands one
// after another, each as a step of its own. Several commands get an array of replies. The protocol is
// 2 or 3, followed by w if the connection is the caller's alone for now, so that commands may wait.
// Then the reply is always an array, which ends with what the commands have cost, in microseconds.
// For writes, the protocol ends with four bytes that stand for the caller.
func (l *local) relay(args command.Args) *wire.Error {
	c := l.conn
	var one [1]command.Args
	commands, wellFormed := splitCommands(args[3:], one[:0])
	limit, isNumber := wire.ParseInt(args[2])
	if !wellFormed || !isNumber || limit < 1 || c.multi != nil {
		return errRelayed
	}
	protocol := args[1]
	if at := len(protocol) - 4; at > 0 {
		protocol, l.tx.Pass.Caller = protocol[:at], binary.LittleEndian.Uint32(protocol[at:])
	}
	protocol, mayWait := bytes.CutSuffix(protocol, []byte("w"))
	c.terms = terms{replyLimit: int(min(limit, maxReply)), shared: !mayWait}
	var began time.Time
	if mayWait {
		began = time.Now()
		c.budget.account.Renew()
	}
	if len(commands) > 1 {
		c.terms.firstRefused = new(atomic.Int32)
		c.terms.firstRefused.Store(math.MaxInt32)
	}
	if mayWait {
		c.out.Array(len(commands) + 1)
	} else if len(commands) > 1 {
		c.out.Array(len(commands))
	}
	ownProtocol := c.resp3
	c.setProtocol(string(protocol) == "3")
	for _, relayed := range commands {
		c.answer(relayed)
		c.afterReply()
		endPlace(l) // Only the first is sure to come again with it.
		if mayWait && time.Since(began) > relayFor {
			c.terms.refuse()
		}
		c.terms.position++
	}
	if mayWait {
		c.out.Int(c.budget.account.Spent().Microseconds())
	}
	c.setProtocol(ownProtocol)
	c.terms = terms{}
	c.queued = true // The commands have been counted.
	return nil
}

func (c *conn) setProtocol(resp3 bool) {
	c.resp3 = resp3
	c.out.RESP3 = resp3
}

// execRelayed serves TUTTI.EXEC n argument... [n argument...], which is a whole transaction.
func (l *local) execRelayed(args command.Args) *wire.Error {
	c := l.conn
	commands, wellFormed := splitCommands(args[1:], nil)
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
	id := c.chargedAs
	id.Address = netip.AddrFrom16(id.Address.As16()).WithZone(strconv.FormatInt(number, 10))
	c.budget.member.Move(id)
	l.grouped = true
	return confirm(c.out, nil)
}

// tellCrowd serves TUTTI.CROWD, by which a client that has got in learns to leave the node's time to those who have not.
func (s *Server) tellCrowd(out *wire.Output, _ command.Args) *wire.Error {
	out.Int(int64(s.lobby.Waiting()))
	return nil
}

// namedEnsemble checks the number of an ensemble, and also returns how many there are.
func (s *Server) namedEnsemble(number uint64) (ensemble, ensembles int, err *wire.Error) {
	ensembles = len(s.Backend.Routes().Leaders)
	if ensembles == 0 {
		return 0, 0, errNoRoutes
	}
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
	cursor, o, err := parseScan(args)
	if err != nil {
		return err
	}
	if err := c.pay(c.budget.store, o.price()); err != nil {
		return err
	}
	var keys [][]byte
	var next int
	err = l.surveyOne(cursor/wire.ScanPlaces, func(tx *kv.Txn) {
		keys = keys[:0]
		next, _ = o.names(tx, c).Scan(int(cursor%wire.ScanPlaces), o.count, func(e table.Entry) { keys = append(keys, e.Key) })
	})
	if err != nil {
		return err
	}
	return l.writeMatching(advanceCursor(cursor, next), keys, o)
}
