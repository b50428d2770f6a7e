package sim

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	jobs "github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// RunShows plays a seed in which operators import and delete two shows again and again, while fans buy in them. The operators run
// the real bulk.Command. They die, freeze, repeat and take over from each other, and copies of their orders come late.
func RunShows(seed uint64, trace io.Writer) Result {
	w := newSeededWorld(seed, trace)
	w.market, w.requestGap, w.ensembles = nil, 0, pick(w.rand, 2, 3, 4)
	shows := []*show{w.newShow("s:"), w.newShow("t:")}
	defer shows[0].dismiss()
	defer shows[1].dismiss()
	return w.try(func() {
		w.found()
		w.settle()
		w.storm = max(w.storm, w.roundTrips(200))
		for _, s := range shows {
			s.begin()
		}
		w.suffer()
		w.endFaults()
		for _, s := range shows {
			s.audit()
		}
	})
}

// A show implements bulk.File. Its seats never change, so the cluster must have all of them or none whenever a client is let in.
type show struct {
	w           *world
	prefix      string
	items       [][]jobs.Item // by ensemble
	seats       [][]byte
	pool        string
	fan         *caller
	orders      int
	operators   int
	dismissals  []func()
	lastLateAt  time.Duration
	subscribers []*viewer
	// isExport says what its file is.
	isExport bool
	// changer is the last operator who was allowed to change keys, and finisher the same one once it has reported success.
	changer, finisher *operator
	// isCalledFor is set if the job that is about to change keys may repeat the last.
	isCalledFor bool
	// changedAt is when a job last changed a key in each ensemble.
	changedAt []time.Duration
	// struckAt is when most peers of an ensemble were destroyed, or zero.
	struckAt time.Duration
}

// mostOrders keeps a long storm on a fast network within maxEvents.
const claimsOfAShow, mostOrders = 5, 4000

func (w *world) newShow(prefix string) *show {
	s := &show{w: w, prefix: prefix, items: make([][]jobs.Item, w.ensembles), pool: prefix + "{" + prefix + "}", fan: &caller{w: w, pass: replaying},
		isExport: pick(w.rand, false, true), changedAt: make([]time.Duration, w.ensembles)}
	add := func(item kv.Item) {
		s.items[w.ensembleOf(item.Key)] = append(s.items[w.ensembleOf(item.Key)], jobs.Item{Item: item})
	}
	for i := 0; i < 8 || slices.ContainsFunc(s.items, func(items []jobs.Item) bool { return len(items) < 3 }); i++ {
		s.seats = append(s.seats, fmt.Append(nil, prefix, "seat", i))
		add(kv.Item{Key: s.seats[i], Value: []byte("sold"), Guarded: true})
	}
	for i := range claimsOfAShow {
		add(kv.Item{Key: fmt.Append(nil, s.pool, i), Form: table.ClaimForm, Pool: []byte(s.pool), Amount: 1, Capacity: 1 << 20})
		if i == 2 {
			add(kv.Item{Key: []byte(s.pool), Form: table.PoolForm, Capacity: 1 << 20})
		}
	}
	return s
}

// Batches cuts the items up differently in each run.
func (s *show) Batches(ensemble int) iter.Seq2[jobs.Batch, error] {
	return func(yield func(jobs.Batch, error) bool) {
		from := 0
		for items := range slices.Chunk(s.items[ensemble], pick(s.w.rand, 2, 3, 100)) {
			b := jobs.Batch{From: from, Count: len(items)}
			for _, item := range items {
				b.Items = item.Append(b.Items)
			}
			if from += len(items); !yield(b, nil) {
				return
			}
		}
	}
}

func (s *show) begin() {
	w := s.w
	s.fan.mishap = func() mishap {
		if !w.stormy || !w.chance(0.05) {
			return noMishap
		}
		return pick(w.rand, dies, freezes, sendsLate)
	}
	w.after(w.calmFirst+1, func() {
		w.every(w.roundTrips(2), s.hire)
		w.every(max(w.roundTrips(1), w.storm/mostOrders), s.buy)
		w.every(w.roundTrips(1)/2, s.probe)
		w.every(w.storm/20, s.subscribe)
	})
}

