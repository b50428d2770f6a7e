package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/resp"
	"github.com/brightgate/tutti/internal/resp/wire"
)

const (
	// maxMirrors bounds the prefixes that are watched at once. Each has its own connections to the nodes.
	maxMirrors = 1024
	// maxMirroredBytes bounds the memory of all mirrors together, counting keyOverhead for each key.
	maxMirroredBytes = 1 << 30
	keyOverhead      = 96
	// keepMirrorFor is how long a mirror outlasts its last subscriber, who may be about to reconnect.
	keepMirrorFor = 5 * time.Second
	// progressEvery is how often subscribers are told how fresh they are.
	progressEvery = 250 * time.Millisecond
)

var (
	errManyMirrors = wire.Errorf(wire.TryAgain, "this gateway is watching %d prefixes already", maxMirrors)
	errMirrorSize  = errors.New("the watched keys do not fit in this gateway's memory: watch a longer prefix, or use more gateways")
)

// mirrors holds the gateway's watches. Callers share one if they have the same prefix and the same
// credentials, so that the nodes still decide who may see what.
type mirrors struct {
	bytes atomic.Int64

	mu    sync.Mutex // taken before a mirror's
	known map[mirrorID]*mirror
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

	mu sync.Mutex
	// total is how many ensembles are watched, or zero until that is known.
	total       int
	ensembles   map[int]*mirrored
	subscribers map[*subscription]struct{}
	lastUsed    time.Time
}

// mirrored is the watched keys of one ensemble, after its write version.
type mirrored struct {
	version client.Version
	items   map[string][]byte // encoded
	bytes   int
}

// Subscribe implements resp.Upstream.
func (c *caller) Subscribe(prefix string, borrow func(bytes int) bool) (resp.Subscription, *wire.Error) {
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	cluster, err := c.cluster(ctx)
	if err != nil {
		return nil, err
	}
	return c.gateway.mirrors.subscribe(mirrorID{cluster, prefix}, borrow)
}

func (all *mirrors) subscribe(id mirrorID, borrow func(int) bool) (resp.Subscription, *wire.Error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	m := all.known[id]
	if m == nil {
		if len(all.known) >= maxMirrors {
			return nil, errManyMirrors
		}
		if all.known == nil {
			all.known = make(map[mirrorID]*mirror)
		}
		m = &mirror{all: all, id: id, started: now, lastUsed: now, ensembles: make(map[int]*mirrored), subscribers: make(map[*subscription]struct{})}
		all.known[id] = m
		go m.run()
	}
	s := newSubscription(m, now, borrow)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.subscribers[s] = struct{}{}
	return s, nil
}

// run follows the cluster until nobody has subscribed for a while, or the client is closed.
func (m *mirror) run() {
	for event, err := range m.id.cluster.Watch(context.Background(), m.id.prefix) {
		if err == nil {
			m.apply(event)
		}
		if event.Kind == client.Progress && m.retire(nil) {
			return
		}
		if len(event.Items) > 0 && m.all.bytes.Load() > maxMirroredBytes {
			err = errMirrorSize
		}
		if err != nil {
			m.retire(err)
			return
		}
	}
}

// retire ends the mirror if there is an error or it is unused, and reports whether it did.
func (m *mirror) retire(err error) bool {
	m.all.mu.Lock()
	defer m.all.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.subscribers) > 0 {
		m.lastUsed = time.Now()
	}
	if err == nil && time.Since(m.lastUsed) < keepMirrorFor {
		return false
	}
	delete(m.all.known, m.id)
	for _, e := range m.ensembles {
		m.all.bytes.Add(-int64(e.bytes))
	}
	m.ensembles = nil
	for s := range m.subscribers {
		s.fail(err)
	}
	return true
}

func (m *mirror) apply(event client.Event) {
	items := make([][]byte, len(event.Items))
	for i, item := range event.Items {
		items[i] = encodeItem(item)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.total = event.Ensembles
	switch event.Kind {
	case client.Snapshot:
		m.store(event, items)
		for s := range m.subscribers {
			s.noteSnapshot(event.Ensemble)
		}
	case client.Changes:
		m.store(event, items)
		message := itemsMessage("changes", event.Ensemble, event.Version, slices.Values(items))
		for s := range m.subscribers {
			s.noteChanges(event.Ensemble, message)
		}
	case client.Progress:
		for s := range m.subscribers {
			s.noteProgress(event)
		}
	}
}

func (m *mirror) store(event client.Event, items [][]byte) {
	e := m.ensembles[event.Ensemble]
	if e == nil {
		e = new(mirrored)
		m.ensembles[event.Ensemble] = e
	}
	before := e.bytes
	if event.Kind == client.Snapshot {
		*e = mirrored{items: make(map[string][]byte, len(items))}
	}
	e.version = event.Version
	for i, item := range event.Items {
		if old, ok := e.items[item.Key]; ok {
			e.bytes -= len(item.Key) + cap(old) + keyOverhead
		}
		if item.Deleted {
			delete(e.items, item.Key)
		} else {
			e.items[item.Key] = items[i]
			e.bytes += len(item.Key) + cap(items[i]) + keyOverhead
		}
	}
	m.all.bytes.Add(int64(e.bytes - before))
}

func (m *mirror) snapshotMessage(ensemble int) []byte {
	e := m.ensembles[ensemble]
	return itemsMessage("snapshot", ensemble, e.version, maps.Values(e.items))
}
