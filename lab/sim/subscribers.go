package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// RunWatched is Run with subscribers. A watched ensemble ends its holds sooner, so the same seed tells
// another story here.
func RunWatched(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.params = drawParams(w.rand)
	w.holds = seed%4 != 0
	w.repairLimits = repairLimitsOf(seed)
	w.tokens, w.resumeAfter = restartsOf(seed, w.lease)
	w.market = w.marketOf(seed)
	return w.try(func() {
		w.found()
		for id := range quorum.EnsembleID(w.ensembles) {
			w.subscribe(id, "k")
			if w.market != nil {
				w.subscribe(id, w.market.Name)
			} else {
				w.subscribe(id, pick(w.rand, "", "k", string(keyName(0))))
			}
		}
		w.suffer()
		w.recoverAndAudit()
		w.checkSubscribersArrive()
	})
}

// subscriber watches a prefix in one ensemble, and always has a wait for key 0 too. It goes to any node
// that thinks it leads, deposed or not, and unlike the Go client it ignores nothing that it is sent.
type subscriber struct {
	w        *world
	ensemble quorum.EnsembleID
	prefix   string

	// node is where it is connected, in the process that has hub. It is nil between connections.
	node *node
	hub  *watch.Hub
	end  *watch.Subscriber
	live bool
	// awaited is the version of key 0 that its wait is for, while waiting is set.
	awaited table.Seq
	waiting bool

	// keys is what it has been told, up to write seq, and parts the snapshot that is arriving.
	keys, parts map[string]table.Entry
	seq         table.Seq
	// sums and partsSums are the same for its pools.
	sums, partsSums map[string]frame.Sums
	// instants is what it had after each snapshot and change, in the form of reads.
	instants []*request

	// readings has its node's clock when the token was set, and at each mark since. Withheld is set if writes were
	// being withheld at the last of those.
	readings []clockReading
	withheld bool
	// positioned is set between a position and its mark.
	positioned bool
}

type clockReading struct {
	shows mono.Time
	at    time.Duration
}

func (s *subscriber) String() string {
	return fmt.Sprintf("the subscriber of %q in ensemble %d at %v", s.prefix, s.ensemble, s.node)
}

func (w *world) subscribe(id quorum.EnsembleID, prefix string) *subscriber {
	s := &subscriber{w: w, ensemble: id, prefix: prefix, parts: map[string]table.Entry{}, partsSums: map[string]frame.Sums{}}
	w.subscribers = append(w.subscribers, s)
	s.carryOn()
	return s
}

// newHub returns a hub that is slow to deliver, so that news piles up in it.
func (n *node) newHub() *watch.Hub {
	return watch.NewHub(func() {
		n.later(n.w.upTo(n.w.lease/20), func() {
			n.hub.Deliver()
			n.drainSubscribers()
		})
	})
}

func (n *node) drainSubscribers() {
	for _, s := range n.w.subscribers {
		if s.node == n && s.hub == n.hub {
			s.drain()
		}
	}
}

// carryOn runs a few times in each lease.
func (s *subscriber) carryOn() {
	w := s.w
	w.after(w.upTo(w.lease/2), s.carryOn)
	restless := w.stormy && w.chance(0.1)
	if !s.live || s.node.hub != s.hub || restless {
		s.connect()
	}
	n, end := s.node, s.end
	if n == nil {
		return
	}
	n.later(0, func() {
		if s.end != end {
			return
		}
		if !s.waiting {
			s.waiting = true
			s.awaited = s.keys[string(keyName(0))].Version
			q := end.Wait(s.ensemble, 1, []watch.Seen{{Key: string(keyName(0)), Version: s.awaited}})
			q.Pass = replaying
			n.core.Watch(q)
		}
		if w.chance(0.3) {
			end.AskPositions()
		}
		s.readings = append(s.readings, clockReading{n.clock.Now(), w.now})
		n.hub.Mark(n.clock.Now(), func(f *watch.Feed) mono.Time {
			for _, other := range w.subscribers {
				if other.hub == n.hub && other.ensemble == f.Ensemble {
					other.withheld = f.Withholds()
				}
			}
			current := n.core.Current(f)
			if p := n.peer(f.Ensemble); current != 0 && f.Withholds() {
				w.reach("writes withheld")
				w.require(p.Keys.HasParts() || p.Committed() != p.Mark || p.HasTickets(), "%v withholds writes of ensemble %d, where no key is marked or locked", n, f.Ensemble)
			}
			return current
		})
		n.drainSubscribers()
	})
}

