// Package subscribers checks watches and waits on a real cluster. It writes pairs of keys, records
// what its writers, subscribers and waiters are told, and holds the one against the other.
//
// The two keys of a pair are always set, deleted and given timers together, so a subscriber must never
// see them differ. Each write also sets a receipt, which nothing removes. So at the end it is known
// which writes took effect, and at which versions, even if their answers were lost.
package subscribers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
)

const (
	pairs   = 24
	writers = 3
	// prefix covers every pair, and no receipt.
	prefix = "watched:"
)

// Config says where the cluster is.
type Config struct {
	// Clients each get a subscriber and a waiter. The first also writes, and has a subscriber of one pair.
	Clients []client.Options
	// Gateways get two subscribers, which move on to the next gateway whenever their connection ends.
	Gateways []string
}

// Load is a running set of writers, subscribers and waiters.
type Load struct {
	clients     []*client.Client
	ensembles   int
	subscribers []*subscriber

	stopWriting, stopListening context.CancelFunc
	writing, listening         sync.WaitGroup

	mu     sync.Mutex
	writes []*write
	// deletedAt is when a delete of each version of a pair was first sent.
	deletedAt map[pairVersion]time.Time
	waits     []waitResult
}

type pairVersion struct {
	pair    int
	version client.Version
}

// write is one attempt to set a pair. Its value is its place in Load.writes.
type write struct {
	pair int
	ttl  time.Duration
	// acknowledged is zero unless its client was told of success.
	sent, acknowledged time.Time
	// version is zero unless it is known to have taken effect. unknown is set until that is settled.
	version client.Version
	unknown bool
}

// waitResult is one answered wait for a pair.
type waitResult struct {
	pair         int
	seen, result client.Version
	timedOut     bool
	value        string
	// due is when its time was up.
	began, due time.Time
}

func keysOf(pair int) (a, b string) {
	return fmt.Sprintf("%s{%d}a", prefix, pair), fmt.Sprintf("%s{%d}b", prefix, pair)
}

func receiptOf(pair, id int) string { return fmt.Sprintf("receipt:{%d}%d", pair, id) }

// Start connects within ctx. The load then runs until Audit or Close.
func Start(ctx context.Context, cfg Config) (*Load, error) {
	l := &Load{deletedAt: make(map[pairVersion]time.Time)}
	writing, stopWriting := context.WithCancel(context.Background())
	listening, stopListening := context.WithCancel(context.Background())
	l.stopWriting, l.stopListening = stopWriting, stopListening
	for _, options := range cfg.Clients {
		c, err := client.Dial(ctx, options)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.clients = append(l.clients, c)
	}
	l.ensembles = l.clients[0].Ensembles()
	for i, c := range l.clients {
		s := l.newSubscriber(fmt.Sprint("Go client ", i), prefix)
		l.listening.Go(func() { s.watch(listening, c) })
		l.writing.Go(func() { l.await(writing, c, i) })
	}
	row := l.newSubscriber("one pair", prefix+"{0}")
	l.listening.Go(func() { row.watch(listening, l.clients[0]) })
	for i := 0; i < 2 && len(cfg.Gateways) > 0; i++ {
		s := l.newSubscriber(fmt.Sprint("gateway's caller ", i), prefix)
		l.listening.Go(func() { s.subscribe(listening, cfg.Gateways, i) })
	}
	for range writers {
		l.writing.Go(func() {
			for wait.For(writing, 20*time.Millisecond) {
				l.change(rand.IntN(pairs))
			}
		})
	}
	return l, nil
}

// Close ends everything.
func (l *Load) Close() {
	l.stopWriting()
	l.stopListening()
	l.writing.Wait()
	l.listening.Wait()
	for _, c := range l.clients {
		c.Close()
	}
}

// change holds, sells or frees a pair. Its calls are never cancelled, so that their timeouts are final.
func (l *Load) change(pair int) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	c := l.clients[0]
	items, err := l.read(ctx, c, pair)
	if err != nil {
		return
	}
	if items[0].Version != 0 && rand.IntN(4) == 0 {
		l.noteDelete(pairVersion{pair, items[0].Version})
		_ = c.CompareAndDelete(ctx, items...) // Whether it applied, the pair may be absent from now on.
		return
	}
	w := &write{pair: pair, sent: time.Now()}
	if rand.IntN(2) == 0 {
		w.ttl = time.Duration(20+rand.IntN(400)) * time.Millisecond
	}
	l.mu.Lock()
	id := len(l.writes)
	l.writes = append(l.writes, w)
	l.mu.Unlock()
	w.version, err = l.set(ctx, w, id, items)
	w.unknown = err != nil && !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrNotApplied)
	if err == nil {
		w.acknowledged = time.Now()
	}
}

// setPair gives the pair a timer and its receipt none, which one CAS.SET could not.
const setPair = `
if ARGV[2] == '0' then
	redis.call('MSET', KEYS[1], ARGV[1], KEYS[2], ARGV[1])
else
	redis.call('MSETEX', 2, KEYS[1], ARGV[1], KEYS[2], ARGV[1], 'PX', ARGV[2])
end
return redis.call('CAS.SET', KEYS[3], 0, '')`

func (l *Load) set(ctx context.Context, w *write, id int, items []client.Item) (client.Version, error) {
	reply, err := l.clients[0].Do(ctx, "EVAL", setPair, "3", items[0].Key, items[1].Key, receiptOf(w.pair, id),
		strconv.Itoa(id), strconv.FormatInt(w.ttl.Milliseconds(), 10))
	version, _ := reply.(int64)
	return client.Version(version), err
}

func (l *Load) noteDelete(of pairVersion) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.deletedAt[of].IsZero() {
		l.deletedAt[of] = time.Now()
	}
}

func (l *Load) read(ctx context.Context, c *client.Client, pair int) ([]client.Item, error) {
	a, b := keysOf(pair)
	return c.MGet(ctx, a, b)
}

// await follows one pair by waiting for it to change, again and again.
func (l *Load) await(ctx context.Context, c *client.Client, pair int) {
	const patience = 700 * time.Millisecond
	key, _ := keysOf(pair)
	for seen := client.Version(0); ctx.Err() == nil; {
		r := waitResult{pair: pair, seen: seen, began: time.Now()}
		r.due = r.began.Add(patience)
		items, err := c.Wait(ctx, patience, client.Item{Key: key, Version: seen})
		if err != nil {
			continue
		}
		r.timedOut = items == nil
		if !r.timedOut {
			r.result = items[0].Version
			r.value = string(items[0].Value)
			seen = r.result
		}
		l.mu.Lock()
		l.waits = append(l.waits, r)
		l.mu.Unlock()
	}
}
