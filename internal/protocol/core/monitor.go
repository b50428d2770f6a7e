package core

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A node is set aside when most of its neighbours find it slow (protocol/health), or when one of them
// has shown that it could commit where this node is stuck (ensemble/stuck.go). The whole node goes,
// because its ensembles share their connections: the idle ones would only fail at their next write.
// All that is said about either cause travels with the heartbeats, since nothing else may get through.

const (
	// stallsPerBeat keeps a heartbeat small, however many leaders are stuck.
	stallsPerBeat = 8
	// testBytes is the least size of write that a node must get through before it returns. A link that
	// is too thin to lead over carries small ones well enough.
	testBytes = 64 << 10

	probeBytesPerSecond = 8 << 20
)

// monitor sets its node aside, and takes it back.
type monitor struct {
	core     *Core
	judge    *health.Judge
	standing health.Standing

	stuck []*hosted
	// These are the time.Durations of CommitTimes.
	leastCommit, hitch atomic.Int64

	// why is the last cause for which the node was set aside, and ailing is set while that is known to last.
	why    string
	ailing bool
	// The test for returning is a write of testBytes, in the ensemble of testPeer if that is not nil.
	testPeer  *hosted
	testBytes int
	// failedTests picks the ensemble otherwise, since a test also fails in one that has lost its majority.
	failedTests int
}

func newMonitor(c *Core, period time.Duration) monitor {
	return monitor{core: c, judge: health.NewJudge(period, fleet{c}), standing: health.Standing{Period: period}}
}

// fleet implements health.Fleet.
type fleet struct{ core *Core }

func (f fleet) ZoneOf(id quorum.NodeID) string {
	if n := f.core.Meta().Node(id); n != nil {
		return n.Zone
	}
	return ""
}

func (f fleet) OwnZone() string { return f.ZoneOf(f.core.cfg.Self) }

func (f fleet) LossTo(id quorum.NodeID) float64 { return f.core.cfg.Net.Loss(id) }

func (f fleet) BytesFrom(id quorum.NodeID) (bytes int) {
	for _, l := range f.core.lanes {
		bytes += l.writeBytesFrom[id]
		delete(l.writeBytesFrom, id)
	}
	return bytes
}

// syncTime implements ensemble.Env.SyncTime.
func (m *monitor) syncTime(id quorum.NodeID) time.Duration {
	if id == m.core.cfg.Self {
		return m.judge.OwnFigures().SyncTime
	}
	return m.judge.FiguresOf(id).SyncTime
}

func (m *monitor) tick() {
	if m.judge.RoundIsOver(m.core.env.Now) {
		m.endRound()
	}
}

func (m *monitor) endRound() {
	c, now := m.core, m.core.env.Now
	var syncing time.Duration
	if disk := &c.whole.disk; disk.syncing {
		syncing = now.Sub(disk.cutAt)
	}
	c.steward.findRepairs()
	var work uint64
	for h := range c.allHosted() {
		work += h.workSoFar()
	}
	// A strained node's round trips are mostly its own waits, which fall on its neighbours by chance. A neighbour that
	// has just returned is late for its repairs, and is given no leadership until those are over.
	m.judge.ForgetLag(func(id quorum.NodeID) bool { return c.env.Leases.Strained() || c.steward.repairing.Has(id) })
	overran := m.judge.RoundOverran(now)
	m.judge.EndRound(now, syncing, work)
	least, hitch := m.judge.CommitTimes()
	m.leastCommit.Store(int64(least))
	m.hitch.Store(int64(hitch))
	c.env.Pace.EndRound(overran || m.judge.Congested())
	if m.judge.Congested() {
		c.env.NoteCongestion()
	}
	m.judge.Trial(now, func(to quorum.NodeID, bytes int) { c.home.env.Send(to, ensemble.Padding(bytes)) })
	m.judge.Pings(now, func(to quorum.NodeID, s health.Stamp) {
		c.buf = s.Append(c.start(tagPing))
		c.transmit(to, PingTraffic, c.buf)
	})

	switch {
	case !m.standing.Aside():
	case m.judge.Verdict().Slow():
		m.ailing = true
		m.standing.RestartProbation(now)
	default:
		// Only the test can show that a node which was stuck is well.
		m.ailing = m.testPeer != nil
		if now >= m.standing.TestAt() || m.crowded() {
			m.test()
		}
	}
}

