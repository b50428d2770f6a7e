// Package health decides when a node had better not lead.
//
// Each node times its round trips to all its neighbours and counts their lost packets. It *accuses*
// one that keeps doing much worse than the others (Judge). A node that most of its neighbours accuse is *slow*. A node that is
// slow, or stuck (ensemble/stuck.go), steps *aside* until it has been well for a while (Standing).
//
// Nothing here bears on safety.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// The limit for a neighbour's lag or loss is normTimes the norm, plus a margin. The margins do not
	// scale with the lease, since they stand for what a client would not notice.
	normTimes  = 4
	lagMargin  = 5 * time.Millisecond
	lossMargin = 0.03
	// A neighbour gets lagMargin once more for each marginLoad of the highest Load in its window.
	// Load that makes one node slow would do the same to whoever took its leaderships over.
	marginLoad = 20_000
	// A neighbour is accused while its mean over windowRounds is beyond the limit, and so were
	// laggingRounds or losingRounds of them. One hiccup, however long its waits, is not worth moving for.
	// Losses take fewer, because an idle link sends so few packets that most rounds lose none.
	windowRounds  = 16
	laggingRounds = 6
	losingRounds  = 4
	// It is also accused while its floor has been beyond the limit for steadyRounds in a row.
	steadyRounds = 9
	// Where every node stalls now and then, some node often has several stalls in one window. So each round
	// that a typical neighbour has beyond both the limit and leastSpike adds spikeWeight to laggingRounds, up to
	// mostLaggingRounds.
	spikeWeight, mostLaggingRounds = 4, 12
	leastSpike                     = 20 * time.Millisecond
	// beatsPerRound is how many heartbeats package lease sends in a round.
	beatsPerRound = 4
	// normRounds is about how long the norm remembers.
	normRounds = 64
	// queueingRounds is about how long Queueing remembers.
	queueingRounds = 4
	// syncDivisor makes a slow disk count for less than a slow link, since commits need not wait for
	// the leader's own disk.
	syncDivisor = 8
)

// Fleet is what a judge must be told about other nodes.
type Fleet interface {
	ZoneOf(quorum.NodeID) string
	OwnZone() string
	// LossTo returns the share of packets for a node that have been lost since it was last asked.
	LossTo(quorum.NodeID) float64
	// BytesFrom returns the size of the writes that have come from a node since it was last asked.
	BytesFrom(quorum.NodeID) int
}

// Judge is one node's opinion of its neighbours, and theirs of it.
type Judge struct {
	period time.Duration
	fleet  Fleet

	// neighbours has those that have been heard in the last period.
	neighbours []*neighbour
	byID       map[quorum.NodeID]*neighbour
	distances  map[string]*distance

	lagNorm, floorNorm, lossNorm, spikeNorm norm
	queueing, quickestSync                  time.Duration
	congested                               bool
	link                                    ownLink

	slowestSyncs window

	roundBegan mono.Time
	syncs      mean // of this node's own, in the current round
	work       uint64
	// own is what this node says of itself: its figures for the last round.
	own      Figures
	opinions Opinions
}

type neighbour struct {
	id      quorum.NodeID
	heardAt mono.Time
	last    Note

	// Heartbeats pass the data that waits for a link, so each of the two connections is timed.
	// These have the round trips of the current round, less the distance.
	heartbeats, data mean
	// ping is for the next ping to echo, and pingedAt is when one of this node's last came back.
	ping     echo
	pingedAt mono.Time

	// lag is a round trip and a part of the time for a sync, in seconds. On a busy link lost packets add little to it, and yet now and then hold a
	// client up for long, so loss is a measure of its own.
	lag, loss window
	// floor is the lag of each round's quickest heartbeat. Pauses at either end leave it alone, so a small but steady lag stands out.
	floor window
	// wideLoss is what it says of its links together. Those carry enough packets to tell soon, where one idle link does not.
	wideLoss window
	// load is its Load. An overloaded node has rounds in which it gets little done.
	load    window
	accused bool
	// heavy is how many bytes a second it has sent to all its followers, in the rounds in which that stood out.
	heavy window
}

// window has one measure of a neighbour for each of the last rounds, the latest first.
type window [windowRounds]float64

func (w *window) push(latest float64) {
	copy(w[1:], w[:])
	w[0] = latest
}

func (w *window) mean() float64 { return w.meanOfLast(windowRounds) }

func (w *window) meanOfLast(rounds int) (mean float64) {
	for _, value := range w[:rounds] {
		mean += value / float64(rounds)
	}
	return mean
}