// buy writes two keys of the show, or takes from its pool with a claim outside it, or does both.
func (s *show) buy() {
	w, n := s.w, s.orders
	s.orders++
	words := []string{"CAS.DO", fmt.Sprint("order", s.prefix, n)}
	kind := w.rand.IntN(3)
	if kind != 0 {
		words = append(words, "SET", s.half(n, "a"), "x", "SET", s.half(n, "b"), "x")
	}
	if kind != 1 {
		words = append(words, "TAKE", s.pool, fmt.Sprint("outside", s.pool, n), "1")
	}
	s.fan.do(words, w.leases(2)+w.roundTrips(8), func(_ any, err error) {
		if err == nil {
			w.reach("basket on a show")
		}
	})
}

func (s *show) half(order int, which string) string { return fmt.Sprint(s.prefix, which, order) }

// served yields the keys of each ensemble that has a leader with a lease.
func (s *show) served() iter.Seq2[quorum.EnsembleID, *table.Table] {
	return func(yield func(quorum.EnsembleID, *table.Table) bool) {
		for id := range quorum.EnsembleID(s.w.ensembles) {
			if n := s.w.leader(id); n != nil && !yield(id, &n.peer(id).Keys) {
				return
			}
		}
	}
}

func (s *show) closureIn(keys *table.Table) *kv.Closure {
	stored, _ := keys.Get(kv.ClosuresName)
	for _, c := range kv.ReadClosures(stored).List {
		if string(c.Prefix) == s.prefix {
			return &c
		}
	}
	return nil
}

func (s *show) isClosedIn(keys *table.Table) bool { return s.closureIn(keys) != nil }

// tally counts the seats that the leaders have, and those that they lack.
func (s *show) tally() (present, absent int) {
	for id, keys := range s.served() {
		for _, seat := range s.seats {
			if _, stored := keys.Get(seat); stored {
				present++
			} else if s.w.ensembleOf(seat) == id {
				absent++
			}
		}
	}
	return present, absent
}

// opFunc makes a kv.Op of a function.
type opFunc func(*kv.Txn)

func (f opFunc) Run(tx *kv.Txn) { f(tx) }

// probe reads a seat in one of the ways that there are. If that is answered, the show must be whole.
func (s *show) probe() {
	w, seat := s.w, pick(s.w.rand, s.seats...)
	id := w.ensembleOf(seat)
	n := w.anyNode(func(n *node) bool { return n.awake() && n.serves(id) })
	if n == nil {
		return
	}
	read := func(op opFunc) bool {
		w.tx.MayPass, w.tx.Pass = w.chance(0.5), replaying
		return n.core.Read(id, &w.tx, op)
	}
	way, answered := pick(w.rand, "read", "lookup", "scan", "script"), false
	switch way {
	case "read":
		answered = read(func(tx *kv.Txn) { tx.Get(seat) })
	case "scan":
		answered = read(func(tx *kv.Txn) { tx.Scan(0, 1000, func(table.Entry) {}) })
	case "lookup":
		lookups := []table.Lookup{{Ensemble: id, Keys: []table.Sought{{Key: seat}}}}
		n.core.LookUp(lookups, replaying, n.clock.Now())
		answered = lookups[0].Done
	case "script":
		var frozen kv.Basis
		var draft kv.Draft
		if read(func(tx *kv.Txn) { frozen = tx.Freeze() }) && draft.Start(func(op kv.Op) { w.tx.Begin(frozen); op.Run(&w.tx) }) {
			draft.Get(seat)
			answered = draft.Valid()
		}
	}
	present, absent := s.tally()
	if present > 0 && absent > 0 {
		w.reach(way + " of half a show")
		w.require(!answered, "half a show is seen: %v answers a %s of %s, and %d seats are there and %d are not", n, way, seat, present, absent)
	}
	s.checkClosures()
	s.subscribers = slices.DeleteFunc(s.subscribers, (*viewer).isOver)
}

// checkClosures compares each ensemble with what the first says of the job.
func (s *show) checkClosures() {
	w, home := s.w, s.w.leader(jobs.Home)
	if home == nil {
		return
	}
	job := s.closureIn(&home.peer(jobs.Home).Keys)
	for id, keys := range s.served() {
		closed := s.isClosedIn(keys)
		w.require(job != nil || !closed, "%s is closed in ensemble %d, for a job that is over", s.prefix, id)
		w.require(job == nil || job.Stage != kv.ChangingKeys || closed, "%s is open in ensemble %d, and a second run would change its keys", s.prefix, id)
		_, hasSeats := keys.Get(s.items[id][0].Key)
		_, hasPool := keys.Get([]byte(s.pool))
		w.require(closed || hasSeats || !hasPool, "a delete has left the pool of %s", s.prefix)
	}
}

