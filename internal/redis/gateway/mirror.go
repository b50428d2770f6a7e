package gateway

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/resp"
)

const (
	// maxMirroredBytes bounds all mirrors together. A mirror's subscribers are charged equal parts of it.
	maxMirroredBytes = 1 << 30
	// A mirror is charged for its keys, and for each node and ensemble that it watches. Those take
	// processor time for as long as it lasts, here and on the nodes, which is why they are dear.
	keyOverhead, nodeOverhead, ensembleOverhead = 96, 512 << 10, 2 << 10
	// unpaidGrowth is how far a mirror may grow before its subscribers are charged. It is part of nodeOverhead.
	unpaidGrowth = 128 << 10
	// subscriptionOverhead is a subscription's goroutine, and the memory that it may use without borrowing.
	subscriptionOverhead = 24 << 10
	// perEnsembleOpened paces new mirrors, each of which has the nodes take a snapshot of every ensemble.
	perEnsembleOpened = 20 * time.Microsecond
	// progressEvery is how often subscribers are told how fresh they are.
	progressEvery = 250 * time.Millisecond
)

var (
	errManyMirrors = errors.New("this gateway has no room for another watch, and this client has the most")
	errMirrorSize  = errors.New("the watched keys do not fit in this gateway's memory: watch a longer prefix, or use more gateways")
)

// mirrors holds the gateway's watches. Callers share one if they have the same prefix and the same
// credentials, so that the nodes still decide who may see what.
type mirrors struct {
	memory  *fair.Pool
	opening *fair.Queue
	// running counts the mirrors, and backlogs is the memory of all their subscribers' backlogs.
	running, backlogs atomic.Int64

	mu    sync.Mutex // taken before a mirror's
	known map[mirrorID]*mirror
}

func newMirrors(ledger *fair.Ledger) *mirrors {
	return &mirrors{
		memory:  ledger.NewPool(maxMirroredBytes, 0),
		opening: ledger.NewQueue(fair.Capacity{Rate: 1}),
		known:   make(map[mirrorID]*mirror),
	}
}

type mirrorID struct {
	cluster *client.Client
	prefix  string
}

// mirror is one watch of the cluster, with a copy of its keys. Subscribers take their snapshots from
// the copy, so the cluster does not notice how many there are, nor when they come and go.
type mirror struct {
	all     *mirrors
	id      mirrorID
	started time.Time
	stop    context.CancelFunc

	// snapshotTurn is taken before mu by a subscriber that is to make snapshots. A crowd of newcomers
	// then waits here, and not ahead of the changes and of those who only send them.
	snapshotTurn sync.Mutex

	mu sync.Mutex
	// total is how many ensembles are watched.
	total       int
	ensembles   map[int]*mirrored
	subscribers map[*subscription]struct{}
	// joining is the subscribers for which some ensemble's copy is still tooOld, in the order in which they began.
	// A copy that is new enough for one of them is so for all before it.
	joining []*subscription
	// latest is the block that takes the next change, or nil.
	latest *block
	// sharing is the subscribers that are being sent a snapshot which refers to the items.
	sharing map[*subscription]struct{}
	// bytes is what its subscribers are charged together, for the copy and for all that is on its way there.
	// paid is what that was when they were last charged.
	bytes, paid int
	// failed is set once the copy has been given up. Events may still be on their way.
	failed bool
}

// mirrored is the watched keys of one ensemble, after its write version.
type mirrored struct {
	version client.Version
	items   map[string][]byte // encoded
	// bytes is the memory that the items take, and length that of their encodings.
	bytes, length int
}

// Subscribe implements resp.Upstream. Redis has no passing error for SUBSCRIBE, so libraries that subscribe again by themselves
// crash at one, or give up unseen. Until the watch can begin, it therefore looks as a running one does in an outage.
func (c *caller) Subscribe(prefix string, borrow func(bytes int) bool) resp.Subscription {
	return func(ctx context.Context, send func(messages []resp.Message) bool) bool {
		defer borrow(0)
		for ctx.Err() == nil && borrow(subscriptionOverhead) {
			switch s, err := c.trySubscribe(ctx, prefix, borrow); {
			case s != nil:
				return s.run(ctx, send)
			case err != nil:
				send([]resp.Message{{Head: errorMessage(err)}})
				return true
			case !send([]resp.Message{{Head: progressMessage(time.Time{})}}):
				return true
			}
		}
		return ctx.Err() != nil
	}
}

