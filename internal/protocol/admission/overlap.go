package admission

import (
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// This file is for baskets that overlap. A basket is settled once it has been let commit or save its refusal.
//
//  1. It marks after the earlier ones have, unless those are slow, or share only a pool that has plenty. So the slots mostly see them in order.
//  2. It starts, marks and commits only if each of its pools keeps enough for all the earlier takes that are unsettled. If those
//     are all marking, their units may have been counted twice, so it waits for them with its marks.
//  3. A refusal is saved only when the earlier ones are settled and the earlier releases have left. If one of those has
//     found or left things otherwise, the basket begins again.
//  4. If a later one has committed, a basket is not refused by a check or a pool that they share. It ends unapplied. That takes a
//     slow basket, and somebody else's write at that moment. It also does if its decision is turned down, and another would be out of order.
//  5. A release starts when the earlier takes of its slot are settled. If it ends a claim, the earlier checks there must be settled
//     too before it commits. Neither holds in a burst.
//  6. A basket that relies on a pool which may end with its last claim follows the earlier releases of that slot.
//
// So a sold-out pool is served in waves: a burst of releases, then as many takes as there are units, and then all the losers together.

// Crowd is how many unanswered takes a slot may have before its releases go in bursts. At a sold-out pool, each release and the take
// that it serves need several commits, so in strict order a longer queue would only grow. In a burst, all the releases that
// are waiting go with the first, and their units go to the earliest takes.
const Crowd = 16

// Verdict is what a basket must do about the steps that it has asked to send.
type Verdict uint8

const (
	// Send them, and then Yield.
	Send Verdict = iota
	// Wait until it is woken, and ask again. That is only for baskets that are running.
	Wait
	// Park is like Wait, but may last until others have started and ended.
	Park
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
	wakes := p.sleepers
	p.yields, p.sleepers = true, nil
	return wakes
}

// Reopen is for a basket that goes back to its checks by itself. It has no marks, and needs its units again.
func (p *Place) Reopen() Wakes {
	if p.phase != marking && p.phase != committing {
		return nil
	}
	p.phase = running
	return p.changed()
}

// Ask comes before each round of a basket's steps that write. After a Wait or a Park it is repeated with the same Outlook.
func (p *Place) Ask(o basket.Outlook, isRepeat bool) (Verdict, Wakes) {
	// Its decision may have been turned down. It has then checked again, perhaps after later baskets, so only the very same refusal may follow.
	switch {
	case p.phase == refusing && o.Intent == basket.Refusing && o.Failed == p.refusedBy && o.Error == p.refusedWith:
		return Send, nil
	case p.relied && p.isFollowed:
		return GiveUp, nil
	}
	wasMarking := p.phase == marking
	p.phase, p.refusedBy, p.relied = running, 0, false
	for st, others := range p.stakes {
		if left, tried := st.leftAfter(o); tried && !isRepeat && !st.isOutdated(o) {
			st.noteLeft(left, o.Intent, others)
		}
		st.needsClaims = st.needsClaims || slices.Contains(o.NeedClaims, int(others.lane.slot))
		st.endsClaim = st.endsClaim || st.role == releases && slices.Contains(o.EndClaims, int(others.lane.slot))
	}
	var verdict Verdict
	switch {
	case p.followsRelease():
		verdict = Restart
	case o.Intent == basket.Marking:
		verdict = p.askToMark(o)
	case o.Intent == basket.Committing:
		verdict = p.askToCommit(o)
	default:
		verdict = p.askToRefuse(o)
	}
	switch p.awaitsRefusal = verdict == Park; {
	case verdict == Restart:
		p.phase, p.yields = unstarted, true
	case verdict == Send && o.Intent != basket.Marking:
		p.settle(o)
	case o.Intent == basket.Refusing && (wasMarking || !p.yields):
		p.yields = true // It will not mark.
	case verdict == Send, o.Intent == basket.Committing:
		p.phase = marking
		return verdict, nil
	default:
		return verdict, nil
	}
	return verdict, p.changed()
}

func (p *Place) followsRelease() bool {
	for st, others := range p.stakes {
		if st.needsClaims && (st.sawRelease || st.isShared() && others.nearest(isRelease) != nil) {
			return true
		}
	}
	return false
}

// askToMark never has a basket wait that has been held up. It may have places in the slots' queues, with an earlier one behind it.
func (p *Place) askToMark(o basket.Outlook) Verdict {
	for st, others := range p.stakes {
		if st.isShared() && !o.HeldUp && !p.yields && !st.hasPlenty(others) && p.sleepsOn(others.nearest(st.marksAfter)) {
			return Wait
		}
	}
	for st, others := range p.stakes {
		if st.isOutdated(o) || st.wouldDeprive(others) {
			return Restart
		}
	}
	return Send
}

// isOutdated reports whether a take has most likely been checked before an earlier one took the last units.
func (st *stake) isOutdated(o basket.Outlook) bool {
	return st.role == takes && st.mayFail && o.Intent == basket.Marking && !o.HeldUp
}

// hasPlenty reports whether a take's pool has been seen to have so much that the order of the takes cannot matter.
func (st *stake) hasPlenty(others neighbours) bool {
	return st.role == takes && st.left != unknownLeft && others.lane.isAmple(st.left)
}

func (st *stake) isShared() bool { return st.role == checks || st.role == takes }

func (st *stake) marksAfter(earlier *stake) bool {
	return st.overlaps(earlier) && (earlier.place.phase == running || earlier.place.phase == marking) && !earlier.place.yields
}

func (p *Place) askToCommit(o basket.Outlook) Verdict {
	var marksAhead *Place
	for st, others := range p.stakes {
		if st.endsClaim && !st.inBurst && others.nearest(isUnsettledCheck) != nil {
			return Restart
		}
		left, _ := st.leftAfter(o)
		if st.role != takes || st.leavesEnough(others, min(left, st.least)) {
			continue
		}
		if others.nearest(func(earlier *stake) bool { return st.isUnsettledRival(earlier) && earlier.place.phase != marking }) != nil {
			return Restart
		}
		if marksAhead = others.nearest(st.isUnsettledRival); marksAhead == nil {
			return Restart
		}
	}
	if p.sleepsOn(marksAhead) {
		return Wait
	}
	return Send
}

func (p *Place) askToRefuse(o basket.Outlook) Verdict {
	for st := range p.stakes {
		if st.mayPass && int(st.clause) == o.Failed || st.mayFail && int(st.clause) < o.Failed {
			return Restart
		}
	}
	for st, others := range p.stakes {
		if int(st.clause) == o.Failed && st.heedsReleases() && p.outwaits(others.nearest(isRelease)) ||
			int(st.clause) <= o.Failed && st.isShared() && p.sleepsOn(others.nearest(st.isUnsettledRival)) {
			return Park
		}
	}
	for st := range p.stakes {
		switch {
		case st.outcome(o) != fails || !st.passed:
		case st.startedLate:
			return GiveUp
		default:
			return Restart // Its check may be from before the later one's.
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
	if p.phase = committing; o.Intent == basket.Refusing {
		p.phase, p.refusedBy, p.refusedWith, p.relied = refusing, o.Failed, o.Error, true
		p.sleepers, p.heirs = append(p.sleepers, p.heirs...), nil
	}
	for st, others := range p.stakes {
		st.passClaims(others)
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
	for i := others.to; i < len(others.lane.stakes); i++ {
		if later := &others.lane.stakes[i]; later.overlaps(st) {
			enough := found == passes && left >= later.amount
			later.mayPass, later.mayFail, later.least = later.mayPass || enough, !enough, min(later.least, left)
			// Those that must check again do so together, and not each when its turn to be refused has come.
			if p := later.place; enough && p.awaitsRefusal && p.ahead != st.place {
				st.place.sleepers = p.rouse(st.place.sleepers)
			}
		}
	}
}

// pass is for a stake that commits. It may have the units of an earlier one whose commit has been turned down.
func (st *stake) pass(others neighbours, left int64) {
	isTight := st.role == takes && !others.lane.isAmple(left)
	if isTight {
		left -= st.needed(others)
	}
	for i := range others.from {
		earlier := &others.lane.stakes[i]
		if !earlier.overlaps(st) {
			continue
		}
		if earlier.passed = true; isTight && earlier.place.phase == committing {
			left -= earlier.amount
			earlier.place.relied = earlier.place.relied || left < 0
		}
	}
}

func isRelease(st *stake) bool { return st.role == releases }

// heedsReleases includes a delete, which fails for a pool that has claims.
func (st *stake) heedsReleases() bool { return st.role == takes || st.role == releases }

// tellOfRelease is for a stake that is leaving. A release that was refused may have found its claim gone already.
func (st *stake) tellOfRelease(others neighbours) {
	for i := others.to; st.role == releases && i < len(others.lane.stakes); i++ {
		later := &others.lane.stakes[i]
		later.mayPass, later.sawRelease = later.mayPass || later.heedsReleases(), true
		if st.place.phase != refusing {
			later.left = max(later.left, later.left+later.amount) // That is a guess, which the first check corrects.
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
	isNews := !others.lane.isAmple(min(left, st.left)) || st.left == unknownLeft
	st.left = left
	for i := 0; isNews && i < len(others.lane.stakes); i++ {
		if other := &others.lane.stakes[i]; other.key == st.key && other.place != st.place {
			other.left = left
		}
	}
}

// needed returns the sum of the earlier takes from a pool that are unsettled. Some of them may have their units already.
func (st *stake) needed(others neighbours) (sum int64) {
	for i := range others.from {
		if earlier := &others.lane.stakes[i]; st.isUnsettledRival(earlier) {
			sum = min(sum+earlier.amount, basket.MaxAmount)
		}
	}
	return sum
}

// rivalsAhead is zero unless a take expects to wait at its pool's leader.
func (st *stake) rivalsAhead(others neighbours) uint64 {
	if st.role != takes || st.left >= st.amount {
		return 0
	}
	return uint64(count(others.earlier(), st.isUnsettledRival))
}

func count(stakes []stake, matches func(*stake) bool) (n int) {
	for i := range stakes {
		if matches(&stakes[i]) {
			n++
		}
	}
	return n
}

// leavesEnough reports whether so many units will do for the earlier takes that are unsettled.
func (st *stake) leavesEnough(others neighbours, left int64) bool {
	return others.lane.isAmple(left) || left >= st.needed(others)
}

// wouldDeprive reports whether a take seems to find enough, and to leave too little for the earlier ones.
func (st *stake) wouldDeprive(others neighbours) bool {
	return st.role == takes && st.left >= st.amount && !st.leavesEnough(others, st.left-st.amount)
}

// mustPark reports whether a take should not start yet. One that expects to lose can learn nothing while earlier ones are marking.
func (st *stake) mustPark(others neighbours) bool {
	if st.role == takes && st.left < st.amount {
		return others.nearest(func(earlier *stake) bool { return st.overlaps(earlier) && earlier.place.phase == marking }) != nil
	}
	return st.wouldDeprive(others)
}

func isUnsettledCheck(st *stake) bool { return st.role == checks && !st.place.isSettled() }

func isTake(st *stake) bool { return st.role == takes }

// releaseToFollow returns one that must leave before a basket starts, or nil. At a pool that is empty, that only saves work.
func (st *stake) releaseToFollow(others neighbours) *Place {
	if st.role == takes && st.left < st.amount || st.isShared() && st.needsClaims {
		return others.nearest(isRelease)
	}
	return nil
}

// basketToFollow returns one that must be settled before a release starts, or nil.
func (st *stake) basketToFollow(others neighbours) *Place {
	if st.role == releases && !st.inBurst {
		return others.nearest(func(earlier *stake) bool {
			return isTake(earlier) && !earlier.place.isSettled() || st.endsClaim && isUnsettledCheck(earlier)
		})
	}
	return nil
}

// passClaims is for a stake that starts or is settled. A release may end a pool on which an earlier basket relies, so that one must not try again.
func (st *stake) passClaims(others neighbours) {
	for i := 0; st.role == releases && i < others.from; i++ {
		if earlier := &others.lane.stakes[i]; earlier.isShared() && earlier.needsClaims && earlier.place.phase == committing {
			earlier.place.relied = true
		}
	}
}

// beginBurst is for a stake that starts.
func (st *stake) beginBurst(others neighbours, wakes Wakes) Wakes {
	if st.role != releases || st.inBurst || count(others.lane.stakes, isTake) <= Crowd {
		return wakes
	}
	for i := range min(len(others.later()), mostAhead) {
		if later := &others.later()[i]; isRelease(later) && later.place.phase == unstarted {
			later.inBurst, wakes = true, later.place.rouse(wakes)
		}
	}
	return wakes
}
