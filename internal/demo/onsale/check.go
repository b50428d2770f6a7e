package onsale

import (
	"fmt"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// Fault is a kind of wrong answer. A single answer cannot always tell them apart: a read that
// misses a hold is called a lost hold, though it may be stale, or the hold may have ended early.
type Fault string

// The kinds of wrong answer.
const (
	DoubleSale    Fault = "double sale"
	LostHold      Fault = "lost hold"
	LateEnd       Fault = "late end"
	WrongTimer    Fault = "wrong timer"
	StaleRead     Fault = "stale read"
	TornGroup     Fault = "torn group"
	UndoneTimeout Fault = "undone timeout"
	FalseRefusal  Fault = "false refusal"
	BadVersion    Fault = "bad version"
	Phantom       Fault = "phantom value"
	Oversale      Fault = "oversale"
	WrongSum      Fault = "wrong sum"
)

// Verdict is what a checker found.
type Verdict struct {
	Wrong    map[Fault]int `json:"wrong,omitempty"`
	Examples []string      `json:"examples,omitempty"`
}

const maxExamples = 20

func (v *Verdict) add(other Verdict) {
	for fault, n := range other.Wrong {
		if v.Wrong == nil {
			v.Wrong = map[Fault]int{}
		}
		v.Wrong[fault] += n
	}
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(v.Examples))]...)
}

// Total returns the number of wrong answers.
func (v Verdict) Total() (total int) {
	for _, n := range v.Wrong {
		total += n
	}
	return total
}

// event is a write about to be sent, or the end of any request.
type event struct {
	kind    Kind
	block   block
	id      holdID
	sent    int64
	ended   int64 // zero for a write about to be sent
	outcome Outcome
	version uint64
	seen    []sighting
}

// checker judges events as they come, in memory that does not grow with their number. It must be
// told of a write before the write can take effect; otherwise their order does not matter.
type checker struct {
	rows []checkedRow
	hold time.Duration
	// copy is the only one whose writes it is told of, or everyCopy.
	copy int

	mu      sync.Mutex
	verdict Verdict
}

type checkedRow struct {
	sync.Mutex
	ledger
}

const everyCopy = -1

func newChecker(c *Config, copy int) *checker {
	return &checker{rows: make([]checkedRow, rowsFor(c.Seats)), hold: c.Hold, copy: copy}
}

// earliest returns how soon a timer may end. The store may round its clock to a millisecond, and that clock may run a little fast.
func earliest(ttl time.Duration) int64 { return int64(ttl - ttl/1000 - time.Millisecond) }

func (c *checker) wrong(fault Fault, e *event, format string, args ...any) {
	example := fmt.Sprintf("%s: %v, asked at %s and answered %v later: %s", fault, e.block,
		time.Unix(0, e.sent).UTC().Format("15:04:05.000000"), time.Duration(e.ended-e.sent), fmt.Sprintf(format, args...))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.add(Verdict{map[Fault]int{fault: 1}, []string{example}})
}

func (c *checker) prefetchRow(row int32) { prefetch.Value(&c.rows[row]) }

// prefetchTenures loads what observe will need of a row. One that is locked is in use, and so in some cache.
func (c *checker) prefetchTenures(row int32, kind Kind) {
	r := &c.rows[row]
	if !r.TryLock() {
		return
	}
	defer r.Unlock()
	prefetch.Slice(r.standing)
	if kind == Hold {
		prefetch.Next(r.asking[:0], len(r.asking)+1)
		prefetch.Next(r.standing, 1)
	} else if kind == Release {
		prefetch.Next(r.over[:0], 1)
		prefetch.Next(r.over, 1)
	}
}

func (c *checker) observe(e *event) {
	row := &c.rows[e.block.row]
	row.Lock()
	defer row.Unlock()
	row.uptime.note(e)
	switch l := &row.ledger; {
	case e.ended == 0:
		c.sending(l, e)
	case e.kind == Read:
		c.read(l, e)
	default:
		c.answer(l, e)
	}
}

