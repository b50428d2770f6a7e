package resp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// watchedNode is a fakeNode that can tell of changes to the ensemble of the key a, if they are made by put.
type watchedNode struct {
	*fakeNode
	hub  *watch.Hub
	feed *watch.Feed
}

var watchedEnsemble = slot.Ensemble(slot.Of("a"), fakeEnsembles)

func (n *watchedNode) Hub() *watch.Hub { return n.hub }

func (n *watchedNode) Watch(q *watch.Query) {
	n.with(func() {
		n.feed.Admit(q, &n.tables[watchedEnsemble], nil, n.seq, table.Times{})
		n.feed.Commit(n.seq)
		n.hub.Deliver()
	})
}

func (n *watchedNode) put(key string, value []byte) {
	n.with(func() {
		n.seq++
		keys, change := &n.tables[watchedEnsemble], table.Entry{Key: []byte(key), Value: value, Version: n.seq}
		w := watch.Write{Seq: n.seq, Changes: []table.Entry{change}, Keys: keys}
		n.feed.Before(&w)
		keys.Apply(change)
		n.feed.After(&w, nil, 1)
		n.feed.Commit(n.seq)
		n.hub.Mark(fakeNow, func(*watch.Feed) mono.Time { return 0 })
	})
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// appetite is what each of some connections sends.
type appetite struct {
	name    string
	request func(i int) []byte
	// times is how often it is sent, if more than once.
	times int
	// atGateway is set if no node serves it.
	atGateway bool
	// meanwhile, unless nil, follows the start of each connection.
	meanwhile func(n *watchedNode)
}

func always(parts ...[]byte) func(int) []byte {
	request := slices.Concat(parts...)
	return func(int) []byte { return request }
}

func appetites() []appetite {
	megabyte := make([]byte, table.MaxValueBytes)
	large, longKey := string(megabyte), "{a}"+strings.Repeat("k", 200)
	overwrite := func(n *watchedNode) { n.put("{a}large", megabyte) }
	stream := func(prefix string) []byte {
		return append(encode("TUTTI.STREAM", prefix), encode("TUTTI.WATCH", fmt.Sprint(watchedEnsemble))...)
	}
	return []appetite{
		{name: "small reads", request: always(bytes.Repeat(encode("GET", "{a}small"), 500)), times: 10},
		{name: "a value that is then replaced", request: always(encode("GET", "{a}large")), meanwhile: overwrite},
		{name: "reads behind writes", request: always(encode("SET", "{a}x", "1"), encode("SETBIT", "{a}medium", "0", "0"), encode("GET", "{a}medium")), times: 1000},
		{name: "many keys", request: always(repeated("MGET", "{a}small", 4096)), times: 4},
		{name: "many arguments", atGateway: true, request: always(repeated("UNSUBSCRIBE", "", 32000))},
		{name: "echoes", request: always(encode("ECHO", large)), times: 4},
		{name: "large writes", request: always(encode("GETSET", "{a}large", large)), times: 4},
		{name: "a half-sent request", request: always(encode("SET", "a", large)[:900_000])},
		{name: "an open transaction", request: always(encode("MULTI"), bytes.Repeat(encode("SET", "a", "1"), 2000))},
		{name: "transactions with scripts", times: 8,
			request: always(encode("TUTTI.EXEC", "2", "ECHO", large, "4", "EVAL_RO", "return 1", "1", "b"))},
		{name: "new scripts", times: 12, request: func(i int) []byte {
			return encode("EVAL_RO", fmt.Sprintf("local a = %d return {%s}", i, strings.Repeat("-a,", 5000)), "1", "b")
		}},
		{name: "a script's reply", request: always(encode("EVAL", "return ('x'):rep(1e6)", "1", "a")), times: 4},
		{name: "descriptions", request: always(encode("COMMAND"), encode("INFO"), encode("TUTTI.MAP")), times: 20},
		{name: "scans", request: always(encode("TUTTI.SCAN", fmt.Sprint(watchedEnsemble*mux.ScanPlaces), "COUNT", "1000"), encode("TUTTI.COUNT", "0")), times: 20},
		{name: "a wait", atGateway: true, request: always(encode(append([]string{"CAS.WAIT", "1000000"}, slices.Repeat([]string{longKey, "0"}, 1000)...)...))},
		{name: "a snapshot", request: always(stream("{a}large"))},
		{name: "a snapshot of keys that are then replaced", request: always(stream("{a}small")), meanwhile: overwrite},
		{name: "changes under many prefixes", request: func(i int) []byte { return stream(longKey[:4+i%100]) },
			meanwhile: func(n *watchedNode) { n.put(longKey, megabyte[:300_000]) }},
	}
}

// The sockets here hold nothing, so a client that does not read stops the server at once. It does take the
// first reply, or no stream would open.
func TestTheHeapStaysWithinWhatIsCharged(t *testing.T) {
	const (
		connections = 16
		// perConnection is what docs/security.md allows beside the buffers, and scriptCache is one of its shelves.
		perConnection, scriptCache = 256 << 10, 16 << 20
	)
	var running sync.WaitGroup
	defer running.Wait()
	before := math.MaxInt
	for _, a := range appetites() {
		for _, reads := range []bool{false, true} {
			t.Run(fmt.Sprint(a.name, ", read: ", reads), func(t *testing.T) {
				node := &watchedNode{fakeNode: newFakeNode(), hub: watch.NewHub(func() {})}
				node.feed = node.hub.NewFeed(0)
				node.giveAway(slot.Ensemble(slot.Of("b"), fakeEnsembles))
				node.put("{a}large", make([]byte, table.MaxValueBytes))
				node.put("{a}medium", make([]byte, 1500))
				node.put("{a}small", make([]byte, 100))
				for i := range 1000 {
					node.put(fmt.Sprint("{a}small", i), make([]byte, 100))
				}
				config := Config{Backend: node, Patience: time.Hour}
				if a.atGateway {
					config.Backend, config.Gateway = nil, new(fakeGateway)
				}
				s := NewServer(config)
				defer s.Shutdown(t.Context())
				before = min(before, liveHeap()) // The last case may still be ending.

				var progress atomic.Int64
				for i := range connections {
					near, far := net.Pipe()
					defer near.Close()
					if s.admit(far); !a.atGateway {
						(&testClient{near, t, bufio.NewReader(near)}).greet()
					}
					running.Go(func() {
						for n := range max(a.times, 1) {
							near.Write(a.request(i + n*connections))
							progress.Add(1)
						}
					})
					running.Go(func() {
						near.Read(make([]byte, len("+OK\r\n")))
						progress.Add(1)
						if reads {
							io.Copy(io.Discard, near)
						}
					})
					if a.meanwhile != nil {
						untilStill(&progress)
						a.meanwhile(node)
					}
				}
				untilStill(&progress)

				// A request in hand is held twice, and charged once. Some charges are made only after a while.
				var grown, charged int
				for deadline := time.Now().Add(10 * stalledAfter); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
					grown = liveHeap() - before
					charged = s.resources.Memory.Lent()
					allowed := 2*charged + connections*perConnection
					if a.name == "new scripts" {
						allowed += scriptCache
					}
					if grown <= allowed {
						return
					}
				}
				t.Errorf("the heap grew by %d KiB, and only %d were charged", grown>>10, charged>>10)
			})
		}
	}
}

// untilStill waits until a count stops rising. If it returns too soon, a test finds less than it might.
func untilStill(count *atomic.Int64) {
	for last := int64(-1); last != count.Load(); time.Sleep(20 * time.Millisecond) {
		last = count.Load()
	}
}

// Beyond its charge, a connection takes about 90 KiB here. A copy of the arguments would add 135.
func TestUnsubscribeKeepsNoUnchargedCopyOfItsArguments(t *testing.T) {
	const connections, perConnection = 64, 160 << 10
	request := repeated("UNSUBSCRIBE", "x", 8000)
	s := NewServer(Config{Gateway: new(fakeGateway), Patience: time.Hour})
	defer s.Shutdown(t.Context())
	before := liveHeap()
	for range connections {
		near, far := net.Pipe()
		defer near.Close()
		s.admit(far)
		go near.Write(request)
		// The server then waits, in the middle of the command, for the rest of its replies to be read.
		if _, err := near.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	if uncharged := (liveHeap() - before - s.resources.Memory.Lent()) / connections; uncharged > perConnection {
		t.Errorf("each connection holds %d KiB that are not charged", uncharged>>10)
	}
}
