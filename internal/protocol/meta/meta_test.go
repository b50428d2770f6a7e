package meta

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func drawNodes(t *rapid.T, atLeast int) (l quorum.List) {
	for _, id := range rapid.SliceOfNDistinct(rapid.Uint64Min(1), atLeast, quorum.MaxPeers, rapid.ID).Draw(t, "nodes") {
		l = append(l, quorum.NodeID(id))
	}
	return l
}

// drawRecord picks among few keys, so that records often replace each other.
func drawRecord(t *rapid.T, at Revision) Record {
	id, n := rapid.IntRange(1, 4).Draw(t, "id"), rapid.IntRange(1, 9).Draw(t, "n")
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		node := rapid.Make[Node]().Draw(t, "node")
		node.ReplacementState %= Lost
		node.Revision, node.ID, node.State = at, quorum.NodeID(id), node.State%(Removed+1)
		return &node
	case 1:
		return &Ensemble{
			Revision: at, ID: quorum.EnsembleID(id - 2), Leader: rapid.Make[quorum.Epoch]().Draw(t, "leader"),
			View:      quorum.View{Version: quorum.Version(n), Old: drawNodes(t, 1), New: drawNodes(t, 0)},
			Preferred: quorum.NodeID(n), Target: drawNodes(t, 0),
		}
	}
	return &Cluster{
		Revision: at, ID: 7, Secret: Secret{1, 31: byte(n)}, Ensembles: 10 * n, Peers: n, Lease: time.Second,
		Generation: uint32(id), HealAfter: time.Duration(n - 1), ResumeAfter: time.Duration(n), MaxMoves: n + id, Restoring: uint64(n * id),
		Version: compat.Base + compat.Version(id), Required: compat.Base + compat.Version(id+n%2),
		Zoning: Zoning{PeersIn: Quotas(rapid.String().Draw(t, "quotas")), LeadersIn: rapid.String().Draw(t, "zone")},
	}
}

// drawHistory returns the root's state at each revision, from init.
func drawHistory(t *rapid.T) (history []*State) {
	s := new(State)
	for at := range Revision(rapid.IntRange(1, 8).Draw(t, "revisions")) {
		s, _ = s.Merge(Delta{From: s.Revision, To: at, Records: []Record{drawRecord(t, at), drawRecord(t, at)}})
		history = append(history, s)
	}
	return history
}

// drawDeltas returns gossip that may be late, repeated or have gaps.
func drawDeltas(t *rapid.T, history []*State) []Delta {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Delta {
		to := rapid.IntRange(0, len(history)-1).Draw(t, "to")
		return history[to].Since(Revision(rapid.IntRange(0, to).Draw(t, "from")))
	}), 1, 8).Draw(t, "deltas")
}

func mergeAll(deltas []Delta) *State {
	s := new(State)
	for _, d := range deltas {
		s, _ = s.Merge(d)
	}
	return s
}

func revisions(s *State) map[string]Revision {
	m := map[string]Revision{}
	for _, rec := range s.Since(0).Records {
		m[string(rec.Key())] = RevisionOf(rec)
	}
	return m
}

func covers(s, other *State) bool {
	has := revisions(s)
	for key, at := range revisions(other) {
		if got, ok := has[key]; !ok || got < at {
			return false
		}
	}
	return true
}

func TestRecordsMergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		deltas := drawDeltas(t, drawHistory(t))
		a, b := mergeAll(deltas), mergeAll(rapid.Permutation(deltas).Draw(t, "order"))
		if !reflect.DeepEqual(a.Since(0).Records, b.Since(0).Records) {
			t.Fatalf("%v differs from %v", revisions(a), revisions(b))
		}
	})
}