func (c *checker) sending(l *ledger, e *event) {
	if e.kind == Hold {
		t := tenure{id: e.id, seats: e.block.set(), hold: unsent, sale: unsent,
			expiry: e.sent + earliest(c.hold), releaseSent: never, releaseSettled: never}
		t.hold.sent = e.sent
		l.asking = append(l.asking, t)
	} else if t := l.find(e.id); t != nil && e.kind == Confirm {
		t.sale.sent = e.sent
	} else if t != nil {
		t.releaseSent, t.releaseSettled = e.sent, never
	}
}

func (c *checker) answer(l *ledger, e *event) {
	t := l.find(e.id)
	switch {
	case t == nil && e.outcome == Done && e.sent > l.forgotten:
		c.wrong(Phantom, e, "hold %x was changed long after it had ended", e.id)
	case t == nil || e.outcome == Unsettled:
	case e.kind == Hold:
		c.answerHold(l, t, e)
	case e.kind == Confirm:
		c.answerWrite(l, t, &t.sale, e)
		c.checkFollowUp(l, t, e)
	default:
		c.answerRelease(t, e)
		c.checkFollowUp(l, t, e)
	}
	l.retire(e.ended)
}

func (c *checker) answerHold(l *ledger, t *tenure, e *event) {
	if e.outcome == Refused && c.copy == everyCopy && !l.contested(t.id, t.seats, e.sent) {
		c.wrong(FalseRefusal, e, "nobody had these seats")
	}
	c.answerWrite(l, t, &t.hold, e)
	if t = l.answered(t.id); t != nil && e.outcome == Done {
		c.checkRivals(l, t, e)
	}
}

func (c *checker) answerWrite(l *ledger, t *tenure, w *write, e *event) {
	switch e.outcome {
	case Done:
		c.applied(l, t, w, e.version, e)
	case Unknown:
		w.settled, t.timedOut = e.ended, true
	default:
		if w.void = true; w.applied() {
			c.wrong(Phantom, e, "a write of hold %x was read, and then said not to have applied", t.id)
		}
	}
}

func (c *checker) answerRelease(t *tenure, e *event) {
	switch e.outcome {
	case Done:
		t.leave(e.ended)
	case Unknown:
		t.releaseSettled, t.timedOut = e.ended, true
	default:
		t.releaseSent = never
	}
}

func (c *checker) checkFollowUp(l *ledger, t *tenure, e *event) {
	switch {
	case e.outcome == Refused && e.ended < t.mayEnd():
		c.wrong(t.blame(LostHold), e, "the owner of hold %x was refused", t.id)
	case e.outcome == Done && t.left && t.leftBy < e.sent:
		c.wrong(t.blame(DoubleSale), e, "hold %x was changed after it had lost its seats", t.id)
	case e.outcome == Done && e.kind == Confirm && l.uptime.passed(t.endsBy, e.sent):
		c.wrong(LateEnd, e, "hold %x was confirmed more than %v after its time", t.id, lateness)
	default:
		c.checkKept(t, e, LostHold)
	}
}

// applied notes proof that a write took effect with a version.
func (c *checker) applied(l *ledger, t *tenure, w *write, version uint64, e *event) {
	switch {
	case w.applied() && version != w.version:
		c.wrong(BadVersion, e, "a write of hold %x has had versions %d and %d", t.id, w.version, version)
	case !w.applied() && (version == 0 || version <= l.newest && l.newestBy < w.sent):
		c.wrong(BadVersion, e, "hold %x got version %d after %d had been given out", t.id, version, l.newest)
	}
	if t.endsBy == 0 {
		t.endsBy = l.uptime.after(c.hold)
	}
	w.version, w.known = version, min(w.known, w.settled, e.ended)
	if version > l.newest {
		l.newest, l.newestBy = version, e.ended
	}
}