// exceeds reports whether the mean is over a limit, and so were at least badRounds of the rounds.
func (w *window) exceeds(limit float64, badRounds int) bool {
	bad := w.beyond(limit)
	return bad >= badRounds && w.mean() > limit
}

// stays reports whether each of the last steadyRounds was over a limit.
func (w *window) stays(limit float64) bool { return slices.Min(w[:steadyRounds]) > limit }

// beyond counts the rounds that were over a limit.
func (w *window) beyond(limit float64) (rounds int) {
	for _, value := range w {
		if value > limit {
			rounds++
		}
	}
	return rounds
}

// NewJudge returns the judge of a node that has just started. period is the lease's.
func NewJudge(period time.Duration, fleet Fleet) *Judge {
	return &Judge{period: period, fleet: fleet, byID: map[quorum.NodeID]*neighbour{}, distances: map[string]*distance{}}
}

// Opinions returns what the heartbeats must say until the next round has ended.
func (j *Judge) Opinions() Opinions { return j.opinions }

// ReceiveNote takes in the note that came with a heartbeat.
func (j *Judge) ReceiveNote(now mono.Time, from quorum.NodeID, note Note) {
	n := j.byID[from]
	if n == nil {
		n = &neighbour{id: from, pingedAt: now}
		j.byID[from] = n
		j.neighbours = append(j.neighbours, n)
	}
	n.heardAt = now
	n.last = note
	j.time(now, n, &n.heartbeats, note.Stamp, j.round()/beatsPerRound)
}

// Pings yields the stamp that each neighbour must be sent behind the data, once in each round.
func (j *Judge) Pings(now mono.Time, send func(to quorum.NodeID, s Stamp)) {
	for _, n := range j.neighbours {
		send(n.id, n.ping.stamp(now))
	}
}

// ReceivePing takes in a stamp that came with a neighbour's data. It returns the round trip that this completes, if that is positive.
func (j *Judge) ReceivePing(now mono.Time, from quorum.NodeID, s Stamp) time.Duration {
	gap := j.round() + j.round()/beatsPerRound
	if n := j.byID[from]; n != nil {
		n.ping.hold(now, s)
		if s.Echo != 0 {
			n.pingedAt = now
		}
		j.link.note(n, s, s.trip(now, gap), j.time(now, n, &n.data, s, gap))
	}
	return s.trip(now, gap)
}

// time takes in the round trip that a stamp completes, and returns it less the distance.
func (j *Judge) time(now mono.Time, n *neighbour, trips *mean, s Stamp, gap time.Duration) time.Duration {
	trip := s.trip(now, gap)
	if trip <= 0 {
		return 0
	}
	zone := j.fleet.ZoneOf(n.id)
	d := j.distances[zone]
	if d == nil {
		d = &distance{now: trip, ever: trip, lately: trip, since: now}
		j.distances[zone] = d
	}
	d.now, d.ever, d.lately = min(d.now, trip), min(d.ever, trip), min(d.lately, trip)
	if now.Sub(d.since) >= distanceMemory {
		// A route to another zone can change. The way to a node next door cannot.
		if zone != j.fleet.OwnZone() {
			d.now = min(d.lately, d.ever+longestDetour)
		}
		d.lately, d.since = trip, now
	}
	trips.add(trip - d.now)
	return trip - d.now
}

// distance is the shortest round trip to a zone. That much is geography, not lag.
type distance struct {
	// now is what counts as the distance. ever is the shortest trip of all, and lately the shortest after since.
	now, ever, lately time.Duration
	since             mono.Time
}

// A zone has moved if no round trip to it has been shorter for distanceMemory. But no more than longestDetour
// is put down to that, or a zone whose every node is sick would come to seem well.
const (
	distanceMemory = 2 * time.Minute
	longestDetour  = 20 * time.Millisecond
)

// Synced takes in how long a sync of this node's disk took.
func (j *Judge) Synced(took time.Duration) { j.syncs.add(took) }

// CommitTimes returns about how long a write takes with no queue: the way to a typical neighbour and back, and a sync at its quickest.
// The hitch is how much longer the slowest sync in the window has taken.
func (j *Judge) CommitTimes() (least, hitch time.Duration) {
	hitch = max(time.Duration(slices.Max(j.slowestSyncs[:]))-j.quickestSync, 0)
	return j.quickestSync + time.Duration(median(j.neighbours, func(n *neighbour) float64 {
		if d := j.distances[j.fleet.ZoneOf(n.id)]; d != nil {
			return float64(d.now)
		}
		return 0
	})), hitch
}

// SetHeat sets that figure, from the next round on.
func (j *Judge) SetHeat(heat uint64) { j.own.Heat = heat }

