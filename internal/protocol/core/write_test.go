package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// benchNode drives a Core with no goroutines, sockets or disk.
type benchNode struct {
	*Core
	fleet  *benchFleet
	sorter *Sorter
	// data and beats have what it has sent to each node.
	data, beats [benchNodes + 1][]byte
	saved       []byte
}

const benchNodes, benchEnsembles = 5, 4096

type benchFleet struct {
	nodes []*benchNode
	now   mono.Time
	// slowness is the time that passes with each reading of the clock.
	slowness time.Duration
}

func (f *benchFleet) Now() mono.Time {
	f.now = f.now.Add(f.slowness)
	return f.now
}

func (f *benchFleet) Awake() (mono.Time, time.Duration) { return f.now, time.Duration(f.now) }
func (f *benchFleet) Read() wallclock.Reading {
	return wallclock.Reading{Now: f.now, Steady: time.Duration(f.now), System: table.Wall(f.now / 1000)}
}

func (n *benchNode) Save(_ int, record []byte) { n.saved = append(n.saved, record...) }

func (n *benchNode) Send(to quorum.NodeID, class Traffic, payload []byte) {
	if class == LeaseTraffic {
		n.beats[to] = append(n.beats[to], payload...)
	} else {
		n.data[to] = append(n.data[to], payload...)
	}
}

func (*benchNode) Loss(quorum.NodeID) float64                           { return 0 }
func (*benchNode) Aim(quorum.NodeID)                                    {}
func (*benchNode) Rest() int                                            { return 0 }
func (*benchNode) Silence(quorum.NodeID) (time.Duration, time.Duration) { return time.Hour, time.Hour }

func newBenchFleet(b testing.TB, ensembles int) *benchFleet {
	var records []*meta.Node
	for id := range quorum.NodeID(benchNodes) {
		records = append(records, &meta.Node{ID: id + 1, Name: fmt.Sprint("n", int(id))})
	}
	genesis, err := root.Genesis(meta.Cluster{ID: 1, Ensembles: ensembles, Peers: benchNodes, Lease: 350 * time.Millisecond}, records)
	must(b, err)
	f := &benchFleet{now: mono.Time(time.Hour)}
	for _, rec := range records {
		disk := logDisk{}
		Seed(disk, genesis)
		image, err := disk.load()
		must(b, err)
		n := &benchNode{fleet: f}
		n.Core, err = New(Config{Self: rec.ID, Boot: quorum.Boot(rec.ID) << 56, Clock: f, Rand: rand.New(rand.NewPCG(1, 2)),
			Lanes: []Outlet{n, n, n, n}, Net: n, Beacon: n, Log: slog.New(slog.DiscardHandler)}, image)
		must(b, err)
		n.sorter = NewSorter(n.Core)
		f.nodes = append(f.nodes, n)
	}
	for range 2000 {
		f.round(b)
	}
	return f
}

// round has each node receive, tick and sync once.
func (f *benchFleet) round(b testing.TB) {
	f.now = f.now.Add(2 * time.Millisecond)
	for _, n := range f.nodes {
		for _, from := range f.nodes {
			id := n.cfg.Self
			if from != n {
				must(b, errors.Join(n.Heart().Receive(from.cfg.Self, from.beats[id]), n.receive(from.cfg.Self, from.data[id])))
			}
			from.data[id], from.beats[id] = from.data[id][:0], nil
		}
		if n.Heart().Due() <= f.now {
			n.Heart().Tick()
		}
		if n.Due() <= f.now {
			n.Tick()
		}
		for _, l := range n.lanes {
			if l.Tick(); l.Cut() {
				l.Synced()
			}
		}
		n.saved = n.saved[:0]
	}
}

func (n *benchNode) receive(from quorum.NodeID, payload []byte) (err error) {
	for len(payload) > 0 {
		if !IsForLanes(payload) {
			payload, err = n.Receive(from, payload)
			continue
		}
		payload, err = n.sorter.Sort(from, payload)
		for i, l := range n.lanes {
			l.Deliver(from, &n.sorter.Parcels[i])
		}
		n.sorter.Clear()
	}
	return err
}

// holdPair sets two seats, for a minute.
type holdPair struct {
	kv.Request
	seats [2][]byte
}

var benchValue = make([]byte, 32)

func (h *holdPair) Run(tx *kv.Txn) {
	for _, seat := range h.seats {
		tx.Get(seat)
		tx.Set(seat, benchValue, tx.After(60e6))
	}
}

// BenchmarkWrite is the protocol's work for a write of two of 400,000 keys, on all five of its nodes together.
func BenchmarkWrite(b *testing.B) {
	const pairs, perRound = 200_000, 1024
	f, random := newBenchFleet(b, benchEnsembles), rand.New(rand.NewPCG(3, 4))
	holds, leaders := make([]holdPair, 4*perRound), f.nodes[0].Routes().Leaders
	var waiting [benchNodes][4][]Submission
	var hints []table.Hint
	finish := func(outcome kv.Outcome, _ quorum.NodeID) {
		if outcome != kv.Done {
			b.Fatal("a write has the outcome", outcome)
		}
	}
	write := func(i int) {
		// Low numbers are the more popular.
		pair, h := int(pairs*random.Float64()*random.Float64()), &holds[i%len(holds)]
		for k := range h.seats {
			h.seats[k] = binary.AppendUvarint(append(h.seats[k][:0], "{sale:row}:seat:number:"...), uint64(2*pair+k))
		}
		h.Op, h.Finish = h, finish
		id := quorum.EnsembleID(pair / 10 % benchEnsembles)
		n := f.nodes[leaders[id].Node-1]
		batch := &waiting[n.cfg.Self-1][LaneIndex(id, len(n.lanes))]
		if *batch = append(*batch, Submission{id, &h.Request}); len(*batch) == lookahead/2 {
			hints = hints[:0]
			for _, s := range *batch {
				for _, seat := range s.Op.(*holdPair).seats {
					hints = append(hints, n.hasher.Hint(s.Ensemble, seat, true))
				}
			}
			n.Prefetch(hints)
			n.LaneOf(id).Submit(*batch...)
			*batch = (*batch)[:0]
		}
		if i%perRound == 0 {
			f.round(b)
		}
	}
	i := 0
	for ; i < 2*pairs; i++ {
		write(i)
	}
	for b.ReportAllocs(); b.Loop(); i++ {
		write(i)
	}
}
