package watch

import (
	"errors"
	"sync"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

const (
	// MaxQueueBytes is how far a subscriber may fall behind. It is room for two of the largest writes.
	MaxQueueBytes = 2*table.MaxWriteBytes + 1<<20
	// chunkBytes is how much Drain collects before it writes.
	chunkBytes = 32 << 10
	// usualBuffers is how much of Drain's buffers is part of what any connection costs.
	usualBuffers = 3 * chunkBytes

	// These are about what a query, each key of a wait, and a place in the queue take in memory.
	queryBytes, keyBytes, itemBytes = 192, 256, 48
)

// ErrCutOff means that a subscriber has missed something, and gets nothing more.
var ErrCutOff = errors.New("the subscriber fell too far behind")

// Subscriber is one connection's queries, and what waits to be sent to it. Any goroutine may call
// its methods, but only one at a time may Drain.
type Subscriber struct {
	hub *Hub
	// wake is told when Drain has new work. borrow is asked to make the subscriber's loan of memory
	// so many bytes, and may refuse only to raise it. Neither may block.
	wake   func()
	borrow func(bytes int) bool

	mu      sync.Mutex
	queries map[queryID]*Query
	queue   []item
	spare   []item // belongs to Drain
	// queuedBytes includes what is being sent.
	queuedBytes, queriesBytes int
	// expectedBytes is for a frame that is about to be made, pinnedBytes is the sum of the pins, and
	// bufferBytes is what Drain needs beyond usualBuffers.
	expectedBytes, pinnedBytes, bufferBytes int
	// largestPin is the most that one of its snapshots has been able to keep alive.
	largestPin int
	// onCutOff may be nil.
	onCutOff func()
	// over is set once it is closed or cut off.
	over bool
	// tokens has the last few that the client sent, since a mark that is held back needs one from before its time.
	tokens []token
	// markedAt is the time that its last mark named.
	markedAt mono.Time
	// wantsPositions is set until the next mark.
	wantsPositions bool
}

// A token is a client's number, and a time by which it had arrived.
type token struct {
	number uint64
	at     mono.Time
}

const keptTokens = 8

// item is frames, which subscribers may share, or else a snapshot that is still to be encoded.
type item struct {
	frame    []byte
	snapshot *snapshot
	pin      *pin // of that snapshot
	// answers is set for the first thing that is sent about a watch.
	answers bool
}

// pin is the memory that an unsent snapshot keeps alive. It grows with the writes that follow, until
// it is a whole old state of the ensemble. It is under its subscriber's lock.
type pin struct {
	bytes, most int
	sent        bool
}

// Query is a watch of a prefix in one ensemble, or a wait for some keys to change.
type Query struct {
	Ensemble quorum.EnsembleID
	// Pass is that of its client.
	Pass kv.Pass

	subscriber *Subscriber
	id         queryID
	prefix     string
	seen       []Seen

	feed *Feed // belongs to the hub; nil unless the query is in its audience
	pin  *pin  // belongs to the hub; nil until a watch has started
	// awaited is the snapshot of a watch that has started, until that can be sent. It belongs to the hub, as does answered.
	awaited  *snapshot
	answered bool
}

// Reaches reports whether q would show any of a job's keys. A wait shows none.
func (q *Query) Reaches(job kv.Job) bool { return !q.IsWait() && job.Overlaps(q.prefix) }

// queryID is the client's number for a wait, or the ensemble of a watch.
type queryID struct {
	wait   bool
	number uint64
}

// Seen is a key, and the version that a client believes it to have.
type Seen struct {
	Key     string
	Version table.Seq
}

// NewSubscriber returns a subscriber without queries. It must be closed.
func (h *Hub) NewSubscriber(wake func(), borrow func(bytes int) bool) *Subscriber {
	return &Subscriber{hub: h, wake: wake, borrow: borrow, queries: make(map[queryID]*Query)}
}

// OnCutOff has cut called if the subscriber is cut off. It must not block. A Drain that is waiting
// to write still holds all that it has taken, so cut must make that write fail.
func (s *Subscriber) OnCutOff(cut func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onCutOff = cut
}

// LargestSnapshot returns the most memory that any one of its snapshots so far could have kept alive.
// It is zero only before the first.
func (s *Subscriber) LargestSnapshot() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.largestPin
}