// OwnFigures returns what this node says of itself.
func (j *Judge) OwnFigures() Figures { return j.own }

// FiguresOf returns what a neighbour last said of itself, which is nothing if it is silent.
func (j *Judge) FiguresOf(id quorum.NodeID) Figures {
	if n := j.byID[id]; n != nil {
		return n.last.Figures
	}
	return Figures{}
}

// round is the time over which round trips are averaged. It holds four heartbeats.
func (j *Judge) round() time.Duration { return j.period / 2 }

// RoundIsOver reports whether EndRound must be called.
func (j *Judge) RoundIsOver(now mono.Time) bool { return now.Sub(j.roundBegan) >= j.round() }

// RoundOverran reports whether the round has lasted half as long again as it should.
func (j *Judge) RoundOverran(now mono.Time) bool { return now.Sub(j.roundBegan) >= j.round()*3/2 }

// EndRound judges the neighbours. syncing is how long the sync that is under way has taken so far,
// and work how much this node has served since it started, in the unit of Load.
func (j *Judge) EndRound(now mono.Time, syncing time.Duration, work uint64) {
	if syncing > 0 {
		// Until it ends, it is no sign that the disk has become quicker.
		syncing = max(syncing, j.own.SyncTime)
	}
	if j.slowestSyncs.push(float64(max(j.syncs.most, syncing))); j.syncs.count > 0 {
		j.quickestSync = min(cmp.Or(j.quickestSync, j.syncs.least), j.syncs.least)
	}
	j.own.SyncTime = j.syncs.takeOr(syncing)
	j.own.Load = uint64(float64(work-j.work) / now.Sub(j.roundBegan).Seconds())
	j.work = work
	j.noteSenders(now.Sub(j.roundBegan))
	j.roundBegan = now

	// A node that is silent is the lease's business. If it comes back, it starts with a clean record.
	j.neighbours = slices.DeleteFunc(j.neighbours, func(n *neighbour) bool {
		silent := now.Sub(n.heardAt) > j.period
		if silent {
			delete(j.byID, n.id)
		}
		return silent
	})
	queueing := median(j.neighbours, func(n *neighbour) float64 { return float64(n.heartbeats.valueOr(0)) })
	j.queueing += (time.Duration(queueing) - j.queueing) / queueingRounds
	prompt := func(n *neighbour) bool { return n.data.valueOr(j.overdue(now, n)) <= j.period }
	j.congested = len(j.neighbours) > 0 && !slices.ContainsFunc(j.neighbours, prompt)
	opinions := make(map[quorum.NodeID]opinion, len(j.neighbours))
	for _, n := range j.neighbours {
		disk := n.last.SyncTime / syncDivisor
		n.floor.push((n.heartbeats.least + disk).Seconds())
		n.lag.push((j.trip(now, n) + disk).Seconds())
		n.heartbeats, n.data = mean{}, mean{}
		loss := j.fleet.LossTo(n.id)
		opinions[n.id] = opinion{loss: loss}
		n.loss.push(max(loss, n.last.Loss))
		n.wideLoss.push(n.last.WideLoss)
		n.load.push(float64(n.last.Load))
	}
	j.own.WideLoss = j.wideLoss()
	if j.Verdict().Slow() {
		// Everybody seems slow to this node, which says nothing of what is usual.
		j.lagNorm = norm{}
		j.floorNorm = norm{}
		j.lossNorm = norm{}
		j.spikeNorm = norm{}
	}
	lagNorm := j.lagNorm.update(median(j.neighbours, func(n *neighbour) float64 { return n.lag.mean() }))
	floorNorm := j.floorNorm.update(median(j.neighbours, func(n *neighbour) float64 { return n.floor.meanOfLast(steadyRounds) }))
	lossNorm := j.lossNorm.update(median(j.neighbours, func(n *neighbour) float64 { return n.loss.mean() }))
	spikes := j.spikeNorm.update(median(j.neighbours, func(n *neighbour) float64 {
		return float64(n.lag.beyond(max(normTimes*lagNorm+lagMargin.Seconds(), leastSpike.Seconds())))
	}))
	badRounds := min(laggingRounds+int(spikeWeight*spikes), mostLaggingRounds)
	for _, n := range j.neighbours {
		margin := lagMargin + lagMargin*time.Duration(slices.Max(n.load[:]))/marginLoad
		lagLimit, floorLimit, lossLimit := normTimes*lagNorm+margin.Seconds(), normTimes*floorNorm+margin.Seconds(), normTimes*lossNorm+lossMargin
		lagging := j.unlessBusy(n, n.lag, lagLimit).exceeds(lagLimit, badRounds) || j.unlessBusy(n, n.floor, floorLimit).stays(floorLimit)
		losing := j.unlessBusy(n, n.loss, lossLimit).exceeds(lossLimit, losingRounds)
		losingWidely := j.unlessBusy(n, n.wideLoss, lossLimit).exceeds(lossLimit, laggingRounds) && n.loss.mean() > 0
		n.accused = lagging || losing || losingWidely
		opinions[n.id] = opinion{opinions[n.id].loss, n.accused}
	}
	j.opinions = Opinions{j.own, opinions}
}

