package fair

import (
	"sync/atomic"
	"time"
)

// writer decides whether one client is a flood. Rates are in writes a second, and the Brake's lock covers all but the atomic fields.
//
// A flood is not whoever uses the most, since that is usually the sale. It is a client that mostly writes, keeps a backlog of
// writes, and goes far beyond any pace that it has kept without one. Whoever is slowed gets a backlog, so a mistake
// would last, and each doubt is settled in the client's favour. There is none about a client that keeps sending what its
// user's limits refuse.
type writer struct {
	user *share
	// reads and refusals are since the last review, and inSpans is a part of underWay. Beyond mostUnderWay, the client's writes would take too long.
	underWay, inSpans, reads, refusals, mostUnderWay atomic.Int64
	// lapsed counts the writes whose credit has yet to be given back.
	lapsed atomic.Int64
	// told is the backlog that came with its latest write. That holds until toldUntil.
	told      int
	toldUntil time.Duration
	// gate is held by the one connection that waits for credit. The others wait for the gate, in order.
	gate chan struct{}

	period
	// recent is its rate when it was last not slowed.
	recent float64
	// finishing is the rate at which its writes have lately ended, and wasUnderWay is underWay as of the last review.
	finishing   float64
	wasUnderWay int64
	// Of that, it has lately had refused turned down for a limit, and taken is the rest.
	refused, taken float64
	// pace is its rate while it had no strikes, as an average over pacedFor.
	pace     float64
	pacedFor time.Duration
	// It is a flood from when strikes reaches mostStrikes until that is zero again.
	strikes time.Duration
	flood   bool
	// limited is set if it has been over its user's limit since it became one.
	limited bool
	// load is the rate at which its writes end, with a part of its reads. freeLoad is about the most that it has reached.
	load, freeLoad float64
	// braked is set while it is a flood and others write. It then needs credit, unless it has fewer than window under way.
	braked bool
	window int64
	// Its writes come out of credit. That grows by income at least, and has done so until creditAt.
	credit, income float64
	creditAt       time.Duration
	// listed is set while it is in Brake.writers.
	listed bool
}

// period is what a client has done since the last review.
type period struct {
	// backlog is the most writes that were under way.
	writes, backlog int
	// slowed is set if the brake has applied to it, and held if it has had to wait for that.
	slowed, held bool
	mostlyReads  bool
}

const (
	recentOver, paceOver = 60 * time.Millisecond, 5 * time.Second
	// Strikes are time multiplied by the excess of the backlog, up to mostExcess. So twice the usual backlog makes a flood
	// in 0.4 s, and none does in under 80 ms. A flood that has stopped is forgiven after forgivenAfter.
	mostStrikes, mostExcess, forgivenAfter = 400 * time.Millisecond, 5, 15 * time.Second
	// The excess counts only up to coveredExcess while the client's own pace covers its writes.
	coveredExcess = 0.5
	// paceSaved is how much of its pace a client may save up, for the backlog after a failover.
	paceSaved = time.Second
	// To hold a write is to hold all behind it. With over readsForEachWrite, a client's cost is that of its reads, and the rota sees it all.
	readsForEachWrite = 4
	// A client may always have overPace times its own pace, or overSibling times the rate of any other address of its user. Those
	// are likely to be servers of one sale.
	overPace, overSibling = 2, 1.25
	// A flood yields to others that have outweighed times the most load that it has reached, so two sales of a size never starve each other.
	outweighed = 2
	// A window is the usual backlog. Beside others that have less than a smallShare of the flood's load, it grows in proportion.
	// Writes that are stuck may fill it, so the flood may keep a keptShare of its rate regardless.
	smallShare, keptShare = 1.0 / 32, 0.25
	// A client may have as many writes under way as finish in longestBacklog, or leastBacklog. That is far from a timeout.
	longestBacklog, leastBacklog = 250 * time.Millisecond, 2048
)

func newWriter(user *share) *writer { return &writer{user: user, gate: make(chan struct{}, 1)} }

