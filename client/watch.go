package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// EventKind says what an Event reports.
type EventKind uint8

const (
	// Snapshot has all the watched keys of one ensemble. It replaces whatever was known of that
	// ensemble: a key that it leaves out is absent.
	Snapshot EventKind = iota + 1
	// Changes is all that one or more writes or expiries did to the watched keys. Apply its items in order.
	Changes
	// Progress says how fresh the events so far are. It comes about 20 times a second.
	Progress
)

// Event is one step of a watch. Its slices are the receiver's to keep.
type Event struct {
	Kind EventKind
	// Ensembles is how many ensembles the watch covers, and so how many first snapshots there are.
	Ensembles int

	// After a Snapshot or Changes, the watched keys of Ensemble are as they were just after its write
	// Version. An ensemble's Version never falls.
	Ensemble int
	Version  Version
	Items    []Change
	// Gap is set on each of an ensemble's snapshots but the first. Changes may have been missed.
	Gap bool

	// AsOf is for Progress. The events so far reflect every write that was acknowledged before it, to
	// any client. It is on this machine's clock, stands still while any of the ensembles cannot be
	// heard from, and is zero until all have been.
	AsOf    time.Time
	watcher *watcher
}

// Change is a key as a write left it.
type Change struct {
	Key   string
	Value []byte
	// Version is that of the write. For a key that is gone, it is the Event's.
	Version Version
	// Deleted is set if the key was deleted, or has expired.
	Deleted bool
	// Expires is when the key's timer ends, or zero if it has none.
	Expires time.Time
	// Pool is nil unless the key is one. Its sums are those of GetPoolApprox. When only they change, the key comes again with the same Version.
	Pool *Pool
}

// Position is for a proxy that serves snapshots from its own copy, as `tutti gateway` does. It returns a
// version up to which the events so far are complete for an ensemble, and which is no lower than any
// that another watch had before the given time. If it cannot say yet, it reports false, and asks the
// leader. It may be called on a Progress event, until the next event is asked for.
func (e Event) Position(ensemble int, since time.Time) (Version, bool) {
	watched := e.watcher.ensemble(uint64(ensemble))
	if e.watcher.timeOf(watched.positionAsOf).After(since) {
		return watched.version, true
	}
	if s := watched.source; watched.state == live && !s.positionsAsked {
		s.positionsAsked = true
		s.send("TUTTI.POSITIONS")
	}
	return 0, false
}

// Watch follows all the keys that start with a prefix. It yields a Snapshot of each ensemble that can
// hold such keys, and after it that ensemble's Changes, as they are committed. A prefix with a whole
// {hash tag} is in one ensemble, and any other in all.
//
//	seats := map[int]map[string]string{} // by ensemble
//	for event, err := range c.Watch(ctx, "seat:") {
//		if err != nil {
//			return err
//		}
//		if event.Kind == client.Snapshot {
//			seats[event.Ensemble] = map[string]string{}
//		}
//		for _, item := range event.Items {
//			if item.Deleted {
//				delete(seats[event.Ensemble], item.Key)
//			} else {
//				seats[event.Ensemble][item.Key] = string(item.Value)
//			}
//		}
//	}
//
// The watch follows leaders as they change, and takes a new snapshot whenever it may have missed
// something. That includes when the loop's body is so slow that a node cuts it off: no write ever
// waits for a watch. It ends only with the loop, or with an error: that of ctx, ErrClosed, or a
// refusal that will last, such as NOPERM or ErrRenamed. Each watch has its own connection to each leader.
func (c *Client) Watch(ctx context.Context, prefix string) iter.Seq2[Event, error] {
	return c.WatchWithin(ctx, prefix, func(int) bool { return true })
}

// WatchWithin is Watch for a proxy that must bound its memory. Room is asked before the watch holds more
// bytes of events that it has not yielded yet, and is told with a negative number when it holds fewer. It is
// called on any goroutine. If it refuses, it must see to it that ctx ends.
func (c *Client) WatchWithin(ctx context.Context, prefix string, room func(more int) bool) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if len(prefix) > table.MaxKeyBytes {
			yield(Event{}, failure(ErrNotApplied, fmt.Errorf("a prefix may hold at most %d bytes", table.MaxKeyBytes)))
			return
		}
		life, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.life, cancel)()
		w := newWatcher(life, c, prefix)
		w.room = room
		w.yield = func(e Event) bool {
			e.Ensembles = len(w.ensembles)
			return yield(e, nil)
		}
		if err := w.run(); err != nil {
			yield(Event{}, err)
		}
	}
}

