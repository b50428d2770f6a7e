package sim

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The simulator gives the fuzzer real nodes to attack, and real messages and records to start from.

// fuzzed returns a small cluster that holds a few keys, and every kind of packet that took.
func fuzzed(tb testing.TB) (*story, []*packet) {
	s := &story{world: newWorld(1, nil)}
	s.params = calm(3, 3)
	s.ensembles = 1
	var packets []*packet
	if err := s.try(func() {
		s.found()
		seen := map[[3]int]bool{}
		tap := s.tap(func(p *packet, m *ensemble.Message) bool {
			sort := [3]int{int(p.payload[0]), len(p.payload) / 32, -1}
			if m != nil {
				sort[2] = int(m.Kind)
			}
			fresh := !seen[sort]
			seen[sort] = true
			return fresh
		})
		s.await("there is a leader", func() bool { return s.leader(0) != nil })
		missed := s.drop(all(kind(ensemble.Write), to(s.nodes[2])))
		s.write(s.leader(0), 0)
		s.pass(time.Millisecond)
		s.mend(missed)
		s.write(s.leader(0), 1)
		s.pass(s.lease / 10)
		packets = *tap
	}).Err; err != nil {
		tb.Fatal(err)
	}
	return s, packets
}

// runAlone lets a node carry on by itself, with no checks, as it would after damage.
func (s *story) runAlone(n *node) {
	for _, d := range []float64{0, 0.03, 0.03, 0.5, 0.5, 1, 3} {
		s.now += s.leases(d)
		n.beat()
		n.tick()
		n.core.Syncs.Stamp(new(batch))
		n.core.Syncs.Done()
		for _, l := range n.core.Lanes() {
			if l.Synced(); l.Cut() {
				l.Synced()
			}
		}
		n.core.Routes()
		n.core.Status()
	}
}

func FuzzReceive(f *testing.F) {
	_, packets := fuzzed(f)
	for _, p := range packets {
		f.Add(uint8(p.from.id), uint8(p.to.id-1), p.payload)
	}
	f.Fuzz(func(t *testing.T, from, to uint8, payload []byte) {
		s, _ := fuzzed(t)
		n := s.nodes[int(to)%len(s.nodes)]
		s.unplugged = true
		_ = n.receive(quorum.NodeID(from), payload)
		s.runAlone(n)
	})
}

// A fuzzer gives each node one message. This gives it hundreds, each nearly right.
func TestGarbledMessagesCauseNoPanic(t *testing.T) {
	t.Parallel()
	for seed := range cmp.Or(*seedCount, 100) {
		s, packets := fuzzed(t)
		s.unplugged, s.rand = true, rand.New(rand.NewPCG(seed, 0))
		n := pick(s.rand, s.nodes...)
		if err := s.try(func() {
			for range 300 {
				p := pick(s.rand, packets...)
				payload := slices.Clone(p.payload)
				for range s.rand.IntN(4) {
					b := &payload[s.rand.IntN(len(payload))]
					*b = pick(s.rand, 0, 1, *b+1, *b-1, *b+2, byte(s.rand.Uint32()))
				}
				if _ = n.receive(pick(s.rand, p.from.id, p.from.id, 1, 2, 3, 9), payload); s.chance(0.02) {
					s.runAlone(n)
				}
			}
		}).Err; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func FuzzDisk(f *testing.F) {
	s, _ := fuzzed(f)
	for i, r := range s.nodes[0].disk.log() {
		f.Add(uint16(i), uint16(r.partition), r.bytes, false)
		f.Add(uint16(i), uint16(0), "", true)
	}
	f.Fuzz(func(t *testing.T, at, partition uint16, bytes string, missing bool) {
		s, _ := fuzzed(t)
		n := s.nodes[0]
		before := standingOf(n.peer(0))
		log := n.disk.log()
		i := int(at) % len(log)
		if log[i] = (record{int(partition), bytes}); missing {
			log = slices.Delete(log, i, i+1)
		}
		image, err := load(log)
		if err != nil {
			return
		}
		s.unplugged, n.syncing = true, nil
		n.core, err = core.New(core.Config{Self: n.id, Boot: 1, Clock: &n.clock, Lanes: n.newLanes(), Net: n, Beacon: n, Rand: s.rand,
			Log: slog.New(slog.DiscardHandler)}, image)
		if err != nil {
			return
		}
		if after := standingOf(n.peer(0)); after.mark == before.mark && after.digest != before.digest {
			t.Fatal("a peer's keys are damaged, and it starts with its mark all the same")
		}
		s.runAlone(n)
	})
}