func (w *writer) begin(writes, told int, now time.Duration) {
	// longestGap is about the most between the writes of a flood that another node is slowing.
	const longestGap = 100 * time.Millisecond
	w.writes += writes
	w.backlog = max(w.backlog, told, int(w.underWay.Add(int64(writes))))
	w.told, w.toldUntil = told, now+longestGap
}

// earn brings the credit up to date.
func (w *writer) earn(rate float64, now time.Duration) {
	most := rate*savedTime.Seconds() + w.pace*paceSaved.Seconds()
	now = max(now, w.creditAt)
	w.credit, w.creditAt = min(w.credit+rate*(now-w.creditAt).Seconds(), most), now
}

// endPeriod comes before judge.
func (w *writer) endPeriod(now, passed time.Duration) {
	if w.writes == 0 && now < w.toldUntil {
		w.backlog = w.told
	}
	underWay := w.underWay.Load()
	finished := int(w.wasUnderWay-underWay) + w.writes
	w.finishing = average(w.finishing, finished, passed, longestBacklog)
	w.refused = average(w.refused, int(w.refusals.Swap(0)), passed, longestBacklog)
	w.taken = max(w.finishing-w.refused, 0)
	w.wasUnderWay = underWay
	w.mostUnderWay.Store(int64(w.finishing * longestBacklog.Seconds()))
	reads := int(w.reads.Swap(0))
	w.load = average(w.load, finished+reads/readsForEachWrite, passed, recentOver)
	if w.mostlyReads = reads > readsForEachWrite*w.writes; w.mostlyReads {
		w.backlog = 0
	}
}

// isOverLimit reports whether the client sends much more than its user is allowed. It may still send overPace times that.
func (w *writer) isOverLimit() bool { return w.refused > max(w.taken/2, leastRate) }

// judge is told by what share of the usual backlog the period's was over that, or under it. It begins the next.
func (w *writer) judge(passed time.Duration, excess float64) {
	switch {
	case w.isOverLimit():
		w.strikes, w.limited = mostStrikes, true
	case w.mostlyReads || !w.flood && excess < 0:
		w.strikes += times(excess, passed)
	case w.flood && (w.held || excess > 0):
		// This is no faster than they fall, so a client that waits for under half of the time is forgiven too.
		w.strikes += times(ratio(mostStrikes, forgivenAfter), passed)
	case w.flood:
		w.strikes -= times(ratio(mostStrikes, forgivenAfter), passed)
	case w.credit < float64(w.writes):
		// A long period is mostly a pause, of the client or of this process.
		w.strikes += times(min(excess, mostExcess), reviewEvery)
	default:
		// Its pace covers its writes, but perhaps only because another node is holding it back.
		w.strikes += times(min(excess, coveredExcess), reviewEvery)
	}
	w.strikes = min(max(w.strikes, 0), mostStrikes)
	w.flood = w.strikes == mostStrikes || w.flood && w.strikes > 0
	w.limited = w.limited && w.flood

	if !w.slowed {
		w.recent = average(w.recent, w.writes, passed, recentOver)
		w.freeLoad = average(w.freeLoad, 0, passed, paceOver)
	}
	w.freeLoad = max(w.freeLoad, w.load)
	if w.strikes == 0 && excess < 0 {
		w.pacedFor = min(max(w.pacedFor, recentOver)+passed, paceOver)
		w.pace = average(w.pace, w.writes, passed, w.pacedFor)
	}
	w.period = period{}
}

// restrain sets what the client may do until the next review, given the usual backlog and the load of all that are no floods.
func (w *writer) restrain(usual, others float64) {
	w.braked, w.window, w.income = w.flood && others >= 1, 0, max(overPace*w.pace, overSibling*w.user.fastest)
	switch {
	case w.isOverLimit():
		w.income = overPace * w.taken
	case w.braked && !w.limited && others < outweighed*w.freeLoad:
		w.window, w.income = int64(usual*max(smallShare*w.freeLoad/others, 1)), max(w.income, keptShare*w.freeLoad)
	}
}

func (w *writer) yields() bool { return w.braked && w.window == 0 }

// average moves a rate that spans some time towards that of the latest period.
func average(rate float64, count int, period, span time.Duration) float64 {
	return rate + (float64(count)/period.Seconds()-rate)*min(ratio(period, span), 1)
}
