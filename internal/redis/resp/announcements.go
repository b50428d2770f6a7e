package resp

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A stock client's timeout is final once its hang-up has reached its node. A leader cannot see that if another node has forwarded the
// write. So that node first announces the write, then looks for the hang-up, and only then sends it. Any request that the leader
// serves in the slot meanwhile voids the announcement, and the write is refused. A request that follows the hang-up
// therefore either sees the write, or keeps it from ever applying.
//
// A busy slot would void them all. So an announcement that is repeated asks for a truce, in which others are put off.

// longestTruce allows for a distant node. A slot then goes without one for as long as the last has lasted.
const longestTruce = 200 * time.Millisecond

var (
	// The Go client knows both by their first words.
	errVoid  = wire.Errorf(wire.TryAgain, "void: another request has come between the write and its announcement")
	errTruce = wire.Errorf(wire.TryAgain, "undecided: a write of the slot is on its way from another node")
)

// announcer is the kv.Sender of announced writes. It keeps reads from passing them.
var announcer = kv.Sender{HungUp: func() bool { return false }}

// announcements are those that a node has been given. Its methods may be called on any goroutine, and under the backend's locks.
type announcements struct {
	// standing has a bit for each slot whose board has any that are not void.
	standing [slot.Count / 64]atomic.Uint64

	mu     sync.Mutex
	issued uint64
	boards map[int]*board
}

// board is one slot's.
type board struct {
	// Those up to void are void.
	void, latest uint64
	// truce is the last, or nil.
	truce *truce
}

// truce lasts until the writes numbered from first to last have started, or its time is up.
type truce struct {
	// first is zero once that one has started.
	first, last  uint64
	began, until time.Time
}

func (t *truce) holds(now time.Time) bool { return t != nil && now.Before(t.until) }

// announcement is what a write is sent under.
type announcement struct {
	all           *announcements
	slot          int
	number, epoch uint64
	incarnation   uint64
}

func (all *announcements) anyIn(at int) bool { return all.standing[at/64].Load()>>(at%64)&1 != 0 }

func (all *announcements) issue(at int, patience time.Duration) uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.boards == nil {
		all.boards = make(map[int]*board)
	}
	if all.boards[at] == nil {
		all.boards[at] = new(board)
	}
	all.issued++
	b, now := all.boards[at], time.Now()
	b.latest = all.issued
	all.standing[at/64].Or(1 << (at % 64))
	switch t := b.truce; {
	case t.holds(now) && t.first != 0:
		t.last = b.latest
	case patience > 0 && (t == nil || now.Sub(t.until) >= t.until.Sub(t.began)):
		b.truce = &truce{b.latest, b.latest, now, now.Add(min(patience, longestTruce))}
	}
	return b.latest
}

// pass comes before a request runs, and voids the announcements that are older than its own, which may be nil. If a truce
// other than the one that it has sat out forbids that, it returns that truce instead.
func (all *announcements) pass(at int, own *announcement, satOut *truce) *truce {
	if !all.anyIn(at) {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	b := all.boards[at]
	if t := b.truce; t.holds(time.Now()) && (satOut == nil || satOut == t) && (own == nil || t.first != 0 && own.number > t.first) {
		return t
	}
	if own != nil {
		b.void = max(b.void, min(own.number-1, b.latest))
		return nil
	}
	b.void = b.latest
	all.standing[at/64].And(^(1 << (at % 64)))
	return nil
}

// passEnsemble is pass for a request about a whole ensemble, which heeds no truce.
func (all *announcements) passEnsemble(ensemble, ensembles int) {
	for at, last := slot.Range(ensemble, ensembles); at <= last; at++ {
		all.pass(at, nil, &truce{})
	}
}

// stands reports whether a write may start under the announcement. Another leader may have served the slot between two epochs.
func (a *announcement) stands(tx *kv.Txn) bool {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	b := a.all.boards[a.slot]
	return b != nil && a.number > b.void && a.epoch == tx.Epoch()
}

// land follows the submission of all that was sent under the announcement.
func (a *announcement) land() {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	switch b, now := a.all.boards[a.slot], time.Now(); {
	case b == nil || !b.truce.holds(now):
	case a.number == b.truce.last && (b.truce.first == 0 || b.truce.first == a.number):
		b.truce.until = now
	case a.number == b.truce.first:
		// The others were announced by now, so they should take no longer than it has.
		b.truce.first, b.truce.until = 0, now.Add(min(now.Sub(b.truce.began), b.truce.until.Sub(now)))
	}
}

// Exec implements command.Body. It runs only where the slot is led.
func (a *announcement) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	token, _ := binary.Append(nil, binary.BigEndian, []uint64{a.incarnation, uint64(a.slot), a.number, tx.Epoch()})
	out.Bulk(token)
	return nil
}

// announce serves TUTTI.ANNOUNCE slot microseconds, which asks for a truce unless that time is zero. The reply is a token.
func announce(l *local, args command.Args) *wire.Error {
	at, isSlot := wire.ParseInt(args[1])
	patience, isTime := wire.ParseInt(args[2])
	if !isSlot || !isTime || at < 0 || at >= slot.Count {
		return command.ErrInteger
	}
	if l.conn.role < auth.Write {
		patience = 0
	}
	a := &announcement{slot: int(at), incarnation: uint64(l.server.Backend.Incarnation())}
	a.number = l.server.announcements.issue(a.slot, time.Duration(patience)*time.Microsecond)
	done, err := l.try(a.slot, a, false)
	if !done {
		l.submit(job{slot: a.slot, body: a})
	}
	return err
}

// relayAnnounced serves TUTTI.ANNOUNCED token argument..., which is TUTTI.RELAY under an announcement.
func relayAnnounced(l *local, args command.Args) *wire.Error {
	var token [4]uint64
	if _, err := binary.Decode(args[1], binary.BigEndian, token[:]); err != nil || token[1] >= slot.Count {
		return errRelayed
	}
	if token[0] != uint64(l.server.Backend.Incarnation()) {
		return errVoid
	}
	a := &announcement{all: &l.server.announcements, slot: int(token[1]), number: token[2], epoch: token[3]}
	defer a.land()
	defer l.submitUnsent()
	return l.relayUnder(a, args[1:])
}

// passAnnouncements comes before the request in hand runs on a node. A stock client waits for a truce to end. Others are
// refused, since they share their connections, and know to try again.
func passAnnouncements(c *conn, at int) *wire.Error {
	all := &c.server.announcements
	switch t := all.pass(at, c.terms.announcement, nil); {
	case t == nil:
	case !steers(c):
		return errTruce
	default:
		began := time.Now()
		betweenBatches(c, func() {
			for all.pass(at, nil, t) != nil {
				time.Sleep(max(time.Since(t.began)/4, 100*time.Microsecond))
			}
		})
		c.noteHeld(began)
	}
	return nil
}