// watcher is one watch. It belongs to the goroutine that ranges over it.
type watcher struct {
	client *Client
	life   context.Context
	prefix string
	yield  func(Event) bool
	room   func(more int) bool
	// ensembles has consecutive ids.
	ensembles []watched
	sources   map[*node]*source
	arrivals  chan arrival
	// unsettled is set if some ensemble may not be live.
	unsettled bool
	// count is how many ensembles the cluster has.
	count int
}

// watched is a watch's progress in one ensemble.
type watched struct {
	id    int
	state watchState
	// source is where it was last asked for. Frames from any other are ignored.
	source *source
	route  route
	// version is that of its last event or position.
	version Version
	// snapshotAt is when its last snapshot came, or zero if none has.
	snapshotAt instant
	// marksBefore is how many marks its source had sent before its snapshot. Those do not cover it.
	marksBefore int
	// earlierAsOf is the last mark that covered it before that snapshot, or zero.
	earlierAsOf instant
	// positionAsOf is the last mark that came with its position.
	positionAsOf instant
	// troubleSince is when it was last lost, or zero while it is live.
	troubleSince, retryAt instant
	pools                 watchedPools
}

type watchState uint8

const (
	unasked watchState = iota
	asked
	live
)

// source is a watcher's stream from one node.
type source struct {
	*stream
	// requested has the ensembles that it has been asked for, and has not lost since.
	requested map[int]bool
	marks     int
	lastMark  instant
	late      time.Duration // as of the last review
	// positioned is the ensembles whose positions have come since the last mark.
	positioned     []*watched
	positionsAsked bool // since the last mark
	// parts is the snapshot that is arriving, and partsBytes the room for it. They belong to the stream's goroutine.
	parts      []Change
	partsSums  []poolSums
	partsBytes int
}

// arrival is some frames from a source, or else the reason why there will be no more.
type arrival struct {
	source *source
	frames []decoded
	// bytes is the room for the frames.
	bytes int
	err   error
}

// decoded is a frame.Frame whose entries have been copied out.
type decoded struct {
	frame.Frame
	items []Change
	sums  []poolSums
}

func newWatcher(life context.Context, c *Client, prefix string) *watcher {
	w := &watcher{client: c, life: life, prefix: prefix, sources: map[*node]*source{}, arrivals: make(chan arrival, 16), unsettled: true}
	table := c.routes.Load()
	w.count = len(*table)
	if at, tagged := slot.OfTagged(prefix); tagged != "" {
		w.ensembles = []watched{{id: table.ensemble(at)}}
		return w
	}
	w.ensembles = make([]watched, len(*table))
	for id := range w.ensembles {
		w.ensembles[id].id = id
	}
	return w
}

// ensemble returns nil for one that is not watched.
func (w *watcher) ensemble(id uint64) *watched {
	index := id - uint64(w.ensembles[0].id)
	if index >= uint64(len(w.ensembles)) {
		return nil
	}
	return &w.ensembles[index]
}

// run returns nil if the loop over the events has been left.
func (w *watcher) run() error {
	c := w.client
	review := time.NewTimer(0)
	defer review.Stop()
	progress := time.NewTicker(frame.MarkEvery)
	defer progress.Stop()
	for {
		select {
		case a := <-w.arrivals:
			if a.err != nil && c.home.appeal.isFinal(c, a.source.node, a.err) || errors.Is(a.err, ErrRenamed) {
				w.doubtRoutesTo(a.source)
				return failure(ErrNotApplied, a.err)
			}
			wasUnsettled := w.unsettled
			if !w.take(a) {
				return nil
			}
			w.room(-a.bytes)
			if w.unsettled && !wasUnsettled {
				review.Reset(0)
			}
		case <-review.C:
			review.Reset(w.review(c.now()))
		case <-progress.C:
			if !w.yield(Event{Kind: Progress, AsOf: w.timeOf(w.asOf()), watcher: w}) {
				return nil
			}
		case <-w.life.Done():
			if c.closed() {
				return errClosed
			}
			return failure(ErrCancelled, w.life.Err())
		}
	}
}

