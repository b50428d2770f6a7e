package admission

import (
	"math"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// This file is for baskets that overlap. A basket is settled once it has been let commit or save its refusal.
//
//  1. It marks after the earlier ones have, unless those are slow. So the slots mostly see them in order.
//  2. It marks and commits only if each of its pools keeps enough for all the earlier takes that are unsettled.
//  3. A refusal is saved only when the earlier ones are settled and the earlier releases have left. If one of those has
//     found or left things otherwise, the basket begins again.
//  4. If a later one has committed, a basket is not refused by a check or a pool that they share. It ends unapplied. That takes a
//     slow basket, and somebody else's write at that moment. It also does if its decision is turned down, and another would be out of order.
//  5. A release starts when the earlier takes of its slot are settled, unless they are more than Crowd.

// Crowd is how many unsettled takes a release waits for. Each release at a sold-out pool takes several commits if all
// go in order, so a longer queue would only grow. Beyond it, the units go to the earliest takes that are waiting.
const Crowd = 32

// Verdict is what a basket must do about the steps that it has asked to send.
type Verdict uint8

const (
	// Send them, and then Yield.
	Send Verdict = iota
	// Wait until it is woken, and ask again.
	Wait
	// Restart means that it must end unapplied, and then Start again.
	Restart
	// GiveUp means that it must end unapplied.
	GiveUp
)

type outcome uint8

const (
	unknown outcome = iota
	passes
	fails
)

const unknownLeft = math.MaxInt64

func (p *Place) isSettled() bool { return p.phase >= committing }

// Yield lets later baskets mark before this one. It is for one that has marked, has been held up, or is slow.
func (p *Place) Yield() Wakes {
	if p.yields {
		return nil
	}
	p.yields = true
	return p.changed()
}

// Ask comes before each round of a basket's steps that write. After a Wait it is repeated with the same Outlook.
func (p *Place) Ask(o basket.Outlook, isRepeat bool) (Verdict, Wakes) {
	// A change of leader may have turned its decision down.
	switch {
	case p.phase == refusing && o.Intent == basket.Refusing:
		return Send, nil
	case p.relied:
		return GiveUp, nil
	}
	p.phase = running
	for st, others := range p.stakes {
		if left, tried := st.leftAfter(o); tried && !isRepeat {
			st.noteLeft(left, o.Intent, others)
		}
	}
	var verdict Verdict
	switch o.Intent {
	case basket.Marking:
		verdict = p.askToMark()
	case basket.Committing:
		verdict = p.askToCommit(o)
	default:
		verdict = p.askToRefuse(o)
	}
	switch {
	case verdict == Restart:
		p.phase, p.yields = unstarted, true
	case verdict == Send && o.Intent != basket.Marking:
		p.settle(o)
	default:
		return verdict, nil
	}
	return verdict, p.changed()
}

func (p *Place) askToMark() Verdict {
	for st, others := range p.stakes {
		// One that has yielded may have places in the slots' queues, where an earlier one could be behind it.
		if st.isShared() && !p.yields && p.sleepsOn(others.nearest(st.marksAfter)) {
			return Wait
		}
	}
	for st, others := range p.stakes {
		if st.wouldDeprive(others) {
			return Restart
		}
	}
	return Send
}

func (st *stake) isShared() bool { return st.role == checks || st.role == takes }

func (st *stake) marksAfter(earlier *stake) bool {
	return st.overlaps(earlier) && earlier.place.phase == running && !earlier.place.yields
}

func (p *Place) askToCommit(o basket.Outlook) Verdict {
	for st, others := range p.stakes {
		if left, _ := st.leftAfter(o); st.role == takes && min(left, st.least) < st.needed(others) {
			return Restart
		}
	}
	return Send
}

func (p *Place) askToRefuse(o basket.Outlook) Verdict {
	for st := range p.stakes {
		switch found := st.outcome(o); {
		case found == fails && st.passed:
			return GiveUp
		case st.expected == passes && int(st.clause) == o.Failed, st.expected == fails && int(st.clause) < o.Failed:
			return Restart
		}
	}
	for st, others := range p.stakes {
		var ahead *Place
		if int(st.clause) == o.Failed && st.heedsReleases() {
			ahead = others.nearest(isRelease)
		}
		if ahead == nil && int(st.clause) <= o.Failed && st.isShared() {
			ahead = others.nearest(st.isUnsettledRival)
		}
		if p.sleepsOn(ahead) {
			return Wait
		}
	}
	return Send
}

// outcome returns that of a check or a take.
func (st *stake) outcome(o basket.Outlook) outcome {
	left, tried := st.leftAfter(o)
	switch {
	case !st.isShared():
		return unknown
	case o.Failed == 0 || int(st.clause) < o.Failed:
		return passes
	case int(st.clause) == o.Failed && (st.role == checks || tried && left == basket.TooFew):
		return fails
	}
	return unknown
}

// settle tells the other baskets what this one has found.
func (p *Place) settle(o basket.Outlook) {
	if p.phase = refusing; o.Intent == basket.Committing {
		p.phase = committing
	}
	for st, others := range p.stakes {
		p.relied = p.relied || p.phase == refusing && st.isShared()
		if found := st.outcome(o); found != unknown && (st.role == checks || p.phase == committing) {
			left, _ := st.leftAfter(o)
			st.tellLater(others, found, left)
			if p.phase == committing {
				st.pass(others, left)
			}
		}
	}
}

func (st *stake) tellLater(others neighbours, found outcome, left int64) {
	for i := range others.later {
		if later := &others.later[i]; later.overlaps(st) {
			if later.expected, later.least = found, min(later.least, left); left < later.amount {
				later.expected = fails
			}
		}
	}
}

// pass is for a stake that commits. It may have the units of an earlier one whose commit has been turned down.
func (st *stake) pass(others neighbours, left int64) {
	left -= st.needed(others)
	for i := range others.earlier {
		earlier := &others.earlier[i]
		if !earlier.overlaps(st) {
			continue
		}
		if earlier.passed = true; earlier.place.phase == committing {
			left -= earlier.amount
			earlier.place.relied = earlier.place.relied || left < 0
		}
	}
}

func isRelease(st *stake) bool { return st.role == releases }

// heedsReleases includes a delete, which fails for a pool that has claims.
func (st *stake) heedsReleases() bool { return st.role == takes || st.role == releases }

// tellOfRelease is for a stake that is leaving.
func (st *stake) tellOfRelease(others neighbours) {
	for i := 0; st.role == releases && st.place.phase != refusing && i < len(others.later); i++ {
		if later := &others.later[i]; later.heedsReleases() {
			later.expected = passes
		}
	}
}

func (st *stake) isUnsettledRival(earlier *stake) bool {
	return st.overlaps(earlier) && !earlier.place.isSettled()
}

// leftAfter returns what a take has left of its pool.
func (st *stake) leftAfter(o basket.Outlook) (left int64, tried bool) {
	for i := 0; i < len(o.Takes) && st.role == takes; i++ {
		if o.Takes[i].Clause == int(st.clause) {
			return o.Takes[i].Left, true
		}
	}
	return 0, false
}

// noteLeft is given what leftAfter returns.
func (st *stake) noteLeft(left int64, intent basket.Intent, others neighbours) {
	if left == basket.TooFew {
		left = 0
	} else if intent != basket.Committing {
		left += st.amount
	}
	st.left = left
	for _, some := range [...][]stake{others.earlier, others.later} {
		for i := range some {
			if some[i].key == st.key {
				some[i].left = left
			}
		}
	}
}

// leftOf returns what a new take from a pool should expect.
func (l *lane) leftOf(pool uint64) int64 {
	for i := len(l.stakes) - 1; i >= 0; i-- {
		if st := &l.stakes[i]; st.key == pool && st.role == takes {
			return st.left
		}
	}
	return unknownLeft
}

// needed returns the sum of the earlier takes from a pool that are unsettled. Some of them may have their units already.
func (st *stake) needed(others neighbours) (sum int64) {
	for i := range others.earlier {
		if earlier := &others.earlier[i]; st.isUnsettledRival(earlier) {
			sum = min(sum+earlier.amount, basket.MaxAmount)
		}
	}
	return sum
}

// wouldDeprive reports whether a take seems to find enough, and to leave too little for the earlier ones.
func (st *stake) wouldDeprive(others neighbours) bool {
	return st.role == takes && st.left >= st.amount && st.left-st.amount < st.needed(others)
}

// awaitedAtPools returns a place for which a take or a release must wait before it starts, or nil. A take does so only to save work.
func (st *stake) awaitedAtPools(others neighbours) (ahead *Place) {
	switch {
	case st.wouldDeprive(others):
		return others.nearest(st.isUnsettledRival)
	case st.role == takes && st.left < st.amount:
		return others.nearest(isRelease)
	case st.role != releases:
		return nil
	}
	crowd := 0
	for i := range others.earlier {
		if earlier := &others.earlier[i]; earlier.role == takes && !earlier.place.isSettled() {
			if ahead, crowd = earlier.place, crowd+1; crowd > Crowd {
				return nil
			}
		}
	}
	return ahead
}