func (s *subscriber) connect() {
	if s.end != nil && s.node.hub == s.hub {
		s.node.step(s.end.Close)
	}
	s.end = nil
	s.live = false
	s.waiting = false
	clear(s.parts)
	clear(s.partsSums)
	n := s.w.anyNode(func(n *node) bool { return n.peer(s.ensemble) != nil && !n.peer(s.ensemble).Committed().IsZero() })
	s.node = n
	if n == nil {
		return
	}
	end := n.hub.NewSubscriber(func() {}, func(int) bool { return true })
	s.hub = n.hub
	s.end = end
	n.later(0, func() {
		end.SetToken(1, n.clock.Now())
		if s.end == end {
			s.readings = []clockReading{{n.clock.Now(), s.w.now}}
		}
		q := end.Watch(s.ensemble, s.prefix)
		q.Pass = replaying
		if !n.core.Join(q) {
			n.core.Watch(q)
		}
	})
}

// drain follows a delivery by the hub. Frames arrive at once, which is the hardest case for a mark.
func (s *subscriber) drain() {
	_, err := s.end.Drain(new([]byte), func(chunk []byte) error {
		for r := codec.NewReader(bytes.Clone(chunk)); r.More(); {
			s.receive(frame.Read(&r))
		}
		return nil
	})
	s.w.require(err == nil, "%v: %v", s, err)
	p := s.node.peer(s.ensemble)
	settled := p != nil && !p.Mark.IsZero() && p.Committed() == p.Mark
	if s.waiting && settled {
		e, _ := p.Keys.Get(keyName(0))
		if p.Keys.Horizon().Ends(e) {
			e = table.Entry{}
		}
		s.w.require(e.Version == s.awaited, "missed wake: %v waits for version %d to change, and it is %d", s, s.awaited, e.Version)
	}
}

func (s *subscriber) receive(f frame.Frame) {
	w := s.w
	switch f.Kind {
	case frame.Woken:
		w.reach("wait woken")
		s.waiting = false
	case frame.Lost:
		w.reach("watch lost")
		s.live = false
	case frame.Mark:
		s.checkMark(time.Duration(f.Number))
	case frame.Position:
		w.require(s.live, "%v gets a position without a snapshot", s)
		s.checkPosition(table.Seq(f.Number))
	case frame.SnapshotPart, frame.SnapshotEnd:
		for e := range itemsOf(f) {
			s.parts[string(e.Key)] = entryOf(e)
			w.market.glimpse(entryOf(e))
		}
		if s.takeSums(s.partsSums, f); f.Kind == frame.SnapshotEnd {
			w.reach("snapshot sent")
			s.keys = s.parts
			s.sums, s.partsSums = s.partsSums, map[string]frame.Sums{}
			s.parts = map[string]table.Entry{}
			s.live = true
			s.arriveAt(table.Seq(f.Number))
		}
	case frame.Changes:
		w.require(s.live, "%v gets changes without a snapshot", s)
		w.require(table.Seq(f.Number) != s.seq, "%v gets write %d twice", s, s.seq)
		s.takeSums(s.sums, f)
		for e := range itemsOf(f) {
			w.require(e.Version == 0 || s.seq < table.Seq(e.Version) && e.Version <= f.Number, "%v goes from write %d to %d, and gets %q with version %d", s, s.seq, f.Number, e.Key, e.Version)
			s.apply(entryOf(e))
			w.market.glimpse(entryOf(e))
		}
		s.arriveAt(table.Seq(f.Number))
	}
}