// doubtRoutesTo has the routes renewed for the next watch. They may be so old that the source's address has
// passed to another cluster.
func (w *watcher) doubtRoutesTo(s *source) {
	if i := slices.IndexFunc(w.ensembles, func(e watched) bool { return e.source == s }); i >= 0 {
		first, _ := slot.Range(w.ensembles[i].id, w.count)
		w.client.seekLeader(first, s.node, 0)
	}
}

// take reports whether more events are wanted.
func (w *watcher) take(a arrival) bool {
	s, now := a.source, w.client.now()
	if a.err != nil {
		delete(w.sources, s.node)
		for i := range w.ensembles {
			if e := &w.ensembles[i]; e.source == s {
				w.lose(e, now)
			}
		}
	}
	for _, f := range a.frames {
		if f.Kind == frame.Mark {
			s.noteMark(instant(f.ID) + f.SinceToken())
			continue
		}
		if f.Kind == frame.Lost {
			delete(s.requested, int(f.ID))
		}
		e := w.ensemble(f.ID)
		if e == nil || e.source != s {
			continue
		}
		if f.Kind == frame.Lost {
			w.lose(e, now)
			continue
		}
		event, ok := e.accept(f, now)
		if ok && !w.yield(event) {
			return false
		}
	}
	return true
}

func (s *source) noteMark(at instant) {
	s.marks++
	s.lastMark = at
	for _, e := range s.positioned {
		e.positionAsOf = at
	}
	s.positioned = nil
	s.positionsAsked = false
}

// accept returns the event for a frame from the ensemble's source, if there is one.
func (e *watched) accept(f decoded, now instant) (Event, bool) {
	event := Event{Ensemble: e.id, Version: Version(f.Number), Items: f.items}
	switch {
	case event.Version < e.version:
		// It answers an earlier request on this stream, since when another node has been heard.
		return Event{}, false
	case f.Kind == frame.SnapshotEnd:
		event.Kind = Snapshot
		event.Gap = e.snapshotAt != 0
		e.earlierAsOf = e.asOf()
		e.marksBefore = e.source.marks
		e.state = live
		e.snapshotAt = now
		e.troubleSince, e.pools = 0, watchedPools{}
	case f.Kind == frame.Changes && e.state == live:
		event.Kind = Changes
	case f.Kind == frame.Position && e.state == live:
		e.version = event.Version
		e.source.positioned = append(e.source.positioned, e)
		return Event{}, false
	default:
		return Event{}, false
	}
	e.version, event.Items = event.Version, e.pools.join(event.Items, f.sums)
	return event, event.Kind == Snapshot || len(event.Items) > 0
}

// lose has an ensemble asked for again: at once if it gets a new route, and otherwise after a pause
// that grows with the trouble.
func (w *watcher) lose(e *watched, now instant) {
	const longestRetry = 500 * time.Millisecond
	e.earlierAsOf = e.asOf()
	e.state = unasked
	if e.troubleSince == 0 {
		e.troubleSince = now
	}
	e.retryAt = now + min(2*tick+(now-e.troubleSince)/4, longestRetry)
	w.unsettled = true
}

func (e *watched) asOf() instant {
	if e.state == live && e.source.marks > e.marksBefore {
		return max(e.earlierAsOf, e.source.lastMark)
	}
	return e.earlierAsOf
}

func (w *watcher) asOf() instant {
	oldest := never
	for i := range w.ensembles {
		oldest = min(oldest, w.ensembles[i].asOf())
	}
	return oldest
}

func (w *watcher) timeOf(at instant) time.Time {
	if at == 0 {
		return time.Time{}
	}
	return w.client.born.Add(at)
}

