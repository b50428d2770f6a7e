package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	rowSeats = 30
	// batchRequests is how many requests a node looks at together.
	batchRequests = 16
	// A hold is settled this many batches after it was made, and an abandoned one ends after holdBatches.
	settleBatches, holdBatches = 64, 20_000
)

// A sale does to tables what an on-sale does to those of one node. Time is counted in batches.
type sale struct {
	b      *testing.B
	tables []Table
	random *rand.Rand
	value  []byte
	seq    Seq
	now    int64
	// versions has that of each seat, or zero if it is free.
	versions []uint32
	hints    []Hint
	names    [batchRequests * 4][20]byte
}

// A block is some seats next to each other in one row.
type block struct{ first, count int }

type batch [batchRequests]block

func (s *sale) tableOf(seat int) int { return seat / rowSeats % len(s.tables) }

// pick chooses blocks. With a skew of 0.8, a third of them are in the first hundredth of the rows.
func (s *sale) pick(skew float64) (blocks batch) {
	rows := len(s.versions) / rowSeats
	for i := range blocks {
		rank := math.Pow(1+s.random.Float64()*(math.Pow(float64(rows), 1-skew)-1), 1/(1-skew))
		count := 1 + s.random.IntN(4)
		blocks[i] = block{(int(rank)-1)*rowSeats + s.random.IntN(rowSeats-count+1), count}
	}
	return blocks
}

// run prefetches and then visits the seats of a batch, as a node would. It returns how long that took.
func (s *sale) run(blocks *batch, write bool, visit func(t *Table, h *Hint, request, seat int)) time.Duration {
	for i, b := range blocks {
		for j := range b.count {
			_ = fmt.Appendf(s.names[4*i+j][:0], "57z2dcuo:{%06d}:%02d", b.first/rowSeats, b.first%rowSeats+j)
		}
	}
	start := time.Now()
	s.hints = s.hints[:0]
	for i, b := range blocks {
		for j := range b.count {
			s.hints = append(s.hints, testHasher.Hint(quorum.EnsembleID(s.tableOf(b.first)), s.names[4*i+j][:], write))
		}
	}
	prefetchAll(s.tables, s.hints)
	hints := s.hints
	for i, b := range blocks {
		t := &s.tables[s.tableOf(b.first)]
		for j := range b.count {
			visit(t, &hints[0], i, b.first+j)
			hints = hints[1:]
		}
	}
	return time.Since(start)
}

// write gives each seat of the blocks what fate returns for its request: a timer, or else whether it is to be kept.
func (s *sale) write(blocks *batch, fate func(request int) (Timer, bool)) time.Duration {
	s.seq++
	took := s.run(blocks, true, func(t *Table, h *Hint, request, _ int) {
		if timer, kept := fate(request); kept {
			t.Apply(Entry{Key: h.key, hash: h.hash, Value: s.value, Version: s.seq, Expiry: timer})
		} else {
			t.Apply(Entry{Key: h.key, hash: h.hash})
		}
	})
	for i, b := range blocks {
		for j := range b.count {
			if s.versions[b.first+j] = 0; second(fate(i)) {
				s.versions[b.first+j] = uint32(s.seq)
			}
		}
	}
	return took
}

func second[A, B any](_ A, b B) B { return b }

// sell holds blocks, and later confirms five in eight, releases two and abandons one. It returns the time for each write.
func (s *sale) sell(batches int, next func() batch, between func()) float64 {
	var took time.Duration
	var held [settleBatches]batch
	writes := 0
	for range batches {
		s.now++
		blocks := &held[s.now%settleBatches]
		for i := 0; i < len(blocks); i += 8 {
			blocks[i].count = 0
		}
		took += s.write(blocks, func(request int) (Timer, bool) { return 0, request%8 > 2 })
		*blocks = next()
		timer := newTimer((s.now+holdBatches)*1000, 0)
		took += s.write(blocks, func(int) (Timer, bool) { return timer, true })
		writes += batchRequests + batchRequests*7/8
		start := time.Now()
		between()
		took += time.Since(start)
	}
	return float64(took) / float64(writes)
}

