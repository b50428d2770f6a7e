package sim

import (
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/core"
	cuts "github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/history"
)

// RunBackups is Run with somebody who asks for cuts all the time. Every ensemble that a node pins must be
// as it was at the cut's instant, whether or not the other nodes do their part.
func RunBackups(seed uint64, trace io.Writer) Result { return runBackups(seed, trace, 1.0/8) }

// RunDistantBackups is RunBackups with a coordinator so far away that most windows outlast the pause of writes.
func RunDistantBackups(seed uint64, trace io.Writer) Result { return runBackups(seed, trace, 1.0/2) }

func runBackups(seed uint64, trace io.Writer, distance float64) Result {
	w := newSeededWorld(seed, trace)
	return w.try(func() {
		w.found()
		b := &backups{w: w, distance: distance}
		b.carryOn()
		w.suffer()
		b.over = true
		w.recoverAndAudit()
		b.check()
	})
}

// backups is the coordinator of cuts, and what it has been given.
type backups struct {
	w    *world
	over bool
	cuts uint64
	pins []pinned
	// distance is the longest that its messages take, in leases.
	distance float64
}

type pinned struct {
	node     *node
	ensemble quorum.EnsembleID
	keys     table.Snapshot
	// instant is the true time of the cut.
	instant time.Duration
	// long is set if the window was longer than writes may wait.
	long bool
}

func (b *backups) carryOn() {
	w := b.w
	if b.over {
		return
	}
	w.after(w.upTo(w.leases(3)), b.carryOn)
	if w.stormy {
		b.cut(w.nodes, w.upTo(w.leases(1.5)), w.upTo(w.leases(b.distance)), pick[time.Duration](w.rand, -maxDrift, 0, maxDrift))
	}
}

// cut plays a coordinator whose clock gains drift thousandths, and whose messages take up to delay.
func (b *backups) cut(nodes []*node, notice, delay, drift time.Duration) {
	w := b.w
	b.cuts++
	id, urgent, instant := b.cuts, w.chance(0.5), w.now+notice
	whole, opened := core.Pinned{}, instant
	read := func(t time.Duration) mono.Time { return mono.Time(t * (1000 + drift) / 1000) }
	for _, n := range nodes {
		probe := cuts.Probe{Asked: read(w.now)}
		var probedAt time.Duration
		take := func(keys core.Pinned) {
			for _, ensemble := range slices.Sorted(maps.Keys(keys)) {
				w.note(n, "ensemble pinned", ensemble, instant)
				window := probe.Window(read(instant))
				opened = min(opened, probedAt+window.From.Sub(probe.Read)*1000/(1000+maxDrift))
				b.pins = append(b.pins, pinned{n, ensemble, keys[ensemble], instant, window.Length() > w.lease/2})
				if whole[ensemble] = keys[ensemble]; len(whole) == w.ensembles {
					w.reach("whole cut")
					w.market.restore(whole, opened, instant)
				}
			}
		}
		n.later(w.upTo(delay), func() {
			if n.core.Cuts.Reserve(id, urgent) != nil {
				return
			}
			boot := n.bootID
			probe.Read, probedAt = n.clock.Now(), w.now
			w.after(w.upTo(delay), func() {
				if probe.Answered = read(w.now); w.now >= instant {
					n.later(0, func() { n.core.Cuts.Cancel(id) })
					return
				}
				n.later(w.upTo(delay), func() {
					if n.core.Cuts.Order(id, boot, probe.Window(read(instant)), take) != nil {
						w.reach("order of a cut refused")
						n.core.Cuts.Cancel(id)
					}
				})
			})
		})
	}
}