// ForgetLag clears the record of those neighbours whose lag says nothing of how they would lead.
func (j *Judge) ForgetLag(excused func(quorum.NodeID) bool) {
	for _, n := range j.neighbours {
		if excused(n.id) {
			n.lag, n.floor = window{}, window{}
		}
	}
}

// wideLoss returns the mean loss of this node's links in the last round. A link that has lately lost
// far more than a typical one does not count, since that is probably the fault of its other end.
func (j *Judge) wideLoss() float64 {
	typical := median(j.neighbours, func(n *neighbour) float64 { return n.loss.mean() })
	total, links := 0.0, 0
	for _, n := range j.neighbours {
		if n.loss.mean() <= normTimes*typical {
			total += n.loss[0]
			links++
		}
	}
	return min(total/float64(max(links, 1)), 1)
}

// trip returns a neighbour's mean round trip in the round that is ending. Both connections weigh the same.
func (j *Judge) trip(now mono.Time, n *neighbour) time.Duration {
	return (n.heartbeats.valueOr(0) + n.data.valueOr(j.overdue(now, n))) / 2
}

// overdue returns how late a ping is at least. It waits up to a round for the next one back.
func (j *Judge) overdue(now mono.Time, n *neighbour) time.Duration {
	return max(now.Sub(n.pingedAt)-2*j.round(), 0)
}

// Congested reports whether, in the last round, data took more than a period to every neighbour and back.
func (j *Judge) Congested() bool { return j.congested }

// norm is what is ordinary for one measure. A node that is itself slow, or in a fleet that is
// overloaded, has a high norm and accuses nobody.
type norm struct{ usual float64 }

// update returns the norm for a round. It follows the neighbours' median up at once, but goes no
// lower than that has usually been. In a noisy fleet, a few of them are always having a lucky window.
func (n *norm) update(median float64) float64 {
	n.usual += (median - n.usual) / normRounds
	return max(median, n.usual)
}

// median returns the value that half of the neighbours stay within. Those that are accused already do not
// count, unless all are, or one sick node would hide the next.
func median(neighbours []*neighbour, value func(*neighbour) float64) float64 {
	if unaccused := slices.DeleteFunc(slices.Clone(neighbours), func(n *neighbour) bool { return n.accused }); len(unaccused) > 0 {
		neighbours = unaccused
	}
	if len(neighbours) == 0 {
		return 0
	}
	values := make([]float64, len(neighbours))
	for i, n := range neighbours {
		values[i] = value(n)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Queueing returns how much longer than it must a heartbeat's round trip has lately taken, to a
// typical neighbour. That is time spent waiting, for the network or for a processor.
func (j *Judge) Queueing() time.Duration { return j.queueing }

// Verdict is what a node's neighbours say of it.
type Verdict struct {
	Accusers, Neighbours int
	// SyncTime and Loss, the mean over its links and the window, tell an operator where to look.
	SyncTime time.Duration
	Loss     float64
}

// Slow reports whether most of the neighbours accuse the node.
func (v Verdict) Slow() bool { return 2*v.Accusers > v.Neighbours }

// Verdict returns the one on this node.
func (j *Judge) Verdict() Verdict {
	v := Verdict{Neighbours: len(j.neighbours), SyncTime: j.own.SyncTime}
	for _, n := range j.neighbours {
		if n.last.Accuses {
			v.Accusers++
		}
		v.Loss += n.loss.mean() / float64(len(j.neighbours))
	}
	return v
}

// mean averages some durations.
type mean struct {
	count              int
	total, least, most time.Duration
}

func (m *mean) add(d time.Duration) {
	if m.count == 0 || d < m.least {
		m.least = d
	}
	m.count, m.most = m.count+1, max(m.most, d)
	m.total += d
}

// valueOr returns the mean, or the given value if there is none.
func (m *mean) valueOr(none time.Duration) time.Duration {
	if m.count == 0 {
		return none
	}
	return m.total / time.Duration(m.count)
}

// takeOr is valueOr, and starts afresh.
func (m *mean) takeOr(none time.Duration) time.Duration {
	value := m.valueOr(none)
	*m = mean{}
	return value
}