// onNote takes in the note on a heartbeat, and sets this node aside if most neighbours now accuse it.
func (m *monitor) onNote(note heardNote) {
	m.judge.ReceiveNote(note.at, note.from, note.Note)
	if !note.Accuses || m.standing.Aside() {
		return
	}
	if verdict := m.judge.Verdict(); verdict.Slow() {
		m.testPeer = nil
		m.testBytes = testBytes
		// It can still commit, so it first has time to hand over without failing a request.
		now, period := m.core.env.Now, m.core.env.Leases.Period()
		handovers := time.Duration(m.core.Stats().Leading) * time.Second / choresPerSecond
		m.stepAside(now.Add(handovers+period), fmt.Sprintf(
			"%d of its %d neighbours find its answers late; its syncs take %v, and its links lose %.0f%% of their packets; check its network, CPU, memory and disk",
			verdict.Accusers, verdict.Neighbours, verdict.SyncTime.Round(time.Millisecond), 100*verdict.Loss))
	}
}

func (m *monitor) stepAside(resignAt mono.Time, why string) {
	c := m.core
	if !m.standing.Aside() {
		c.stats.SetAside++
		c.cfg.Log.Warn("this node is set aside, and will not lead until it is well", "why", why)
	}
	m.why = why
	m.ailing = true
	m.standing.StepAside(c.env.Now, resignAt)
	c.home.prompted = true
}

// crowded reports whether at least half of this node's neighbourhood is set aside, itself included.
// Then nobody who seems well sits out a probation.
func (m *monitor) crowded() bool {
	env := &m.core.env
	up, _ := env.Leases.Neighbours(env.Now)
	return 2*(len(m.asideNeighbours())+1) >= len(up)+1
}

func (m *monitor) asideNeighbours() quorum.List {
	env := &m.core.env
	up, _ := env.Leases.Neighbours(env.Now)
	return slices.DeleteFunc(up, func(id quorum.NodeID) bool { return !env.Leases.Neighbour(id).Aside })
}

// test takes the node back if it can get a write through. It is called until the test has ended.
func (m *monitor) test() {
	c := m.core
	h := m.testPeer
	if h == nil || h.Members() == nil {
		live := slices.DeleteFunc(slices.Clone(c.hosted), func(h *hosted) bool { return h.Members() == nil })
		if len(live) == 0 {
			m.comeBack()
			return
		}
		h = live[m.failedTests%len(live)]
	}
	h.mu.Lock()
	passed, done := h.Watchdog.TestSelf(m.testBytes)
	c.release(h, mono.Never)
	if passed {
		m.comeBack()
	} else if done {
		m.failedTests++
		m.standing.RestartProbation(c.env.Now)
	}
}

func (m *monitor) comeBack() {
	m.standing.Return(m.core.env.Now)
	m.core.cfg.Log.Info("this node is well again, and may lead")
}

// reason says why the node is set aside, and is empty if it is not.
func (m *monitor) reason() string {
	if !m.standing.Aside() {
		return ""
	}
	if m.ailing {
		return m.why
	}
	left := max(m.standing.TestAt().Sub(m.core.env.Now), 0).Round(time.Second)
	return fmt.Sprintf("it seems well again, and will be tested in %v. Before, %s", left, m.why)
}

func (m *monitor) noteStuck(h *hosted) {
	if !h.listedStuck {
		h.listedStuck = true
		m.stuck = append(m.stuck, h)
	}
}