// restore records what a restore would make of a backup, as one read of the keys that were in use at its instant.
func (m *market) restore(backup core.Pinned, opened, instant time.Duration) {
	if m == nil {
		return
	}
	committed := map[string]bool{}
	for _, keys := range backup {
		for e := range keys.All() {
			if e, live := keys.Portable(e); live {
				for _, part := range participant.CommittedParts(e) {
					committed[string(part.Name())] = true
				}
			}
		}
	}
	isCommitted := func(part []byte) bool {
		m.w.reach(map[bool]string{true: "backup with a committed mark", false: "backup with an undecided mark"}[committed[string(part)]])
		return committed[string(part)]
	}
	sights := map[string]history.Sight{}
	for _, key := range append(m.Every("seat"), m.Every("register")...) {
		sights[key] = history.SawEntry("", 0)
	}
	for _, keys := range backup {
		for stored := range keys.All() {
			e, live := keys.Portable(stored)
			e, restored := e.Settled(isCommitted)
			if e, _ = e.Shown(); live && restored && m.Has(string(e.Key)) {
				sights[string(e.Key)] = history.SawEntry(string(e.Value), uint64(e.Version))
			} else if e, _ := stored.Settled(isCommitted); e.Expiry != 0 {
				// Its time was up, but a mark or the next leader's clock may have let it live a little longer.
				delete(sights, string(e.Key))
			}
		}
	}
	read := &history.Op{Command: "backup", Start: instant, End: m.w.now, Spans: true}
	for _, key := range slices.Sorted(maps.Keys(sights)) {
		read.Keys = append(read.Keys, history.Access{Key: key, Saw: sights[key]})
	}
	m.ops, m.windows[read] = append(m.ops, read), opened
}

// check needs every ensemble to be serving.
func (b *backups) check() {
	final := map[quorum.EnsembleID]map[int]table.Seq{}
	followed := map[quorum.EnsembleID]*follower{}
	for _, p := range b.pins {
		if final[p.ensemble] == nil {
			final[p.ensemble] = b.w.readBack(p.ensemble)
			followed[p.ensemble] = &follower{keys: table.NewTable(p.keys.Hasher())}
		}
		b.checkPin(p, final[p.ensemble])
		if !followed[p.ensemble].reaches(p.keys) {
			b.w.fail("changes do not add up to the cut: %v pinned ensemble %d for %.6fs", p.node, p.ensemble, p.instant.Seconds())
		}
	}
}

// follower is a backup that is given only the changes of an ensemble, from each pin to the next.
type follower struct {
	keys table.Table
	base table.Snapshot
}

func (f *follower) reaches(pin table.Snapshot) bool {
	for _, change := range pin.ChangesSince(f.base) {
		f.keys.Apply(change)
	}
	f.base = pin
	return f.keys.Digest() == pin.Digest()
}

// checkPin requires just the writes that took effect, and had started by the instant. So whatever a client
// had been shown by then is in the cut, and nothing that it can have done because of something that is not.
// After a long window, it may lack a write that had started, but is later than all that it has and that clients had been shown.
func (b *backups) checkPin(p pinned, final map[int]table.Seq) {
	w, receipts := b.w, map[int]bool{}
	for e := range p.keys.All() {
		if e.Key[0] == 'r' {
			receipts[int(binary.BigEndian.Uint32(e.Key[1:]))] = true
		}
	}
	l, shown := w.ledger(p.ensemble), table.Seq(0)
	for _, r := range l.requests {
		answered := r.done() && r.endedAt <= p.instant
		if answered {
			shown = slices.Max(slices.Concat([]table.Seq{shown}, r.seen, r.left))
		}
		if answered && r.wrote || receipts[r.id] {
			shown = max(shown, r.version)
		}
	}
	for _, r := range l.requests {
		if r.version <= table.FirstSeq(l.views[0].Generation) {
			continue // Its generation was given up.
		}
		_, applied := final[r.id]
		before := r.ranAt <= p.instant
		if p.long && !receipts[r.id] {
			before = r.version <= shown
		}
		if receipts[r.id] != (applied && before) {
			w.fail("cut is not of one instant: %v pinned ensemble %d for %.6fs; %v ran at %.6fs, took effect: %t, is in the cut: %t",
				p.node, p.ensemble, p.instant.Seconds(), r, r.ranAt.Seconds(), applied, receipts[r.id])
		}
	}
}
