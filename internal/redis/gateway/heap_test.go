package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// The tests here measure the heap of the whole process, so they do not run in parallel.

// watchedPrefix is long, so that many prefixes cover the same keys.
const watchedPrefix = "{gig}:the-map-of-the-seats-in-the-section:"

// watchedNode is a testNode that can tell of changes under watchedPrefix, if they are made by put.
type watchedNode struct {
	*testNode
	hub   *watch.Hub
	feed  *watch.Feed
	table *table.Table
}

func startWatchedNode(t *testing.T) (*watchedNode, *Gateway) {
	ensemble := slot.Ensemble(slot.Of(watchedPrefix), testEnsembles)
	l := listenAnywhere(t)
	n := &watchedNode{testNode: newTestNode(l), hub: watch.NewHub(func() {})}
	n.feed, n.table = n.hub.NewFeed(quorum.EnsembleID(ensemble)), &n.tables[ensemble]
	server := resp.NewServer(resp.Config{Backend: n, Dev: true})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	go func() {
		for wait.For(t.Context(), frame.MarkEvery) {
			n.mu.Lock()
			n.hub.Mark(n.Now(), func(*watch.Feed) mono.Time { return mono.Never })
			n.mu.Unlock()
		}
	}()
	// A Unix socket holds little of what a caller does not read. Its path must be short.
	dir, err := os.MkdirTemp("", "gateway")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return n, startGateway(t, Config{Addrs: []string{n.addr}, Socket: filepath.Join(dir, "s")})
}

func (n *watchedNode) Hub() *watch.Hub { return n.hub }

func (n *watchedNode) Watch(q *watch.Query) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.feed.Admit(q, n.table, nil, n.seq, table.Times{})
	n.feed.Commit(n.seq)
}

// put deletes the key if the value is nil.
func (n *watchedNode) put(name any, value []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.seq++
	change := table.Entry{Key: fmt.Append(nil, watchedPrefix, name)}
	if value != nil {
		change.Value, change.Version = value, n.seq
	}
	w := watch.Write{Seq: n.seq, Changes: []table.Entry{change}, Keys: n.table}
	n.feed.Before(&w)
	n.table.Apply(change)
	n.feed.After(&w, nil, 1)
	n.feed.Commit(n.seq)
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// deafCaller sends commands, and reads only as much as the test does.
func deafCaller(t *testing.T, g *Gateway, commands ...string) *testCaller {
	c := call(t, g)
	c.send(commands...)
	return c
}

// awaitMessage reads up to the opening brace of the first message of a kind.
func (c *testCaller) awaitMessage(kind string) {
	c.t.Helper()
	for {
		if _, err := c.in.ReadString('{'); err != nil {
			c.t.Fatalf("no %s came: %v", kind, err)
		}
		if next, _ := c.in.Peek(len(`"type":"`) + len(kind)); string(next) == `"type":"`+kind {
			return
		}
	}
}

// zeros take six times their length in JSON.
const zeroKeys, zeroBytes, zerosAsJSON = 8, 256 << 10, 6 * zeroKeys * zeroBytes

func (n *watchedNode) putZeros() {
	for i := range zeroKeys {
		n.put(i, make([]byte, zeroBytes))
	}
}

func TestSubscribersShareALargeSnapshotAndPayForWhatItKeepsAlive(t *testing.T) {
	const subscribers = 6
	n, g := startWatchedNode(t)
	n.putZeros()
	before := liveHeap()
	var last *testCaller
	for range subscribers {
		last = deafCaller(t, g, "SUBSCRIBE watch:"+watchedPrefix)
		last.awaitMessage("snapshot")
	}
	if grown := liveHeap() - before; grown > 2*zerosAsJSON {
		t.Errorf("a snapshot of %d KiB took %d KiB", zerosAsJSON>>10, grown>>10)
	}

	for i := range zeroKeys {
		n.put(i, nil)
	}
	await(t, "each has been charged for the deleted keys", func() bool { return g.mirrors.memory.Lent() > subscribers*zerosAsJSON })
	text, err := last.in.ReadString('\n')
	must(t, err)
	var snapshot struct{ Items []struct{ Key, Value string } }
	must(t, json.Unmarshal([]byte("{"+text), &snapshot))
	if len(snapshot.Items) != zeroKeys || snapshot.Items[0].Value != string(make([]byte, zeroBytes)) {
		t.Errorf("the snapshot has %d items, or the wrong ones", len(snapshot.Items))
	}
}

func TestMirrorsArePaidForBeforeTheyAreMade(t *testing.T) {
	const prefixes, room = 24, zerosAsJSON
	n, g := startWatchedNode(t)
	n.putZeros()
	g.mirrors.mu.Lock()
	g.mirrors.memory = g.front.Ledger.NewPool(room, 0)
	g.mirrors.mu.Unlock()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range prefixes {
		c := deafCaller(t, g, "SUBSCRIBE watch:"+watchedPrefix[:len(watchedPrefix)-i])
		c.awaitMessage("error")
		c.Close()
	}
	runtime.ReadMemStats(&after)
	// The keys do arrive, at a sixth of that size, and the node allocates too.
	if each := (after.TotalAlloc - before.TotalAlloc) / prefixes; each > zerosAsJSON {
		t.Errorf("each mirror took %d KiB before it was refused", each>>10)
	}
}

// A mirror fails on the goroutine of whichever stream finds no room.
func TestAMirrorThatHasFailedTakesNoMoreEvents(t *testing.T) {
	for _, items := range [][]client.Change{nil, {{Key: "k", Version: 2}}} {
		m := &mirror{all: newMirrors(fair.NewLedger()), stop: func() {}, ensembles: make(map[int]*mirrored)}
		m.apply(client.Event{Kind: client.Snapshot, Version: 1})
		m.fail(errMirrorSize)
		if m.apply(client.Event{Kind: client.Changes, Version: 2, Items: items}) {
			t.Error("it goes on")
		}
	}
}

func TestRepliesThatWaitForACallerAreCharged(t *testing.T) {
	const callers, reads, length = 4, 3000, 4000
	n, g := startWatchedNode(t)
	n.put("k", bytes.Repeat([]byte("v"), length))
	pipeline := slices.Repeat([]string{"GET " + watchedPrefix + "k"}, reads)
	before := liveHeap()
	for range callers {
		go call(t, g).send(pipeline...)
	}
	for last := -1; last != n.seen(); time.Sleep(200 * time.Millisecond) {
		last = n.seen()
	}
	await(t, "the heap is within what is charged", func() bool {
		const slack = 4 << 20
		if g.front.Stats().Connections < callers {
			t.Fatal("the callers were dropped first")
		}
		return liveHeap()-before < int(g.front.Stats().BufferBytes)*3/2+slack
	})
}

func TestAnItemFitsTheRoomThatIsMadeForIt(t *testing.T) {
	for _, text := range []string{"", "plain", "\"\\\x00\n", "\xff\xfe", "é"} {
		for _, deleted := range []bool{false, true} {
			item := client.Change{Key: text, Value: []byte(text), Version: math.MaxInt64, Deleted: deleted, Expires: time.Now()}
			size := encodedSize(item)
			if encoded := encodeItem(item, size); len(encoded) > size || !json.Valid(encoded[1:]) {
				t.Errorf("%s was given %d bytes", encoded, size)
			}
		}
	}
}