func (s *Subscriber) held() int {
	return s.queuedBytes + s.queriesBytes + s.expectedBytes + s.pinnedBytes + s.bufferBytes
}

// cover borrows all that the subscriber holds, or else cuts it off. It reports whether it goes on.
func (s *Subscriber) cover() bool {
	if !s.over && (s.queuedBytes+s.expectedBytes > MaxQueueBytes || !s.borrow(s.held())) {
		s.close()
		if s.onCutOff != nil {
			s.onCutOff()
		}
	}
	return !s.over
}

// expect makes room for the next frame that is pushed, and reports whether it could.
func (s *Subscriber) expect(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expectedBytes = bytes
	return s.cover()
}

// grow adds to a pin, and reports whether it may grow further.
func (s *Subscriber) grow(p *pin, more int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.growLocked(p, more)
}

func (s *Subscriber) growLocked(p *pin, more int) bool {
	if p.sent {
		return false
	}
	more = min(max(more, 0), p.most-p.bytes)
	p.bytes += more
	s.pinnedBytes += more
	s.largestPin = max(s.largestPin, p.most, 1)
	return s.cover() && p.bytes < p.most
}

func (s *Subscriber) unpin(p *pin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.sent = true
	s.pinnedBytes -= p.bytes
	s.cover()
}

// coverBuffers reports whether Drain's buffers may be so large in all.
func (s *Subscriber) coverBuffers(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bufferBytes = max(bytes-usualBuffers, 0)
	return s.cover()
}

// Watch returns a query to be given to the ensemble's leader, or refused. It takes the place of any
// earlier watch of that ensemble.
func (s *Subscriber) Watch(id quorum.EnsembleID, prefix string) *Query {
	return s.add(&Query{Ensemble: id, subscriber: s, id: queryID{number: uint64(id)}, prefix: prefix})
}

// Wait is like Watch. Its only result is a Woken frame, which means that the keys should be read again.
func (s *Subscriber) Wait(id quorum.EnsembleID, number uint64, seen []Seen) *Query {
	return s.add(&Query{Ensemble: id, subscriber: s, id: queryID{wait: true, number: number}, seen: seen})
}

// add leaves out a query for which there is no memory. The hub refuses such a query when it starts.
func (s *Subscriber) add(q *Query) *Query {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cancel(q.id)
	if !s.over && s.borrow(s.held()+q.size()) {
		s.queries[q.id] = q
		s.queriesBytes += q.size()
	}
	return q
}

// CancelWait forgets a wait, if it is not over.
func (s *Subscriber) CancelWait(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cancel(queryID{wait: true, number: number})
}

func (s *Subscriber) cancel(id queryID) {
	if q := s.queries[id]; q != nil {
		s.forget(q)
		s.hub.post(record{kind: queryEnds, query: q})
	}
}

// forget reports whether q was one of the subscriber's queries.
func (s *Subscriber) forget(q *Query) bool {
	if s.queries[q.id] != q {
		return false
	}
	delete(s.queries, q.id)
	s.queriesBytes -= q.size()
	if !s.over {
		s.borrow(s.held())
	}
	return true
}

// SetToken asks for marks. Each will repeat the token, and say how long after now it was made.
// So a client that uses its own clock's reading for a token needs no other clock to date a mark.
func (s *Subscriber) SetToken(number uint64, now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.tokens) == 0 && !s.over {
		s.hub.mu.Lock()
		s.hub.streams[s] = struct{}{}
		s.hub.mu.Unlock()
		s.hub.wake()
	}
	s.tokens = append(s.tokens[max(len(s.tokens)+1-keptTokens, 0):], token{number, now})
}

