package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

func TestPlainReadsNeedNoTransaction(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET {a}1 x => OK")
	f.node.with(func() { f.node.afterRead = func() { t.Error("a read was run as an op") } })
	c.script(`
		GET {a}1 => x
		MGET {a}1 {a}2 => [x nil]
		CAS.GET {a}2 {a}1 => [[nil 0] [x 1]]
		GET {a}2 => nil`)
	framed := c.frames()
	framed.run(mux.Request{Flags: mux.Relayed | mux.RESP3, ReplyLimit: 4096}, "GET {a}2 => answered null")
	framed.run(relayed, "GET {a}1 => answered x")
	if reads := f.Stats().Commands[monitor.Read].Count(); reads != 6 {
		t.Errorf("%d reads were counted", reads)
	}
}

func TestARelayedLookupKeepsToItsRoom(t *testing.T) {
	c := start(t, Config{}).dial().frames()
	c.run(mux.Request{Flags: mux.Relayed, ReplyLimit: 207}, "SET a "+strings.Repeat("x", 200)+" => changed OK\nGET a => toobig TOOBIG 208")
}

func TestAReadFollowsAnEarlierWriteOfItsPipelineAtAnyDistance(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	for _, between := range []int{0, 1, aheadRequests, 2 * aheadRequests} {
		c.script("SET a old => OK")
		c.send(slices.Concat([]string{"GET a", "SET a new"}, slices.Repeat([]string{"GET b"}, between), []string{"GET a"})...)
		c.expect(slices.Concat([]string{"old", "OK"}, slices.Repeat([]string{"nil"}, between), []string{"new"})...)
	}
}

func TestAReadFollowsAChangeOfItsSession(t *testing.T) {
	c := start(t, Config{}).dial()
	c.send("GET a", "HELLO 3", "GET a", "MULTI", "GET a", "EXEC")
	c.expect("nil", "map...", "null", "OK", "QUEUED", "[null]")
}

func TestAReadShowsNoLessThanTheOneBeforeIt(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET {a}1 old => OK")
	f.node.with(func() {
		f.node.declines = func(l *table.Lookup) bool {
			// Another client's write comes after the second lookup, and before the first request is run.
			if string(l.Keys[0].Key) == "{a}3" {
				f.node.tables[l.Ensemble].Apply(table.Entry{Key: []byte("{a}1"), Value: []byte("new"), Version: 1})
			}
			return len(l.Keys) == 2
		}
	})
	c.send("MGET {a}1 {a}2", "GET {a}1", "GET {a}3")
	c.expect("[new nil]", "new", "nil")
}

// BenchmarkReadsOfASale times one CAS.GET of a pipeline, without I/O or a real peer. A third of the seats are taken.
func BenchmarkReadsOfASale(b *testing.B) {
	const rows, seats, depth = 1000, 30, 100
	f, random := start(b, Config{}), rand.New(rand.NewPCG(1, 1))
	name := func(row, seat int) string { return fmt.Sprintf("gabc4z6p:{%06d}:%02d", row, seat) }
	for range rows * seats / 3 {
		key := []byte(name(random.IntN(rows), random.IntN(seats)))
		f.node.seq++
		f.node.tables[slot.Ensemble(slot.Of(key), fakeEnsembles)].Apply(table.Entry{Key: key, Value: make([]byte, 32), Version: f.node.seq})
	}
	var batches [64][]byte
	for i := range len(batches) * depth {
		args, row, first := []string{"CAS.GET"}, random.IntN(rows), random.IntN(seats-4)
		for seat := range 1 + random.IntN(4) {
			args = append(args, name(row, first+seat))
		}
		batches[i/depth] = append(batches[i/depth], encode(args...)...)
	}
	served := newConn(f.Server, discard{f.dial().Conn}, 0)
	served.greeted = true
	b.ResetTimer()
	for i := range b.N / depth {
		served.input = append(served.input, batches[i%len(batches)]...)
		served.runBatch()
	}
}
