package core

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
	"github.com/brightgate/tutti/internal/root"
)

// clockRig is five nodes on a network that delivers at once, unless they are on different sides.
type clockRig struct {
	now   mono.Time
	nodes []*clockNode
}

type clockNode struct {
	*Core
	rig    *clockRig
	offset time.Duration
	side   int
	disk   map[string][]byte
	inbox  []func()
}

func (n *clockNode) Now() mono.Time          { return n.rig.now }
func (n *clockNode) Wall() kv.Wall           { return 1e15 + micros(n.rig.now.Add(n.offset)) }
func (n *clockNode) Set(key, value []byte)   { n.disk[string(key)] = slices.Clone(value) }
func (n *clockNode) Delete([]byte)           {}
func (n *clockNode) DeleteRange(_, _ []byte) {}

func (n *clockNode) Send(to quorum.NodeID, _ Traffic, payload []byte) {
	if other, payload := n.rig.nodes[to-1], slices.Clone(payload); other.side == n.side {
		other.inbox = append(other.inbox, func() { _ = other.Receive(n.cfg.Self, payload) })
	}
}

func newClockRig(t *testing.T) *clockRig {
	r := &clockRig{now: mono.Time(time.Hour)}
	var records []*meta.Node
	for id := range quorum.NodeID(5) {
		name := fmt.Sprint("n", id)
		records = append(records, &meta.Node{ID: id + 1, Name: name, ClientAddr: name, PeerAddr: name, HTTPAddr: name})
	}
	genesis, err := root.Genesis(meta.Cluster{ID: 1, Ensembles: 1, Peers: 5, Lease: 500 * time.Millisecond}, records)
	if err != nil {
		t.Fatal(err)
	}
	for _, rec := range records {
		n, image := &clockNode{rig: r, disk: map[string][]byte{}}, new(Image)
		Seed(n, genesis)
		for _, key := range slices.Sorted(maps.Keys(n.disk)) {
			if err := image.Load([]byte(key), n.disk[key]); err != nil {
				t.Fatal(err)
			}
		}
		n.Core, err = New(Config{Self: rec.ID, Boot: 1, Clock: n, Disk: n, Net: n,
			Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}, image)
		if err != nil {
			t.Fatal(err)
		}
		r.nodes = append(r.nodes, n)
	}
	return r
}

// expect lets three seconds pass, and compares who trusts its clock then.
func (r *clockRig) expect(t *testing.T, when string, want ...bool) {
	t.Helper()
	for range 600 {
		r.now = r.now.Add(5 * time.Millisecond)
		for _, n := range r.nodes {
			inbox := n.inbox
			n.inbox = nil
			for _, deliver := range inbox {
				deliver()
			}
			if n.Tick(); n.NeedsSync() {
				n.Cut()
				n.Synced()
			}
		}
	}
	for i, n := range r.nodes {
		if got := n.Status().ClockTrusted; got != want[i] {
			t.Errorf("%s: node %d trusts its clock: %v", when, i, got)
		}
	}
}

// Two wrong clocks are a majority of the three nodes that make a quorum. When that was enough,
// they stamped holds an hour short, and a seat was sold twice.
func TestTwoWrongClocksCannotVouchForEachOther(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		r := newClockRig(t)
		r.expect(t, "at first", true, true, true, true, true)
		r.nodes[3].side, r.nodes[4].side = 1, 2
		r.expect(t, "in a partition", true, true, true, true, true)
		r.nodes[0].offset, r.nodes[1].offset = offset, offset
		r.expect(t, "outnumbering the good clock", false, false, false, true, true)
		r.nodes[3].side, r.nodes[4].side = 0, 0
		r.expect(t, "outnumbered", false, false, true, true, true)
		r.nodes[0].offset, r.nodes[1].offset = 0, 0
		r.expect(t, "set right", true, true, true, true, true)
	}
}