// checkRivals compares a winner with the others on its seats. Versions tell which came first.
func (c *checker) checkRivals(l *ledger, t *tenure, e *event) {
	for i := range l.standing {
		earlier, later := &l.standing[i], t
		if earlier == t || earlier.seats&t.seats == 0 || !earlier.hold.applied() {
			continue
		}
		if earlier.hold.version > later.hold.version {
			earlier, later = later, earlier
		}
		if earlier.sale.version > later.hold.version {
			c.wrong(DoubleSale, e, "hold %x was confirmed after %x had won the same seat", earlier.id, later.id)
		}
		earlier.leave(later.hold.known)
		c.checkKept(earlier, e, DoubleSale)
	}
}

// checkKept reports, once, a tenure that lost its seats before it could rightly have.
func (c *checker) checkKept(t *tenure, e *event, fault Fault) {
	if !t.cutShort() {
		return
	}
	if end := t.mayEnd(); end == never {
		c.wrong(t.blame(fault), e, "hold %x was confirmed and not refunded, but has lost its seats", t.id)
	} else {
		c.wrong(t.blame(fault), e, "hold %x lost its seats %v before it could have ended", t.id, time.Duration(end-t.leftBy))
	}
	t.releaseSent = t.leftBy
}

func (c *checker) read(l *ledger, e *event) {
	for i := 0; i < len(e.seen); {
		s, run := e.seen[i], sameAsFirst(e.seen[i:])
		if s.id != 0 && (c.copy == everyCopy || c.copy == s.id.copy()) {
			c.sighted(l, s, block{first: e.block.first + uint8(i), count: uint8(run)}.set(), e)
		}
		i += run
	}
	asked, ended := e.block.set(), false
	for i := range l.standing {
		t := &l.standing[i]
		if t.seats&asked == 0 || t.decided() >= e.sent {
			continue
		}
		if missing := t.seats & asked &^ seatsOf(t.id, e); missing != 0 {
			t.leave(e.ended)
			c.checkKept(t, e, LostHold)
			ended = true
		}
	}
	if ended {
		l.retire(e.ended)
	}
}

// sameAsFirst returns how many sightings in a row equal the first.
func sameAsFirst(seen []sighting) int {
	run := 1
	for run < len(seen) && seen[run] == seen[0] {
		run++
	}
	return run
}

// seatsOf returns where a read found a hold.
func seatsOf(id holdID, e *event) (found seatSet) {
	for i := range e.seen {
		if e.seen[i].id == id {
			found |= 1 << i
		}
	}
	return found << e.block.first
}

// sighted judges a read that found the same value and version on some adjacent seats.
func (c *checker) sighted(l *ledger, s sighting, seats seatSet, e *event) {
	t := l.find(s.id)
	if t == nil {
		if e.sent > l.forgotten {
			c.wrong(Phantom, e, "hold %x was refused, never asked for, or over long ago", s.id)
		}
		return
	}
	w := &t.hold
	if s.sold {
		w = &t.sale
	}
	switch {
	case seats&^t.seats != 0 || w.sent > e.ended || w.void:
		c.wrong(t.blame(Phantom), e, "a write of hold %x that was not applied is there", t.id)
		return
	case t.left && t.leftBy < e.sent:
		c.wrong(t.blame(StaleRead), e, "hold %x is there, though it had ended %v before", t.id, time.Duration(e.sent-t.leftBy))
		return
	case !s.sold && t.sale.known < e.sent:
		c.wrong(t.blame(StaleRead), e, "hold %x is unconfirmed, %v after its confirmation", t.id, time.Duration(e.sent-t.sale.known))
		return
	case !s.sold && l.uptime.passed(t.endsBy, e.sent):
		c.wrong(LateEnd, e, "hold %x is there, more than %v after its time", t.id, lateness)
		return
	case seats != t.seats&e.block.set():
		c.wrong(TornGroup, e, "only some seats of hold %x show its write", t.id)
		return
	}

	news := !w.applied()
	c.applied(l, t, w, s.version, e)
	if !s.sold && t.sale.settled < e.sent {
		t.sale.void = true
	}
	if t.releaseSettled < e.sent {
		t.releaseSent, t.releaseSettled, news = never, never, true
	}
	if news {
		t = l.answered(t.id)
		c.checkRivals(l, t, e)
		c.checkKept(t, e, LostHold)
	}
}