// trySubscribe returns neither, after a while, if the watch may yet begin.
func (c *caller) trySubscribe(ctx context.Context, prefix string, borrow func(int) bool) (*subscription, error) {
	ctx, cancel := context.WithTimeout(ctx, progressEvery)
	defer cancel()
	cluster, _ := c.cluster(ctx)
	if cluster == nil {
		if refusal := nodeError(c.account.lastTrouble()); refusal != nil && mux.IsMismatch(refusal.String()) {
			return nil, errors.New(refusal.Text)
		}
		return nil, nil
	}
	all, id := c.gateway.mirrors, mirrorID{cluster, prefix}
	// A crowd that waits to open the same mirror finds it at the next try, so few of them pay.
	if !all.has(id) && !all.opening.Enter(ctx, c.charged, time.Duration(id.ensembles())*perEnsembleOpened) {
		return nil, nil
	}
	return all.subscribe(id, c.charged, borrow)
}

// ensembles returns how many can hold keys with the prefix.
func (id mirrorID) ensembles() int {
	if _, tagged := slot.OfTagged(id.prefix); tagged != "" {
		return 1
	}
	return id.cluster.Ensembles()
}

func (all *mirrors) has(id mirrorID) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.known[id] != nil
}

func (all *mirrors) subscribe(id mirrorID, charged *fair.Account, borrow func(int) bool) (*subscription, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	m, known := all.known[id]
	if !known {
		m = &mirror{all: all, id: id, started: now, total: id.ensembles(), ensembles: make(map[int]*mirrored), subscribers: make(map[*subscription]struct{})}
		m.sharing = make(map[*subscription]struct{})
		m.bytes = min(m.total, len(id.cluster.Addrs()))*nodeOverhead + m.total*ensembleOverhead
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := newSubscription(m, now, charged, all.counting(borrow))
	// A mirror that exists is paid for already, and the next shareOut gives the newcomer its part.
	part := 0
	if !known {
		part = m.bytes
	}
	if !s.payFor(part) {
		return nil, errManyMirrors
	}
	m.subscribers[s] = struct{}{}
	m.joining = append(m.joining, s)
	if !known {
		m.paid = m.bytes
		all.known[id] = m
		ctx, stop := context.WithCancel(context.Background())
		m.stop = stop
		go m.run(ctx, id.cluster.WatchWithin(ctx, id.prefix, m.grow))
	}
	return s, nil
}

// run follows the cluster until the last subscriber has left, or the client is closed.
func (m *mirror) run(ctx context.Context, events iter.Seq2[client.Event, error]) {
	m.all.running.Add(1)
	defer m.all.running.Add(-1)
	for event, err := range events {
		if err != nil {
			m.fail(err)
			return
		}
		for m.outrunsSubscribers() && wait.For(ctx, sendGap) {
		}
		if !m.apply(event) {
			m.fail(errMirrorSize)
			return
		}
	}
}

// grow changes the mirror's size, before the memory is taken. If nobody can pay for that, it ends the
// mirror and reports false.
func (m *mirror) grow(more int) bool {
	if more == 0 {
		return true
	}
	m.mu.Lock()
	m.bytes += more
	paid := more < 0 || !m.failed && (m.bytes <= m.paid+unpaidGrowth || m.shareOut())
	if !paid {
		m.bytes -= more
	}
	m.mu.Unlock()
	if !paid {
		m.fail(errMirrorSize)
	}
	return paid
}

func (m *mirror) fail(err error) {
	m.all.mu.Lock()
	defer m.all.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.retire()
	for s := range m.subscribers {
		s.fail(err)
	}
	// The subscribers may take long to leave, and they no longer pay for the copy.
	for s := range m.sharing {
		s.noteReplaced(s.shared.ensemble, s.shared.most)
	}
	m.ensembles, m.failed = nil, true
}

// remove ends a subscription. A mirror ends with its last, since nobody would be left to pay for it.
func (m *mirror) remove(s *subscription) {
	m.all.mu.Lock()
	defer m.all.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.subscribers, s)
	s.over = true
	s.endSharing()
	s.backlog.drop(len(s.backlog.runs))
	s.borrow(0)
	m.all.memory.Cover(s.charged, &s.share, 0)
	if len(m.subscribers) == 0 {
		m.retire()
	}
}

// retire is called with both locks held, perhaps more than once.
func (m *mirror) retire() {
	m.stop()
	if m.all.known[m.id] == m {
		delete(m.all.known, m.id)
	}
}