// review asks for the ensembles that have no source, and looks for the leaders of those whose source
// is silent. It returns how soon it should be called again.
func (w *watcher) review(now instant) time.Duration {
	for _, s := range w.sources {
		s.late = s.overdue(now)
		w.unsettled = w.unsettled || s.late > 0
	}
	if !w.unsettled {
		return frame.MarkEvery
	}
	w.unsettled = false
	table := *w.client.routes.Load()
	requests := map[*source][]*watched{}
	var troubled []*watched
	for i := range w.ensembles {
		e := &w.ensembles[i]
		silent := e.state != unasked && e.source.late > 0
		if e.state != unasked && !silent {
			continue
		}
		w.unsettled = true
		moved := table[e.id].node != e.route.node
		mayRetry := e.state == unasked && (now >= e.retryAt || table[e.id] != e.route)
		if moved || mayRetry {
			w.assign(e, table[e.id])
			requests[e.source] = append(requests[e.source], e)
		} else {
			troubled = append(troubled, e)
		}
	}
	for s, ensembles := range requests {
		s.ask(ensembles)
	}
	for range min(len(troubled), fanOut) {
		e := troubled[rand.IntN(len(troubled))]
		since := e.source.late
		if e.troubleSince != 0 {
			since = max(since, now-e.troubleSince)
		}
		first, _ := slot.Range(e.id, len(table))
		w.client.seekLeader(first, e.route.node, since)
	}
	return tick
}

// ask puts the oldest snapshots first. A subscriber that is cut off again and again would otherwise
// never get as far as the last ensembles.
func (s *source) ask(ensembles []*watched) {
	slices.SortStableFunc(ensembles, func(a, b *watched) int { return cmp.Compare(a.snapshotAt, b.snapshotAt) })
	if s.requested == nil {
		s.requested = map[int]bool{}
	}
	args := []string{"TUTTI.WATCH"}
	for _, e := range ensembles {
		if s.requested[e.id] {
			s.end() // The end of the earlier request could not be told from that of this one.
			return
		}
		s.requested[e.id] = true
		args = append(args, strconv.Itoa(e.id))
	}
	s.send(args...)
}

func (w *watcher) assign(e *watched, to route) {
	e.earlierAsOf = e.asOf()
	e.state = asked
	e.route = to
	e.source = w.sources[to.node]
	if e.source == nil {
		e.source = w.open(to.node)
		w.sources[to.node] = e.source
	}
}

func (w *watcher) open(n *node) *source {
	s := &source{stream: w.client.newStream(n)}
	deliver := func(a arrival) {
		select {
		case w.arrivals <- a:
		case <-w.life.Done():
		}
	}
	receive := func(chunk []byte) error {
		a, err := s.decode(chunk)
		if err == nil {
			deliver(a)
		}
		return err
	}
	s.room = w.room
	s.start(w.life, w.prefix, true, receive, func(err error) {
		s.parts, s.partsSums = nil, nil
		deliver(arrival{source: s, bytes: s.partsBytes, err: err})
	})
	return s
}

// changeBytes is what a Change takes besides its key and value, in a list that may be growing.
const changeBytes = 192

// decode copies a chunk's frames. It keeps the parts of a snapshot until it has them all.
func (s *source) decode(chunk []byte) (arrival, error) {
	a := arrival{source: s}
	for r := codec.NewReader(chunk); r.More(); {
		f := frame.Read(&r)
		bytes := len(f.Entries)
		for range f.All() {
			bytes += changeBytes
		}
		if r.Err() != nil || bytes > 0 && !s.room(bytes) {
			s.partsBytes += a.bytes
			if r.Err() != nil {
				return arrival{}, errMalformed
			}
			return arrival{}, errNoRoom
		}
		s.partsBytes += bytes
		for e := range f.All() {
			if pool, sums, isSums := e.Sums(); isSums {
				s.partsSums = append(s.partsSums, poolSums{string(pool), sums, Version(e.Version), len(s.parts)})
			} else {
				s.parts = append(s.parts, changeOf(e, Version(f.Number)))
			}
		}
		if f.Kind != frame.SnapshotPart {
			f.Entries = nil
			a.frames = append(a.frames, decoded{f, s.parts, s.partsSums})
			a.bytes += s.partsBytes
			s.parts, s.partsSums, s.partsBytes = nil, nil, 0
		}
	}
	return a, nil
}

func changeOf(e frame.Entry, write Version) Change {
	if e.Version == 0 {
		return Change{Key: string(e.Key), Version: write, Deleted: true}
	}
	change := Change{Key: string(e.Key), Value: bytes.Clone(e.Value), Version: Version(e.Version)}
	if e.Expiry != 0 {
		change.Expires = time.UnixMicro(e.Expiry)
	}
	return change
}