// A viewer subscribes to a show's seats in one ensemble. Those change only while it is closed, so it must get one snapshot, and no more.
type viewer struct {
	*show
	ensemble quorum.EnsembleID
	drain    func(*[]byte, func([]byte) error) (int, error)
	close    func()
	seen     int
}

func (s *show) subscribe() {
	id := quorum.EnsembleID(s.w.rand.IntN(s.w.ensembles))
	if n := s.w.leader(id); n != nil {
		end := n.hub.NewSubscriber(func() {}, func(int) bool { return true })
		s.subscribers = append(s.subscribers, &viewer{show: s, ensemble: id, drain: end.Drain, close: end.Close})
		n.later(0, func() {
			q := end.Watch(id, s.prefix+"seat")
			if q.Pass = replaying; !n.core.Join(q) {
				n.core.Watch(q)
			}
		})
	}
}

func (v *viewer) isOver() (over bool) {
	w := v.w
	whole := len(slices.DeleteFunc(slices.Clone(v.seats), func(seat []byte) bool { return w.ensembleOf(seat) != v.ensemble }))
	_, err := v.drain(new([]byte), func(chunk []byte) error {
		for r := codec.NewReader(chunk); r.More(); {
			f := frame.Read(&r)
			for e := range itemsOf(f) {
				w.require(f.Kind != frame.Changes, "half a show is seen: a subscriber gets a change of %s", e.Key)
				v.seen++
			}
			if over = over || f.Kind == frame.Lost; f.Kind == frame.SnapshotEnd {
				w.reach("snapshot of a show")
				w.require(v.seen == 0 || v.seen == whole, "half a show is seen: a snapshot has %d seats of %d", v.seen, whole)
			}
		}
		return nil
	})
	if over = over || err != nil; over {
		v.close()
	}
	return over
}

func (s *show) awaitOperators() {
	w := s.w
	w.require(w.within(2*time.Minute+4*w.patience(), func() bool { return w.now > s.lastLateAt && s.operators == 0 && s.fan.underWay == 0 }),
		"no recovery: a job on %s never ends", s.prefix)
}

// audit finishes whatever job is left, and then deletes the show and imports it once more.
func (s *show) audit() {
	w := s.w
	s.awaitOperators()
	for _, v := range s.subscribers {
		v.close()
	}
	finish := func(job mission) error {
		if err := s.await(job); err != nil {
			return err
		}
		return s.await(opens)
	}
	if finish(imports) != nil {
		w.require(finish(deletes) == nil, "no recovery: %s can be neither imported nor deleted", s.prefix)
	}
	w.require(w.within(w.patience(), w.unmarked), "no recovery: marks stay")
	w.settle()
	all := s.keys()
	for n := range s.orders {
		w.require(all[s.half(n, "a")] == all[s.half(n, "b")], "a delete has left half of order %d in %s", n, s.prefix)
	}
	for _, job := range []mission{deletes, imports} {
		err := finish(job)
		w.settle()
		if all = s.keys(); job == imports {
			w.require(err == nil && len(all) == len(s.seats)+claimsOfAShow+1, "an import of %s ends with %v, and leaves %v", s.prefix, err, all)
		} else {
			w.require(err == nil && len(all) == 0, "a delete of %s ends with %v, and leaves %v", s.prefix, err, all)
		}
	}
}

// keys returns the show's, with its claims. It checks that the prefix is open, and that the pool counts just those claims.
func (s *show) keys() map[string]bool {
	all, claims, sums := map[string]bool{}, int64(0), kv.Sums{}
	for id, keys := range s.served() {
		s.w.require(!s.isClosedIn(keys), "%s stays closed in ensemble %d", s.prefix, id)
		for e := range keys.All() {
			if string(table.ReadClaim(e).Pool) == s.pool {
				all[string(e.Key)], claims = true, claims+1
			} else if (kv.Job{Prefix: []byte(s.prefix)}).Overlaps(string(e.Key)) {
				all[string(e.Key)] = true
			}
		}
		if id == s.w.ensembleOf([]byte(s.pool)) {
			s.w.tx.Begin(kv.Basis{Keys: keys, Settled: true})
			sums, _ = kv.Pools{Txn: &s.w.tx}.Sums([]byte(s.pool))
		}
	}
	s.w.require(sums.Sold == claims && (claims == 0 || sums.Capacity > 0), "the pool of %s has %+v, and %d claims", s.prefix, sums, claims)
	return all
}