// apply reports whether the mirror goes on.
func (m *mirror) apply(event client.Event) bool {
	sizes, length := make([]int, len(event.Items)), 0
	for i, item := range event.Items {
		sizes[i] = encodedSize(item)
		length += sizes[i]
	}
	room := length + len(sizes)*keyOverhead
	if !m.grow(room) {
		return false
	}
	items := make([][]byte, len(event.Items))
	for i, item := range event.Items {
		items[i] = encodeItem(item, sizes[i])
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failed {
		return false
	}
	m.bytes -= room
	switch event.Kind {
	case client.Snapshot:
		m.store(event, items)
		for s := range m.subscribers {
			s.noteSnapshot(event.Ensemble)
		}
	case client.Changes:
		m.store(event, items)
		message := itemsMessage("changes", event.Ensemble, event.Version, slices.Values(items), len(items), length)
		if message.Pieces == nil {
			length = 0
		}
		m.publish(event.Ensemble, message, length+len(message.Pieces)*pieceBytes)
	case client.Progress:
		if !m.shareOut() {
			return false
		}
		m.admitJoining(event)
		for s := range m.subscribers {
			s.noteProgress(event)
		}
	}
	return true
}

// admitJoining owes snapshots to the subscribers for which a copy has become new enough. Those
// are one stretch of the list for each ensemble, so a crowd that is still waiting costs nothing.
func (m *mirror) admitJoining(event client.Event) {
	m.joining = slices.DeleteFunc(m.joining, func(s *subscription) bool { return s.over || s.fresh == m.total })
	if len(m.joining) == 0 {
		return
	}
	for ensemble, copied := range m.ensembles {
		waiting := m.joining[sort.Search(len(m.joining), func(i int) bool { return m.joining[i].stages[ensemble] == tooOld }):]
		admitted := sort.Search(len(waiting), func(i int) bool {
			// Even a copy with the right keys needs this. Writes of other keys have raised the version
			// that another gateway's snapshot may have had.
			version, fresh := event.Position(ensemble, waiting[i].began)
			if fresh {
				copied.version = version
			}
			return !fresh
		})
		for _, s := range waiting[:admitted] {
			s.owe(ensemble)
		}
	}
}

// publish gives a message to the subscribers that follow an ensemble.
func (m *mirror) publish(ensemble int, message resp.Message, piecesBytes int) {
	follows := func(s *subscription) bool { return !s.over && s.stages[ensemble] == following }
	followers := 0
	for s := range m.subscribers {
		if follows(s) {
			followers++
		}
	}
	if followers == 0 {
		return
	}
	if m.latest == nil {
		m.latest = new(block)
	}
	r := m.latest.add(message, piecesBytes)
	if r.cost = partOf(r.cost, followers); m.latest.isFull() {
		m.latest = nil
	}
	for s := range m.subscribers {
		if follows(s) {
			s.enqueueRun(r)
		}
	}
}

// shareOut charges the subscribers equal parts, and reports whether any is left. Parts shrink before any grows,
// or the mirror would count twice for a moment, and somebody could be made to pay for a shortage that there is not.
func (m *mirror) shareOut() bool {
	for {
		payers := 0
		for s := range m.subscribers {
			if !s.over {
				payers++
			}
		}
		if payers == 0 {
			return false
		}
		part, allPaid := m.bytes/payers, true
		for s := range m.subscribers {
			s.payFor(min(s.part, part))
		}
		for s := range m.subscribers {
			if !s.over && !s.payFor(part) {
				s.fail(errMirrorSize)
				allPaid = false
			}
		}
		if allPaid {
			m.paid = m.bytes
			return true
		}
	}
}

func (m *mirror) store(event client.Event, items [][]byte) {
	e := m.ensembles[event.Ensemble]
	if e == nil {
		e = new(mirrored)
		m.ensembles[event.Ensemble] = e
	}
	before, replaced := e.bytes, 0
	if event.Kind == client.Snapshot {
		replaced = e.bytes
		*e = mirrored{items: make(map[string][]byte, len(items))}
	}
	e.version = event.Version
	for i, item := range event.Items {
		if old, ok := e.items[item.Key]; ok {
			e.bytes -= len(item.Key) + cap(old) + keyOverhead
			e.length -= len(old)
			replaced += cap(old)
		}
		if item.Deleted {
			delete(e.items, item.Key)
		} else {
			e.items[item.Key] = items[i]
			e.bytes += len(item.Key) + cap(items[i]) + keyOverhead
			e.length += len(items[i])
		}
	}
	m.bytes += e.bytes - before
	if replaced > 0 {
		for s := range m.sharing {
			s.noteReplaced(event.Ensemble, replaced)
		}
	}
}

func (m *mirror) snapshotMessage(ensemble int) resp.Message {
	e := m.ensembles[ensemble]
	return itemsMessage("snapshot", ensemble, e.version, maps.Values(e.items), len(e.items), e.length)
}