// itemsOf returns a frame's entries of clients' keys.
func itemsOf(f frame.Frame) iter.Seq[frame.Entry] {
	return slices.Values(slices.DeleteFunc(slices.Collect(f.All()), func(e frame.Entry) bool {
		_, isSums := frame.Subject(e.Key)
		return isSums
	}))
}

func entryOf(e frame.Entry) table.Entry {
	return table.Entry{Key: e.Key, Value: e.Value, Version: table.Seq(e.Version), Expiry: table.Timer(e.Expiry)}
}

func (s *subscriber) takeSums(into map[string]frame.Sums, f frame.Frame) {
	for e := range f.All() {
		pool, sums, isSums := e.Sums()
		if !isSums {
			continue
		}
		s.w.reach("subscriber sees a pool's sums")
		s.w.require(s.covers(pool) && sums.Held >= 0 && sums.Sold >= 0, "%v is told that %q has %+v", s, pool, sums)
		if into[string(pool)] = sums; !sums.IsPool {
			delete(into, string(pool))
		}
	}
}

func (s *subscriber) apply(e table.Entry) {
	old, present := s.keys[string(e.Key)]
	if !e.Deletes() {
		// A write may reach the subscriber late, and the time of day is only a guess while it is unknown.
		if off := microseconds(table.Wall(e.Expiry) - s.w.timeOfDay()); e.Expiry != 0 && !s.w.wildClocks {
			s.w.require(off.Abs() < 2*time.Hour, "%v is told that %q ends in %v", s, e.Key, off)
		}
		s.keys[string(e.Key)] = e
		return
	}
	s.w.require(present, "%v is told again that %q is gone", s, e.Key)
	if old.Expiry != 0 {
		s.w.reach("subscriber sees a hold end")
	}
	delete(s.keys, string(e.Key))
}

// arriveAt notes that the subscriber takes its keys to be the state after a write.
func (s *subscriber) arriveAt(seq table.Seq) {
	w := s.w
	w.say(s.node, "%v is at write %d", s, seq)
	w.require(seq >= s.seq, "stream goes backwards: %v goes from write %d to %d", s, s.seq, seq)
	committed := s.node.peer(s.ensemble).Committed()
	w.require(committed.IsZero() || seq <= committed.Seq, "uncommitted: %v is sent write %d, and only %d is committed", s, seq, committed.Seq)
	s.seq = seq
	for key := range s.keys {
		w.require(s.covers([]byte(key)), "%v is sent %q", s, key)
	}
	r := &request{ensemble: s.ensemble, node: s.node, version: seq, endedAt: w.now}
	for key := range w.keys {
		if !s.covers(keyName(key)) {
			continue
		}
		e, writer := s.keys[string(keyName(key))], 0
		if e.Version != 0 {
			writer = int(binary.BigEndian.Uint32(e.Value))
		}
		r.keys = append(r.keys, key)
		r.seen = append(r.seen, e.Version)
		r.seenValues = append(r.seenValues, writer)
	}
	s.instants = append(s.instants, r)
}

func (s *subscriber) covers(key []byte) bool {
	return bytes.HasPrefix(key, []byte(s.prefix)) && !table.IsHorizon(key)
}

// checkPosition checks that no subscriber of the ensemble has been shown a later write. While writes are withheld,
// those of other prefixes may be ahead, but only since the time of the mark that follows.
func (s *subscriber) checkPosition(seq table.Seq) {
	s.positioned = true
	for _, other := range s.w.subscribers {
		if s.withheld && other.prefix != s.prefix {
			continue
		}
		s.w.require(other.ensemble != s.ensemble || other.seq <= seq, "stream goes backwards: %v is put at write %d, and %v has seen %d", s, seq, other, other.seq)
	}
	if seq != s.seq {
		s.arriveAt(seq)
	}
}

