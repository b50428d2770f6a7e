package resp

import (
	"encoding/binary"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/announce"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a leader's end of package announce, and gateway/announce.go is the other.

var (
	// The Go client knows both by their first words.
	errVoid  = wire.Errorf(wire.TryAgain, "void: another request has come between the write and its announcement")
	errTruce = wire.Errorf(wire.TryAgain, "undecided: a write of the slot is on its way from another node")
)

// announcer is the kv.Sender of announced writes. It keeps reads from passing them.
var announcer = kv.Sender{HungUp: func() bool { return false }}

// announcement is the body of TUTTI.ANNOUNCE.
type announcement struct{ incarnation, slot, number uint64 }

// Exec implements command.Body. It runs only where the slot is led.
func (a *announcement) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	token, _ := binary.Append(nil, binary.BigEndian, []uint64{a.incarnation, a.slot, a.number, tx.Epoch()})
	out.Bulk(token)
	return nil
}

// serveAnnounce serves TUTTI.ANNOUNCE slot microseconds, which asks for a truce unless that time is zero. The reply is a token.
func serveAnnounce(l *local, args command.Args) *wire.Error {
	at, isSlot := wire.ParseInt(args[1])
	patience, isTime := wire.ParseInt(args[2])
	if !isSlot || !isTime || at < 0 || at >= slot.Count {
		return command.ErrInteger
	}
	if l.conn.role < auth.Write {
		patience = 0
	}
	node := l.server.Backend
	number := l.server.announcements.Issue(int(at), l.conn.chargedAs.User, time.Duration(patience)*time.Microsecond, node.Now())
	a := &announcement{uint64(node.Incarnation()), uint64(at), number}
	done, err := l.try(int(at), a, false)
	if !done {
		l.submit(job{slot: int(at), body: a})
	}
	return err
}

// announced is what a write is sent under.
type announced struct {
	announce.Token
	board *announce.Board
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
	a := &announced{announce.Token{Slot: int(token[1]), Number: token[2], Epoch: token[3]}, &l.server.announcements}
	err := l.relayUnder(a, args[1:])
	l.submitUnsent()
	a.board.Land(a.Token, l.server.Backend.Now())
	return err
}

// passAnnouncements comes before the request in hand runs on a node. A stock client waits for a truce to end. Others are
// refused, since they share their connections, and know to try again.
func passAnnouncements(c *conn, at int) *wire.Error {
	board, node := &c.server.announcements, c.server.Backend
	if !board.AnyIn(at) {
		return nil
	}
	r := announce.Request{Slot: at, User: c.chargedAs.User}
	if a := c.terms.announcement; a != nil {
		r.Own = a.Number
	}
	switch r.SatOut = board.Pass(r, node.Now()); {
	case r.SatOut == nil:
	case !steers(c):
		return errTruce
	default:
		began := time.Now()
		holdWrite(c)
		betweenBatches(c, func() {
			for board.Pass(r, node.Now()) != nil {
				time.Sleep(max(node.Now().Sub(r.SatOut.Began)/4, 100*time.Microsecond))
			}
		})
		c.noteHeld(began)
	}
	return nil
}