func (s *sale) read(batches int, skew float64) float64 {
	var took time.Duration
	var got [batchRequests][rowSeats]Seq
	for range batches {
		blocks := s.pick(skew)
		took += s.run(&blocks, false, func(t *Table, h *Hint, request, seat int) {
			var e Entry
			t.get(h.key, h.hash, &e)
			got[request][seat%rowSeats] = e.Version
		})
		for i, b := range blocks {
			for seat := b.first; seat < b.first+b.count; seat++ {
				if got[i][seat%rowSeats] != Seq(s.versions[seat]) {
					s.b.Fatalf("seat %d has version %d, want %d", seat, got[i][seat%rowSeats], s.versions[seat])
				}
			}
		}
	}
	return float64(took) / float64(batches*batchRequests)
}

// sweep deletes every abandoned hold, and returns the time for each key.
func (s *sale) sweep() float64 {
	start, swept := time.Now(), 0
	now := Times{Elapsed: elapsed.Time(s.now+2*holdBatches) * 1000}
	var due []Entry
	for i := range s.tables {
		for t, cursor := &s.tables[i], 0; t.HasDurations(); due = due[:0] {
			cursor = t.Expired(now, cursor, func(e Entry) { due = append(due, Entry{Key: e.Key}) })
			for _, e := range due {
				t.Apply(e)
			}
			swept += len(due)
		}
	}
	return float64(time.Since(start)) / float64(swept)
}

// BenchmarkSale reports the time for a request of one to four seats on one copy, with its hashing and
// prefetching. One iteration is the whole story, so run it with -benchtime 1x.
func BenchmarkSale(b *testing.B) {
	for _, c := range []struct{ tables, seats, valueBytes int }{
		{4096, 900_000, 32}, {4096, 12_000_000, 32}, {1, 3_000_000, 32}, {4096, 60_000, 16 << 10},
	} {
		b.Run(fmt.Sprintf("%dx%dx%dB", c.tables, c.seats, c.valueBytes), func(b *testing.B) {
			s := &sale{b: b, random: rand.New(rand.NewPCG(1, 2)), value: make([]byte, c.valueBytes), versions: make([]uint32, c.seats)}
			// The first sale offers each block of seats once.
			var blocks []block
			for seat := 0; seat < c.seats; seat += blocks[len(blocks)-1].count {
				blocks = append(blocks, block{seat, min(1+s.random.IntN(4), rowSeats-seat%rowSeats)})
			}
			s.random.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
			empty, offered := liveHeap(), 0
			s.tables = slices.Repeat([]Table{NewTable(testHasher)}, c.tables)
			bytesPerKey := func() float64 {
				keys := 0
				for i := range s.tables {
					keys += s.tables[i].Len()
				}
				return (liveHeap() - empty) / float64(keys)
			}
			fresh := func() batch { offered += batchRequests; return batch(blocks[offered-batchRequests:]) }
			skewed := func() batch { return s.pick(0.8) }
			batches := min(20_000, c.seats/30)

			b.ReportMetric(s.sell(len(blocks)/batchRequests, fresh, func() {}), "ns/write-new")
			b.ReportMetric(bytesPerKey(), "B/key-new")
			b.ReportMetric(s.read(batches, 0.8), "ns/read")
			b.ReportMetric(s.read(batches, 0), "ns/read-even")
			b.ReportMetric(s.sell(batches, skewed, func() {}), "ns/write-again")
			b.ReportMetric(s.sell(batches, skewed, func() {
				if len(s.tables) > 1 || s.now%4096 == 0 {
					s.tables[int(s.now)%len(s.tables)].Snapshot()
				}
			}), "ns/write-snapshots")
			b.ReportMetric(bytesPerKey(), "B/key-again")
			b.ReportMetric(s.sweep(), "ns/key-swept")
			b.ReportMetric(0, "ns/op")
			runtime.KeepAlive(blocks)
		})
	}
}

func prefetchAll(tables []Table, hints []Hint) {
	for step, more := ToPeer, true; more; step++ {
		more = false
		for i := range hints {
			if t := &tables[hints[i].Ensemble]; step == ToPeer && hints[i].Write {
				prefetch.Value(t)
				more = true
			} else {
				more = t.Prefetch(step, &hints[i]) || more
			}
		}
	}
}