func TestMergeOnlyMovesForward(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, s := drawHistory(t), new(State)
		for _, d := range drawDeltas(t, history) {
			before, had := s.Since(0).Append(nil), revisions(s)
			next, news := s.Merge(d)
			for _, rec := range news {
				if at, ok := had[string(rec.Key())]; ok && at >= RevisionOf(rec) {
					t.Fatalf("%+v is not news", rec)
				}
				had[string(rec.Key())] = RevisionOf(rec)
			}
			switch again, repeated := next.Merge(d); {
			case !bytes.Equal(s.Since(0).Append(nil), before):
				t.Fatal("the old state was modified")
			case !reflect.DeepEqual(had, revisions(next)):
				t.Fatal("the news is not what changed")
			case again != next || repeated != nil:
				t.Fatal("merging twice differs from merging once")
			case d.From > s.Revision && next.Revision != s.Revision:
				t.Fatal("the revision rose across a gap")
			case d.From <= s.Revision && next.Revision != max(s.Revision, d.To):
				t.Fatalf("revision %d after %d and a delta to %d", next.Revision, s.Revision, d.To)
			case next.Revision > 0 && !covers(next, history[next.Revision]):
				t.Fatalf("revision %d is claimed with records missing", next.Revision)
			}
			s = next
		}
	})
}

func TestOneDeltaCatchesUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := drawHistory(t)
		s, root := mergeAll(drawDeltas(t, history)), history[len(history)-1]
		if s, _ = s.Merge(root.Since(s.Revision)); !reflect.DeepEqual(s.Since(0), root.Since(0)) {
			t.Fatalf("%v is not the root's %v", revisions(s), revisions(root))
		}
		for _, n := range root.Nodes() {
			if s.Node(n.ID) != n || s.Node(99) != nil || s.Ensemble(99) != nil || s.Ensemble(-9) != nil {
				t.Fatal("wrong look-up")
			}
		}
	})
}

func TestSuccessionIsEveryMemberWithThePreferredFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := drawNodes(t, 1)
		preferred := rapid.SampledFrom(append(quorum.List{0}, members...)).Draw(t, "preferred")
		order := slices.Collect(Succession(quorum.EnsembleID(rapid.Int32Min(-1).Draw(t, "id")), members, preferred))
		if preferred != 0 && order[0] != preferred {
			t.Fatalf("%v does not start with %v", order, preferred)
		}
		if slices.Sort(order); !slices.Equal(order, slices.Sorted(slices.Values(members))) {
			t.Fatalf("%v are not the members", order)
		}
	})
}

func TestSuccessionScattersHeirs(t *testing.T) {
	heirs := map[quorum.NodeID]int{}
	for id := range quorum.EnsembleID(1000) {
		heirs[slices.Collect(Succession(id, quorum.List{1, 2, 3, 4, 5}, 1))[1]]++
	}
	for id := quorum.NodeID(2); id <= 5; id++ {
		if heirs[id] < 200 {
			t.Fatalf("heirs: %v", heirs)
		}
	}
}

func TestCodecs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codectest.RoundTrip(t, drawDeltas(t, drawHistory(t))[0], Delta.Append, ReadDelta)
		report := Report{Silent: drawNodes(t, 0), Lost: drawNodes(t, 0), Versions: rapid.Make[compat.Standing]().Draw(t, "versions")}
		for _, lead := range rapid.SliceOfN(rapid.Make[Lead](), 0, 5).Draw(t, "leads") {
			lead.Ensemble = lead.Ensemble&0xff - 1
			report.Leads = append(report.Leads, lead)
		}
		codectest.RoundTrip(t, report, Report.Append, ReadReport)
	})
}

func FuzzReadDelta(f *testing.F) {
	for seed := range 8 {
		f.Add(rapid.Custom(func(t *rapid.T) Delta { return drawDeltas(t, drawHistory(t))[0] }).Example(seed).Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if d, ok := codectest.Decode(t, b, Delta.Append, ReadDelta); ok {
			if s, _ := new(State).Merge(d); len(revisions(s)) > len(d.Records) {
				t.Error("records came from nowhere")
			}
		}
	})
}

func FuzzReadReport(f *testing.F) {
	f.Add(Report{Leads: []Lead{{Ensemble: quorum.Root, Installed: 2}}, Silent: quorum.List{1}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) { codectest.Decode(t, b, Report.Append, ReadReport) })
}