// AskPositions has the next mark preceded by a Position for each watch.
func (s *Subscriber) AskPositions() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wantsPositions = true
}

// Close ends all queries, and gives back all memory.
func (s *Subscriber) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.close()
}

func (s *Subscriber) close() {
	s.over = true
	for id := range s.queries {
		s.cancel(id)
	}
	s.queue = nil
	s.queuedBytes = 0
	s.borrow(0)
	s.hub.mu.Lock()
	delete(s.hub.streams, s)
	s.hub.mu.Unlock()
	s.wake()
}

func (s *Subscriber) mark(now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.tokens) > 1 && s.tokens[1].at <= now {
		s.tokens = s.tokens[1:]
	}
	token := s.tokens[0]
	if now < token.at || now < s.markedAt {
		return
	}
	s.markedAt = now
	var frames []byte
	if s.wantsPositions {
		s.wantsPositions = false
		for id, q := range s.queries {
			if !id.wait && q.feed != nil && q.awaited == nil {
				frames = frame.Frame{Kind: frame.Position, ID: id.number, Number: uint64(q.position())}.Append(frames)
			}
		}
	}
	s.enqueue(item{frame: frame.Frame{Kind: frame.Mark, ID: token.number, Number: uint64(now.Sub(token.at))}.Append(frames)})
}

func (s *Subscriber) push(it item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expectedBytes = 0
	s.enqueue(it)
}

func (s *Subscriber) enqueue(it item) {
	if s.over {
		return
	}
	s.queuedBytes += it.size()
	if !s.cover() {
		return
	}
	s.queue = append(s.queue, it)
	if len(s.queue) == 1 {
		s.wake()
	}
}

func (it *item) size() int {
	if it.snapshot != nil {
		return itemBytes + it.snapshot.amendedBytes
	}
	return itemBytes + len(it.frame)
}