// largestStuckWrite drops the peers that are no longer stuck, and returns the largest write of the rest.
func (m *monitor) largestStuckWrite() (largest int) {
	m.stuck = slices.DeleteFunc(m.stuck, func(h *hosted) bool {
		_, bytes, stuck := h.Watchdog.Stuck()
		largest = max(largest, bytes)
		h.listedStuck = stuck
		return !stuck
	})
	return largest
}

// stalls returns what the next heartbeats say of stuck leaders, which is nothing if there are none.
func (m *monitor) stalls() []byte {
	env := &m.core.env
	// A write may be stuck behind all the others, so to be fair a probe must be as large as they are.
	bytes := min(max(m.largestStuckWrite(), env.WaitingBytes), table.MaxWriteBytes)
	if len(m.stuck) == 0 {
		return nil
	}
	count := min(len(m.stuck), stallsPerBeat)
	// Each stall has its turn, for long enough to be challenged.
	first := int(env.Now/mono.Time(4*env.Leases.Period())) * stallsPerBeat
	message := codec.AppendUint(codec.AppendUint([]byte{tagStalls}, bytes), count)
	for i := range count {
		stall, _, _ := m.stuck[(first+i)%len(m.stuck)].Watchdog.Stuck()
		message = appendStall(message, stall)
	}
	return message
}

func appendStall(b []byte, s ensemble.Stall) []byte {
	b = codec.AppendInt(codec.AppendInt(b, s.Ensemble), s.Since)
	b = codec.AppendBool(codec.AppendBool(b, s.NeedsRoom), s.Withdraws)
	return codec.AppendBool(codec.AppendBool(b, s.Still), s.Trickles)
}

func readStall(r *codec.Reader) ensemble.Stall {
	return ensemble.Stall{Ensemble: meta.ReadEnsembleID(r), Since: mono.Time(r.Int()),
		NeedsRoom: r.Bool(), Withdraws: r.Bool(), Still: r.Bool(), Trickles: r.Bool()}
}

// onStalls has this node's peers challenge a neighbour's stuck leaders.
func (m *monitor) onStalls(from quorum.NodeID, r *codec.Reader) {
	c := m.core
	bytes := r.UintUpTo(table.MaxWriteBytes)
	for range r.UintUpTo(stallsPerBeat) {
		stall := readStall(r)
		h := c.peer(stall.Ensemble)
		if r.Err() != nil || h == nil || stall.Trickles && m.judge.IsBusy(from) {
			continue
		}
		h.mu.Lock()
		better := h.Watchdog.Challenge(from, stall, bytes)
		c.release(h, mono.Never)
		if better {
			c.buf = appendStall(c.start(tagObjection), stall)
			c.transmit(from, LeaseTraffic, c.buf)
		}
	}
}

// onObjection sets this node aside, if it is still in the stall that a neighbour objects to.
func (m *monitor) onObjection(from quorum.NodeID, objected ensemble.Stall) {
	c := m.core
	h := c.peer(objected.Ensemble)
	if h == nil {
		return
	}
	if stall, _, stuck := h.Watchdog.Stuck(); !stuck || !stall.Is(objected) {
		return
	}
	m.testPeer = h
	m.testBytes = max(m.largestStuckWrite(), testBytes)
	// A handover needs its writes to commit first, so there is nothing to wait for.
	m.stepAside(c.env.Now, fmt.Sprintf("its heartbeats arrive, but it could not commit where %s could; check its network and MTU", c.nameOf(from)))
}

// nameOf returns what an operator calls a node.
func (c *Core) nameOf(id quorum.NodeID) string {
	if n := c.Meta().Node(id); n != nil {
		return n.Name
	}
	return id.String()
}

// Queueing is health.Judge.Queueing.
func (c *Core) Queueing() time.Duration { return c.monitor.judge.Queueing() }

// CommitTimes is health.Judge.CommitTimes. Any goroutine may call it.
func (c *Core) CommitTimes() (least, hitch time.Duration) {
	return time.Duration(c.monitor.leastCommit.Load()), time.Duration(c.monitor.hitch.Load())
}
