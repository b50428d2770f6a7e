package onsale

import (
	"math"
	"time"
)

// Times are Unix nanoseconds. A request takes effect between when it was sent and when its answer
// was seen, so "a is before b" is certain only if a's answer precedes b's sending.
const never int64 = math.MaxInt64

// write is what is known about a hold or its confirmation.
type write struct {
	sent    int64 // never, if it has not been
	known   int64 // it had certainly applied by then; never, if that is not known
	settled int64 // it was reported unknown then, so it applied earlier or not at all
	version uint64
	void    bool // it certainly did not apply
}

var unsent = write{sent: never, known: never, settled: never}

func (w *write) applied() bool { return w.known != never }

// tenure is one fan's claim on some seats, from the hold until they are free again. Every field
// is a bound that the answers so far have proved, so answers may be learnt in any order.
type tenure struct {
	id    holdID
	seats seatSet
	// left is set once it has certainly lost its seats, which it had by leftBy.
	left   bool
	leftBy int64

	hold, sale write
	// expiry is the earliest that the hold may run out.
	expiry int64
	// endsBy is the latest, on the row's uptime. It is zero until the hold is known to have applied.
	endsBy int64
	// releaseSent is of a release that may have applied, and releaseSettled when it was reported unknown.
	releaseSent, releaseSettled int64
	timedOut                    bool
}

// mayEnd returns the earliest that the tenure could rightly have lost a seat.
func (t *tenure) mayEnd() int64 {
	if t.sale.applied() {
		return t.releaseSent
	}
	return min(t.releaseSent, t.expiry)
}

// decided returns the time after which a read that misses the tenure shows it to be over.
func (t *tenure) decided() int64 { return min(t.hold.known, t.hold.settled) }

// leave notes that a seat was no longer the tenure's at a time. Then none of them was: a hold
// ends whole, whether it is released or runs out.
func (t *tenure) leave(by int64) {
	if !t.left {
		t.left = true
		t.leftBy = by
	}
}

// cutShort reports whether the tenure lost seats that it had every right to.
func (t *tenure) cutShort() bool { return t.hold.applied() && t.left && t.leftBy < t.mayEnd() }

// blame returns the kind of a contradiction: a timeout undone, if the tenure had one.
func (t *tenure) blame(otherwise Fault) Fault {
	if t.timedOut {
		return UndoneTimeout
	}
	return otherwise
}

// ledger is what is known about one row. Tenures are kept by value and apart by phase, so that a
// read costs one short scan however many holds are waiting or over.
type ledger struct {
	standing []tenure // may have seats, and a read that misses them proves something
	asking   []tenure // the hold has no answer yet
	over     []tenure // kept while a read from before their end could still arrive
	// forgotten is the latest end of a tenure that is no longer kept.
	forgotten int64
	// newest is the highest version, and newestBy when it had been given out.
	newest   uint64
	newestBy int64
	uptime   uptime
}

// keptFor is how long an ended tenure is kept. It exceeds any request's timeout.
const keptFor = 10 * time.Second

// find returns a pointer that is valid until the ledger's lists change.
func (l *ledger) find(id holdID) *tenure {
	for _, list := range [...][]tenure{l.standing, l.asking} {
		for i := range list {
			if list[i].id == id {
				return &list[i]
			}
		}
	}
	for i := len(l.over) - 1; i >= 0; i-- {
		if l.over[i].id == id {
			return &l.over[i]
		}
	}
	return nil
}

// answered takes a tenure out of asking, if it is there, and lets it stand unless it is void.
func (l *ledger) answered(id holdID) *tenure {
	for i := range l.asking {
		if t := l.asking[i]; t.id == id {
			if l.asking = without(l.asking, i); t.hold.void {
				return nil
			}
			l.standing = append(l.standing, t)
			return &l.standing[len(l.standing)-1]
		}
	}
	return l.find(id)
}

// retire moves the tenures that have no seat left, and forgets those that ended long ago.
func (l *ledger) retire(now int64) {
	for i := len(l.standing) - 1; i >= 0; i-- {
		if t := &l.standing[i]; t.left {
			for len(l.over) > 0 && l.over[0].leftBy < now-int64(keptFor) {
				l.forgotten, l.over = max(l.forgotten, l.over[0].leftBy), l.over[1:]
			}
			l.over = append(l.over, *t)
			l.standing = without(l.standing, i)
		}
	}
}

// contested reports whether anyone but id may have had one of the seats at or after a time.
func (l *ledger) contested(id holdID, seats seatSet, since int64) bool {
	for _, list := range [...][]tenure{l.standing, l.asking, l.over} {
		for i := range list {
			t := &list[i]
			ranOut := t.sale.sent == never && l.uptime.passed(t.endsBy, since)
			lasted := !ranOut && (!t.left || t.leftBy >= since)
			if t.id != id && seats&t.seats != 0 && lasted {
				return true
			}
		}
	}
	return l.forgotten >= since
}

func without(list []tenure, i int) []tenure {
	list[i] = list[len(list)-1]
	return list[:len(list)-1]
}