// Drain writes all that is queued, as chunks of whole frames, and returns how many watches that
// answered for the first time. The chunks are built in buffer. It holds no lock while it encodes or writes.
// Write must neither change a chunk nor keep it.
func (s *Subscriber) Drain(buffer *[]byte, write func(chunk []byte) error) (answered int, err error) {
	s.mu.Lock()
	items, over := s.queue, s.over
	s.queue = s.spare
	s.mu.Unlock()
	if over {
		return 0, ErrCutOff
	}
	out := chunker{chunk: (*buffer)[:0], write: write, cover: s.coverBuffers}
	sent := 0
	for i := 0; i < len(items) && out.err == nil; i++ {
		it := items[i]
		items[i] = item{}
		sent += it.size()
		if it.answers {
			answered++
		}
		if it.snapshot != nil {
			out.addSnapshot(it.snapshot)
			s.unpin(it.pin)
		} else {
			out.addFrames(it.frame)
		}
	}
	out.flushFrom(1)
	const keptItems = 512
	s.spare = nil
	if cap(items) <= keptItems {
		s.spare = items[:0]
	}
	if cap(out.chunk) <= 2*chunkBytes {
		*buffer = out.chunk
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.queuedBytes -= sent
	s.bufferBytes = 0
	s.cover()
	return answered, out.err
}

type chunker struct {
	chunk, entries []byte
	write          func([]byte) error
	cover          func(bytes int) bool
	err            error
}

// makeRoom lets one of the two buffers take so many more bytes, and reports whether it could.
func (c *chunker) makeRoom(buffer *[]byte, more int) bool {
	b := *buffer
	if c.err != nil || more <= cap(b)-len(b) {
		return c.err == nil
	}
	size := len(b) + more + min(len(b), chunkBytes/4)
	if !c.cover(cap(c.chunk) + cap(c.entries) - cap(b) + size) {
		c.err = ErrCutOff
		return false
	}
	*buffer = append(make([]byte, 0, size), b...)
	return true
}

func (c *chunker) addFrames(frames []byte) {
	if len(frames) >= chunkBytes {
		// They are paid for where they are.
		if c.flushFrom(1); c.err == nil {
			c.err = c.write(frames)
		}
	} else if c.makeRoom(&c.chunk, len(frames)) {
		c.chunk = append(c.chunk, frames...)
		c.flushFrom(chunkBytes)
	}
}

func (c *chunker) flushFrom(size int) {
	if len(c.chunk) >= size && c.err == nil {
		c.err = c.write(c.chunk)
		c.chunk = c.chunk[:0]
	}
}

func (c *chunker) addSnapshot(s *snapshot) {
	if s.small {
		s.encode.Do(func() {
			for e := range s.all {
				c.entries = e.Append(c.entries)
			}
			whole := frame.Frame{Kind: frame.SnapshotEnd, ID: uint64(s.ensemble), Number: uint64(s.seq), Entries: c.entries}
			s.encoded = whole.Append(make([]byte, 0, len(c.entries)+frame.Overhead))
			c.entries = c.entries[:0]
		})
		c.addFrames(s.encoded)
		return
	}
	emit := func(kind frame.Kind) {
		if !c.makeRoom(&c.chunk, len(c.entries)+frame.Overhead) {
			return
		}
		c.chunk = frame.Frame{Kind: kind, ID: uint64(s.ensemble), Number: uint64(s.seq), Entries: c.entries}.Append(c.chunk)
		c.entries = c.entries[:0]
		c.flushFrom(chunkBytes)
	}
	for e := range s.all {
		if !c.makeRoom(&c.entries, len(e.Key)+len(e.Value)+frame.Overhead) {
			return
		}
		c.entries = e.Append(c.entries)
		if len(c.entries) >= chunkBytes {
			emit(frame.SnapshotPart)
		}
		if c.err != nil {
			return
		}
	}
	emit(frame.SnapshotEnd)
}

// IsWait reports whether the query is a wait, and not a watch.
func (q *Query) IsWait() bool { return q.id.wait }

func (q *Query) size() int {
	size := queryBytes + len(q.prefix)
	for _, seen := range q.seen {
		size += keyBytes + len(seen.Key)
	}
	return size
}

// current reports whether the subscriber still wants q.
func (q *Query) current() bool {
	s := q.subscriber
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queries[q.id] == q
}

func (q *Query) differs(keys *table.Table, horizon *table.Horizon) bool {
	for _, seen := range q.seen {
		if seenVersion([]byte(seen.Key), keys, horizon) != seen.Version {
			return true
		}
	}
	return false
}

// Refuse answers a query that will not start.
func (q *Query) Refuse() {
	s := q.subscriber
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(q)
	s.enqueue(item{frame: q.lastFrame(), answers: !q.IsWait()})
}

// answer queues an item about a watch that has started. The first lets the subscriber start another, even if it is empty.
func (q *Query) answer(it item) {
	if it.answers, q.answered = !q.answered, true; it.answers || it.snapshot != nil {
		q.subscriber.push(it)
	}
}

// end tells the subscriber that a query which had started is over.
func (q *Query) end() {
	s := q.subscriber
	if q.awaited != nil {
		q.awaited = nil
		q.answer(item{})
		s.unpin(q.pin)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if q.pin != nil {
		// The hub may hear of no more writes, so the snapshot must be taken to keep all that it can.
		s.growLocked(q.pin, q.pin.most)
	}
	// A watch that has just been cancelled is told too. Its client must not take marks to cover it.
	if s.forget(q) || !q.IsWait() {
		s.enqueue(item{frame: q.lastFrame()})
	}
}

func (q *Query) lastFrame() []byte {
	if q.IsWait() {
		return frame.Frame{Kind: frame.Woken, ID: q.id.number}.Append(nil)
	}
	return frame.Frame{Kind: frame.Lost, ID: q.id.number}.Append(nil)
}