// checkMark checks that the subscriber has every write that has been acknowledged, by any leader. While writes are
// withheld, that is only those up to the time that the mark names.
func (s *subscriber) checkMark(sinceToken time.Duration) {
	if !s.live {
		return
	}
	s.w.reach("mark sent")
	named, asOf := s.readings[0].shows.Add(sinceToken), s.w.now
	for _, reading := range s.readings {
		if s.withheld && reading.shows <= named {
			asOf = reading.at
		}
	}
	for _, other := range s.w.subscribers {
		for i := len(other.instants) - 1; s.positioned && other.ensemble == s.ensemble && i >= 0 && other.instants[i].version > s.seq; i-- {
			s.w.require(other.instants[i].endedAt >= asOf, "stream goes backwards: %v is put at write %d, which %v had passed by then", s, s.seq, other)
		}
	}
	s.positioned = false
	for _, r := range s.w.ledger(s.ensemble).requests {
		if !r.done() || !r.wrote || r.version <= s.seq || r.endedAt > asOf {
			continue
		}
		for i, key := range r.keys {
			changed := r.left[i] != r.seen[i]
			s.w.require(!changed || !s.covers(keyName(key)), "false mark: %v is at write %d, and %v was acknowledged as %d", s, s.seq, r, r.version)
		}
	}
}

// checkStreams holds every instant that a subscriber was shown against the writes that took effect.
func (a *audit) checkStreams(id quorum.EnsembleID) {
	for _, s := range a.w.subscribers {
		if s.ensemble != id {
			continue
		}
		ended := map[*request]bool{}
		for _, r := range s.instants {
			writes := 0
			for writes < len(a.writes) && a.writes[writes].version <= r.version {
				writes++
			}
			state := a.states[writes]
			if !a.matches(r, state) {
				a.w.fail("not a committed instant: after write %d, %v had versions %v of keys %v, when they held %v %s",
					r.version, s, r.seen, r.keys, state, a.brokenTimer(r, state))
			}
			for i, key := range r.keys {
				if hold := a.timerOf(state[key], key); hold != nil {
					a.w.require(r.seen[i] == 0 || !ended[hold], "hold outlives its end: %v has it back after write %d", s, r.version)
					ended[hold] = r.seen[i] == 0
				}
			}
		}
	}
}

// checkSubscribersArrive checks that once writes have stopped, every subscriber has its leader's state.
// Nobody reads, so only the leader's own accord ends the last holds.
func (w *world) checkSubscribersArrive() {
	w.pass(w.leases(8) + time.Second + 100*time.Millisecond)
	// A move or a handover that the root had put off may have begun meanwhile.
	w.settle()
	for _, s := range w.subscribers {
		stored := w.leader(s.ensemble).peer(s.ensemble).Keys.Snapshot()
		want := map[string]table.Entry{}
		for e := range stored.All() {
			if shown, present := e.Shown(); present && s.covers(e.Key) && e.Expiry == 0 {
				shown.Kind, shown.Guarded = table.Plain, false
				want[string(e.Key)] = shown
			}
		}
		w.require(maps.EqualFunc(s.keys, want, table.Entry.Equal), "stream stops short: %v has %q, and the store %q",
			s, slices.Sorted(maps.Keys(s.keys)), slices.Sorted(maps.Keys(want)))
		sums := s.sumsAmong(stored)
		w.require(maps.Equal(s.sums, sums), "wrong sums: %v has %v, and the claims come to %v", s, s.sums, sums)
	}
}

// sumsAmong counts those of the subscriber's pools afresh from their claims, of which none may be marked or have ended.
func (s *subscriber) sumsAmong(stored table.Snapshot) map[string]frame.Sums {
	all := map[string]frame.Sums{}
	for e := range stored.All() {
		pool, claim := e.Key, table.ReadClaim(e)
		if !e.IsPool() {
			pool = claim.Pool
		}
		sums := all[string(pool)]
		if sums.IsPool = true; e.Expiry == 0 {
			sums.Sold += claim.Amount
		} else {
			sums.Held += claim.Amount
		}
		if pool != nil && s.covers(pool) {
			all[string(pool)] = sums
		}
	}
	return all
}
